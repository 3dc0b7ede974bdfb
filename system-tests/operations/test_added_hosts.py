"""Hosts that join and leave a flying fleet, with key files from `gerrow keygen --add-host`."""

import shutil
import time
from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, require_setup, wait_until
from launcher.changes import apply_fleet_file, change_topology, run_change
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=3, onboard_count=6, ground_count=1, has_airframe_host=True)


def write_fleet_file(fleet: Fleet, topology: Topology) -> None:
    fleet.add_machines(topology)
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())


def start_added_host(fleet: Fleet, machine: Machine, *options: str) -> None:
    (fleet.root / f"keys-1/{machine.address}.keys").unlink(missing_ok=True)
    keys = ("--secret-file=keys-1/fleet.secret", "--output-directory=keys-1")
    fleet.read_output("keygen", "fleet.toml", *keys, "--add-host", machine.address, *options)
    machine.start()


def count_movable_processes(fleet: Fleet) -> int:
    names = (name for machine in fleet.onboard for _, name in machine.list_processes())
    return sum(not name.startswith(("airframe", "relay:")) for name in names)


def test_added_hosts_get_processes_and_keep_them_after_every_host_restarts(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    process_count = count_movable_processes(fleet)
    write_fleet_file(fleet, replace(TOPOLOGY, onboard_count=8))
    with send_steady_commands(fleet, [0, 1, 2]):
        for machine in fleet.onboard[6:]:
            start_added_host(fleet, machine)
        apply_fleet_file(fleet, fleet.replicas)
    # A change is complete before its old processes have exited.
    wait_until(lambda: count_movable_processes(fleet) == process_count, "no process runs on two hosts", 5)
    expected = [
        set(machine.list_processes()) - {(number, "airframe") for number in range(3)} for machine in fleet.onboard
    ]
    assert all(expected[6:])
    fleet.stop_machines()
    fleet.onboard[7].erase_disk()
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert all(names <= set(machine.list_processes()) for names, machine in zip(expected, fleet.onboard, strict=True))
    for aircraft in range(3):
        assert (
            fleet.api.post_command(f"drop-{aircraft}", "release-cargo", aircraft=aircraft).body["state"] == "executed"
        )


def test_removed_host_returns_only_with_a_new_key_pair(start_fleet: CreateFleet) -> None:
    topology = replace(TOPOLOGY, aircraft_count=1, onboard_count=7)
    fleet = start_fleet(topology)
    removed = fleet.onboard[0]
    write_fleet_file(fleet, replace(topology, onboard_indexes=tuple(range(1, 7))))
    apply_fleet_file(fleet, fleet.replicas)
    write_fleet_file(fleet, topology)
    assert "--renew" in fleet.run_gerrow("apply", "fleet.toml", "--gateway", fleet.api.url).stderr
    removed.stop()
    start_added_host(fleet, removed, "--renew")
    with send_steady_commands(fleet, [0]):
        apply_fleet_file(fleet, fleet.replicas)
        fleet.read_output("drain", fleet.get_machine("channel:1").address, "--gateway", fleet.api.url)
    removed.get_process("channel:1")


def test_rotated_authority_cuts_off_a_gateway_with_the_earlier_key_file(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, aircraft_count=1, onboard_count=7, ground_count=3, replica_count=3))
    rotation = ("rotate-keys", "--gateway", ",".join(machine.api.url for machine in fleet.replicas))
    keys = ("--secret-file=keys-1/fleet.secret", "--output-directory=rotated")
    fleet.read_output("drain", fleet.onboard[0].address, *rotation[1:])
    fleet.read_output("keygen", "fleet.toml", *keys, "--rotate-authority")

    def swap_key_file(machine: Machine) -> None:
        paths = [fleet.root / directory / f"{machine.address}.keys" for directory in ("keys-1", "rotated")]
        for path, content in zip(paths, [path.read_bytes() for path in reversed(paths)], strict=True):
            path.write_bytes(content)
        machine.stop()
        machine.start()

    with send_steady_commands(fleet, [0]):
        for machine in fleet.replicas:
            if machine is fleet.replicas[-1]:
                assert "of the authority" in fleet.run_gerrow(*rotation, "--timeout-s=3").stdout
            swap_key_file(machine)
            fleet.wait_until_healthy()
        fleet.read_output(*rotation)
    overview = fleet.api.get_json("/v1/fleet")
    assert (overview["revision"], overview["hosts"][0]["state"]) == (3, "drained")
    for machine in fleet.replicas:
        swap_key_file(machine)
    fleet.get_leader()
    wait_until(lambda: "install its current key file" in fleet.replicas[0].read_log(), "a warning")
    deadline_s = time.monotonic() + 3
    while time.monotonic() < deadline_s:
        assert fleet.api.post_command("drop", "release-cargo", wait_ms=100).status == 503
        time.sleep(0.1)
    assert {process["health"] for process in fleet.api.get_aircraft()["processes"]} == {"silent"}


@pytest.mark.open_bug(1285)
def test_check_refuses_a_record_without_an_added_host(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    change_topology(fleet, replace(TOPOLOGY, onboard_count=7))
    require_setup(fleet.onboard[6].list_processes(), "the added host has no process")
    fleet.stop_machines()
    result = fleet.run_gerrow("check", *TOPOLOGY.addresses)
    assert result.returncode == 2, result.stdout


@pytest.mark.open_bug(1289)
def test_check_passes_a_record_that_begins_after_a_retirement(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1))
    run_change(fleet, "park", "1")
    change_topology(fleet, replace(fleet.topology, fleet_settings={"retired_aircraft": [1]}))
    fleet.stop_machines()
    shutil.rmtree(fleet.machines[0].directory / "record")
    fleet.start_machines()
    fleet.api.retry_command("drop", "release-cargo")
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout

"""`gerrow drain`, `rotate-keys`, `plan` and `apply` on a fleet that flies and takes commands."""

import contextlib
import itertools
import json
import socket
from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Topology
from launcher.changes import run_change
from launcher.processes import wait_until
from launcher.topology import MAVLINK_BASE_PORT
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=7, ground_count=3, replica_count=3, has_airframe_host=True)


def write_target(fleet: Fleet, topology: Topology, extra_text: str = "") -> str:
    (fleet.root / "target.toml").write_text(topology.format_fleet_file() + extra_text)
    return "target.toml"


def test_drain_and_key_rotation_lose_no_command(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    drained = fleet.onboard[1]
    with send_steady_commands(fleet, [0, 1]):
        assert run_change(fleet, "drain", drained.address)["change"]["moved_process_count"] == 6
        wait_until(lambda: {name for _, name in drained.list_processes()} <= {"airframe"}, "the host is empty")
        drained.kill()
        run_change(fleet, "rotate-keys")
    fleet.wait_until_healthy()


def test_retired_aircraft_keeps_its_outcomes_and_takes_no_new_command(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    expected = fleet.api.execute_command("drop", "release-cargo")
    target = replace(TOPOLOGY, fleet_settings={"retired_aircraft": [0]})
    result = fleet.run_gerrow("apply", write_target(fleet, target), "--gateway", fleet.api.url)
    assert (result.returncode, "aircraft 0 is not parked" in result.stderr) == (2, True), result.stderr
    with send_steady_commands(fleet, [1]):
        run_change(fleet, "park", "0")
        run_change(fleet, "apply", write_target(fleet, target, '[tail_numbers]\n1 = "N412GF"\n'))
    wait_until(
        lambda: all(
            number or name.startswith(("airframe", "relay:"))
            for machine in fleet.onboard
            for number, name in machine.list_processes()
        ),
        "the processes of aircraft 0 have stopped",
    )
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
    for machine in fleet.replicas:
        [aircraft] = machine.api.get_json("/v1/aircraft")["aircraft"]
        assert (aircraft["number"], aircraft["tail_number"]) == (1, "N412GF")
        assert machine.api.post_command("drop", "release-cargo").body == expected
        assert "retired" in machine.api.post_command("drop-2", "release-cargo").body["error"]
        assert machine.api.get_command("drop-2").status == 404
        assert machine.api.get_json("/v1/commands")["incomplete_aircraft"] == []


def test_refused_change_names_its_cause_and_changes_nothing(start_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=6, ground_count=1, has_tokens=True)
    fleet = start_fleet(topology)
    gateway = ("--gateway", fleet.api.url)
    assert "needs `admin` rights" in fleet.run_gerrow("drain", fleet.onboard[0].address, *gateway).stderr
    options = ("--rights=admin", "--data-directory", fleet.replicas[0].address)
    fleet.token = fleet.read_output("token", "add", "chief", *options).strip()
    for target, options, expected in [
        (replace(topology, onboard_count=7), (), '127.77.7.2" does not answer'),
        (replace(topology, onboard_count=5), (), "of aircraft 0 can't move"),
        (replace(topology, fleet_settings={"base_port": 7000}), (), "base_port is 7000"),
        (
            replace(topology, fleet_settings={"retired_aircraft": [0]}),
            ("--revision=3", "--in-flight"),
            "the plan is stale",
        ),
    ]:
        result = fleet.run_gerrow("apply", write_target(fleet, target), *gateway, *options)
        assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
    assert json.loads(fleet.read_output("changes", "--json", *gateway))["revision"] == 0
    assert json.loads(fleet.read_output("plan", "fleet.toml", "--json", *gateway))["steps"] == []


def test_change_needs_every_gateway(start_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=3, onboard_count=1, ground_count=2, gateway_count=2)
    fleet = start_fleet(topology)
    fleet.replicas[1].stop()
    result = fleet.run_gerrow("rotate-keys", "--gateway", fleet.api.url)
    assert (result.returncode, "nothing has changed: gateway 1" in result.stderr) == (2, True), result.stderr
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.get_json("/v1/fleet")["revision"] == 0
    target = replace(topology, fleet_settings={"retired_aircraft": [1]})
    run_change(fleet, "apply", write_target(fleet, target), "--in-flight")
    urls = ",".join(machine.api.url for machine in fleet.replicas)
    assert "2 executed" in fleet.read_output("uplink", "all", "set-heading", "10", "--gateway", urls)


def test_added_aircraft_takes_commands_and_keeps_them_after_a_restart(start_fleet: CreateFleet) -> None:
    topology = replace(TOPOLOGY, aircraft_count=1, onboard_count=6, has_mavlink=True)
    fleet = start_fleet(topology)
    with send_steady_commands(fleet, [0]):
        target = write_target(fleet, replace(topology, aircraft_count=2), '[tail_numbers]\n1 = "N412GF"\n')
        assert run_change(fleet, "apply", target)["change"]["moved_process_count"] == 0
    fleet.wait_until_healthy()
    with send_steady_commands(fleet, [1]):
        fleet.get_leader().kill()
    fleet.start_machines()
    expected = fleet.replicas[0].api.retry_command("drop", "release-cargo", aircraft=1, wait_ms=9000).body
    assert expected["state"] == "executed"
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
    for machine in fleet.replicas:
        rows = machine.api.get_json("/v1/aircraft")["aircraft"]
        assert [(row["mode"], row["tail_number"]) for row in rows] == [("flying", None), ("flying", "N412GF")]
        assert machine.api.post_command("drop", "release-cargo", aircraft=1).body == expected
        with socket.socket(type=socket.SOCK_DGRAM) as probe, pytest.raises(OSError, match="in use"):
            probe.bind((machine.address, MAVLINK_BASE_PORT + 1))


def test_gateway_with_an_empty_journal_learns_the_changes_from_the_hosts(start_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=2, onboard_count=1, ground_count=1)
    fleet = start_fleet(topology)
    target = replace(topology, aircraft_count=3, fleet_settings={"retired_aircraft": [1]})
    run_change(fleet, "apply", write_target(fleet, target), "--in-flight")
    expected_frame = fleet.api.execute_command("drop", "release-cargo", aircraft=2)["executed_frame"]
    fleet.replicas[0].kill()
    fleet.replicas[0].erase_disk()
    fleet.start_machines()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("active_aircraft") == [0, 2], "0 and 2")
    assert fleet.api.retry_command("drop", "release-cargo", aircraft=2).body["executed_frame"] == expected_frame
    assert run_change(fleet, "apply", "target.toml")["plan"]["steps"] == []


def test_drain_avoids_a_port_that_another_program_has(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    # The base layout's ports end before 6040, and the first free row begins there at the latest.
    with contextlib.ExitStack() as stack:
        for machine, port in itertools.product(fleet.onboard, range(6040, 6059)):
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((machine.address, port))
        run_change(fleet, "drain", fleet.onboard[1].address)
    # A drain is complete before its old processes have exited.
    wait_until(lambda: fleet.get_machine("channel:1") is not fleet.onboard[1], "channel:1 has left the drained host", 5)
    fleet.wait_until_healthy()


def test_drain_fails_if_a_process_stays(start_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=6, ground_count=1, has_airframe_host=True)
    fleet = start_fleet(topology)
    gateway = ("--gateway", fleet.api.url)
    result = fleet.run_gerrow("drain", *topology.airframe_addresses, *gateway)
    assert (result.returncode, "can't move in flight: airframe of aircraft 0" in result.stdout) == (1, True)
    result = fleet.run_gerrow("apply", write_target(fleet, replace(topology, aircraft_count=2)), *gateway)
    assert (result.returncode, "every airframe host is drained" in result.stderr) == (2, True), result.stderr

"""A gateway whose journal lacks later changes of the fleet undoes none of them."""

from dataclasses import replace
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Process, RecordingPhysics, Topology, require_setup, wait_until
from launcher.changes import change_topology, prepare_hosts, run_change

BACKUP = "journal.backup"
TWO_GATEWAYS = Topology(aircraft_count=2, onboard_count=6, ground_count=2, gateway_count=2, has_airframe_host=True)
TWO_AIRCRAFT = Topology(aircraft_count=2, onboard_count=1, ground_count=1)


def back_up_journal(fleet: Fleet) -> None:
    fleet.read_output("backup", BACKUP, "--data-directory", fleet.replicas[0].address)


def replace_journal(fleet: Fleet, has_backup: bool = True) -> None:
    """Gives the last gateway an empty disk, and the current fleet file."""
    gateway = fleet.replicas[-1]
    gateway.stop()
    gateway.erase_disk()
    if has_backup:
        fleet.read_output("restore", BACKUP, "--data-directory", gateway.address)
    gateway.start()
    fleet.wait_until_healthy()


def apply_topology(fleet: Fleet, topology: Topology) -> None:
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())
    run_change(fleet, "apply", "fleet.toml")


def list_channels(fleet: Fleet, aircraft: int) -> list[Process]:
    return [fleet.get_process(f"channel:{index}", aircraft) for index in range(3)]


def test_gateway_that_returns_adds_no_flying_aircraft_again(start_fleet: CreateFleet) -> None:
    """API-1, with no fault."""
    fleet, one_gateway = start_fleet(TWO_GATEWAYS), replace(TWO_GATEWAYS, ground_count=1, gateway_count=1)
    change_topology(fleet, one_gateway)
    fleet.add_machines(replace(one_gateway, aircraft_count=3))
    apply_topology(fleet, fleet.topology)
    expected, channels = fleet.api.retry_command("drop", "release-cargo", aircraft=2).body, list_channels(fleet, 2)
    fleet.apply_topology(replace(TWO_GATEWAYS, aircraft_count=3, ground_indexes=(0, 2)))
    fleet.replicas[0].stop()
    fleet.start_machines()
    fleet.wait_until_healthy()
    run_change(fleet, "apply", "fleet.toml")
    assert list_channels(fleet, 2) == channels
    assert fleet.api.retry_command("drop", "release-cargo", aircraft=2).body["stages"] == expected["stages"]


def test_empty_journal_adds_no_aircraft_of_another_gateway_again(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    apply_topology(fleet, replace(TWO_GATEWAYS, aircraft_count=3))
    run_change(fleet, "transfer", "2", "--to-gateway=0")
    channels = list_channels(fleet, 2)
    replace_journal(fleet, has_backup=False)
    run_change(fleet, "apply", "fleet.toml")
    assert list_channels(fleet, 2) == channels


def start_grown_fleet(start_fleet: CreateFleet) -> Fleet:
    """After the backup, aircraft 1 is added on six added hosts."""
    fleet = start_fleet(Topology(onboard_count=6, ground_count=1))
    back_up_journal(fleet)
    prepare_hosts(fleet, replace(fleet.topology, aircraft_count=2, onboard_count=12))
    run_change(fleet, "apply", "fleet.toml")
    return fleet


def test_aircraft_on_added_hosts_returns_to_a_restored_gateway(start_fleet: CreateFleet) -> None:
    fleet = start_grown_fleet(start_fleet)
    replace_journal(fleet)
    wait_until(lambda: fleet.api.send_request("GET", "/v1/aircraft/1").status == 200, "aircraft 1 is served", 90)
    fleet.wait_until_healthy()
    assert fleet.api.retry_command("cut", "cut-fuel-valve", aircraft=1).body["state"] == "executed"


def test_restored_gateway_starts_no_second_copy_of_an_aircraft(start_fleet: CreateFleet) -> None:
    """P2. The retirement makes the first hosts the idlest."""
    fleet = start_grown_fleet(start_fleet)
    expected_frame = fleet.api.retry_command("drop", "release-cargo", aircraft=1).body["executed_frame"]
    run_change(fleet, "park", "0")
    apply_topology(fleet, replace(fleet.topology, fleet_settings={"retired_aircraft": [0]}))
    channels = list_channels(fleet, 1)
    replace_journal(fleet)
    run_change(fleet, "apply", "fleet.toml")
    assert fleet.api.retry_command("drop", "release-cargo", aircraft=1).body["executed_frame"] == expected_frame
    assert list_channels(fleet, 1) == channels


def test_gateway_starts_on_three_replaced_machines_with_empty_disks(start_fleet: CreateFleet) -> None:
    fleet, indexes = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3)), [0, 1, 2]
    for index, old in enumerate(fleet.replicas):
        indexes[index] = 3 + index
        prepare_hosts(fleet, replace(fleet.topology, ground_indexes=tuple(indexes)))
        run_change(fleet, "apply", "fleet.toml")
        old.stop()
        fleet.wait_until_healthy()
    back_up_journal(fleet)
    for machine in fleet.replicas:
        machine.stop()
        machine.erase_disk()
    fleet.read_output("restore", BACKUP, "--data-directory", fleet.replicas[0].address)
    fleet.start_machines()
    wait_until(fleet.is_healthy, "the fleet is healthy", 100, 0.1)
    assert fleet.api.retry_command("cut", "cut-fuel-valve").body["state"] == "executed"


@pytest.mark.parametrize("has_backup", [True, False])
def test_removed_host_gets_no_process(start_fleet: CreateFleet, has_backup: bool) -> None:
    fleet = start_fleet(Topology(onboard_count=8, ground_count=1, has_airframe_host=True))
    back_up_journal(fleet)
    removed = fleet.get_machine("controller:0")
    indexes = tuple(index for index, machine in enumerate(fleet.onboard) if machine is not removed)
    fleet.add_machines(replace(fleet.topology, onboard_indexes=indexes))
    apply_topology(fleet, fleet.topology)
    replace_journal(fleet, has_backup)
    run_change(fleet, "drain", fleet.get_machine("controller:0").address)
    assert (0, "controller:0") not in removed.list_processes()


def create_named_topology(*names: str) -> Topology:
    settings = {f"tail_numbers.{aircraft}": name for aircraft, name in enumerate(names)}
    return replace(TWO_AIRCRAFT, has_external_physics=True, fleet_settings=settings)


def test_stale_disk_returns_no_tail_number(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(create_named_topology("N1GF", "N2GF"))
    [gateway] = fleet.replicas
    # Any completed change shows that the first tail numbers are stored.
    run_change(fleet, "rotate-keys")
    snapshot = gateway.take_snapshot()
    apply_topology(fleet, create_named_topology())
    apply_topology(fleet, create_named_topology("N2GF", "N1GF"))
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    gateway.start()
    fleet.wait_until_healthy()
    release = ("uplink", "N1GF", "release-cargo", "--yes", "--gateway", fleet.api.url)
    assert (fleet.run_gerrow(*release).returncode, physics.list_actions(0)) == (2, [])
    run_change(fleet, "apply", "fleet.toml")
    assert fleet.run_gerrow(*release).returncode == 0
    assert [physics.list_actions(aircraft) for aircraft in (0, 1)] == [[], ["release-cargo"]]


def start_on_snapshot(fleet: Fleet, snapshot: Path, fleet_file_text: str) -> None:
    [gateway] = fleet.replicas
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    (fleet.root / "fleet.toml").write_text(fleet_file_text)
    gateway.start()


def test_equally_old_fleet_file_returns_no_tail_number(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    """Bug 974. The release is the first request that the gateway answers."""
    fleet = start_fleet(create_named_topology("N1GF", "N2GF"))
    run_change(fleet, "rotate-keys")
    snapshot, text = fleet.replicas[0].take_snapshot(), (fleet.root / "fleet.toml").read_text()
    apply_topology(fleet, create_named_topology())
    apply_topology(fleet, create_named_topology("N2GF", "N1GF"))
    start_on_snapshot(fleet, snapshot, text)

    def is_refused() -> bool:
        body = {"id": "drop", "action": "release-cargo"}
        status = fleet.api.send_request("POST", "/v1/aircraft/N1GF/commands", body).status
        assert status not in range(200, 300)
        return status == 400

    wait_until(is_refused, "the tail number is refused")
    fleet.wait_until_healthy()
    apply_topology(fleet, create_named_topology("N2GF", "N1GF"))
    assert fleet.run_gerrow("uplink", "N1GF", "release-cargo", "--yes", "--gateway", fleet.api.url).returncode == 0
    assert [physics.list_actions(aircraft) for aircraft in (0, 1)] == [[], ["release-cargo"]]


def test_stale_disk_returns_no_removed_host(start_fleet: CreateFleet) -> None:
    """Bug 974. The host has run nothing, so its removal moves no process."""
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    run_change(fleet, "rotate-keys")
    snapshot, text = fleet.replicas[0].take_snapshot(), (fleet.root / "fleet.toml").read_text()
    removed = fleet.onboard[-1]
    require_setup(not removed.list_processes(), "expected an unused host")
    apply_topology(fleet, replace(fleet.topology, onboard_indexes=tuple(range(6))))
    start_on_snapshot(fleet, snapshot, text)
    fleet.wait_until_healthy()
    run_change(fleet, "drain", fleet.get_machine("controller:0").address)
    assert not removed.list_processes()


def test_restart_with_a_fleet_file_that_lacks_a_host_drains_none(start_fleet: CreateFleet) -> None:
    """Bug 976."""
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    [gateway] = fleet.replicas
    fleet.api.get_json("/v1/fleet")
    gateway.stop()
    (fleet.root / "fleet.toml").write_text(replace(fleet.topology, onboard_indexes=tuple(range(6))).format_fleet_file())
    gateway.start()
    fleet.wait_until_healthy()
    assert {host["state"] for host in fleet.api.get_json("/v1/fleet")["hosts"]} == {"active"}


def test_restart_keeps_the_applied_tail_numbers(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    """The machine's fleet file is first the one of its earlier start, and then the applied one."""
    fleet = start_fleet(create_named_topology("N1GF", "N2GF"))
    [gateway], path = fleet.replicas, fleet.root / "fleet.toml"
    first_text = path.read_text()
    apply_topology(fleet, create_named_topology())
    apply_topology(fleet, create_named_topology("N2GF", "N1GF"))
    for text in (first_text, path.read_text()):
        gateway.stop()
        path.write_text(text)
        gateway.start()
        fleet.wait_until_healthy()
        assert fleet.api.get_json("/v1/aircraft/N1GF")["number"] == 1


def test_tail_number_does_not_return_to_its_earlier_aircraft(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(create_named_topology("N1GF", "N2GF"))
    back_up_journal(fleet)
    apply_topology(fleet, create_named_topology())
    apply_topology(fleet, create_named_topology("N2GF", "N1GF"))
    replace_journal(fleet)
    release = ("uplink", "N1GF", "release-cargo", "--yes", "--gateway", fleet.api.url)
    assert (fleet.run_gerrow(*release).returncode, physics.list_actions(0)) == (2, [])
    run_change(fleet, "apply", "fleet.toml")
    assert fleet.run_gerrow(*release).returncode == 0
    assert [physics.list_actions(aircraft) for aircraft in (0, 1)] == [[], ["release-cargo"]]


def test_restore_resumes_no_cancelled_change(start_fleet: CreateFleet) -> None:
    """OPS-2. A stopped host makes the deployment wait."""
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1, fleet_settings={"automatic_moves": False}))
    release, stopped = fleet.replicas[0].directory / "releases/gerrow-next", fleet.get_machine("channel:2")
    release.parent.mkdir(exist_ok=True)
    release.write_bytes(fleet.binary.read_bytes() + b"next build")
    release.chmod(0o755)
    stopped.stop()
    result = fleet.run_gerrow("deploy", release, "--observation-s=1", "--timeout-s=5", "--gateway", fleet.api.url)
    require_setup(result.returncode == 3, f"expected a running deployment, got {result}")
    back_up_journal(fleet)
    [change] = fleet.api.get_json("/v1/fleet")["changes"]
    fleet.read_output("changes", "--cancel", change["id"], "--gateway", fleet.api.url)
    fleet.replicas[0].stop()
    fleet.read_output("restore", BACKUP, "--data-directory", fleet.replicas[0].address)
    fleet.start_machines()
    fleet.wait_until_healthy()

    def get_state() -> str:
        return fleet.api.get_json("/v1/fleet")["changes"][0]["state"]

    wait_until(lambda: get_state() != "running", "the change has ended", 60)
    assert (get_state(), fleet.api.get_json("/v1/fleet")["releases"]) == ("cancelled", {})


def test_restored_gateway_denies_no_command_of_a_retired_aircraft(start_fleet: CreateFleet) -> None:
    """DUR-9."""
    fleet = start_fleet(TWO_AIRCRAFT)
    back_up_journal(fleet)
    fleet.api.execute_command("drop", "release-cargo", aircraft=1)
    run_change(fleet, "park", "1")
    apply_topology(fleet, replace(TWO_AIRCRAFT, fleet_settings={"retired_aircraft": [1]}))
    replace_journal(fleet)
    wait_until(lambda: fleet.api.get_json("/v1/fleet")["retired_aircraft"], "the gateway knows of the retirement")
    assert fleet.api.post_command("drop", "release-cargo", aircraft=1).status in (200, 503)


@pytest.mark.parametrize("is_retired_again", [False, True])
def test_restored_gateway_reports_the_gap_of_a_retired_aircraft(
    start_fleet: CreateFleet, is_retired_again: bool
) -> None:
    """Bug 906. With `is_retired_again`, `gerrow apply` runs before the aircraft's host has answered."""
    fleet = start_fleet(TWO_AIRCRAFT)
    [gateway], [onboard] = fleet.replicas, fleet.onboard
    back_up_journal(fleet)
    fleet.api.execute_command("drop", "release-cargo", aircraft=1)
    run_change(fleet, "park", "1")
    apply_topology(fleet, replace(TWO_AIRCRAFT, fleet_settings={"retired_aircraft": [1]}))
    assert fleet.api.get_json("/v1/commands")["incomplete_aircraft"] == []
    if is_retired_again:
        onboard.stop()
    gateway.stop()
    gateway.erase_disk()
    fleet.read_output("restore", BACKUP, "--data-directory", gateway.address)
    gateway.start()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/fleet").status == 200, "the gateway has started")
    if is_retired_again:
        fleet.run_gerrow("apply", "fleet.toml", "--in-flight", "--timeout-s=1", "--gateway", fleet.api.url)
    wait_until(lambda: fleet.api.get_json("/v1/fleet")["retired_aircraft"], "the gateway knows of the retirement")
    assert fleet.api.post_command("drop", "release-cargo", aircraft=1).status == 503
    if is_retired_again:
        onboard.start()
    fleet.wait_until_healthy()
    assert fleet.api.post_command("drop", "release-cargo", aircraft=1).status == 503
    assert 1 in fleet.api.get_json("/v1/commands")["incomplete_aircraft"]
    assert "it may have been used" in fleet.api.get_command("drop").body["error"]


@pytest.mark.open_bug(710)
def test_empty_gateway_denies_no_added_aircraft_before_its_hosts_answer(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    [gateway], [onboard] = fleet.replicas, fleet.onboard
    apply_topology(fleet, replace(fleet.topology, aircraft_count=2))
    require_setup(fleet.api.retry_command("drop", "release-cargo", aircraft=1).status == 200, "expected an outcome")
    onboard.stop()
    gateway.stop()
    gateway.erase_disk()
    gateway.start()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/fleet").status == 200, "the gateway has started")
    assert fleet.api.post_command("drop", "release-cargo", aircraft=1).status == 503


@pytest.mark.open_bug(987)
@pytest.mark.intermittent
def test_replica_that_has_missed_a_transfer_lists_its_aircraft(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=6, gateway_count=2, replica_count=3))
    late = fleet.replicas[-1]
    late.stop()
    wait_until(lambda: fleet.api.send_request("GET", "/gateways/1/v1/roster").status == 200, "gateway 1 is reachable")
    result = fleet.run_gerrow(
        "transfer", "0", "--to-gateway=1", "--timeout-s=20", "--gateway", fleet.replicas[0].api.url
    )
    require_setup(result.returncode == 0, f"expected a completed transfer, got {result}")
    late.start()

    def list_numbers() -> list[int] | None:
        reply = late.api.send_request("GET", "/gateways/1/v1/aircraft")
        return [aircraft["number"] for aircraft in reply.body["aircraft"]] if reply.status == 200 else None

    assert wait_until(list_numbers, "the replica lists aircraft", 30, 0.005) == [0, 1]


@pytest.mark.open_bug(907)
def test_up_starts_with_more_aircraft_after_a_change(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    [machine] = fleet.machines
    run_change(fleet, "park", "0")
    machine.stop()
    fleet.add_machines(replace(fleet.topology, aircraft_count=2))
    machine.start()
    wait_until(lambda: not machine.is_running() or fleet.is_healthy(), "the supervisor flies or exits")
    assert machine.is_running(), machine.read_log()

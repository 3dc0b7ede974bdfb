"""OPS-6, DUR-2: a fleet of b92710e gets key files for live changes in its upgrade, and keeps its data."""

from dataclasses import replace
from pathlib import Path

import pytest

from launcher import CreateFleet, Topology, get_release, wait_until
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=7, ground_count=3, replica_count=3, has_airframe_host=True)


def test_upgraded_fleet_changes_in_flight_and_keeps_every_outcome(start_fleet: CreateFleet, binary: Path) -> None:
    fleet = start_fleet(TOPOLOGY, get_release("b92710e"))
    expected = fleet.api.execute_command("drop", "release-cargo")
    fleet.api.execute_command("climb", "set-altitude", value=4500)
    gateway = ("--gateway", ",".join(machine.api.url for machine in fleet.replicas))
    fleet.stop_machines()
    fleet.binary = binary
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert "gerrow keygen" in fleet.run_gerrow("rotate-keys", *gateway).stderr

    # The keys between the processes are the same, so the other hosts can take their new files one at a time.
    fleet.generate_keys()
    for machine in (machine for machine in fleet.machines if machine not in fleet.replicas):
        machine.stop()
        machine.start()
        fleet.wait_until_healthy()
    # A replica with its new file refuses those with their old ones, which go on without it.
    first, *others = fleet.replicas
    first.stop()
    first.start()
    wait_until(lambda: "is refused" in first.read_log(), "the first replica names a peer that it refuses")
    assert first.api.post_command("drop", "release-cargo").status == 503
    assert others[0].api.retry_command("drop", "release-cargo").body["executed_frame"] == expected["executed_frame"]
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
    with send_steady_commands(fleet, [1]):
        for arguments in [
            ("drain", fleet.onboard[3].address),
            ("rotate-keys",),
            ("drain", "--undo", fleet.onboard[3].address),
        ]:
            fleet.read_output(*arguments, *gateway)
    retried = fleet.api.post_command("drop", "release-cargo").body
    assert (retried["state"], retried["executed_frame"]) == ("executed", expected["executed_frame"])
    wait_until(lambda: fleet.api.get_aircraft()["setpoints"]["altitude_m"] == 4500, "the altitude carries over")


@pytest.mark.parametrize(("has_flown", "has_new_keys"), [(False, False), (False, True), (True, True)])
def test_data_that_the_release_has_moved_opens_whole(
    start_fleet: CreateFleet, binary: Path, has_flown: bool, has_new_keys: bool
) -> None:
    topology = Topology(aircraft_count=2, onboard_count=1, ground_count=1)
    fleet = start_fleet(topology, get_release("b92710e"))
    commands = [fleet.api.execute_command(f"drop-{number}", "release-cargo", aircraft=number) for number in range(2)]
    fleet.stop_machines()
    fleet.apply_topology(replace(topology, onboard_count=5, ground_count=2, gateway_count=2))
    fleet.move_data()
    if has_flown:
        fleet.start_machines()
        fleet.wait_until_healthy()
        fleet.stop_machines()
    fleet.binary = binary
    if has_new_keys:
        fleet.generate_keys()
    fleet.start_machines()
    fleet.wait_until_healthy()
    for expected in commands:
        retried = fleet.api.retry_command(expected["id"], "release-cargo", aircraft=expected["aircraft"]).body
        assert (retried["state"], retried["executed_frame"]) == ("executed", expected["executed_frame"])


def test_host_refuses_a_change_whose_data_the_release_has_not_moved(start_fleet: CreateFleet, binary: Path) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1), get_release("b92710e"))
    fleet.api.execute_command("drop", "release-cargo")
    fleet.stop_machines()
    old_machines = fleet.machines
    fleet.apply_topology(Topology(onboard_count=5, ground_count=1))
    fleet.binary = binary
    for machine in old_machines:
        machine.start()
        assert (machine.wait_for_exit(), "is from another layout" in machine.read_log()) == (2, True)


@pytest.mark.open_bug(782)
def test_blank_host_waits_for_data_that_the_release_has_not_moved(start_fleet: CreateFleet, binary: Path) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1), get_release("b92710e"))
    fleet.api.execute_command("drop", "release-cargo")
    fleet.stop_machines()
    fleet.apply_topology(Topology(onboard_count=5, ground_count=1))
    fleet.binary = binary
    blank = fleet.onboard[3]
    blank.start()
    wait_until(lambda: not blank.is_running() or "Started" in blank.read_log(), "the host starts or exits")
    assert "Started" not in blank.read_log()

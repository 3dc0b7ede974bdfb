"""DUR-8: an event stores only what its source reported, and each fault has one."""

import contextlib
import time
from dataclasses import replace

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup
from launcher.processes import run_program

TOPOLOGY = Topology(onboard_count=6, ground_count=1, has_airframe_host=True, has_external_physics=True)


def require_outputs_since(physics: RecordingPhysics, start_s: float) -> None:
    controls = [request["controls"] for request in physics.requests if request["time_s"] > start_s]
    require_setup(all(output["aileron"] or output["elevator"] for output in controls), "the safe state is real")


@pytest.mark.quiet_cores
def test_partition_of_a_lane_with_the_gateway_stores_no_safe_state(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    """Bug 447."""
    fleet = start_fleet(TOPOLOGY)
    time.sleep(2)
    start_s = time.monotonic()
    for machine in (machine for machine in fleet.onboard if (0, "actuator:surfaces") in machine.list_processes()):
        with fleet.isolate_machines(machine, *fleet.replicas):
            time.sleep(4)
        time.sleep(3)
    require_outputs_since(physics, start_s)
    assert fleet.api.list_events(kind="safe_state_entered") == []


@pytest.mark.quiet_cores
def test_lane_that_has_missed_an_epoch_stores_no_safe_state(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    """Bug 534."""
    fleet = start_fleet(TOPOLOGY)
    time.sleep(4)
    with fleet.isolate_machines(fleet.get_machine("controller:1")):
        time.sleep(3)
        fleet.machines[-1].get_process("airframe").kill()
        time.sleep(3)
        end_s, end_ms = time.monotonic(), int(time.time() * 1000)
    time.sleep(5)
    require_outputs_since(physics, end_s)
    assert fleet.api.list_events(kind="safe_state_entered", since_ms=end_ms) == []


@pytest.mark.parametrize("restarts_lane", [False, True])
def test_outage_of_the_surface_has_an_alert_and_then_one_safe_state(
    start_fleet: CreateFleet, restarts_lane: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1))
    time.sleep(4)
    fleet.onboard[3].kill()
    time.sleep(3)
    fault_ms = int(time.time() * 1000)
    fleet.onboard[0].kill()
    time.sleep(8)
    status = fleet.api.get_aircraft()
    assert (status["mode"], status["alert"]) == ("safe_state", "critical")
    assert fleet.api.list_events(kind="surface_unreachable")
    if restarts_lane:
        fleet.onboard[4].get_process("actuator:surfaces").kill()
        time.sleep(2)
    fleet.start_machines()
    fleet.wait_until_healthy()
    time.sleep(5)
    events = fleet.api.list_events(kind="safe_state_entered", since_ms=fault_ms - 1000, until_ms=fault_ms + 8000)
    assert len(events) == 1


@pytest.mark.parametrize("fault", ["stall", "error"])
def test_fault_of_the_airframes_disk_has_an_alert_and_an_event(start_fleet: CreateFleet, fault: str) -> None:
    fleet = start_fleet(replace(TOPOLOGY, has_external_physics=False, disk_size_mib=128))
    with contextlib.ExitStack() as exit_stack:
        if fault == "stall":
            exit_stack.enter_context(fleet.machines[-1].disk.stall_writes())
        else:
            fleet.machines[-1].disk.shut_down()
        time.sleep(12)
        assert any("checkpoint" in reason for reason in fleet.api.get_aircraft()["alert_reasons"])
        assert any("checkpoint" in event["cause"] for event in fleet.api.list_events(kind="disk_failed"))


def test_restart_does_not_report_a_failing_disk_as_recovered(start_fleet: CreateFleet) -> None:
    """Bug 494."""
    fleet = start_fleet(Topology())
    time.sleep(3)
    directory = fleet.machines[0].get_data_directory("airframe")
    run_program("mount", "-o", "bind,ro", directory, directory)
    for duration_s in (9, 10):
        fleet.stop_machines()
        fleet.start_machines()
        time.sleep(duration_s)
        require_setup(fleet.api.list_events(kind="disk_failed"), "no write of the checkpoint has failed")
    assert [event for event in fleet.api.list_events(kind="recovered") if "checkpoint" in event["cause"]] == []

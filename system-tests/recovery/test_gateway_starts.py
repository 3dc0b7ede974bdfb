"""What a gateway does with its open and lost commands after a start; see docs/internals/recovery.md."""

import time

import pytest
from recovery.support import (
    SINGLE_GATEWAY,
    pause_processes,
    restart_without_journal,
    submit_open_command,
    wait_for_final_command,
    wait_for_id_prefix,
)

from launcher import CreateFleet, Topology, require_setup, wait_until
from launcher.network import delay_packets

# Longer than the validity of a signed command.
OUTAGE_S = 2.5


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize(("is_reboot", "expected_states"), [(False, {"executed"}), (True, {"refused", "lost"})])
def test_open_fuel_cut_outlives_a_crash_of_every_replica_but_not_their_reboot(
    start_fleet: CreateFleet, replica_count: int, is_reboot: bool, expected_states: set[str]
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=replica_count, replica_count=replica_count))
    with fleet.onboard[0].keep_process_down("actuator:cargo"), pause_processes(fleet, "controller:1"):
        with pause_processes(fleet, "controller:0"):
            submit_open_command(fleet, "cut", "cut-fuel-valve")
            for machine in fleet.replicas:
                machine.cut_power() if is_reboot else machine.kill()
            time.sleep(OUTAGE_S)
        fleet.start_machines()
        assert wait_for_final_command(fleet, "cut")["state"] in expected_states


def test_restored_journal_resumes_no_command(start_fleet: CreateFleet) -> None:
    """The cancellation reaches only the journal, and the witness of that journal stays in /dev/shm."""
    fleet = start_fleet(SINGLE_GATEWAY)
    (machine,) = fleet.replicas
    with fleet.isolate_machines(machine):
        submit_open_command(fleet, "drop", "release-cargo")
        snapshot = machine.take_snapshot()
        require_setup(fleet.api.cancel_command("drop").body.get("cancel_requested"), "the cancellation failed")
        machine.kill()
    machine.restore_snapshot(snapshot)
    machine.start()
    assert wait_for_final_command(fleet, "drop")["state"] == "refused"


def test_fetched_command_keeps_its_cancellation(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    with pause_processes(fleet, "controller:0", "controller:1"):
        submit_open_command(fleet, "drop", "release-cargo")
        fleet.api.cancel_command("drop")
        time.sleep(OUTAGE_S)
    expected = wait_for_final_command(fleet, "drop")
    require_setup(expected["cancelled_by"], f"the command was not cancelled: {expected}")
    restart_without_journal(fleet)
    actual = wait_for_final_command(fleet, "drop")
    for field in ("state", "reason", "position", "operator", "cancel_requested", "cancelled_by"):
        assert actual[field] == expected[field], field


def test_command_that_is_accepted_before_the_fetch_changes_no_position(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    expected = [fleet.api.execute_command(f"turn-{value}", "set-heading", value=value) for value in range(3)]
    with pause_processes(fleet, "controller:0", "controller:1"):
        restart_without_journal(fleet)
        command_id = f"{wait_for_id_prefix(fleet)}drop"
        reply = fleet.api.post_command(command_id, "release-cargo", wait_ms=0)
        expected.append(require_setup(reply.body if reply.status < 300 else None, f"not accepted: {reply}"))
    wait_for_final_command(fleet, command_id)
    fleet.wait_until_healthy()
    positions = [(command["id"], command["position"]) for command in reversed(fleet.api.list_commands())]
    assert positions == [(command["id"], command["position"]) for command in expected]
    assert positions[2][1] < positions[3][1]


def test_fuel_cut_with_a_generated_id_needs_no_second_controller_after_a_restart_of_the_fleet(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(SINGLE_GATEWAY)
    fleet.stop_machines()
    fleet.onboard[0].start()
    with pause_processes(fleet, "controller:1"):
        fleet.start_machines()
        id_prefix = wait_for_id_prefix(fleet)
        assert fleet.api.post_command(f"{id_prefix}cut", "cut-fuel-valve").body.get("state") == "executed"


def test_stale_journal_never_lists_an_executed_command_as_open(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, is_routed=True))
    (machine,) = fleet.replicas
    with pause_processes(fleet, "actuator:cargo"):
        submit_open_command(fleet, "drop", "release-cargo")
        snapshot = machine.take_snapshot()
    require_setup(wait_for_final_command(fleet, "drop")["state"] == "executed", "the release did not execute")
    machine.kill()
    machine.restore_snapshot(snapshot)
    with delay_packets(fleet.replicas, fleet.onboard, 0.3):
        machine.start()
        commands = wait_until(lambda: fleet.api.send_request("GET", "/v1/commands").body.get("commands"), "a history")
    assert [command["state"] for command in commands] == ["executed"]

"""No effect waits for a device's disk or replica, and every outcome follows once that works again."""

import time

from launcher import Api, CreateFleet, RecordingPhysics, Topology, wait_until
from launcher.processes import run_program

TOPOLOGY = Topology(
    onboard_count=1, ground_count=1, has_airframe_host=True, disk_size_mib=128, has_external_physics=True
)
VALVE_ACTIONS = ["cut-fuel-valve", "restart-engine", "cut-fuel-valve"]


def submit_valve_commands(api: Api) -> list[str]:
    """Returns the IDs. The first two wait for a final state for 3 s, and the last for 1 s."""
    ids = [f"valve-{index}" for index in range(len(VALVE_ACTIONS))]
    for command_id, action, wait_ms in zip(ids, VALVE_ACTIONS, [3000, 3000, 1000], strict=True):
        api.post_command(command_id, action, wait_ms=wait_ms)
    return ids


def list_unexecuted(api: Api, ids: list[str]) -> dict[str, str]:
    """Returns the reasons of the commands that are not executed within 15 s."""
    deadline_s = time.monotonic() + 15
    commands = [api.wait_for_final_state(command_id, deadline_s - time.monotonic()) for command_id in ids]
    return {command["id"]: command["reason"] for command in commands if command["state"] != "executed"}


def test_bug_607_every_setpoint_is_executed_after_a_stall(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    ids = [f"heading-{index}" for index in range(80)]
    with fleet.machines[-1].disk.stall_writes():
        for index, command_id in enumerate(ids):
            assert fleet.api.post_command(command_id, "set-heading", value=index, wait_ms=0).status == 200
            time.sleep(0.1)
        time.sleep(5)
    assert list_unexecuted(fleet.api, ids) == {}
    assert fleet.check_records().returncode == 0


def test_bug_490_each_effect_occurs_during_a_stall(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    with fleet.machines[-1].disk.stall_writes():
        ids = submit_valve_commands(fleet.api)
        assert physics.list_actions() == VALVE_ACTIONS
    assert list_unexecuted(fleet.api, ids) == {}


def test_bug_490_fuel_cut_occurs_after_a_start_on_a_read_only_disk(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(Topology(has_external_physics=True))
    fleet.api.execute_command("turn", "set-heading", value=10)
    directory = fleet.machines[0].get_data_directory("airframe")
    run_program("mount", "-o", "bind,ro", directory, directory)
    try:
        fleet.stop_machines()
        fleet.start_machines()
        time.sleep(6)
        fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=2000)
        assert physics.list_actions() == ["cut-fuel-valve"]
    finally:
        run_program("umount", "--lazy", directory)


def test_bug_150_each_effect_occurs_while_one_of_two_hosts_is_down(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(Topology(onboard_count=2, ground_count=1, has_external_physics=True))
    fleet.onboard[1].kill()
    wait_until(lambda: fleet.api.get_aircraft()["alert"] != "none", "the gateway reports the loss")
    ids = submit_valve_commands(fleet.api)
    assert physics.list_actions() == VALVE_ACTIONS
    fleet.onboard[1].start()
    assert list_unexecuted(fleet.api, ids) == {}

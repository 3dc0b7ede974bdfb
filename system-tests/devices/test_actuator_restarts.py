"""A command names its device's memory, so no restart or replacement of its actuator affects its outcome."""

import time

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup
from launcher.network import delay_packets


def test_command_executes_after_nine_unseen_restarts(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    with fleet.isolate_machines(*fleet.replicas):
        fleet.api.post_command("drop", "release-cargo", ttl_ms=60_000, wait_ms=0)
        for _ in range(9):
            fleet.get_process("actuator:cargo").kill()
            time.sleep(1.1)
    assert fleet.api.wait_for_final_state("drop", 10)["state"] == "executed"


@pytest.mark.parametrize(
    ("actuator", "actions"),
    [("actuator:cargo", ["release-cargo", "cut-fuel-valve"]), ("actuator:fuel", ["cut-fuel-valve", "set-heading"])],
)
def test_bug_436_restart_on_a_long_link_drops_no_command(
    start_fleet: CreateFleet, actuator: str, actions: list[str]
) -> None:
    fleet = start_fleet(Topology(onboard_count=6, ground_count=1, is_routed=True))
    with delay_packets(fleet.replicas, fleet.onboard, 0.45):
        for index in range(12):
            time.sleep(2)
            fleet.wait_until_healthy()
            for action in actions:
                value = index if action == "set-heading" else None
                fleet.api.post_command(f"{action}-{index}", action, value=value, wait_ms=0)
            time.sleep(0.28 + 0.03 * (index % 4))
            fleet.get_process(actuator).kill()
            states = [fleet.api.get_command(f"{action}-{index}", 12_000).body["state"] for action in actions]
            assert states == ["executed", "executed"], f"trial {index}"


@pytest.mark.parametrize("has_external_physics", [False, True])
def test_bug_425_open_command_is_settled_after_a_stop_and_a_new_actuator_host(
    physics: RecordingPhysics, start_fleet: CreateFleet, has_external_physics: bool
) -> None:
    fleet = start_fleet(
        Topology(onboard_count=5, ground_count=1, has_airframe_host=True, has_external_physics=has_external_physics)
    )
    fleet.api.execute_command("first", "release-cargo")
    actuator_host = fleet.get_machine("actuator:cargo")
    fleet.machines[-1].stop()
    state = fleet.api.post_command("drop", "release-cargo", wait_ms=200).body["state"]
    require_setup(state in ("sent", "bound"), f"the release is {state}")
    fleet.stop_machines()
    for machine in fleet.machines:
        machine.reset_volatile_state()
    actuator_host.erase_disk()
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.wait_for_final_state("drop", 20)["state"] in ("refused", "lost")
    assert physics.list_actions() == ["release-cargo"] * has_external_physics


def test_fuel_cut_executes_after_a_power_cut_of_the_machine_with_its_actuator_and_the_physics(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(Topology(onboard_count=3, lane_count=3, ground_count=1, has_external_physics=True))
    machine = fleet.get_machine("actuator:fuel")
    require_setup(machine is fleet.onboard[2], "the third machine has the fuel actuator and the airframe")
    machine.cut_power()
    physics.server.discard_models()
    state = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=30_000, wait_ms=3000).body["state"]
    require_setup(state in ("sent", "bound"), f"the fuel cut is {state}")
    machine.start()
    assert fleet.api.wait_for_final_state("cut", 10)["state"] == "executed"
    assert physics.list_actions() == ["cut-fuel-valve"]

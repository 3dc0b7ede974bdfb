"""B2, B3: a command for a working actuator executes, although its path is slow or other processes fail."""

import contextlib
import time

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup
from launcher.network import delay_packets, drop_packets

TOPOLOGY = Topology(
    onboard_count=6, ground_count=3, replica_count=3, has_airframe_host=True, has_external_physics=True, is_routed=True
)


@pytest.mark.quiet_cores
def test_failover_drops_no_command_between_a_dead_actuators_and_a_fuel_cut(
    physics: RecordingPhysics, create_fleet: CreateFleet
) -> None:
    fleet = create_fleet(TOPOLOGY)
    with delay_packets(fleet.replicas, set(fleet.machines) - set(fleet.replicas), 0.3):
        fleet.start_machines()
        for index in range(3):
            fleet.wait_until_healthy()
            time.sleep(3)
            (leader, (follower, _)), effect_count = fleet.get_replica_roles(), len(physics.effects)
            with fleet.get_process("actuator:cargo").pause():
                for action in ("release-cargo", "restart-engine", "cut-fuel-valve"):
                    follower.api.post_command(f"{action}-{index}", action, wait_ms=0, ttl_ms=60_000)
                time.sleep(0.35)
                leader.get_process("gateway").kill()
                time.sleep(5)
                assert physics.list_actions()[effect_count:] == ["restart-engine", "cut-fuel-valve"]


def test_commands_execute_with_both_round_trips_near_their_limits(
    physics: RecordingPhysics, create_fleet: CreateFleet
) -> None:
    fleet = create_fleet(TOPOLOGY)
    with (
        delay_packets(fleet.replicas, set(fleet.machines) - set(fleet.replicas), 1.3 / 2),
        delay_packets(fleet.replicas, fleet.replicas, 0.4 / 2),
    ):
        fleet.start_machines()
        fleet.wait_until_healthy(50)
        for index in range(3):
            assert fleet.api.post_command(f"cut-{index}", "cut-fuel-valve", wait_ms=20_000).body["state"] == "executed"


@pytest.mark.parametrize("predecessor", ["undeliverable", "cancelled"])
def test_waiting_fuel_cut_outlasts_a_restart_of_its_actuator(start_fleet: CreateFleet, predecessor: str) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1))
    time.sleep(2.5)
    with contextlib.ExitStack() as exit_stack:
        if predecessor == "cancelled":
            for index in range(20):
                fleet.api.post_command(f"turn-{index}", "set-heading", wait_ms=0, value=90)
            require_setup(fleet.api.cancel_command("turn-19").status == 200, "the last setpoint has executed")
        else:
            controllers = [fleet.get_machine(f"controller:{index}") for index in (0, 1)]
            exit_stack.enter_context(
                drop_packets(controllers, [fleet.get_machine("actuator:cargo")], is_symmetric=False)
            )
            fleet.api.post_command("drop", "release-cargo", wait_ms=0)
        fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=0, ttl_ms=60_000)
        fleet.api.post_command("turn", "set-heading", wait_ms=0, value=120)
        fleet.get_process("actuator:fuel").kill()
        assert fleet.api.get_command("cut", wait_ms=30_000).body["state"] == "executed"

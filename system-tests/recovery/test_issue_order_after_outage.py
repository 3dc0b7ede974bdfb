"""API-6: the order of `issued_at_ms` holds if a gateway with a stale journal starts without its ground link."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup, wait_until
from launcher.network import delay_packets, drop_packets

GROUND_DELAY_S = 0.2
# Longer than the 3 s after which a recovery counts as stalled.
OUTAGE_S = 4


def test_earlier_restart_does_not_undo_a_fuel_cut_after_an_outage(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, is_routed=True, has_external_physics=True))
    [gateway] = fleet.replicas
    snapshot = gateway.take_snapshot()
    issued_at_ms = int(time.time() * 1000)
    fleet.api.execute_command("cut", "cut-fuel-valve", issued_at_ms=issued_at_ms)
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    with ThreadPoolExecutor(1) as executor, delay_packets([gateway], fleet.onboard, GROUND_DELAY_S):
        with drop_packets([gateway], fleet.onboard):
            gateway.start()
            prefix = wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "a prefix")
            command_id = f"{prefix}restart"
            reply = executor.submit(
                fleet.api.retry_command, command_id, "restart-engine", issued_at_ms=issued_at_ms - 100, ttl_ms=60_000
            )
            time.sleep(OUTAGE_S)
        require_setup(reply.result().status == 200, f"the engine restart got {reply.result()}")
        fleet.api.wait_for_final_state(command_id, 15)
    assert physics.list_actions() == ["cut-fuel-valve"]


@pytest.mark.parametrize("process_name", ["actuator:fuel", "controller:0"])
def test_one_dead_process_does_not_block_a_restart_from_before_the_start(
    start_fleet: CreateFleet, process_name: str
) -> None:
    """Bug 1680."""
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1, has_airframe_host=True))
    [gateway] = fleet.replicas
    fleet.api.execute_command("first", "restart-engine")
    with fleet.get_machine(process_name).keep_process_down(process_name):
        gateway.stop()
        issued_at_ms = int(time.time() * 1000)
        gateway.start()
        prefix = wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "a prefix")
        fleet.api.retry_command(f"{prefix}restart", "restart-engine", issued_at_ms=issued_at_ms, ttl_ms=20_000)
        assert fleet.api.wait_for_final_state(f"{prefix}restart", 20)["state"] == "executed"

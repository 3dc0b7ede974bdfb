"""API-6: the order of `issued_at_ms` holds while a gateway fetches the commands that its journal lacks."""

import time

from launcher import CreateFleet, RecordingPhysics, Topology, require_setup, wait_until
from launcher.network import delay_packets

GROUND_DELAY_S = 0.2


def test_earlier_restart_does_not_undo_a_fuel_cut_that_a_stale_journal_lacks(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    """Bug 1500. The marks arrive at least one ground round trip before the fuel cut's record."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, is_routed=True, has_external_physics=True))
    [gateway] = fleet.replicas
    snapshot = gateway.take_snapshot()
    issued_at_ms = int(time.time() * 1000)
    fleet.api.execute_command("cut", "cut-fuel-valve", issued_at_ms=issued_at_ms)
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    with delay_packets([gateway], fleet.onboard, GROUND_DELAY_S):
        gateway.start()
        prefix = wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "the prefix")
        command_id = f"{prefix}restart"
        reply = fleet.api.retry_command(command_id, "restart-engine", issued_at_ms=issued_at_ms - 100, ttl_ms=60_000)
        require_setup(reply.status == 200, f"the engine restart got {reply}")
        fleet.api.wait_for_final_state(command_id, 15)
    assert physics.list_actions() == ["cut-fuel-valve"]

"""API-2: the reason of a refusal names no failure that the aircraft did not have."""

import time

from launcher import CreateFleet, Topology, require_setup
from launcher.network import drop_packets

AIRCRAFT_COUNT = 4
FAILOVER_COUNT = 3
FALSE_REASONS = {"fewer than two channels are healthy", "its actuator is not running", "both controllers are down"}


def test_command_that_expires_during_a_failover_does_not_blame_the_channels(start_fleet: CreateFleet) -> None:
    """Bug 1503."""
    fleet = start_fleet(
        Topology(aircraft_count=AIRCRAFT_COUNT, onboard_count=5, ground_count=3, replica_count=3, is_routed=True)
    )
    reasons = []
    for failover_index in range(FAILOVER_COUNT):
        leader, followers = fleet.get_replica_roles()
        ids = [f"release-{failover_index}-{aircraft}" for aircraft in range(AIRCRAFT_COUNT)]
        with drop_packets([leader], fleet.onboard, is_symmetric=False):
            for aircraft, command_id in enumerate(ids):
                reply = leader.api.post_command(command_id, "release-cargo", aircraft=aircraft, ttl_ms=200, wait_ms=0)
                require_setup(reply.status == 200, f"{command_id} got {reply}")
            leader.get_process("gateway").kill()
        reasons += [followers[0].api.wait_for_final_state(command_id, 10).get("reason") for command_id in ids]
        time.sleep(1)
        fleet.wait_until_healthy()
    assert not set(reasons) & FALSE_REASONS

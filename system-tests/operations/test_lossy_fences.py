"""docs/internals/move.md: one lost packet between two channels' hosts causes no safe state during a move."""

import time

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import add_administrator, run_change
from launcher.network import apply_rules, delay_packets, drop_packets

TOPOLOGY = Topology(
    onboard_count=7, ground_count=1, has_airframe_host=True, is_routed=True, fleet_settings={"automatic_moves": False}
)


@pytest.mark.open_bug(1661)
@pytest.mark.intermittent
def test_one_lost_packet_during_the_fence_of_a_sensor_causes_no_safe_state(start_fleet: CreateFleet) -> None:
    """As in test_partial_fences.py, but the first TCP packet with a configuration is lost."""
    fleet = start_fleet(TOPOLOGY)
    add_administrator(fleet)
    old, near, distant = (fleet.get_machine(f"channel:{index}") for index in range(3))
    require_setup(fleet.get_machine("sensor:0") is old, "expected channel:0 and sensor:0 on one host")
    start_ms = int(time.time() * 1000)
    match = f"ip saddr {near.address} ip daddr {distant.address} meta l4proto tcp meta length > 500"
    with (
        drop_packets(fleet.replicas, [old]),
        delay_packets(fleet.replicas, [distant], 0.4, match="meta l4proto tcp"),
        apply_rules(f"{match} limit rate 1/hour burst 1 packets drop"),
    ):
        run_change(fleet, "drain", old.address)
    time.sleep(3)
    assert fleet.api.list_events(kind="safe_state_entered", since_ms=start_ms) == []

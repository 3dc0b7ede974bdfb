"""docs/internals/move.md: a move needs no answer from the old host."""

import time

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import add_administrator, run_change
from launcher.network import delay_packets, drop_packets

TOPOLOGY = Topology(
    onboard_count=7, ground_count=1, has_airframe_host=True, is_routed=True, fleet_settings={"automatic_moves": False}
)


def test_move_off_a_host_that_only_the_gateway_has_lost_causes_no_safe_state(start_fleet: CreateFleet) -> None:
    """Bug 970. The gateway's delivery reaches the host of channel:2 long after that of channel:1."""
    fleet = start_fleet(TOPOLOGY)
    add_administrator(fleet)
    old, distant = fleet.get_machine("channel:0"), fleet.get_machine("channel:2")
    require_setup(fleet.get_machine("sensor:0") is old, "expected channel:0 and sensor:0 on one host")
    start_ms = int(time.time() * 1000)
    with (
        drop_packets(fleet.replicas, [old]),
        delay_packets(fleet.replicas, [distant], 0.4, match="meta l4proto tcp"),
    ):
        run_change(fleet, "drain", old.address)
    time.sleep(3)
    assert fleet.api.list_events(kind="safe_state_entered", since_ms=start_ms) == []

"""DUR-6: one aircraft's batch does not depose the leader, or fail another aircraft's fuel cut."""

import time

import pytest

from launcher import CreateFleet, Topology, repeat_in_background, require_setup
from launcher.network import delay_packets


@pytest.mark.parametrize("setpoint_count", [511, 1023])
def test_long_batch_at_a_follower_delays_no_other_fuel_cut(start_fleet: CreateFleet, setpoint_count: int) -> None:
    """Bug 1621. With 256 rejected IDs in each command, the second sequence would be 5 MB on a link of 10 Mbit/s."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    leader, followers = fleet.get_replica_roles()
    api, results = followers[0].api, []

    def cut_fuel(index: int) -> None:
        start_s = time.monotonic()
        reply = api.post_command(f"other-{index}", "cut-fuel-valve", aircraft=1)
        results.append((reply.status, round(time.monotonic() - start_s, 2)))

    commands = [
        {"id": f"{index:040}", "action": "set-heading", "value": index % 360} for index in range(setpoint_count)
    ] + [{"id": "cut", "action": "cut-fuel-valve"}]
    with delay_packets([leader], followers, 0.002, rate_kbit_s=10_000), repeat_in_background(cut_fuel, 0.1):
        time.sleep(1.5)
        fields = {"aircraft": 0, "issued_at_ms": int(time.time() * 1000)}
        reply = api.send_request("POST", "/v1/commands", {"commands": [own | fields for own in commands]}, 25)
    require_setup(reply.status == 200 and results, f"the batch got {reply.status}")
    assert all(status == 200 and duration_s < 1.5 for status, duration_s in results), results

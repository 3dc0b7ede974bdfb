"""A batch for several aircraft does not delay another aircraft's fuel cut."""

import time

import pytest

from launcher import CreateFleet, Json, Topology, repeat_in_background, require_setup
from launcher.network import delay_packets

GROUP_SIZE = 8
SETPOINT_COUNT = 127 * GROUP_SIZE


@pytest.mark.parametrize(
    "rate_kbit_s", [1_000_000, pytest.param(10_000, marks=[pytest.mark.open_bug(1701), pytest.mark.intermittent])]
)
def test_batch_for_several_aircraft_delays_no_other_fuel_cut(start_fleet: CreateFleet, rate_kbit_s: int) -> None:
    """`rate_kbit_s` is that of the link from the leader to the followers."""
    fleet = start_fleet(
        Topology(aircraft_count=GROUP_SIZE + 1, onboard_count=1, ground_count=3, replica_count=3, is_routed=True)
    )
    leader, followers = fleet.get_replica_roles()
    api, durations_s = followers[0].api, []

    def cut_fuel(index: int) -> None:
        start_s = time.monotonic()
        api.post_command(f"other-{index}", "cut-fuel-valve", aircraft=GROUP_SIZE)
        durations_s.append(round(time.monotonic() - start_s, 2))

    commands: list[Json] = [
        {"aircraft": index % GROUP_SIZE, "id": f"{index:064}", "action": "set-heading", "value": index % 360}
        for index in range(SETPOINT_COUNT)
    ]
    commands += [{"aircraft": index, "id": f"cut-{index}", "action": "cut-fuel-valve"} for index in range(GROUP_SIZE)]
    with delay_packets([leader], followers, 0.002, rate_kbit_s=rate_kbit_s), repeat_in_background(cut_fuel, 0.1):
        time.sleep(1.5)
        fields = {"ttl_ms": 60_000, "issued_at_ms": int(time.time() * 1000)}
        reply = api.send_request("POST", "/v1/commands", {"commands": [own | fields for own in commands]}, 25)
        time.sleep(2)
    require_setup(reply.status == 200 and durations_s, f"the batch got {reply.status}")
    assert max(durations_s) < 3, durations_s

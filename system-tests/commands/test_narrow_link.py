"""LNK-1: a fuel cut executes on a ground link of 22 kbit/s."""

import time

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.network import delay_packets


@pytest.mark.open_bug(935)
@pytest.mark.intermittent
def test_cut_executes_behind_a_burst_of_setpoints(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=2, ground_count=1, is_routed=True))
    with (
        delay_packets(fleet.onboard, fleet.replicas, 0.3, rate_kbit_s=22, is_symmetric=False),
        delay_packets(fleet.replicas, fleet.onboard, 0.3, rate_kbit_s=22, is_symmetric=False),
    ):
        time.sleep(4)
        for index in range(8):
            reply = fleet.api.post_command(str(index), "set-heading", wait_ms=0, value=index)
            require_setup(reply.status == 200, f"setpoint {index} was not accepted: {reply}")
        assert fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=11_000).body.get("state") == "executed"

"""LNK-1: a fuel cut executes on a ground link of 22 kbit/s, and on a narrow link between replicas."""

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


@pytest.mark.open_bug(1032)
@pytest.mark.intermittent
def test_replicas_keep_their_leader_while_the_log_exceeds_their_link(start_fleet: CreateFleet) -> None:
    """Each follower gets about 128 kbit/s. Setpoints fill the log, as a larger fleet's events do."""
    fleet = start_fleet(Topology(aircraft_count=4, onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    leader, followers = fleet.get_replica_roles()
    commands = [{"aircraft": index % 4, "id": str(index), "action": "set-heading", "value": 10} for index in range(200)]
    with delay_packets([leader], followers, 0.01, rate_kbit_s=256, is_symmetric=False):
        reply = leader.api.send_request("POST", "/v1/commands", {"commands": commands})
        require_setup(reply.status == 200, f"the batch got {reply}")
        assert {result["status"] for result in reply.body["results"]} == {200}
        assert leader.api.post_command("cut", "cut-fuel-valve", wait_ms=0).status == 200

"""A held request whose client has gone is never stored, so it can't undo a later command."""

import contextlib
import http.client
import json
import select
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until
from launcher.network import drop_packets
from launcher.topology import HTTP_PORT


@pytest.mark.parametrize("is_follower_killed", [False, True])
def test_request_that_is_abandoned_at_a_follower_is_not_stored(
    start_fleet: CreateFleet, is_follower_killed: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    for machine in fleet.replicas:
        machine.kill()
    # A new leader holds a submission until it has heard the aircraft.
    with drop_packets(fleet.replicas, fleet.onboard):
        fleet.start_machines()
        for machine in fleet.replicas:
            wait_until(lambda api=machine.api: api.send_request("GET", "/v1/operator").status == 200, "it is current")
        leader, (follower, _) = fleet.get_replica_roles()
        with contextlib.closing(http.client.HTTPConnection(follower.address, HTTP_PORT)) as connection:
            body = json.dumps({"id": "restart", "action": "restart-engine", "ttl_ms": 60_000})
            connection.request("POST", "/v1/aircraft/0/commands", body, follower.api.get_headers())
            require_setup(not select.select([connection.sock], [], [], 0.5)[0], "the request was not held")
            if is_follower_killed:
                follower.kill()
        time.sleep(1)
    assert leader.api.retry_command("cut", "cut-fuel-valve", ttl_ms=60_000).body["state"] == "executed"
    assert [command["id"] for command in leader.api.list_commands()] == ["cut"]


@pytest.mark.open_bug(1002)
@pytest.mark.intermittent
def test_request_that_is_abandoned_at_a_paused_follower_is_not_stored(start_fleet: CreateFleet) -> None:
    """The request waits for a slot, which becomes free before the leader has noticed the pause."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    leader, (follower, _) = fleet.get_replica_roles()
    commands = [{"aircraft": 0, "id": str(index), "action": "restart-engine", "ttl_ms": 60_000} for index in range(64)]
    with contextlib.ExitStack() as follower_pause:
        with (
            fleet.get_process("actuator:engine").pause(),
            contextlib.closing(http.client.HTTPConnection(follower.address, HTTP_PORT)) as connection,
        ):
            leader.api.send_request("POST", "/v1/commands", {"commands": commands})
            body = json.dumps({"id": "abandoned", "action": "restart-engine", "ttl_ms": 60_000})
            connection.request("POST", "/v1/aircraft/0/commands", body, follower.api.get_headers())
            require_setup(not select.select([connection.sock], [], [], 0.5)[0], "the request was not held")
            follower_pause.enter_context(follower.pause())
        leader.api.wait_for_final_state("63", 15)
        assert leader.api.get_command("abandoned").status == 404

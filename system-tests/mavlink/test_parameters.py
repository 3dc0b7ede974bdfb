"""Signed changes of parameters at several replicas, on the aircraft of tests/support/courier.rs."""

import contextlib
import http.client
import json
import os
import time
from pathlib import Path

import pytest
from pymavlink.dialects.v20 import common as mavlink

from launcher import HTTP_PORT, CreateFleet, Topology, require_setup, wait_until

from .client import Client


@pytest.fixture
def binary() -> Path:
    """`cargo build --example courier` builds it."""
    return Path(os.environ["GERROW_BINARY"]).parent / "examples/courier"


def test_burst_to_all_replicas_sets_every_parameter(start_fleet: CreateFleet) -> None:
    """Bug 986. The last change returns to an earlier value, which only its signature tells from a retransmission."""
    topology = Topology(onboard_count=1, ground_count=3, replica_count=3, has_mavlink=True, has_mavlink_signing=True)
    fleet, client = start_fleet(topology), Client(is_signed=True)
    for name, value in [(b"MASS", 500), (b"ELEVATION", 700), (b"MASS", 650), (b"LOST_LINK_TIM~01", 60), (b"MASS", 500)]:
        message = client.protocol.param_set_encode(1, 1, name, value, mavlink.MAV_PARAM_TYPE_REAL32)
        datagram = client.encode_message(message)
        for machine in fleet.replicas:
            client.send_datagram(machine, datagram)
    wait_until(lambda: len(fleet.api.list_commands(state="executed")) == 5, "five commands have executed")
    assert fleet.api.list_commands()[0]["value"] == {"mass": 500, "elevation": 700, "lost_link_timeout": 60}


def test_deferred_change_is_not_superseded_by_that_of_another_parameter(start_fleet: CreateFleet) -> None:
    """Bug 996. The deferred frames reach the leader in any order."""
    topology = Topology(onboard_count=1, ground_count=3, replica_count=3, has_mavlink=True, has_mavlink_signing=True)
    fleet, names = start_fleet(topology), [b"MASS", b"ELEVATION", b"LOST_LINK_TIM~01"]
    clients = [Client(is_signed=True, system_id=250 + index) for index in range(3)]

    def count_commands(state: str) -> int:
        return len(fleet.api.list_commands(state=state))

    for round_index in range(10):
        values = [500 + round_index, 700 + round_index, 40 + round_index]
        for client, machine, name, value in zip(clients, fleet.replicas, names, values, strict=True):
            message = client.protocol.param_set_encode(1, 1, name, value, mavlink.MAV_PARAM_TYPE_REAL32)
            client.send_datagram(machine, client.encode_message(message))
            time.sleep(0.008)
        wait_until(
            lambda count=3 * (round_index + 1): count_commands("executed") + count_commands("refused") == count,
            "each change has an outcome",
        )
        assert count_commands("refused") == 0


def test_deposed_leader_shows_no_earlier_route(start_fleet: CreateFleet) -> None:
    """Bug 1271. The request waits in the socket of the paused leader. MAVLink's reads use the same query."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    for latitude in range(1, 5):
        leader, [follower, _] = fleet.get_replica_roles()
        command_id, route = f"route-{latitude}", [{"latitude": latitude, "longitude": 8, "altitude": 500}]
        with contextlib.closing(http.client.HTTPConnection(leader.address, HTTP_PORT, timeout=30)) as connection:
            with leader.pause():
                follower.api.retry_command(command_id, "set-route", value=route, ttl_ms=60_000)
                row = follower.api.wait_for_final_state(command_id, 60)
                require_setup(row["state"] == "executed", f"expected an execution, got {row}")
                connection.request("GET", "/v1/aircraft/0/tables/route")
            response = connection.getresponse()
            body = json.load(response)
        assert response.status == 503 or [row["latitude"] for row in body["rows"]] == [latitude]
        fleet.wait_until_healthy()


@pytest.mark.open_bug(720)
def test_route_is_shown_after_the_loss_of_the_journal(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    fleet.api.execute_command("route", "set-route", value=[{"latitude": 1, "longitude": 8, "altitude": 500}])
    fleet.replicas[0].kill()
    fleet.replicas[0].erase_disk()
    fleet.replicas[0].start()
    fleet.wait_until_healthy()
    reply = fleet.api.send_request("GET", "/v1/aircraft/0/tables/route")
    assert [row["latitude"] for row in reply.body.get("rows") or []] == [1], reply

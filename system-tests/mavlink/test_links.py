"""Routers, serial bridges, firewalls and links to several replicas."""

import time

import pytest

from launcher import MAVLINK_BASE_PORT, CreateFleet, Fleet, Topology

from .client import ACCEPTED, CUT, DENIED, REJECTED, RELEASE, SET_HEADING, SILENCE_S, Client

SIGNED = Topology(onboard_count=1, ground_count=3, replica_count=3, has_mavlink=True, has_mavlink_signing=True)


def list_values(fleet: Fleet) -> list[float]:
    return [command["value"] for command in reversed(fleet.get_leader().api.list_commands())]


def test_frame_on_a_link_to_each_replica_executes_once_and_gets_one_acknowledgement(start_fleet: CreateFleet) -> None:
    fleet, client = start_fleet(SIGNED), Client(is_signed=True)
    for heading_deg, expected in ((100, ACCEPTED), (999, DENIED)):
        frame = client.encode_command(SET_HEADING, heading_deg)
        for machine in fleet.replicas:
            client.send_datagram(machine, frame)
        assert [client.receive_result(), client.receive_result(SILENCE_S)] == [expected, None]
    assert list_values(fleet) == [100]


def test_overtaken_signed_setpoint_is_dropped_by_the_next_leader(start_fleet: CreateFleet) -> None:
    fleet, client = start_fleet(SIGNED), Client(is_signed=True)
    leader, followers = fleet.get_replica_roles()
    overtaken = client.encode_command(SET_HEADING, 100)
    assert client.call_command(leader, SET_HEADING, 200) == ACCEPTED
    leader.kill()
    assert client.call_frame(followers[0], overtaken, 3) is None
    assert client.call_command(followers[0], SET_HEADING, 300) == ACCEPTED
    assert list_values(fleet) == [200, 300]


@pytest.mark.parametrize("has_option", [False, True])
def test_unsigned_setpoint_behind_a_router_undoes_no_later_one(start_fleet: CreateFleet, has_option: bool) -> None:
    fleet = start_fleet(Topology(has_mavlink=True, arguments=("--mavlink-unsigned-setpoints",) * has_option))
    [machine], client, other_sender = fleet.machines, Client(), Client(system_id=254)
    other_sender.protocol.seq = 150
    overtaken = client.encode_command(SET_HEADING, 100)
    assert client.call_command(machine, SET_HEADING, 200) == (ACCEPTED if has_option else DENIED)
    client.send_datagram(machine, other_sender.encode_heartbeat())
    assert client.call_frame(machine, overtaken) == (REJECTED if has_option else DENIED)
    assert list_values(fleet) == [200] * has_option


def test_signed_acknowledgement_of_a_slower_replica_is_valid(start_fleet: CreateFleet) -> None:
    fleet, client, slow_link = start_fleet(SIGNED), Client(is_signed=True), Client()
    slow_link.protocol = client.protocol
    slow_link.send_datagram(fleet.replicas[1], client.encode_command(RELEASE))
    time.sleep(0.7)
    assert client.call_command(fleet.replicas[0], SET_HEADING, 100) == ACCEPTED
    assert slow_link.receive_result() == ACCEPTED


def test_reply_has_the_address_to_which_the_client_sends(start_fleet: CreateFleet) -> None:
    settings = {"listen": "0.0.0.0:8080"}
    start_fleet(
        Topology(
            onboard_count=1, has_tokens=True, has_mavlink=True, has_mavlink_signing=True, gateway_settings=settings
        )
    )
    client = Client(is_signed=True)
    client.socket.connect(("127.0.0.99", MAVLINK_BASE_PORT))
    client.socket.send(client.encode_command(RELEASE))
    assert client.receive_result() == ACCEPTED


def test_frame_in_two_datagrams_executes(start_fleet: CreateFleet) -> None:
    [machine], client = start_fleet(Topology(has_mavlink=True)).machines, Client()
    frame = client.encode_command(CUT)
    client.send_datagram(machine, frame[:20])
    assert client.call_frame(machine, frame[20:]) == ACCEPTED


def test_last_frame_of_a_large_datagram_executes(start_fleet: CreateFleet) -> None:
    [machine], client = start_fleet(Topology(has_mavlink=True)).machines, Client()
    heartbeats = b"".join(client.encode_heartbeat() for _ in range(3000))
    assert client.call_frame(machine, heartbeats + client.encode_command(CUT)) == ACCEPTED


def test_ping_is_answered(start_fleet: CreateFleet) -> None:
    [machine], client = start_fleet(Topology(has_mavlink=True)).machines, Client()
    client.send_datagram(machine, client.encode_message(client.protocol.ping_encode(5, 77, 0, 0)))
    assert any((ping.time_usec, ping.seq, ping.target_system) == (5, 77, 255) for ping in client.iter_messages("PING"))

"""P2 and P3 for non-repeatable MAVLink commands."""

import dataclasses
from pathlib import Path

import pytest
from pymavlink.dialects.v20 import common as mavlink

from launcher import CreateFleet, Fleet, Topology, get_release, require_setup, wait_until

from .client import ACCEPTED, CUT, DENIED, RELEASE, RESTART, SILENCE_S, Client

REPLICATED = Topology(onboard_count=1, ground_count=3, replica_count=3, has_mavlink=True)


def list_executed_actions(fleet: Fleet) -> list[str]:
    return [command["action"] for command in reversed(fleet.get_leader().api.list_commands(state="executed"))]


def test_delayed_frame_is_not_the_next_release_and_a_ticket_outlasts_a_failover(start_fleet: CreateFleet) -> None:
    fleet, client = start_fleet(REPLICATED), Client()
    leader, (first, second) = fleet.get_replica_roles()
    delayed = client.encode_command(RELEASE)
    assert [client.call_command(machine, RELEASE) for machine in (first, leader)] == [ACCEPTED] * 2
    ticket = client.fetch_ticket(first, RELEASE)
    leader.kill()
    assert [client.call_command(machine, RELEASE, ticket=ticket) for machine in (second, first)] == [ACCEPTED] * 2
    assert client.call_frame(second, delayed) == DENIED
    assert Client(system_id=254).call_command(second, RELEASE, ticket=ticket, confirmation=1) == DENIED
    assert list_executed_actions(fleet) == ["release-cargo"] * 2


@pytest.mark.parametrize("is_leader_paused", [False, True])
def test_restart_in_a_paused_replica_does_not_undo_a_repeated_fuel_cut(
    start_fleet: CreateFleet, is_leader_paused: bool
) -> None:
    fleet, cutter, starter = start_fleet(REPLICATED), Client(), Client(system_id=254)
    leader, (first, second) = fleet.get_replica_roles()
    assert cutter.call_command(first, CUT) == ACCEPTED
    paused, ticket = leader if is_leader_paused else second, starter.fetch_ticket(first, RESTART)
    with paused.get_process("gateway").pause():
        starter.send_datagram(paused, starter.encode_command(RESTART, ticket=ticket))
        assert cutter.call_command(first, CUT) == ACCEPTED
    assert starter.receive_result(3) in (DENIED, None)
    assert fleet.get_leader().api.list_commands(action="restart-engine") == []
    assert starter.call_command(paused, RESTART, ticket=starter.fetch_ticket(paused, RESTART)) == ACCEPTED


def test_fuel_cut_with_a_ticket_needs_no_waiver(start_fleet: CreateFleet) -> None:
    fleet, client = start_fleet(Topology(has_mavlink=True)), Client()
    [machine] = fleet.machines
    fleet.api.execute_command("cut", "cut-fuel-valve")
    fleet.api.execute_command("restart", "restart-engine")
    machine.stop()
    for name in ("gateway", "controller:0", "controller:1"):
        machine.get_data_directory(name).rename(fleet.root / name)
    machine.start()
    wait_until(
        lambda: any(gap["is_waivable"] for gap in fleet.api.send_request("GET", "/v1/aircraft/0").body.get("gaps", [])),
        "a gap",
    )
    assert client.call_frame(machine, client.encode_command(CUT), SILENCE_S) is None
    assert client.call_command(machine, CUT, ticket=client.fetch_ticket(machine, CUT)) == ACCEPTED


def test_ticket_of_a_lost_journal_does_not_execute_again(start_fleet: CreateFleet) -> None:
    fleet, client = start_fleet(Topology(onboard_count=1, ground_count=1, has_mavlink=True)), Client()
    [gateway] = fleet.replicas
    frame = client.encode_command(RELEASE, ticket=client.fetch_ticket(gateway, RELEASE))
    assert client.call_frame(gateway, frame) == ACCEPTED
    gateway.cut_power()
    gateway.erase_disk()
    gateway.start()
    assert wait_until(
        lambda: [result] if (result := client.call_frame(gateway, frame, 0.2)) is not None else None, "a result"
    ) == [ACCEPTED]
    assert client.call_command(gateway, RELEASE) == DENIED
    assert list_executed_actions(fleet) == ["release-cargo"]


@pytest.mark.parametrize("release", ["41f8a46", "7151f6f", "829db40", "b92710e"])
def test_commands_of_an_earlier_release_do_not_execute_again(
    start_fleet: CreateFleet, binary: Path, release: str
) -> None:
    fleet, client = start_fleet(Topology(has_mavlink=True), get_release(release)), Client()
    [machine] = fleet.machines
    results = [
        client.call_command(machine, RELEASE),
        client.call_command(machine, mavlink.MAV_CMD_USER_2, 1, param2=2),
        client.call_command(machine, RELEASE),
        client.call_command(machine, CUT),
    ]
    require_setup(results == [ACCEPTED] * 4, f"{release} gave the results {results}")
    machine.stop()
    fleet.binary = binary
    machine.start()
    fleet.wait_until_healthy()
    assert [client.call_command(machine, command) for command in (RELEASE, RESTART, CUT)] == [DENIED, DENIED, ACCEPTED]
    assert client.call_command(machine, RELEASE, ticket=client.fetch_ticket(machine, RELEASE)) == ACCEPTED
    assert list_executed_actions(fleet) == ["release-cargo"] * 2 + ["cut-fuel-valve", "release-cargo"]


def test_copy_for_another_aircraft_of_the_system_id_is_denied_at_another_replica(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(dataclasses.replace(REPLICATED, aircraft_count=251))
    for machine in fleet.replicas:
        machine.start()
    wait_until(
        lambda: all(machine.api.send_request("GET", "/v1/aircraft").status == 200 for machine in fleet.replicas),
        "every replica answers",
    )
    clients = [Client(aircraft=aircraft) for aircraft in (0, 250)]
    for client, machine in zip(clients, fleet.replicas, strict=False):
        client.send_datagram(machine, client.encode_command(RELEASE))
    assert [client.receive_result() for client in clients] == [DENIED] * 2

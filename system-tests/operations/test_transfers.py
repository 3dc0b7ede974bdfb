"""`gerrow transfer` moves an aircraft between gateways while it flies, as in docs/guides/live-changes.md."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, RecordingPhysics, Topology, wait_until
from launcher.api import Json
from launcher.changes import add_administrator, run_change
from launcher.names import write_host_names
from launcher.network import drop_packets
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2)


def list_served(machine: Machine) -> list[int] | None:
    return machine.api.send_request("GET", "/v1/gateway").body.get("active_aircraft")


def wait_for_owners(fleet: Fleet, expected: list[list[int]]) -> None:
    wait_until(lambda: [list_served(machine) for machine in fleet.replicas] == expected, f"they serve {expected}")


def test_every_id_keeps_its_outcome_at_the_new_gateway_and_back(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(replace(TOPOLOGY, has_external_physics=True))
    source, target = fleet.replicas
    # Only the journal has a refused command.
    expected = [source.api.post_command("late", "release-cargo", issued_at_ms=1).body]
    expected.append(source.api.execute_command("drop", "release-cargo"))
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    wait_for_owners(fleet, [[], [0, 1]])
    source.kill()
    for command in expected:
        retried = target.api.retry_command(command["id"], "release-cargo").body
        assert retried | {"event_id": 0} == command | {"event_id": 0}
    assert target.api.retry_command("second", "release-cargo").body["position"] > expected[1]["position"]
    fleet.stop_machines()
    fleet.start_machines()
    wait_for_owners(fleet, [[], [0, 1]])
    fleet.wait_until_healthy()
    with send_steady_commands(fleet, [1]):
        run_change(fleet, "transfer", "0", "--to-gateway=0")
    wait_for_owners(fleet, [[0], [1]])
    for query in ({"aircraft": 0}, {}):
        rows = target.api.list_commands(**query)
        assert [row["id"] for row in rows if row["aircraft"] == 0] == ["second", "drop", "late"]
    target.kill()
    effect_count = len(physics.effects)
    assert [source.api.retry_command(name, "release-cargo").body["state"] for name in ("drop", "second")] == [
        "executed"
    ] * 2
    assert len(physics.effects) == effect_count


@pytest.mark.parametrize("killed_gateway", [None, 0, 1])
def test_no_command_is_lost_while_aircraft_move_and_leaders_die(
    start_fleet: CreateFleet, killed_gateway: int | None
) -> None:
    fleet = start_fleet(replace(TOPOLOGY, ground_count=6, replica_count=3))
    with send_steady_commands(fleet, [0, 1]), ThreadPoolExecutor() as executor:
        for index, delay_s in enumerate([0.0, 0.05, 0.15]):
            leader = None if killed_gateway is None else fleet.get_leader(killed_gateway)
            revision = fleet.api.get_json("/v1/fleet")["revision"]
            result = executor.submit(run_change, fleet, "transfer", "0", f"--to-gateway={1 - index % 2}")
            wait_until(
                lambda revision=revision: fleet.api.get_json("/v1/fleet")["revision"] > revision, "it is accepted"
            )
            if leader:
                time.sleep(delay_s)
                leader.get_process("gateway", killed_gateway).kill()
            result.result()
            fleet.wait_until_healthy()
    wait_for_owners(fleet, [[]] * 3 + [[0, 1]] * 3)


def test_source_with_its_disk_from_before_the_transfer_gives_the_aircraft_up(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    source, target = fleet.replicas
    source.stop()
    snapshot = source.take_snapshot()
    source.start()
    fleet.wait_until_healthy()
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    expected = target.api.retry_command("drop", "release-cargo").body
    source.stop()
    source.restore_snapshot(snapshot)
    with send_steady_commands(fleet, [1]):
        source.start()
        wait_for_owners(fleet, [[], [0, 1]])
    assert source.api.retry_command("drop", "release-cargo").body == expected
    assert len(run_change(fleet, "rotate-keys")["plan"]["steps"]) == 2


def test_aircraft_stays_while_its_target_is_down(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    source, target = fleet.replicas
    result = fleet.run_gerrow("transfer", "0", "--to-gateway=2", "--gateway", f"{source.api.url},{target.api.url}")
    assert (result.returncode, "there is no gateway 2" in result.stderr) == (2, True), result.stderr
    target.kill()
    body = {"id": "move", "change": {"transfer_aircraft": {"aircraft": 0, "gateway": 1}}}
    assert source.api.send_request("POST", "/v1/fleet/changes", body).status == 200
    wait_for_cause(source, "gateway 1")
    assert source.api.execute_command("drop", "release-cargo")
    assert source.api.send_request("DELETE", "/v1/fleet/changes/move").status == 200
    wait_until(lambda: source.api.get_json("/v1/fleet/changes/move")["state"] == "cancelled", "it is cancelled")
    assert list_served(source) == [0]


def wait_for_cause(source: Machine, cause: str) -> None:
    wait_until(lambda: cause in json.dumps(source.api.get_json("/v1/fleet/changes/move")["waits"]), cause)


def test_source_takes_commands_again_if_the_target_stops_in_the_pause(start_fleet: CreateFleet) -> None:
    """Bug 713. The open fuel cut holds the transfer between its first copy and its pause, and must survive that."""
    fleet = start_fleet(TOPOLOGY)
    source, target = fleet.replicas
    with ExitStack() as target_pause:
        with fleet.get_process("actuator:fuel").pause():
            assert source.api.post_command("first", "cut-fuel-valve", wait_ms=0, ttl_ms=60_000).status == 200
            body = {"id": "move", "change": {"transfer_aircraft": {"aircraft": 0, "gateway": 1}}}
            assert source.api.send_request("POST", "/v1/fleet/changes", body).status == 200
            wait_for_cause(source, "open commands")
            target_pause.enter_context(target.pause())
        assert source.api.wait_for_final_state("first", 20)["state"] == "executed"
        assert source.api.execute_command("second", "cut-fuel-valve")
        wait_for_cause(source, "aborted")
        assert source.api.retry_command("drop", "release-cargo").body["state"] == "executed"
        assert list_served(source) == [0]
    wait_for_owners(fleet, [[], [0, 1]])
    assert [target.api.get_command(name).body["state"] for name in ("first", "second", "drop")] == ["executed"] * 3


def test_aircraft_arrives_although_a_replica_of_its_target_is_down(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, ground_count=6, replica_count=3))
    source, target = fleet.get_leader(0), fleet.get_leader(1)
    next(machine for machine in fleet.replicas[3:] if machine is not target).kill()
    body = {"id": "move", "change": {"transfer_aircraft": {"aircraft": 0, "gateway": 1}}}
    assert source.api.send_request("POST", "/v1/fleet/changes", body).status == 200
    wait_until(lambda: [list_served(source), list_served(target)] == [[], [0, 1]], "the target serves it")
    assert source.api.retry_command("cut", "cut-fuel-valve").body["state"] == "executed"


def test_gateway_keeps_its_own_events_when_its_first_aircraft_leaves(start_fleet: CreateFleet) -> None:
    """Bug 795."""
    fleet = start_fleet(TOPOLOGY)
    source, target = fleet.replicas

    def count_restarts() -> int:
        return sum((event["kind"], event["process"]) == ("restarted", "gateway") for event in target.api.list_events())

    for expected in (1, 2):
        source.get_process("gateway").kill()
        wait_until(lambda expected=expected: count_restarts() == expected, f"the history has {expected} restarts")
        fleet.wait_until_healthy()
        run_change(fleet, "transfer", "0", "--to-gateway=1")
        assert count_restarts() == expected


def test_replica_with_an_empty_disk_never_omits_the_commands_of_a_transferred_aircraft(
    start_fleet: CreateFleet,
) -> None:
    """Bug 796. Its supervisor believes that the aircraft is still its gateway's."""
    fleet = start_fleet(replace(TOPOLOGY, ground_count=6, replica_count=3))
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    assert fleet.get_leader(1).api.retry_command("drop", "release-cargo").body["state"] == "executed"
    follower = next(machine for machine in fleet.replicas[:3] if machine is not fleet.get_leader(0))
    follower.kill()
    follower.erase_disk()
    follower.start()

    def has_settled() -> bool:
        is_settled = list_served(follower) == []
        for path in ("/v1/commands", "/v1/commands?aircraft=0"):
            reply = follower.api.send_request("GET", path)
            if reply.status == 200 and "unreachable_gateways" not in reply.body:
                assert [command["id"] for command in reply.body["commands"]] == ["drop"], path
            else:
                is_settled = False
        return is_settled

    wait_until(has_settled, "the replica has caught up")


def test_telemetry_from_before_a_transfer_stays_readable(start_fleet: CreateFleet) -> None:
    """Bug 712."""
    fleet, path = start_fleet(TOPOLOGY), "/v1/aircraft/0/telemetry"
    source, target = fleet.replicas
    first = wait_until(lambda: source.api.get_json(path)["points"], "the source has a point")[0]
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    later = wait_until(lambda: target.api.get_json(f"/gateways/1{path}")["points"], "the target has a point")[0]
    points = target.api.get_json(path)["points"]
    assert (points[0], later in points) == (first, True)
    source.kill()
    assert [gateway["index"] for gateway in target.api.get_json(path)["unreachable_gateways"]] == [0]


def test_aircraft_stays_while_the_target_cannot_reach_it(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, is_routed=True))
    source, target = fleet.replicas
    add_administrator(fleet)

    def get_change() -> Json:
        changes = source.api.get_json("/gateways/0/v1/fleet")["changes"]
        return changes[0] if changes else {"state": "running", "waits": []}

    with drop_packets([target], fleet.onboard):
        fleet.run_gerrow("transfer", "0", "--to-gateway=1", "--timeout-s=1", "--gateway", source.api.url)
        wait_until(lambda: get_change()["state"] != "running" or get_change()["waits"], "the transfer waits or ends")
        assert get_change()["state"] == "running"
        assert source.api.post_command("cut", "cut-fuel-valve").body.get("state") == "executed"
    wait_until(lambda: get_change()["state"] == "completed", "the transfer completes", 60)
    assert target.api.retry_command("turn", "set-heading", value=10).body["state"] == "executed"


def test_transfer_needs_no_name_server(start_fleet: CreateFleet) -> None:
    names = {"127.77.1.2": "fc0"}
    write_host_names(names)
    fleet = start_fleet(replace(TOPOLOGY, host_names=names))
    write_host_names({})
    assert (
        fleet.run_gerrow("transfer", "0", "--to-gateway=1", "--timeout-s=30", "--gateway", fleet.api.url).returncode
        == 0
    )


@pytest.mark.open_bug(975)
def test_aircraft_stays_while_the_target_gets_none_of_its_datagrams(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, is_routed=True))
    source, target = fleet.replicas
    add_administrator(fleet)
    with drop_packets([target], fleet.onboard, match="meta l4proto udp"):
        result = fleet.run_gerrow("transfer", "0", "--to-gateway=1", "--timeout-s=15", "--gateway", source.api.url)
        assert result.returncode == 3, result.stdout

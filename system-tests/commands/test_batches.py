"""The commands of a batch share commits, keep their order, and do not block its fuel cut."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from launcher import CreateFleet, Fleet, Topology, require_setup, wait_until
from launcher.api import Json
from launcher.network import delay_packets

SYNC_DELAY_US = 200_000
CUT = {"aircraft": 0, "id": "cut", "action": "cut-fuel-valve"}


def submit_batch(fleet: Fleet, commands: list[Json]) -> list[Json]:
    reply = fleet.api.send_request("POST", "/v1/commands", {"commands": commands}, timeout_s=60)
    require_setup(reply.status == 200, f"the batch got {reply}")
    return list(reply.body["results"])


def create_restarts(count: int) -> list[Json]:
    return [{"aircraft": 0, "id": str(index), "action": "restart-engine", "ttl_ms": 60_000} for index in range(count)]


def test_commands_of_one_aircraft_share_commits(start_fleet: CreateFleet) -> None:
    """Bug 825. With a commit for each command, no two are accepted within the duration of one sync."""
    fleet = start_fleet(Topology())
    commands = [{"aircraft": 0, "id": str(index), "action": "set-heading", "value": index} for index in range(15)]
    commands[4]["value"] = -1
    with fleet.get_process("gateway").inject_into_calls("fsync,fdatasync", f"delay_enter={SYNC_DELAY_US}"):
        results = submit_batch(fleet, commands)
    assert [result["status"] for result in results] == [200] * 4 + [400] + [200] * 10
    rows = [result["command"] for result in results if result["status"] == 200]
    assert all(earlier["position"] < later["position"] for earlier, later in itertools.pairwise(rows))
    times_us = [row["stages"][0]["time_unix_us"] for row in rows]
    assert min(later - earlier for earlier, later in itertools.pairwise(times_us)) < SYNC_DELAY_US / 2


def test_fuel_cut_does_not_wait_for_the_holds_of_earlier_commands(start_fleet: CreateFleet) -> None:
    """Bug 932. Three commands find no slot, and a hold of 5 s for each would outlast the cut's `ttl_ms`."""
    fleet = start_fleet(Topology())
    with fleet.get_process("actuator:engine").pause():
        results = submit_batch(fleet, [*create_restarts(67), CUT])
        assert [result["status"] for result in results] == [200] * 64 + [429] * 3 + [200]
        assert fleet.api.wait_for_final_state("cut", 15)["state"] == "executed"


def test_retry_of_a_batch_does_not_undo_its_fuel_cut(start_fleet: CreateFleet) -> None:
    """Bug 933. The engine restart finds no slot at the first attempt."""
    fleet = start_fleet(Topology())
    with fleet.get_process("actuator:engine").pause():
        submit_batch(fleet, create_restarts(64))
        fields = {"issued_at_ms": int(time.time() * 1000), "ttl_ms": 60_000}
        commands = [{"aircraft": 0, "id": "restart", "action": "restart-engine", **fields}, CUT | fields]
        statuses = [result["status"] for result in submit_batch(fleet, commands)]
        require_setup(statuses == [429, 200], f"the first attempt got {statuses}")
        assert fleet.api.wait_for_final_state("cut", 15)["state"] == "executed"
    assert [result["status"] for result in submit_batch(fleet, commands)] == [200, 200]
    assert fleet.api.wait_for_final_state("restart", 15)["state"] == "refused"


def test_undated_or_single_retry_does_not_undo_the_fuel_cut_of_its_batch(start_fleet: CreateFleet) -> None:
    """Bug 933. The engine restarts find no slot at the first attempt."""
    fleet = start_fleet(Topology())
    restart = {"aircraft": 0, "action": "restart-engine", "ttl_ms": 60_000}
    with fleet.get_process("actuator:engine").pause():
        submit_batch(fleet, create_restarts(64))
        fields = {"issued_at_ms": int(time.time() * 1000), "ttl_ms": 60_000}
        commands = [restart | {"id": "dated"} | fields, restart | {"id": "undated"}, CUT | fields]
        statuses = [result["status"] for result in submit_batch(fleet, commands)]
        require_setup(statuses == [429, 429, 200], f"the first attempt got {statuses}")
        assert fleet.api.wait_for_final_state("cut", 15)["state"] == "executed"
    fleet.api.wait_for_final_state("63", 15)
    for retry in ([commands[0]], commands, [restart | {"id": "new"}]):
        assert {result["status"] for result in submit_batch(fleet, retry)} == {200}
    states = [fleet.api.wait_for_final_state(command_id, 15)["state"] for command_id in ("dated", "undated", "new")]
    assert states == ["refused", "refused", "executed"]


def test_retry_of_a_batch_does_not_undo_a_setpoint_that_an_invalid_one_follows(start_fleet: CreateFleet) -> None:
    """Bug 1260. The first heading finds no slot. The release has a reserved one, and shows when to free the others."""
    fleet = start_fleet(Topology())
    altitudes = [{"aircraft": 0, "id": str(index), "action": "set-altitude", "value": 3000} for index in range(63)]
    fields = {"aircraft": 0, "issued_at_ms": int(time.time() * 1000), "ttl_ms": 120_000}
    commands = [fields | {"id": f"to-{value}", "action": "set-heading", "value": value} for value in (10, 20, 361)]
    commands.insert(1, fields | {"id": "drop", "action": "release-cargo"})
    with ThreadPoolExecutor(1) as executor, fleet.get_process("actuator:fuel").pause():
        submit_batch(fleet, [command | {"ttl_ms": 120_000} for command in [CUT, *altitudes]])
        first_attempt = executor.submit(submit_batch, fleet, commands)
        wait_until(lambda: fleet.api.send_request("GET", "/v1/commands/drop").status == 200, "the release is stored")
    statuses = [result["status"] for result in first_attempt.result()]
    require_setup(statuses == [429, 200, 200, 400], f"the first attempt got {statuses}")
    assert fleet.api.wait_for_final_state("to-20", 30)["state"] == "executed"
    assert [result["status"] for result in submit_batch(fleet, commands)] == [200, 200, 200, 400]
    assert fleet.api.wait_for_final_state("to-10", 15)["state"] == "refused"


def test_rejected_commands_do_not_expire_the_fuel_cut_of_their_batch(start_fleet: CreateFleet) -> None:
    """Bug 1261. A round trip to the leader for each rejection, or a commit for each acceptance, exceeds `ttl_ms`."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    leader, followers = fleet.get_replica_roles()
    headings = [
        {"aircraft": 0, "id": str(index), "action": "set-heading", "value": 361 if index % 2 else index}
        for index in range(120)
    ]
    with delay_packets([leader], followers, 0.1):
        time.sleep(2)
        commands = [*headings, CUT | {"issued_at_ms": int(time.time() * 1000)}]
        reply = followers[0].api.send_request("POST", "/v1/commands", {"commands": commands}, timeout_s=60)
        assert [result["status"] for result in reply.body["results"]] == [200, 400] * 60 + [200]
        positions = [result["command"]["position"] for result in reply.body["results"][::2]]
        assert positions == sorted(positions)
        assert leader.api.wait_for_final_state("cut", 15)["state"] == "executed"


def test_fuel_cut_overtakes_a_restart_of_an_earlier_sequence(start_fleet: CreateFleet) -> None:
    """Bug 1621. The leader gets at most 512 commands at a time."""
    fleet = start_fleet(Topology())
    headings = [{"aircraft": 0, "id": f"turn-{index}", "action": "set-heading", "value": 361} for index in range(600)]
    restarts = create_restarts(65)
    with fleet.get_process("actuator:engine").pause():
        statuses = [result["status"] for result in submit_batch(fleet, [*restarts, *headings, CUT])]
        assert statuses == [200] * 64 + [429] + [400] * 600 + [200]
        assert fleet.api.wait_for_final_state("cut", 15)["state"] == "executed"
    assert submit_batch(fleet, restarts[64:])[0]["status"] == 200
    assert fleet.api.wait_for_final_state("64", 15)["state"] == "refused"

"""API-4, LIM-2: a request that the gateway holds undoes no later command, and is held for at most 5 s."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import Api, CreateFleet, Json, Topology, require_setup, wait_until


def submit_batch(api: Api, commands: list[Json], wait_ms: int = 0) -> list[Json]:
    reply = api.send_request("POST", f"/v1/commands?wait_ms={wait_ms}", {"commands": commands}, timeout_s=60)
    require_setup(reply.status == 200, f"the batch got {reply}")
    return list(reply.body["results"])


def create_restarts(count: int) -> list[Json]:
    return [{"aircraft": 0, "id": str(index), "action": "restart-engine", "ttl_ms": 60_000} for index in range(count)]


def test_restart_that_waits_for_a_gap_does_not_undo_a_later_fuel_cut(start_fleet: CreateFleet) -> None:
    """Bug 1521. After a start, an engine restart waits for the other aircraft's gap, and a fuel cut does not."""
    fleet = start_fleet(Topology(aircraft_count=2))
    with ThreadPoolExecutor(1) as executor, fleet.get_process("actuator:cargo", 1).pause():
        fleet.get_process("gateway").kill()
        wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "the gateway starts")
        reply = executor.submit(fleet.api.post_command, "restart", "restart-engine")
        time.sleep(0.5)
        cut = fleet.api.execute_command("cut", "cut-fuel-valve")
        restart = reply.result().body
    assert restart.get("state") != "executed" or restart["position"] < cut["position"]


def test_restart_that_waits_for_a_slot_does_not_undo_a_later_fuel_cut(start_fleet: CreateFleet) -> None:
    """Bug 1521."""
    fleet = start_fleet(Topology())
    with ThreadPoolExecutor(1) as executor:
        with fleet.get_process("actuator:engine").pause():
            submit_batch(fleet.api, create_restarts(64))
            reply = executor.submit(fleet.api.post_command, "restart", "restart-engine", wait_ms=0)
            time.sleep(0.5)
            require_setup(not reply.done(), "the engine restart is not held")
            cut = fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=0)
            require_setup(cut.status == 200, f"the fuel cut got {cut}")
        if reply.result().status == 200:
            restart = fleet.api.wait_for_final_state("restart", 15)
            assert restart["state"] != "executed" or restart["position"] < cut.body["position"]


def test_holds_of_a_batch_do_not_add_up(start_fleet: CreateFleet) -> None:
    """Bug 1523. Three commands find no slot. Each would get its 429 after 5 s in a request of its own."""
    fleet = start_fleet(Topology())
    with fleet.get_process("actuator:engine").pause():
        start_s = time.monotonic()
        statuses = [result["status"] for result in submit_batch(fleet.api, create_restarts(67))]
        duration_s = time.monotonic() - start_s
    require_setup(statuses == [200] * 64 + [429] * 3, f"the batch got {statuses}")
    assert duration_s < 8


def test_repeated_id_in_a_batch_replaces_no_command(start_fleet: CreateFleet) -> None:
    """Bug 1526. API-1: the last command is a retry of the first, which has executed before the second."""
    fleet = start_fleet(Topology())
    fields = {"aircraft": 0, "action": "set-heading", "issued_at_ms": int(time.time() * 1000)}
    first, second = (fields | {"id": f"to-{value}", "value": value} for value in (10, 20))
    results = submit_batch(fleet.api, [first, second, first], wait_ms=10_000)
    assert [result["command"]["state"] for result in results] == ["executed"] * 3


@pytest.mark.open_bug(1521)
@pytest.mark.intermittent
def test_undated_setpoint_that_waits_for_a_gap_does_not_undo_a_later_one(start_fleet: CreateFleet) -> None:
    """After a start, a client-chosen ID waits for the other aircraft's gap, and a generated one does not."""
    fleet = start_fleet(Topology(aircraft_count=2))
    with ThreadPoolExecutor(1) as executor:
        with fleet.get_process("actuator:cargo", 1).pause():
            fleet.get_process("gateway").kill()
            prefix = wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "a prefix")
            reply = executor.submit(fleet.api.post_command, "earlier", "set-heading", value=10)
            time.sleep(0.5)
            later = fleet.api.retry_command(f"{prefix}later", "set-heading", value=20).body
        earlier = reply.result().body
    assert earlier.get("state") != "executed" or earlier["position"] < later["position"]

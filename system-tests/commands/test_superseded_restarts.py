"""An undated engine restart that the gateway holds is refused if, and only if, a later fuel cut passes it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import Api, CreateFleet, Json, Topology, require_setup

SLOT_COUNT = 64
# More than one message to the leader carries.
SETPOINT_COUNT = 600


def submit_batch(api: Api, commands: list[Json]) -> list[Json]:
    reply = api.send_request("POST", "/v1/commands", {"commands": commands}, timeout_s=60)
    require_setup(reply.status == 200, f"the batch got {reply}")
    return list(reply.body["results"])


def create_restart(command_id: str) -> Json:
    return {"aircraft": 0, "id": command_id, "action": "restart-engine", "ttl_ms": 60_000}


@pytest.mark.open_bug(1654)
def test_restart_at_the_end_of_a_long_batch_does_not_undo_a_later_fuel_cut(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    setpoint = {"aircraft": 0, "action": "set-heading", "value": 5, "ttl_ms": 100}
    setpoints = [setpoint | {"id": f"turn-{index}"} for index in range(SETPOINT_COUNT)]
    with ThreadPoolExecutor(1) as executor:
        with fleet.get_process("actuator:engine").pause():
            submit_batch(fleet.api, [create_restart(str(index)) for index in range(SLOT_COUNT)])
            results = executor.submit(
                submit_batch, fleet.api, [create_restart("held"), *setpoints, create_restart("last")]
            )
            time.sleep(0.7)
            require_setup(not results.done(), "the batch is not held")
            cut = fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=0)
            require_setup(cut.status == 200, f"the fuel cut got {cut}")
        require_setup(results.result()[-1]["status"] == 200, f"the last restart got {results.result()[-1]}")
    restart = fleet.api.wait_for_final_state("last", 20)
    assert restart["state"] != "executed" or restart["position"] < cut.body["position"]


def test_expired_fuel_cut_supersedes_no_restart(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    with ThreadPoolExecutor(1) as executor:
        with fleet.get_process("actuator:engine").pause():
            submit_batch(fleet.api, [create_restart(str(index)) for index in range(SLOT_COUNT)])
            results = executor.submit(submit_batch, fleet.api, [create_restart("held")])
            time.sleep(0.5)
            require_setup(not results.done(), "the engine restart is not held")
            cut = fleet.api.post_command("cut", "cut-fuel-valve", issued_at_ms=int(time.time() * 1000) - 60_000)
            require_setup(cut.body.get("state") == "refused", f"the fuel cut got {cut}")
        require_setup(results.result()[0]["status"] == 200, f"the engine restart got {results.result()[0]}")
    assert "issued later" not in (fleet.api.wait_for_final_state("held", 20)["reason"] or "")

"""What clients see of a command or an ID that several gateways' journals have."""

import contextlib
import dataclasses
import http.client
import json
from collections.abc import Iterator

from launcher import FINAL_STATES, HTTP_PORT, Api, CreateFleet, Topology, require_setup, wait_until
from launcher.changes import change_topology, run_change

TOPOLOGY = Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2)


def iter_replay(api: Api, last_event_id: str) -> Iterator[dict[str, str]]:
    """Yields the fields of each event, up to and including `ready`."""
    with contextlib.closing(http.client.HTTPConnection(api.address, HTTP_PORT, timeout=30)) as connection:
        connection.request("GET", "/v1/events", headers={"Last-Event-ID": last_event_id})
        response, fields = connection.getresponse(), {}
        assert response.status == 200, response.read()
        for line in response:
            if line.strip():
                key, _, value = line.decode().strip().partition(": ")
                fields[key] = value
                continue
            yield fields
            if fields.get("event") == "ready":
                return
            fields = {}
    raise RuntimeError("the stream has ended before `ready`")


def wait_for_departure(api: Api, aircraft: int, gateway_index: int) -> None:
    path = f"/gateways/{gateway_index}/v1/aircraft/{aircraft}"
    wait_until(lambda: api.send_request("GET", path).status == 404, f"{path} gives 404")


def test_old_gateway_replays_no_state_from_before_a_transfer(start_fleet: CreateFleet) -> None:
    """Bug 1264."""
    fleet = start_fleet(TOPOLOGY)
    with fleet.get_process("actuator:cargo").pause():
        reply = fleet.api.retry_command("drop", "release-cargo", ttl_ms=1000)
        require_setup(reply.body.get("state") == "unknown", f"expected `unknown`, got {reply}")
        run_change(fleet, "transfer", "0", "--to-gateway=1")
    wait_for_departure(fleet.api, 0, 0)
    expected_state = fleet.api.wait_for_final_state("drop", 30)["state"]
    assert expected_state in FINAL_STATES
    rows = [json.loads(event["data"]) for event in iter_replay(fleet.api, "0") if event.get("event") == "command"]
    assert [row["state"] for row in rows] == [expected_state]


def test_merged_event_id_resumes_after_the_other_gateway_is_removed(start_fleet: CreateFleet) -> None:
    """Bug 1266."""
    fleet = start_fleet(TOPOLOGY)
    *_, ready = iter_replay(fleet.api, "0")
    require_setup("," in ready["id"], f"expected a merged ID, got {ready}")
    change_topology(fleet, dataclasses.replace(TOPOLOGY, gateway_count=1, ground_count=1))
    fleet.api.retry_command("later", "release-cargo")
    events = iter_replay(fleet.api, ready["id"])
    assert "later" in [json.loads(event["data"])["id"] for event in events if event.get("event") == "command"]


def test_outcome_is_not_that_of_another_aircraft_with_the_same_id(start_fleet: CreateFleet) -> None:
    """Bug 1268."""
    fleet = start_fleet(TOPOLOGY)
    fleet.api.retry_command("cut", "cut-fuel-valve", ttl_ms=60_000)
    require_setup(fleet.api.wait_for_final_state("cut", 60)["state"] == "executed", "the first cut has not executed")
    with fleet.get_process("actuator:fuel", 1).pause():
        options = ("--yes", "--id=cut", "--ttl-ms=500", "--timeout-ms=5000", "--gateway", fleet.api.url)
        result = fleet.run_gerrow("uplink", "1", "cut-fuel-valve", *options)
    assert result.returncode in (1, 3) and "on aircraft 1" in result.stdout, result

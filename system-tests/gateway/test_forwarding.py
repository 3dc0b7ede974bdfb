"""Any replica answers for the whole fleet, and names the gateways that it cannot reach."""

import contextlib
import functools
import http.client
import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, Topology, wait_until
from launcher.api import Api
from launcher.changes import run_change
from launcher.network import delay_packets
from launcher.topology import HTTP_PORT

TWO_GATEWAYS = Topology(aircraft_count=4, onboard_count=1, ground_count=2, gateway_count=2, has_tokens=True)


def list_numbers(api, path="/v1/aircraft"):
    return [aircraft["number"] for aircraft in api.get_json(path)["aircraft"]]


@contextlib.contextmanager
def open_stream(api, last_id=""):
    with contextlib.closing(http.client.HTTPConnection(api.address, HTTP_PORT, timeout=20)) as connection:
        connection.request("GET", "/v1/events", headers=api.get_headers() | {"Last-Event-ID": last_id})
        yield connection.getresponse()


def read_until(stream, is_last):
    """Returns the events up to the first for which `is_last` is true."""
    events, fields, deadline_s = [], {}, time.monotonic() + 30
    while time.monotonic() < deadline_s and (line := stream.readline().decode()):
        if line.strip():
            name, _, value = line.partition(":")
            fields[name] = value.strip()
        elif "event" in fields:
            events.append(fields | {"data": json.loads(fields["data"])})
            fields = {}
            if is_last(events[-1]):
                return events
    raise AssertionError(f"the stream has ended after {events}")


def list_executed_ids(events):
    commands = [event["data"] for event in events if event["event"] == "command"]
    return sorted(command["id"] for command in commands if command["state"] == "executed")


def test_one_replica_serves_every_aircraft(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    api, other_api = fleet.get_api(0), fleet.get_api(3)
    wait_until(lambda: list_numbers(api) == list_numbers(other_api) == [0, 1, 2, 3], "the gateways are connected")
    assert [list_numbers(api, f"/gateways/{index}/v1/aircraft") for index in (0, 1)] == [[0, 1], [2, 3]]
    assert api.send_request("GET", "/gateways/2/v1/aircraft").status == 404
    assert [api.get_aircraft(3)["number"], api.send_request("GET", "/v1/aircraft/4").status] == [3, 404]
    assert Api(api.address).post_command("anonymous", "release-cargo", aircraft=3).status == 401

    command = api.execute_command("a/b c", "release-cargo", aircraft=3)
    assert command["operator"] == api.get_json("/v1/operator")["name"]
    assert other_api.post_command("a/b c", "release-cargo", aircraft=3).body == api.get_command("a/b c").body == command
    assert [api.cancel_command("a/b c").status, api.get_command("absent").status] == [409, 404]

    aircraft = [2, 0, 9, 3, 0]
    commands = [
        {"aircraft": number, "id": f"batch-{index}", "action": "set-heading", "value": index}
        for index, number in enumerate(aircraft)
    ]
    results = api.send_request("POST", "/v1/commands?wait_ms=10000", {"commands": commands}).body["results"]
    assert [result["status"] for result in results] == [200, 200, 400, 200, 200]
    assert [(result["command"]["id"], result["command"]["state"]) for result in results if "command" in result] == [
        (f"batch-{index}", "executed") for index in (0, 1, 3, 4)
    ]

    ids = [f"turn-{index}" for index in range(12)]
    for command_id, number in zip(ids, [0, 3, 3, 3, 1, 2, 0, 0, 0, 0, 2, 1], strict=True):
        api.execute_command(command_id, "set-heading", aircraft=number, value=10)
    for limit in (1, 2, 5, 500):
        assert [command["id"] for command in api.list_commands(search="turn", limit=limit)] == ids[::-1]
    assert [command["id"] for command in api.list_commands(search="turn", aircraft=2)] == ["turn-10", "turn-5"]
    assert api.send_request("GET", "/v1/commands?before=7").status == 400

    options = ["--json", "--gateway", api.url]
    assert [aircraft["number"] for aircraft in json.loads(fleet.read_output("status", *options))["aircraft"]] == [
        0,
        1,
        2,
        3,
    ]
    group = json.loads(fleet.read_output("uplink", "all", "set-heading", "5", *options))["commands"]
    assert [(command["aircraft"], command["state"]) for command in group] == [(n, "executed") for n in range(4)]
    single = json.loads(fleet.read_output("uplink", "2", "set-heading", "6", *options))
    assert single["id"].startswith(other_api.get_json("/v1/gateway")["id_prefix"])


def test_unreachable_gateway_is_named_and_its_stream_resumes(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    api, other_machine = fleet.api, fleet.replicas[1]
    wait_until(lambda: list_numbers(api) == [0, 1, 2, 3], "the gateways are connected")
    with open_stream(api) as stream:
        events = read_until(stream, lambda event: event["event"] == "ready")
        assert {event["data"]["number"] for event in events if event["event"] == "aircraft"} == {0, 1, 2, 3}
        first_id = events[-1]["id"]
        api.execute_command("before", "release-cargo", aircraft=2)
        read_until(stream, lambda event: list_executed_ids([event]) == ["before"])

        with other_machine.get_process("gateway", 2).pause():
            assert read_until(stream, lambda event: event["event"] == "gateway_unreachable")[-1]["data"]["index"] == 1
            for path in ("/v1/aircraft", "/v1/positions", "/v1/commands", "/v1/history/events"):
                assert [gateway["hosts"] for gateway in api.get_json(path)["unreachable_gateways"]] == [
                    [other_machine.address]
                ]
            assert list_numbers(api) == [0, 1]
            assert [api.get_command("before").status, api.post_command("x", "release-cargo", aircraft=2).status] == [
                503
            ] * 2
            api.execute_command("during", "release-cargo", aircraft=0)
            assert "gateway 1" in fleet.run_gerrow("status", "--gateway", api.url).stderr
            result = fleet.run_gerrow("uplink", "all", "set-heading", "5", "--gateway", api.url)
            assert result.returncode == 2 and "nothing was sent" in result.stderr

        other_machine.api.retry_command("after", "cut-fuel-valve", aircraft=3)
        events = read_until(stream, lambda event: list_executed_ids([event]) == ["after"])
        assert list_executed_ids(events) == ["after", "during"]
    with open_stream(api, first_id) as stream:
        assert list_executed_ids(read_until(stream, lambda event: event["event"] == "ready")) == [
            "after",
            "before",
            "during",
        ]


def test_stream_that_starts_in_an_outage_misses_no_command(start_fleet: CreateFleet) -> None:
    """Bug 985."""
    fleet = start_fleet(TWO_GATEWAYS)
    api, other_machine = fleet.api, fleet.replicas[1]
    with other_machine.get_process("gateway", 2).pause():
        wait_until(lambda: "unreachable_gateways" in api.get_json("/v1/aircraft"), "gateway 1 is unreachable")
        with open_stream(api) as stream:
            last_id = read_until(stream, lambda event: event["event"] == "ready")[-1]["id"]
    assert other_machine.api.retry_command("drop", "release-cargo", aircraft=3).body["state"] == "executed"
    with open_stream(api, last_id) as stream:
        read_until(stream, lambda event: list_executed_ids([event]) == ["drop"])


def test_command_is_found_by_its_prefix_while_this_gateway_has_no_leader(start_fleet: CreateFleet) -> None:
    """Bug 989."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=6, gateway_count=2, replica_count=3))
    api, other_api = fleet.replicas[0].api, fleet.replicas[3].api
    command_id = other_api.get_json("/v1/gateway")["id_prefix"] + "drop"
    other_api.execute_command(command_id, "release-cargo", aircraft=1)
    wait_until(lambda: api.get_json("/v1/gateway")["other_gateways"][0]["id_prefix"], "the gateways are connected")
    for machine in fleet.replicas[1:3]:
        machine.kill()
    wait_until(lambda: api.get_command("absent").status == 503, "gateway 0 has no leader")
    assert [api.get_command(command_id).status, api.cancel_command(command_id).status] == [200, 409]


def test_large_page_does_not_break_a_narrow_link(start_fleet: CreateFleet) -> None:
    """Bug 992."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, is_routed=True))
    first, second = fleet.replicas
    expired = {"aircraft": 1, "action": "release-cargo", "issued_at_ms": 1000}
    commands = [expired | {"id": f"old-{index}"} for index in range(500)]

    def store_commands() -> bool:
        reply = second.api.send_request("POST", "/v1/commands", {"commands": commands}, 30)
        return reply.status == 200 and all(result["status"] == 200 for result in reply.body["results"])

    wait_until(store_commands, "gateway 1 has 500 commands")
    with delay_packets([first], [second], 0.02, rate_kbit_s=1000):
        wait_until(lambda: list_numbers(first.api) == [0, 1], "the gateways are connected")
        page = first.api.get_json("/v1/commands?limit=500", 30)
    assert (page.get("unreachable_gateways"), len(page["commands"])) == (None, 500)


def test_gateway_of_the_prefix_does_not_answer_for_a_transferred_aircraft(start_fleet: CreateFleet) -> None:
    """Bug 995."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    source, target = fleet.replicas
    command_id = source.api.get_json("/v1/gateway")["id_prefix"] + "drop"
    source.api.execute_command(command_id, "release-cargo")
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    assert {target.api.cancel_command(command_id).status for _ in range(100)} == {409}


def test_third_gateway_finds_the_command_of_a_transferred_aircraft(start_fleet: CreateFleet) -> None:
    """Bug 995."""
    fleet = start_fleet(Topology(aircraft_count=6, onboard_count=1, ground_count=3, gateway_count=3))
    fleet.api.execute_command("drop", "release-cargo")
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    assert fleet.replicas[2].api.cancel_command("drop").status == 409


@pytest.mark.open_bug(1277)
@pytest.mark.intermittent
def test_former_gateway_shows_the_current_event_id(start_fleet: CreateFleet) -> None:
    """Which journal has the higher IDs depends on the order of the starts."""
    fleet = start_fleet(Topology(aircraft_count=4, onboard_count=1, ground_count=2, gateway_count=2))
    fleet.api.execute_command("drop", "release-cargo")
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    event_id = fleet.api.retry_command("drop", "release-cargo").body["event_id"]
    assert fleet.api.get_command("drop").body["event_id"] >= event_id


def test_forwarded_request_that_is_withdrawn_while_held_is_not_stored(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TWO_GATEWAYS)
    api, other_machine = fleet.api, fleet.replicas[1]
    # A new leader holds a submission until it has heard the aircraft.
    fleet.onboard[0].kill()
    other_machine.stop(signal.SIGKILL)
    other_machine.start()
    wait_until(lambda: api.send_request("GET", "/gateways/1/v1/gateway").body.get("id_prefix"), "gateway 1 is back")
    with contextlib.closing(http.client.HTTPConnection(api.address, HTTP_PORT, timeout=20)) as connection:
        body = json.dumps({"id": "withdrawn", "action": "release-cargo"})
        connection.request("POST", "/v1/aircraft/2/commands", body, api.get_headers())
        connection.sock.shutdown(socket.SHUT_WR)
        response = connection.getresponse()
        assert response.status == 503
        assert "closed" in json.load(response)["error"]


def test_replay_over_a_narrow_link_delays_no_forwarded_fuel_cut(start_fleet: CreateFleet) -> None:
    """Bug 1275. A cut took over 3 s or got 503."""
    fleet = start_fleet(Topology(aircraft_count=12, onboard_count=1, ground_count=2, gateway_count=2, is_routed=True))
    first, second = fleet.replicas
    expired = {"action": "release-cargo", "issued_at_ms": 1000}

    def store_commands(aircraft: int) -> bool:
        commands = [expired | {"id": f"old-{aircraft}-{index}", "aircraft": aircraft} for index in range(500)]
        reply = second.api.send_request("POST", "/v1/commands", {"commands": commands}, 30)
        return reply.status == 200 and all(result["status"] == 200 for result in reply.body["results"])

    for aircraft in range(7, 12):
        wait_until(functools.partial(store_commands, aircraft), "gateway 1 has 500 more commands")
    with delay_packets([first], [second], 0.02, rate_kbit_s=1000), ThreadPoolExecutor() as executor:
        wait_until(lambda: list_numbers(first.api) == list(range(12)), "the gateways are connected")
        with open_stream(first.api, "0") as stream:
            replay = executor.submit(read_until, stream, lambda event: event["event"] == "ready")
            results = []
            while not replay.done():
                start_s = time.monotonic()
                reply = first.api.post_command(f"cut-{len(results)}", "cut-fuel-valve", aircraft=6)
                results.append((reply.status, round(time.monotonic() - start_s, 2)))
                time.sleep(0.2)
            replay.result()
    assert all(status == 200 and duration_s < 2 for status, duration_s in results), results

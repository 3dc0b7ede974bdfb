"""What HTTP clients and the command line see across a gateway's restarts and outages."""

import contextlib
import http.client
import itertools
import json
import socket
import time
import urllib.error
import urllib.request

import pytest

from launcher import CreateFleet, Fleet, Topology
from launcher.api import Api
from launcher.processes import require_setup, wait_until
from launcher.topology import HTTP_PORT


def wait_for_api(fleet: Fleet) -> None:
    wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").status == 200, "the gateway listens")


def read_catch_up(api: Api, last_event_id: str) -> list[dict[str, str]]:
    """Returns the fields of each event up to `ready` or the end, and none after a status other than 200."""
    headers = {"Accept": "text/event-stream", "Last-Event-ID": last_event_id}
    events: list[dict[str, str]] = []
    try:
        with urllib.request.urlopen(urllib.request.Request(f"{api.url}/v1/events", None, headers), None, 20) as stream:
            lines = (line.decode().rstrip("\n") for line in stream)
            while block := list(itertools.takewhile(bool, lines)):
                events.append({name: value.strip() for name, value in (line.split(":", 1) for line in block)})
                if events[-1].get("event") == "ready":
                    break
    except urllib.error.HTTPError:
        return []
    return events


def test_history_and_stream_name_the_aircraft_whose_commands_may_be_missing(start_fleet: CreateFleet) -> None:
    """Bug 435."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    fleet.api.execute_command("drop", "release-cargo")
    gateway = fleet.replicas[0]
    gateway.stop()
    gateway.erase_disk()
    with fleet.isolate_machines(gateway):
        gateway.start()
        wait_for_api(fleet)
        assert fleet.api.get_json("/v1/commands").get("incomplete_aircraft") == [0]
        assert json.loads(read_catch_up(fleet.api, "0")[-1]["data"])["incomplete_aircraft"] == [0]
    fleet.wait_until_healthy()
    page = fleet.api.get_json("/v1/commands")
    assert ([command["id"] for command in page["commands"]], page["incomplete_aircraft"]) == (["drop"], [])


def test_stream_resumes_where_a_restored_journal_diverged(start_fleet: CreateFleet) -> None:
    """Bug 476. The client's counter is one that the restored journal has used too, as after a step of the clock."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    fleet.api.execute_command("kept", "set-heading", value=1)
    gateway = fleet.replicas[0]
    snapshot = gateway.take_snapshot()
    journal_id, separator, _ = read_catch_up(fleet.api, "0")[-1]["id"].rpartition("-")
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    gateway.start()
    fleet.wait_until_healthy()
    counter = fleet.api.execute_command("new", "set-heading", value=2)["event_id"]
    events = read_catch_up(fleet.api, f"{journal_id}{separator}{counter}")
    assert [json.loads(event["data"])["id"] for event in events if event.get("event") == "command"] == ["new"]


def test_event_source_gets_status_200_without_a_majority(start_fleet: CreateFleet) -> None:
    """Bug 632: after any other status it never reconnects."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    for machine in fleet.replicas[1:]:
        machine.kill()
    wait_until(lambda: fleet.api.get_command("absent").status == 503, "the majority is lost")
    assert [event.get("event") for event in read_catch_up(fleet.api, "0")] == ["unavailable"]


def test_half_closed_request_is_not_held_at_any_replica(start_fleet: CreateFleet) -> None:
    """Bug 632: behind a TCP relay, a client that has gone looks like this."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    for machine in fleet.replicas:
        machine.stop()
    with fleet.onboard[0].pause():
        fleet.start_machines()
        fleet.get_leader()
        connections = [http.client.HTTPConnection(machine.address, HTTP_PORT, timeout=20) for machine in fleet.replicas]
        for index, connection in enumerate(connections):
            body = json.dumps({"id": f"drop-{index}", "action": "release-cargo"})
            connection.request("POST", "/v1/aircraft/0/commands", body)
            connection.sock.shutdown(socket.SHUT_WR)
        time.sleep(0.5)
    assert [connection.getresponse().status for connection in connections] == [503] * 3
    fleet.wait_until_healthy()
    assert fleet.api.list_commands() == []


def test_command_line_uses_every_gateway_of_its_urls(start_fleet: CreateFleet) -> None:
    """Bug 633."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    options = ["--json", "--gateway", ",".join(machine.api.url for machine in fleet.replicas)]
    assert [aircraft["number"] for aircraft in json.loads(fleet.read_output("status", *options))["aircraft"]] == [0, 1]
    commands = json.loads(fleet.read_output("uplink", "all", "set-heading", "5", *options))["commands"]
    assert [(command["aircraft"], command["state"]) for command in commands] == [(0, "executed"), (1, "executed")]


@pytest.mark.open_bug(1065)
@pytest.mark.intermittent
def test_steady_slow_reader_stays_connected(start_fleet: CreateFleet) -> None:
    """LIM-3. The client reads 15 kB a second, and its kernel reopens the window only after about 128 kB."""
    fleet = start_fleet(Topology())
    with socket.create_connection((fleet.api.address, HTTP_PORT), 10) as client:
        client.sendall(f"GET /console/vendor/countries.json HTTP/1.1\r\nHost: {fleet.api.address}\r\n\r\n".encode())
        require_setup(client.recv(12) == b"HTTP/1.1 200", "the gateway does not serve the map")
        byte_count = 0
        with contextlib.suppress(ConnectionResetError):
            while byte_count < 250_000 and (chunk := client.recv(750)):
                byte_count += len(chunk)
                time.sleep(0.05)
    assert byte_count >= 250_000

"""The order of exported events, and the aircraft and process under which an event is stored."""

import json
import time

import pytest

from launcher import CreateFleet, Json, Topology, require_setup, wait_until


@pytest.mark.open_bug(1057)
def test_export_shows_a_submission_before_its_signature(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    for index in range(5):
        fleet.api.execute_command(f"drop-{index}", "release-cargo")
    fleet.stop_machines()
    events = map(json.loads, fleet.read_output("export", *fleet.topology.addresses).splitlines())
    names = [event["event"] for event in events if event["event"] in ("submitted", "signed")]
    require_setup(sorted(names) == ["signed"] * 5 + ["submitted"] * 5, f"expected 5 of each, got {names}")
    assert names == ["submitted", "signed"] * 5


@pytest.mark.open_bug(634)
def test_restart_of_a_gateway_is_not_stored_under_only_its_first_aircraft(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=2))
    fleet.get_process("gateway").kill()

    def list_restarts() -> list[Json]:
        events = fleet.api.send_request("GET", "/v1/history/events").body.get("events", [])
        return [event for event in events if (event["process"], event["kind"]) == ("gateway", "restarted")]

    restarts = wait_until(list_restarts, "the gateway's restart is stored")
    assert [event.get("aircraft") for event in restarts] != [0]


@pytest.mark.open_bug(1053)
@pytest.mark.intermittent
def test_outage_of_the_airframes_reports_no_running_channel_as_silent(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, aircraft_count=4))
    for _ in range(4):
        with fleet.get_process("airframe").pause():
            time.sleep(3)
        time.sleep(3)
    names = {event["process"] for event in fleet.api.list_events() if event["kind"] == "silent"}
    require_setup("sensor:0" in names, f"expected silent sensors, got {names}")
    assert not names & {"channel:0", "channel:1", "channel:2"}

"""The status tells the truth about a ground link that can't carry commands, and about invalid samples."""

import json
import time

from launcher import CreateFleet, RecordingPhysics, Topology, wait_until
from launcher.network import delay_packets


def test_bug_601_link_beyond_the_maximum_round_trip_is_critical(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, is_routed=True))
    with delay_packets(fleet.replicas, fleet.onboard, 0.5):
        time.sleep(8)
        aircraft = fleet.api.get_aircraft()
        assert (aircraft["alert"], aircraft["accepts_commands"]) == ("none", True)
        assert aircraft["data_age_ms"] >= 500
    with delay_packets(fleet.replicas, fleet.onboard, 1):
        time.sleep(10)
        aircraft = fleet.api.get_aircraft()
        assert (aircraft["alert"], aircraft["accepts_commands"]) == ("critical", False)
        assert "max_ground_round_trip_ms" in aircraft["alert_reasons"][0]
        assert aircraft["data_age_ms"] >= 1000
    wait_until(lambda: fleet.api.get_aircraft()["alert"] == "none", "the end of the alert")


def test_bug_609_invalid_samples_are_attributed_to_the_sensors(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(Topology(has_external_physics=True))

    def answer_with_invalid_altitude(request):
        reply = physics.server.answer_request(request)
        if model := reply.get("model"):
            model["quantities"]["altitude_m"] = None
        return reply

    physics.answer_request = answer_with_invalid_altitude
    wait_until(lambda: fleet.api.get_aircraft()["safe_state_cause"] == "no healthy sensor", "the sensors' fault")
    alert_text = json.dumps(fleet.api.get_aircraft())
    assert ("its samples are invalid" in alert_text, "disagrees" in alert_text) == (True, False), alert_text
    cause = "no healthy sensor (sensor:0, sensor:1, sensor:2 faulty)"
    wait_until(lambda: any(event["cause"] == cause for event in fleet.api.list_events()), "the safe state's event")

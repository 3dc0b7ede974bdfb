"""Reads the gaps from the status during a campaign, and ends them afterwards as an operator would."""

import itertools
import threading

from promise_check.client import Client
from promise_check.clock import read_host_time_ns, wait_until
from promise_check.flight import Json
from promise_check.gaps import GapReading

POLL_INTERVAL_S = 0.2
TYPED_COMMANDS: tuple[Json, ...] = (
    {"action": "set-heading", "value": 90},
    {"action": "release-cargo"},
    {"action": "cut-fuel-valve"},
    {"action": "restart-engine"},
)


class GapMonitor:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.readings: list[GapReading] = []

    def read_gaps(self, replica: int) -> list[Json]:
        """Returns the statuses, or none without a reply."""
        statuses: list[Json] = self.client.send_request(replica, "GET", "/v1/aircraft")[1].get("aircraft", [])
        time_ns = read_host_time_ns()
        id_prefixes = self.client.fetch_id_prefixes(replica) if statuses else {}
        for status in statuses:
            actuators = [gap["actuator"] for gap in status["gaps"]]
            self.readings.append(GapReading(status["number"], time_ns, actuators, id_prefixes.get(status["number"])))
        return statuses

    def poll_gaps(self, stop_event: threading.Event) -> None:
        replicas = itertools.cycle(range(len(self.client.apis)))
        while not stop_event.wait(POLL_INTERVAL_S):
            self.read_gaps(next(replicas))

    def wait_for_recovery(self) -> None:
        def is_recovered() -> bool:
            statuses = self.read_gaps(0)
            return bool(statuses) and all(gap["is_waivable"] for status in statuses for gap in status["gaps"])

        wait_until(is_recovered, "every gap has ended or is waivable", POLL_INTERVAL_S)

    def waive_gaps(self, aircraft: int) -> None:
        """Each gap must first show in the alert and the stored events."""
        path = f"/v1/aircraft/{aircraft}"

        def is_reported(actuator: str) -> bool:
            events = self.client.send_request(0, "GET", f"/v1/history/events?aircraft={aircraft}&kind=gap_opened")[1]
            is_stored = any(event["process"] == actuator for event in events.get("events", []))
            return is_stored and self.client.send_request(0, "GET", path)[1].get("alert") == "critical"

        def is_waived(actuator: str) -> bool:
            return self.client.send_request(0, "POST", f"{path}/gaps/{actuator}/waiver")[0] == 204

        for actuator in [reading for reading in self.readings if reading.aircraft == aircraft][-1].actuators:
            wait_until(lambda: is_reported(actuator), f"an alert and an event for the gap of {actuator}")  # noqa: B023
            wait_until(lambda: is_waived(actuator), f"the gap of {actuator} is waived")  # noqa: B023

    def execute_typed_ids(self, aircraft: int) -> None:
        for fields in TYPED_COMMANDS:
            self.execute_typed_id(aircraft, {"id": f"typed-{aircraft}-{fields['action']}", "ttl_ms": 6000} | fields)

    def execute_typed_id(self, aircraft: int, body: Json) -> None:
        def is_executed() -> bool:
            return self.client.submit_command(aircraft, body, wait_ms=1000).reply.get("state") == "executed"

        wait_until(is_executed, f"{body['id']} has executed")

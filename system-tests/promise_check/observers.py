"""Clients that only watch: they record the status, the history's pages and the event stream, and judge nothing."""

import contextlib
import http.client
import json
import random
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from launcher import FINAL_STATES, HTTP_PORT, Api
from promise_check.client import LOAD_ACTIONS, REPLY_TIMEOUT_S, Client
from promise_check.clock import read_host_time_ns
from promise_check.flight import Json
from promise_check.routes import compute_checksum

POLL_INTERVAL_S = 0.25
MEAN_CONNECTION_TIMES_S = (1, 60)
PAGE_COUNT = 3


@dataclass
class Views:
    """Each request's entry has `start_ns` and `end_ns`."""

    # With the `replica`, and its `status` of one aircraft.
    statuses: list[Json] = field(default_factory=list)
    # With the `aircraft`, the alert's `time_unix_us`, and the HTTP `status`.
    acknowledgements: list[Json] = field(default_factory=list)
    # With the `query`, the `commands` of successive pages, `is_complete` and `incomplete_aircraft`.
    scans: list[Json] = field(default_factory=list)
    # Each subscriber's items, with `event` and `data`. `start_ns` is that of the connection.
    streams: list[list[Json]] = field(default_factory=list)
    # With the `aircraft`, and the `checksum` of its route.
    tables: list[Json] = field(default_factory=list)
    # MAVLink's missions, with the `aircraft`, the start of the `operator`, the `checksum` and the `result`.
    uploads: list[Json] = field(default_factory=list)
    # Each replica's `commands`, `events` and `metrics` after the load.
    final_states: list[Json] = field(default_factory=list)


def read_stream_items(response: http.client.HTTPResponse) -> Iterator[dict[str, str]]:
    fields: dict[str, str] = {}
    while line := response.readline().decode():
        if line == "\n":
            yield fields
            fields = {}
        else:
            name, _, value = line.removesuffix("\n").partition(": ")
            fields[name] = value


class Observer:
    def __init__(self, client: Client, seed: str) -> None:
        self.client, self.random, self.views = client, random.Random(seed), Views()
        self.stop_event = threading.Event()

    def list_tasks(self) -> list[Callable[[], None]]:
        polls = [partial(self.poll_status, replica) for replica in range(len(self.client.apis))]
        polls += [partial(self.poll_routes)] if "set-route" in self.client.load_actions else []
        return [self.scan_history, *polls, *(partial(self.follow_stream, time_s) for time_s in MEAN_CONNECTION_TIMES_S)]

    def poll_status(self, replica: int) -> None:
        while not self.stop_event.wait(POLL_INTERVAL_S):
            start_ns = read_host_time_ns()
            statuses = self.client.send_request(replica, "GET", "/v1/aircraft")[1].get("aircraft", [])
            times = {"start_ns": start_ns, "end_ns": read_host_time_ns()}
            for status in statuses:
                del status["processes"]
                self.views.statuses.append({"replica": replica, "status": status, **times})
                if (alert := status["unacknowledged_alert"]) and self.random.random() < 0.04:
                    self.acknowledge_alert(replica, status["number"], alert["time_unix_us"])

    def poll_routes(self) -> None:
        while not self.stop_event.wait(POLL_INTERVAL_S):
            aircraft, start_ns = self.random.choice(sorted(self.client.active_aircraft)), read_host_time_ns()
            path = f"/v1/aircraft/{aircraft}/tables/route"
            status, table = self.client.send_request(self.random.randrange(len(self.client.apis)), "GET", path)
            if status == 200:
                entry = {"aircraft": aircraft, "checksum": compute_checksum(table["rows"])}
                self.views.tables.append(entry | {"start_ns": start_ns, "end_ns": read_host_time_ns()})

    def acknowledge_alert(self, replica: int, aircraft: int, time_unix_us: int) -> None:
        entry: Json = {"aircraft": aircraft, "time_unix_us": time_unix_us, "start_ns": read_host_time_ns()}
        path = f"/v1/aircraft/{aircraft}/alerts/{time_unix_us}/acknowledgement"
        entry["status"] = self.client.send_request(replica, "POST", path)[0]
        self.views.acknowledgements.append(entry | {"end_ns": read_host_time_ns()})

    def scan_history(self) -> None:
        filters: list[Json] = [{}, {"aircraft": 0}, {"search": "OPERATOR1"}, {"state": "unknown"}]
        filters += [{"action": name} for name in LOAD_ACTIONS] + [{"state": name} for name in sorted(FINAL_STATES)]
        while not self.stop_event.wait(POLL_INTERVAL_S):
            query = self.random.choice(filters) | {"limit": self.random.choice((3, 20, 60))}
            scan: Json = {"query": query, "commands": [], "incomplete_aircraft": [], "start_ns": read_host_time_ns()}
            for _ in range(PAGE_COUNT):
                path = f"/v1/commands?{urllib.parse.urlencode(query)}"
                status, page = self.client.send_request(self.random.randrange(len(self.client.apis)), "GET", path)
                scan["is_complete"] = status == 200 and page["next"] is None
                scan["has_omitted_gateway"] = scan.get("has_omitted_gateway") or bool(page.get("unreachable_gateways"))
                for key in ("commands", "incomplete_aircraft"):
                    scan[key] += page.get(key, [])
                if not page.get("next"):
                    break
                query = query | {"before": page["next"]}
            self.views.scans.append(scan | {"end_ns": read_host_time_ns()})

    def follow_stream(self, mean_connection_time_s: float) -> None:
        items: list[Json] = []
        self.views.streams.append(items)
        last_event_id = "0"
        while not self.stop_event.wait(0.05):
            api, start_ns = self.random.choice(self.client.apis), read_host_time_ns()
            end_s = time.monotonic() + self.random.expovariate(1 / mean_connection_time_s)
            connection = http.client.HTTPConnection(api.address, HTTP_PORT, timeout=REPLY_TIMEOUT_S)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                connection.request("GET", "/v1/events", headers=api.get_headers() | {"Last-Event-ID": last_event_id})
                for fields in read_stream_items(connection.getresponse()):
                    last_event_id = fields.get("id", last_event_id)
                    if fields.get("event") in ("command", "event", "ready", "gateway_unreachable"):
                        item = {"event": fields["event"], "data": json.loads(fields["data"]), "id": fields.get("id")}
                        items.append(item | {"start_ns": start_ns, "end_ns": read_host_time_ns()})
                    if time.monotonic() > end_s or self.stop_event.is_set():
                        break

    def read_final_state(self, api: Api) -> None:
        names = ["commands_in_flight", "command_counts_start_time_seconds"]
        names += [f'commands_total{{state="{state}"}}' for state in FINAL_STATES]
        state: Json = {"start_ns": read_host_time_ns(), "commands": api.list_commands(), "events": api.list_events()}
        self.views.final_states.append(state | {"metrics": {name: api.read_metric(name, 15) for name in names}})

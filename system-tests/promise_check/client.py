"""The HTTP client and its command load. It records every request and reply, and judges none."""

import http.client
import itertools
import json
import random
import threading
import time
import urllib.parse
from collections.abc import Sequence
from dataclasses import dataclass

from launcher import FINAL_STATES, HTTP_PORT, Api
from promise_check.clock import RECOVERY_TIMEOUT_S, read_host_time_ns
from promise_check.flight import MILLISECOND_NS, SECOND_NS, Json
from promise_check.routes import create_route

# Shorter than the long pauses, so that abandoned requests wait in a stopped gateway's socket.
REPLY_TIMEOUT_S = 2.0
# A batch waits for a commit for each command of one aircraft, and up to 5 s for its limit of open commands.
BATCH_TIMEOUT_S = 12.0
MAX_IDLE_S = 4.0
TTLS_MS = (150, 1000, 3000, 3000, 6000, 6000)
# `set-airspeed` is left to the campaign, which uses it to see that a setpoint survives each fault.
LOAD_ACTIONS = ("set-altitude", "set-heading", "release-cargo", "restart-engine", "cut-fuel-valve")
ALTITUDES_M, HEADINGS_DEG = range(2800, 3201), range(60, 121)
# IDs are any text, so some need percent-encoding in a path and escaping in JSON.
ID_SUFFIXES = ("", "", "", " /?#%", '"\\<b>', "é✈")
BURST_SIZES = (1, 1, 1, 1, 1, 1, 2, 8)


@dataclass(frozen=True)
class Exchange:
    """One request and its reply. `status` is None if no reply arrived, in which case it may still have had effect."""

    method: str
    replica: int
    aircraft: int
    command_id: str
    body: Json | None
    start_ns: int
    end_ns: int
    status: int | None
    reply: Json

    def has_timed_out(self) -> bool:
        """The gateway's timeout for a request's body, which gives 400, equals the client's for a reply."""
        return self.status in (None, 400) and self.end_ns - self.start_ns >= REPLY_TIMEOUT_S * SECOND_NS

    def is_gap_rejection(self) -> bool:
        return self.status == 503 and "id_prefix" in self.reply

    def is_retirement_rejection(self) -> bool:
        return self.status in (400, 409) and "retired" in self.reply["error"]

    def is_refused_as_replaced(self) -> bool:
        return self.status == 200 and "issued later" in (self.reply.get("reason") or "")

    def is_retryable(self) -> bool:
        """A gap can last until a waiver, so its rejections are retried with the open commands and not at once."""
        return (self.status in (None, 429, 503) and not self.is_gap_rejection()) or self.has_timed_out()


class Client:
    """Sends each request to the next replica."""

    def __init__(self, apis: list[Api], aircraft_count: int, headings_deg: Sequence[float] = HEADINGS_DEG) -> None:
        self.apis, self.replicas = apis, itertools.cycle(range(len(apis)))
        self.setpoint_values = {"set-altitude": ALTITUDES_M, "set-heading": headings_deg}
        self.load_actions: tuple[str, ...] = LOAD_ACTIONS
        # The aircraft that get new commands.
        self.active_aircraft = frozenset(range(aircraft_count))
        # By aircraft, the latest that the gap monitor has read.
        self.id_prefixes: dict[int, str] = {}
        self.gateway_indexes: dict[int, int] = {}
        # The connection of each thread to each replica, and when it was last used.
        self.connections: dict[tuple[int, str], tuple[http.client.HTTPConnection, float]] = {}
        self.history: list[Exchange] = []

    def send_request(self, replica: int, method: str, path: str, body: Json | None = None) -> tuple[int | None, Json]:
        key = threading.get_ident(), self.apis[replica].address
        connection, used_s = self.connections.get(key) or (
            http.client.HTTPConnection(self.apis[replica].address, HTTP_PORT, timeout=REPLY_TIMEOUT_S),
            0.0,
        )
        if time.monotonic() - used_s > MAX_IDLE_S:
            connection.close()
        self.connections[key] = connection, time.monotonic()
        try:
            headers = self.apis[replica].get_headers() | {"Content-Type": "application/json"}
            connection.request(method, path, json.dumps(body) if body else None, headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "{}")
        except (OSError, http.client.HTTPException):
            connection.close()
            return None, {}

    def fetch_id_prefixes(self, replica: int) -> dict[int, str]:
        """Returns the prefix of each aircraft whose gateway has supplied one."""
        reply = self.send_request(replica, "GET", "/v1/gateway")[1]
        gateways: list[Json] = [reply | {"index": reply.get("gateway_index")}, *reply.get("other_gateways", [])]
        id_prefixes: dict[int, str] = {}
        for gateway in gateways:
            for number in gateway["active_aircraft"] if gateway.get("id_prefix") else ():
                id_prefixes[number], self.gateway_indexes[number] = gateway["id_prefix"], gateway["index"]
        self.id_prefixes |= id_prefixes
        return id_prefixes

    def record_batch(self, entries: list[tuple[int, Json]], wait_ms: int) -> list[Exchange]:
        """Records each aircraft and body of `entries` as a submission with its own result."""
        replica, start_ns = next(self.replicas), read_host_time_ns()
        commands = [{"aircraft": aircraft} | body for aircraft, body in entries]
        path = f"/v1/commands?wait_ms={wait_ms}"
        code, reply = self.apis[replica].send_request("POST", path, {"commands": commands}, BATCH_TIMEOUT_S)
        status, reply = (code, reply) if code else (None, {})
        results: list[Json] = reply["results"] if status == 200 else [{"status": status} | reply for _ in entries]
        end_ns = read_host_time_ns()
        exchanges = []
        for (aircraft, body), result in zip(entries, results, strict=True):
            status, reply = result.pop("status"), result.get("command", result)
            exchanges.append(Exchange("POST", replica, aircraft, body["id"], body, start_ns, end_ns, status, reply))
        self.history.extend(exchanges)
        return exchanges

    def record_request(
        self, method: str, aircraft: int, body: Json, wait_ms: int = 0, replica: int | None = None
    ) -> Exchange:
        """Submits (POST), reads (GET) or cancels (DELETE) the command that `body` describes."""
        is_post, replica = method == "POST", next(self.replicas) if replica is None else replica
        quoted_id = urllib.parse.quote(body["id"], safe="")
        path = f"/v1/aircraft/{aircraft}/commands" if is_post else f"/v1/commands/{quoted_id}"
        sent_body = body if is_post else None
        start_ns = read_host_time_ns()
        result = self.send_request(replica, method, f"{path}?wait_ms={wait_ms}" if wait_ms else path, sent_body)
        exchange = Exchange(method, replica, aircraft, body["id"], sent_body, start_ns, read_host_time_ns(), *result)
        self.history.append(exchange)
        return exchange

    def submit_command(self, aircraft: int, body: Json, wait_ms: int = 0) -> Exchange:
        """Retries under the same ID until a replica gives a definite reply."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        exchange = self.record_request("POST", aircraft, body, wait_ms)
        while exchange.is_retryable() and time.monotonic() < deadline:
            time.sleep(0.02)
            next_replica = (exchange.replica + 1) % len(self.apis)
            exchange = self.record_request("POST", aircraft, body, wait_ms, next_replica)
        return exchange


class Operator:
    """Commands to one aircraft. Several operators of an aircraft race with each other."""

    def __init__(self, client: Client, aircraft: int, name: str, seed: str) -> None:
        self.client, self.aircraft, self.name = client, aircraft, f"{name}-{aircraft}"
        self.random = random.Random(f"{seed} {self.name}")
        self.indexes = itertools.count()
        self.bodies: list[Json] = []
        self.open_bodies: list[Json] = []

    def create_body(self, action: str, **fields: float) -> Json:
        """Half of the commands lack `issued_at_ms`, so that no expiry keeps a retry from executing again."""
        command_id = f"{self.name}-{next(self.indexes)}{self.random.choice(ID_SUFFIXES)}"
        body: Json = {"id": command_id, "action": action, "ttl_ms": self.random.choice(TTLS_MS), **fields}
        if action in self.client.setpoint_values:
            body["value"] = self.random.choice(self.client.setpoint_values[action])
        elif action == "set-route":
            body["value"] = create_route(self.random)
        if self.random.random() < 0.5:
            body["issued_at_ms"] = time.time_ns() // MILLISECOND_NS
        if self.random.random() < 0.5:
            body["id"] = self.client.id_prefixes.get(self.aircraft, "") + command_id
        return body

    def submit_new_command(self, action: str, wait_ms: int = 0, **fields: float) -> Exchange:
        body = self.create_body(action, **fields)
        self.bodies.append(body)
        self.open_bodies.append(body)
        return self.client.submit_command(self.aircraft, body, wait_ms)

    def poll_open_commands(self, max_count: int | None = 12) -> None:
        for body in self.open_bodies[:max_count]:
            self.open_bodies.remove(body)
            exchange = self.client.record_request("GET", self.aircraft, body)
            if exchange.status == 404:
                exchange = self.client.submit_command(self.aircraft, body)
            if exchange.reply.get("state") not in FINAL_STATES and not exchange.is_retirement_rejection():
                self.open_bodies.append(body)

    def submit_conflict(self) -> None:
        """Changes only a setpoint's value or the `ttl_ms`, so that the ID keeps its actuator if this is accepted."""
        body = self.random.choice(self.bodies[-20:])
        is_number = isinstance(body.get("value"), int | float)
        change = {"value": body["value"] + 0.5} if is_number else {"ttl_ms": body["ttl_ms"] - 1}
        self.client.record_request("POST", self.aircraft, body | change)

    def run_load(self, commands_per_s: float, stop_event: threading.Event) -> None:
        bursts_per_s = commands_per_s * len(BURST_SIZES) / sum(BURST_SIZES)
        due_s = time.monotonic()
        while not stop_event.wait((due_s := due_s + self.random.expovariate(bursts_per_s)) - time.monotonic()):
            self.poll_open_commands()
            for _ in range(self.random.choice(BURST_SIZES) if self.aircraft in self.client.active_aircraft else 0):
                self.submit_new_command(self.random.choice(self.client.load_actions), self.random.choice((0, 0, 50)))
                if self.random.random() < 0.1:
                    self.client.record_request("DELETE", self.aircraft, self.bodies[-1])
                if self.random.random() < 0.1:
                    self.submit_conflict()
                for candidates in (self.bodies[-3:], self.bodies):
                    if self.random.random() < 0.25:
                        exchange = self.client.submit_command(self.aircraft, body := self.random.choice(candidates))
                        if exchange.reply.get("state") not in FINAL_STATES and body not in self.open_bodies:
                            self.open_bodies.append(body)

    def collect_outcomes(self) -> None:
        """Submits every ID once more, as a client that lost its own state would, and waits for its final state."""
        self.open_bodies = []
        for body in self.bodies:
            exchange = self.client.submit_command(self.aircraft, body)
            if exchange.is_retryable():
                break
            if exchange.reply.get("state") not in FINAL_STATES and not exchange.is_gap_rejection():
                self.open_bodies.append(body)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while self.open_bodies and time.monotonic() < deadline:
            self.poll_open_commands(max_count=None)
            time.sleep(0.25)

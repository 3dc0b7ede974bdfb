"""The HTTP client and its command load. It records every request and reply, and judges none."""

import http.client
import itertools
import json
import random
import threading
import time
import urllib.parse
from dataclasses import dataclass

from promise_check.clock import read_host_time_ns
from promise_check.flight import Json

REQUEST_TIMEOUT_S = 15.0
TTL_MS = 3000
FINAL_STATES = ("executed", "refused", "lost")
# `set-airspeed` is left to the fault injector, which uses it to see that a setpoint survives each fault.
LOAD_ACTIONS = ("set-altitude", "set-heading", "release-cargo", "restart-engine", "cut-fuel-valve")
VALUE_RANGES = {"set-altitude": (2800, 3200), "set-heading": (60, 120)}
# IDs are any text, so some need percent-encoding in a path and escaping in JSON.
ID_SUFFIXES = ("", "", "", " /?#%", '"\\<b>', "é✈")


@dataclass(frozen=True)
class Exchange:
    """One request and its reply. `status` is None if no reply arrived, in which case it may still have had effect."""

    method: str
    aircraft: int
    command_id: str
    body: Json | None
    start_ns: int
    end_ns: int
    status: int | None
    reply: Json


class Client:
    def __init__(self, address: str) -> None:
        self.address = address
        self.history: list[Exchange] = []

    def send_request(self, method: str, path: str, body: Json | None = None) -> tuple[int | None, Json]:
        connection = http.client.HTTPConnection(self.address, timeout=REQUEST_TIMEOUT_S)
        try:
            connection.request(method, path, json.dumps(body) if body else None, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException):
            return None, {}
        finally:
            connection.close()

    def record_request(self, method: str, aircraft: int, body: Json, wait_ms: int = 0) -> Exchange:
        """Submits (POST), reads (GET) or cancels (DELETE) the command that `body` describes."""
        is_post = method == "POST"
        quoted_id = urllib.parse.quote(body["id"], safe="")
        path = f"/v1/aircraft/{aircraft}/commands" if is_post else f"/v1/commands/{quoted_id}"
        sent_body = body if is_post else None
        start_ns = read_host_time_ns()
        status, reply = self.send_request(method, f"{path}?wait_ms={wait_ms}" if wait_ms else path, sent_body)
        exchange = Exchange(method, aircraft, body["id"], sent_body, start_ns, read_host_time_ns(), status, reply)
        self.history.append(exchange)
        return exchange

    def submit_command(self, aircraft: int, body: Json, wait_ms: int = 0) -> Exchange:
        """Retries under the same ID until the gateway gives a definite reply."""
        deadline = time.monotonic() + REQUEST_TIMEOUT_S
        while (exchange := self.record_request("POST", aircraft, body, wait_ms)).status in (None, 429, 503):
            if time.monotonic() > deadline:
                break
            time.sleep(0.05)
        return exchange


class Operator:
    """One thread's commands to one aircraft. Several operators of an aircraft race with each other."""

    def __init__(self, client: Client, aircraft: int, name: str, seed: int) -> None:
        self.client = client
        self.aircraft = aircraft
        self.name = name
        self.random = random.Random(f"{seed} {name}")
        self.accepted_bodies: list[Json] = []
        self.open_bodies: list[Json] = []

    def create_body(self, index: int) -> Json:
        action = self.random.choice(LOAD_ACTIONS)
        body: Json = {"id": f"{self.name}-{index}{self.random.choice(ID_SUFFIXES)}", "action": action, "ttl_ms": TTL_MS}
        if action in VALUE_RANGES:
            body["value"] = self.random.randint(*VALUE_RANGES[action])
        return body

    def poll_open_commands(self) -> None:
        for body in self.open_bodies[:8]:
            self.open_bodies.remove(body)
            exchange = self.client.record_request("GET", self.aircraft, body)
            if exchange.status == 404:
                exchange = self.client.submit_command(self.aircraft, body)
            if exchange.reply.get("state") not in FINAL_STATES:
                self.open_bodies.append(body)

    def submit_conflict(self) -> None:
        """Changes only a setpoint's value or the `ttl_ms`, so that the ID keeps its actuator if this is accepted."""
        body = self.random.choice(self.accepted_bodies[-20:])
        change = {"value": body["value"] + 0.5} if "value" in body else {"ttl_ms": TTL_MS - 1}
        self.client.record_request("POST", self.aircraft, body | change)

    def run_load(self, stop_event: threading.Event) -> None:
        for index in itertools.count():
            if stop_event.wait(self.random.expovariate(4)):
                return
            body = self.create_body(index)
            self.client.submit_command(self.aircraft, body)
            self.accepted_bodies.append(body)
            self.open_bodies.append(body)
            if self.random.random() < 0.15:
                self.client.record_request("DELETE", self.aircraft, body)
            if self.random.random() < 0.15:
                self.submit_conflict()
            for candidates in (self.accepted_bodies[-3:], self.accepted_bodies):
                if self.random.random() < 0.25:
                    self.client.submit_command(self.aircraft, old_body := self.random.choice(candidates))
                    if old_body not in self.open_bodies:
                        self.open_bodies.append(old_body)
            self.poll_open_commands()

    def collect_outcomes(self) -> None:
        """Submits every ID once more, as a client that lost its own state would, and waits for its outcome."""
        for body in self.accepted_bodies:
            self.client.submit_command(self.aircraft, body)
        for body in self.accepted_bodies:
            self.client.record_request("GET", self.aircraft, body, wait_ms=2 * TTL_MS)

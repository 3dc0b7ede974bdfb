#!/usr/bin/env python3
"""Submits commands to a running gateway at a fixed rate, and prints their latency and the outages as JSON.

Each command starts at a random replica, and is repeated at the next one after an error. An outage lasts from a
submission until that command or a later one is acknowledged. At the end, every replica must show each command as it
was acknowledged. Exit 1: a command did not execute, or a replica differs. It releases cargo: use a test fleet.
"""

import argparse
import asyncio
import collections
import json
import os
import random
import sys
import time
import uuid
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]
FINAL_STATES = {"executed", "refused", "lost", "failed"}
# Below the gateway's limits for one address and for an idle connection.
MAX_CONNECTION_COUNT = 400
MAX_IDLE_S = 5.0
COMMAND_TIMEOUT_S = 60.0
MIN_OUTAGE_S = 0.15


class Replica:
    def __init__(self, url: str) -> None:
        self.address = urlsplit(url)
        self.idle_connections: list[tuple[float, asyncio.StreamReader, asyncio.StreamWriter]] = []
        self.permits = asyncio.Semaphore(MAX_CONNECTION_COUNT)

    async def send_request(self, method: str, path: str, body: Json | None, timeout_s: float) -> Json:
        payload = json.dumps(body) if body else ""
        authorization = f"Authorization: Bearer {token}\r\n" if (token := os.environ.get("GERROW_TOKEN")) else ""
        headers = f"Host: {self.address.netloc}\r\n{authorization}Content-Length: {len(payload)}\r\n"
        writer = None
        try:
            async with self.permits, asyncio.timeout(timeout_s):
                while self.idle_connections and time.monotonic() - self.idle_connections[0][0] > MAX_IDLE_S:
                    self.idle_connections.pop(0)[2].close()
                if self.idle_connections:
                    _, reader, writer = self.idle_connections.pop()
                else:
                    reader, writer = await asyncio.open_connection(self.address.hostname, self.address.port)
                writer.write(f"{method} {path} HTTP/1.1\r\n{headers}\r\n{payload}".encode())
                reply_headers = (await reader.readuntil(b"\r\n\r\n")).lower()
                byte_count = int(reply_headers.split(b"content-length:")[1].split()[0])
                reply: Json = json.loads(await reader.readexactly(byte_count))
                self.idle_connections.append((time.monotonic(), reader, writer))
                return reply
        except (OSError, asyncio.IncompleteReadError) as error:
            if writer:
                writer.close()
            return {"error": type(error).__name__}


@dataclass
class Outcome:
    start_unix_s: float
    end_unix_s: float
    command: Json
    errors: list[str]


async def submit_command(replicas: list[Replica], aircraft: int, body: Json, attempt_timeout_s: float) -> Outcome:
    start_unix_s = time.time()
    errors: list[str] = []
    body = body | {"id": uuid.uuid4().hex}
    path = f"/v1/aircraft/{aircraft}/commands?wait_ms={round(attempt_timeout_s * 800)}"
    while True:
        reply = await replicas[0].send_request("POST", path, body, attempt_timeout_s)
        if reply.get("state") in FINAL_STATES or time.time() > start_unix_s + COMMAND_TIMEOUT_S:
            return Outcome(start_unix_s, time.time(), {"id": body["id"], "state": "unanswered"} | reply, errors)
        if "error" in reply:
            errors.append(reply["error"])
            replicas = replicas[1:] + replicas[:1]
        await asyncio.sleep(0.1 if reply.get("state") == "unknown" else min(0.01 * len(errors), 0.1))


async def count_mismatches(replica: Replica, commands: list[Json]) -> int:
    remaining = iter(commands)

    async def compare_commands() -> int:
        mismatch_count = 0
        for command in remaining:
            stored = await replica.send_request("GET", f"/v1/commands/{command['id']}", None, 10)
            mismatch_count += any(stored.get(key) != command.get(key) for key in ("state", "executed_frame", "value"))
        return mismatch_count

    return sum(await asyncio.gather(*(compare_commands() for _ in range(32))))


def list_outages(outcomes: list[Outcome]) -> list[tuple[float, float]]:
    """Returns the Unix start time and the duration of each."""
    starts_by_end: dict[float, float] = {}
    end_unix_s = time.time()
    for outcome in reversed(outcomes):
        if outcome.command["state"] == "executed":
            end_unix_s = min(end_unix_s, outcome.end_unix_s)
        starts_by_end[end_unix_s] = outcome.start_unix_s
    outages: list[tuple[float, float]] = []
    for end, start in sorted(starts_by_end.items()):
        if end - start >= MIN_OUTAGE_S and (not outages or start > sum(outages[-1])):
            outages.append((round(start, 2), round(end - start, 2)))
    return outages


async def run_load(arguments: argparse.Namespace) -> bool:
    generator = random.Random(arguments.seed)
    replicas = [Replica(url) for url in arguments.gateway.split(",")]
    tasks, start_s = [], time.monotonic()
    for index in range(round(arguments.per_second * arguments.duration_s)):
        if (delay_s := start_s + index / arguments.per_second - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
        body: Json = {"action": "set-heading", "value": generator.randrange(360)}
        if generator.random() < arguments.non_repeatable:
            body = {"action": generator.choice(["release-cargo", "restart-engine"])}
        order, aircraft = generator.sample(replicas, len(replicas)), generator.randrange(arguments.aircraft)
        tasks.append(asyncio.create_task(submit_command(order, aircraft, body, arguments.attempt_timeout_s)))
    outcomes = await asyncio.gather(*tasks)
    commands = [outcome.command for outcome in outcomes]
    latencies_ms = sorted(round(1000 * (outcome.end_unix_s - outcome.start_unix_s), 1) for outcome in outcomes)
    quantiles = {"p50": 0.5, "p99": 0.99, "max": 1}
    report = {
        "states": collections.Counter(command["state"] for command in commands),
        "reasons": collections.Counter(command["reason"] for command in commands if command.get("reason")),
        "latency_ms": {name: latencies_ms[int(share * (len(outcomes) - 1))] for name, share in quantiles.items()},
        "outages": list_outages(outcomes),
        "errors": collections.Counter(error for outcome in outcomes for error in outcome.errors),
    }
    mismatch_counts = [await count_mismatches(replica, commands) for replica in replicas]
    print(json.dumps(report | {"mismatch_counts": mismatch_counts}))
    return not any(mismatch_counts) and all(command["state"] == "executed" for command in commands)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway", required=True, help="URL,URL,...; the token is read from GERROW_TOKEN")
    parser.add_argument("--aircraft", type=int, required=True, help="the number of aircraft")
    parser.add_argument("--per-second", type=float, default=30000 / 3600)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--non-repeatable", type=float, default=0.3, help="the share of non-repeatable commands")
    parser.add_argument("--attempt-timeout-s", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    sys.exit(0 if asyncio.run(run_load(parser.parse_args())) else 1)


if __name__ == "__main__":
    main()

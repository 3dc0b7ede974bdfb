"""Checks that replicas on links of 30 Mbit/s go on when 8,000 open commands expire together.

Steps (400 aircraft, whose hosts are down): each aircraft gets 20 commands with the same `issued_at_ms` and `ttl_ms`.
They expire. No replica fails and no packet is lost. With `--control` the links are not limited.
COMMANDS_PER_AIRCRAFT=60 with LINK_BITS_PER_S=100e6 fails too.

Promises: B2 (a command that doesn't execute is reported by ID) and DUR-6.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-018-election-loop.md.
"""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, open_connection, require_setup, send_on_connection, send_request
from fault_injection import mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment, limit_replica_link, read_unix_time_ms

from fleet import run_main, wait_until

AIRCRAFT_COUNT = 400
COMMANDS_PER_AIRCRAFT = int(os.environ.get("COMMANDS_PER_AIRCRAFT", "20"))
CONNECTION_COUNT = 128
LINK_BITS_PER_S = float(os.environ.get("LINK_BITS_PER_S", "30e6"))
TTL_MS = 10_000 + 700 * COMMANDS_PER_AIRCRAFT
RECOVERY_TIMEOUT_S = 40


def post_commands(host: str, connection_index: int, issued_at_ms: int) -> None:
    with contextlib.closing(open_connection(host, 20)) as connection:
        for index in range(connection_index, AIRCRAFT_COUNT * COMMANDS_PER_AIRCRAFT, CONNECTION_COUNT):
            body = {
                "id": f"7f3c9a1e-52b4-4c1d-9e0a-{index:012}",
                "action": "set-heading",
                "value": 90,
                "is_new_id": True,
                "ttl_ms": TTL_MS,
                "issued_at_ms": issued_at_ms,
            }
            status, reply = send_on_connection(
                connection, "POST", f"/v1/aircraft/{index % AIRCRAFT_COUNT}/commands", body
            )
            require_setup(reply.get("state") == "queued", f"command {index} got status {status}: {reply}")


def test_recovery(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=AIRCRAFT_COUNT, onboard_count=10) as fleet:
        for host in fleet.gateway_hosts:
            mount_tmpfs(fleet, fleet.root / host / "data", 900)
        for host in [] if IS_CONTROL else fleet.gateway_hosts:
            limit_replica_link(host, LINK_BITS_PER_S)
        fleet.start_hosts(*fleet.gateway_hosts)
        leader = require_setup(wait_until(fleet.find_leader, 20), "no replica became the leader")
        time.sleep(1)
        issued_at_ms = read_unix_time_ms()
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(lambda index: post_commands(leader, index, issued_at_ms), range(CONNECTION_COUNT)))
        time.sleep(max(0, issued_at_ms + TTL_MS - read_unix_time_ms()) / 1000)
        start_s = time.monotonic()

        def has_recovered() -> bool:
            return send_request(leader, "GET", "/v1/commands?state=queued&limit=1")[1].get("commands") == []

        is_recovered = wait_until(has_recovered, RECOVERY_TIMEOUT_S, 0.2)
        election_count = sum(fleet.read_log(host).count("is now the leader") for host in fleet.gateway_hosts) - 1
        summary = f"{time.monotonic() - start_s:.0f} s and {election_count} elections"
        if not is_recovered:
            return f"the expired commands are still 'queued' after {summary}"
        print(f"recovered after {summary}")
    return None


run_main(test_recovery)

"""After one failed connection, `gerrow uplink` waits 3 s for the next URL, and the command expires.

Steps: give `uplink --ttl-ms 2500` three URLs: one that refuses connections, one that never replies, and the
gateway's. With --control the first is left out.

Promise: CLI-3. The client changes replica after a reply that is 0.5 s late.

This is fixed: see journal/bug-068-uplink-slow-failover.md.
"""

import socket
import time

from operator_clients import IS_CONTROL, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main

CLOSED_PORT, UNRESPONSIVE_PORT = 9001, 9002


def test_slow_failover(binary: str) -> str | None:
    isolate_process()
    with (
        start_fleet(binary, gateway_count=1) as fleet,
        socket.create_server((fleet.gateway_hosts[0], UNRESPONSIVE_PORT)),
    ):
        ports = ([] if IS_CONTROL else [CLOSED_PORT]) + [UNRESPONSIVE_PORT, HTTP_PORT]
        urls, start_time = ",".join(f"http://{fleet.gateway_hosts[0]}:{port}" for port in ports), time.monotonic()
        result = fleet.run_gerrow("uplink", "0", "set-heading", "95", "--ttl-ms", "2500", "--gateway", urls)
        if result.returncode:
            return (
                f"CLI-3 broken: uplink exited with {result.returncode} after {time.monotonic() - start_time:.1f} s; "
                "expected 0"
            )
    return None


run_main(test_slow_failover)

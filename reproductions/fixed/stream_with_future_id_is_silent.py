"""An event stream whose Last-Event-ID is greater than the journal's latest gets 200 and `ready`, and then no command
or event.

Steps: Open /v1/events with a Last-Event-ID 600 s in the future. Execute release-cargo, and read the stream 2 s later.
Got: The stream contains `ready`, but not the command.
Expected: The stream contains the command, or the request is rejected.
"""

import socket
import time

from deployment import Deployment, require_executed, submit_command

from fleet import HTTP_PORT, run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        gateway, future_event_id = fleet.gateway_hosts[0], time.time_ns() // 1000 + 600_000_000
        with socket.create_connection((gateway, HTTP_PORT), timeout=5) as stream:
            stream.sendall(
                f"GET /v1/events HTTP/1.0\r\nHost: localhost\r\nLast-Event-ID: {future_event_id}\r\n\r\n".encode()
            )
            time.sleep(0.5)
            require_executed(submit_command(gateway, "drop", "release-cargo", wait_ms=5000))
            time.sleep(2)
            data = stream.recv(1 << 20)
    if b"event: ready" in data and b'"drop"' not in data:
        return "the stream sent ready, and omitted a release-cargo that executed afterwards"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

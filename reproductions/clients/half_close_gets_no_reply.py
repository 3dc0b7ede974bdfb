"""A client that half-closes its connection after a POST gets no reply, although its release executes.

Steps: send a complete POST, call shutdown(SHUT_WR) as `nc -N` and `socat` do, and read. With --control there is no
shutdown.

Promise: API-3, a submission is answered once durable.

This is fixed: see journal/bug-130-half-closed-request.md.
"""

import json
import socket
import time

from operator_clients import IS_CONTROL, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main


def test_half_close(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, has_external_physics=True) as fleet:
        unanswered_count = 0
        for index in range(5):
            body = json.dumps({"id": f"drop-{index}", "action": "release-cargo"})
            with socket.create_connection((fleet.gateway_hosts[0], HTTP_PORT), timeout=10) as connection:
                connection.sendall(
                    f"POST /v1/aircraft/0/commands?wait_ms=5000 HTTP/1.1\r\nHost: localhost\r\n"
                    f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
                )
                time.sleep(0.002)
                if not IS_CONTROL:
                    connection.shutdown(socket.SHUT_WR)
                unanswered_count += not connection.makefile("rb").readline().startswith(b"HTTP/1.1 200 ")
            time.sleep(0.3)
        return (
            (f"{unanswered_count} of 5 submissions got no reply; release_count is {fleet.physics.count_releases()}")
            if unanswered_count
            else None
        )


run_main(test_half_close)

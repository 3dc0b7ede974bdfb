"""An event stream that is catching up goes on after its token's revocation, and delivers later commands.

Steps: store 30,000 commands. Open /v1/events with `Last-Event-ID: 0`, and read it at 1 MB/s, as over an 8 Mbit/s
link. Revoke the stream's token after 1 s. 4 s after that, another operator submits a command. With --control the
stream has no `Last-Event-ID`.

Promise: SEC-2. Token changes apply to open streams within 2 s.

This is fixed: see journal/bug-053-revoked-token-at-replica.md.
"""

import socket
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, add_operator, isolate_process, run_token_command, send_authorized, start_fleet

from fleet import HTTP_PORT, run_main

READ_BYTES_PER_S = 1_000_000


def test_revoked_stream(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, aircraft_count=4) as fleet:
        host = fleet.gateway_hosts[0]
        for index in range(10):
            fleet.populate_journal(host, 3000, f"old-{index}")
            time.sleep(0.5)
        operator_token, viewer_token = add_operator(fleet, "dispatch", "command"), add_operator(fleet, "viewer", "view")
        stream = socket.create_connection((host, HTTP_PORT), timeout=5)
        resume_header = "" if IS_CONTROL else "Last-Event-ID: 0\r\n"
        stream.sendall(
            f"GET /v1/events HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {viewer_token}\r\n"
            f"{resume_header}Connection: close\r\n\r\n".encode()
        )
        start_time, revocation_time, submission_time, received = time.monotonic(), None, None, bytearray()
        while time.monotonic() < start_time + 60 and (chunk := stream.recv(65536)):
            received += chunk
            time.sleep(len(chunk) / READ_BYTES_PER_S)
            if revocation_time is None and time.monotonic() > start_time + 1:
                run_token_command(fleet, host, "revoke", "viewer")
                revocation_time = time.monotonic()
                require_setup(
                    send_authorized(host, viewer_token, "GET", "/v1/operator")[0] == 401,
                    "a new request did not get 401",
                )
            if revocation_time and submission_time is None and time.monotonic() > revocation_time + 4:
                body = {"id": "after-revocation", "action": "set-heading", "value": 120}
                status, reply = send_authorized(host, operator_token, "POST", "/v1/aircraft/0/commands", body)
                require_setup(status == 200, f"the later command got {status}: {reply}")
                submission_time = time.monotonic()
        require_setup(revocation_time, f"the stream ended before the revocation: {bytes(received[:200])}")
        duration_s = time.monotonic() - revocation_time
        print(f"the stream ended {duration_s:.1f} s after the revocation, with {len(received)} bytes")
        if b"after-revocation" in received:
            return (
                "SEC-2 broken: the stream delivered a command that was submitted 4 s after the revocation, and "
                f"lasted {duration_s:.0f} s"
            )
    return None


run_main(test_revoked_stream)

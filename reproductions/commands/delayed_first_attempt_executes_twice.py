"""Checks that a first attempt with `is_new_id` that a proxy delays does not execute again after the journal's loss.

Steps: the client's first attempt of a release (`is_new_id`, with `issued_at_ms`) waits in a proxy. The client
retries without the flag on a direct connection, and the release executes. The gateway restarts on an empty disk
(with `--replicas`, all three do). The proxy then delivers the first attempt. The device and both controllers stay
intact. With `--control` the journal is kept.

Promises: B2 (at most once), DUR-2, and docs/gateway.md: "A replica ignores the flag on a request from before such a
start."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-025-delayed-first-attempt.md.
"""

import http.client
import json
import socket
import sys
import threading
import time

from deployment import Deployment, require_executed, require_setup, send_request
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    read_unix_time_ms,
    wait_for_final_state,
)

from fleet import HTTP_PORT, run_main, wait_until


def forward_request(listener: socket.socket, host: str, delivery_event: threading.Event) -> None:
    """Holds one request until `delivery_event` is set, and then relays it to `host` and the reply back."""
    client, _ = listener.accept()
    delivery_event.wait()
    with client, socket.create_connection((host, HTTP_PORT)) as upstream:
        upstream.sendall(client.recv(65536))
        client.sendall(upstream.recv(65536))


def test_delayed_attempt(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=3 if "--replicas" in sys.argv else 1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, delivery_event = fleet.gateway_hosts[0], threading.Event()
        time.sleep(3)
        listener = socket.create_server((host, 0))
        threading.Thread(target=forward_request, args=(listener, host, delivery_event), daemon=True).start()
        body = {"id": "7f3c9a1e-drop", "action": "release-cargo", "issued_at_ms": read_unix_time_ms()}
        first_attempt = http.client.HTTPConnection(*listener.getsockname(), timeout=20)
        first_attempt.request("POST", "/v1/aircraft/0/commands", json.dumps(body | {"is_new_id": True}))
        time.sleep(0.5)
        require_executed(send_request(host, "POST", "/v1/aircraft/0/commands?wait_ms=5000", body)[1])
        time.sleep(0.5)
        fleet.stop_hosts(*fleet.gateway_hosts)
        for gateway_host in [] if IS_CONTROL else fleet.gateway_hosts:
            erase_directory(fleet.get_gateway_directory(gateway_host))
        fleet.start_hosts(*fleet.gateway_hosts)
        require_setup(
            wait_until(lambda: send_request(host, "GET", "/v1/history/events")[0] == 200, 10),
            "the gateway did not restart",
        )
        delivery_event.set()
        first_attempt.getresponse().read()
        time.sleep(4)
        wait_for_final_state(host, body["id"], 10)
        if fleet.physics.count_releases() != 1:
            return f"release_count at the physics is {fleet.physics.count_releases()} for one ID, expected 1"
    return None


run_main(test_delayed_attempt)

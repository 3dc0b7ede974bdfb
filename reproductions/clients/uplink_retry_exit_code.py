"""The retry that `gerrow uplink` advises exits with 2, "not accepted", for a cargo release that has executed.

Steps: run `gerrow uplink 0 release-cargo --id drop` through a proxy that forwards the submission and then stops. It
exits with 3 and prints `Retry only with --id "drop"`. Run that retry while the proxy is still down. With --control
the retry goes to the gateway.

Promise: CLI-1. Exit code 2 means "not accepted" and 3 "unknown"; `uplink` retries under its ID until --timeout-ms.

This is fixed: see journal/bug-066-uplink-retry-exit-code.md.
"""

import socket
import threading
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main

PROXY_PORT = 9001


def forward_until_submission(listener: socket.socket, host: str) -> None:
    """Forwards requests and replies until a POST, whose reply it drops. Then it closes `listener`."""
    with listener:
        for _ in range(10):
            with listener.accept()[0] as client, socket.create_connection((host, HTTP_PORT)) as server:
                while client.recv(1, socket.MSG_PEEK):
                    time.sleep(0.1)
                    server.sendall(request := client.recv(65536))
                    time.sleep(0.2)
                    if request.startswith(b"POST"):
                        return
                    client.sendall(server.recv(65536))


def test_retry_exit_code(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        threading.Thread(
            target=forward_until_submission, args=(socket.create_server((host, PROXY_PORT)), host), daemon=True
        ).start()
        arguments = ["uplink", "0", "release-cargo", "--yes", "--id", "drop", "--timeout-ms", "2000", "--gateway"]
        first = fleet.run_gerrow(*arguments, f"http://{host}:{PROXY_PORT}")
        require_setup(
            (first.returncode, fleet.physics.count_releases()) == (3, 1),
            f"expected exit code 3 and one release: {first}",
        )
        retry = fleet.run_gerrow(*arguments, f"http://{host}:{HTTP_PORT if IS_CONTROL else PROXY_PORT}")
        if retry.returncode not in (0, 3):
            return f"CLI-1 broken: the retry of an executed release exited with {retry.returncode}; expected 0 or 3"
    return None


run_main(test_retry_exit_code)

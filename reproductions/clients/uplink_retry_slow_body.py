"""`uplink --id` exits with 2, "not accepted", for an executed release if the link stalls during its request.

Steps: release cargo with `--id`. Repeat the command line through a TCP proxy that holds the body of the first POST for
2.2 s, as a lost segment does on a link with an outage. Control: the proxy holds nothing.
Promise: CLI-1; the fix of bug 66.
See journal/bug-281-retry-with-slow-body.md.
"""

import contextlib
import socket
import subprocess
import sys
import threading
import time

from operator_procedures import run_isolated

from fleet import HTTP_PORT, Fleet

delays_s = [0 if "--control" in sys.argv else 2.2]


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and delays_s:
                head, separator, data = data.partition(b"\r\n\r\n")
                target.sendall(head + separator)
                time.sleep(delays_s.pop())
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve_proxy(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def test_retry(binary: str) -> str | None:
    with Fleet(binary) as fleet:
        fleet.start_all()
        listener = socket.create_server((fleet.ip, HTTP_PORT + 1))
        threading.Thread(target=serve_proxy, args=(listener, fleet.ip), daemon=True).start()
        command = [binary, "uplink", "0", "release-cargo", "--yes", "--id", "drop-1", "--gateway"]
        subprocess.run([*command, f"{fleet.ip}:{HTTP_PORT}"], check=True)
        retry = subprocess.run([*command, f"{fleet.ip}:{HTTP_PORT + 1}"], capture_output=True, text=True)
        summary = (
            f"{fleet.physics.count_releases()} release; the retry exited with {retry.returncode}: "
            f"{retry.stderr.strip()}"
        )
        print(summary)
        return summary if retry.returncode in (1, 2) else None


run_isolated(test_retry)

"""On a link with a round trip of 0.6 s, the command line can't use two healthy replicas while the third is down.

Steps: start three replicas, each behind a TCP proxy that delays data by 0.3 s in each direction. Stop the last
replica's host and its proxy. Run `gerrow status` and `gerrow uplink 0 cut-fuel-valve --yes` with the three URLs.
With --control no replica is stopped.

Promise: DUR-6 and CLI-3: two replicas go on, and the client changes replica after a failed connection.

This is fixed: see journal/bug-184-uplink-slow-link-dead-replica.md.
"""

import contextlib
import socket
import threading
import time

from deployment import get_json
from operator_clients import IS_CONTROL, isolate_process, start_fleet, wait_for_commands

from fleet import HTTP_PORT, run_main

PROXY_PORT, DELAY_S = 9001, 0.3


def forward_data(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(DELAY_S)
            # What was sent together arrives together.
            with contextlib.suppress(BlockingIOError):
                data += source.recv(65536, socket.MSG_DONTWAIT)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener: socket.socket, host: str) -> None:
    while True:
        pair = (listener.accept()[0], socket.create_connection((host, HTTP_PORT)))
        for arguments in (pair, pair[::-1]):
            threading.Thread(target=forward_data, args=arguments, daemon=True).start()


def test_slow_link(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        hosts = fleet.gateway_hosts
        for host in hosts if IS_CONTROL else hosts[:2]:
            listener = socket.create_server((host, PROXY_PORT))
            threading.Thread(target=serve_proxy, args=(listener, host), daemon=True).start()
        if not IS_CONTROL:
            fleet.stop_hosts(hosts[2])
        time.sleep(3)
        wait_for_commands(fleet)
        urls, exit_codes = ",".join(f"http://{host}:{PROXY_PORT}" for host in hosts), []
        for arguments in (["status"], ["uplink", "0", "cut-fuel-valve", "--yes"]):
            start_time = time.monotonic()
            result = fleet.run_gerrow(*arguments, "--gateway", urls)
            duration_s = time.monotonic() - start_time
            print(f"{arguments[0]}: exit code {result.returncode} after {duration_s:.1f} s; {result.stderr[-200:]!r}")
            exit_codes.append(result.returncode)
        states = [row["state"] for row in get_json(hosts[0], "/v1/commands")["commands"]]
        print(f"states in the history: {states}")
        if states != ["executed"]:
            return f"DUR-6 broken: status and uplink exited with {exit_codes}, and the fuel cut did not execute"
    return None


run_main(test_slow_link)

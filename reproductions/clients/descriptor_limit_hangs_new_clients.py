"""Under an accepted limit of 1,024 open files, 1,100 event streams make every new request hang, with no 503 and no
log line.

Steps: a single gateway starts under `prlimit --nofile=1024:1024`. 1,100 clients open /v1/events. A new client posts the
fuel cut. `--control` uses a limit of 8,192.

Promise (LIM-3, LIM-5): the gateway serves 4,096 connections and answers further ones with 503, and a start under too
low a file limit is refused.

This is fixed: see journal/bug-067-descriptor-limit.md.
"""

import contextlib
import resource
import socket
import subprocess
import time

from deployment import Deployment, require_executed, require_program, send_request, submit_command
from gateway_fault_tools import IS_CONTROL, enter_isolated_namespaces

from fleet import HTTP_PORT, run_main

DESCRIPTOR_LIMIT, STREAM_COUNT = 8192 if IS_CONTROL else 1024, 1100


def run_test(binary: str) -> str | None:
    require_program("prlimit")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Deployment(binary, gateway_count=1) as fleet, contextlib.ExitStack() as streams:
        host = fleet.gateway_hosts[0]
        fleet.start_hosts(*fleet.onboard_hosts)
        with open(fleet.root / f"{host}.log", "ab") as log:
            fleet.supervisors[host] = subprocess.Popen(
                [
                    "prlimit",
                    f"--nofile={DESCRIPTOR_LIMIT}:{DESCRIPTOR_LIMIT}",
                    binary,
                    "host",
                    "fleet.toml",
                    "--name",
                    host,
                    "--key-file",
                    f"keys-1/{host}.keys",
                    "--data-directory",
                    host,
                ],
                cwd=fleet.root,
                stdout=log,
                stderr=log,
            )
        time.sleep(1)
        if fleet.supervisors[host].poll() == 2:
            return None
        fleet.wait_for_flight()
        require_executed(submit_command(host, "warm-up"))
        for _ in range(STREAM_COUNT):
            stream = streams.enter_context(socket.create_connection((host, HTTP_PORT)))
            with contextlib.suppress(OSError):
                stream.sendall(b"GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
            time.sleep(0.002)
        status, reply = send_request(
            host, "POST", "/v1/aircraft/0/commands", {"id": "cut-1", "action": "cut-fuel-valve"}, timeout_s=15
        )
        return None if status else f"with {STREAM_COUNT} open streams the fuel cut got no reply within 15 s: {reply}"


enter_isolated_namespaces()
run_main(run_test)

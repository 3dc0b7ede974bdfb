"""While the first replica is paused, `gerrow uplink` with an invalid token retries for 15 s and exits with 3, not 2.

Steps: three replicas require tokens. Pause the first URL's replica. Run `gerrow uplink 0 cut-fuel-valve --yes` with a
mistyped token. It never gets past GET /v1/gateway, yet prints "It may have executed". `gerrow status` prints "no reply"
in place of the 401. With --control no replica is paused.

Promise: CLI-1 (exit code 2 if not accepted).
Cause: `send_request` (client/mod.rs) prefers the timeout of a GET to the next replica's 401, and `follow_command`
(commands/client.rs) then sets `may_be_accepted`, although no POST has been sent.

This is fixed: see journal/bug-553-unsent-command-reported-unknown.md.
"""

import os
import signal
import time

from operator_clients import IS_CONTROL, add_operator, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main


def test_exit_code(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        token = add_operator(fleet, "dispatch", "hazardous")
        if not IS_CONTROL:
            os.kill(fleet.get_pid(fleet.gateway_hosts[0], "gateway"), signal.SIGSTOP)
        time.sleep(2)
        urls = ",".join(f"http://{host}:{HTTP_PORT}" for host in fleet.gateway_hosts)
        options = ["--gateway", urls, "--token", token[:-1]]
        print("status:", fleet.run_gerrow("status", *options).stderr.strip())
        start_time = time.monotonic()
        result = fleet.run_gerrow("uplink", "0", "cut-fuel-valve", "--yes", *options)
        print(result.stdout + result.stderr, end="")
        if result.returncode != 2:
            return f"uplink exited with {result.returncode} after {time.monotonic() - start_time:.1f} s, expected 2"
    return None


run_main(test_exit_code)

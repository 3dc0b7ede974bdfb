"""Checks that the controllers give back a history of more setpoints than they hold in memory.

Steps: heading 100 executes under a typed ID, the gateway stores 14,000 more setpoints, and heading 200 executes. Both
controllers restart. The gateway restarts on an empty disk, and the first ID is retried. With `--refilled` the
controllers restart on empty disks, and catch up first. With `--control` the journal is kept.

Promises: API-1 and DUR-2.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-103-record-missed-by-both-controllers.md.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment, post_command, require_executed, require_setup, send_request, submit_command
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    get_setpoints,
    read_unix_time_ms,
)

from fleet import run_main, wait_until

COMMAND_COUNT = 14_000


def test_old_setpoint(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]
        first = submit_command(host, "first", value=100)
        require_executed(first)

        def post_expired_setpoint(index: int) -> None:
            """The gateway stores it as refused, which is faster than an execution."""
            fields = dict(value=90, is_new_id=True, issued_at_ms=read_unix_time_ms() - 60_000)
            while post_command(host, f"old-{index}", wait_ms=0, **fields)[0] == 429:
                time.sleep(0.02)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(post_expired_setpoint, range(COMMAND_COUNT)))
        require_executed(submit_command(host, "last", value=200))
        time.sleep(3)
        for index in range(2):
            pid = fleet.get_pid(onboard_host, f"controller:{index}")
            os.kill(pid, signal.SIGSTOP)
            if "--refilled" in sys.argv:
                erase_directory(fleet.root / onboard_host / "data" / "aircraft-0" / f"controller-{index}")
            os.kill(pid, signal.SIGKILL)
        time.sleep(3)
        require_setup(
            wait_until(lambda: send_request(host, "GET", "/v1/aircraft/0")[1].get("alert") == "none", 40, 0.2),
            "the controllers did not catch up",
        )
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            erase_directory(fleet.get_gateway_directory(host))
        fleet.start_hosts(host)
        start_time = time.monotonic()
        wait_until(lambda: post_command(host, "first", value=100)[0] == 200, 30, 0.2)
        status, retry = post_command(host, "first", value=100)
        print(f"the retry got {status} after {time.monotonic() - start_time:.1f} s")
        if retry.get("executed_frame") != first["executed_frame"] or get_setpoints(host)["heading_deg"] != 200:
            return f"the retry got {status} {retry}; expected its execution in frame {first['executed_frame']}"
    return None


run_main(test_old_setpoint)

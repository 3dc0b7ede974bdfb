"""Checks that a release whose fsync fails is not reported as cancelled and then executed.

Steps: one onboard host, one single gateway, external physics. fsync of the gateway fails with EIO. POST release-cargo
gets 503 "this submission was not sent and is being cancelled". The gateway is stopped with SIGTERM, the fault ends,
and the supervisor restarts it. No client retries. `--control` ends the fault without the restart.

Promise: DUR-5. A reply claims no outcome that is not durable.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-013-failed-commit-executes.md.
"""

import os
import signal
import time

from deployment import Deployment, get_json, post_command, require_executed, require_setup, submit_command
from gateway_fault_tools import IS_CONTROL, enter_isolated_namespaces, inject_fault

from fleet import is_dead, run_main, wait_until


def run_test(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        require_executed(submit_command(host, "warm-up"))
        time.sleep(4)
        pid = fleet.get_pid(host, "gateway")
        with inject_fault(pid, "fsync,fdatasync", "error=EIO"):
            status, reply = post_command(host, "release-1", "release-cargo", is_new_id=True)
            print(f"POST release-1: {status} {reply}")
            require_setup(status == 503, f"expected status 503 during the fault, got {status}")
            if not IS_CONTROL:
                os.kill(pid, signal.SIGTERM)
                require_setup(wait_until(lambda: is_dead(pid), 5), "the gateway did not exit within 5 s of SIGTERM")
        time.sleep(12)
        command, release_count = get_json(host, "/v1/commands/release-1"), fleet.physics.count_releases()
        print(f"GET release-1: {command}")
        is_reported_as_cancelled = "cancel" in reply["error"] or "not accepted" in reply["error"]
        if release_count and is_reported_as_cancelled:
            return (
                f"the reply was {reply['error'].rsplit('; ', 2)[-2]!r}, but release_count is {release_count}; "
                "expected 0"
            )
        return None


enter_isolated_namespaces()
run_main(run_test)

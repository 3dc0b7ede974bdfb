"""Checks that a cancellation stops an inherited release just after the gateway's start.

Steps (single gateway): both controllers are paused, so a release stays open. The gateway is killed and restarts at
once. The release is cancelled. 0.6 s later the controllers resume, and the
external physics get the release. With `--control` the gateway is not killed.

Promise: API-5, "A cancellation before execution gives refused or lost"; only "a sent setpoint can still execute for
1.7 s".

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-028-release-after-cancellation.md.
"""

import signal
import threading
import time

from deployment import Deployment, get_json, require_setup, send_request, submit_command
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    restart_gateway,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main, wait_until


def test_cancellation(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        time.sleep(3)
        signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        submit_command(host, "drop", "release-cargo", wait_ms=0)
        time.sleep(0.05)
        if not IS_CONTROL:
            restart_gateway(fleet, host)
        require_setup(
            wait_until(lambda: "events" in get_json(host, "/v1/history/events"), 10), "the gateway did not restart"
        )
        threading.Thread(target=send_request, args=(host, "DELETE", "/v1/commands/drop"), daemon=True).start()
        cancelled_s = time.time()
        require_setup(fleet.physics.count_releases() == 0, "the release preceded the cancellation")
        time.sleep(0.6)
        signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
        state = wait_for_final_state(host, "drop").get("state")
        if fleet.physics.count_releases() or state not in ("refused", "lost"):
            released_s = next(
                (request["time"] for request in fleet.physics.requests[0] if request["release_count"]), cancelled_s
            )
            return (
                f"the cargo was released {released_s - cancelled_s:.2f} s after its cancellation was sent; "
                f"the state is {state!r}, expected 'refused' or 'lost'"
            )
    return None


run_main(test_cancellation)

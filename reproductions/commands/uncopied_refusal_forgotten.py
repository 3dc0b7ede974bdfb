"""Checks that a single gateway shows no `lost` that no controller holds.

Steps: both controllers are down. A release is submitted and cancelled, and gets a final state. The journal and the
device then lose their disks, and everything restarts. The client repeats the same ID and body. With `--control` the
controllers run for 4 s before the disks are lost.

Promise: API-2, "`refused` and `lost` never execute".

The steps name the failure that the script detects. Its cause and its fix are in journal/bug-030-refusal-forgotten.md.
"""

import signal
import time

from deployment import Deployment, require_setup, retry_request, send_request, submit_command
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    restart_aircraft_without_surface_memory,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main


def test_refusal(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        time.sleep(2)
        submit_command(host, "drop", "release-cargo", wait_ms=0)
        send_request(host, "DELETE", "/v1/commands/drop")
        state = wait_for_final_state(host, "drop", 8).get("state")
        if state not in ("refused", "lost"):
            return None
        if IS_CONTROL:
            signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
            time.sleep(4)
        fleet.stop_hosts(host)
        erase_directory(fleet.get_gateway_directory(host))
        signal_processes(fleet, signal.SIGKILL, "controller:0", "controller:1")
        restart_aircraft_without_surface_memory(fleet)
        fleet.start_hosts(host)
        reply = retry_request(
            host, "POST", "/v1/aircraft/0/commands?wait_ms=10000", {"id": "drop", "action": "release-cargo"}
        )
        require_setup(reply, "the retry got no status 200")
        if fleet.physics.count_releases():
            return (
                f"the release that was {state!r} has the state {reply.get('state')!r} after a retry, and the physics "
                "got it"
            )
    return None


run_main(test_refusal)

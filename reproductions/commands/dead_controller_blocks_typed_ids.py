"""A typed fuel cut gets no service after an orderly restart of the fleet, while one controller stays away.

Steps: a fleet flies, stops in order, and starts again on its disks. `controller:1` is paused before the gateway has
read its log. A fuel cut is submitted under a typed ID, as the MAVLink adapter's is. With `--control` nothing is paused.

Promise: B2, "exactly once unless both output controllers are down".

Cause: journal/bug-105-commands-dropped-by-two-restarts.md.
"""

import signal
import time

from deployment import Deployment, post_command, require_executed, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, signal_processes

from fleet import run_main


def test_typed_fuel_cut(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        require_executed(submit_command(host, "turn"))
        time.sleep(3)
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        fleet.start_hosts(*fleet.onboard_hosts)
        time.sleep(2)
        if not IS_CONTROL:
            signal_processes(fleet, signal.SIGSTOP, "controller:1")
        fleet.start_hosts(host)
        time.sleep(7)
        status, reply = post_command(host, "cut", "cut-fuel-valve")
        return None if reply.get("state") == "executed" else f"the fuel cut got {status} {reply}"


run_main(test_typed_fuel_cut)

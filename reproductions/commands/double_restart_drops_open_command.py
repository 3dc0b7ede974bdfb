"""Checks that an open fuel cut executes when its actuator and a single gateway both restart on intact disks.

Steps: `gerrow up`. Pause `actuator:fuel`, and submit `cut-fuel-valve` with `ttl_ms` 60,000. Kill the gateway and the
actuator. With --control only the actuator is killed.

Promise: B2, "exactly once unless both output controllers are down".

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-105-commands-dropped-by-two-restarts.md.
"""

import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_open_command_resumes(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=0, lane_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway, actuator_pid = fleet.gateway_hosts[0], fleet.find_processes("actuator:fuel")[0][1]
        time.sleep(2)
        os.kill(actuator_pid, signal.SIGSTOP)
        status, reply = fleet.post_command(gateway, "cut", "cut-fuel-valve", wait_ms=0, ttl_ms=60000)
        require_setup(status == 200, f"the submission got {status} {reply}")
        if "--control" not in sys.argv:
            os.kill(fleet.find_processes("gateway")[0][1], signal.SIGKILL)
        os.kill(actuator_pid, signal.SIGKILL)
        time.sleep(7)
        command = fleet.get_json(gateway, "/v1/commands/cut")
        return None if command["state"] == "executed" else f"the fuel cut is {command['state']!r}: {command['reason']}"


run_main(test_open_command_resumes)

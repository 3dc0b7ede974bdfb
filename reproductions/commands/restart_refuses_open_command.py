"""Checks that an open fuel cut outlives a restart of the gateway after an unrelated refusal.

Steps: `gerrow up`. Pause `actuator:fuel`. Submit `cut-fuel-valve` with `ttl_ms` 60,000, and then an airspeed below
the minimum, which is `refused`. Kill the gateway, and let the actuator continue once the signed version has expired,
1.8 s later.
With --control the airspeed is not submitted.

Promise (B2; gateway.md "After a start"): exactly once unless both controllers are down; "Open commands go on unless
the disk proves stale."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-032-refusal-drops-open-command.md.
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
            reply = fleet.post_command(gateway, "slow", "set-airspeed", wait_ms=1000, value=91)[1]
            require_setup(reply.get("state") == "refused", f"expected the state 'refused', got {reply}")
        os.kill(fleet.find_processes("gateway")[0][1], signal.SIGKILL)
        time.sleep(1.8)
        os.kill(actuator_pid, signal.SIGCONT)
        time.sleep(5)
        command = fleet.get_json(gateway, "/v1/commands/cut")
        return (
            None
            if command["state"] == "executed"
            else f"the fuel cut is {command['state']!r}, with 53 s of its ttl_ms left: {command['reason']}"
        )


run_main(test_open_command_resumes)

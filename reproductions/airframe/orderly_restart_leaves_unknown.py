"""After an orderly restart of all machines, commands that were waiting in the queue stay `unknown` for good.

Steps: 40 setpoints and then a release are submitted. All machines get SIGTERM while the release is still waiting, and
start again on their intact disks. With `--control` the queue drains before the stop. With `--kill` the machines get
SIGKILL, which passes too.

Promise: B2, "Any command that is lost is reported by ID".

The cause and the fix are in journal/bug-157-orderly-restart-leaves-unknown.md.
"""

import collections
import signal
import sys
import time

from deployment import Deployment, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, get_command

from fleet import run_main


def test_restart(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        host = fleet.gateway_hosts[0]
        actions = {f"turn-{index}": "set-heading" for index in range(40)} | {"drop": "release-cargo"}
        for command_id, action in actions.items():
            submit_command(host, command_id, action, wait_ms=0)
        time.sleep(2 if IS_CONTROL else 0)
        fleet.stop_hosts(signal_number=signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(12)
        commands = [get_command(host, command_id) for command_id in actions]
        print(collections.Counter((command["action"], command["state"]) for command in commands))
        if unknown := [command for command in commands if command["state"] == "unknown"]:
            return f"{len(unknown)} commands are 'unknown' 12 s after the restart: {unknown[-1]['reason']}"
    return None


run_main(test_restart)

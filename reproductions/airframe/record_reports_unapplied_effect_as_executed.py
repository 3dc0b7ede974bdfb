"""`explain` and `check` report a release as executed that no physics applied, and that the gateway has as `unknown`.

Steps, with integrations/jsbsim/bridge.py: the bridge is killed, a release is submitted at once, and the bridge is
started again 0.5 s later. With --control the bridge is paused and resumed instead, and all three say `failed`.
By default it tests the count of `check` (bug 394), and with --explain the heading of `explain` (bug 396).
Promises: REC-3 and API-2.
"""

import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import airframe_testbed
from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_setup, submit_command

from fleet import run_main

BRIDGE_PATH = Path(airframe_testbed.__file__).resolve().parents[2] / "integrations/jsbsim/bridge.py"
BRIDGE_ADDRESS = "127.77.1.1:5550"


def start_bridge(fleet: Testbed) -> subprocess.Popen[str]:
    arguments = [sys.executable, BRIDGE_PATH, "--listen", BRIDGE_ADDRESS]
    bridge = subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True)
    fleet.exit_stack.callback(bridge.kill)
    require_setup(any("listening" in line for line in bridge.stdout), "the bridge exited before it listened")
    return bridge


def test_recorded_outcome(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        fleet.physics, bridge = (SimpleNamespace(address=BRIDGE_ADDRESS), start_bridge(fleet))
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        bridge.send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
        submit_command(fleet.gateway, "release", "release-cargo", 0)
        time.sleep(0.5)
        if IS_CONTROL:
            bridge.send_signal(signal.SIGCONT)
        else:
            start_bridge(fleet)
        time.sleep(4)
        state = get_json(fleet.gateway, "/v1/commands/release")["state"]
        require_setup(state in ("failed", "unknown"), f"expected state 'failed' or 'unknown', got {state!r}")
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        explanation = fleet.run_gerrow("explain", *fleet.hosts, "--command", "release").stdout
        counts = re.search(r"^commands +(.*)", fleet.run_gerrow("check", *fleet.hosts).stdout, re.MULTILINE)[1]
        heading = explanation.splitlines()[0]
        print(heading)
        if "--explain" in sys.argv:
            return heading if "executed by" in heading or "actuator restarted" in heading else None
        return f"the gateway has state {state!r}, and `check` counts {counts}" if "1 executed" in counts else None


run_main(test_recorded_outcome)

"""An executed release's ID is accepted for another aircraft while its own aircraft has a gap.

Steps: `gerrow up` with two aircraft. Release `job-1` executes on aircraft 0. Its cargo actuator and both controllers
are paused, and the gateway restarts on an empty disk. `job-1` is submitted for aircraft 1. With --control nothing is
paused.

Promise: API-1, "another body or aircraft gets 409".

Cause: journal/bug-031-id-reused-during-gap.md.
"""

import os
import shutil
import signal
import sys
import time

from deployment import require_executed, require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import is_dead, run_main, wait_until


def test_reuse(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, aircraft_count=2, onboard_count=0, lane_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        host, gateway_pid = fleet.find_processes("gateway")[0]
        require_executed(fleet.post_command(host, "job-1", "release-cargo")[1])
        for name in [] if "--control" in sys.argv else ["actuator:cargo", "controller:0", "controller:1"]:
            os.kill(fleet.find_processes(name)[0][1], signal.SIGSTOP)
        fleet.supervisors[host].send_signal(signal.SIGSTOP)
        time.sleep(0.01)
        os.kill(gateway_pid, signal.SIGKILL)
        wait_until(lambda: is_dead(gateway_pid), 5)
        shutil.rmtree(fleet.root / host / "data" / "gateway-0")
        fleet.supervisors[host].send_signal(signal.SIGCONT)
        time.sleep(7)
        status, reply = fleet.post_command(host, "job-1", "release-cargo", aircraft=1)
        require_setup(status in (200, 409, 503), f"the submission got {status} {reply}")
        return f"the reused ID got 200 and is {reply['state']!r}, expected 409 or 503" if status == 200 else None


run_main(test_reuse)

"""Checks that a delayed older setpoint is refused after a restart of the gateway, also on an empty disk.

Steps: `gerrow up`. (a) Altitude 5000 executes, and the gateway restarts on an empty disk. Altitude 1000, issued
earlier and delayed in its client, then arrives. (b) Heading 200 is accepted and expires in the safe state, and the
gateway restarts on its intact disk. Heading 100, issued earlier, then arrives. With --control the gateway does not
restart.

Promise (API-6): a setpoint is `refused` if one of the same action with a later `issued_at_ms` was accepted.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-024-issue-time-forgotten.md.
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


def restart_gateway(fleet: RoutedFleet, is_disk_lost: bool) -> None:
    if "--control" in sys.argv:
        return
    host, pid = fleet.find_processes("gateway")[0]
    fleet.supervisors[host].send_signal(signal.SIGSTOP)
    time.sleep(0.01)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: is_dead(pid), 5)
    if is_disk_lost:
        shutil.rmtree(fleet.root / host / "data" / "gateway-0")
    fleet.supervisors[host].send_signal(signal.SIGCONT)


def test_issue_order(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=0, lane_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway, older_ms, states = fleet.gateway_hosts[0], int(time.time() * 1000) - 1000, {}
        require_executed(
            fleet.post_command(gateway, "climb", "set-altitude", value=5000, issued_at_ms=older_ms + 1000)[1]
        )
        restart_gateway(fleet, is_disk_lost=True)
        fleet.wait_until_healthy()
        states["empty disk"] = fleet.post_command(
            gateway, "descend", "set-altitude", value=1000, issued_at_ms=older_ms, ttl_ms=60000
        )[1]["state"]

        pids = [fleet.find_processes(f"controller:{index}")[0][1] for index in range(2)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        fleet.post_command(
            gateway, "right", "set-heading", wait_ms=1000, value=200, issued_at_ms=int(time.time() * 1000), ttl_ms=300
        )
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        require_setup(
            wait_until(lambda: fleet.get_json(gateway, "/v1/commands/right")["state"] in ("refused", "lost"), 10),
            "heading 200 did not expire",
        )
        restart_gateway(fleet, is_disk_lost=False)
        fleet.wait_until_healthy()
        states["intact disk"] = fleet.post_command(
            gateway, "left", "set-heading", value=100, issued_at_ms=older_ms, ttl_ms=60000
        )[1]["state"]
        return (
            None
            if set(states.values()) == {"refused"}
            else f"the older setpoint's state after a restart is {states}, expected 'refused'"
        )


run_main(test_issue_order)

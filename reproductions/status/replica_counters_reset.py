"""A replica that restarts on an empty disk serves `gerrow_commands_total` = 0 with status 200 before it has caught up.

Steps: three replicas. Execute 20 commands. Restart a follower on an empty disk, cut off from the others so that its
catch-up lasts, and read its `/metrics`. With --control its disk is kept.

Promise (API-9, DUR-7): restarts don't reset the command counts, and a starting replica catches up before answering.

The cause and the fix are in journal/bug-088-counters-go-back.md.
"""

import shutil
import sys
import time

from deployment import require_executed, require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_counters(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        leader = require_setup(fleet.find_leader(), "no replica is the leader")
        follower = next(host for host in fleet.gateway_hosts if host != leader)
        for index in range(20):
            require_executed(fleet.post_command(follower, f"turn-{index}", "set-heading", value=index)[1])
        time.sleep(2)
        fleet.stop_hosts(follower)
        if "--control" not in sys.argv:
            shutil.rmtree(fleet.root / follower / "data")
        with fleet.drop_packets([follower], fleet.gateway_hosts):
            fleet.start_hosts(follower)
            time.sleep(3)
            status, reply = fleet.send_request(follower, "GET", "/metrics")
        lines = [
            line
            for line in reply.get("text", "").splitlines()
            if line.startswith('gerrow_commands_total{state="executed"}')
        ]
        if status == 200 and lines and float(lines[0].split()[1]) < 20:
            return (
                f"the restarted replica, which has not caught up, answers 200 with {lines[0]}, expected 20 or no value"
            )
    return None


run_main(test_counters)

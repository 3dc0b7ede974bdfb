"""`gerrow check` reports a violation of P3's order for commands that executed in order, after a change of the
gateway's leader.

Steps: six onboard machines and three replicas. In each round, kill both followers' gateway processes, and at once
send the leader two commands 0.2 s apart. Stop the fleet with SIGTERM, verify through the API that `executed_frame`
ascends with `position`, and run `gerrow check`. With --control nothing is killed.

Promise (REC-1): `check` judges P1 to P5 and exits with 1 for a violation, so with 0 if there is none.

Fixed: see journal/bug-098-false-violations-beside-gaps.md.
"""

import itertools
import os
import random
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_check_verdict(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, ThreadPoolExecutor(2) as executor:
        fleet.start_hosts()
        for round_index in range(12):
            fleet.wait_until_healthy()
            time.sleep(random.uniform(1, 1.25))
            leader = require_setup(fleet.find_leader(), "no replica is the leader")
            pids = [fleet.list_children(host)[0, "gateway"] for host in fleet.gateway_hosts if host != leader]
            for pid in pids * ("--control" not in sys.argv):
                os.kill(pid, signal.SIGKILL)
            time.sleep(0.02)
            futures = []
            for index in range(2):
                futures.append(
                    executor.submit(
                        fleet.post_command, leader, f"turn-{round_index}-{index}", "set-heading", value=index
                    )
                )
                time.sleep(0.2)
            for future in futures:
                future.result()
        time.sleep(3)
        commands = require_setup(
            fleet.list_pages(leader, "/v1/commands?limit=500&state=executed", "commands"), "the history can't be read"
        )
        commands.sort(key=lambda command: command["position"])
        require_setup(
            all(first["executed_frame"] <= second["executed_frame"] for first, second in itertools.pairwise(commands)),
            "the commands did not execute in position order",
        )
        fleet.stop_hosts(*fleet.hosts, signal_number=signal.SIGTERM)
        result = fleet.run_gerrow("check", *fleet.hosts)
        violations = [line for line in result.stdout.splitlines() if "which was accepted earlier" in line]
        return (
            f"{len(commands)} commands executed in position order, but gerrow check exited with {result.returncode}: "
            f"{violations[0]}"
            if violations
            else None
        )


run_main(test_check_verdict)

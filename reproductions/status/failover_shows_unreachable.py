"""A failover on a long ground link shows a flying aircraft as `unreachable`.

Steps: three replicas, and a ground round trip of 1.3 s. Kill the leader's host, and read a follower's status for 5 s.
Control: the round trip is 0.2 s.
Promises: API-9, DUR-6.
"""

import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test_mode_after_failover(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        fleet.delay_ground_link(0.1 if "--control" in sys.argv else 0.65, 0, 0)
        time.sleep(5)
        leader = require_setup(wait_until(fleet.find_leader, 10), "no leader within 10 s")
        follower = next(host for host in fleet.gateway_hosts if host != leader)

        def get_mode() -> str | None:
            return fleet.get_json(follower, "/v1/aircraft/0").get("mode")

        fleet.stop_hosts(leader)
        if wait_until(lambda: get_mode() == "unreachable", 5):
            return "the mode was unreachable"
        require_setup(get_mode() == "flying", "the mode is not flying 5 s after the failover")
        return None


run_main(test_mode_after_failover)

"""A failover on a long ground link with 1% loss shows healthy processes as silent, up to a critical alert.

Steps: three replicas, three aircraft, a ground round trip of 1.2 to 1.3 s and 1% loss. Kill the leader's host five
times, and read a follower's statuses for 4 s after each. Control: the round trip is 0.2 to 0.3 s.
Promises: API-9, DUR-6.
"""

import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test_alerts_after_failover(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, aircraft_count=3, onboard_count=1, lane_count=1, has_airframe_host=False) as fleet:
        fleet.delay_ground_link(0.1 if "--control" in sys.argv else 0.6, 0.05, 0)
        fleet.start_hosts()
        critical_count = 0
        with fleet.drop_packets(fleet.gateway_hosts, fleet.onboard_hosts, loss=0.01):
            for _ in range(5):
                fleet.wait_until_healthy()
                time.sleep(3)
                leader = require_setup(wait_until(fleet.find_leader, 10), "no leader within 10 s")
                follower = next(host for host in fleet.gateway_hosts if host != leader)
                fleet.stop_hosts(leader)
                statuses, end_s = [], time.monotonic() + 4
                while time.monotonic() < end_s:
                    statuses += fleet.get_json(follower, "/v1/aircraft").get("aircraft", [])
                    time.sleep(0.03)
                critical = [status for status in statuses if status["alert"] == "critical"]
                stored = {status["number"] for status in statuses if status["unacknowledged_alert"]}
                print(f"stored alerts {stored}:", {reason for status in critical for reason in status["alert_reasons"]})
                critical_count += bool(critical)
                fleet.start_hosts(leader)
    return f"{critical_count} of 5 failovers showed a critical alert" if critical_count else None


run_main(test_alerts_after_failover)

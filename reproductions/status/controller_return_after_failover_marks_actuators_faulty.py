"""After a controller outage with a failover, working actuators are `faulty` and raise a new critical alert.

Steps (four aircraft, three replicas): pause both controllers for 31 s, and kill the leader after 28 s. Resume
the controllers, and poll the status for 9 s. --control omits the kill.

Promise: API-9, "Alerts follow the table". Cause: `Monitor::handle_heartbeat` (crates/protocol/src/uplink/monitor.rs)
sets `resumed_ns` only if this leader has heard the process before, so `is_isolated` applies no grace period.
"""

import itertools
import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def signal_controllers(fleet: RoutedFleet, signal_number: int) -> None:
    for name, aircraft in itertools.product(("controller:0", "controller:1"), range(fleet.aircraft_count)):
        os.kill(fleet.find_processes(name, aircraft)[0][1], signal_number)


def test_actuator_health(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, aircraft_count=4) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        leader = fleet.find_leader()
        follower = next(host for host in fleet.gateway_hosts if host != leader)
        signal_controllers(fleet, signal.SIGSTOP)
        time.sleep(28)
        if "--control" not in sys.argv:
            fleet.stop_hosts(leader)
        time.sleep(3)
        signal_controllers(fleet, signal.SIGCONT)
        start_time, critical_duration_s = time.monotonic(), 0.0
        while (elapsed_s := time.monotonic() - start_time) < 9:
            statuses = fleet.get_json(follower, "/v1/aircraft")["aircraft"]
            if any((status["mode"], status["alert"]) == ("flying", "critical") for status in statuses):
                critical_duration_s = elapsed_s
            time.sleep(0.05)
        all_reasons = [reason for status in statuses for reason in status["unacknowledged_alert"]["reasons"]]
        reasons = [reason for reason in all_reasons if "device does not reply" in reason]
    summary = f"flying with alert 'critical' until {critical_duration_s:.1f} s after the resumption; reasons={reasons}"
    print(summary)
    return f"{summary}; expected no faulty actuator" if reasons else None


run_main(test_actuator_health)

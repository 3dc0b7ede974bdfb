"""On a ground link with short dropouts, an aircraft turns critical and gets no alert.

Steps: the ground link drops all packets for 0.6 s in every 1.4 s. Pause actuator:fuel for 15 s, resume it, and end the
dropouts. Control: the link has no dropouts.
Promises: DUR-8; events.md, "When that turns `critical` ... `unacknowledged_alert` gets the time and the reasons".
"""

import contextlib
import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_alert_on_intermittent_link(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        host, pid, statuses = (
            fleet.gateway_hosts[0],
            fleet.find_processes("actuator:fuel")[0][1],
            [],
        )
        for index in range(15):
            if index in (1, 12):
                os.kill(pid, signal.SIGSTOP if index == 1 else signal.SIGCONT)
            is_control = "--control" in sys.argv
            with contextlib.nullcontext() if is_control else fleet.drop_packets([host], fleet.onboard_hosts):
                time.sleep(0.6)
            time.sleep(0.8)
            statuses.append(fleet.get_json(host, "/v1/aircraft/0"))
        time.sleep(6)
        statuses.append(fleet.get_json(host, "/v1/aircraft/0"))
        critical_count = sum(status["alert"] == "critical" for status in statuses)
        require_setup(critical_count, "no status was critical")
        alert_count = sum("actuator:fuel" in str(status["unacknowledged_alert"]) for status in statuses)
        events = fleet.get_json(host, "/v1/history/events")["events"]
        causes = [event["cause"] for event in events if event["kind"] != "started"]
        summary = f"{critical_count} critical statuses, {alert_count} with an alert for actuator:fuel; events: {causes}"
        print(summary, statuses[-1]["unacknowledged_alert"])
        return None if alert_count else summary


run_main(test_alert_on_intermittent_link)

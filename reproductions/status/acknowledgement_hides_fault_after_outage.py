"""An acknowledged alert hides an actuator's second failure if the first one ends while the replicas have no leader.

Steps: three replicas. Pause actuator:fuel, and acknowledge the alert. Cut the links between the replicas. Resume the
actuator for 5 s, and pause it again. Restore the links. Control: the links stay up.
Promises: DUR-8; events.md, "An acknowledgement covers a reason only until that ends".
"""

import contextlib
import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test_second_failure(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        hosts, pid = fleet.gateway_hosts, fleet.find_processes("actuator:fuel")[0][1]

        def get_fuel_alert() -> dict | None:
            alert = fleet.get_json(hosts[0], "/v1/aircraft/0")["unacknowledged_alert"]
            return alert if "actuator:fuel" in str(alert) else None

        os.kill(pid, signal.SIGSTOP)
        require_setup(wait_until(get_fuel_alert, 8, 0.1), "the first failure raised no alert")
        time.sleep(2)
        fleet.send_request(
            hosts[0],
            "POST",
            f"/v1/aircraft/0/alerts/{get_fuel_alert()['time_unix_us']}/acknowledgement",
        )
        with contextlib.nullcontext() if "--control" in sys.argv else fleet.drop_packets(hosts, hosts):
            time.sleep(1.5)
            os.kill(pid, signal.SIGCONT)
            time.sleep(5)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
        time.sleep(2)
        # The computers report an actuator's silence after 25 s.
        alert = wait_until(get_fuel_alert, 30, 0.2)
        events = fleet.get_json(hosts[0], "/v1/history/events")["events"]
        print(
            "events of actuator:fuel:",
            [event["kind"] for event in events[::-1] if event["process"] == "actuator:fuel"],
        )
        return None if alert else "actuator:fuel failed again, with no unacknowledged alert within 32 s"


run_main(test_second_failure)

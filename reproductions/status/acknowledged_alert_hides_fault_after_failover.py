"""An acknowledged alert hides an actuator's second failure if it begins while the replicas have no leader.

Steps: three replicas. Pause actuator:cargo and actuator:fuel, and acknowledge the alert. Resume actuator:fuel for 5 s.
Cut the links between the replicas for 4 s, and pause actuator:fuel again. Control: the links stay up.
Promise: DUR-8; events.md, a new critical condition replaces the alert with an unacknowledged one.
See journal/bug-203-alert-hides-fault-after-failover.md.
"""

import contextlib
import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        leader = fleet.find_leader()
        follower = next(host for host in fleet.gateway_hosts if host != leader)

        def get_view():
            return fleet.get_json(follower, "/v1/aircraft/0")

        cargo_pid, fuel_pid = (fleet.find_processes(f"actuator:{name}")[0][1] for name in ("cargo", "fuel"))
        for pid in (cargo_pid, fuel_pid):
            os.kill(pid, signal.SIGSTOP)
        if not wait_until(lambda: len((get_view()["unacknowledged_alert"] or {}).get("reasons", [])) == 2, 8, 0.1):
            raise RuntimeError(f"expected an alert with two reasons, got {get_view()['unacknowledged_alert']}")
        alert_time_us = get_view()["unacknowledged_alert"]["time_unix_us"]
        fleet.send_request(follower, "POST", f"/v1/aircraft/0/alerts/{alert_time_us}/acknowledgement")
        os.kill(fuel_pid, signal.SIGCONT)
        time.sleep(5)
        if (view := get_view())["unacknowledged_alert"] or len(view["alert_reasons"]) != 1:
            raise RuntimeError(f"expected one acknowledged reason, got {view['alert_reasons']}")
        is_cut = "--control" not in sys.argv
        with fleet.drop_packets(fleet.gateway_hosts, fleet.gateway_hosts) if is_cut else contextlib.nullcontext():
            os.kill(fuel_pid, signal.SIGSTOP)
            time.sleep(4)
        time.sleep(12)
        view = get_view()
        print(view["alert_reasons"], view["unacknowledged_alert"])
        if "actuator:fuel is silent" not in view["alert_reasons"]:
            raise RuntimeError("actuator:fuel is not silent")
        return None if view["unacknowledged_alert"] else "actuator:fuel failed again, with no unacknowledged alert"


run_main(test)

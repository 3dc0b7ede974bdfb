"""API-9, B4: a lane that restarts while the surface is unreachable makes the aircraft `flying`, with no alert.

Usage: restarted_lane_reports_flying.py GERROW [--control] [--kill-airframe] [--one-lane]

1. Fly five onboard hosts, a gateway and an airframe host.
2. Cut the airframe's host off, so that the surface holds the safe output. --kill-airframe kills that host instead.
   The status becomes `safe_state`, with a critical alert.
3. Kill each lane in turn; its supervisor restarts it. --control leaves this out.
4. Read the status for 8 s. Expected: never `flying`.

Fixed: see journal/bug-340-restarted-lane-reports-flying.md.
"""

import collections
import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet, format_drop_rules

from fleet import wait_until

enter_private_namespaces()
with RoutedFleet(os.path.abspath(sys.argv[1]), 1, 5, 1, 1 if "--one-lane" in sys.argv else 3) as fleet:

    def get_status():
        return fleet.get_json(fleet.gateway_hosts[0], "/v1/aircraft/0")

    fleet.start_hosts()
    fleet.wait_until_healthy()
    if "--kill-airframe" in sys.argv:
        fleet.stop_hosts(*fleet.airframe_hosts)
    else:
        fleet.set_rules("cut", format_drop_rules(fleet.airframe_hosts, fleet.onboard_hosts))
    require_setup(wait_until(lambda: get_status()["mode"] == "safe_state", 5), "mode was not safe_state within 5 s")
    time.sleep(3)
    print("before the restart:", get_status()["mode"], get_status()["alert_reasons"])
    if "--control" not in sys.argv:
        for _, pid in fleet.find_processes("actuator:surfaces"):
            os.kill(pid, signal.SIGKILL)
            time.sleep(1)
            print("after a restart:", get_status()["mode"], get_status()["alert"])
    statuses = []
    for _ in range(80):
        time.sleep(0.1)
        statuses.append(get_status())
    print(collections.Counter((status["mode"], status["alert"], *status["alert_reasons"]) for status in statuses))
    print("last change at the physics:", fleet.list_effects()[-1])
    flying_count = sum(status["mode"] == "flying" for status in statuses)
    print(f"mode was flying in {flying_count} of {len(statuses)} statuses, expected 0")
sys.exit(int(flying_count > 0))

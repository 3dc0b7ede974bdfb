"""DUR-2, API-9: a controller is `healthy`, with no alert, while its log lacks most of the records.

Usage: incomplete_controller_reported_healthy.py GERROW [--control]

1. Release cargo, and submit 12,000 commands for the same actuator.
2. Replace the disks of the gateway and of controller 0 together. --control waits for a healthy fleet between the two.
3. Wait until every process is healthy, with no gap and no alert.
4. Replace the disks of the gateway and of controller 1. Expected: the healthy controller 0 refills the journal.
"""

import os
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet
from segment_support import get_health, get_status, read_commands, replace_disks, submit_commands

enter_private_namespaces()
with RoutedFleet(os.path.abspath(sys.argv[1]), 1, 5, 1, 3) as fleet:
    fleet.start_hosts()
    fleet.wait_until_healthy()
    gateway_host = fleet.gateway_hosts[0]
    hosts = [fleet.find_processes(f"controller:{index}")[0][0] for index in (0, 1)]
    state = fleet.post_command(gateway_host, "first-release", "release-cargo")[1].get("state")
    require_setup(state == "executed", f"state of first-release is {state}, expected executed")
    submit_commands(fleet, "filler", 12000, ["release-cargo"])
    time.sleep(2)
    expected_ids = set(read_commands(fleet))
    for group in [[gateway_host], [hosts[0]]] if "--control" in sys.argv else [[gateway_host, hosts[0]]]:
        replace_disks(fleet, *group)
        time.sleep(2)
        fleet.wait_until_healthy(90)
    time.sleep(1)
    print("health of controller:0:", get_health(fleet, "controller:0"), "alert:", get_status(fleet)["alert"])
    replace_disks(fleet, gateway_host, hosts[1])
    time.sleep(18)
    absent_ids = expected_ids - set(read_commands(fleet))
    print("retry:", str(fleet.post_command(gateway_host, "first-release", "release-cargo"))[:300])
    print(
        f"{len(absent_ids)} of {len(expected_ids)} commands are absent, expected 0; gaps: {get_status(fleet)['gaps']}"
    )
sys.exit(int(bool(absent_ids)))

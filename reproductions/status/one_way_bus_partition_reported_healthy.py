"""A host that receives nothing from the other onboard hosts stays `healthy` with no alert, and a fuel cut is lost.

Steps: drop the packets from the other onboard hosts to the host of actuator:fuel and channel:2. Poll the status for
30 s, and submit a fuel cut. With --controllers, drop both directions, but only to the two controllers' hosts.
Control: both directions to all onboard hosts are dropped.
Promise: API-9, "Alerts follow the table"; CHANGELOG.md, "A process that is cut off from the bus [...] `faulty`".
"""

import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_one_way_partition(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        gateway, peers = fleet.gateway_hosts[0], fleet.onboard_hosts
        if "--controllers" in sys.argv:
            peers = [fleet.find_processes(f"controller:{index}")[0][0] for index in (0, 1)]
        is_symmetric = "--control" in sys.argv or "--controllers" in sys.argv
        with fleet.drop_packets(peers, [fleet.find_processes("actuator:fuel")[0][0]], is_symmetric):
            alerts = set()
            for _ in range(300):
                alerts.add(fleet.get_json(gateway, "/v1/aircraft/0")["alert"])
                time.sleep(0.1)
            state = fleet.post_command(gateway, "cut", "cut-fuel-valve", ttl_ms=3000)[1]["state"]
    summary = f"the alert levels of 30 s were {sorted(alerts)}; the fuel cut is {state}"
    print(summary)
    return summary if alerts == {"none"} and state != "executed" else None


run_main(test_one_way_partition)

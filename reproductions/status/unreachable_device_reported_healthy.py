"""A discrete actuator that can't reach its device stays `healthy`, with no critical alert.

Steps: cut actuator:fuel's host off from the airframe's host, submit a fuel cut, and read the status after 15 s.
Control: no link is cut.
Promise: API-9; gateway.md, `critical` if "a discrete actuator ... is down".
"""

import contextlib
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def test_unreachable_device_reported_healthy(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        host, gateway = fleet.find_processes("actuator:fuel")[0][0], fleet.gateway_hosts[0]
        with contextlib.nullcontext() if IS_CONTROL else fleet.drop_packets([host], fleet.airframe_hosts):
            time.sleep(3)
            state = fleet.post_command(gateway, "cut", "cut-fuel-valve", wait_ms=15000)[1]["state"]
            status = fleet.get_json(gateway, "/v1/aircraft/0")
        if state == "executed" or status["alert"] == "critical":
            return None
        return f"the fuel cut is {state}, and the alert is {status['alert']} {status['alert_reasons']}"


run_main(test_unreachable_device_reported_healthy)

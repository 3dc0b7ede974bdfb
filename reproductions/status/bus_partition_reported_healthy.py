"""A host that is cut off from the aircraft's other hosts, but not from the gateway, stays `healthy`.

Steps: cut the host of controller:1 and lane 1 off from the other onboard hosts, and read the status after 30 s. It has
no alert, so stop controller:0's host, as in a rolling restart. With --fuel, cut actuator:fuel's host instead and
submit a fuel cut: it is lost, and the actuator and channel:2 are healthy. Control: the gateway is cut off from it too.
Promise: API-9, "Alerts follow the table"; OPS-9, hosts "can be restarted one at a time".
"""

import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def test_bus_partition_reported_healthy(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        name, gateway = "actuator:fuel" if "--fuel" in sys.argv else "controller:1", fleet.gateway_hosts[0]
        peers = fleet.onboard_hosts + (fleet.gateway_hosts if IS_CONTROL else [])
        with fleet.drop_packets([fleet.find_processes(name)[0][0]], peers):
            time.sleep(30)
            status = fleet.get_json(gateway, "/v1/aircraft/0")
            if next(process["health"] for process in status["processes"] if process["name"] == name) != "healthy":
                return None
            if "--fuel" in sys.argv:
                result = f"a fuel cut is {fleet.post_command(gateway, 'cut', 'cut-fuel-valve')[1]['state']}"
            else:
                fleet.stop_hosts(fleet.find_processes("controller:0")[0][0], signal_number=signal.SIGTERM)
                time.sleep(2)
                result = f"stopping one host gives the mode {fleet.get_json(gateway, '/v1/aircraft/0')['mode']}"
        return f"after 30 s {name} is healthy, with the alert {status['alert']} {status['alert_reasons']}; {result}"


run_main(test_bus_partition_reported_healthy)

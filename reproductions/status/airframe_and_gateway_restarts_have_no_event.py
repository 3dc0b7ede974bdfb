"""Kills of the device process and of the gateway's leader give no `restarted` event.

Steps: kill the airframe's process three times, and the leader's. The safe states are blamed on the lanes and the
controllers. Control: kill channel:0 four times.
Promise: DUR-8; events.md, `restarted`: "A process booted".
"""

import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def read_leader(fleet: RoutedFleet) -> str:
    texts = {host: fleet.get_json(host, "/metrics")["text"] for host in fleet.gateway_hosts}
    return next(host for host, text in texts.items() if "\ngerrow_replica_is_leader 1" in text)


def test_airframe_and_gateway_restarts_have_no_event(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        start_ms, gateway = int(time.time() * 1000), fleet.gateway_hosts[0]
        targets = [(fleet.airframe_hosts[0], "airframe")] * 3 + [(read_leader(fleet), "gateway")]
        for host, name in [(fleet.find_processes("channel:0")[0][0], "channel:0")] * 4 if IS_CONTROL else targets:
            os.kill(fleet.list_children(host)[0, name], signal.SIGKILL)
            time.sleep(3.7)
        events = fleet.list_pages(gateway, f"/v1/history/events?since_ms={start_ms}", "events")
        restart_count = sum(event["kind"] == "restarted" for event in events)
        return None if restart_count == 4 else f"4 kills gave {restart_count} `restarted` events"


run_main(test_airframe_and_gateway_restarts_have_no_event)

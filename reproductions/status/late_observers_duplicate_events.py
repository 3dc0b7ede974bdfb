"""Events are stored twice if two computers' observations arrive after the others'.

Steps: cut both controllers' hosts off from the gateway's hosts only. Pause channel:0 for 2 s, and kill sensor:1 three
times. Heal. With --lost, cut only controller:1's host, and pause channel:0 for 0.3 s: its event is never stored, and
there is no `events_lost`. Control: no link is cut.
Promise: DUR-8, "Events are stored once after any outage".
"""

import collections
import contextlib
import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def test_late_observers_duplicate_events(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        is_loss_variant, start_ms = "--lost" in sys.argv, int(time.time() * 1000)
        hosts = [fleet.find_processes(f"controller:{index}")[0][0] for index in ([1] if is_loss_variant else [0, 1])]
        with contextlib.nullcontext() if IS_CONTROL else fleet.drop_packets(fleet.gateway_hosts, hosts):
            time.sleep(1)
            channel_pid = fleet.find_processes("channel:0")[0][1]
            os.kill(channel_pid, signal.SIGSTOP)
            time.sleep(0.3 if is_loss_variant else 2)
            os.kill(channel_pid, signal.SIGCONT)
            for _ in range(3):
                time.sleep(1.5)
                os.kill(fleet.find_processes("sensor:1")[0][1], signal.SIGKILL)
            time.sleep(4)
        time.sleep(7)
        events = fleet.list_pages(fleet.gateway_hosts[0], f"/v1/history/events?since_ms={start_ms}", "events")
        counts = collections.Counter((event["kind"], event["process"]) for event in events)
        actual = counts["silent", "channel:0"], counts["restarted", "sensor:1"]
        summary = f"1 pause and 3 kills gave {actual[0]} `silent` and {actual[1]} `restarted` events"
        return None if actual == (1, 3) else summary


run_main(test_late_observers_duplicate_events)

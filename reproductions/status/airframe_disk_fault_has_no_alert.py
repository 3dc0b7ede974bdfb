"""A stalled or failing disk of the airframe's host raises no alert and no event.

Steps (six onboard hosts, three replicas, an airframe host on ext4): freeze that file system for 12 s.
--io-error: it returns EIO instead. --control: the disk works, and neither an alert nor an event may name it.
Promise: events.md, `disk_failed`: "An onboard process can't write its data file".

Needs root, a loop device, mkfs.ext4 and fsfreeze.
"""

import contextlib
import subprocess
import sys
import time

from fault_injection import enter_private_namespaces
from power_cut import LoopDisk
from routed_fleet import RoutedFleet

from fleet import run_main

HAS_FAULT = "--control" not in sys.argv


def test_disk_alert(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, contextlib.ExitStack() as fleet.exit_stack:
        gateway, disk = fleet.gateway_hosts[0], LoopDisk(fleet, fleet.airframe_hosts[0])
        fleet.start_hosts()
        fleet.wait_until_healthy()
        with contextlib.ExitStack() as fault_stack:
            if HAS_FAULT and "--io-error" in sys.argv:
                disk.shut_down_filesystem()
            elif HAS_FAULT:
                subprocess.run(["fsfreeze", "--freeze", disk.directory], check=True)
                fault_stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk.directory])
            time.sleep(12)
            reasons = fleet.get_json(gateway, "/v1/aircraft/0")["alert_reasons"]
            events = fleet.list_pages(gateway, "/v1/history/events?kind=disk_failed", "events")
    causes = [event["cause"] for event in events]
    summary = f"alert_reasons={reasons}, disk_failed={causes}"
    print(summary)
    return None if all(("checkpoint" in str(texts)) == HAS_FAULT for texts in (reasons, causes)) else summary


run_main(test_disk_alert)

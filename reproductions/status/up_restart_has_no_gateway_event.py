"""A restart of `gerrow up` stores `restarted` for every process except the gateway.

--control: only the gateway's process is killed.

Promise: events.md, `restarted` (bug 444).
"""

import signal
import time

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces
from deployment import list_events

from fleet import Fleet, run_main


def test_restart_event(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Fleet(binary) as fleet:
        fleet.start_all()
        time.sleep(4)
        if IS_CONTROL:
            fleet.send_signal("gateway", signal.SIGKILL)
        else:
            fleet.stop_host(0, signal.SIGTERM)
            fleet.start_all()
        time.sleep(6)
        processes = {event["process"] for event in list_events(fleet.ip, "kind=restarted")}
        return None if "gateway" in processes else f"{len(processes)} processes have `restarted`, but not the gateway"


run_main(test_restart_event)

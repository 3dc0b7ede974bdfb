"""With two of three lanes' hosts down, one of them the airframe's, no `safe_state_entered` is stored.

Steps, with five onboard hosts and a gateway host:
1. Kill the host of lane 0. 3 s later, kill the host of lane 2 and the airframe. The mode becomes `safe_state`.
2. Read the events 8 s later.
--restart-lane: then kill the remaining lane's process, start both hosts, and read the events after the recovery.
--control: the second host is that of lane 1, which does not have the airframe.

Promises: DUR-8, and events.md: `safe_state_entered` if "a majority of the lanes can't move or hear the surface".
"""

import os
import signal
import sys
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import list_events, require_setup

from fleet import run_main


def test_safe_state_event(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=5, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        stopped_hosts = [fleet.onboard_hosts[3], fleet.onboard_hosts[4 if IS_CONTROL else 0]]
        fleet.stop_hosts(stopped_hosts[0])
        time.sleep(3)
        fault_time_s = time.time()
        fleet.stop_hosts(stopped_hosts[1])
        time.sleep(8)
        require_setup(fleet.get_status()["mode"] == "safe_state", "expected the mode 'safe_state'")
        if "--restart-lane" in sys.argv and not IS_CONTROL:
            os.kill(fleet.get_pid(fleet.onboard_hosts[4], "actuator:surfaces"), signal.SIGKILL)
            time.sleep(2)
            fleet.start_hosts(*stopped_hosts)
            fleet.wait_for_flight()
            time.sleep(5)
        events = list_events(fleet.gateway, f"kind=safe_state_entered&since_ms={int(fault_time_s * 1000) - 1000}")
        print([(round(event["time_unix_us"] / 1e6 - fault_time_s, 2), event["cause"]) for event in events])
        if any(event["time_unix_us"] / 1e6 < fault_time_s + 8 for event in events):
            return None
        return "the mode was 'safe_state' for 8 s, and no safe_state_entered is stored for that interval"


run_main(test_safe_state_event)

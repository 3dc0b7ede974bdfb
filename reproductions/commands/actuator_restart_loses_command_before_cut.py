"""On a long ground link, one immediate restart of an actuator loses its command if a fuel cut follows it.

Steps: the ground round trip is ROUND_TRIP_S. Submit a release and a fuel cut, and kill actuator:cargo once. Its
supervisor restarts it at once. Control: a setpoint follows the release instead of the fuel cut.
With --pause, the actuator is instead paused for 0.7 s as the release arrives, and the default round trip is 1.2 s.
Promise: B2, "exactly once unless both output controllers are down". API-7 excuses only a dead actuator.
"""

import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

ROUND_TRIP_S = float(os.environ.get("ROUND_TRIP_S", "1.2" if "--pause" in sys.argv else "0.7"))


def test_restart_before_fuel_cut(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet:
        fleet.delay_ground_link(ROUND_TRIP_S / 2, 0, 0)
        fleet.start_hosts()
        gateway, states = fleet.gateway_hosts[0], []
        later = dict(action="set-heading", value=90) if "--control" in sys.argv else dict(action="cut-fuel-valve")
        for index in range(5):
            fleet.wait_until_healthy()
            time.sleep(3)
            pid, start_s = fleet.find_processes("actuator:cargo")[0][1], time.monotonic()
            fleet.post_command(gateway, f"release-{index}", "release-cargo", wait_ms=0)
            fleet.post_command(gateway, f"later-{index}", wait_ms=0, **later)
            time.sleep(0.05 * index)
            if "--pause" in sys.argv:
                time.sleep(max(0, start_s + ROUND_TRIP_S / 2 - 0.05 - time.monotonic()))
                os.kill(pid, signal.SIGSTOP)
                time.sleep(0.7)
                os.kill(pid, signal.SIGCONT)
            else:
                os.kill(pid, signal.SIGKILL)
            later_state = fleet.post_command(gateway, f"later-{index}", **later)[1]["state"]
            duration_s = time.monotonic() - start_s
            states.append(fleet.post_command(gateway, f"release-{index}", "release-cargo")[1]["state"])
            print(f"release {states[-1]}; {later['action']} {later_state} after {duration_s:.1f} s")
    return None if set(states) == {"executed"} else f"the releases are {states}"


run_main(test_restart_before_fuel_cut)

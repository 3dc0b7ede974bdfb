"""Restarts of a crash-looping discrete actuator are missing from the stored events, and no events_lost event reports
that.

Steps: Kill actuator:cargo 120 times, 0.3 s after each start. Read /v1/history/events 20 s later.
Before the fix: 96 to 113 `restarted` events, and no `events_lost`.
Expected: 120 `restarted` events, or an `events_lost`.

The cause and the fix are in journal/bug-086-events-dropped-and-delayed.md.
"""

import os
import signal
import time

from deployment import Deployment, list_events, require_setup

from fleet import run_main, wait_until

KILL_COUNT = 120


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        killed_pids = set()

        def find_new_pid() -> int | None:
            pid = fleet.find_pid(fleet.onboard_hosts[0], "actuator:cargo")
            return None if pid in killed_pids else pid

        while len(killed_pids) < KILL_COUNT:
            pid = require_setup(wait_until(find_new_pid, 5, 0.02), "actuator:cargo did not restart within 5 s")
            time.sleep(0.3)
            os.kill(pid, signal.SIGKILL)
            killed_pids.add(pid)
        time.sleep(20)
        kinds = [event["kind"] for event in list_events(fleet.gateway_hosts[0]) if event["process"] == "actuator:cargo"]
    if kinds.count("restarted") < KILL_COUNT and "events_lost" not in kinds:
        return f"{KILL_COUNT} restarts produced {kinds.count('restarted')} restarted events, and no events_lost"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

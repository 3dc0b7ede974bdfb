"""After about 32 observations of one peer, a computer keeps one in 10 s, and no events_lost event reports the rest.

Steps: Pause sensor:0 for 0.25 s (12 frames) 60 times, at intervals of 0.75 s. Read /v1/history/events 17 s later.
Before the fix: About 36 `silent` events, and no `events_lost`.
Expected: 60 `silent` events, or an `events_lost`.

The cause and the fix are in journal/bug-086-events-dropped-and-delayed.md.
"""

import os
import signal
import time

from deployment import Deployment, list_events

from fleet import run_main

PAUSE_COUNT = 60


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        pid = fleet.get_pid(fleet.onboard_hosts[0], "sensor:0")
        for _ in range(PAUSE_COUNT):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.25)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.5)
        time.sleep(17)
        kinds = [event["kind"] for event in list_events(fleet.gateway_hosts[0])]
    if kinds.count("silent") < PAUSE_COUNT and "events_lost" not in kinds:
        return f"{PAUSE_COUNT} pauses of 12 frames produced {kinds.count('silent')} silent events, and no events_lost"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

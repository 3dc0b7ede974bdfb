"""One outage of the airframe host stores about ten false events a second, and then `events_lost`.

Steps (six onboard hosts, three replicas): kill the airframe host for 25 s. The sensors have no sample after 2 s, yet
each is `recovered` and `silent` again about every 0.6 s. 4 s after the host's start, pause `sensor:1` for 1 s.
That silence can be omitted. --control omits the outage.

Promise: DUR-8, "Events are stored once". Cause: `Observer::observe_message` (crates/protocol/src/observer.rs) ends a
silence at any message, while 5 frames without one start the next. That fills the subject's leaky bucket.
"""

import collections
import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_sensor_events(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        start_ms = int(time.time() * 1000)
        if "--control" not in sys.argv:
            fleet.stop_hosts(*fleet.airframe_hosts)
            time.sleep(25)
            fleet.start_hosts(*fleet.airframe_hosts)
        time.sleep(4)
        pause_us = time.time() * 1e6
        pid = fleet.find_processes("sensor:1")[0][1]
        os.kill(pid, signal.SIGSTOP)
        time.sleep(1)
        os.kill(pid, signal.SIGCONT)
        time.sleep(6)
        path = f"/v1/history/events?limit=500&since_ms={start_ms}"
        events = fleet.list_pages(fleet.gateway_hosts[0], path, "events")
    sensor_events = [event for event in events if event["process"] == "sensor:1"]
    kind_counts = collections.Counter(event["kind"] for event in sensor_events)
    has_pause_event = any(
        event["kind"] == "silent" and event["time_unix_us"] > pause_us - 1e5 for event in sensor_events
    )
    summary = f"{len(events)} events; sensor:1 has {dict(kind_counts)}; has_pause_event={has_pause_event}"
    print(summary)
    return f"{summary}; expected at most 2 silences" if kind_counts["silent"] > 5 or not has_pause_event else None


run_main(test_sensor_events)

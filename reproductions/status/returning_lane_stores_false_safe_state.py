"""A lane that returns from a partition stores a false `safe_state_entered`, if the epoch has changed meanwhile.

Steps, with six onboard hosts, an airframe host and a gateway host:
1. Partition the host of lane 1. After 3 s, kill the device process, which causes a real safe state of one frame.
2. After another 3 s, end the partition. The physics gets no safe output, and no frame is missed.
--control: the device process is not killed.

Promise: events.md: `safe_state_entered` needs the surface's report or a majority of the lanes.
"""

import os
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import list_events, require_setup

from fleet import run_main


def test_safe_state_event(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        lane_host = [host for host in fleet.hosts if fleet.find_pid(host, "actuator:surfaces")][1]
        peers = [host for host in fleet.hosts if host != lane_host]
        drop_datagrams([lane_host], peers)
        drop_datagrams(peers, [lane_host])
        time.sleep(3)
        if not IS_CONTROL:
            os.kill(fleet.get_pid(fleet.airframe_hosts[0], "airframe"), signal.SIGKILL)
        time.sleep(3)
        request_count, missed_count = len(fleet.physics.requests), fleet.get_status()["missed_frame_count"]
        end_time_ms = int(time.time() * 1000)
        clear_link_faults()
        time.sleep(5)
        controls = [request["controls"] for request in fleet.physics.requests[request_count:]]
        require_setup(all(output["aileron"] or output["elevator"] for output in controls), "the safe state is real")
        require_setup(fleet.get_status()["missed_frame_count"] == missed_count, "missed_frame_count has increased")
        events = list_events(fleet.gateway, f"kind=safe_state_entered&since_ms={end_time_ms}")
        return f"no frame was missed, and safe_state_entered is stored: {events[0]['cause']}" if events else None


run_main(test_safe_state_event)

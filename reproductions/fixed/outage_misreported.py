"""missed_frame_count and the frames_missed events misreport the length of an onboard host's outage.

Steps: Twice, run one aircraft for 15 s, kill its only onboard host, and restart it after 3 s (150 frames). The
gateway stays up. Got: missed_frame_count does not increase, and no frames_missed event is stored. Expected: The
increase, and the sum of the frames_missed events, are each within 100 of 160: the 150 frames and the restart.
"""

import re
import time

from deployment import Deployment, get_aircraft_status, list_events

from fleet import run_main

EXPECTED_FRAME_COUNT, TOLERANCE_FRAME_COUNT = 160, 100


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1) as fleet:
        [host], [gateway] = fleet.onboard_hosts, fleet.gateway_hosts
        fleet.start_hosts(gateway, host)
        frame_counts = []
        for _ in range(2):
            time.sleep(15)
            initial_count, start_ms = get_aircraft_status(gateway)["missed_frame_count"], int(time.time() * 1000)
            fleet.stop_hosts(host)
            time.sleep(3)
            fleet.start_hosts(host)
            time.sleep(6)
            counter_increase = get_aircraft_status(gateway)["missed_frame_count"] - initial_count
            events = list_events(gateway, f"since_ms={start_ms - 1000}&limit=500")
            event_sum = sum(
                int(re.search(r"missed (\d+)", event["cause"])[1])
                for event in events
                if event["kind"] == "frames_missed"
            )
            frame_counts.append((counter_increase, event_sum))
    if any(abs(count - EXPECTED_FRAME_COUNT) > TOLERANCE_FRAME_COUNT for pair in frame_counts for count in pair):
        return (
            f"(increase in missed_frame_count, sum of frames_missed events) for each outage: {frame_counts}; "
            f"expected {EXPECTED_FRAME_COUNT} +/- {TOLERANCE_FRAME_COUNT}"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

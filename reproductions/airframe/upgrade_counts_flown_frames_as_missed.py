"""After an upgrade from 7151f6f, `missed_frame_count` includes every frame that was flown since the last setpoint.

Steps: under 7151f6f (GERROW_7151F6F), execute a setpoint and fly for 20 s. Stop, and start the tested build at once.
`--control` runs the first step on the tested build.

Promise: API-9, the count of missed frames; it may grow only by the downtime.

The cause and the fix are in journal/bug-144-upgrade-counts-flown-frames.md.
"""

import os
import time

from deployment import get_aircraft_status
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

FRAMES_PER_S, TOLERANCE_FRAMES = 50, 100


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_7151F6F"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(host, 0, "turn", "set-heading", value=45)
        time.sleep(20)
        earlier_count, stop_time_s = get_aircraft_status(host)["missed_frame_count"], time.monotonic()
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        count, elapsed_frames = (
            get_aircraft_status(host)["missed_frame_count"],
            round((time.monotonic() - stop_time_s) * FRAMES_PER_S),
        )
        if count > earlier_count + elapsed_frames + TOLERANCE_FRAMES:
            return f"missed_frame_count went from {earlier_count} to {count} within {elapsed_frames} frames"
        return None


run_isolated(test_upgrade)

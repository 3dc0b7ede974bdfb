"""With two hosts and three lanes, one paused device process and one setpoint stop all outputs.

Steps, on two onboard hosts with three lanes, one gateway host and external physics:
1. The first host's device process is paused for 1.5 s. It serves one lane of three, and holds the only replica. The
   airframe and the other two lanes' devices are on the second host.
2. One setpoint is submitted during the pause. The requests are timed at the physics.
With --control the process is paused in the same way, and no setpoint is submitted.

Promises FLT-2 ("One faulty computer, sensor, lane of three or replica costs no command, and no frame") and B6. 829db40
misses no frame, and executes the setpoint within 20 ms.

The cause and the fix are in journal/bug-152-paused-replica-stops-outputs.md.
"""

import os
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces, read_boottime_s
from deployment import submit_command

from fleet import run_main

PAUSE_S = 1.5
MAX_GAP_S = 0.5


def test_outputs_continue(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=2, has_airframe_host=False, extra_settings="surface_lanes = 3\n") as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        pid, start_s = fleet.get_pid(fleet.onboard_hosts[0], "airframe"), read_boottime_s()
        missed_before = fleet.get_status()["missed_frame_count"]
        os.kill(pid, signal.SIGSTOP)
        if not IS_CONTROL:
            submit_command(fleet.gateway, "heading", "set-heading", value=100, wait_ms=0)
        time.sleep(PAUSE_S)
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        times_s = [
            request["time_s"]
            for request in list(fleet.physics.requests)
            if request["is_applied"] and request["time_s"] > start_s - 0.1
        ]
        gap_s = max(later - earlier for earlier, later in zip(times_s, times_s[1:], strict=False))
        missed_count = fleet.get_status()["missed_frame_count"] - missed_before
        summary = f"the physics had no output for {gap_s:.2f} s, and the status counts {missed_count} missed frames"
        print(summary)
        return summary if gap_s > MAX_GAP_S else None


run_main(test_outputs_continue)

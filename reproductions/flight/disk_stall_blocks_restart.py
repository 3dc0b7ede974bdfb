"""Checks that a lane restarts at once while its host's disk is stalled.

Steps, on one onboard host (one lane) with external physics, and one gateway host:
1. The onboard host's data directory is on its own ext4 file system, which is frozen for 6 s (fsfreeze).
2. 0.5 s into the stall, actuator:surfaces is killed. The law's outputs are timed at the physics.
With --control the lane is killed without a stall.

Promises FLT-6 ("No frame waits for the supervisor, gateway or a disk") and OPS-7 ("A dead process restarts at once").

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-037-restart-during-disk-stall.md.
"""

import os
import signal
import subprocess
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces, read_boottime_s
from deployment import require_program

from fleet import run_main

STALL_S = 6
MAX_GAP_S = 2


def test_lane_restarts(binary: str) -> str | None:
    enter_testbed_namespaces()
    for program in ("mkfs.ext4", "fsfreeze"):
        require_program(program)
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        host = fleet.onboard_hosts[0]
        image, mount_point = fleet.root / "disk.img", fleet.root / host
        mount_point.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        fleet.exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        start_s, lane_pid = read_boottime_s(), fleet.get_pid(host, "actuator:surfaces")
        if not IS_CONTROL:
            subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        try:
            time.sleep(0.5)
            os.kill(lane_pid, signal.SIGKILL)
            time.sleep(STALL_S - 0.5)
        finally:
            if not IS_CONTROL:
                subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
        time.sleep(3)
        # Only a request with a law's output has a positive `deadline_s`.
        times_s = (
            [start_s]
            + [
                request["time_s"]
                for request in list(fleet.physics.requests)
                if request.get("deadline_s", 0) > 0 and request["time_s"] > start_s
            ]
            + [read_boottime_s()]
        )
        gap_s = max(later - earlier for earlier, later in zip(times_s, times_s[1:], strict=False))
        print(f"the longest time without a law's output was {gap_s:.2f} s")
        return (
            f"in a disk stall of {STALL_S} s, no law's output reached the physics for {gap_s:.2f} s"
            if gap_s > MAX_GAP_S
            else None
        )


run_main(test_lane_restarts)

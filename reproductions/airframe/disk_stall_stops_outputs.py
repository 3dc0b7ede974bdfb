"""A stalled disk on the airframe's host and one discrete command stop the outputs of every aircraft of that host.

Steps, with two aircraft on six onboard hosts, one airframe host, one gateway host and external physics:
1. The airframe host's data directory is on its own ext4 file system, which is frozen for 4 s (fsfreeze).
2. 0.5 s into the stall, release-cargo is submitted to aircraft 0.
3. The requests for aircraft 1, which got no command, are timed at the physics, and its safe states are counted.
With --control the disk stalls in the same way, and no command is submitted.

Promises FLT-6: "No frame waits for the supervisor, gateway or a disk"; docs/airframe.md: "outputs never wait for" the
checkpoint; OPS-7 and docs/deployment.md: on a failing disk "the aircraft fly".

Needs root, a loop device, mkfs.ext4 and fsfreeze.

The cause and the fix are in journal/bug-009-disk-stall-stops-outputs.md.
"""

import subprocess
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces, read_boottime_s
from deployment import get_json, require_program, submit_command

from fleet import run_main

STALL_S = 4
MAX_GAP_S = 0.5


def test_outputs_continue(binary: str) -> str | None:
    enter_testbed_namespaces()
    for program in ("mkfs.ext4", "fsfreeze"):
        require_program(program)
    with Testbed(binary, aircraft_count=2) as fleet:
        image, mount_point = fleet.root / "disk.img", fleet.root / fleet.airframe_hosts[0]
        mount_point.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image, "64M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        fleet.exit_stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        start_s, missed_before = read_boottime_s(), get_json(fleet.gateway, "/v1/aircraft/1")["missed_frame_count"]
        subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
        try:
            time.sleep(0.5)
            if not IS_CONTROL:
                submit_command(fleet.gateway, "release", "release-cargo", wait_ms=0)
            time.sleep(STALL_S - 0.5)
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)
        time.sleep(3)
        times_s = [
            request["time_s"]
            for request in list(fleet.physics.requests)
            if request["aircraft"] == 1 and request["is_applied"] and request["time_s"] > start_s - 0.1
        ]
        gap_s = max(later - earlier for earlier, later in zip(times_s, times_s[1:] + [read_boottime_s()], strict=False))
        missed_count = get_json(fleet.gateway, "/v1/aircraft/1")["missed_frame_count"] - missed_before
        summary = f"aircraft 1 had no output at the physics for {gap_s:.2f} s and missed {missed_count} frames"
        print(summary)
        return f"during a disk stall of {STALL_S} s, {summary}" if gap_s > MAX_GAP_S else None


run_main(test_outputs_continue)

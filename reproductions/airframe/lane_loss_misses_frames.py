"""With 1% packet loss, the loss of one lane's machine costs 2% of the frames.

Steps, on six onboard hosts (three lanes), one airframe host and one gateway host, on loopback:
1. 1% of the UDP datagrams between different hosts are dropped, independently.
2. Host 6, which runs only lane 2, is killed. The aircraft's missed frames are counted for 40 s.
With --control, host 6 stays up and the loss is the same.

Promises FLT-2 ("One faulty ... lane of three ... costs no command, and no frame if a round trip is under 1 ms. With
five or more hosts, so does a machine") with B9 (1% loss is routine).

The cause and the fix are in journal/bug-010-lane-loss-misses-frames.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, drop_datagrams, enter_testbed_namespaces

from fleet import run_main

DURATION_S = 40
MAX_MISSED_SHARE = 0.006


def test_frames_survive(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, has_external_physics=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        for host in fleet.hosts:
            drop_datagrams([host], [other for other in fleet.hosts if other != host], loss_percent=1)
        if not IS_CONTROL:
            fleet.stop_hosts(fleet.onboard_hosts[5])
        time.sleep(1)
        before = fleet.get_status()
        time.sleep(DURATION_S)
        after = fleet.get_status()
        missed_count, frame_count = (after[key] - before[key] for key in ("missed_frame_count", "frame"))
        summary = f"the surface missed {missed_count} of {frame_count} frames"
        print(summary)
        return f"with 1% loss, {summary}" if missed_count > MAX_MISSED_SHARE * frame_count else None


run_main(test_frames_survive)

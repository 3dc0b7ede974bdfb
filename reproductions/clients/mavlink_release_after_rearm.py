"""A release that waited in a paused replica's socket executes as the next attempt: one request, two releases.

Steps: start three replicas. Pause a follower. A pymavlink client sends DO_GRIPPER to it, gets no acknowledgement in
0.5 s, and retries at the leader, which answers ACCEPTED. The client has now stopped retrying, as docs/mavlink.md
requires, and it re-arms for a later release, which it never requests. The follower resumes 1 s after its pause
began. With --control there is no re-arm.

Promise: MAV-1, B2. A repeated non-repeatable action never executes again.

This is fixed: see journal/bug-056-mavlink-release-after-rearm.md.
"""

import os
import signal
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_release_after_rearm(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet:
        leader, (follower, _) = fleet.get_replica_roles()
        pid, client = fleet.get_pid(follower, "gateway"), MavlinkClient(follower)
        os.kill(pid, signal.SIGSTOP)
        require_setup(
            client.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, timeout_s=0.5) is None, "the paused replica replied"
        )
        client.select_host(leader)
        result = client.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, confirmation=1)
        require_setup(result == "ACCEPTED", f"the retry got {result}: {client.texts}")
        if not IS_CONTROL:
            result = client.call_command(MAV.MAV_CMD_USER_2, 1, 2)
            require_setup(result == "ACCEPTED", f"the re-arm got {result}: {client.texts}")
        time.sleep(0.5)
        os.kill(pid, signal.SIGCONT)
        client.receive_result(4)
        time.sleep(1)
        print(client.texts)
        if (release_count := fleet.physics.count_releases()) != 1:
            return f"MAV-1 broken: one requested release gave release_count {release_count}"
    return None


run_main(test_release_after_rearm)

"""The retransmission of an earlier fuel cut makes a later engine restart get "a later fuel cut superseded it".

Steps: client 255 cuts the fuel, and loses the acknowledgement. A follower pauses, and client 254 sends it an engine
restart. Client 255 retransmits with `confirmation` 1, and the follower resumes. With --control it doesn't retransmit.
Promise: docs/mavlink.md, only a later cut supersedes a restart.
"""

import os
import signal
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_restart(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        leader, (follower, _) = fleet.get_replica_roles()
        cut_client, restart_client = MavlinkClient(leader), MavlinkClient(follower, source_system=254)
        pid = fleet.get_pid(follower, "gateway")
        require_setup(cut_client.call_command(MAV.MAV_CMD_USER_1, 1) == "ACCEPTED", "the cut failed")
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.5)
        restart_client.send_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1)
        time.sleep(0.5)
        if not IS_CONTROL:
            print(cut_client.call_command(MAV.MAV_CMD_USER_1, 1, confirmation=1))
        os.kill(pid, signal.SIGCONT)
        results = [restart_client.receive_result(5)]
        while results[-1] != "ACCEPTED" and len(results) < 15:
            time.sleep(1)
            results.append(restart_client.call_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1, timeout_s=2))
        return None if len(results) == 1 else f"the restart and its retries got {results}: {restart_client.texts[0]}"


run_main(test_restart)

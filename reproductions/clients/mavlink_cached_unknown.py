"""A MAVLink setpoint that was sent during a short outage is never executed or acknowledged, however often it is
repeated.

Steps: start three replicas, and pause two of them for 3 s. During the pause a pymavlink client sends a setpoint to
the third. It gets no acknowledgement, so it repeats the command each second with an increasing `confirmation`, as
the MAVLink command protocol and docs/mavlink.md ("no acknowledgement: ... Repeat it") say. It goes on for 30 s after
the replicas are healthy again. With --control it starts after the pause.

Promise: MAV-2. A command gets one final COMMAND_ACK, and none only while its outcome is `unknown`.

This is fixed: see journal/bug-064-mavlink-cached-unknown.md.
"""

import os
import signal
import time

from deployment import get_json, read_metric, require_executed, require_setup, submit_command
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main, wait_until

RETRANSMISSION_COUNT = 30


def test_cached_unknown(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        leader, (host, other_follower) = fleet.get_replica_roles()
        client = MavlinkClient(host)
        pids = [fleet.get_pid(paused_host, "gateway") for paused_host in (leader, other_follower)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(2.6)
        if not IS_CONTROL:
            client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, timeout_s=0.3)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        require_setup(
            wait_until(lambda: read_metric(host, "healthy_replicas") == 3 and fleet.find_leader(), 3),
            "the replicas did not recover within 3 s",
        )
        require_executed(submit_command(host, "proof-of-recovery", is_new_id=True))
        for confirmation in range(1, RETRANSMISSION_COUNT + 1):
            if result := client.call_command(
                MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, confirmation=confirmation, timeout_s=1
            ):
                print(f"retransmission {confirmation}: {result}")
                return None
        stored_count = len(get_json(host, "/v1/commands?action=set-altitude")["commands"])
        print("last STATUSTEXT:", client.texts[-1:])
        return (
            f"MAV-2 broken: {RETRANSMISSION_COUNT} retransmissions to a healthy gateway got no COMMAND_ACK, "
            f"and the history has {stored_count} set-altitude commands"
        )


run_main(test_cached_unknown)

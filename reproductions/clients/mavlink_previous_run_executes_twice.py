"""A delayed unmarked retransmission of one program run executes again after the next run's re-arm or setpoint.

Steps: run 1 sends 4 heartbeats and a COMMAND_INT release (sequence 4) to replica 0. Before it reads the
acknowledgement, it sends a heartbeat and retransmits (sequence 6); the link delays that frame by 2 s. Run 1 reads
ACCEPTED and ends. Run 2, on a new socket, sends 5 heartbeats to replica 1, changes to replica 0, and re-arms
(sequence 5). With --third-replica it changes to replica 2. With --fixed-port both runs use one source port, and run 2
uses only replica 1. With --lost-heartbeats it also loses every heartbeat after the release, which is the open bug 402.
With --setpoint the commands are 3100 m and 3200 m. With --control run 2 has a new socket and uses only replica 0.

Promise: MAV-1, MAV-2. mavlink.md: a frame that may repeat its sender's equal request never executes again.

This is fixed: see journal/bug-382-mavlink-previous-run-executes-twice.md.
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

LOSES_HEARTBEATS = "--lost-heartbeats" in sys.argv
if "--setpoint" in sys.argv:
    FIRST_CALL, SECOND_CALL = ((MAV.MAV_CMD_DO_CHANGE_ALTITUDE, value) for value in (3100, 3200))
else:
    FIRST_CALL, SECOND_CALL = (MAV.MAV_CMD_DO_GRIPPER, 1), (MAV.MAV_CMD_USER_2, 1, 2)


def send_heartbeats(client: MavlinkClient, heartbeat_count: int, is_lost: bool = False) -> None:
    if is_lost:
        client.link.mav.seq += heartbeat_count
        return
    for _ in range(heartbeat_count):
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)


def send_first_call(client: MavlinkClient) -> None:
    client.link.mav.command_int_send(1, 1, MAV.MAV_FRAME_GLOBAL, FIRST_CALL[0], 0, 0, FIRST_CALL[1], 0, 0, 0, 0, 0, 0)


def test_previous_run(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        hosts = fleet.gateway_hosts
        first_run, delayed_frames = MavlinkClient(hosts[0]), []
        send_heartbeats(first_run, 4)
        send_first_call(first_run)
        time.sleep(0.5)
        send_heartbeats(first_run, 1, is_lost=LOSES_HEARTBEATS)
        write_frame, first_run.link.write = first_run.link.write, delayed_frames.append
        send_first_call(first_run)
        first_run.link.write = write_frame
        require_setup(first_run.receive_result(2) == "ACCEPTED", f"{FIRST_CALL} was not accepted: {first_run.texts}")
        time.sleep(1)
        if ("--fixed-port" in sys.argv or LOSES_HEARTBEATS) and not IS_CONTROL:
            second_run, first_run.link.mav.seq = first_run, 0
            second_run.select_host(hosts[1])
            send_heartbeats(second_run, 5, is_lost=LOSES_HEARTBEATS)
        else:
            second_run = MavlinkClient(hosts[0 if IS_CONTROL else 1])
            send_heartbeats(second_run, 5)
            second_run.select_host(hosts[2 if "--third-replica" in sys.argv else 0])
        result = second_run.call_command(*SECOND_CALL, timeout_s=2)
        require_setup(result == "ACCEPTED", f"{SECOND_CALL} got {result}; expected ACCEPTED")
        time.sleep(1)
        first_run.select_host(hosts[0])
        write_frame(delayed_frames[0])
        result = first_run.receive_result(2)
        rows = reversed(get_json(hosts[0], "/v1/commands")["commands"])
        executions = [row.get("value") or row["id"] for row in rows if row["state"] == "executed"]
        summary = f"the delayed frame got {result}; executed: {executions}"
        print(summary)
        expected_count = 2 if "--setpoint" in sys.argv else 1
        return f"one call executed twice: {summary}" if len(executions) > expected_count else None


run_main(test_previous_run)

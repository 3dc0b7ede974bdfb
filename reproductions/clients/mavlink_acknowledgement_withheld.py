"""A client that answers PING and retransmits once gets no acknowledgement for a command that executes after 2.5 s.

Steps: stop the cargo actuator. A pymavlink client that answers pings sends a release as COMMAND_INT, repeats it once
after 0.5 s, and waits for 8 s. The actuator resumes 2.5 s after the first frame. With --control the client does not
repeat it.
Promise: MAV-2, a command gets one final COMMAND_ACK, and none only if it is `unknown`.
This is fixed: see journal/bug-213-acknowledgement-withheld.md.
"""

import os
import signal
import time

from deployment import get_json
from operator_clients import (
    IS_CONTROL,
    MAV,
    RESULT_NAMES,
    MavlinkClient,
    isolate_process,
    start_fleet,
    wait_for_commands,
)

from fleet import run_main


def test_acknowledgement(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, results = MavlinkClient(host), []

        def receive_messages(duration_s: float) -> None:
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline and not results:
                message = client.link.recv_match(type=["PING", "COMMAND_ACK"], blocking=True, timeout=0.01)
                if message and message.get_type() == "COMMAND_ACK":
                    results.append(RESULT_NAMES[message.result])
                elif message:
                    client.link.mav.ping_send(message.time_usec, message.seq, 1, 1)

        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        receive_messages(1)
        pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        os.kill(pid, signal.SIGSTOP)
        for is_sent, duration_s in ((True, 0.5), (not IS_CONTROL, 2)):
            if is_sent:
                client.link.mav.command_int_send(1, 1, 0, MAV.MAV_CMD_DO_GRIPPER, 0, 0, 1, 0, 0, 0, 0, 0, 0)
            receive_messages(duration_s)
        os.kill(pid, signal.SIGCONT)
        receive_messages(5.5)
        states = [command["state"] for command in get_json(host, "/v1/commands")["commands"]]
        print(results, states)
        is_withheld = states == ["executed"] and not results
        return "MAV-2 broken: the release executed, and got no COMMAND_ACK" if is_withheld else None


run_main(test_acknowledgement)

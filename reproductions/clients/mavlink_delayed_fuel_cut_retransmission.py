"""One delayed retransmission of a fuel cut, marked by `confirmation` 1, cuts the fuel again after a re-arm.

Steps, with one gateway and one unsigned link: the client sends a fuel cut and one retransmission, which the link delays
by about 1 s. It gets ACCEPTED, restarts the engine, and re-arms the cut. The retransmission arrives 0.6 s after the
re-arm, with a sequence number below the re-arm's. With --control it arrives 0.1 s after the re-arm.

Promise: MAV-1. mavlink.md: a link may delay a frame by 5 s; a frame with `confirmation` above 0 is new only after 60 s
or if it follows the re-arm; the fuel cut's exception is for `confirmation` 0.

This is fixed: see journal/bug-307-delayed-fuel-cut-retransmission.md.
"""

import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_retransmission(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, delayed_frames = MavlinkClient(host), []
        client.send_command(MAV.MAV_CMD_USER_1, 1)
        write_frame, client.link.write = client.link.write, delayed_frames.append
        client.send_command(MAV.MAV_CMD_USER_1, 1, confirmation=1)
        client.link.write = write_frame
        results = [
            client.receive_result(16),
            client.call_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1),
            client.call_command(MAV.MAV_CMD_USER_2, 3, 2),
        ]
        require_setup(results == ["ACCEPTED"] * 3, f"the first three commands got {results}")
        time.sleep(0.1 if IS_CONTROL else 0.6)
        write_frame(delayed_frames[0])
        result = client.receive_result(2)
        rows = get_json(host, "/v1/commands")["commands"]
        actions = [row["action"] for row in reversed(rows) if row["state"] == "executed"]
        summary = f"the delayed retransmission got {result}; executed: {actions}"
        print(summary)
        return f"MAV-1 broken: {summary}" if actions.count("cut-fuel-valve") > 1 else None


run_main(test_retransmission)

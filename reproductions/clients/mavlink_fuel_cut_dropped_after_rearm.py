"""With no fault, a new fuel cut that follows its accepted re-arm is dropped without a reply.

Steps: a pymavlink client cuts the fuel, restarts the engine and re-arms the cut; all are ACCEPTED. It streams
MANUAL_CONTROL at 60 Hz for 4 s, so its sequence number wraps, and cuts the fuel again. With --fixed-port the program
instead starts again on the same UDP port, and the cut is its first frame. With --control the client does neither.
Promise: MAV-1, a re-armed action executes; MAV-2, a command gets one final COMMAND_ACK.
This is fixed: see journal/bug-211-mavlink-rearmed-cut-dropped.md.
"""

import sys
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_second_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        client = MavlinkClient(fleet.gateway_hosts[0])
        calls = [(MAV.MAV_CMD_USER_1, 1), (MAV.MAV_CMD_DO_ENGINE_CONTROL, 1), (MAV.MAV_CMD_USER_2, 3, 2)]
        results = [client.call_command(*call) for call in calls]
        require_setup(results == ["ACCEPTED"] * 3, f"the first calls got {results}: {client.texts}")
        if "--fixed-port" in sys.argv and not IS_CONTROL:
            time.sleep(1)
            client.link.mav.seq = 0
        elif not IS_CONTROL:
            for _ in range(240):
                client.link.mav.manual_control_send(1, 0, 0, 0, 0, 0)
                time.sleep(1 / 60)
        result = client.call_command(MAV.MAV_CMD_USER_1, 1, timeout_s=5)
        print(result, client.texts[-1:])
        is_executed = any("cut-fuel-valve-2 executed" in text for text in client.texts)
        return None if is_executed else f"the re-armed fuel cut got {result}, expected ACCEPTED for attempt 2"


run_main(test_second_cut)

"""The next run of an unsigned program on a fixed port loses frame 0, and its new setpoints don't execute.

Steps: run 1 sends 20 heartbeats and 3100 m. Run 2 starts 1 s later on the same port, loses its first heartbeat, and
sends 3200 m every 0.5 s. With --immediate it starts at once. With --other-aircraft nothing is lost: each run
sends frame 0 to another aircraft. --replicas uses three replicas, and --signed signs. With --control frame 0 arrives.

Promise: MAV-2, a command gets one final COMMAND_ACK. mavlink.md rejects only a frame that may repeat an equal request,
or that a later one has overtaken.
"""

import sys
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_SIGNED, USES_OTHER_AIRCRAFT = "--signed" in sys.argv, "--other-aircraft" in sys.argv


def start_run(client: MavlinkClient, heartbeat_count: int, loses_first_frame: bool) -> None:
    client.link.mav.seq = int(loses_first_frame)
    host, port = client.link.destination_addr
    while client.link.mav.seq < heartbeat_count:
        is_for_other_aircraft = USES_OTHER_AIRCRAFT and not IS_CONTROL and client.link.mav.seq == 0
        client.link.destination_addr = (host, port + is_for_other_aircraft)
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)


def test_next_run(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, 3 if "--replicas" in sys.argv else 1, IS_SIGNED, aircraft_count=2) as fleet:
        wait_for_commands(fleet)
        client, results = MavlinkClient(fleet.gateway_hosts[0], is_signed=IS_SIGNED), []
        start_run(client, 20, loses_first_frame=False)
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)
        require_setup(result == "ACCEPTED", f"run 1 got {result}; expected ACCEPTED")
        time.sleep(0 if "--immediate" in sys.argv else 1)
        start_run(client, 2, loses_first_frame=not IS_CONTROL and not USES_OTHER_AIRCRAFT)
        while "ACCEPTED" not in results and len(results) < 12:
            results.append(client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3200, timeout_s=2))
            time.sleep(0.5)
        print(results, client.texts[1:3])
        return f"run 2 got {results}; expected ACCEPTED" if results != ["ACCEPTED"] else None


run_main(test_next_run)

"""With no fault, a sequence counter that two aircraft share wraps, and a new request gets TEMPORARILY_REJECTED.

Steps: one unsigned socket sends a request (sequence 240), its re-arm or another altitude (250), and the request again
(2). The frames between them are heartbeats to another aircraft. It uses COMMAND_INT, or COMMAND_LONG with --long.
--replicas uses three replicas, and --signed signs. With --control the last request has sequence number 6.

Promise: mavlink.md, a frame whose sequence number follows its sender's re-arm or next request is new at once.
"""

import sys
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_SIGNED = "--signed" in sys.argv
CALLS = {
    "altitude": ((MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, 0), (MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3200, 0)),
    "release": ((MAV.MAV_CMD_DO_GRIPPER, 1, 0), (MAV.MAV_CMD_USER_2, 1, 2)),
    "fuel cut": ((MAV.MAV_CMD_USER_1, 1, 0), (MAV.MAV_CMD_USER_2, 3, 2)),
}


def call_at_sequence(client: MavlinkClient, sequence: int, command: int, first: int, second: int) -> str | None:
    host, port = client.link.destination_addr
    client.link.destination_addr = (host, port + 1)
    while client.link.mav.seq != sequence:
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
    client.link.destination_addr = (host, port)
    time.sleep(0.5)
    if "--long" in sys.argv:
        return client.call_command(command, first, second, timeout_s=3)
    client.link.mav.command_int_send(client.target_system, 1, 0, command, 0, 0, first, second, 0, 0, 0, 0, 0)
    return client.receive_result(3)


def test_wrap(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, 3 if "--replicas" in sys.argv else 1, IS_SIGNED, aircraft_count=4) as fleet:
        results = {}
        for aircraft, (name, (request, separator)) in enumerate(CALLS.items()):
            wait_for_commands(fleet, aircraft)
            client = MavlinkClient(fleet.gateway_hosts[0], aircraft, is_signed=IS_SIGNED)
            setup_results = [call_at_sequence(client, 240, *request), call_at_sequence(client, 250, *separator)]
            require_setup(setup_results == ["ACCEPTED"] * 2, f"{name} got {setup_results}; expected ACCEPTED")
            results[name] = call_at_sequence(client, 6 if IS_CONTROL else 2, *request)
        return f"results {results}; expected ACCEPTED" if set(results.values()) != {"ACCEPTED"} else None


run_main(test_wrap)

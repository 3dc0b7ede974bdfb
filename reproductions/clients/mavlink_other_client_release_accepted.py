"""A second client's release gets ACCEPTED, although the action executed for another client.

Steps, with three replicas and two clients on different IP addresses, both with pymavlink's default system ID: the first
releases at replica 0. The second releases 2 s later at replica 1, or with --control at replica 0.
With --late it does so after 20 s, and the link loses its first frame.

Promise: MAV-1, a repeat gets "`DENIED` for another client".
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_LATE = "--late" in sys.argv


def create_client(host: str, source_address: str, heartbeat_count: int) -> MavlinkClient:
    client = MavlinkClient(host)
    client.link.port.bind((source_address, 0))
    for _ in range(heartbeat_count):
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
    return client


def test_second_client(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        first = create_client(fleet.gateway_hosts[0], "127.0.0.2", 5)
        second = create_client(fleet.gateway_hosts[0 if IS_CONTROL else 1], "127.0.0.3", 90)
        require_setup(first.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0) == "ACCEPTED", "the first release failed")
        time.sleep(20 if IS_LATE else 2)
        result = second.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, confirmation=int(IS_LATE), timeout_s=3)
        operators = [command["operator"] for command in get_json(fleet.gateway_hosts[0], "/v1/commands")["commands"]]
        print(result, second.texts, operators)
        return None if result == "DENIED" else f"127.0.0.3 got {result}, expected DENIED; operators: {operators}"


run_main(test_second_client)

"""New setpoints get no reply and never execute after their client changes replica, without loss or reordering.

Steps, with three replicas: an unsigned client with one sequence counter sends MANUAL_CONTROL at 30 Hz to each of two
aircraft, and a new heading at 5 Hz to aircraft 0. After 6 s it changes to replica 1.
With --control it stays at replica 0.

Promise: MAV-2, "A command gets one final `COMMAND_ACK`, none if `unknown`."
"""

import time

from deployment import get_json
from operator_clients import IS_CONTROL, MAV, MAVLINK_BASE_PORT, MavlinkClient, isolate_process, start_fleet

from fleet import run_main

RATE_HZ = 30


def test_replica_change(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, aircraft_count=2) as fleet:
        client, headings, start_time = MavlinkClient(fleet.gateway_hosts[0]), [], time.monotonic()
        for index in range(9 * RATE_HZ):
            time.sleep(max(0, start_time + index / RATE_HZ - time.monotonic()))
            host = fleet.gateway_hosts[int(index >= 6 * RATE_HZ and not IS_CONTROL)]
            for aircraft in (0, 1):
                client.link.destination_addr = (host, MAVLINK_BASE_PORT + aircraft)
                client.link.mav.manual_control_send(aircraft + 1, 0, 0, 0, 0, 0)
            if index % 6 == 0:
                client.link.destination_addr = (host, MAVLINK_BASE_PORT)
                headings.append(100 + len(headings))
                client.send_command(MAV.MAV_CMD_CONDITION_YAW, headings[-1])
            while client.link.recv_msg():
                pass
        time.sleep(2)
        while client.link.recv_msg():
            pass
        commands = get_json(fleet.gateway_hosts[0], "/v1/commands?limit=500")["commands"]
        missing = sorted(set(headings) - {command["value"] for command in commands})
        return f"headings {missing} of {len(headings)} were never submitted" if missing else None


run_main(test_replica_change)

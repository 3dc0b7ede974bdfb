"""In a fleet of over 250 aircraft, setpoints at 8 Hz make the gateway reject a MAVLink fuel cut.

Steps: write a fleet file with 251 aircraft and unsigned MAVLink, and start the gateway and the hosts of aircraft 0
and 250. Two clients with different system IDs each send 8 headings a second, one to each of those aircraft. After
16.5 s a third client sends a fuel cut to aircraft 0, and repeats it three times at intervals of 0.5 s. With
--control only aircraft 0 gets setpoints.

Promise: LIM-2. Setpoints can't block a fuel cut.

This is fixed: see journal/bug-062-mavlink-floods.md.
"""

import time

from deployment import repeat_in_background
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_shared_id_fleet, wait_for_commands

from fleet import run_main


def test_shared_id_flood(binary: str) -> str | None:
    isolate_process()
    with start_shared_id_fleet(binary, [0, 250]) as fleet:
        host = fleet.gateway_hosts[0]
        wait_for_commands(fleet, 250)
        clients = [
            MavlinkClient(host, aircraft, 200 + index) for index, aircraft in enumerate([0] if IS_CONTROL else [0, 250])
        ]

        def send_headings(index: int) -> None:
            for client in clients:
                client.send_command(MAV.MAV_CMD_CONDITION_YAW, 90 + index / 100)

        with repeat_in_background(send_headings, 0.125):
            time.sleep(16.5)
            client, results = MavlinkClient(host), []
            for confirmation in range(4):
                results.append(client.call_command(MAV.MAV_CMD_USER_1, 1, confirmation=confirmation, timeout_s=5))
                time.sleep(0.5)
        if results[0] != "ACCEPTED":
            return f"LIM-2 broken: the fuel cut got {results}: {client.texts[0]}"
    return None


run_main(test_shared_id_flood)

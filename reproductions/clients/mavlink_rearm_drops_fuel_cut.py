"""With no fault, a fuel cut is dropped without a reply for 5 s after its sender has re-armed the cargo release.

Steps: a pymavlink program with a fixed local port, which is also how the gateway sees programs behind a MAVLink router,
runs the manual's example: release, repeat, re-arm, release. It exits. Its next run sends the fuel cut, and retransmits
it twice at intervals of 0.5 s. With --control the second run starts 6 s later.

Promise: MAV-2, a command gets one final COMMAND_ACK; B6, no command is lost.

This is fixed: see journal/bug-183-mavlink-rearm-drops-fuel-cut.md.
"""

import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

LOCAL_PORT = 14550


def create_client(host: str) -> MavlinkClient:
    client = MavlinkClient(host)
    client.link.port.bind(("0.0.0.0", LOCAL_PORT))
    return client


def test_fuel_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client = create_client(host)
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        release = (MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        results = [client.call_command(*call) for call in (release, release, (MAV.MAV_CMD_USER_2, 1, 2), release)]
        require_setup(results == ["ACCEPTED"] * 4, f"the first run got {results}: {client.texts}")
        client.link.close()
        time.sleep(6 if IS_CONTROL else 1)
        client, result = create_client(host), None
        for confirmation in range(3):
            result = result or client.call_command(MAV.MAV_CMD_USER_1, 1, confirmation=confirmation, timeout_s=0.5)
        result = result or client.receive_result(16)
        actions = [row["action"] for row in get_json(host, "/v1/commands")["commands"]]
        print(f"fuel cut: {result} {client.texts}; history: {actions}")
        if "cut-fuel-valve" not in actions:
            return f"MAV-2 broken: three frames of a fuel cut got {result}, and it was never submitted"
    return None


run_main(test_fuel_cut)

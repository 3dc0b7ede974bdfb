"""A client that signs each copy of a command separately, with one link ID, gets an acknowledgement from each replica.

Steps, with three replicas: after a heartbeat on each link, it sends one setpoint with one sequence number on all of
them. Each link is 0.2 s slower than the previous one. With --first-frame it sends no heartbeat. With --control each
link has its own link ID.

Promise: MAV-2, a command gets one final COMMAND_ACK. See journal/bug-521-mavlink-signed-copies-acknowledged.md.
"""

import sys
import time

from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_signed_copies(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=True) as fleet:
        wait_for_commands(fleet)
        clients = [MavlinkClient(host, is_signed=True) for host in fleet.gateway_hosts]
        signing = clients[0].link.mav.signing
        for client in clients:
            client.link.mav.signing = signing
            if "--first-frame" not in sys.argv:
                client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        time.sleep(0.5)
        for index, client in enumerate(clients):
            signing.link_id = index if IS_CONTROL else 0
            client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)
            time.sleep(0.2)
        results = [client.receive_result(2) for client in clients]
        print(results)
        return f"one command got {results}" if list(filter(None, results)) != ["ACCEPTED"] else None


run_main(test_signed_copies)

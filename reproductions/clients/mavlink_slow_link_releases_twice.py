"""With no fault, the copy of a release on a slower link releases cargo again after a re-arm.

Steps: a pymavlink program starts, and sends each frame to two replicas, as docs/mavlink.md allows. The second link
delays every frame by 0.8 s, in order. It sends a heartbeat and one release, gets ACCEPTED, and re-arms. It sends no
second release. With --retransmission it has one socket, and the slow link carries only an unmarked retransmission with
the next sequence number. With --control both links have carried heartbeats for 1.5 s before the release.
Promise: MAV-1, B2. mavlink: "A request never counts as the new attempt if ... its sequence number shows that it
repeats".
This is fixed: see journal/bug-210-copy-on-slower-link.md.
"""

import socket
import sys
import threading
import time

from deployment import get_json, require_setup
from operator_clients import (
    IS_CONTROL,
    MAV,
    MAVLINK_BASE_PORT,
    MavlinkClient,
    isolate_process,
    start_fleet,
    wait_for_commands,
)

from fleet import run_main

IS_RETRANSMISSION = "--retransmission" in sys.argv
DELAY_S = 0.8


def test_slow_link(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        fast_host, slow_host = fleet.gateway_hosts[:2]
        client = MavlinkClient(fast_host)
        slow_socket = client.link.port if IS_RETRANSMISSION else socket.socket(type=socket.SOCK_DGRAM)
        write_fast = client.link.write

        def write_slow(frame: bytes) -> None:
            threading.Timer(DELAY_S, slow_socket.sendto, (bytes(frame), (slow_host, MAVLINK_BASE_PORT))).start()
            time.sleep(0.005)

        def write_both(frame: bytes) -> None:
            write_fast(frame)
            write_slow(frame)

        client.link.write = write_both
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        time.sleep(1.5 if IS_CONTROL else 0)
        if IS_RETRANSMISSION:
            for client.link.write in (write_fast, write_slow):
                client.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
            client.link.write = write_fast
        else:
            client.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        results = [client.receive_result(5), client.call_command(MAV.MAV_CMD_USER_2, 1, 2)]
        require_setup(results == ["ACCEPTED"] * 2, f"the release and the re-arm got {results}: {client.texts}")
        time.sleep(2.5)
        commands = get_json(fast_host, "/v1/commands")["commands"]
        outcomes = [(command["id"], command["state"]) for command in commands]
        print(outcomes)
        return f"MAV-1 broken: one release became {outcomes}" if len(outcomes) > 1 else None


run_main(test_slow_link)

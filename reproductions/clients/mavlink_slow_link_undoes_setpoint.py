"""With no fault, the copy of a setpoint on a slower link executes again, and undoes another operator's later one.

Steps: a pymavlink program starts, and sends each frame to two replicas, as docs/mavlink.md allows. The second link
delays every frame by 0.8 s, in order. It sends a heartbeat and the altitude 3100 m, and gets ACCEPTED. Another operator
sets 4000 m over HTTP. With --control both links have carried heartbeats for 1.5 s before the setpoint.
Promise: MAV-2, a retransmitted setpoint never undoes a later one; mavlink: "the frames become one command".
This is fixed: see journal/bug-210-copy-on-slower-link.md.
"""

import socket
import threading
import time

from deployment import get_aircraft_status, require_executed, require_setup, submit_command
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

DELAY_S = 0.8


def test_slow_link(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        fast_host, slow_host = fleet.gateway_hosts[:2]
        client, slow_socket = MavlinkClient(fast_host), socket.socket(type=socket.SOCK_DGRAM)
        write_fast = client.link.write

        def write_both(frame: bytes) -> None:
            write_fast(frame)
            threading.Timer(DELAY_S, slow_socket.sendto, (bytes(frame), (slow_host, MAVLINK_BASE_PORT))).start()
            time.sleep(0.005)

        client.link.write = write_both
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        time.sleep(1.5 if IS_CONTROL else 0)
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)
        require_setup(result == "ACCEPTED", f"the setpoint got {result}: {client.texts}")
        require_executed(submit_command(fast_host, "later-altitude", "set-altitude", value=4000))
        time.sleep(2.5)
        altitude_m = get_aircraft_status(fast_host)["setpoints"]["altitude_m"]
        return f"MAV-2 broken: altitude_m is {altitude_m}, expected 4000" if altitude_m != 4000 else None


run_main(test_slow_link)

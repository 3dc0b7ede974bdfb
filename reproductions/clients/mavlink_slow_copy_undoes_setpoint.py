"""One lost datagram lets a setpoint's copy undo a later setpoint, although no link reorders its frames.

Steps: an unsigned client has one socket for each of three replicas, and one sequence counter. Links 1 and 2 are 0.3 s
slower than link 0. It sends 3100 m and then 3200 m on all links, and link 0 loses 3100 m. With --signed it signs.
With --control nothing is lost.

Promise: mavlink.md, a client may send each command to all replicas, and an overtaken setpoint doesn't execute.
"""

import sys
import time

from deployment import get_aircraft_status
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_SIGNED = "--signed" in sys.argv


def test_slow_copy(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=IS_SIGNED) as fleet:
        wait_for_commands(fleet)
        clients = [MavlinkClient(host) for host in fleet.gateway_hosts]
        encoder, frames = MavlinkClient(fleet.gateway_hosts[0], is_signed=IS_SIGNED), []
        encoder.link.write = frames.append
        for _ in range(5):
            encoder.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
            for client in clients:
                client.link.write(frames[-1])
        frames.clear()
        for altitude_m in (3100, 3200):
            encoder.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, altitude_m)
        for frame in frames if IS_CONTROL else frames[1:]:
            clients[0].link.write(frame)
        time.sleep(0.3)
        for client in clients[1:]:
            for frame in frames:
                client.link.write(frame)
        results = [[client.receive_result(0.4) for _ in frames] for client in clients]
        altitude_m = get_aircraft_status(fleet.gateway_hosts[0])["setpoints"]["altitude_m"]
        print(f"results of each link: {results}")
        return f"altitude_m is {altitude_m}; expected 3200" if altitude_m != 3200 else None


run_main(test_slow_copy)

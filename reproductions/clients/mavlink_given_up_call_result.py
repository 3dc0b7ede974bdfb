"""A MAVLink setpoint gets ACCEPTED and does not execute, if an equal one of the last 60 s had no acknowledgement.

Steps: pause the gateway for 1.1 s. A client sets the altitude to 3100 m, retransmits after 0.5 s, gives up, and sets
3500 m. Both execute, and only the second is acknowledged. 15 s later the client sets 3100 m again. The first datagram
of that command is lost, so the gateway receives only the retransmission with `confirmation` 1.
With --control that datagram is not lost.

Promise: MAV-2, ACCEPTED means executed. mavlink.md: with a later setpoint, a retransmission gets TEMPORARILY_REJECTED.

This is fixed: see journal/bug-181-mavlink-given-up-call-result.md.
"""

import os
import signal
import time

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

COMMAND = MAV.MAV_CMD_DO_CHANGE_ALTITUDE


def test_acknowledgement(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client = MavlinkClient(host)
        pid = fleet.get_pid(host, "gateway")
        os.kill(pid, signal.SIGSTOP)
        client.send_command(COMMAND, 3100)
        time.sleep(0.5)
        client.send_command(COMMAND, 3100, confirmation=1)
        time.sleep(0.5)
        client.send_command(COMMAND, 3500)
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)
        results = list(iter(lambda: client.receive_result(15), None))
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        print(f"after the pause: {results} {client.texts}")
        require_setup(altitude_m == 3500, f"altitude_m is {altitude_m}; expected 3500")
        if not IS_CONTROL:
            client.link.mav.seq += 1
        result = client.call_command(COMMAND, 3100, confirmation=0 if IS_CONTROL else 1)
        time.sleep(2)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        print(f"3100 m again: {result} {client.texts[-1:]}; altitude_m is {altitude_m}")
        if result == "ACCEPTED" and altitude_m != 3100:
            return f"MAV-2 broken: 3100 m got ACCEPTED, and altitude_m is {altitude_m}"
    return None


run_main(test_acknowledgement)

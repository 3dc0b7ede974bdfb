"""A MAVLink setpoint whose first datagram is lost gets ACCEPTED from an earlier command, and never executes.

Steps: one client sets 3100 m with DO_CHANGE_ALTITUDE, 4000 m with DO_REPOSITION, and 3100 m again with
DO_CHANGE_ALTITUDE. The first datagram of the third command is lost, so the gateway sees only its retransmission,
with `confirmation` 1. With --control the second command is a DO_CHANGE_ALTITUDE too, and the third gets
TEMPORARILY_REJECTED.

Promise: MAV-2, ACCEPTED means executed.

This is fixed: see journal/bug-132-mavlink-old-result.md.
"""

import math
import time

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_lost_first_datagram(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        client = MavlinkClient(host)
        require_setup(
            client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100) == "ACCEPTED", "3100 m was not accepted"
        )
        second = (
            (MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 4000)
            if IS_CONTROL
            else (MAV.MAV_CMD_DO_REPOSITION, 0, 0, 0, 0, math.nan, math.nan, 4000)
        )
        require_setup(client.call_command(*second) == "ACCEPTED", "4000 m was not accepted")
        client.link.mav.seq += 1
        time.sleep(1)
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, confirmation=1)
        time.sleep(1.5)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        print(result, altitude_m)
        return (
            f"3100 m got ACCEPTED, and the setpoint is {altitude_m} m"
            if result == "ACCEPTED" and altitude_m != 3100
            else None
        )


run_main(test_lost_first_datagram)

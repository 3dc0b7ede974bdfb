"""The delayed first frame of a setpoint that got TEMPORARILY_REJECTED executes, and undoes a later setpoint.

Steps, with one gateway and one unsigned link: the client sets 3100 m and 3200 m. It sets 3100 m again, and the link
delays that frame by about 1 s. Its retransmission, with `confirmation` 1, gets TEMPORARILY_REJECTED. The client sets
3300 m and gets ACCEPTED. Then the delayed frame arrives. With --control the first altitude is 3000 m.
With --no-retransmission it is 3000 m too, and the delayed frame is the only one of its call (bug 400).

Promise: MAV-2, a retransmitted setpoint never undoes a later one, and a command gets one final COMMAND_ACK.
mavlink.md: a link may delay a frame by 5 s.

This is fixed: see journal/bug-308-delayed-first-frame.md.
"""

import sys
import time

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

COMMAND = MAV.MAV_CMD_DO_CHANGE_ALTITUDE
RETRANSMITS = "--no-retransmission" not in sys.argv


def test_delayed_frame(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, delayed_frames = MavlinkClient(host), []
        first_altitude_m = 3100 if RETRANSMITS and not IS_CONTROL else 3000
        results = [client.call_command(COMMAND, value) for value in (first_altitude_m, 3200)]
        require_setup(results == ["ACCEPTED"] * 2, f"the first two setpoints got {results}")
        write_frame, client.link.write = client.link.write, delayed_frames.append
        client.send_command(COMMAND, 3100)
        client.link.write = write_frame
        time.sleep(0.5)
        retransmission_result = client.call_command(COMMAND, 3100, confirmation=1) if RETRANSMITS else None
        require_setup(client.call_command(COMMAND, 3300) == "ACCEPTED", "3300 m was not accepted")
        time.sleep(0.5)
        write_frame(delayed_frames[0])
        result = client.receive_result(2)
        time.sleep(1.5)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        summary = f"3100 m got {retransmission_result} and then {result}; altitude_m is {altitude_m}, expected 3300"
        print(summary)
        return f"MAV-2 broken: {summary}" if altitude_m != 3300 else None


run_main(test_delayed_frame)

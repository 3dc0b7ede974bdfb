"""Bug 308 remains if the link duplicates the delayed first frame: a rejected setpoint undoes another client's.

Steps, with one gateway: system 255 sets 3100 m and 3200 m. 6 s later it sets 3100 m, and the link delays that frame.
Its retransmission gets TEMPORARILY_REJECTED. System 254 sets 3300 m. The delayed frame arrives twice, 0.5 s apart.
With --control it arrives once.

Promise: MAV-2, a retransmitted setpoint never undoes a later one, and a command gets one final COMMAND_ACK.

This is fixed: see journal/bug-383-mavlink-duplicated-first-frame-executes.md.
"""

import time

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

COMMAND = MAV.MAV_CMD_DO_CHANGE_ALTITUDE


def test_duplicated_frame(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, delayed_frames = MavlinkClient(host), []
        results = [client.call_command(COMMAND, value) for value in (3100, 3200)]
        require_setup(results == ["ACCEPTED"] * 2, f"the first two setpoints got {results}")
        time.sleep(6)
        write_frame, client.link.write = client.link.write, delayed_frames.append
        client.send_command(COMMAND, 3100)
        client.link.write = write_frame
        time.sleep(0.5)
        results = [client.call_command(COMMAND, 3100, confirmation=1)]
        other_result = MavlinkClient(host, source_system=254).call_command(COMMAND, 3300)
        require_setup(other_result == "ACCEPTED", f"3300 m got {other_result}; expected ACCEPTED")
        for _ in range(1 if IS_CONTROL else 2):
            time.sleep(0.5)
            write_frame(delayed_frames[0])
            results.append(client.receive_result(1))
        time.sleep(1.5)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        summary = f"3100 m got {results}; altitude_m is {altitude_m}, expected 3300"
        print(summary)
        return f"MAV-2 broken: {summary}" if altitude_m != 3300 else None


run_main(test_duplicated_frame)

"""With no fault, a setpoint from a program's second run is dropped without an acknowledgement or a STATUSTEXT.

Steps: a pymavlink program sets 3100 m and 3200 m, waits for each acknowledgement, and exits. One second later its next
run, with a new socket, sets 3300 m and 3100 m. With --control the second run starts 6 s later.

Promise: MAV-2, a command gets one final COMMAND_ACK; B6, no command is lost. The frame has `confirmation` 0 and is no
duplicate, so mavlink.md makes it a new command.

This is fixed: see journal/bug-185-mavlink-next-run-dropped.md.
"""

import time

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def run_program(host: str, altitudes_m: list[int]) -> list[str | None]:
    client = MavlinkClient(host)
    results = [client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, altitude_m) for altitude_m in altitudes_m]
    print(altitudes_m, results, client.texts)
    client.link.close()
    return results


def test_next_run(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        require_setup(run_program(host, [3100, 3200]) == ["ACCEPTED"] * 2, "the first run was not accepted")
        time.sleep(6 if IS_CONTROL else 1)
        results = run_program(host, [3300, 3100])
        time.sleep(1.5)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        if results != ["ACCEPTED"] * 2 or altitude_m != 3100:
            return f"MAV-2 broken: the second run got {results}; altitude_m is {altitude_m}, expected 3100"
    return None


run_main(test_next_run)

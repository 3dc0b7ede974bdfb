"""With no fault, a client that commands 240 aircraft with one sequence counter gets its second setpoint rejected.

Steps: one unsigned pymavlink socket sends 3100 m to aircraft 1 to 240, of which aircraft 5 runs. One second after the
acknowledgement it sends 3200 m to them, and then 3300 m. With --immediate it does not pause, and with --control it
commands 200 aircraft.

Promise: MAV-2, a command gets one final COMMAND_ACK. mavlink.md advises one client for each 250 aircraft, and rejects
only a frame that may repeat an equal request, or that a later one has overtaken.
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import (
    IS_CONTROL,
    MAV,
    MAVLINK_BASE_PORT,
    RESULT_NAMES,
    MavlinkClient,
    isolate_process,
    start_shared_id_fleet,
)

from fleet import run_main

FLYING_AIRCRAFT, AIRCRAFT_COUNT = 5, 200 if IS_CONTROL else 240


def set_fleet_altitude(client: MavlinkClient, host: str, altitude_m: int) -> str | None:
    """Returns the result from FLYING_AIRCRAFT, or None after 3 s."""
    for aircraft in range(1, AIRCRAFT_COUNT + 1):
        client.link.destination_addr, client.target_system = (host, MAVLINK_BASE_PORT + aircraft), aircraft + 1
        client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, altitude_m)
        if aircraft == FLYING_AIRCRAFT:
            result = receive_aircraft_result(client)
    return result


def receive_aircraft_result(client: MavlinkClient, timeout_s: float = 3) -> str | None:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        message = client.link.recv_match(type="COMMAND_ACK", blocking=True, timeout=0.05)
        if message and message.get_srcSystem() == FLYING_AIRCRAFT + 1:
            return RESULT_NAMES[message.result]
    return None


def test_shared_counter(binary: str) -> str | None:
    isolate_process()
    with start_shared_id_fleet(binary, [FLYING_AIRCRAFT]) as fleet:
        host = fleet.gateway_hosts[0]
        client, results = MavlinkClient(host), []
        for altitude_m in (3100, 3200, 3300):
            results.append(set_fleet_altitude(client, host, altitude_m))
            # Reading during the pause prevents an overflow of the receive buffer.
            receive_aircraft_result(client, 0.05 if "--immediate" in sys.argv else 1)
        require_setup(results[0] == "ACCEPTED", f"the first setpoint got {results[0]}; expected ACCEPTED")
        time.sleep(1.5)
        altitude_m = get_json(host, f"/v1/aircraft/{FLYING_AIRCRAFT}")["setpoints"]["altitude_m"]
        summary = f"results {results}; altitude_m {altitude_m}"
        print(summary)
        return f"{summary}; expected 3300" if altitude_m != 3300 or results != ["ACCEPTED"] * 3 else None


run_main(test_shared_counter)

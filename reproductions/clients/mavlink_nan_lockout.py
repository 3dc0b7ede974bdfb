"""In a fleet of over 250 aircraft, one MAVLink setpoint with a NaN value disables MAVLink for two aircraft for good.

Steps: write a fleet file with 251 aircraft and unsigned MAVLink, and start the gateway and the five hosts of
aircraft 0. Send DO_REPOSITION with every value unset and the flag "change mode", as MAVSDK's `goto_location(nan,
nan, nan, nan)` does. Then send a fuel cut, from another client. Restart the gateway's host, wait until 25 s have
passed, and send it again.
With --control the altitude is 20,000 m, which is invalid too but finite.

Promises: MAV-3 (unset or out-of-range parameters are denied), MAV-2 (a command gets one final COMMAND_ACK) and LIM-2
(setpoints can't block a fuel cut).

This is fixed: see journal/bug-060-mavlink-nan-lockout.md.
"""

import math
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_shared_id_fleet, wait_for_commands

from fleet import run_main


def test_nan_lockout(binary: str) -> str | None:
    isolate_process()
    with start_shared_id_fleet(binary, [0]) as fleet:
        gateway_host = fleet.gateway_hosts[0]
        client = MavlinkClient(gateway_host)
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)
        require_setup(result == "ACCEPTED", f"the first setpoint got {result}: {client.texts}")
        altitude_m = 20000 if IS_CONTROL else math.nan
        invalid_result = client.call_command(
            MAV.MAV_CMD_DO_REPOSITION, -1, 1, 0, math.nan, math.nan, math.nan, altitude_m, timeout_s=3
        )
        trigger_time = time.monotonic()
        print(f"altitude {altitude_m}: {invalid_result} {client.texts[-1:]}")

        other_client = MavlinkClient(gateway_host, source_system=254)
        first_result = other_client.call_command(MAV.MAV_CMD_USER_1, 1, timeout_s=12)
        print(f"fuel cut: {first_result} {other_client.texts[-1:]}")
        if (invalid_result, first_result) == ("DENIED", "ACCEPTED"):
            return None
        fleet.stop_hosts(gateway_host)
        fleet.start_hosts(gateway_host)
        wait_for_commands(fleet)
        time.sleep(max(0, trigger_time + 25 - time.monotonic()))
        second_result = other_client.call_command(MAV.MAV_CMD_USER_1, 1, timeout_s=12)
        print(f"fuel cut after a restart: {second_result} {other_client.texts[-1:]}")
        return (
            f"MAV-2 and MAV-3 broken: the NaN altitude got {invalid_result}; a fuel cut then got {first_result}, "
            f"and {second_result} after a restart of the gateway"
        )


run_main(test_nan_lockout)

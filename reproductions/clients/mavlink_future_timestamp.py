"""After one signed command from a clock that was an hour ahead, a gateway restart locks its system ID out of MAVLink.

Steps: with signing, a client whose clock is one hour ahead sends a setpoint. The gateway is restarted. A client with
the same system ID and a correct clock then sends a fuel cut ten times, and reads every message in between. With
--control the gateway is not restarted, and the client catches up.

Promises: MAV-2, and docs/mavlink.md: "A frame with a stale timestamp gets a signed heartbeat, from which a client
with a slow clock catches up."

This is fixed: see journal/bug-063-mavlink-future-timestamp.md.
"""

import os
import signal
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

HOUR_IN_TIMESTAMP_UNITS = 3600 * 100_000


def test_future_timestamp(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, is_signed=True) as fleet:
        host = fleet.gateway_hosts[0]
        client = MavlinkClient(host, is_signed=True)
        client.link.mav.signing.timestamp += HOUR_IN_TIMESTAMP_UNITS
        client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, timeout_s=3)
        if not IS_CONTROL:
            os.kill(fleet.get_pid(host, "gateway"), signal.SIGKILL)
            time.sleep(1)
            wait_for_commands(fleet)
        client = MavlinkClient(host, is_signed=True)
        for _ in range(10):
            if result := client.call_command(MAV.MAV_CMD_USER_1, 1, timeout_s=1):
                require_setup(result == "ACCEPTED", f"the fuel cut got {result}: {client.texts}")
                return None
        return f"MAV-2 broken: 10 fuel cuts from a correct clock got no COMMAND_ACK: {client.texts[-1:]}"


run_main(test_future_timestamp)

"""One client's flood of the four setpoint commands makes the gateway drop another client's fuel cut without a reply.

Steps: one client sends DO_CHANGE_ALTITUDE, DO_REPOSITION, CONDITION_YAW and DO_CHANGE_SPEED, about 400 times a
second each. After 3.5 s another client sends a fuel cut four times, 0.25 s apart. With --control the flood has three
of the four commands.

Promise: LIM-2. Setpoints can't block a fuel cut.

This is fixed: see journal/bug-062-mavlink-floods.md.
"""

import math
import time

from deployment import get_json, repeat_in_background
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_transaction_flood(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        flooding_client, client, start_time, sent_count = (
            MavlinkClient(host, source_system=200),
            MavlinkClient(host),
            time.monotonic(),
            0,
        )

        def send_setpoints(_: int) -> None:
            nonlocal sent_count
            while sent_count < 400 * (time.monotonic() - start_time):
                sent_count += 1
                offset = sent_count / 1000
                flooding_client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3000 + offset)
                flooding_client.send_command(MAV.MAV_CMD_CONDITION_YAW, 90 + offset)
                flooding_client.send_command(MAV.MAV_CMD_DO_CHANGE_SPEED, 0, 150 + offset)
                if not IS_CONTROL:
                    flooding_client.send_command(
                        MAV.MAV_CMD_DO_REPOSITION, -1, 1, 0, 0, math.nan, math.nan, 3100 + offset
                    )

        with repeat_in_background(send_setpoints, 0.005):
            time.sleep(3.5)
            for confirmation in range(4):
                client.send_command(MAV.MAV_CMD_USER_1, 1, confirmation=confirmation)
                time.sleep(0.25)
        result = client.receive_result(12)
        stored_count = len(get_json(host, "/v1/commands?action=cut-fuel-valve")["commands"])
        if result != "ACCEPTED":
            return (
                f"LIM-2 broken: four transmissions of a fuel cut got {result}, and the history has {stored_count} "
                "fuel cuts"
            )
    return None


run_main(test_transaction_flood)

"""After a gateway restart, a retransmitted MAVLink setpoint executes again and undoes a later one.

Steps: a pymavlink client sets the altitude to 3100 m, and treats the acknowledgement as lost. Another operator sets
4000 m over HTTP, which executes. The gateway's process is killed, and its supervisor restarts it. The client
retransmits its command with `confirmation` 1, less than 5 s after the first acknowledgement. With --control the
gateway is not killed.
With --failover there are three replicas, nothing is killed, and the client retransmits to another replica.
With --stream nothing is killed, and the client sends 16 other altitudes before the operator's.

Promise: MAV-2. A retransmitted setpoint never undoes a later one.

This is fixed: see journal/bug-057-mavlink-retransmission-undo.md.
"""

import os
import signal
import sys
import time

from deployment import get_aircraft_status, require_executed, require_setup, submit_command
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main, wait_until

IS_FAILOVER, IS_STREAM = "--failover" in sys.argv, "--stream" in sys.argv


def test_retransmission(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=3 if IS_FAILOVER else 1) as fleet:
        host = fleet.gateway_hosts[0]
        client = MavlinkClient(host)
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)
        require_setup(result == "ACCEPTED", f"the first setpoint got {result}: {client.texts}")
        acknowledgement_time = time.monotonic()
        for index in range(16 if IS_STREAM and not IS_CONTROL else 0):
            client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3101 + index)
        require_executed(submit_command(host, "later-altitude", "set-altitude", value=4000))
        if IS_FAILOVER and not IS_CONTROL:
            client.select_host(fleet.gateway_hosts[1])
        elif not IS_CONTROL and not IS_STREAM:
            os.kill(fleet.get_pid(host, "gateway"), signal.SIGKILL)
            time.sleep(0.2)
            require_setup(
                wait_until(lambda: "mode" in get_aircraft_status(host), 3), "the gateway did not restart within 3 s"
            )
        delay_s = time.monotonic() - acknowledgement_time
        require_setup(
            delay_s < 4, f"the retransmission would be {delay_s:.1f} s after the acknowledgement; expected under 4 s"
        )
        result = client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, confirmation=1, timeout_s=12)
        time.sleep(1.5)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        print(f"retransmission after {delay_s:.1f} s: {result} {client.texts[-1:]}")
        if altitude_m != 4000:
            return (
                f"MAV-2 broken: the retransmission undid the later setpoint; altitude_m is {altitude_m}, expected 4000"
            )
    return None


run_main(test_retransmission)

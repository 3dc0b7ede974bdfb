"""A client that answers PING loses a valid command that it sends just after a denied one.

Steps: a pymavlink client answers pings, over a link with a round trip of 0.4 s. It sends the altitude 50 m, which is
denied, and 0.15 s later 3300 m. With --accepted the first is 3100 m and the second 50 m. With --recovered the round
trip falls to 0 first, and the client sends 3300 m only after it has received DENIED. With --control it answers no ping.
Promise: MAV-2, a command gets one final COMMAND_ACK, and none only if it is `unknown`.
This is fixed: see journal/bug-212-command-after-denial-dropped.md.
"""

import sys
import threading
import time

from deployment import get_aircraft_status
from operator_clients import (
    IS_CONTROL,
    MAV,
    RESULT_NAMES,
    MavlinkClient,
    isolate_process,
    start_fleet,
    wait_for_commands,
)

from fleet import run_main

IS_ACCEPTED, IS_RECOVERED = "--accepted" in sys.argv, "--recovered" in sys.argv


def test_crossing(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, results, delay_s = MavlinkClient(host), [], 0.4
        write_frame = client.link.write

        def write_delayed(frame: bytes) -> None:
            threading.Timer(delay_s, write_frame, (bytes(frame),)).start()

        def receive_messages(duration_s: float, result_count: int = 9) -> None:
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline and len(results) < result_count:
                message = client.link.recv_match(type=["PING", "COMMAND_ACK"], blocking=True, timeout=0.01)
                if message and message.get_type() == "COMMAND_ACK":
                    results.append(RESULT_NAMES[message.result])
                elif message and not IS_CONTROL:
                    client.link.mav.ping_send(message.time_usec, message.seq, 1, 1)

        client.link.write = write_delayed
        client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        receive_messages(2.6)
        delay_s = 0 if IS_RECOVERED else delay_s
        client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100 if IS_ACCEPTED else 50)
        receive_messages(*((2, 1) if IS_RECOVERED else (0.25 if IS_ACCEPTED else 0.15,)))
        client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 50 if IS_ACCEPTED else 3300)
        receive_messages(4, 2)
        time.sleep(0.5)
        result = f"results {results}; altitude_m {get_aircraft_status(host)['setpoints']['altitude_m']}"
        print(result)
        return f"MAV-2 broken: {result}; expected two results" if len(results) != 2 else None


run_main(test_crossing)

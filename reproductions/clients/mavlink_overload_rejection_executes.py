"""After a gateway's pause, a setpoint's only acknowledgement is TEMPORARILY_REJECTED, and the setpoint executes.

Steps, with one gateway: one client streams headings at 20 Hz. The gateway pauses for 1.6 s. After 1 s of that, a second
client sets 3300 m, and retransmits 0.5 s later. The backlog limit rejects the first frame, and admits the second.
With --mavsdk the second client is MAVSDK. With --control the gateway does not pause.

Promises: MAV-2; docs/mavlink.md, "The other frames of a rejected request don't execute for 5 s either".

The cause and the fix are in journal/bug-522-mavlink-overload-rejection-executes.md.
"""

import contextlib
import math
import os
import signal
import sys
import threading
import time

from deployment import get_aircraft_status, repeat_in_background, require_setup
from operator_clients import IS_CONTROL, MAV, MAVLINK_BASE_PORT, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


@contextlib.contextmanager
def connect_pymavlink(host: str):
    client = MavlinkClient(host)

    def set_altitude(altitude_m: float) -> list[str]:
        for confirmation in range(8):
            command = MAV.MAV_CMD_DO_CHANGE_ALTITUDE
            if result := client.call_command(command, altitude_m, confirmation=confirmation, timeout_s=0.5):
                return [result, *iter(lambda: client.receive_result(2), None)]
        return []

    yield set_altitude


@contextlib.contextmanager
def connect_mavsdk(host: str):
    from mavsdk import ComponentType, Configuration, Mavsdk
    from mavsdk.plugins.action import Action
    from mavsdk.plugins.action.action import ActionError

    def set_altitude(altitude_m: float) -> list[str]:
        try:
            action.goto_location(math.nan, math.nan, altitude_m, math.nan)
        except ActionError as error:
            return [] if error.result.name == "TIMEOUT" else [error.result.name]
        return ["ACCEPTED"]

    with Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client:
        client.add_any_connection(f"udpout://{host}:{MAVLINK_BASE_PORT}")
        action = Action(require_setup(client.first_autopilot(10), "MAVSDK found no autopilot within 10 s"))
        yield set_altitude


def test_rejected_setpoint(binary: str) -> str | None:
    isolate_process()
    connect_client = connect_mavsdk if "--mavsdk" in sys.argv else connect_pymavlink
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        pid, heading_client = fleet.get_pid(host, "gateway"), MavlinkClient(host, source_system=200)

        def send_heading(index: int) -> None:
            heading_client.send_command(MAV.MAV_CMD_CONDITION_YAW, 90 + index / 10)

        with connect_client(host) as set_altitude, repeat_in_background(send_heading, 0.05):
            time.sleep(2)
            if not IS_CONTROL:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(1)
            threading.Timer(0.6, os.kill, (pid, signal.SIGCONT)).start()
            results = require_setup(set_altitude(3300), "the setpoint got no acknowledgement")
            time.sleep(2)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        summary = f"the request got {results}; altitude_m is {altitude_m}"
        print(summary)
        return f"{summary}, expected 3000" if results[0] != "ACCEPTED" and altitude_m == 3300 else None


run_main(test_rejected_setpoint)

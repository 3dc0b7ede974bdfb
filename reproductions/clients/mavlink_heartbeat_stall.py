"""While one MAVLink command waits for the gateway, its aircraft's port sends no heartbeat to any client.

Steps: start a single gateway, and delay each of its fsyncs by 2.5 s. One client sends a setpoint, and another only
listens. The aircraft flies, and /v1/aircraft shows that. With --control the setpoint is sent over HTTP.

Promise: MAV-4. Heartbeats come at 1 Hz unless the aircraft is unreachable.

This is fixed: see journal/bug-065-mavlink-heartbeat-stall.md.
"""

import time

from deployment import get_aircraft_status, post_command, repeat_in_background, require_setup
from fault_injection import delay_fsync
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_heartbeat_stall(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        listener, client, modes = MavlinkClient(host, source_system=200), MavlinkClient(host), set()
        listener.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)

        def send_setpoint(index: int) -> None:
            modes.add(get_aircraft_status(host).get("mode"))
            if index == 1 and IS_CONTROL:
                post_command(host, "altitude", "set-altitude", wait_ms=0, value=3100)
            elif index == 1:
                client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100)

        with delay_fsync(fleet.get_pid(host, "gateway"), 2.5), repeat_in_background(send_setpoint, 0.7):
            times = [time.monotonic()]
            while times[-1] < times[0] + 10:
                listener.link.recv_match(type="HEARTBEAT", blocking=True, timeout=12)
                times.append(time.monotonic())
        require_setup(modes == {"flying"}, f"the aircraft's modes were {modes}; expected only flying")
        longest_s = max(later - earlier for earlier, later in zip(times, times[1:], strict=False))
        if longest_s > 2:
            return f"MAV-4 broken: a flying aircraft had no heartbeat for {longest_s:.1f} s"
    return None


run_main(test_heartbeat_stall)

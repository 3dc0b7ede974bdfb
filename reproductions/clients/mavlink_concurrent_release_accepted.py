"""Two MAVLink clients both get ACCEPTED for one cargo release.

Steps: the cargo actuator pauses for 0.3 s. Meanwhile two clients with different system IDs each request a release.
With --control the second requests it after the first one's acknowledgement, and gets DENIED.

Promise: MAV-1, a repeat gets DENIED instead of ACCEPTED if the action executed for another client.

This is fixed: see journal/bug-133-mavlink-concurrent-release.md.
"""

import os
import signal
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_concurrent_release(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, has_external_physics=True) as fleet:
        first, second = (MavlinkClient(fleet.gateway_hosts[0], source_system=system) for system in (255, 200))
        pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        os.kill(pid, signal.SIGSTOP)
        first.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        time.sleep(0.15)
        if not IS_CONTROL:
            second.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        time.sleep(0.15)
        os.kill(pid, signal.SIGCONT)
        require_setup(first.receive_result(16) == "ACCEPTED", "the first release was not accepted")
        if IS_CONTROL:
            second.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        result = second.receive_result(16)
        print(result, second.texts)
        return (
            f"both clients got ACCEPTED; release_count is {fleet.physics.count_releases()}"
            if result == ("ACCEPTED")
            else None
        )


run_main(test_concurrent_release)

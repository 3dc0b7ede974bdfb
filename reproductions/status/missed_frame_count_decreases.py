"""`missed_frame_count` and `gerrow_aircraft_missed_frames_total` decrease when the gateway restarts.

Steps: `gerrow up`. Pause the device process (`airframe`) for 4 s and let it continue. Read the count, kill the
gateway, and read it again. With --control two channels are paused instead, which also causes the safe state.

Promise (API-9, gateway.md "Alerts and metrics"): "a restart of the gateway or of actuator:surfaces sets none of them
back".

The cause and the fix are in journal/bug-088-counters-go-back.md.
"""

import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test_count_after_restart(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=0, lane_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()

        def read_count() -> int:
            fleet.wait_until_healthy()
            time.sleep(1)
            return fleet.get_json(fleet.gateway_hosts[0], "/v1/aircraft/0")["missed_frame_count"]

        pids = [
            fleet.find_processes(name)[0][1]
            for name in (["channel:0", "channel:1"] if "--control" in sys.argv else ["airframe"])
        ]
        for signal_number, delay_s in ((signal.SIGSTOP, 4), (signal.SIGCONT, 1)):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(delay_s)
        count_before = require_setup(read_count(), "the pause caused no missed frame")
        gateway_pid = fleet.find_processes("gateway")[0][1]
        os.kill(gateway_pid, signal.SIGKILL)
        wait_until(lambda: [pid for _, pid in fleet.find_processes("gateway") if pid != gateway_pid], 5)
        count_after = read_count()
        return (
            f"missed_frame_count went from {count_before} to {count_after} when the gateway restarted"
            if count_after < count_before
            else None
        )


run_main(test_count_after_restart)

"""After an aircraft has lost its disk, `missed_frame_count` ignores new missed frames, and later decreases.

Steps: one onboard host and a ground host. Pause both controllers for 8 s. Restart the onboard host with an empty data
directory. Pause both controllers for 3 s, and compare the counts. Restart the gateway. Control: the disk is kept.
Promises: B4, "A frame that misses its deadline is marked missed";
API-9, "Restarts don't reset frame or command counts".
"""

import os
import shutil
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_missed_frame_count(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet:
        gateway, host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]

        def read_count() -> int:
            fleet.wait_until_healthy()
            time.sleep(1)
            return fleet.get_json(gateway, "/v1/aircraft/0")["missed_frame_count"]

        def pause_controllers(duration_s: float) -> None:
            pids = [fleet.find_processes(f"controller:{index}")[0][1] for index in (0, 1)]
            for signal_number, delay_s in ((signal.SIGSTOP, duration_s), (signal.SIGCONT, 1)):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(delay_s)

        fleet.start_hosts()
        read_count()
        pause_controllers(8)
        fleet.stop_hosts(host)
        if "--control" not in sys.argv:
            shutil.rmtree(fleet.root / host)
        fleet.start_hosts(host)
        time.sleep(4)
        first_count = read_count()
        pause_controllers(3)
        second_count = read_count()
        fleet.stop_hosts(gateway)
        fleet.start_hosts(gateway)
        third_count = read_count()
    summary = f"count {first_count}; after a safe state of 3 s {second_count}; after a gateway restart {third_count}"
    print(summary)
    return summary if second_count < first_count + 100 else None


run_main(test_missed_frame_count)

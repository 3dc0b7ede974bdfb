"""After a gateway start, a command for an actuator without its device delays a fuel cut by up to 5.4 s.

Steps (six onboard hosts, one gateway): drop the packets between the host of `actuator:cargo` and the airframe host.
Kill the gateway. 2 s later, after its expiry wait, submit a release and a fuel cut. The cut waits 3.8 s, or 5.4 s if
it is submitted directly after the start. --control omits the kill.

Promise: API-7. Cause: `admit_command` (crates/protocol/src/uplink/queue.rs) starts its 1 s timeout for an unread mark
only after `PROGRESS_TIMEOUT_NS` (3 s), also if a fuel cut waits.
"""

import signal
import sys
import time

from fault_injection import enter_private_namespaces
from fuel_cut_support import check_fuel_cut, measure_fuel_cut_delay, signal_processes, submit_commands
from routed_fleet import RoutedFleet

from fleet import run_main


def test_fuel_cut(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        gateway, cargo_host = fleet.gateway_hosts[0], fleet.find_processes("actuator:cargo")[0][0]
        with fleet.drop_packets([cargo_host], fleet.airframe_hosts):
            if "--control" not in sys.argv:
                signal_processes(fleet, signal.SIGKILL, "gateway")
            time.sleep(2)
            start_time = time.time()
            submit_commands(fleet, gateway, release="release-cargo", cut="cut-fuel-valve")
            return check_fuel_cut(fleet, gateway, measure_fuel_cut_delay(fleet, start_time, 11))


run_main(test_fuel_cut)

"""After a gateway start, a new fuel cut is refused in favour of a setpoint if the valve's mark is 1 s late.

Steps (six onboard hosts, one gateway): kill the gateway. 1.6 s later, pause `actuator:fuel` for 1.45 s, and submit
a fuel cut and a setpoint. --control omits the kill.

Promise: B2. API-7 excuses only a dead actuator. Build 70308360 executes the cut.
Cause: `admit_command` (crates/protocol/src/uplink/queue.rs) starts `REFUSAL_DELAY_NS` as soon as any later command
is signable, also if the command with the unread mark is a fuel cut.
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
        gateway = fleet.gateway_hosts[0]
        if "--control" not in sys.argv:
            signal_processes(fleet, signal.SIGKILL, "gateway")
        time.sleep(1.6)
        signal_processes(fleet, signal.SIGSTOP, "actuator:fuel")
        time.sleep(0.2)
        start_time = time.time()
        submit_commands(fleet, gateway, cut="cut-fuel-valve", heading="set-heading")
        time.sleep(1.25)
        signal_processes(fleet, signal.SIGCONT, "actuator:fuel")
        return check_fuel_cut(fleet, gateway, measure_fuel_cut_delay(fleet, start_time, 8), max_delay_s=6)


run_main(test_fuel_cut)

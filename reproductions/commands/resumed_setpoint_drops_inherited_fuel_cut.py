"""After a gateway restart, an inherited fuel cut is refused if its mark arrives 100 ms after a later command's.

Steps (six onboard hosts, one gateway): pause `actuator:cargo` for 3 s, submit a release, a fuel cut and a setpoint,
and kill the gateway. 1.6 s later, pause `actuator:fuel` for 0.6 s. --control omits that pause.

Promise: B2. API-7 excuses only a dead actuator. Build 70308360 executes the cut.
Cause: `find_highest_inherited_mark` (crates/protocol/src/uplink/recovery.rs) resumes the setpoint without the valve's
mark. `resume_command` (queue.rs) then counts it as a waiter, and `RESUME_TIMEOUT_NS` (100 ms) rejects the cut.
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
        gateway, start_time = fleet.gateway_hosts[0], time.time()
        paused_names = [] if "--control" in sys.argv else ["actuator:fuel"]
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
        submit_commands(fleet, gateway, release="release-cargo", cut="cut-fuel-valve", heading="set-heading")
        time.sleep(0.2)
        signal_processes(fleet, signal.SIGKILL, "gateway")
        time.sleep(1.6)
        signal_processes(fleet, signal.SIGSTOP, *paused_names)
        time.sleep(0.6)
        signal_processes(fleet, signal.SIGCONT, *paused_names)
        time.sleep(0.6)
        signal_processes(fleet, signal.SIGCONT, "actuator:cargo")
        return check_fuel_cut(fleet, gateway, measure_fuel_cut_delay(fleet, start_time, 8), max_delay_s=6)


run_main(test_fuel_cut)

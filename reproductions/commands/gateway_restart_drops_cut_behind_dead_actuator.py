"""A fuel cut behind a command for a dead actuator never executes if the gateway restarts on its intact disk.

Steps (six onboard hosts, one gateway): pause `actuator:cargo`, submit a release and a fuel cut with `ttl_ms` 15000,
and kill the gateway 0.5 s later. The cut stays open for 15 s, and is then `refused`. --control omits the kill.

Promises: B2, "exactly once unless both output controllers are down"; API-7.
Cause: `is_resumable` (crates/protocol/src/uplink/queue.rs) needs the marks of all four actuators. The timeout in
`resume_command` applies only if a command that is not inherited waits.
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
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
        submit_commands(fleet, gateway, ttl_ms=15000, release="release-cargo", cut="cut-fuel-valve")
        time.sleep(0.5)
        if "--control" not in sys.argv:
            signal_processes(fleet, signal.SIGKILL, "gateway")
        return check_fuel_cut(fleet, gateway, measure_fuel_cut_delay(fleet, start_time, 16), max_delay_s=6)


run_main(test_fuel_cut)

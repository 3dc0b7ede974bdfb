"""After a failover, the new leader renews a stalled setpoint, and the fuel cut behind it waits 3.3 s.

Steps (six onboard hosts, three replicas, no link delay): pause the sensors, submit a setpoint and a fuel cut, and kill
the leader 1.1 s later. --control omits the kill.

Promise: API-7. Cause: `Uplink::new` (crates/protocol/src/uplink/mod.rs) restores `stalled_actuators` only from
commands with a `first_bound_frame`, and this setpoint was never bound.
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
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(3)
        leader = fleet.find_leader()
        follower = next(host for host in fleet.gateway_hosts if host != leader)
        signal_processes(fleet, signal.SIGSTOP, "sensor:0", "sensor:1", "sensor:2")
        time.sleep(0.1)
        start_time = time.time()
        submit_commands(fleet, follower, heading="set-heading", cut="cut-fuel-valve")
        time.sleep(1.1)
        if "--control" not in sys.argv:
            fleet.stop_hosts(leader)
        return check_fuel_cut(fleet, follower, measure_fuel_cut_delay(fleet, start_time, 11))


run_main(test_fuel_cut)

"""On a short ground link, the timeouts of a dead actuator and a partitioned one add up in front of a fuel cut.

Steps (six onboard hosts, three replicas): pause `actuator:cargo`, and drop the packets between the host of
`actuator:engine` and those of the controllers. Submit a release, an engine restart and a fuel cut. The cut waits 3.5 s.
--control pauses `actuator:engine` instead of the partition.

Promise: API-7; docs/gateway.md, "at most 2 s ... and the waits for several actuators overlap".
Cause: `find_unresponsive_actuators` (crates/protocol/src/uplink/queue.rs) probes over the ground link, which works,
so the engine restart is renewed until it is first in the queue.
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
        gateway, engine_host = fleet.gateway_hosts[0], fleet.find_processes("actuator:engine")[0][0]
        controller_hosts = [fleet.find_processes(f"controller:{index}")[0][0] for index in (0, 1)]
        is_control = "--control" in sys.argv
        with fleet.drop_packets([engine_host], controller_hosts, loss=0.0001 if is_control else 1):
            signal_processes(fleet, signal.SIGSTOP, "actuator:cargo", *["actuator:engine"] * is_control)
            start_time = time.time()
            submit_commands(fleet, gateway, release="release-cargo", restart="restart-engine", cut="cut-fuel-valve")
            return check_fuel_cut(fleet, gateway, measure_fuel_cut_delay(fleet, start_time, 11))


run_main(test_fuel_cut)

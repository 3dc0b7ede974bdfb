"""After a restart of the airframe, a fuel cut is `lost` while a checkpoint replica on its actuator's host is paused.

Steps, with six onboard machines, an airframe host, three lanes and three replicas:
1. The process `airframe` on the host of `actuator:fuel`, which only keeps a replica there, is paused.
   A fuel cut executes, since the actuator does not need that process.
2. The airframe's own process is killed, and its supervisor restarts it. The aircraft flies again, with no alert.
3. A fuel cut is submitted. Every channel, controller, lane and actuator runs and is connected.
With --control the paused replica is that of the host of `actuator:cargo`.

Promise B2: exactly once unless both controllers are down. docs/airframe.md: an effect waits for a write quorum,
which five of six replicas give here. 829db40 executes the fuel cut.

The cause and the fix are in journal/bug-190-unread-replica-blocks-fuel-cut.md.
"""

import os
import signal
import sys
import time

from deployment import require_executed
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_fuel_cut_executes(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]
        host = fleet.find_processes("actuator:cargo" if "--control" in sys.argv else "actuator:fuel")[0][0]
        os.kill(fleet.list_children(host)[0, "airframe"], signal.SIGSTOP)
        require_executed(fleet.post_command(gateway, "cut-1", "cut-fuel-valve")[1])
        require_executed(fleet.post_command(gateway, "restart-1", "restart-engine")[1])
        os.kill(fleet.list_children(fleet.airframe_hosts[0])[0, "airframe"], signal.SIGKILL)
        time.sleep(3)
        require_executed(fleet.post_command(gateway, "heading-1", "set-heading", value=100)[1])
        command = fleet.post_command(gateway, "cut-2", "cut-fuel-valve")[1]
        if command["state"] == "executed":
            return None
        status = fleet.get_json(gateway, "/v1/aircraft/0")
        return (
            f"the fuel cut is {command['state']!r}: {command['reason']}. The mode is {status['mode']!r}, "
            f"and the alert {status['alert']!r}: {status['alert_reasons']}"
        )


run_main(test_fuel_cut_executes)

"""At a ground round trip of 0.9 s, one immediate restart of an actuator can still drop its command (bug 436).

Steps (six onboard hosts, one gateway), up to 12 times: submit a release and a fuel cut, and kill `actuator:cargo` once
before the release arrives. --cut-first: a fuel cut and a setpoint, and `actuator:fuel` is killed.
--control omits the second command.

Promises: B2; CHANGELOG.md, "one restart of an actuator on a long link drops no command ahead of a fuel cut".
Probable cause: `renew_command` (crates/protocol/src/uplink/queue.rs) rejects on `is_blocking && has_expired` before
the closure for the old boot has returned, so the grace period is never applied.
"""

import signal
import sys
import time

from fault_injection import enter_private_namespaces
from fuel_cut_support import signal_processes, submit_commands
from routed_fleet import RoutedFleet

from fleet import run_main


def count_effects(fleet: RoutedFleet) -> int:
    return sum(entry["kind"] == "effect" for entry in fleet.list_effects())


def test_actuator_restart(binary: str) -> str | None:
    enter_private_namespaces()
    process_name, actions = "actuator:cargo", ["release-cargo", "cut-fuel-valve"]
    if "--cut-first" in sys.argv:
        process_name, actions = "actuator:fuel", ["cut-fuel-valve", "set-heading"]
    actions = actions[:1] if "--control" in sys.argv else actions
    with RoutedFleet(binary, gateway_count=1) as fleet:
        fleet.delay_ground_link(0.45, 0, 0)
        fleet.start_hosts()
        gateway = fleet.gateway_hosts[0]
        for index in range(12):
            fleet.wait_until_healthy()
            time.sleep(2)
            expected_count = count_effects(fleet) + sum(action != "set-heading" for action in actions)
            commands = {f"{action}-{index}": action for action in actions}
            submit_commands(fleet, gateway, **commands)
            time.sleep(0.28 + 0.03 * (index % 4))
            signal_processes(fleet, signal.SIGKILL, process_name)
            paths = [f"/v1/commands/{command_id}?wait_ms=12000" for command_id in commands]
            states = [fleet.send_request(gateway, "GET", path)[1]["state"] for path in paths]
            if (effect_count := count_effects(fleet)) != expected_count:
                return f"trial {index}: {actions=}, {states=}, {effect_count=}, {expected_count=}"
    return None


run_main(test_actuator_restart)

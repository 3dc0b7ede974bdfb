"""After a change that retires a machine and raises the number of hosts, `gerrow check` reports false violations.

Steps: three onboard hosts and a single gateway fly without a fault, and stop in order. The third host is replaced, and
the gateway gets replicas. The data is moved by the documented commands, and the fleet flies and stops again.
With --two the second host is replaced too. With --control no host is replaced.

Promises: REC-1, REC-2.

This is fixed: see journal/bug-418-replaced-host-false-violations.md.
"""

import sys
import time

from operations_support import change_fleet
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

GATEWAYS = list_addresses(101, 1)


def run_flight(fleet: ReconfigurableDeployment, command_id: str) -> None:
    fleet.start_hosts()
    fleet.wait_for_flight()
    execute_action(GATEWAYS[0], 0, command_id, "set-heading", value=100)
    time.sleep(2)
    fleet.terminate_hosts()


def list_changed_hosts() -> list[str]:
    first, second, third, fourth, fifth = list_addresses(1, 5)
    if IS_CONTROL:
        return [first, second, third]
    return [first, fifth if "--two" in sys.argv else second, fourth]


def test_changed_indexes(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 3), [GATEWAYS])
        fleet.run_keygen()
        run_flight(fleet, "before-change")
        change_fleet(fleet, 1, list_changed_hosts(), [list_addresses(101, 3)], is_move_forced=True)
        run_flight(fleet, "after-change")
        return fleet.check_promises()


run_isolated(test_changed_indexes)

"""After a fault-free change of the hosts, `gerrow check` reports false violations.

Steps: a fleet flies, stops in order, changes by docs/deployment.md, and flies again. `check` gets each current host.
By default two onboard hosts go and two gateway replicas come, so the host count stays equal. With --control no
replica is added. With --regrow the fleet grows, shrinks and grows again, with one host replaced.

Promises: REC-1, REC-2.

This is fixed: see journal/bug-426-changed-roles-false-violations.md.
"""

import sys
import time

from operations_support import change_fleet
from operator_procedures import ADDRESS_PREFIX, ReconfigurableDeployment, execute_action, run_isolated

# Each layout has the last octets of the onboard hosts, the gateway's hosts and the airframe hosts.
VARIANTS = {
    "--replicas": [([1, 2, 3, 4, 5], [101], [50]), ([1, 2, 3], [101, 102, 103], [50])],
    "--control": [([1, 2, 3, 4, 5], [101], [50]), ([1, 2, 3], [101], [50])],
    "--second-airframe": [([1, 2, 3], [101], [50]), ([1, 3], [101], [51, 50])],
    "--five-to-airframe": [([1, 2, 3, 4, 5], [101], []), ([1, 2, 3, 4], [101], [5])],
    "--regrow": [
        ([1, 2, 3], [101], [50]),
        ([1, 2, 3, 4], [101], [50]),
        ([1, 2, 3], [101], [50]),
        ([1, 5, 3], [101, 102, 103], [50]),
    ],
}


def format_addresses(octets: list[int]) -> list[str]:
    return [f"{ADDRESS_PREFIX}.{octet}" for octet in octets]


def test_changed_hosts(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        for index, layout in enumerate(VARIANTS[sys.argv[2] if len(sys.argv) > 2 else "--replicas"]):
            onboard_hosts, gateway_hosts, airframe_hosts = map(format_addresses, layout)
            if index == 0:
                fleet.write_fleet_file(1, onboard_hosts, [gateway_hosts], airframe_hosts=airframe_hosts)
                fleet.run_keygen()
            else:
                change_fleet(fleet, 1, onboard_hosts, [gateway_hosts], airframe_hosts=airframe_hosts)
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(gateway_hosts[0], 0, f"heading-{index}", "set-heading", value=100)
            execute_action(gateway_hosts[0], 0, f"release-{index}", "release-cargo")
            time.sleep(2)
            fleet.terminate_hosts()
        for tool in ("replay", "check"):
            result = fleet.run_gerrow(tool, *fleet.hosts)
            print(f"{tool} exited with {result.returncode}\n{result.stderr}{result.stdout[:3000]}")
        return fleet.check_promises()


run_isolated(test_changed_hosts)

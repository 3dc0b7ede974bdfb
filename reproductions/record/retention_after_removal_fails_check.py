"""`gerrow check` exits with 1 on a healthy fleet once the size bound has deleted a removed aircraft's frames.

Steps, with one onboard host and a gateway host. `--max-record-mib 1` shortens step 2. There is no fault.
1. Five aircraft fly. One is removed as in docs/deployment.md, "Changing the fleet".
2. The others fly until the onboard host has deleted the removed aircraft's segments. The gateway's host keeps its own.
With --control the bound is the default, so nothing is deleted.

Promises REC-1 and REC-2; docs/record.md says that `size_bound` does not violate `record`.
"""

import time

from deployment import require_setup
from operations_support import change_fleet
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

ONBOARD_HOSTS, GATEWAYS = list_addresses(1, 1), [list_addresses(101, 1)]


class BoundedDeployment(ReconfigurableDeployment):
    has_small_bound = False

    def list_host_arguments(self, host: str) -> list[str]:
        return super().list_host_arguments(host) + (["--max-record-mib", "1"] if self.has_small_bound else [])


def test_check_after_retention(binary: str) -> str | None:
    with BoundedDeployment(binary, has_external_physics=False) as fleet:
        fleet.write_fleet_file(5, ONBOARD_HOSTS, GATEWAYS)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(20)
        fleet.terminate_hosts()
        fleet.has_small_bound = not IS_CONTROL
        change_fleet(fleet, 4, ONBOARD_HOSTS, GATEWAYS)
        fleet.start_hosts()
        fleet.wait_for_flight()
        pattern = f"{ONBOARD_HOSTS[0]}/earlier-records/*/record/aircraft-4/*.segment"
        is_deleted = wait_until(lambda: not list(fleet.root.glob(pattern)), 20 if IS_CONTROL else 60, 0.5)
        require_setup(is_deleted != IS_CONTROL, f"is_deleted is {is_deleted} for {pattern}")
        fleet.terminate_hosts()
        result = fleet.run_gerrow("check", *fleet.hosts)
        if result.returncode:
            return f"gerrow check exited with {result.returncode}: {(result.stdout or result.stderr).splitlines()[-1]}"
    return None


run_isolated(test_check_after_retention)

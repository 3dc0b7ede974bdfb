"""A revoked token commands the fleet's only gateway, which a machine joins with its old configured `token_file`.

Steps: two replicated gateways set `token_file`. A replica of gateway 1 is replaced, and `former` is revoked there.
Gateway 1 is then merged into gateway 0, which keeps two replicas and gets the replaced machine as its third.
With --control gateway 1 stays. Promises: SEC-1; docs/gateway.md ("brings no operator into the next one").
"""

import time

from operations_support import change_fleet
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment, submit_release


def test_revoked_token(binary: str) -> str | None:
    onboard_hosts, first_hosts, second_hosts = list_addresses(1, 1), list_addresses(101, 3), list_addresses(111, 3)
    reused_host = second_hosts[2]
    with TokenDeployment(binary, False) as fleet:
        fleet.token_file_name = "operators.json"
        fleet.write_fleet_file(2, onboard_hosts, [first_hosts, second_hosts])
        fleet.run_keygen()
        former_token = fleet.add_operator(reused_host, "former")
        first_token = fleet.add_operator(first_hosts[0], "first")
        fleet.start_hosts()
        fleet.wait_for_commands(first_hosts, first_token)
        fleet.wait_for_commands(second_hosts, former_token, 1)
        fleet.terminate_hosts()
        second_hosts = second_hosts[:2] + list_addresses(114, 1)
        change_fleet(fleet, 2, onboard_hosts, [first_hosts, second_hosts])
        fleet.start_hosts()
        fleet.wait_for_commands(first_hosts, first_token)
        fleet.wait_for_commands(second_hosts, former_token, 1)
        fleet.run_token(second_hosts[0], "revoke", "former")
        fleet.terminate_hosts()
        first_hosts = [*first_hosts[:2], reused_host]
        gateways = [first_hosts, second_hosts] if IS_CONTROL else [first_hosts]
        print("has_moved:", change_fleet(fleet, 2, onboard_hosts, gateways))
        fleet.start_hosts()
        fleet.wait_for_commands(first_hosts, first_token)
        time.sleep(2)
        state = submit_release(first_hosts[0], former_token)
        return state and f"a release with a revoked token of gateway 1 is {state} at gateway 0"


run_isolated(test_revoked_token)

"""A revoked token commands another gateway, which its machine joins through `move-data` with a configured `token_file`.

Steps: two replicated gateways set `token_file`. A replica of gateway 0 is replaced, and `former` is revoked there. The
replaced machine then becomes a replica of gateway 1, in a change that also replaces the onboard host and needs a move.
With --control the onboard host stays, so no data moves. Promises: SEC-1; docs/gateway.md ("brings no operator into the
next one"); CHANGELOG.md ("through `move-data` or a configured `token_file` either").
"""

import time

from deployment import require_setup
from operations_support import change_fleet
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment, submit_release


def test_revoked_token(binary: str) -> str | None:
    onboard_hosts, first_hosts, second_hosts = list_addresses(1, 1), list_addresses(101, 3), list_addresses(111, 3)
    reused_host = first_hosts[2]
    with TokenDeployment(binary, False) as fleet:
        fleet.token_file_name = "operators.json"
        fleet.write_fleet_file(2, onboard_hosts, [first_hosts, second_hosts])
        fleet.run_keygen()
        former_token = fleet.add_operator(reused_host, "former")
        second_token = fleet.add_operator(second_hosts[0], "second")
        fleet.start_hosts()
        fleet.wait_for_commands(first_hosts, former_token)
        fleet.wait_for_commands(second_hosts, second_token, 1)
        fleet.terminate_hosts()
        first_hosts = first_hosts[:2] + list_addresses(104, 1)
        change_fleet(fleet, 2, onboard_hosts, [first_hosts, second_hosts])
        fleet.start_hosts()
        fleet.wait_for_commands(first_hosts, former_token)
        fleet.wait_for_commands(second_hosts, second_token, 1)
        fleet.run_token(first_hosts[0], "revoke", "former")
        fleet.terminate_hosts()
        second_hosts = [*second_hosts[:2], reused_host]
        has_moved = change_fleet(fleet, 2, list_addresses(1 if IS_CONTROL else 2, 1), [first_hosts, second_hosts])
        require_setup(has_moved != IS_CONTROL, f"has_moved is {has_moved}")
        fleet.start_hosts()
        fleet.wait_for_commands(second_hosts, second_token, 1)
        time.sleep(2)
        state = submit_release(second_hosts[0], former_token, 1)
        return state and f"a release with a revoked token of gateway 0 is {state} at gateway 1"


run_isolated(test_revoked_token)

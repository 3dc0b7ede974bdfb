"""A start with a configured `token_file` makes the new fleet the owner of another fleet's unretired tokens.json.

Steps: a gateway's machine with the operator `former` in tokens.json becomes a replica in another fleet, which sets
`token_file`. After a flight that key is removed, and another replica's file is renamed to tokens.json.
With --control the second fleet never sets `token_file`. Promises: SEC-1; docs/gateway.md ("in this fleet or another").
"""

import time

from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment, submit_release


def test_foreign_operator(binary: str) -> str | None:
    onboard_hosts, replicas = list_addresses(1, 1), list_addresses(101, 3)
    with TokenDeployment(binary, False) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [replicas[:1]])
        fleet.run_keygen()
        former_token = fleet.add_operator(replicas[0], "former")
        fleet.start_hosts()
        fleet.wait_for_commands(replicas[:1], former_token)
        fleet.terminate_hosts()
        fleet.delete_fleet()
        fleet.token_file_name = None if IS_CONTROL else "operators.json"
        fleet.write_fleet_file(1, onboard_hosts, [replicas])
        fleet.run_keygen(has_new_secret=True)
        current_token = fleet.add_operator(replicas[1], "current")
        fleet.start_hosts()
        fleet.wait_for_commands(replicas, current_token)
        fleet.terminate_hosts()
        if not IS_CONTROL:
            (fleet.root / replicas[1] / "operators.json").rename(fleet.root / replicas[1] / "tokens.json")
        fleet.token_file_name = None
        fleet.start_hosts()
        fleet.wait_for_commands(replicas, current_token)
        time.sleep(2)
        state = submit_release(replicas[1], former_token)
        return state and f"the release of the other fleet's operator is {state}"


run_isolated(test_foreign_operator)

"""A machine that has left a gateway returns under a new address, and a token that was revoked meanwhile commands.

Steps: a single gateway moves to a second machine, where `former` is revoked. That machine is lost. The first machine,
which now has another address, replaces it with `move-data --allow-missing`.
With --control it keeps its address. Promises: SEC-1; docs/gateway.md ("brings no operator into the next one").
"""

import operations_support
from deployment import require_setup
from operations_support import change_fleet, move_data, send_with_token
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment, submit_release

from fleet import wait_until


def test_revoked_token(binary: str) -> str | None:
    onboard_hosts, [first_host, lost_host, new_host] = list_addresses(1, 1), list_addresses(101, 3)
    with TokenDeployment(binary, False) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [[first_host]])
        fleet.run_keygen()
        token = fleet.add_operator(first_host, "former")
        fleet.start_hosts()
        fleet.wait_for_commands([first_host], token)
        fleet.terminate_hosts()
        change_fleet(fleet, 1, onboard_hosts, [[lost_host]], is_move_forced=True)
        fleet.start_hosts()
        fleet.wait_for_commands([lost_host], token)
        fleet.run_token(lost_host, "revoke", "former")
        require_setup(send_with_token(lost_host, token)[0] == 401, "the revoked token does not get 401")
        fleet.terminate_hosts()
        new_host = first_host if IS_CONTROL else new_host
        (fleet.root / first_host).rename(fleet.root / new_host)
        fleet.write_fleet_file(1, onboard_hosts, [[new_host]])
        fleet.run_keygen()
        commands = operations_support.MOVE_COMMANDS
        operations_support.MOVE_COMMANDS = commands.replace("move-data", "move-data --allow-missing")
        move_data(fleet, onboard_hosts)
        fleet.start_hosts()
        require_setup(wait_until(lambda: send_with_token(new_host, token)[0] in (200, 401), 30), "no reply in 30 s")
        if send_with_token(new_host, token)[0] == 401:
            return None
        fleet.wait_for_commands([new_host], token)
        return f"a release with a revoked token is {submit_release(new_host, token)}"


run_isolated(test_revoked_token)

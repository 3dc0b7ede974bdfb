"""A current copy of a lost machine's tokens.json* is retired on its replacement, after `move-data --allow-missing`.

Steps: a single gateway flies, its tokens.json* is copied, and its machine is lost. The gateway moves to a new machine
with `move-data --allow-missing`. The operator installs the copy there, and starts the fleet.
With --control only tokens.json is installed. Promises: docs/deployment.md ("Copy and delete `tokens.json*` together");
docs/gateway.md (only "a machine that has left its gateways" retires operators; "Keep a current token file").
"""

import shutil

import operations_support
from deployment import require_setup
from operations_support import move_data, send_with_token
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment

from fleet import wait_until


def test_copied_operators(binary: str) -> str | None:
    onboard_hosts, [lost_host, new_host] = list_addresses(1, 1), list_addresses(101, 2)
    commands = operations_support.MOVE_COMMANDS
    operations_support.MOVE_COMMANDS = commands.replace("move-data", "move-data --allow-missing")
    with TokenDeployment(binary, False) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [[lost_host]])
        fleet.run_keygen()
        token = fleet.add_operator(lost_host, "current")
        fleet.start_hosts()
        fleet.wait_for_commands([lost_host], token)
        fleet.terminate_hosts()
        fleet.write_fleet_file(1, onboard_hosts, [[new_host]])
        fleet.run_keygen()
        move_data(fleet, onboard_hosts)
        for path in (fleet.root / lost_host).glob("tokens.json" if IS_CONTROL else "tokens.json*"):
            shutil.copy2(path, fleet.root / new_host)
        fleet.start_hosts()
        require_setup(wait_until(lambda: send_with_token(new_host, token)[0] in (200, 401), 30), "no reply in 30 s")
        print(fleet.read_log(new_host))
        return "the current operator gets 401" if send_with_token(new_host, token)[0] == 401 else None


run_isolated(test_copied_operators)

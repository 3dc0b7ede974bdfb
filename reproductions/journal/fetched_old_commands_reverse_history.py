"""Checks that the history keeps its order when commands of an earlier build are fetched.

Steps: under 829db40 (GERROW_829DB40), back up, and execute the setpoints old-0 to old-3. Upgrade, and execute new-0
and new-1. Stop the gateway, restore the backup, and start it. `--control` runs the first step on the tested build.

Promise: API-8, history is newest first.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-289-fetched-old-commands-reversed.md.
"""

import os

from deployment import get_json, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until

OLD_IDS, NEW_IDS = [f"old-{index}" for index in range(4)], ["new-0", "new-1"]


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_829DB40"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        for index, command_id in enumerate(OLD_IDS):
            execute_action(host, 0, command_id, "set-heading", value=10 + index)
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index, command_id in enumerate(NEW_IDS):
            execute_action(host, 0, command_id, "set-heading", value=20 + index)
        fleet.terminate_hosts(host)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        fleet.start_hosts(host)
        expected_ids = [*OLD_IDS, *NEW_IDS][::-1]

        def list_commands() -> list[dict]:
            commands = get_json(host, "/v1/commands").get("commands", [])
            return commands if len(commands) >= len(expected_ids) else []

        commands = require_setup(wait_until(list_commands, 20, 0.1), "the commands were not fetched within 20 s")
        if [command["id"] for command in commands] == expected_ids:
            return None
        rows = [(command["id"], command["position"], command["operator"]) for command in commands]
        return f"the history (id, position, operator) is {rows}; expected the order {expected_ids}"


run_isolated(test_restore)

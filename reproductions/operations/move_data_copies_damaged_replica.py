"""`gerrow move-data` builds every new journal from one damaged replica, although two intact ones are in its input.

Steps, with three replicas: 60 commands execute, and the fleet stops in order. One page of one replica's table
`commands` is zeroed. The fleet grows by the documented commands, and each command is read again.
With --control no page is zeroed.

Promises: DUR-1 and DUR-4, "The rest comes from the other replicas".

This is fixed: see journal/bug-413-move-data-copies-damaged-replica.md.
"""

import sqlite3
import time
from pathlib import Path

from deployment import get_json
from operations_support import change_fleet
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

COMMAND_IDS = [f"drop-{index}" for index in range(60)]


def zero_first_leaf_page(path: Path) -> None:
    connection = sqlite3.connect(path)
    query = "SELECT pgoffset, pgsize FROM dbstat WHERE name = 'commands' AND pagetype = 'leaf'"
    offset, size = connection.execute(query).fetchall()[0]
    connection.close()
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(bytes(size))


def test_damaged_replica(binary: str) -> str | None:
    gateways = list_addresses(101, 3)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [gateways])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for command_id in COMMAND_IDS:
            execute_action(gateways[0], 0, command_id, "release-cargo")
        time.sleep(2)
        expected = {key: get_json(gateways[0], f"/v1/command?id={key}") for key in COMMAND_IDS}
        fleet.terminate_hosts(*gateways)
        fleet.terminate_hosts()
        if not IS_CONTROL:
            zero_first_leaf_page(fleet.get_gateway_directory(gateways[-1]) / "journal.sqlite")
        change_fleet(fleet, 1, list_addresses(1, 3), [gateways], is_move_forced=True)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(8)
        actual = {key: get_json(gateways[0], f"/v1/command?id={key}") for key in COMMAND_IDS}
        changed = [key for key in COMMAND_IDS if actual[key].get("stages") != expected[key]["stages"]]
        if changed:
            print(f"before: {expected[changed[0]]}\nafter: {actual[changed[0]]}")
            return f"move-data exited with 0, and {len(changed)} of {len(COMMAND_IDS)} commands have other stages"
    return None


run_isolated(test_damaged_replica)

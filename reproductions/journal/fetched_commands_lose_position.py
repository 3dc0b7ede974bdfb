"""Fetched commands lose their `position`, and change their order in the history, if some had waited for a slot.

Steps: submit 110 setpoints at once, of which 46 wait, and a fuel cut 0.4 s later. Restart all replicas on empty disks,
and accept nothing new. Control: 40 setpoints, so that none waits. --order also compares the fuel cut's index.
Promise: API-1, API-4; gateway.md, each fetched command "keeps its `position`, unless a command that was accepted
meanwhile has that or a lower one".
"""

import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def test_fetched_positions(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, ThreadPoolExecutor(110) as executor:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        gateway = fleet.gateway_hosts[0]

        def list_positions() -> list[tuple[str, str, int | None]]:
            commands = fleet.list_pages(gateway, "/v1/commands?limit=500", "commands")
            return [(command["id"], command["state"], command["position"]) for command in commands]

        for index in range(40 if IS_CONTROL else 110):
            executor.submit(fleet.post_command, gateway, f"turn-{index}", "set-heading", value=index)
        time.sleep(0.4)
        fleet.post_command(gateway, "cut", "cut-fuel-valve")
        executor.shutdown()
        time.sleep(2)
        expected = list_positions()
        fleet.stop_hosts(*fleet.gateway_hosts)
        for host in fleet.gateway_hosts:
            shutil.rmtree(fleet.root / host / "data")
        fleet.start_hosts(*fleet.gateway_hosts)
        fleet.wait_until_healthy()
        time.sleep(2)
        actual = list_positions()
        missing_count = sum(position is None for *_, position in actual)
        indexes = [[command_id for command_id, *_ in rows].index("cut") for rows in (expected, actual)]
        summary = f"{missing_count} of {len(actual)} have no position; the fuel cut's indexes in the history: {indexes}"
        is_reordered = "--order" in sys.argv and indexes[0] != indexes[1]
        return summary if missing_count or is_reordered else None


run_main(test_fetched_positions)

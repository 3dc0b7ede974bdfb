"""Checks that the history is newest first after a restore and a fetch.

Steps: take a backup, execute 200 altitudes in ascending order, and restore the backup. With --control the journal is
kept.

Promise: API-8, history is newest first.

Journal: journal/bug-131-history-order.md
"""

import time

from deployment import get_json, require_executed, require_setup, submit_command
from operator_clients import IS_CONTROL, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_history_order(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        require_setup(
            fleet.run_gerrow("backup", "backup.sqlite", "--data-directory", host).returncode == 0, "backup failed"
        )
        for index in range(200):
            require_executed(submit_command(host, f"climb-{index}", "set-altitude", value=3000 + index))
        time.sleep(1)
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            require_setup(
                fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", host).returncode == 0, "restore failed"
            )
        fleet.start_hosts(host)
        wait_for_commands(fleet)
        values = [command["value"] for command in get_json(host, "/v1/commands?limit=500")["commands"]]
        require_setup(len(values) == 200, f"the history has {len(values)} commands; expected 200")
        if values != sorted(values, reverse=True):
            return (
                f"the history starts with {values[:3]}; the newest command, 3199 m, is at index {values.index(3199)} "
                "of 200"
            )
    return None


run_main(test_history_order)

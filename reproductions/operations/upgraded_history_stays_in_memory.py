"""Usage: GERROW [--control]. Upgrades a fleet of 7151f6f (GERROW_7151F6F) with COMMAND_COUNT refused commands of one
aircraft, and restarts it. With --control GERROW stores the same commands itself.
Promise: CHANGELOG.md, controllers' "memory no longer grows"; OPS-6."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from deployment import get_json, open_connection, send_on_connection
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, retry_action, run_isolated

from fleet import wait_until

COMMAND_COUNT = int(os.environ.get("COMMAND_COUNT", "50000"))
ACTIONS = ("set-heading", "release-cargo", "cut-fuel-valve", "restart-engine")


def test_history(binary: str) -> str | None:
    [host], [gateway] = list_addresses(1, 1), list_addresses(101, 1)

    def post_commands(connection_index: int) -> None:
        action = ACTIONS[connection_index % 4]
        with contextlib.closing(open_connection(gateway)) as connection:
            for index in range(connection_index, COMMAND_COUNT, 48):
                body = {
                    "id": f"old-{index}",
                    "action": action,
                    "is_new_id": True,
                    "issued_at_ms": int(time.time() * 1000) - 60000,
                } | ({"value": 90} if action == "set-heading" else {})
                while send_on_connection(connection, "POST", "/v1/aircraft/0/commands", body)[0] != 200:
                    time.sleep(0.1)

    def report_status(label: str, timeout_s: float) -> int:
        start_time = time.time()
        time.sleep(4)
        wait_until(
            lambda: get_json(gateway, "/v1/aircraft/0").get("alert") == "none",
            timeout_s,
            1,
        )
        status = get_json(gateway, "/v1/aircraft/0")
        status_path = Path(f"/proc/{fleet.get_pid(host, 'controller:0')}/status")
        [memory_kib] = [int(line.split()[1]) for line in status_path.read_text().splitlines() if "RssAnon" in line]
        print(
            label,
            f"{time.time() - start_time:.0f} s",
            status.get("mode"),
            status.get("alert"),
            f"{memory_kib} KiB",
            fleet.read_log(host)[-700:],
        )
        return memory_kib

    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_7151F6F"], False) as fleet:
        fleet.write_fleet_file(1, [host], [[gateway]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        with ThreadPoolExecutor(48) as executor:
            list(executor.map(post_commands, range(48)))
        report_status("stored", 10)
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        report_status("upgraded", 200)
        fleet.terminate_hosts()
        fleet.start_hosts()
        memory_kib = report_status("restarted", 20)
        print(retry_action(gateway, 0, "cut", "cut-fuel-valve")[1].get("state"))
        if memory_kib > 28000:
            return f"controller:0 uses {memory_kib} KiB for {COMMAND_COUNT} settled commands"


run_isolated(test_history)

"""Checks that a command keeps its fields when all three journals are damaged at once.

Steps: four releases execute, and the replicas stop. One byte of a row is flipped in each journal, in another of the
first three rows on each. The replicas start, and a fifth release is submitted. `--control` flips no byte.

Promises: API-1, API-4 (`position`) and DUR-4.

Journal: journal/bug-102-lost-position.md
"""

import signal
import time

from deployment import Deployment, get_json, require_executed, require_setup, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import run_main

FIELDS = ("state", "operator", "position", "ttl_ms", "executed_frame")


def test_damage(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary) as fleet:
        hosts = fleet.gateway_hosts
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        expected = [require_executed(submit_command(hosts[0], f"drop-{index}", "release-cargo")) for index in range(4)]
        time.sleep(1)
        fleet.stop_hosts(*hosts, signal_number=signal.SIGTERM)
        for index, host in enumerate([] if IS_CONTROL else hosts):
            path = fleet.get_gateway_directory(host) / "journal.sqlite"
            content = path.read_bytes()
            # Encoded rows have the ID after its length.
            encoded_id = f"\x06drop-{index}".encode()
            require_setup(encoded_id in content, f"{path} lacks the row")
            path.write_bytes(content.replace(encoded_id, encoded_id.replace(b"d", b"e")))
        fleet.start_hosts(*hosts)
        fleet.wait_for_flight()
        last = require_executed(submit_command(hosts[0], "drop-4", "release-cargo"))
        for before in [*expected, last | {"position": 5}]:
            after = get_json(hosts[0], f"/v1/commands/{before['id']}")
            if changes := {name: (before[name], after.get(name)) for name in FIELDS if before[name] != after.get(name)}:
                return f"{before['id']} has these (expected, actual) fields: {changes}"
    return None


run_main(test_damage)

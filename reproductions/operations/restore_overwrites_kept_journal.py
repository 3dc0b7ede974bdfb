"""Restoring a backup from before the upgrade replaces the kept `journal.sqlite.version-2` with that older backup.

Steps: under 7151f6f (GERROW_7151F6F), execute one command, back up, and execute nine more. Upgrade, stop the
gateway, restore the backup, and start. `--control` restores a backup that was made after the upgrade.

Promise: OPS-6, an upgrade keeps the old file.

This is fixed: see journal/bug-146-restore-overwrites-kept-journal.md.
"""

import os
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_7151F6F"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]], version=1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(host, 0, "drop-0", "release-cargo")
        require_setup(
            fleet.run_gerrow("backup", "old.sqlite", "--data-directory", host, binary=binary).returncode == 0,
            "gerrow backup failed",
        )
        for index in range(1, 10):
            execute_action(host, 0, f"drop-{index}", "release-cargo")
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.require_success("backup", "new.sqlite", "--data-directory", host)
        fleet.terminate_hosts(host)
        directory = fleet.get_gateway_directory(host)
        kept_content = (directory / "journal.sqlite.version-2").read_bytes()
        fleet.require_success("restore", "new.sqlite" if IS_CONTROL else "old.sqlite", "--data-directory", host)
        fleet.start_hosts(host)
        fleet.wait_for_flight()
        time.sleep(1)
        if all(path.read_bytes() != kept_content for path in directory.glob("journal.sqlite.*")):
            return "no file has the contents that the upgrade kept as journal.sqlite.version-2"
        return None


run_isolated(test_restore)

"""A fleet on one machine that has once moved its data never starts again after the loss of its disk and a restore.

Steps: a fleet flies on one machine, and moves to another by the manual, with `move-data`. It flies there, and is
backed up. Empty the data directory, run `gerrow restore`, and start. `--control` never moves the fleet. `--no-backup`
restores nothing, and `--declared-lost` installs the output of `move-data --allow-missing` in place of the backup.

Promise: OPS-1, restore on one stopped machine. The restored host is the only one, and waits for no other.

Only `--no-backup` is open: see journal/bug-177-single-host-waits-after-restore.md.
"""

import shutil
import sys

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        old_host, host = list_addresses(1, 2)
        for name in (host,) if IS_CONTROL else (old_host, host):
            fleet.write_fleet_file(1, [name], [[name]])
            fleet.run_keygen()
            if (fleet.root / old_host).exists():
                shutil.copytree(fleet.root / old_host / "data", fleet.root / "old" / old_host / "data")
                fleet.require_success("move-data", "fleet.toml", "old", "--output-directory", "new")
                shutil.move(fleet.root / "new" / host, fleet.root / host)
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(name, 0, "drop", "release-cargo")
            fleet.terminate_hosts()
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        shutil.rmtree(fleet.root / host)
        if "--declared-lost" in sys.argv:
            (fleet.root / "empty").mkdir()
            fleet.require_success("move-data", "fleet.toml", "empty", "--output-directory", "blank", "--allow-missing")
            shutil.move(fleet.root / "blank" / host, fleet.root / host)
        elif "--no-backup" not in sys.argv:
            fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        fleet.start_hosts()
        return None if wait_until(fleet.is_fleet_flying, 20, 0.1) else fleet.read_log(host).splitlines()[-1]


run_isolated(test_restore)

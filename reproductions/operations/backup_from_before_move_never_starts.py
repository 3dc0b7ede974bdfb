"""A fleet on one machine never starts after the loss of its disk, if its backup is older than its last move.

Steps: a fleet flies on one machine, is backed up, and moves to another with `move-data`. It flies there. Empty the
data directory, run `gerrow restore`, and start. `--control` takes the backup after the move. A build without
`move-data` gets a copy of the directory.

Promise: OPS-1; docs/deployment.md, "Changing the fleet" ("Later, one running machine or a restored backup is enough").

This is fixed: see journal/bug-222-backup-from-before-move.md.
"""

import shutil

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        old_host, host = list_addresses(1, 2)
        for name in (old_host, host):
            fleet.write_fleet_file(1, [name], [[name]])
            fleet.run_keygen()
            if name == host and fleet.run_gerrow("move-data", "--help").returncode == 0:
                shutil.copytree(fleet.root / old_host / "data", fleet.root / "old" / old_host / "data")
                fleet.require_success("move-data", "fleet.toml", "old", "--output-directory", "new")
                shutil.move(fleet.root / "new" / host, fleet.root / host)
            elif name == host:
                shutil.copytree(fleet.root / old_host / "data", fleet.root / host / "data")
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(name, 0, "drop", "release-cargo")
            fleet.terminate_hosts()
            if name == (host if IS_CONTROL else old_host):
                fleet.require_success("backup", "backup.sqlite", "--data-directory", name)
        shutil.rmtree(fleet.root / host)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        fleet.start_hosts()
        return None if wait_until(fleet.is_fleet_flying, 20, 0.1) else fleet.read_log(host).splitlines()[-1]


run_isolated(test_restore)

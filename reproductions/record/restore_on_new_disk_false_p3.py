"""After a restore on the new disk of a one-machine fleet, `check` reports a false P3 violation.

Steps: execute a release, and back up. Stop the machine, delete its data directory, restore the backup, fly for 4 s,
stop, and run `gerrow check`. `--control` keeps `record/`. With `--record-only` there is no restore: the operator
only moves `record/` away while the machine is stopped.

Promises: REC-1; CHANGELOG.md: "`check` reports no false violation after a replaced disk".

Fixed: see journal/bug-301-outcome-older-than-the-record.md.
"""

import json
import shutil
import sys
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

IS_RECORD_ONLY = "--record-only" in sys.argv


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        [host] = list_addresses(1, 1)
        fleet.write_fleet_file(1, [host], [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        execute_action(host, 0, "drop", "release-cargo")
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        fleet.terminate_hosts()
        if not IS_CONTROL:
            shutil.rmtree(fleet.root / host / "record")
        if not IS_RECORD_ONLY:
            shutil.rmtree(fleet.root / host / "data")
            fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        time.sleep(2)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        fleet.terminate_hosts()
        if not fleet.check_promises():
            return None
        report = json.loads((fleet.root / host / "report.json").read_text())
        return f"gerrow check exited with 1: {report['violations']}"


run_isolated(test_restore)

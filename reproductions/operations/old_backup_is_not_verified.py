"""`backup` and `restore` exit with 0 for a journal of version 2 with a wrong row checksum, and replace the intact
journal.

Steps: under 7151f6f (GERROW_7151F6F), execute a release and stop. Back up, flip one bit in the command's row in the
backup, and restore it. Then back up the damaged journal. `--control` writes the journal with the tested build.

Promise: OPS-1, both tools verify the copy. Rows of version 2 have checksums.

This is fixed: see journal/bug-145-old-backup-is-not-verified.md.
"""

import contextlib
import os
import sqlite3

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_verification(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_7151F6F"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]], version=1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(host, 0, "drop", "release-cargo")
        fleet.terminate_hosts()
        fleet.binary, path = binary, fleet.root / "backup.sqlite"
        fleet.require_success("backup", path.name, "--data-directory", host)
        with contextlib.closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as connection:
            (entry,) = connection.execute("SELECT entry FROM commands").fetchone()
        path.write_bytes(path.read_bytes().replace(entry, entry[:20] + bytes([entry[20] ^ 1]) + entry[21:]))
        if fleet.run_gerrow("restore", path.name, "--data-directory", host).returncode != 0:
            return None
        exit_code = fleet.run_gerrow("backup", "second.sqlite", "--data-directory", host).returncode
        return f"restore of the damaged file exited with 0, and backup of the result with {exit_code}; expected 2"


run_isolated(test_verification)

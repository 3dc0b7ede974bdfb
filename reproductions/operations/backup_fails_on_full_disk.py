"""`gerrow backup` of a cleanly stopped gateway fails unless it can write to the gateway's directory.

Steps: execute a command, stop the gateway's host with SIGTERM, and back up to another file system: once with the
gateway's disk full, and once with it mounted read-only, as after a disk error or in a snapshot. `--control` leaves
the disk writable.

Promise: OPS-1, `backup` works on any replica, running or not.

This is fixed: see journal/bug-043-backup-writes-to-its-source.md.
"""

import subprocess

from fault_injection import fill_filesystem, mount_tmpfs
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_backup(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[gateway_host]])
        fleet.run_keygen()
        mount_point = fleet.root / gateway_host
        mount_tmpfs(fleet, mount_point, 16)
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 0, "drop-1", "release-cargo")
        fleet.terminate_hosts()
        failures = []
        for condition in ("read-only", "full"):
            if not IS_CONTROL:
                subprocess.run(
                    ["mount", "-o", "remount," + ("ro" if condition == "read-only" else "rw"), mount_point], check=True
                )
                if condition == "full":
                    fill_filesystem(mount_point)
            result = fleet.run_gerrow("backup", f"{condition}.sqlite", "--data-directory", gateway_host)
            print(result.stdout + result.stderr, end="")
            failures += [condition] if result.returncode else []
        return f"gerrow backup failed on a stopped gateway whose disk was {' or '.join(failures)}" if failures else None


run_isolated(test_backup)

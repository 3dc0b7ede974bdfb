"""`gerrow backup` of a stopped gateway deletes a damaged write-ahead log without naming it, and reports a verified
copy.

Steps: execute 20 commands, kill the gateway's host, and flip one byte in the middle of `journal.sqlite-wal`. Run
`gerrow backup`, as an operator does before touching a failed machine, and start the host. `--control` leaves the
backup out.

Promises: DUR-4, a damaged write-ahead log is named and kept as `*.damaged-N`; OPS-1, `backup` verifies the copy.

This is fixed: see journal/bug-043-backup-writes-to-its-source.md.
"""

import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

COMMAND_COUNT = 20


def test_backup(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index in range(COMMAND_COUNT):
            execute_action(gateway_host, 0, f"turn-{index}", "set-heading", value=90 + index)
        fleet.stop_hosts(gateway_host)
        directory = fleet.get_gateway_directory(gateway_host)
        log_bytes = bytearray((directory / "journal.sqlite-wal").read_bytes())
        require_setup(len(log_bytes) > 100_000, f"journal.sqlite-wal has only {len(log_bytes)} bytes")
        frame_bytes = 24 + int.from_bytes(log_bytes[8:12], "big")
        offsets = [
            offset
            for offset in range(32, len(log_bytes), frame_bytes)
            if log_bytes[offset + 8 : offset + 16] == log_bytes[16:24]
        ]
        log_bytes[offsets[len(offsets) // 2] + 1000] ^= 0xFF
        (directory / "journal.sqlite-wal").write_bytes(log_bytes)
        output = ""
        if not IS_CONTROL:
            result = fleet.run_gerrow("backup", "backup.sqlite", "--data-directory", gateway_host)
            output = result.stdout + result.stderr
            print(f"gerrow backup exited with {result.returncode}: {output}", end="")
        fleet.start_hosts(gateway_host)
        fleet.wait_for_flight()
        time.sleep(1)
        is_named, is_kept = "damaged" in output + fleet.read_log(gateway_host), any(directory.glob("*.damaged-*"))
        if is_named and is_kept:
            return None
        return (
            f"the damaged log of {COMMAND_COUNT} commands was named: {is_named}, and kept: {is_kept}; backup "
            f"printed {output.strip()!r}"
        )


run_isolated(test_backup)

"""One open read transaction lets the journal's write-ahead log grow without a limit or a warning.

Steps: Open a read transaction on journal.sqlite, as an sqlite3 shell can. Store 30,000 commands.
Got: The write-ahead log exceeds 320 MiB, and the gateway logs nothing.
Expected: A bounded size or a log message. docs/gateway.md: "the log stays below about 256 MiB".
"""

import contextlib
import sqlite3

from deployment import Deployment

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, aircraft_count=6, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        [gateway] = fleet.gateway_hosts
        directory = fleet.get_gateway_directory(gateway)
        with contextlib.closing(sqlite3.connect(directory / "journal.sqlite", isolation_level=None)) as reader:
            reader.execute("BEGIN")
            reader.execute("SELECT count(*) FROM commands").fetchall()
            initial_log = fleet.read_log(gateway)
            fleet.populate_journal(gateway, 30_000)
            size_mib = (directory / "journal.sqlite-wal").stat().st_size >> 20
            if size_mib > 320 and fleet.read_log(gateway) == initial_log:
                return f"the write-ahead log has {size_mib} MiB after 30,000 commands, and the gateway logged nothing"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

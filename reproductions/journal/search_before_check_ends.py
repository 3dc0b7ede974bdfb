"""Just after a start, a damaged index hides a command from a search, until the check of the journal finds the damage.

Steps (single gateway): three releases execute, and the gateway's host stops. One stored event is copied a million
times, so that the check takes several seconds, as for a journal of a day or two. One byte of the index of actions is
flipped. The host starts, and the releases are searched as soon as it answers. `--control` flips no byte.
With `--while-running`, no event is copied, and the byte is flipped after the start's check has ended.

Promises: API-8 and DUR-4.

Cause: no checksum covers an index. Only `--while-running` is open: see journal/bug-102-lost-position.md.
"""

import contextlib
import os
import signal
import sqlite3
import sys

from deployment import Deployment, get_json, list_events, require_executed, require_setup, submit_command
from fault_injection import mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import run_main, wait_until

IS_WHILE_RUNNING = "--while-running" in sys.argv
PAGE_BYTES = 4096
COPY_EVENT = """
    WITH RECURSIVE copies(number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM copies LIMIT 1000000)
    INSERT INTO events SELECT NULL, time_unix_us, aircraft, kind, event_id, entry
    FROM (SELECT * FROM events LIMIT 1), copies"""


def test_search(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        mount_tmpfs(fleet, fleet.root / host / "data", 900)
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index in range(3):
            require_executed(submit_command(host, f"drop-{index}", "release-cargo"))
        os.kill(fleet.get_pid(fleet.onboard_hosts[0], "channel:1"), signal.SIGKILL)
        require_setup(wait_until(lambda: list_events(host), 10, 0.2), "no event was stored within 10 s")
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        path = fleet.get_gateway_directory(host) / "journal.sqlite"
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
            if not IS_WHILE_RUNNING:
                connection.execute(COPY_EVENT)
            (page,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'by_action'").fetchone()
        if IS_WHILE_RUNNING:
            fleet.start_hosts(host)
            fleet.wait_for_flight()
        with open(path, "r+b") as file:
            start = (page - 1) * PAGE_BYTES
            offset = start + os.pread(file.fileno(), PAGE_BYTES, start).rindex(b"release-cargo")
            os.pwrite(file.fileno(), b"r" if IS_CONTROL else b"p", offset)
        if not IS_WHILE_RUNNING:
            fleet.start_hosts(host)

        def search_releases() -> dict | None:
            reply = get_json(host, "/v1/commands?action=release-cargo")
            return reply if "commands" in reply else None

        commands = require_setup(wait_until(search_releases, 120, 0.02), "the gateway did not answer")["commands"]
        if len(commands) != 3:
            return f"the search found {[command['id'] for command in commands]}; expected three releases"
    return None


run_main(test_search)

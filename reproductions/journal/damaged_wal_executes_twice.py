"""Checks that a damaged write-ahead log or a lost page write repeats no release.

Steps (single gateway, two aircraft): right after a restart of the gateway, a release is accepted as `queued`, and
executes once the marks are read. Setpoints for the other aircraft follow, and the gateway is killed during its next
checkpoint. One byte of `journal.sqlite-wal` is flipped, just after the commit that stored the release as `queued`.
The gateway restarts. The device and both controllers stay intact. With `--control` no byte is flipped.

With `--stale-page` the fault is one lost write instead: the page of `journal.sqlite` that holds the release's row
has its earlier content. With `--expired` the time to live ends before the restart, and the executed release becomes
`refused`.

Promises: B2 (at most once), API-2 (`executed` is final; `refused` never executes), DUR-2 and DUR-4.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-012-stale-row-executes-twice.md.
"""

import os
import signal
import sqlite3
import sys
import threading
import time
from pathlib import Path

from deployment import Deployment, get_json, post_command, require_executed, require_setup, send_request
from ground_core_support import IS_CONTROL, enter_isolated_environment, restart_gateway, wait_for_final_state

from fleet import run_main, wait_until

TTL_MS = 6000 if "--expired" in sys.argv else 120_000
PAGE_BYTES = 4096


def submit_queued_release(fleet: Deployment, host: str) -> None:
    """Restarts the gateway cleanly, and submits the release while the gateway still waits for the marks."""
    restart_gateway(fleet, host, signal_number=signal.SIGTERM)
    require_setup(wait_until(lambda: "commands" in get_json(host, "/v1/commands"), 10), "the gateway did not restart")
    reply = post_command(host, "drop", "release-cargo", 0, is_new_id=True, ttl_ms=TTL_MS)[1]
    require_setup(reply.get("state") == "queued", f"expected the state 'queued', got {reply}")


def wait_for_checkpoint(host: str, journal_path: Path, gateway_pid: int) -> None:
    """Submits setpoints to aircraft 1 until a checkpoint writes `journal_path`, and pauses the gateway then."""
    is_finished, modified_ns = threading.Event(), journal_path.stat().st_mtime_ns

    def submit_setpoints() -> None:
        for index in range(1000):
            if is_finished.is_set():
                return
            body = {"id": f"turn-{index}", "action": "set-heading", "value": 90}
            send_request(host, "POST", "/v1/aircraft/1/commands?wait_ms=1000", body, timeout_s=2)

    threading.Thread(target=submit_setpoints, daemon=True).start()
    has_checkpoint = wait_until(lambda: journal_path.stat().st_mtime_ns != modified_ns, 30, 0.0002)
    time.sleep(0.001)
    os.kill(gateway_pid, signal.SIGSTOP)
    is_finished.set()
    require_setup(has_checkpoint, "no checkpoint began within 30 s")


def damage_write_ahead_log(fleet: Deployment, host: str, journal_path: Path) -> None:
    log_path = Path(f"{journal_path}-wal")
    queued_offset, log_header = log_path.stat().st_size, log_path.read_bytes()[:32]
    require_executed(wait_for_final_state(host, "drop"))
    wait_for_checkpoint(host, journal_path, fleet.get_pid(host, "gateway"))

    def flip_byte() -> None:
        content = bytearray(log_path.read_bytes())
        require_setup(content[:32] == log_header, "the write-ahead log was reused before the gateway stopped")
        content[queued_offset + 100] ^= 0 if IS_CONTROL else 1
        log_path.write_bytes(content)
        time.sleep(TTL_MS / 1000 if "--expired" in sys.argv else 0)

    restart_gateway(fleet, host, flip_byte)


def lose_page_write(fleet: Deployment, host: str, journal_path: Path) -> None:
    earlier_contents = []
    restart_gateway(fleet, host, lambda: earlier_contents.append(journal_path.read_bytes()), signal.SIGTERM)
    require_executed(wait_for_final_state(host, "drop"))

    def restore_page() -> None:
        connection = sqlite3.connect(f"file:{journal_path}?immutable=1", uri=True)
        (page_number,) = connection.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'commands'").fetchone()
        connection.close()
        content, page = (
            bytearray(journal_path.read_bytes()),
            slice((page_number - 1) * PAGE_BYTES, page_number * PAGE_BYTES),
        )
        content[page] = (content if IS_CONTROL else earlier_contents[0])[page]
        journal_path.write_bytes(content)
        time.sleep(TTL_MS / 1000 if "--expired" in sys.argv else 0)

    restart_gateway(fleet, host, restore_page, signal.SIGTERM)


def test_damage(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=2, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        # With an earlier history the chain's table has several pages, as in any journal that has been in use.
        for index in range(0 if "--stale-page" in sys.argv else 45):
            body = {"id": f"earlier-{index}", "action": "set-heading", "value": 90}
            require_executed(send_request(host, "POST", "/v1/aircraft/1/commands?wait_ms=5000", body)[1])
        time.sleep(3)
        submit_queued_release(fleet, host)
        inject_fault = lose_page_write if "--stale-page" in sys.argv else damage_write_ahead_log
        inject_fault(fleet, host, fleet.get_gateway_directory(host) / "journal.sqlite")
        require_setup(fleet.physics.count_releases() == 1, "the release did not execute once before the fault")
        time.sleep(4)
        command = wait_for_final_state(host, "drop")
        print("\n".join(line for line in fleet.read_log(host).splitlines() if "damaged" in line))
        if fleet.physics.count_releases() != 1 or command.get("state") != "executed":
            return (
                f"release_count at the physics is {fleet.physics.count_releases()}, expected 1; the executed command "
                "has the state "
                f"{command.get('state')!r} (reason {command.get('reason')!r})"
            )
    return None


run_main(test_damage)

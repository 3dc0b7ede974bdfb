"""Checks that a mix of old and new pages that passes SQLite's own check repeats no release.

Steps (single gateway): right after a clean restart of the gateway, a release is accepted as `queued`, and executes
once the marks are read. Commits that touch no command follow (waivers without a gap), and the gateway is killed
during its next checkpoint. One byte of `journal.sqlite-wal` is flipped, just after the commit of `queued`. No client
retries. `--control` flips no byte.

Promises: B2 (at most once), DUR-2, DUR-4.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-119-mixed-pages-pass-check.md.
"""

import os
import signal
import time

from deployment import get_json, repeat_in_background, require_executed, require_setup, send_request
from ground_core_support import restart_gateway, wait_for_final_state
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)

from fleet import wait_until


def post_waiver(host: str) -> None:
    send_request(host, "POST", "/v1/aircraft/0/gaps/engine/waiver", timeout_s=2)


def test_damage(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index in range(3):
            execute_action(host, 0, f"turn-{index}", "set-heading", value=90)
        time.sleep(3)
        restart_gateway(fleet, host, signal_number=signal.SIGTERM)
        require_setup(
            wait_until(lambda: "commands" in get_json(host, "/v1/commands"), 10), "the gateway did not restart"
        )
        reply = post_action(host, 0, "drop", "release-cargo", 0, is_new_id=True, ttl_ms=120_000)[1]
        require_setup(reply.get("state") == "queued", f"expected the state 'queued', got {reply}")
        journal_path, log_path = (
            fleet.get_gateway_directory(host) / name for name in ("journal.sqlite", "journal.sqlite-wal")
        )
        queued_offset, log_header = log_path.stat().st_size, log_path.read_bytes()[:32]
        require_executed(wait_for_final_state(host, "drop"))
        time.sleep(2)
        modified_ns = journal_path.stat().st_mtime_ns
        gateway_pid = fleet.get_pid(host, "gateway")
        with repeat_in_background(lambda _: post_waiver(host), 0.03):
            has_checkpoint = wait_until(lambda: journal_path.stat().st_mtime_ns != modified_ns, 60, 0.0002)
            time.sleep(0.002)
            os.kill(gateway_pid, signal.SIGSTOP)
        require_setup(has_checkpoint, "no checkpoint began within 60 s")

        def flip_byte() -> None:
            content = bytearray(log_path.read_bytes())
            require_setup(content[:32] == log_header, "the write-ahead log was reused before the gateway stopped")
            content[queued_offset + 100] ^= 0 if IS_CONTROL else 1
            log_path.write_bytes(content)

        require_setup(fleet.physics.count_releases() == 1, "the release did not execute once before the fault")
        restart_gateway(fleet, host, flip_byte)
        time.sleep(6)
        print(*(line for line in fleet.read_log(host).splitlines() if "damaged" in line), sep="\n")
        state, was_rebuilt = (
            wait_for_final_state(host, "drop").get("state"),
            journal_path.with_name("journal.sqlite.damaged-1").exists(),
        )
        if fleet.physics.count_releases() != 1 or state != "executed":
            return (
                f"release_count is {fleet.physics.count_releases()}, expected 1; the state is {state!r}; was_rebuilt "
                f"is {was_rebuilt}"
            )
        return None


run_isolated(test_damage)

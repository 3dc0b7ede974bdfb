"""Checks that a release whose commit fails on a full disk is not reported as cancelled and then executed.

Steps (single gateway): the journal's disk is full except for a few pages, so a release's commit fails, and the reply
is 503 "this submission was not sent and is being cancelled". The operator stops the gateway's host with SIGTERM,
frees space and starts it again, within the time to live. No client sends anything more. With `--control` space is
freed without a restart.

Promises: DUR-5 and API-5. A reply claims no outcome that is not durable.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-013-failed-commit-executes.md.
"""

import os
import signal
import time

from deployment import Deployment, post_command, require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment, wait_for_final_state

from fleet import run_main

FREE_PAGE_COUNT = 8


def test_failed_commit(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        disk = fleet.root / host / "data"
        mount_tmpfs(fleet, disk, 32)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        fill_filesystem(disk)
        os.truncate(disk / "filler", (disk / "filler").stat().st_size - FREE_PAGE_COUNT * 4096)
        status, reply = post_command(host, "drop", "release-cargo", ttl_ms=60000)
        require_setup(status == 503, f"expected status 503, got {status}: {reply}")
        print(reply["error"])
        if "cancelled" not in reply["error"]:
            require_setup("not accepted" not in reply["error"], "an earlier write filled the disk")
            return None
        if not IS_CONTROL:
            fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        (disk / "filler").unlink()
        if not IS_CONTROL:
            fleet.start_hosts(host)
        command = wait_for_final_state(host, "drop", 12)
        if release_count := fleet.physics.count_releases():
            return (
                f"the release that got 503 'is being cancelled' has state {command.get('state')!r} and "
                "cancel_requested = "
                f"{command.get('cancel_requested')}; release_count at the physics is {release_count}, expected 0"
            )
    return None


run_main(test_failed_commit)

"""Checks that a new leader's slow disk reads don't prolong a release's time to live.

Steps (three replicas, equal clocks): both controllers are paused, so a release with `ttl_ms` 6000 stays open. Each
read of the followers' disks takes 100 ms. The leader is killed, and a follower takes over. The controllers resume
0.5 s after the time to live has ended, and the external physics get the release. With `--control` the reads are not
delayed.

Promise: API-4, "Commands execute ... never after ttl_ms, counted from issued_at_ms or the acceptance."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-027-late-release-after-slow-read.md.
"""

import contextlib
import signal
import time

from deployment import Deployment, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    delay_system_calls,
    enter_isolated_environment,
    read_unix_time_ms,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main

TTL_MS = 6000
READ_DELAY_S = 0.1


def test_expiry(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, followers = fleet.get_replica_roles()
        with contextlib.ExitStack() as exit_stack:
            for follower in [] if IS_CONTROL else followers:
                exit_stack.enter_context(
                    delay_system_calls(fleet.get_pid(follower, "gateway"), "pread64", READ_DELAY_S)
                )
            signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
            issued_at_ms = read_unix_time_ms()
            reply = submit_command(leader, "drop", "release-cargo", wait_ms=0, ttl_ms=TTL_MS, issued_at_ms=issued_at_ms)
            require_setup(reply.get("state") in ("sent", "bound"), f"expected a sent command, got {reply}")
            fleet.stop_hosts(leader)
            time.sleep(4)
        expiry_s = (issued_at_ms + TTL_MS) / 1000
        time.sleep(max(0, expiry_s + 0.5 - time.time()))
        signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
        state = wait_for_final_state(followers[0], "drop").get("state")
        released_s = next((request["time"] for request in fleet.physics.requests[0] if request["release_count"]), None)
        if released_s:
            return (
                f"the cargo was released {released_s - expiry_s:.2f} s after the end of ttl_ms; the state is {state!r}"
            )
    return None


run_main(test_expiry)

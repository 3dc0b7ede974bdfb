"""Checks that a submission that was stored gets no 429.

Steps (three replicas): both controllers are paused, so commands stay open. A follower's disk reads are slow, and
clients keep its four readers busy. A release is posted to that follower while the leader's connection to it loses
packets for 1.2 s. The follower repeats the call, the leader finds the stored command, and the follower's own look-up
of it fails with 429. The controllers resume. With `--control` no packets are lost.

Promise: API-3, "A 429 stores nothing."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-016-stored-despite-429.md.
"""

import signal
import threading
import time

from deployment import (
    BASE_PORT,
    Deployment,
    post_command,
    repeat_in_background,
    require_executed,
    send_request,
    submit_command,
)
from ground_core_support import (
    IS_CONTROL,
    delay_system_calls,
    drop_matching_packets,
    enter_isolated_environment,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main


def test_overload(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, (follower, _) = fleet.get_replica_roles()
        require_executed(submit_command(leader, "turn"))
        signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        replies = []

        def start_lookup(_: int) -> None:
            threading.Thread(target=send_request, args=(follower, "GET", "/v1/commands/turn"), daemon=True).start()

        selectors = [] if IS_CONTROL else [f"ip daddr {follower} tcp dport {BASE_PORT}"]
        with (
            delay_system_calls(fleet.get_pid(follower, "gateway"), "pread64", 0.4),
            repeat_in_background(start_lookup, 0.02),
        ):
            time.sleep(1)
            submission = threading.Thread(
                target=lambda: replies.append(post_command(follower, "drop", "release-cargo", 0, ttl_ms=60000))
            )
            with drop_matching_packets(*selectors):
                submission.start()
                time.sleep(1.2)
            submission.join()
        signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
        state = wait_for_final_state(leader, "drop", 5).get("state")
        print(replies[0][0], replies[0][1].get("error"), state)
        if replies[0][0] == 429 and state:
            return (
                f"the only submission got 429, but its state is {state!r} and release_count is "
                f"{fleet.physics.count_releases()}"
            )
    return None


run_main(test_overload)

"""A replica that resumes after a pause releases cargo for a token that was revoked 5 s earlier.

Steps: start three replicas, and add an operator with `hazardous` rights. Pause a follower with SIGSTOP. Revoke the
operator on the leader's machine, wait until both running replicas answer 401, and then 5 s more. Post
`release-cargo` with the revoked token to the paused follower, and resume it. With --control the follower is not
paused.

Promise: SEC-2. Token changes apply at once, and replicas merge them.

This is fixed: see journal/bug-053-revoked-token-at-replica.md.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from operator_clients import IS_CONTROL, add_operator, isolate_process, run_token_command, send_authorized, start_fleet

from fleet import run_main, wait_until


def test_revoked_token(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet, ThreadPoolExecutor(1) as executor:
        leader, (paused_host, running_host) = fleet.get_replica_roles()
        viewer_token, token = add_operator(fleet, "viewer", "view"), add_operator(fleet, "dispatch", "hazardous")
        pid = fleet.get_pid(paused_host, "gateway")
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        run_token_command(fleet, leader, "revoke", "dispatch")

        def is_revoked() -> bool:
            return all(send_authorized(host, token, "GET", "/v1/operator")[0] == 401 for host in (leader, running_host))

        require_setup(wait_until(is_revoked, 2), "the running replicas did not answer 401 within 2 s")
        time.sleep(float(os.environ.get("PAUSE_S", "5")))
        body = {"id": "after-revocation", "action": "release-cargo"}
        future = executor.submit(
            send_authorized, paused_host, token, "POST", "/v1/aircraft/0/commands?wait_ms=5000", body
        )
        time.sleep(0.1)
        os.kill(pid, signal.SIGCONT)
        status, reply = future.result()
        time.sleep(1)
        stored = send_authorized(leader, viewer_token, "GET", "/v1/commands/after-revocation")[1]
        print(f"reply: {status} {reply.get('state') or reply}; release_count: {fleet.physics.count_releases()}")
        if "state" in stored:
            return (
                f"SEC-2 broken: a revoked token submitted release-cargo, which is {stored['state']} for operator "
                f"{stored['operator']}"
            )
    return None


run_main(test_revoked_token)

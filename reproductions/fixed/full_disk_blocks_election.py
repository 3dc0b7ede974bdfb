"""A replica with a full disk advertises log entries that it holds only in memory, which blocks every election.

Steps: Post a release to its paused actuator. Fill the leader's disk, and kill both followers. Resume the actuator, so
that the leader appends the outcome, and restart the followers.
With --submission, no actuator is paused, and the leader appends a command that is posted after the kill.
Got: The two healthy replicas elect no leader and execute no command for 30 s. They recover when the third is killed.
Expected: A command executes within 30 s. docs/gateway.md: "A replica answers 503, and the other two go on."
Needs: unshare, ip, and root or unprivileged user namespaces.
"""

import itertools
import os
import signal
import sys

from deployment import Deployment, read_metric, require_setup, send_request, submit_command
from fault_injection import enter_private_namespaces, fill_filesystem, mount_tmpfs

from fleet import run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    enter_private_namespaces()
    with Deployment(binary) as fleet:
        for host in fleet.gateway_hosts:
            mount_tmpfs(fleet, fleet.get_gateway_directory(host), size_mib=64)
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, followers = fleet.get_replica_roles()
        actuator_pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        if "--submission" not in sys.argv:
            os.kill(actuator_pid, signal.SIGSTOP)
            body = {"id": "during", "action": "release-cargo", "ttl_ms": 10000}
            send_request(leader, "POST", "/v1/aircraft/0/commands?wait_ms=200", body)
        fill_filesystem(fleet.get_gateway_directory(leader))
        fleet.stop_hosts(*followers)
        if "--submission" in sys.argv:
            body = {"id": "turn", "action": "set-heading", "value": 90}
            send_request(leader, "POST", "/v1/aircraft/0/commands", body, timeout_s=0.5)
        else:
            os.kill(actuator_pid, signal.SIGCONT)
        require_setup(
            wait_until(lambda: read_metric(leader, "journal_failing"), 0.5, 0.05),
            "the leader does not report journal_failing = 1 with a full disk",
        )
        fleet.start_hosts(*followers)
        command_indexes = itertools.count()

        def execute_command() -> bool:
            return (
                submit_command(followers[0], f"after-{next(command_indexes)}", is_new_id=True).get("state")
                == "executed"
            )

        if not wait_until(execute_command, 30, 0.05):
            reply = submit_command(followers[0], "last", is_new_id=True)
            fleet.stop_hosts(leader)
            require_setup(
                wait_until(execute_command, 10, 0.05),
                "no command executed within 10 s after the full replica was killed",
            )
            return f"for 30 s a healthy replica replied {reply}; a command executed after the full replica was killed"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

"""A leader whose fsync latency is just below its limit of 1 s keeps leadership, although both followers are healthy.

Steps: Delay each fsync of the leader by 0.8 s. Submit six commands in sequence.
Got: The leader is unchanged, and each command takes over 2 s.
Expected: Another replica becomes the leader, or the sixth command executes within 0.5 s.
Needs: strace, and root or kernel.yama.ptrace_scope = 0.
"""

import time

from deployment import Deployment, submit_command
from fault_injection import delay_fsync

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, _ = fleet.get_replica_roles()
        results = []
        with delay_fsync(fleet.get_pid(leader, "gateway"), delay_s=0.8, phase="exit"):
            for index in range(6):
                start_s = time.monotonic()
                reply = submit_command(
                    leader, f"command-{index}", "release-cargo" if index % 2 else "set-heading", is_new_id=True
                )
                results.append((reply.get("state"), round(time.monotonic() - start_s, 2)))
            is_leader_unchanged = fleet.find_leader() == leader
        last_state, last_duration_s = results[-1]
        if is_leader_unchanged and (last_state != "executed" or last_duration_s > 0.5):
            return f"the slow replica is still the leader; command states and durations in seconds: {results}"
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

"""A follower whose fsync hangs buffers every new log entry in memory, without a limit.

Steps: Delay each fsync of one follower by 600 s. Store 70,000 commands, and then 50,000 more.
Got: During the last 50,000, its anonymous resident memory grows by about 40 MiB, and the healthy follower's does not.
Expected: The buffer is bounded, so the difference in growth is at most 20 MiB.
Needs: strace, and root or kernel.yama.ptrace_scope = 0.
"""

from pathlib import Path

from deployment import Deployment
from fault_injection import delay_fsync

from fleet import run_main


def read_anonymous_rss_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, aircraft_count=6) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, followers = fleet.get_replica_roles()
        pids = [fleet.get_pid(host, "gateway") for host in followers]
        with delay_fsync(pids[0], delay_s=600):
            fleet.populate_journal(leader, 70_000, id_prefix="a")
            hung_before_mib, healthy_before_mib = map(read_anonymous_rss_mib, pids)
            fleet.populate_journal(leader, 50_000, id_prefix="b")
            hung_after_mib, healthy_after_mib = map(read_anonymous_rss_mib, pids)
        if hung_after_mib - hung_before_mib > healthy_after_mib - healthy_before_mib + 20:
            return (
                f"from command 70,000 to 120,000, RssAnon grew from {hung_before_mib} to {hung_after_mib} MiB on the "
                "hung follower, "
                f"and from {healthy_before_mib} to {healthy_after_mib} MiB on the healthy one"
            )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)

"""Checks that a replica behind a link of 5 Mbit/s catches up.

Steps (three replicas, one aircraft): a follower is stopped while 2,000 commands are stored. It starts again behind a
link that carries 5 Mbit/s, which needs about 3 s for the 2 MB that it lacks. With `--control` the link carries 20
Mbit/s.

Promise: DUR-7, "A starting replica catches up before answering"; until it does, the next fault costs the majority
(DUR-6).

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-019-slow-link-replica.md.
"""

import time

from deployment import Deployment, read_metric, send_request
from ground_core_support import IS_CONTROL, enter_isolated_environment, limit_replica_link

from fleet import run_main, wait_until

LINK_BITS_PER_S = 20e6 if IS_CONTROL else 5e6
CATCH_UP_TIMEOUT_S = 90


def test_catch_up(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=2) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, (follower, _) = fleet.get_replica_roles()
        fleet.stop_hosts(follower)
        fleet.populate_journal(leader, 2000)
        chunk_sizes = limit_replica_link(follower, LINK_BITS_PER_S)
        fleet.start_hosts(follower)
        start_s = time.monotonic()
        if not wait_until(lambda: read_metric(leader, "healthy_replicas") == 3, CATCH_UP_TIMEOUT_S, 0.2):
            return (
                f"the replica has not caught up after {CATCH_UP_TIMEOUT_S} s and {sum(chunk_sizes) / 1e6:.1f} MB on "
                "its link: "
                f"{send_request(follower, 'GET', '/v1/commands')}"
            )
        print(f"caught up after {time.monotonic() - start_s:.1f} s and {sum(chunk_sizes) / 1e6:.1f} MB on its link")
    return None


run_main(test_catch_up)

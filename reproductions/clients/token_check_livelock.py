"""After a failover, both remaining replicas answer every request with 503 for as long as clients keep polling.

Steps, with three replicas, tokens, and a round trip of 400 ms between replicas (the documented limit):
1. Clients read /v1/aircraft at each replica ten times a second.
2. The leader's machine is killed and stays down.
3. From 10 s later, a fuel cut is submitted to both other replicas in turn, for 20 s. Up to eight rounds.
With --control the clients pause from the kill until 8 s after it, and then poll as before.
With --link-cut the round trip is 200 ms, clients read 15 times a second, and in place of step 2 one follower is cut off
from its peers for 1.3 s. The fuel cut then goes to that follower only.

Promises DUR-6 (another replica takes over), FLT-2 (one replica costs no command) and DUR-7.
See journal/bug-292-token-check-livelock.md.
"""

import collections
import contextlib
import itertools
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet, run_shell

from fleet import run_main

ROUND_COUNT = 8
IS_CONTROL, HAS_LINK_CUT = "--control" in sys.argv, "--link-cut" in sys.argv
ROUND_TRIP_S, POLL_INTERVAL_S = (0.2, 0.066) if HAS_LINK_CUT else (0.4, 0.1)


def delay_replica_links(fleet: RoutedFleet) -> None:
    fleet.start_delay_device(ROUND_TRIP_S / 2, 0, 0)
    for source, destination in itertools.permutations(fleet.gateway_hosts, 2):
        run_shell(f"ip rule add iif veth{source.split('.')[2]} to {destination} table 100")


def submit_fuel_cut(fleet: RoutedFleet, hosts: list[str], command_id: str) -> str | None:
    """Retries at each of `hosts` in turn for 20 s. Returns the replies unless the command has executed."""
    replies, end_time = collections.Counter(), time.monotonic() + 20
    for host in itertools.cycle(hosts):
        status, reply = fleet.post_command(host, command_id, "cut-fuel-valve")
        if reply.get("state") == "executed":
            return None
        replies[status, reply.get("error") or reply.get("state")] += 1
        if time.monotonic() > end_time:
            health = [state["health"] for state in fleet.get_json(host, "/v1/gateway").get("replica_states", [])]
            return f"30 s after the fault the replicas are {health}, and the fuel cut has only got {dict(replies)}"


def run_round(fleet: RoutedFleet, command_id: str) -> str | None:
    fleet.wait_until_healthy(40)
    states = fleet.get_json(fleet.gateway_hosts[0], "/v1/aircraft")["replica_states"]
    leader = require_setup(next((state["host"] for state in states if state["is_leader"]), None), "no leader")
    targets = [host for host in fleet.gateway_hosts if host != leader][: 1 if HAS_LINK_CUT else 2]
    is_paused, is_stopped = threading.Event(), threading.Event()

    def poll_statuses() -> None:
        with ThreadPoolExecutor(600) as executor:
            while not is_stopped.wait(POLL_INTERVAL_S):
                for host in [] if is_paused.is_set() else targets:
                    executor.submit(fleet.send_request, host, "GET", "/v1/aircraft")

    threading.Thread(target=poll_statuses, daemon=True).start()
    with contextlib.ExitStack() as exit_stack:
        exit_stack.callback(is_stopped.set)
        time.sleep(2 + random.random())
        if IS_CONTROL:
            is_paused.set()
        if HAS_LINK_CUT:
            with fleet.drop_packets(targets, fleet.gateway_hosts):
                time.sleep(1.3)
        else:
            fleet.stop_hosts(leader)
            exit_stack.callback(fleet.start_hosts, leader)
        time.sleep(8)
        is_paused.clear()
        time.sleep(2)
        return submit_fuel_cut(fleet, targets, command_id)


def test_fuel_cut_after_failover(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        delay_replica_links(fleet)
        fleet.start_hosts()
        for round_index in range(ROUND_COUNT):
            if failure := run_round(fleet, f"cut-{round_index}"):
                return f"in round {round_index}, {failure}"
    return None


run_main(test_fuel_cut_after_failover)

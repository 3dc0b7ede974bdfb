"""A failover on a long link drops a healthy actuator's command that waits between a dead actuator's and a fuel cut.

Steps (six onboard hosts, three replicas, ground round trip 0.6 s), up to 3 times: pause `actuator:cargo`, submit a
release, an engine restart and a fuel cut, and kill the leader's gateway 0.35 s later. The engine restart is `refused`,
"its actuator did not respond". --control omits the kill.

Promises: B2; DUR-6, "open commands go on". Build 70308360 executes the engine restart.
Probable cause: `compute_takeover_expiry` (crates/protocol/src/uplink/queue.rs) extends the inherited version by only
one frame. `estimate_round_trip_ns` is 0 in a new leader, so `probe_device` times out after 100 ms, the renewals stop,
and the command expires before the probe's reply arrives.
"""

import os
import signal
import sys
import time

from fault_injection import enter_private_namespaces
from fuel_cut_support import signal_processes, submit_commands
from routed_fleet import RoutedFleet

from fleet import run_main


def test_failover(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.delay_ground_link(0.3, 0, 0)
        fleet.start_hosts()
        for index in range(3):
            fleet.wait_until_healthy()
            time.sleep(3)
            leader = fleet.find_leader()
            follower = next(host for host in fleet.gateway_hosts if host != leader)
            children = fleet.list_children(leader)
            leader_pid = next(pid for (_, name), pid in children.items() if name.startswith("gateway"))
            signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
            start_time, actions = time.time(), ("release-cargo", "restart-engine", "cut-fuel-valve")
            submit_commands(fleet, follower, **{f"{action}-{index}": action for action in actions})
            time.sleep(0.35)
            if "--control" not in sys.argv:
                os.kill(leader_pid, signal.SIGKILL)
            time.sleep(5)
            command = fleet.get_json(follower, f"/v1/commands/restart-engine-{index}")
            effects = (entry for entry in fleet.list_effects() if entry["kind"] == "effect")
            is_fuel_cut = [entry["is_fuel_cut"] for entry in effects if entry["time"] > start_time]
            if is_fuel_cut != [False, True]:
                outcome = f"state={command['state']!r}, reason={command['reason']!r}"
                return f"trial {index}: effects have {is_fuel_cut=}, expected [False, True]; engine restart: {outcome}"
            signal_processes(fleet, signal.SIGCONT, "actuator:cargo")
    return None


run_main(test_failover)

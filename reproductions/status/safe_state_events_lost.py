"""If lane 0's machine dies during a safe state, that state never ends in the events, and later safe states get no
event.

Steps: six onboard machines, three lanes, three replicas. Pause two channels, kill the machine of lane 0 after 1 s,
and let the channels continue. The aircraft flies again. 6 s later pause the channels for 0.3 s, a second safe state.
Wait 8 s, and compare the events with the controls at the physics. With --control the machine of lane 1 is killed
instead.

Promise (DUR-8, events.md): each `safe_state_entered` and `safe_state_left` is stored once, after about 2 s.

The cause and the fix are in journal/bug-085-safe-state-events-lost.md.
"""

import os
import signal
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_safe_state_events(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(1)
        gateway, start_time = fleet.gateway_hosts[0], time.time()
        processes = fleet.get_json(gateway, "/v1/aircraft/0")["processes"]
        lane_pid = next(process["pid"] for process in processes if process["lane"] == int("--control" in sys.argv))
        lane_host = next(host for host, pid in fleet.find_processes("actuator:surfaces") if pid == lane_pid)
        pids = [fleet.find_processes(f"channel:{index}")[0][1] for index in range(2)]
        for is_first, recovery_s in ((True, 6), (False, 8)):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(1 if is_first else 0.3)
            fleet.stop_hosts(*[lane_host] * is_first)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            time.sleep(recovery_s)
        changes = [
            entry["is_centered"]
            for entry in fleet.list_effects()
            if entry["kind"] == "controls" and entry["time"] > start_time
        ]
        require_setup(
            changes == [True, False] * 2, f"expected two safe states at the physics, got the changes {changes}"
        )
        events = fleet.get_json(gateway, f"/v1/history/events?limit=500&since_ms={int(start_time * 1000)}")["events"]
        kinds = [event["kind"] for event in reversed(events) if event["kind"].startswith("safe_state")]
        if kinds != ["safe_state_entered", "safe_state_left"] * 2:
            return f"two safe states began and ended at the physics, but the stored events are {kinds}"
    return None


run_main(test_safe_state_events)

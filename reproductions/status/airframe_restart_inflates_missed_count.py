"""A kill of the device process counts the frames since its last checkpoint as missed, although the surface took them.

Steps: kill the airframe's process five times, and compare the count with the time of the safe output at the physics,
plus 6 frames for each kill. Control: pause two channels for 0.2 s instead.
With --power-cut, its host is killed instead and loses its shared memory, and each outage may add 10 more frames.
Promise: API-9; gateway.md, "The aircraft counts its missed frames".
"""

import itertools
import os
import signal
import sys
import time
from pathlib import Path

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until

IS_CONTROL = "--control" in sys.argv
IS_POWER_CUT = "--power-cut" in sys.argv


def restart_airframe_host(fleet: RoutedFleet) -> float:
    """Returns the time without an airframe process, in seconds. The other hosts keep their shared memory."""
    host = fleet.airframe_hosts[0]
    mappings = Path(f"/proc/{fleet.list_children(host)[0, 'airframe']}/maps").read_text().split()
    paths = {Path(name) for name in mappings if name.startswith("/dev/shm/gerrow-")}
    require_setup(paths, "the airframe process maps no file in /dev/shm")
    start_s = time.monotonic()
    fleet.stop_hosts(host)
    for path in paths:
        path.unlink()
    fleet.start_hosts(host)
    require_setup(wait_until(lambda: fleet.list_children(host), 10, 0.01), "no airframe process after 10 s")
    return time.monotonic() - start_s


def test_missed_count(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        start_s, gateway = time.time(), fleet.gateway_hosts[0]
        initial_count = fleet.get_json(gateway, "/v1/aircraft/0")["missed_frame_count"]
        outage_frames = 0.0
        for _ in range(5):
            if IS_CONTROL:
                for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                    for index in (0, 1):
                        os.kill(fleet.find_processes(f"channel:{index}")[0][1], signal_number)
                    time.sleep(0.2)
            elif IS_POWER_CUT:
                outage_frames += restart_airframe_host(fleet) / 0.02 + 10
            else:
                os.kill(fleet.list_children(fleet.airframe_hosts[0])[0, "airframe"], signal.SIGKILL)
            time.sleep(2.8)
        missed_count = fleet.get_json(gateway, "/v1/aircraft/0")["missed_frame_count"] - initial_count
        changes = [entry for entry in fleet.list_effects() if entry["kind"] == "controls" and entry["time"] > start_s]
        safe_s = sum(end["time"] - start["time"] for start, end in itertools.pairwise(changes) if start["is_centered"])
        summary = f"missed_frame_count rose by {missed_count}; the safe output lasted {safe_s / 0.02:.0f} frames"
        max_count = safe_s / 0.02 + outage_frames + 5 * 6 + 20
        print(f"{summary}; the limit is {max_count:.0f}")
        return summary if missed_count > max_count else None


run_main(test_missed_count)

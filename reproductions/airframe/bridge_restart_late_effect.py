"""A restarted JSBSim bridge carries out a fuel cut seconds after its deadline, and the command becomes `executed`.

Steps: fly one aircraft on integrations/jsbsim/bridge.py. Kill the bridge, and at once submit `cut-fuel-valve` with
`ttl_ms` 2000. Start the bridge again after 6 s, and read the command's state and the bridge's `running_engine_count`.
With --control, the bridge is paused for those 6 s instead.

It needs the `jsbsim` package in JSBSIM_PYTHON (default: this interpreter), and takes the bridge from GERROW_URL.

Promise: PHY-2 (late datagrams change nothing with `clock_s`), API-4 (never after `ttl_ms`), B3 (within 5 frames).
docs/airframe.md: "If that effect first arrives after this time, fail it".

The cause and the fix are in journal/bug-007-bridge-restart-late-effect.md.
"""

import csv
import os
import signal
import subprocess
import sys
import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, get_repository, require_setup, run_tool

from fleet import run_main

OUTAGE_S = 6


def start_bridge(address, log_path):
    arguments = [
        os.environ.get("JSBSIM_PYTHON", sys.executable),
        get_repository() / "integrations/jsbsim/bridge.py",
        "--listen",
        address,
        "--log",
        log_path,
    ]
    bridge = subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True)
    line = bridge.stdout.readline()
    require_setup(line.startswith("listening on"), f"the bridge did not start: {line!r}")
    return bridge, line.split()[-1]


def fly_attempt(program, directory):
    """Returns None if the effect was not in flight when the bridge stopped."""
    log_path = directory / "first.csv"
    bridge, address = start_bridge("127.0.0.1:0", log_path)
    try:
        with LocalFleet(program, directory / "fleet", "--airframe", address) as fleet:
            time.sleep(1.5)
            bridge.send_signal(signal.SIGSTOP if IS_CONTROL else signal.SIGKILL)
            early = fleet.submit_command("cut", "cut-fuel-valve", wait_ms=0, ttl_ms=2000)
            time.sleep(OUTAGE_S)
            during = fleet.send_request("GET", "/v1/commands/cut")
            if IS_CONTROL:
                bridge.send_signal(signal.SIGCONT)
            else:
                bridge.wait()
                log_path = directory / "second.csv"
                bridge, _ = start_bridge(address, log_path)
            time.sleep(4)
            final = fleet.send_request("GET", "/v1/commands/cut")
    finally:
        bridge.kill()
        bridge.wait()
    engine_counts = [
        float(row["running_engine_count"]) for row in csv.DictReader(log_path.open()) if row["running_engine_count"]
    ]
    print(
        f"states: {early.get('state')}, after {OUTAGE_S} s {during.get('state')}, finally {final.get('state')}; "
        f"running engines after the outage: {engine_counts[0]:.0f}, then {engine_counts[-1]:.0f}; "
        f"check exited with {run_tool(program, 'check', directory / 'fleet').returncode}"
    )
    return None if during.get("state") != "unknown" else (final.get("state"), engine_counts[-1] < engine_counts[0])


def test_restart(program):
    for _ in range(5):
        with create_temporary_directory() as directory:
            if result := fly_attempt(program, directory):
                state, has_engine_stopped = result
                if state == "executed" or has_engine_stopped:
                    return (
                        f"a fuel cut with ttl_ms 2000 first reached the physics after {OUTAGE_S} s; its state is "
                        f"{state}, "
                        f"and the engine {'stopped' if has_engine_stopped else 'kept running'}"
                    )
                return None
    raise RuntimeError("in 5 attempts the effect was never in flight when the bridge stopped")


run_main(test_restart)

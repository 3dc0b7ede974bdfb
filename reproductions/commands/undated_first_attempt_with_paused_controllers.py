"""Checks that a delayed first attempt without `issued_at_ms` waits for controllers that answer late.

Steps: the retry of a release executes. Both controllers are paused, and the gateway restarts on an empty disk. The
first attempt, with `is_new_id`, then arrives. The controllers resume 6 s later. With `--fuel` the command is a fuel
cut, after which the engine was restarted. With `--control` the journal is kept.

Promises: B2 and DUR-2, one execution for each ID while the controllers' logs are intact.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-025-delayed-first-attempt.md.
"""

import signal
import sys
import time

from deployment import Deployment, post_command, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main, wait_until

ACTION = "cut-fuel-valve" if "--fuel" in sys.argv else "release-cargo"


def test_delayed_attempt(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        retry = submit_command(host, "delayed", ACTION)
        require_executed(retry)
        require_executed(submit_command(host, "restart", "restart-engine"))
        time.sleep(2)
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            erase_directory(fleet.get_gateway_directory(host))
        signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        fleet.start_hosts(host)
        require_setup(
            wait_until(lambda: post_command(host, "delayed", ACTION, 0, is_new_id=True)[0] == 200, 5),
            "the first attempt was not accepted",
        )
        time.sleep(6)
        signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
        time.sleep(3)
        command = wait_for_final_state(host, "delayed")
        release_count, is_fuel_cut = fleet.physics.count_releases(), fleet.physics.get_latest()["is_fuel_cut"]
        if release_count > 1 or is_fuel_cut or command.get("executed_frame") != retry["executed_frame"]:
            return f"release_count is {release_count}, is_fuel_cut is {is_fuel_cut}, and the command is {command}"
    return None


run_main(test_delayed_attempt)

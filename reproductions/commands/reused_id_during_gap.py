"""Checks that an executed release's ID is not accepted for a fuel cut during a gap.

Steps (single gateway): release `job-1` executes. The cargo actuator and `controller:0` are paused, and the gateway and
`controller:1` restart on empty disks. `job-1` is submitted as a fuel cut. The paused processes resume. With `--control`
nothing is paused.

Promise: API-1, "The same ID and body return the same command, also after a restart; another body or aircraft gets 409."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-031-id-reused-during-gap.md.
"""

import os
import signal
import time

from deployment import Deployment, post_command, require_executed, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, erase_directory, signal_processes

from fleet import is_dead, run_main, wait_until


def test_reuse(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]
        paused_names = [] if IS_CONTROL else ["actuator:cargo", "controller:0"]
        require_executed(submit_command(host, "job-1", "release-cargo"))
        time.sleep(4)
        fleet.stop_hosts(host)
        erase_directory(fleet.get_gateway_directory(host))
        signal_processes(fleet, signal.SIGSTOP, *paused_names)
        controller_pid = fleet.get_pid(onboard_host, "controller:1")
        erase_directory(fleet.root / onboard_host / "data" / "aircraft-0" / "controller-1")
        os.kill(controller_pid, signal.SIGKILL)
        wait_until(lambda: is_dead(controller_pid), 5)
        fleet.start_hosts(host)
        time.sleep(7)
        cut_status, cut = post_command(host, "job-1", "cut-fuel-valve")
        signal_processes(fleet, signal.SIGCONT, *paused_names)
        time.sleep(4)
        retry_status, retry = post_command(host, "job-1", "release-cargo")
        if cut_status == 200 or retry.get("state") != "executed":
            return (
                f"the fuel cut under the release's ID got {cut_status} ({cut.get('state')}), expected 409 or 503; "
                "is_fuel_cut is "
                f"{fleet.physics.get_latest()['is_fuel_cut']}; the executed release's retry got {retry_status}: "
                f"{retry.get('error')}"
            )
    return None


run_main(test_reuse)

"""Checks that the waits for two unresponsive actuators don't add up in front of a fuel cut.

Steps (one onboard host, one gateway, external physics): `actuator:cargo` and `actuator:engine` are paused. A
release, an engine restart and a fuel cut with `ttl_ms` 3000 are submitted in that order. Expected: both earlier
commands are given up within 2 s, and the fuel is cut. With `--control` a second release takes the place of the
engine restart.

Promise: API-7, "A dead actuator's commands are given up within 2 s if another actuator's command waits."

The steps name the failure that the script detects. Its cause and its fix are in journal/bug-116-two-dead-actuators.md.
"""

import signal
import time

from deployment import Deployment, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, signal_processes, wait_for_final_state

from fleet import run_main


def test_fuel_cut_delay(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo", "actuator:engine")
        submit_command(gateway, "first", "release-cargo", wait_ms=0)
        submit_command(gateway, "second", "release-cargo" if IS_CONTROL else "restart-engine", wait_ms=0)
        start_s = time.monotonic()
        submit_command(gateway, "cut", "cut-fuel-valve", wait_ms=0, ttl_ms=3000)
        cut = wait_for_final_state(gateway, "cut")
        result = (
            f"the fuel cut is {cut.get('state')!r} after {time.monotonic() - start_s:.1f} s, with reason "
            f"{cut.get('reason')!r}"
        )
        print(result)
        return None if cut.get("state") == "executed" else f"{result}; expected 'executed'"


run_main(test_fuel_cut_delay)

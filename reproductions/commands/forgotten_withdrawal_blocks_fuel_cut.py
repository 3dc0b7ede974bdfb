"""Checks that a cancellation that a stale journal lacks does not block a fuel cut.

Steps: a setpoint with `ttl_ms` 60000 waits behind 30 others, and is cancelled. The single gateway is killed 1 s later,
and restarts on a copy of its disk from just before the cancellation. A fuel cut with the default `ttl_ms` follows. With
`--control` the gateway restarts on its current disk.

Promises: API-7, commands that hold up another actuator's are given up within 2 s, whatever their `ttl_ms`. B2.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-156-forgotten-withdrawal.md.
"""

import os
import shutil
import signal
import time

from deployment import Deployment, require_setup, send_request, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, erase_directory, get_command, restart_gateway

from fleet import run_main


def test_fuel_cut(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2.5)
        host = fleet.gateway_hosts[0]
        directory, copy, pid = fleet.get_gateway_directory(host), fleet.root / "copy", fleet.get_pid(host, "gateway")
        for index in range(30):
            submit_command(host, f"turn-{index}", wait_ms=0)
        submit_command(host, "cancelled", value=200, wait_ms=0, ttl_ms=60000)
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01)
        shutil.copytree(directory, copy)
        os.kill(pid, signal.SIGCONT)
        status, reply = send_request(host, "DELETE", "/v1/commands/cancelled")
        require_setup(status == 200 and reply["state"] == "sent", f"the cancellation got {status} {reply}")
        time.sleep(1)

        def restore_copy() -> None:
            if not IS_CONTROL:
                erase_directory(directory)
                copy.rename(directory)

        restart_gateway(fleet, host, restore_copy)
        time.sleep(4)
        start_s = time.monotonic()
        cut = submit_command(host, "cut", "cut-fuel-valve", wait_ms=20000)
        delay_s, setpoint = time.monotonic() - start_s, get_command(host, "cancelled")
        summary = (
            f"the fuel cut has the state {cut.get('state')!r} ({cut.get('reason')}) after {delay_s:.1f} s, "
            f"and the cancelled setpoint {setpoint.get('state')!r}"
        )
        print(summary)
        return summary if cut.get("state") != "executed" or delay_s > 4 else None


run_main(test_fuel_cut)

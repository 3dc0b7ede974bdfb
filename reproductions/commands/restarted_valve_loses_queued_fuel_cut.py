"""Checks that one restart of its actuator does not drop a fuel cut that waits behind another command.

Steps: the cargo actuator is cut off from the controllers, so a release holds the queue for 1.7 s. A fuel cut and a
setpoint follow it. The fuel actuator is killed once, and is back within milliseconds. With `--cancelled` the kill is
the only fault: the cut waits behind a cancelled setpoint instead. With `--control` the fuel actuator is not killed.

Promise: B2, "exactly once unless both output controllers are down". API-7 gives up only a dead actuator's commands.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-155-restart-drops-waiting-fuel-cut.md.
"""

import contextlib
import signal
import sys
import time

from deployment import Deployment, require_setup, send_request, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    format_udp_ports,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main

HAS_CANCELLATION = "--cancelled" in sys.argv


def test_fuel_cut(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2.5)
        host = fleet.gateway_hosts[0]
        selector = (
            f"udp sport {format_udp_ports(fleet, 'controller:0', 'controller:1')} "
            f"udp dport {format_udp_ports(fleet, 'actuator:cargo')}"
        )
        with contextlib.nullcontext() if HAS_CANCELLATION else drop_matching_packets(selector):
            if HAS_CANCELLATION:
                for index in range(20):
                    submit_command(host, f"turn-{index}", wait_ms=0)
                status, reply = send_request(host, "DELETE", "/v1/commands/turn-19")
                require_setup(status == 200, f"the cancellation got {status} {reply}")
            else:
                submit_command(host, "drop", "release-cargo", wait_ms=0)
            start_s = time.monotonic()
            submit_command(host, "cut", "cut-fuel-valve", wait_ms=0, ttl_ms=60000)
            submit_command(host, "turn", value=120, wait_ms=0)
            if not IS_CONTROL:
                signal_processes(fleet, signal.SIGKILL, "actuator:fuel")
            cut = wait_for_final_state(host, "cut")
            print(f"the fuel cut has the state {cut.get('state')!r} after {time.monotonic() - start_s:.1f} s")
            turn = wait_for_final_state(host, "turn")
        if cut.get("state") != "executed":
            return (
                f"the fuel cut has the state {cut.get('state')!r} ({cut.get('reason')}), and the later setpoint "
                f"{turn.get('state')!r}; is_fuel_cut at the physics is {fleet.physics.get_latest()['is_fuel_cut']}"
            )
    return None


run_main(test_fuel_cut)

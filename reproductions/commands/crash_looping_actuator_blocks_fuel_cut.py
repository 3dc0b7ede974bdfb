"""Checks that a cargo actuator that keeps restarting does not block a fuel cut.

Steps: the cargo actuator gets no datagram from the controllers, and is killed 0.7 s after each start, as with a
driver that crashes instead of actuating. A release with `ttl_ms` 60000 is submitted, and then a fuel cut with the
default `ttl_ms`. With `--control` the actuator is not killed, and the fuel cut executes within 2 s.

Promise: API-7, "If an actuator doesn't respond while a later command for another actuator waits, its commands are
given up within 2 s, whatever their ttl_ms."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-029-crash-loop-blocks-fuel-cut.md.
"""

import os
import signal
import time

from deployment import Deployment, repeat_in_background, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    format_udp_ports,
    get_command,
)

from fleet import run_main

LIFETIME_S = 0.7
MAX_DELAY_S = 4


def test_fuel_cut(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, start_times_s = fleet.gateway_hosts[0], {}
        selector = (
            f"udp sport {format_udp_ports(fleet, 'controller:0', 'controller:1')} "
            f"udp dport {format_udp_ports(fleet, 'actuator:cargo')}"
        )

        def kill_actuator(_: int) -> None:
            pid = fleet.find_pid(fleet.onboard_hosts[0], "actuator:cargo")
            if (
                pid
                and not IS_CONTROL
                and time.monotonic() - start_times_s.setdefault(pid, time.monotonic()) > LIFETIME_S
            ):
                start_times_s[pid] = float("inf")
                os.kill(pid, signal.SIGKILL)

        with drop_matching_packets(selector), repeat_in_background(kill_actuator, 0.02):
            submit_command(host, "drop", "release-cargo", wait_ms=0, ttl_ms=60000)
            start_s = time.monotonic()
            cut = submit_command(host, "cut", "cut-fuel-valve", wait_ms=20000)
            delay_s, release = time.monotonic() - start_s, get_command(host, "drop")
        print(f"the fuel cut has the state {cut.get('state')!r} after {delay_s:.1f} s")
        if cut.get("state") != "executed" or delay_s > MAX_DELAY_S:
            return (
                f"the fuel cut has the state {cut.get('state')!r} ({cut.get('reason')}) after {delay_s:.1f} s, and "
                "the release is "
                f"{release.get('state')!r}; is_fuel_cut at the physics is {fleet.physics.get_latest()['is_fuel_cut']}"
            )
    return None


run_main(test_fuel_cut)

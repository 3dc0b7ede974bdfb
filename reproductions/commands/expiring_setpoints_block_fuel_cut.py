"""Checks that the waiting commands of an unresponsive actuator don't block a fuel cut.

Steps (one onboard host, one gateway, external physics): the three sensors are paused, so the surface holds the safe
output while the channels, the controllers and the fuel actuator stay healthy. A client sends one heading a second
with the default `ttl_ms` for 11 s. A fuel cut with `ttl_ms` 6000 follows. Expected: the headings are given up within
2 s and the fuel is cut. With `--control` only one heading is sent, so that no closure precedes a renewal.

With `--cargo`, the sensors run. Only the link from `actuator:cargo` to its device is cut, and releases take the
place of the headings.

Promises: API-7, "A dead actuator's commands are given up within 2 s if another actuator's command waits"; B2;
protocol.md, "A non-repeatable command ... needs no sensor, law or lane".

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-115-closure-renews-stalled-commands.md.
"""

import signal
import sys
import time

from deployment import Deployment, get_aircraft_status, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    format_udp_ports,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main, wait_until

MAX_DELAY_S = 3


def submit_backlog_and_fuel_cut(fleet: Deployment, action: str) -> str | None:
    gateway = fleet.gateway_hosts[0]
    for index in range(10 if IS_CONTROL else 0, 11):
        submit_command(gateway, f"waiting-{index}", action, wait_ms=0)
        time.sleep(1 if index < 10 else 0.2)
    start_s = time.monotonic()
    submit_command(gateway, "cut", "cut-fuel-valve", wait_ms=0, ttl_ms=6000)
    cut = wait_for_final_state(gateway, "cut")
    delay_s, is_fuel_cut = time.monotonic() - start_s, fleet.physics.get_latest()["is_fuel_cut"]
    result = (
        f"the fuel cut is {cut.get('state')!r} after {delay_s:.1f} s, with reason {cut.get('reason')!r}; "
        f"is_fuel_cut is {is_fuel_cut}"
    )
    print(result)
    return (
        f"{result}; expected 'executed' within {MAX_DELAY_S} s"
        if cut.get("state") != "executed" or delay_s > MAX_DELAY_S
        else None
    )


def test_fuel_cut_delay(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]
        require_executed(submit_command(gateway, "first"))
        if "--cargo" in sys.argv:
            with drop_matching_packets(
                f"ip daddr {fleet.airframe_hosts[0]} udp sport {format_udp_ports(fleet, 'actuator:cargo')}"
            ):
                return submit_backlog_and_fuel_cut(fleet, "release-cargo")
        signal_processes(fleet, signal.SIGSTOP, "sensor:0", "sensor:1", "sensor:2")
        require_setup(
            wait_until(lambda: get_aircraft_status(gateway).get("mode") == "safe_state", 5),
            "the mode is not 'safe_state' after 5 s",
        )
        return submit_backlog_and_fuel_cut(fleet, "set-heading")


run_main(test_fuel_cut_delay)

"""Checks that a release becomes `executed` when the controllers return late with its receipt.

Steps: the downlink fades, and a release executes while its receipt reaches only the controllers. The aircraft
restarts, and its device loses its memory; the controllers keep their logs, but are down for the first 20 s after the
downlink's return. They restart, and the command is still `unknown` 15 s later. With `--control` they are down for 5
s.

Promise: B2 and B7; docs/gateway.md, `unknown` lasts "until proof arrives". Known item 20 needs the receipt to be lost.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-033-unknown-despite-receipt.md.
"""

import signal
import time

from deployment import Deployment, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    restart_aircraft_without_surface_memory,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main


def test_outcome(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        with drop_matching_packets(f"ip saddr {fleet.onboard_hosts[0]} ip daddr {host}"):
            submit_command(host, "drop", "release-cargo", wait_ms=0)
            time.sleep(1)
            require_setup(fleet.physics.count_releases() == 1, "the release did not execute")
            restart_aircraft_without_surface_memory(fleet)
            time.sleep(2)
            signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
        time.sleep(5 if IS_CONTROL else 20)
        signal_processes(fleet, signal.SIGKILL, "controller:0", "controller:1")
        fleet.wait_for_flight()
        command = wait_for_final_state(host, "drop", 15)
        if command.get("state") != "executed":
            return (
                f"15 s after both controllers are healthy, the executed release is {command.get('state')!r}: "
                f"{command.get('reason')}"
            )
    return None


run_main(test_outcome)

"""Checks that no restoration undoes a later setpoint whose receipt arrives at the same time.

Steps: heading 100 executes. The downlink fades, and heading 200 executes while its receipt reaches only the
controllers. During the fade the aircraft restarts, and its surface loses its memory; the controllers keep their
logs. The downlink returns, for the controllers 1.5 s later than for the rest. The gateway acknowledges heading 200
as `executed`, but the aircraft flies heading 100 from then on. With `--control` the fade begins after the
acknowledgement of heading 200. With `--simultaneous` the downlink returns for all processes at once; about every
second attempt then fails.

Promise: FLT-4, "Acknowledged setpoints that it forgets are restored"; API-4 (order).

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-022-restoration-undoes-setpoint.md.
"""

import contextlib
import sys
import time

from deployment import Deployment, get_json, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    format_udp_ports,
    get_setpoints,
    restart_aircraft_without_surface_memory,
    wait_for_final_state,
)

from fleet import run_main

ATTEMPT_COUNT = 6 if "--simultaneous" in sys.argv else 2
CONTROLLER_DELAY_S = 0 if "--simultaneous" in sys.argv else 1.5


def test_restoration(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=3 if "--replicas" in sys.argv else 1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        downlink = f"ip saddr {fleet.onboard_hosts[0]} ip daddr {{ {', '.join(fleet.gateway_hosts)} }}"
        controller_downlink = f"{downlink} udp sport {format_udp_ports(fleet, 'controller:0', 'controller:1')}"
        for attempt in range(ATTEMPT_COUNT):
            later_id, later_deg = f"later-{attempt}", 200 + attempt
            require_executed(submit_command(host, f"earlier-{attempt}", value=100 + attempt))
            if IS_CONTROL:
                require_executed(submit_command(host, later_id, value=later_deg, ttl_ms=2000))
            with drop_matching_packets(controller_downlink) if CONTROLLER_DELAY_S else contextlib.nullcontext():
                with drop_matching_packets(downlink):
                    submit_command(host, later_id, wait_ms=0, value=later_deg, ttl_ms=2000)
                    time.sleep(1)
                    restart_aircraft_without_surface_memory(fleet)
                    time.sleep(4)
                time.sleep(CONTROLLER_DELAY_S)
            later = wait_for_final_state(host, later_id, 10)
            require_setup(later.get("state") == "executed", f"expected the state 'executed', got {later}")
            time.sleep(6)
            if (heading_deg := get_setpoints(host)["heading_deg"]) != later_deg:
                commands = get_json(host, "/v1/commands?limit=3")["commands"]
                print(
                    [(command["id"], command["value"], command["state"], command["restores"]) for command in commands]
                )
                return (
                    f"attempt {attempt + 1}: 6 s after heading {later_deg} was acknowledged as executed, heading_deg "
                    "is "
                    f"{heading_deg}, the value of the earlier command"
                )
    return None


run_main(test_restoration)

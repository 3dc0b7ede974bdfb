"""A gateway that starts on a wall clock 5 s behind refuses a sent fuel cut that is 3 s into a `ttl_ms` of 120000.

Steps: the ground link drops the fuel cut. The gateway is killed, and starts 2.5 s later with the link restored.
--control: the clock offset is 0.

Promises: B2 and OPS-9.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import get_json, require_setup, submit_command
from wall_clock import start_gateway_with_offset

from fleet import run_main


def test_fuel_cut(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(4)
        drop_datagrams([fleet.gateway], fleet.onboard_hosts)
        reply = submit_command(fleet.gateway, "cut", "cut-fuel-valve", 50, ttl_ms=120000)
        require_setup(reply.get("state") == "sent", f"expected the state 'sent', got {reply}")
        fleet.stop_hosts(fleet.gateway)
        time.sleep(2.5)
        start_gateway_with_offset(fleet, fleet.gateway, 0 if IS_CONTROL else -5)
        clear_link_faults()
        time.sleep(7)
        reply = get_json(fleet.gateway, "/v1/commands/cut")
        return None if reply["state"] == "executed" else f"the fuel cut is {reply['state']}: {reply['reason']}"


run_main(test_fuel_cut)

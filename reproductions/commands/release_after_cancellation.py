"""Checks that a cancellation stops a release while the gateway can't reach its actuator.

Steps: six onboard machines, three replicas, external physics. Submit 55 setpoints and then `release-cargo`, which
waits behind them. Drop the packets between the gateway's machines and the machine of `actuator:cargo`; two channels
and both controllers stay reachable. Cancel the release, which gets 200. With --control no packet is dropped.

Promise (API-5): a cancellation before the execution gives `refused` or `lost`. Only a sent setpoint can still
execute for 1.7 s.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-028-release-after-cancellation.md.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_cancellation(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet, ThreadPoolExecutor(8) as executor:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway, host = fleet.gateway_hosts[0], fleet.find_processes("actuator:cargo")[0][0]
        with fleet.drop_packets([host], fleet.gateway_hosts, loss=0 if "--control" in sys.argv else 1):
            list(
                executor.map(
                    lambda index: fleet.post_command(gateway, f"turn-{index}", "set-heading", wait_ms=0, value=index),
                    range(55),
                )
            )
            fleet.post_command(gateway, "drop", "release-cargo", wait_ms=0)
            time.sleep(0.05)
            status, reply = fleet.send_request(gateway, "DELETE", "/v1/commands/drop")
            cancel_time = time.time()
            require_setup(status == 200 and reply["cancel_requested"], f"the cancellation got {status} {reply}")
            time.sleep(3)
        state = fleet.get_json(gateway, "/v1/commands/drop?wait_ms=2000")["state"]
        if effects := [entry for entry in fleet.list_effects() if entry["kind"] == "effect"]:
            require_setup(effects[0]["time"] > cancel_time + 0.2, "the release did not wait behind the setpoints")
            return (
                f"cargo was released {effects[0]['time'] - cancel_time:.2f} s after the cancellation's 200, and the "
                f"command is {state!r}"
            )
    return None


run_main(test_cancellation)

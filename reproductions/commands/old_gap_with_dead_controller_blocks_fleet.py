"""Checks that one aircraft's waivable gap and dead controller block no other's typed IDs after a gateway's restart.

Steps: aircraft 0 gets a waivable gap: the journal and both of its controllers' logs are lost. Typed IDs work on
aircraft 1. Then `controller:1` of aircraft 0 is paused, and the gateway restarts on its intact disk. 15 s later a typed
`restart-engine` is submitted for the healthy aircraft 1. With `--undated` a setpoint with `is_new_id` and no
`issued_at_ms` is submitted for aircraft 0 instead. With `--control` no controller is paused.

Promises: FLT-2 and B2; with `--undated`, DUR-3.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-310-one-gap-blocks-the-fleet.md.
"""

import signal
import sys
import time

from deployment import Deployment, get_aircraft_status, post_command, require_executed, require_setup, send_request
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    restart_gateway,
    signal_processes,
)

from fleet import run_main, wait_until


def test_commands_after_restart(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, aircraft_count=2, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]

        def post_to_healthy_aircraft(command_id: str) -> tuple[int, dict]:
            body = dict(id=command_id, action="restart-engine")
            return send_request(host, "POST", "/v1/aircraft/1/commands?wait_ms=5000", body)

        require_executed(post_command(host, "first", value=100)[1])
        time.sleep(2)
        fleet.stop_hosts(host, onboard_host)
        erase_directory(fleet.get_gateway_directory(host))
        for index in range(2):
            erase_directory(fleet.root / onboard_host / "data" / "aircraft-0" / f"controller-{index}")
        fleet.start_hosts(host, onboard_host)
        require_setup(
            wait_until(lambda: any(gap["is_waivable"] for gap in get_aircraft_status(host).get("gaps", [])), 20, 0.2),
            "aircraft 0 has no waivable gap",
        )
        require_executed(post_to_healthy_aircraft("before")[1])
        if not IS_CONTROL:
            signal_processes(fleet, signal.SIGSTOP, "controller:1")
        restart_gateway(fleet, host)
        time.sleep(15)
        print(get_aircraft_status(host)["gaps"])
        if "--undated" in sys.argv:
            status, reply = post_command(host, "after", wait_ms=15000, value=50, is_new_id=True, ttl_ms=5000)
        else:
            status, reply = post_to_healthy_aircraft("after")
        return None if reply.get("state") == "executed" else f"the command got {status} {reply}"


run_main(test_commands_after_restart)

"""Checks that a setpoint that its device has closed blocks no valid setpoint while the controllers' disk is full.

Steps: the controllers' disk fills. `set-altitude` 9000 expires in a 2 s outage of the uplink, and the surface closes
it. The aircraft stays at 3000 m. `set-airspeed` 110, valid at 3000 m, is submitted. With `--control` the disk has room.

Promises: B2, FLT-2 and LIM-1.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-309-closed-setpoint-narrows-envelope.md.
"""

import time

from deployment import Deployment, get_aircraft_status, require_executed, require_setup, submit_command
from fault_injection import fill_filesystem, mount_tmpfs
from ground_core_support import IS_CONTROL, drop_matching_packets, enter_isolated_environment, get_command

from fleet import run_main


def test_valid_setpoint(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]
        disk = fleet.root / onboard_host / "data" / "aircraft-0"
        mount_tmpfs(fleet, disk, 4)
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "first"))
        if not IS_CONTROL:
            fill_filesystem(disk)
        # These use up the last allocated page of each log.
        for index in range(30):
            require_executed(submit_command(host, f"turn-{index}", value=index))
        with drop_matching_packets(f"ip saddr {host} ip daddr {onboard_host} ip protocol udp"):
            submit_command(host, "climb", "set-altitude", 0, value=9000, ttl_ms=500)
            time.sleep(2)
        time.sleep(10)
        climb, status = get_command(host, "climb"), get_aircraft_status(host)
        print(f"the climb is {climb['state']!r}: {climb['reason']}; the alert is {status['alert']!r}")
        require_setup(status["setpoints"]["altitude_m"] == 3000, "the climb executed")
        reply = submit_command(host, "slow", "set-airspeed", 4000, value=110)
        return None if reply.get("state") == "executed" else f"airspeed 110 is {reply['state']!r}: {reply['reason']}"


run_main(test_valid_setpoint)

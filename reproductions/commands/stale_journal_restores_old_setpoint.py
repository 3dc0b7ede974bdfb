"""Checks that a gateway on a stale journal restores the latest acknowledged setpoint.

Steps (single gateway): heading 100 executes, and the journal is copied. Heading 200 executes and is acknowledged. While
the ground link is down, the gateway restarts on the copy, and the aircraft restarts without its surface's memory; the
controllers keep their logs. The link returns after 7 s, for the controllers and the discrete actuators
1.5 s later. The gateway fetches heading 200 as `executed`, but the aircraft
flies heading 100 from then on. With `--control` the link stays up. If the link returns for all processes at once, about
every fourth run fails.

Promise: FLT-4, "Acknowledged setpoints that it forgets are restored", with an intact controller's log (DUR-2).

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-022-restoration-undoes-setpoint.md.
"""

import shutil
import signal
import time

from deployment import Deployment, get_json, require_executed, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    erase_directory,
    format_udp_ports,
    get_setpoints,
    restart_aircraft_without_surface_memory,
    restart_gateway,
    wait_for_final_state,
)

from fleet import run_main


def test_restoration(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, onboard_host = fleet.gateway_hosts[0], fleet.onboard_hosts[0]
        directory, backup_directory = fleet.get_gateway_directory(host), fleet.root / "backup"
        require_executed(submit_command(host, "earlier", value=100))
        restart_gateway(fleet, host, lambda: shutil.copytree(directory, backup_directory), signal.SIGTERM)
        fleet.wait_for_flight()
        require_executed(submit_command(host, "later", value=200))
        time.sleep(1)
        fleet.stop_hosts(host)
        erase_directory(directory)
        shutil.copytree(backup_directory, directory)
        ground_link = f"ip saddr {host} ip daddr {onboard_host}", f"ip saddr {onboard_host} ip daddr {host}"
        delayed_ports = format_udp_ports(
            fleet, "controller:0", "controller:1", "actuator:cargo", "actuator:engine", "actuator:fuel"
        )
        other_downlinks = f"{ground_link[1]} udp sport {delayed_ports}"
        with drop_matching_packets(*[] if IS_CONTROL else [other_downlinks]):
            with drop_matching_packets(*[] if IS_CONTROL else ground_link):
                restart_aircraft_without_surface_memory(fleet)
                fleet.start_hosts(host)
                time.sleep(7)
            time.sleep(1.5)
        require_executed(wait_for_final_state(host, "later", 10))
        time.sleep(6)
        if (heading_deg := get_setpoints(host)["heading_deg"]) != 200:
            commands = get_json(host, "/v1/commands")["commands"]
            print([(command["id"], command["value"], command["state"], command["restores"]) for command in commands])
            return (
                "the latest acknowledged heading is 200, but 6 s after the gateway fetched it heading_deg is "
                f"{heading_deg}"
            )
    return None


run_main(test_restoration)

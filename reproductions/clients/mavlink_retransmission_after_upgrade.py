"""A MAVLink setpoint that is retransmitted across the upgrade from 829db40 undoes a later setpoint.

Steps: under 829db40 (GERROW_829DB40), one client sets the heading to 10, and its acknowledgement counts as lost.
Another client then sets 20. Restart the fleet on the tested build. The first client retransmits with `confirmation`
1, less than 60 s after its first frame. `--control` runs the first step on the tested build, so the restart is no
upgrade.

This is fixed: see journal/bug-288-mavlink-retransmission-after-upgrade.md.

Promise: MAV-2 (a retransmitted setpoint never undoes a later one).
"""

import os
import time

from deployment import get_aircraft_status, require_setup
from operator_clients import MAV, MavlinkClient, enable_mavlink, wait_for_commands
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_829DB40"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        enable_mavlink(fleet)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        wait_for_commands(fleet)
        first_client, second_client = MavlinkClient(host), MavlinkClient(host, source_system=200)
        for client, heading_deg in [(first_client, 10), (second_client, 20)]:
            result = client.call_command(MAV.MAV_CMD_CONDITION_YAW, heading_deg)
            require_setup(result == "ACCEPTED", f"expected ACCEPTED for heading {heading_deg}, got {result}")
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        wait_for_commands(fleet)
        result = first_client.call_command(MAV.MAV_CMD_CONDITION_YAW, 10, confirmation=1)
        time.sleep(1)
        heading_deg = get_aircraft_status(host)["setpoints"]["heading_deg"]
        if heading_deg != 20:
            return f"the retransmission got {result}; heading_deg is {heading_deg}, expected 20"
    return None


run_isolated(test_upgrade)

"""A setpoint's first retransmission gets TEMPORARILY_REJECTED, and its second one executes.

Steps: under 829db40 (GERROW_829DB40), one client sets the heading to 10, and its acknowledgement counts as lost.
Another client sets 20. The fleet restarts on the tested build. The first client retransmits every 0.5 s, with an
increasing `confirmation`, until it gets an acknowledgement. With --control the restart is no upgrade.

--no-upgrade, with three replicas: a client sets 3100 m with DO_REPOSITION and 3200 m with DO_CHANGE_ALTITUDE. It then
sets 3100 m with DO_CHANGE_ALTITUDE, whose first frame is lost. Its second retransmission crosses the acknowledgement of
the first. With --control the first setpoint uses DO_CHANGE_ALTITUDE too.

Promises: MAV-2 (a retransmitted setpoint never undoes a later one; one final acknowledgement); docs/mavlink.md, "The
other frames of a rejected request don't execute for 5 s either".

The cause and the fix are in journal/bug-517-mavlink-second-retransmission-executes.md.
"""

import math
import os
import sys
import time

from deployment import get_aircraft_status, require_setup
from operator_clients import MAV, MavlinkClient, enable_mavlink, start_fleet, wait_for_commands
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated


def require_accepted(result: str | None) -> None:
    require_setup(result == "ACCEPTED", f"expected ACCEPTED, got {result}")


def receive_results(client: MavlinkClient) -> list[str]:
    return list(iter(lambda: client.receive_result(3), None))


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_829DB40"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        enable_mavlink(fleet)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        wait_for_commands(fleet)
        client = MavlinkClient(host)
        require_accepted(client.call_command(MAV.MAV_CMD_CONDITION_YAW, 10))
        require_accepted(MavlinkClient(host, source_system=200).call_command(MAV.MAV_CMD_CONDITION_YAW, 20))
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        for confirmation in range(1, 60):
            if result := client.call_command(MAV.MAV_CMD_CONDITION_YAW, 10, confirmation=confirmation, timeout_s=0.5):
                break
        results = [result, *receive_results(client)]
        fleet.wait_for_flight()
        time.sleep(1)
        heading_deg = get_aircraft_status(host)["setpoints"]["heading_deg"]
        print(f"retransmission_count={confirmation}", results, client.texts)
        if heading_deg != 20:
            return f"the retransmissions got {results}; heading_deg is {heading_deg}, expected 20"
    return None


def test_without_upgrade(binary: str) -> str | None:
    with start_fleet(binary) as fleet:
        host = fleet.gateway_hosts[0]
        client = MavlinkClient(host)
        if IS_CONTROL:
            require_accepted(client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100))
        else:
            require_accepted(client.call_command(MAV.MAV_CMD_DO_REPOSITION, -1, 0, 0, 0, math.nan, math.nan, 3100))
        require_accepted(client.call_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3200))
        client.link.mav.seq += 1  # The frame with confirmation 0 is lost.
        for confirmation in (1, 2):
            time.sleep(0.5)
            client.send_command(MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100, confirmation=confirmation)
        results = receive_results(client)
        altitude_m = get_aircraft_status(host)["setpoints"]["altitude_m"]
        print(results, client.texts)
        if results[0] != "ACCEPTED" and altitude_m != 3200:
            return f"one request got {results}; altitude_m is {altitude_m}, expected 3200 after the rejection"
    return None


run_isolated(test_without_upgrade if "--no-upgrade" in sys.argv else test_upgrade)

"""A MAVSDK client with one link to each replica gets the results of other commands, and FAILED for an executed one.

Steps: start three replicas with MAVLink. Connect one MAVSDK client to aircraft 0's port on each replica, which is how a
MAVLink client survives the loss of a replica. Call `goto_location` with a valid altitude, and then with an altitude
outside the envelope. Repeat that. With --control the client has a link to one replica only.

Promise: MAV-2. A command gets one final COMMAND_ACK. ACCEPTED means that it executed, and FAILED that it never does.

This is fixed: see journal/bug-058-mavlink-replica-links.md.
"""

import math
import time

from deployment import get_aircraft_status, get_json, require_setup
from operator_clients import IS_CONTROL, MAVLINK_BASE_PORT, isolate_process, start_fleet

from fleet import run_main

ROUND_COUNT = 300


def test_replica_links(binary: str) -> str | None:
    from mavsdk import ComponentType, Configuration, Mavsdk
    from mavsdk.plugins.action import Action
    from mavsdk.plugins.action.action import ActionError

    def set_altitude(altitude_m: float) -> str:
        try:
            action.goto_location(math.nan, math.nan, altitude_m, math.nan)
        except ActionError as error:
            return error.result.name
        return "SUCCESS"

    isolate_process()
    with (
        start_fleet(binary) as fleet,
        Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client,
    ):
        host = fleet.gateway_hosts[0]
        for link_host in fleet.gateway_hosts[:1] if IS_CONTROL else fleet.gateway_hosts:
            client.add_any_connection(f"udpout://{link_host}:{MAVLINK_BASE_PORT}")
        action = Action(require_setup(client.first_autopilot(10), "MAVSDK found no autopilot within 10 s"))
        time.sleep(2)
        results = {}
        for index in range(ROUND_COUNT):
            # The first altitude is valid. The second conflicts with the airspeed setpoint or is outside the envelope.
            results[3001 + index] = set_altitude(3001 + index)
            if index % 3 == 0:
                results[20000 + index] = set_altitude(20000 + index)
            time.sleep(0.1)
        time.sleep(1)
        commands, query = [], ""
        while True:
            page = get_json(host, f"/v1/commands?limit=500{query}")
            commands += page["commands"]
            if page["next"] is None:
                break
            query = f"&before={page['next']}"
        executed_values = [command["value"] for command in commands if command["state"] == "executed"]
        false_failures = {
            value: result
            for value, result in results.items()
            if result not in ("SUCCESS", "TIMEOUT") and value in executed_values
        }
        false_successes = [
            value for value, result in results.items() if result == "SUCCESS" and value not in executed_values
        ]
        print(
            f"{len(results)} calls, {len(commands)} commands in the history, {len(executed_values)} executed;",
            f"altitude setpoint {get_aircraft_status(host)['setpoints']['altitude_m']}",
        )
        print("refusal reasons:", {command["reason"] for command in commands if command["state"] != "executed"})
        if false_failures or false_successes:
            return (
                f"MAV-2 broken: {len(false_failures)} executed altitudes got a failure "
                f"({sorted(set(false_failures.values()))}), "
                f"and {len(false_successes)} altitudes that never executed got SUCCESS ({false_successes[:3]})"
            )
    return None


run_main(test_replica_links)

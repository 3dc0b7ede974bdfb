"""With no fault, one MAVSDK client of 12 aircraft gets COMMAND_DENIED for a return to an earlier altitude.

Steps: the client sets each aircraft to 3100 m, then each to 3200 m, and so on for 20 rounds, one per second. It waits
for each result. --replicas links it to three replicas. With --unique no altitude recurs. With --control there is one
aircraft, and with --three-aircraft three.

Promise: mavlink.md, a frame whose sequence number follows its sender's next request is new at once, unless its port's
sequence numbers have restarted.
"""

import itertools
import math
import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAVLINK_BASE_PORT, isolate_process, start_fleet, wait_for_commands

from fleet import run_main, wait_until

AIRCRAFT_COUNT, ROUND_COUNT = 1 if IS_CONTROL else 3 if "--three-aircraft" in sys.argv else 12, 20


def list_changes(histories: list[list[int]]) -> list[list[int]]:
    return sorted([altitude_m for altitude_m, _ in itertools.groupby(history)] for history in histories)


def test_fleet_setpoints(binary: str) -> str | None:
    from mavsdk import ComponentType, Configuration, Mavsdk
    from mavsdk.plugins.action import Action
    from mavsdk.plugins.action.action import ActionError

    isolate_process()
    configuration = Configuration.create_with_component_type(ComponentType.GROUND_STATION)
    gateway_count = 3 if "--replicas" in sys.argv else 1
    with start_fleet(binary, gateway_count, aircraft_count=AIRCRAFT_COUNT) as fleet, Mavsdk(configuration) as client:
        for aircraft in range(AIRCRAFT_COUNT):
            wait_for_commands(fleet, aircraft)
            for host in fleet.gateway_hosts:
                client.add_any_connection(f"udpout://{host}:{MAVLINK_BASE_PORT + aircraft}")
        is_discovered = wait_until(lambda: len(client.get_systems()) == AIRCRAFT_COUNT, 10, 0.1)
        require_setup(is_discovered, f"MAVSDK did not discover {AIRCRAFT_COUNT} systems within 10 s")
        time.sleep(2)
        actions, failures = [Action(system) for system in client.get_systems()], []
        accepted_altitudes: list[list[int]] = [[] for _ in actions]
        for round_index in range(ROUND_COUNT):
            deadline = time.monotonic() + 1
            altitude_m = 3100 + (round_index if "--unique" in sys.argv else round_index % 2 * 100)
            for system_index, action in enumerate(actions):
                try:
                    action.goto_location(math.nan, math.nan, altitude_m, math.nan)
                    accepted_altitudes[system_index].append(altitude_m)
                except ActionError as error:
                    failures.append((round_index, system_index, error.result.name))
            time.sleep(max(0, deadline - time.monotonic()))
        rows = get_json(fleet.gateway_hosts[0], "/v1/commands?limit=500")["commands"]
        executed_count, call_count = sum(row["state"] == "executed" for row in rows), AIRCRAFT_COUNT * ROUND_COUNT
        executions = [row for row in reversed(rows) if row["state"] == "executed"]
        executed_altitudes = [
            [row["value"] for row in executions if row["aircraft"] == aircraft] for aircraft in range(AIRCRAFT_COUNT)
        ]
        if list_changes(executed_altitudes) != list_changes(accepted_altitudes):
            return f"executed {executed_altitudes} differs from accepted {accepted_altitudes}"
        print(f"{call_count} calls, {executed_count} executed, {len(failures)} failed")
        return f"failed calls (round, system, result): {failures}" if failures or executed_count != call_count else None


run_main(test_fleet_setpoints)

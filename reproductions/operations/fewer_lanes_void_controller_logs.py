"""After a change from three lanes to one, a lost journal can't be refilled from the intact controllers, cargo
commands included.

Steps: with `surface_lanes = 3`, execute 60 setpoints and cargo releases in turn. Stop, set `surface_lanes = 1`, run
`gerrow keygen --secret-file`, and start. Replace the gateway's machine, and retry every ID. `--control` keeps three
lanes.

Promises: DUR-2 and DUR-3, a gap ends when a controller answers, and is waivable only if the controllers have lost
the commands.

This is fixed: see journal/bug-044-old-entries-taken-for-forgeries.md.
"""

import shutil
import time

from deployment import get_json
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until


def test_lane_change(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [gateway_host], onboard_hosts = list_addresses(11, 1), list_addresses(1, 1)
        fleet.write_fleet_file(1, onboard_hosts, [[gateway_host]], surface_lanes=3)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        commands = [
            (f"turn-{index}", "set-heading", {"value": index}) if index % 2 else (f"drop-{index}", "release-cargo", {})
            for index in range(60)
        ]
        for command_id, action, fields in commands:
            execute_action(gateway_host, 0, command_id, action, **fields)
        time.sleep(2)
        fleet.terminate_hosts()
        fleet.write_fleet_file(1, onboard_hosts, [[gateway_host]], surface_lanes=3 if IS_CONTROL else 1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(5)
        fleet.stop_hosts(gateway_host)
        shutil.rmtree(fleet.root / gateway_host)
        fleet.start_hosts(gateway_host)
        fleet.wait_for_flight()
        if not wait_until(lambda: get_json(gateway_host, "/v1/aircraft/0")["gaps"] == [], 30, 0.2):
            gaps = [(gap["actuator"], gap["is_waivable"]) for gap in get_json(gateway_host, "/v1/aircraft/0")["gaps"]]
            return (
                "30 s after the gateway's start, with both controllers' logs intact, the gaps and their is_waivable "
                f"are {gaps}"
            )
        states = {
            retry_action(gateway_host, 0, command_id, action, **fields)[1].get("state")
            for command_id, action, fields in commands
        }
        release_count = fleet.physics.count_releases()
        return (
            None
            if (states, release_count) == ({"executed"}, 30)
            else f"the retries gave {states} and {release_count} releases; expected 30"
        )


run_isolated(test_lane_change)

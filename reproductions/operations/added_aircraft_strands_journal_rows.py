"""Adding one aircraft moves another to a different [[gateway]], without its journal rows. A `refused` release then
executes.

Steps: 4 aircraft, two gateways of three replicas, one onboard host. While the onboard host is off, a release for
aircraft 2 is `refused`. Stop the fleet, set `aircraft = 5`, rerun `keygen --secret-file`, start every machine on its
old directory, and retry the ID at aircraft 2's gateway, which is now gateway 0. No host is added or reordered, and
no disk is lost. With `--executed` both gateways have executed the IDs `drop-0` and `drop-1` for their own aircraft,
and aircraft 2 a setpoint. `--control` keeps `aircraft = 4`. A start that exits with 2 passes too.

Promises: API-2 (`refused` never executes), API-1 (the same ID and body return the same command), CLI-1.

This is fixed: see journal/bug-118-added-aircraft-strands-journal-rows.md.
"""

import sys
import time

from deployment import require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until

IS_EXECUTED = "--executed" in sys.argv
MOVED_AIRCRAFT = 2


def start_fleet(fleet: ReconfigurableDeployment, aircraft_count: int) -> bool:
    """Returns False if a host refuses the start."""
    fleet.write_fleet_file(aircraft_count, list_addresses(1, 1), [list_addresses(101, 3), list_addresses(111, 3)])
    fleet.run_keygen()
    fleet.start_hosts()
    if wait_until(lambda: any(supervisor.poll() == 2 for supervisor in fleet.supervisors.values()), 3):
        return False
    fleet.wait_for_flight()
    time.sleep(3)
    return True


def test_added_aircraft(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        require_setup(start_fleet(fleet, 4), "the first start was refused")
        host = fleet.get_gateway_host(MOVED_AIRCRAFT)
        if IS_EXECUTED:
            replies = [
                execute_action(fleet.get_gateway_host(aircraft), aircraft, f"drop-{aircraft % 2}", "release-cargo")
                for aircraft in range(4)
            ]
            expected = [replies[MOVED_AIRCRAFT], execute_action(host, MOVED_AIRCRAFT, "turn", "set-heading", value=45)]
        else:
            execute_action(host, MOVED_AIRCRAFT, "turn", "set-heading", value=45)
            fleet.terminate_hosts(*fleet.onboard_hosts)
            time.sleep(4)
            expected = [retry_action(host, MOVED_AIRCRAFT, "drop", "release-cargo", wait_ms=20000)[1]]
            # The refusal becomes final only once the aircraft holds it. Until then, only the journal has it.
            require_setup(expected[0].get("state") in ("refused", "unknown"), f"expected a refusal, got {expected}")
            expected[0]["state"] = "refused"
        time.sleep(2)
        fleet.terminate_hosts()
        if not start_fleet(fleet, 4 if IS_CONTROL else 5):
            return None
        changes = []
        for command in expected:
            fields = {"value": command["value"]} if command["value"] is not None else {}
            status, actual = retry_action(
                fleet.get_gateway_host(MOVED_AIRCRAFT), MOVED_AIRCRAFT, command["id"], command["action"], **fields
            )
            differences = {
                name: (command[name], actual.get(name))
                for name in ("state", "operator", "position")
                if command[name] != actual.get(name)
            }
            changes += [f"{command['id']}: {status} {actual.get('error') or differences}"] if differences else []
        time.sleep(0.5)
        return (
            f"retries changed {changes}; release_count is {fleet.physics.count_releases(MOVED_AIRCRAFT)}"
            if changes
            else None
        )


run_isolated(test_added_aircraft)

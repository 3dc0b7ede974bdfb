"""The upgrade from 829db40 cuts the fuel of a flying aircraft and releases its cargo, with no command.

Steps, with 8 aircraft and external physics. GERROW_829DB40 names a build of that commit.
1. Under 829db40, on 6 hosts, each aircraft releases cargo and cuts its fuel valve.
2. The fleet grows to 12 hosts. Some airframes start anew (bug 40), and fly with a full hold and an open valve.
   Their old checkpoints stay on hosts that now run their lanes.
3. The fleet is stopped, and started with the binary under test. The state at the physics is compared.
With --control the abandoned checkpoints are deleted before step 3.

Promises PHY-1 (the airframe keeps position, hold, valve and `session` across restarts) and OPS-6. 829db40 keeps them.

The cause and the fix are in journal/bug-154-upgrade-revives-old-flight.md.
"""

import os
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

AIRCRAFT_COUNT = 8


def read_airframe_states(fleet: ReconfigurableDeployment) -> list[dict]:
    requests = [fleet.physics.get_latest(aircraft) for aircraft in range(AIRCRAFT_COUNT)]
    return [{key: request[key] for key in ("session", "release_count", "is_fuel_cut")} for request in requests]


def test_upgrade_keeps_state(binary: str) -> str | None:
    old_binary = require_setup(os.environ.get("GERROW_829DB40"), "GERROW_829DB40 is not set")
    with ReconfigurableDeployment(old_binary) as fleet:
        [gateway_host] = list_addresses(1, 1)

        def start_fleet(host_count: int) -> None:
            fleet.write_fleet_file(AIRCRAFT_COUNT, list_addresses(1, host_count), [[gateway_host]])
            fleet.run_keygen()
            fleet.start_hosts()
            fleet.wait_for_flight(40)

        start_fleet(6)
        for aircraft in range(AIRCRAFT_COUNT):
            execute_action(gateway_host, aircraft, f"drop-{aircraft}", "release-cargo")
            execute_action(gateway_host, aircraft, f"cut-{aircraft}", "cut-fuel-valve")
        time.sleep(3)
        fleet.terminate_hosts()
        growth_time = time.time()
        start_fleet(12)
        time.sleep(10)
        expected = read_airframe_states(fleet)
        require_setup(not all(state["is_fuel_cut"] for state in expected), "no airframe started anew")
        fleet.terminate_hosts()
        for path in fleet.root.glob("*/data/aircraft-*/airframe/checkpoint"):
            if IS_CONTROL and path.stat().st_mtime < growth_time:
                path.unlink()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight(40)
        time.sleep(3)
        changes = [
            f"aircraft {aircraft}: expected {expected[aircraft]}, got {state}"
            for aircraft, state in enumerate(read_airframe_states(fleet))
            if state != expected[aircraft]
        ]
        return "; ".join(changes) or None


run_isolated(test_upgrade_keeps_state)

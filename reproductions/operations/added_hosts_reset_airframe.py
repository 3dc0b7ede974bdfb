"""After a fleet gets more hosts, an airframe starts anew: its hold is full and its cut fuel valve is open again.

Steps: 8 aircraft fly on 6 hosts, and each releases cargo and cuts its fuel valve. Stop the fleet, append 6 hosts to
the fleet file, run `gerrow keygen --secret-file`, and start every old machine on its old data directory. Compare
`session`, `release_count` and `is_fuel_cut` at the external physics. `--control` adds no host. With `--from-up` the
fleet has 2 aircraft, and goes from `gerrow up` to five hosts, the first of which keeps the directory. A start that
exits with 2 passes too.

Promise: PHY-1, the airframe keeps position, hold, valve and `session` across restarts. It starts anew only "with no
checkpoint on any host" (docs/airframe.md).

This is fixed: see journal/bug-040-changed-layout-resets-airframe.md.
"""

import subprocess
import sys
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import HTTP_PORT, wait_until

IS_FROM_UP = "--from-up" in sys.argv
AIRCRAFT_COUNT = 2 if IS_FROM_UP else 8


def read_airframe_states(fleet: ReconfigurableDeployment) -> list[dict]:
    requests = [fleet.physics.get_latest(aircraft) for aircraft in range(AIRCRAFT_COUNT)]
    return [{key: request[key] for key in ("session", "release_count", "is_fuel_cut")} for request in requests]


def test_growth(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [gateway_host] = list_addresses(1, 1)
        fleet.write_fleet_file(AIRCRAFT_COUNT, list_addresses(1, 6), [[gateway_host]])
        if IS_FROM_UP:
            fleet.secret_file = f"{gateway_host}/fleet.secret"
            fleet.supervisors[gateway_host] = subprocess.Popen(
                [
                    binary,
                    "up",
                    "--aircraft",
                    str(AIRCRAFT_COUNT),
                    "--listen",
                    f"{gateway_host}:{HTTP_PORT}",
                    "--data-directory",
                    gateway_host,
                    "--airframe",
                    fleet.physics.address,
                ],
                cwd=fleet.root,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        else:
            fleet.run_keygen()
            fleet.start_hosts()
        fleet.wait_for_flight()
        for aircraft in range(AIRCRAFT_COUNT):
            execute_action(gateway_host, aircraft, f"drop-{aircraft}", "release-cargo")
            execute_action(gateway_host, aircraft, f"cut-{aircraft}", "cut-fuel-valve")
        time.sleep(3)
        expected = read_airframe_states(fleet)
        fleet.terminate_hosts()
        old_host_count, new_host_count = (1, 5) if IS_FROM_UP else (6, 12)
        fleet.write_fleet_file(
            AIRCRAFT_COUNT, list_addresses(1, old_host_count if IS_CONTROL else new_host_count), [[gateway_host]]
        )
        fleet.run_keygen()
        fleet.start_hosts()
        if wait_until(lambda: any(supervisor.poll() == 2 for supervisor in fleet.supervisors.values()), 3):
            return None
        fleet.wait_for_flight(40)
        time.sleep(5)
        changes = [
            f"aircraft {aircraft}: expected {expected[aircraft]}, got {state}"
            for aircraft, state in enumerate(read_airframe_states(fleet))
            if state != expected[aircraft]
        ]
        return "; ".join(changes) or None


run_isolated(test_growth)

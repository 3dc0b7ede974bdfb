"""After a fleet gets more hosts and a second gateway, the retry of an executed cargo release executes again. No disk
is lost.

Steps: 8 aircraft fly on 6 hosts with one gateway, and each releases cargo once. Stop the fleet, append 6 hosts and a
second [[gateway]] to the fleet file, run `gerrow keygen --secret-file`, and start every old machine on its old data
directory. Retry each ID at its aircraft's gateway. `--control` adds only the gateway. With `--prepend` one aircraft
flies, the gateway has its default hosts, and the 6 hosts are put before the old ones; its control changes nothing. A
start that exits with 2 passes too.

Promises: B2 and DUR-2, an ID executes at most once while the device, the journal or a controller's log is intact.

This is fixed: see journal/bug-039-changed-layout-starts-blank.md.
"""

import sys
import time

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import HTTP_PORT, wait_until

IS_PREPENDING = "--prepend" in sys.argv
AIRCRAFT_COUNT = 1 if IS_PREPENDING else 8
OLD_HOSTS, ADDED_HOSTS = list_addresses(1, 6), list_addresses(7, 0 if IS_CONTROL else 6)


def write_configuration(fleet: ReconfigurableDeployment, added_hosts: list[str], gateway_count: int) -> None:
    if not IS_PREPENDING:
        return fleet.write_fleet_file(
            AIRCRAFT_COUNT, OLD_HOSTS + added_hosts, [[host] for host in list_addresses(101, gateway_count)]
        )
    hosts = added_hosts + OLD_HOSTS
    fleet.write_fleet_file(AIRCRAFT_COUNT, hosts, [hosts[:3]])
    # Without `hosts` in the table, the replicas are on the fleet's first three hosts.
    path = fleet.root / "fleet.toml"
    path.write_text(path.read_text().split("[[gateway]]")[0] + f"[[gateway]]\nport = {HTTP_PORT}\n")


def test_growth(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        write_configuration(fleet, [], 1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for aircraft in range(AIRCRAFT_COUNT):
            execute_action(fleet.get_gateway_host(aircraft), aircraft, f"drop-{aircraft}", "release-cargo")
        time.sleep(3)
        fleet.terminate_hosts()
        write_configuration(fleet, ADDED_HOSTS, 2)
        fleet.run_keygen()
        fleet.start_hosts()
        if wait_until(lambda: any(supervisor.poll() == 2 for supervisor in fleet.supervisors.values()), 3):
            return None
        fleet.wait_for_flight(40)
        for aircraft in range(AIRCRAFT_COUNT):
            status, reply = retry_action(
                fleet.get_gateway_host(aircraft), aircraft, f"drop-{aircraft}", "release-cargo", timeout_s=8
            )
            print(f"retry of drop-{aircraft}: {status} {reply.get('state') or reply}")
        time.sleep(1)
        release_counts = [fleet.physics.count_releases(aircraft) for aircraft in range(AIRCRAFT_COUNT)]
        if release_counts != [1] * AIRCRAFT_COUNT:
            return f"the physics counted {release_counts} releases by aircraft; expected 1 each"
        return None


run_isolated(test_growth)

"""With key files of version 1, the steps "To get three lanes" of CHANGELOG.md refill the hold and reopen a cut
valve. A kind of bug 40.

Steps: five hosts fly the tested build with the fleet file and key files of 41f8a46 (GERROW_41F8A46), which "stay
valid". Release cargo and cut the fuel. Stop, set `version = 2`, give the gateway three hosts, rerun `keygen
--secret-file`, and start every machine on its old directory. No host is added. `--control` first flies once with
`surface_lanes = 1` and new key files; CHANGELOG.md says that without this step only "the initial setpoints fly until
the gateway has restored the others". A start that exits with 2 passes too.

Promises: PHY-1, OPS-6.

This is fixed: see journal/bug-142-three-lanes-reset-airframe.md.
"""

import os
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_41F8A46"]) as fleet:
        onboard_hosts, gateway_hosts = list_addresses(1, 5), list_addresses(11, 3)
        fleet.write_fleet_file(1, onboard_hosts, [gateway_hosts[:1]], version=1)
        fleet.run_keygen()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_hosts[0], 0, "drop", "release-cargo")
        execute_action(gateway_hosts[0], 0, "cut", "cut-fuel-valve")
        for settings in [{"surface_lanes": 1}] * IS_CONTROL + [{}]:
            time.sleep(3)
            fleet.terminate_hosts()
            fleet.write_fleet_file(1, onboard_hosts, [gateway_hosts], **settings)
            fleet.run_keygen()
            fleet.start_hosts()
            if wait_until(lambda: any(supervisor.poll() == 2 for supervisor in fleet.supervisors.values()), 3):
                return None
            fleet.wait_for_flight()
        state = {name: fleet.physics.get_latest()[name] for name in ("release_count", "is_fuel_cut")}
        return (
            None
            if state == {"release_count": 1, "is_fuel_cut": True}
            else f"the physics got {state}; expected 1 release and a cut valve"
        )


run_isolated(test_upgrade)

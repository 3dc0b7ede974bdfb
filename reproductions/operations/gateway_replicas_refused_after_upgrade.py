"""A fleet that has 829db40's keys gives its single gateway replicas by the manual, and its airframe host exits with 2.

Steps: 2 aircraft fly on 5 hosts, one gateway host and one airframe host, with the build in GERROW_829DB40. Upgrade, and
fly. Stop, append two gateway hosts, give the gateway three replicas, and run `keygen --secret-file`, which reports no
move. Start every machine. `--control` leaves the gateway single.

Promise: docs/deployment.md, "Changing the fleet": keygen is all that is needed "when a gateway gets replicas". OPS-6.

This is fixed: see journal/bug-175-shifted-airframe-host.md.
"""

import os
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_replicas(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_829DB40"]) as fleet:
        onboard, ground, rig = list_addresses(1, 5), list_addresses(101, 3), list_addresses(201, 1)
        fleet.write_fleet_file(2, onboard, [ground[:1]], airframe_hosts=rig)
        fleet.run_keygen()
        for program in (fleet.binary, binary):
            fleet.binary = program
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(ground[0], 0, "drop", "release-cargo")
            time.sleep(1)
            fleet.terminate_hosts()
        fleet.write_fleet_file(2, onboard, [ground[:1] if IS_CONTROL else ground], airframe_hosts=rig)
        fleet.run_keygen()
        fleet.start_hosts()
        if wait_until(fleet.is_fleet_flying, 20, 0.1):
            return None
        return "; ".join(
            f"{host} (exit code {process.poll()}): {fleet.read_log(host).splitlines()[-1]}"
            for host, process in fleet.supervisors.items()
        )


run_isolated(test_replicas)

"""The first change of a fleet that has 829db40's keys reopens a cut valve and refills the hold, with no warning.

Steps: an aircraft flies on five hosts and a gateway host, with the build in GERROW_829DB40, releases cargo and cuts its
fuel valve. Upgrade, and fly. Stop, replace the five onboard machines, keep the gateway's, and run `keygen
--secret-file`. It reports no move, so start every machine. `--control` runs `keygen` on the unchanged file first, which
no page asks for; then `keygen` reports the move, which passes. `--secret-elsewhere` keeps the secret apart from the
old key files.

Promise: PHY-1, and docs/deployment.md, "Changing the fleet": "Otherwise `keygen` says that the data must move", and
"old machines that remain in the fleet can stop the start".

This is fixed: see journal/bug-173-first-change-after-upgrade.md.
"""

import os
import shutil
import sys
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_change(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_829DB40"]) as fleet:

        def read_airframe() -> dict:
            return {key: fleet.physics.get_latest(0)[key] for key in ("session", "release_count", "is_fuel_cut")}

        ground = list_addresses(101, 1)
        fleet.write_fleet_file(1, list_addresses(1, 5), [ground])
        fleet.run_keygen()
        for program in (fleet.binary, binary):
            fleet.binary = program
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(ground[0], 0, "drop", "release-cargo")
            execute_action(ground[0], 0, "cut", "cut-fuel-valve")
            time.sleep(2)
            expected = read_airframe()
            fleet.terminate_hosts()
        if "--secret-elsewhere" in sys.argv:
            fleet.secret_file = str(shutil.copy2(fleet.root / "keys-1/fleet.secret", fleet.root / "secret"))
        if IS_CONTROL:
            fleet.run_keygen()
        fleet.write_fleet_file(1, list_addresses(21, 5), [ground])
        fleet.key_generation_count += 1
        result = fleet.run_gerrow(
            "keygen",
            "fleet.toml",
            "--secret-file",
            fleet.secret_file,
            "--output-directory",
            f"keys-{fleet.key_generation_count}",
        )
        if "move-data" in result.stderr:
            return None
        fleet.start_hosts()
        wait_until(lambda: read_airframe() != expected, 15, 0.1)
        return None if read_airframe() == expected else f"the airframe has {read_airframe()}; expected {expected}"


run_isolated(test_change)

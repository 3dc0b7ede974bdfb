"""A refused start advises `move-data`, which then calls an intact controller's log missing.

Steps: an aircraft flies on three hosts, three gateway hosts and an airframe host, with the build in GERROW_829DB40.
Stop, add a fourth host, run `keygen` (it reports no move), and start this build. Some hosts exit with 2 and advise
`move-data`. Stop, and run it on every old host's `data`. `--control` runs it without that start.

Promise: docs/deployment.md, "Changing the fleet": `move-data` refuses only "without an old machine's data".

This is fixed: see journal/bug-179-move-ignores-retired-log.md.
"""

import os
import shutil
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_move(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_829DB40"]) as fleet:
        ground, rig = list_addresses(101, 3), list_addresses(201, 1)
        fleet.write_fleet_file(1, list_addresses(1, 3), [ground], airframe_hosts=rig)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(ground[0], 0, "drop", "release-cargo")
        time.sleep(1.5)
        fleet.terminate_hosts()
        old_hosts, fleet.binary = fleet.hosts, binary
        fleet.write_fleet_file(1, list_addresses(1, 4), [ground], airframe_hosts=rig)
        fleet.run_keygen()
        if not IS_CONTROL:
            fleet.start_hosts()
            time.sleep(3)
            fleet.terminate_hosts()
        print([str(path.relative_to(fleet.root)) for path in fleet.root.glob("*/data/retired-*/*/*")])
        for host in old_hosts:
            shutil.copytree(fleet.root / host / "data", fleet.root / "old" / host / "data")
        result = fleet.run_gerrow("move-data", "fleet.toml", "old", "--output-directory", "new")
        return result.stderr.strip() if result.returncode else None


run_isolated(test_move)

"""An upgrade from 41f8a46 on a restored backup releases cargo twice, with no gap and no waiver. The actuator's
intact log has the ID.

Steps: under 41f8a46 (GERROW_41F8A46), back up, release cargo, and submit setpoints until both controllers have
compacted their logs (16,384 entries, so days of one aircraft at the brief's rate). Stop, restore the backup, start
the tested build, and retry the release. With `--empty-disk` the gateway's machine is replaced at the upgrade
instead. `--control` starts 41f8a46 again on the restored backup, which does not execute the retry. A 503 passes too.
It takes about 90 s.

Promises: B2, OPS-2 ("after a restore, no retry executes again"), DUR-2, OPS-6.

This is fixed: see journal/bug-137-upgrade-forgets-evicted-release.md.
"""

import itertools
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import get_aircraft_status, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(os.environ["GERROW_41F8A46"]) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]], version=1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        execute_action(host, 0, "first", "set-heading", value=45)
        require_setup(
            fleet.run_gerrow("backup", "backup.sqlite", "--data-directory", host, binary=binary).returncode == 0,
            "gerrow backup failed",
        )
        execute_action(host, 0, "drop-cargo", "release-cargo")
        # They expire, which is faster than one execution in each frame. The controllers log them all the same.
        log_paths = list((fleet.root / fleet.onboard_hosts[0]).glob("data/aircraft-0/controller-*/entries"))
        require_setup(len(log_paths) == 2, f"expected 2 controller logs, got {log_paths}")
        with ThreadPoolExecutor(16) as executor:
            for first_index in itertools.count(0, 1000):
                list(
                    executor.map(
                        lambda index: retry_action(host, 0, f"old-{index}", "set-airspeed", value=150, ttl_ms=1),
                        range(first_index, first_index + 1000),
                    )
                )
                if all(b"drop-cargo" not in path.read_bytes() for path in log_paths):
                    break
                require_setup(first_index < 80_000, "the controllers did not compact their logs within 80,000 commands")
        print(f"both logs were compacted after {first_index + 1000} setpoints")
        time.sleep(2)
        fleet.terminate_hosts()
        if "--empty-disk" in sys.argv:
            shutil.rmtree(fleet.root / host)
        else:
            require_setup(
                fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", host, binary=binary).returncode == 0,
                "gerrow restore failed",
            )
        fleet.binary = fleet.binary if IS_CONTROL else binary
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(12)
        earlier_count, gaps = fleet.physics.count_releases(), get_aircraft_status(host).get("gaps")
        status, reply = retry_action(host, 0, "drop-cargo", "release-cargo", timeout_s=8)
        print(f"retry: {status} {reply}")
        time.sleep(1)
        if fleet.physics.count_releases() != earlier_count:
            return (
                f"the retry raised the physics' count of releases from {earlier_count} to "
                f"{fleet.physics.count_releases()}; the gaps were {gaps}"
            )
        return None


run_isolated(test_upgrade)

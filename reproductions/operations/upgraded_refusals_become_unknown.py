"""After an upgrade from 41f8a46 and the restore of an older backup, `refused` commands are `unknown` for good.

Steps: under 41f8a46 (GERROW_41F8A46), back up, and submit 400 commands that expire and are `refused`. Upgrade, wait
until every process is healthy and for 3 s more, stop the gateway, and restore the backup. `--control` runs the first
step on the tested build. With `--at-upgrade` the backup is restored before the new build's first start. A release
that was refused while two channels were paused is then retried too. `--lost-disk` does the same, and also empties the
gateway's directory before the restore.

Promises: API-2 (`refused` is final and never executes), OPS-1.

Only `--lost-disk` is open: see journal/bug-121-upgraded-refusals-become-unknown.md.
"""

import collections
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import get_json, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

HAS_LOST_DISK = "--lost-disk" in sys.argv
IS_AT_UPGRADE = "--at-upgrade" in sys.argv or HAS_LOST_DISK
COMMAND_COUNT = 5 if IS_AT_UPGRADE else 400


def refuse_unsigned_release(fleet: ReconfigurableDeployment, host: str) -> None:
    pids = [fleet.get_pid(fleet.onboard_hosts[0], f"channel:{index}") for index in range(2)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(2)
    reply = retry_action(host, 0, "drop", "release-cargo")[1]
    require_setup(reply.get("state") == "refused", f"expected the state 'refused', got {reply}")
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_41F8A46"]) as fleet:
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
        with ThreadPoolExecutor(8) as executor:
            replies = executor.map(
                lambda index: retry_action(host, 0, f"old-{index}", "restart-engine", ttl_ms=1)[1], range(COMMAND_COUNT)
            )
            refused_ids = require_setup(
                [reply["id"] for reply in replies if reply.get("state") == "refused"], "no command was refused"
            )
        if IS_AT_UPGRADE:
            refuse_unsigned_release(fleet, host)
            refused_ids.append("drop")
        time.sleep(3)
        fleet.terminate_hosts()
        fleet.binary = binary
        if not IS_AT_UPGRADE:
            fleet.start_hosts()
            fleet.wait_for_steady_state()
            fleet.terminate_hosts(host)
        if HAS_LOST_DISK:
            shutil.rmtree(fleet.root / host)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", host)
        fleet.start_hosts(*([] if IS_AT_UPGRADE else [host]))
        fleet.wait_for_flight()
        time.sleep(20)
        if IS_AT_UPGRADE:
            retry_action(host, 0, "drop", "release-cargo")
        states = collections.Counter(
            get_json(host, f"/v1/commands/{command_id}").get("state") for command_id in refused_ids
        )
        if set(states) != {"refused"}:
            return (
                f"{len(refused_ids)} refused commands now have the states {dict(states)}; release_count is "
                f"{fleet.physics.count_releases()}"
            )
        return None


run_isolated(test_upgrade)

"""After the loss of the leader's disk and a restore, `check` reports a false violation of the order of commands.

Steps, on three replicas: execute `first`, back up on the leader, and execute `second`. Stop the leader, and delete its
data directory. Execute `third`. Stop the other replicas, delete their journals, restore the backup, fly for 5 s,
stop, and run `gerrow check`. `--control` keeps the leader's `record/`.

Promises: REC-1; CHANGELOG.md: "`check` reports no false violation after a replaced disk ... or a change of leader".

Fixed: see journal/bug-302-submission-repeated-after-a-restore.md.
"""

import json
import shutil
import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        replicas = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [replicas])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, followers = fleet.get_replica_roles()
        execute_action(leader, 0, "first", "set-heading", value=10)
        fleet.require_success("backup", "backup.sqlite", "--data-directory", leader)
        execute_action(leader, 0, "second", "set-heading", value=20)
        fleet.terminate_hosts(leader)
        shutil.rmtree(fleet.root / leader / "data" if IS_CONTROL else fleet.root / leader)
        time.sleep(2)
        execute_action(followers[0], 0, "third", "set-heading", value=30)
        fleet.terminate_hosts(*followers)
        for host in followers:
            shutil.rmtree(fleet.get_gateway_directory(host))
        fleet.require_success("restore", "backup.sqlite", "--data-directory", leader)
        fleet.start_hosts(*replicas)
        fleet.wait_for_flight()
        time.sleep(5)
        fleet.terminate_hosts()
        if not fleet.check_promises():
            return None
        report = json.loads((fleet.root / fleet.hosts[0] / "report.json").read_text())
        return f"gerrow check exited with 1: {report['violations']}"


run_isolated(test_restore)

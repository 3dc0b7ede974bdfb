"""A `gerrow restore` that is killed between its renames leaves the old journal without its write-ahead log, unreported.

Steps: execute 10 commands, back up, and kill the gateway's host. Run `gerrow restore`, and have strace send it
SIGKILL at its Nth rename, for each N in turn. Start the host. The backup and the old journal both hold all 10
commands, so each must keep its `position`. `--control` lets the restore finish.

Promises: OPS-1, the backup is installed and the replaced journal is kept; DUR-4, a damaged journal is named.

This is fixed: see journal/bug-046-interrupted-restore-drops-log.md.
"""

import shutil
import subprocess
import time

from deployment import get_json, require_program
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

COMMAND_COUNT = 10
RENAME_CALLS = "rename,renameat,renameat2"


def test_interruption(binary: str) -> str | None:
    require_program("strace")
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index in range(COMMAND_COUNT):
            execute_action(host, 0, f"drop-{index}", "release-cargo")
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        fleet.stop_hosts(host)
        shutil.copytree(fleet.root / host, fleet.root / "stopped")
        failures = []
        for call_number in [100] if IS_CONTROL else range(1, 5):
            shutil.rmtree(fleet.root / host)
            shutil.copytree(fleet.root / "stopped", fleet.root / host)
            subprocess.run(
                [
                    "strace",
                    "-qq",
                    "-o",
                    "strace.log",
                    "-e",
                    f"inject={RENAME_CALLS}:signal=KILL:when={call_number}",
                    binary,
                    "restore",
                    "backup.sqlite",
                    "--data-directory",
                    host,
                ],
                cwd=fleet.root,
            )
            fleet.start_hosts(host)
            fleet.wait_for_flight()
            time.sleep(3)
            lost_count = sum(
                get_json(host, f"/v1/commands/drop-{index}").get("position") is None for index in range(COMMAND_COUNT)
            )
            failures += [
                f"after a kill at rename {call_number}, {lost_count} of {COMMAND_COUNT} commands lost their position"
            ] * bool(lost_count)
            fleet.stop_hosts(host)
        return "; ".join(failures) or None


run_isolated(test_interruption)

"""A release that is in flight at an orderly stop stays `unknown` after `gerrow move-data`.

Steps, with four onboard hosts and an airframe host: a release waits for physics that doesn't reply, and all machines
get SIGTERM, the airframe's last. Each one's data is replaced by the output of move-data, and they start again.
With --control they keep their data.

Promise: B2, "Any command that is lost is reported by ID".

The cause is in journal/bug-360-move-leaves-open-command-unknown.md.
"""

import shutil
import time

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    retry_action,
    run_isolated,
)


def test_open_command(binary: str) -> str | None:
    [gateway] = list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 4), [[gateway]], airframe_hosts=list_addresses(50, 1))
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway, 0, "first", "release-cargo")
        time.sleep(3)
        fleet.physics.is_running = False
        time.sleep(0.2)
        post_action(gateway, 0, "drop", "release-cargo", 100)
        fleet.terminate_hosts(gateway, *fleet.onboard_hosts)
        fleet.terminate_hosts()
        fleet.physics.is_running = True
        if not IS_CONTROL:
            for host in fleet.hosts:
                shutil.copytree(fleet.root / host / "data", fleet.root / "old" / host / "data")
            fleet.require_success("move-data", "fleet.toml", "old", "--output-directory", "new")
            for directory in (fleet.root / "new").iterdir():
                shutil.rmtree(fleet.root / directory.name / "data")
                shutil.copytree(directory, fleet.root / directory.name, dirs_exist_ok=True)
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(12)
        command = retry_action(gateway, 0, "drop", "release-cargo")[1]
        if command["state"] not in ("executed", "refused", "lost"):
            return f"the release is {command['state']!r} 12 s after the start: {command['reason']}"
    return None


run_isolated(test_open_command)

"""Every machine is replaced over three runs of `keygen` with no flight between. A retry releases cargo again.

Steps: an aircraft flies on five hosts with three gateway replicas, and releases cargo. Stop the fleet. Edit the fleet
file three times, each time for one or two of the hosts and one replica, and run `keygen --secret-file` after each
edit. It never reports a move. Start the last file's machines, and retry the ID. `--control` makes one edit and one
`keygen` of it; a reported move or a start that waits passes.

Promise: B2, PHY-1, and docs/deployment.md, "Changing the fleet": "no machine starts on [a blank directory] while data
may have to move".

This is fixed: see journal/bug-174-consecutive-keygens.md.
"""

import time

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until


def test_replacement(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        onboard, ground = list_addresses(1, 5), list_addresses(101, 3)
        fleet.write_fleet_file(1, onboard, [ground])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        first = execute_action(ground[0], 0, "drop", "release-cargo")
        time.sleep(1)
        session = fleet.physics.get_latest(0)["session"]
        fleet.terminate_hosts()
        for step, indexes in enumerate(((0, 3), (1, 4), (2,))):
            for index in indexes:
                onboard[index] = list_addresses(21, 5)[index]
            ground[step] = list_addresses(121, 3)[step]
            if IS_CONTROL and step < 2:
                continue
            fleet.write_fleet_file(1, onboard, [ground])
            fleet.key_generation_count += 1
            result = fleet.run_gerrow(
                "keygen",
                "fleet.toml",
                "--secret-file",
                fleet.secret_file,
                "--output-directory",
                f"keys-{fleet.key_generation_count}",
            )
            print(f"keygen exited with {result.returncode}; reports a move: {'move-data' in result.stderr}")
        fleet.start_hosts()
        if not wait_until(fleet.is_fleet_flying, 12, 0.1):
            return None
        _, retry = retry_action(ground[0], 0, "drop", "release-cargo")
        time.sleep(0.5)
        state = fleet.physics.get_latest(0)
        if retry.get("state") == "executed" and retry["stages"] != first["stages"]:
            return f"'drop' executed in session {session}, and again in session {state['session']}"
        return None


run_isolated(test_replacement)

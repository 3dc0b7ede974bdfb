"""After a change of the secret, a restored or replaced journal can't be refilled from the intact controllers.

Steps: execute drop-1, back up, execute drop-2. Stop the fleet, run `gerrow keygen` for a new secret, start, and
execute drop-3. Restore the backup on the gateway's host. Retry drop-2. If the reply is 503, follow its advice,
`gerrow waive`, and retry again. `--control` keeps the secret. With `--empty-disk` the gateway's data directory is
deleted instead of restored.

Promises: OPS-2 and DUR-2, no retry executes again while a healthy controller's log is intact; DUR-3, a gap ends when a
controller answers, and is waivable only if the controllers have lost the commands.

This is fixed: see journal/bug-044-old-entries-taken-for-forgeries.md.
"""

import shutil
import sys
import time

from deployment import get_json
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import HTTP_PORT


def test_new_secret(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 5), [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 0, "drop-1", "release-cargo")
        fleet.require_success("backup", "backup.sqlite", "--data-directory", gateway_host)
        execute_action(gateway_host, 0, "drop-2", "release-cargo")
        time.sleep(2)
        fleet.terminate_hosts()
        fleet.run_keygen(has_new_secret=not IS_CONTROL)
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 0, "drop-3", "release-cargo")
        time.sleep(12)
        fleet.terminate_hosts(gateway_host)
        if "--empty-disk" in sys.argv:
            shutil.rmtree(fleet.root / gateway_host)
        else:
            fleet.require_success("restore", "backup.sqlite", "--data-directory", gateway_host)
        fleet.start_hosts(gateway_host)
        fleet.wait_for_flight()
        status, reply = retry_action(gateway_host, 0, "drop-2", "release-cargo", timeout_s=30)
        print(f"retry of drop-2: {status} {reply.get('state') or reply}")
        if status == 200 and reply["state"] == "executed" and fleet.physics.count_releases() == 3:
            return None
        aircraft = get_json(gateway_host, "/v1/aircraft/0")
        print(f"alert {aircraft['alert']}, gaps {aircraft['gaps']}")
        waiver = fleet.run_gerrow("waive", "0", "cargo", "--yes", "--gateway", f"http://{gateway_host}:{HTTP_PORT}")
        retry_action(gateway_host, 0, "drop-2", "release-cargo")
        time.sleep(0.5)
        return (
            f"the retry of the executed drop-2 got {status} for 30 s with both controllers' logs intact; gerrow "
            "waive exited with "
            f"{waiver.returncode}, and the physics then counted {fleet.physics.count_releases()} releases for 3 IDs"
        )


run_isolated(test_new_secret)

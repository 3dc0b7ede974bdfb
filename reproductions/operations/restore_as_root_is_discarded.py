"""A backup that root restores for the service's user is reported as restored, and the gateway then discards it.

Steps: run a fleet as an unprivileged user, as deploy/gerrow.service does. Execute commands, run `gerrow backup` as
root, stop the gateway's host, run `gerrow restore` as root (`sudo gerrow restore ...`), and start the host.
`--control` runs both tools as the service's user. The script needs root. A `restore` that exits with an error and
keeps the journal passes too.

Promise: OPS-1, `restore` installs the backup.

This is fixed: see journal/bug-042-root-leaves-unreadable-files.md.
"""

import os
import shutil
import subprocess
import time

from deployment import get_json, list_events, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until

SERVICE_UID = 65534


def test_restore(binary: str) -> str | None:
    require_setup(os.geteuid() == 0, "this script needs root")
    with ReconfigurableDeployment(binary) as fleet:
        fleet.binary, fleet.service_uid = shutil.copy(binary, fleet.root / "gerrow"), SERVICE_UID
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[gateway_host]])
        fleet.run_keygen()
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root], check=True)
        fleet.start_hosts()
        fleet.wait_for_flight()
        expected = execute_action(gateway_host, 0, "drop-1", "release-cargo")
        os.kill(fleet.get_pid(fleet.onboard_hosts[0], "channel:1"), 9)
        expected_events = require_setup(
            wait_until(lambda: list_events(gateway_host), 10, 0.2), "no event was stored within 10 s"
        )

        def run_tool(name: str) -> subprocess.CompletedProcess[str]:
            result = subprocess.run(
                [fleet.binary, name, "backup.sqlite", "--data-directory", gateway_host],
                cwd=fleet.root,
                capture_output=True,
                text=True,
                **(fleet.get_credentials() if IS_CONTROL else {}),
            )
            print(f"gerrow {name} exited with {result.returncode}: {result.stdout}{result.stderr}", end="")
            return result

        require_setup(run_tool("backup").returncode == 0, "gerrow backup failed")
        fleet.terminate_hosts(gateway_host)
        exit_code = run_tool("restore").returncode
        fleet.start_hosts(gateway_host)
        fleet.wait_for_flight()
        time.sleep(3)
        actual = retry_action(gateway_host, 0, "drop-1", "release-cargo")[1]
        events = get_json(gateway_host, "/v1/history/events")["events"]
        print(*(line for line in fleet.read_log(gateway_host).splitlines() if "damaged" in line), sep="\n")
        lost_fields = [
            name for name in ("state", "operator", "position", "ttl_ms", "stages") if actual.get(name) != expected[name]
        ]
        lost_event_count = sum(
            event["event_id"] not in {stored["event_id"] for stored in events} for event in expected_events
        )
        if lost_fields or lost_event_count:
            return (
                f"gerrow restore exited with {exit_code}, but the gateway lacks {lost_event_count} of the backup's "
                f"{len(expected_events)} events, and drop-1 lost the fields {lost_fields}"
            )
        return None


run_isolated(test_restore)

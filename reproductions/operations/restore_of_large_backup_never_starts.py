"""A gateway never starts on a restored backup of about one day's commands.

Steps: store COMMAND_COUNT commands (default 720,000, which is 24 h at the brief's 30,000 an hour), run `gerrow backup`,
stop the gateway's host, run `gerrow restore`, and start the host. `--control` restarts it without the restore. It takes
3 to 4 minutes and 1.7 GB. A machine that checks the file in under 6 s needs a higher COMMAND_COUNT.

Promise: OPS-1, `restore` works on one stopped machine.

This is fixed: see journal/bug-041-restored-backup-never-starts.md.
"""

import os
import time

from deployment import get_json, require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_expired_commands,
    run_isolated,
)

from fleet import wait_until

COMMAND_COUNT = int(os.environ.get("COMMAND_COUNT", "720000"))
AIRCRAFT_COUNT = 16
START_TIMEOUT_S = 40


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(AIRCRAFT_COUNT, list_addresses(1, 1), [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 0, "drop-1", "release-cargo")
        post_expired_commands(gateway_host, AIRCRAFT_COUNT, COMMAND_COUNT, "setpoint")
        start_time = time.monotonic()
        print(
            fleet.require_success("backup", "backup.sqlite", "--data-directory", gateway_host),
            f"in {time.monotonic() - start_time:.1f} s",
        )
        fleet.terminate_hosts(gateway_host)
        if not IS_CONTROL:
            print(fleet.require_success("restore", "backup.sqlite", "--data-directory", gateway_host))
        log_offset, start_time = len(fleet.read_log(gateway_host)), time.monotonic()
        fleet.start_hosts(gateway_host)
        if wait_until(
            lambda: get_json(gateway_host, "/v1/commands/drop-1").get("state") == "executed", START_TIMEOUT_S, 0.2
        ):
            print(f"the gateway answered {time.monotonic() - start_time:.1f} s after its start")
            return None
        log = fleet.read_log(gateway_host)[log_offset:]
        print(log)
        require_setup(not IS_CONTROL, "the gateway did not start without a restore")
        return (
            f"the gateway did not answer within {START_TIMEOUT_S} s of its start on a restored backup of "
            f"{COMMAND_COUNT} commands; "
            f"it exited {log.count('restarting it')} times"
        )


run_isolated(test_restore)

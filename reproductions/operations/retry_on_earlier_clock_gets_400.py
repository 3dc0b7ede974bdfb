"""After a restore on an earlier wall clock, the retry of an executed release gets 400 instead of its outcome.

Steps, with a single gateway on a host of its own:
1. A release with `issued_at_ms` executes. The journal is backed up, and restored into an empty data directory.
2. The gateway starts on a wall clock that is 60 s behind, set in its private copy of the vDSO (x86-64).
3. The client repeats the same request.
With --control the vDSO is redirected too, with an offset of 0.

Promises API-1 (the same ID and body return the same command; `issued_at_ms` is not compared) and OPS-9.
"""

import shutil
import time

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)
from wall_clock import start_gateway_with_offset


def test_retry(binary: str) -> str | None:
    [gateway_host] = list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        issued_at_ms = int(time.time() * 1000)
        execute_action(gateway_host, 0, "drop", "release-cargo", issued_at_ms=issued_at_ms)
        fleet.require_success("backup", "backup.sqlite", "--data-directory", gateway_host)
        fleet.terminate_hosts(gateway_host)
        shutil.rmtree(fleet.root / gateway_host)
        fleet.require_success("restore", "backup.sqlite", "--data-directory", gateway_host)
        start_gateway_with_offset(fleet, gateway_host, 0 if IS_CONTROL else -60)
        fleet.wait_for_flight()
        status, reply = retry_action(gateway_host, 0, "drop", "release-cargo", issued_at_ms=issued_at_ms)
        if reply.get("state") != "executed":
            return f"release_count is {fleet.physics.count_releases()}, and the retry got {status} {reply}"
    return None


run_isolated(test_retry)

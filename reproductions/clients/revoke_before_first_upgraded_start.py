"""`token revoke` exits with 0 on a replica's machine that is down since the upgrade, and the token releases cargo.

Steps: under 829db40 (GERROW_829DB40), add an operator on three replicas. Stop the fleet, and start the tested build
on all machines but one replica's. Revoke the operator on that machine with the tested build. The exit code is 0,
with a warning. The two running replicas accept the token. `--control` runs the first step on the tested build, and
the exit code is 3.

This is fixed: see journal/bug-303-revoke-after-upgrade.md.

Promise: SEC-2; CHANGELOG.md: "`gerrow token revoke` exits with 3 on a machine whose replica is down".
"""

import os
import time

from deployment import require_setup
from operator_clients import add_operator, get_token_file, send_authorized
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_revocation(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_829DB40"]) as fleet:
        replicas = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [replicas])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token = add_operator(fleet, "former", "hazardous")
        time.sleep(1)
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts(*[host for host in fleet.hosts if host != replicas[0]])

        def is_flying() -> bool:
            return send_authorized(replicas[1], token, "GET", "/v1/aircraft/0")[1].get("mode") == "flying"

        require_setup(wait_until(is_flying, 20, 0.1), "the aircraft did not reach mode 'flying' within 20 s")
        result = fleet.run_gerrow("token", "revoke", "former", "--token-file", str(get_token_file(fleet, replicas[0])))
        require_setup(result.returncode in (0, 3), f"gerrow token exited with {result.returncode}: {result.stderr}")
        if result.returncode == 3:
            return None
        time.sleep(3)
        body = {"id": "drop", "action": "release-cargo"}
        status, reply = send_authorized(replicas[1], token, "POST", "/v1/aircraft/0/commands?wait_ms=8000", body)
        if status == 401:
            return None
        return (
            f"revoke exited with 0 ({result.stderr.strip()[:40]}...), and the token got status {status}, state "
            f"{reply.get('state')!r}; release_count is {fleet.physics.count_releases()}"
        )


run_isolated(test_revocation)

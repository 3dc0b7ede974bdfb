"""`gerrow token revoke` exits with 0 and prints nothing, and the token still releases cargo at the other replicas.

Steps: with three replicas, add a token, stop one replica's host, revoke the token on that machine, wait 5 s, and
release cargo. With `--unwritable` all replicas run, as an unprivileged user, and each has its token file in a
directory of root, as with the documented /etc/gerrow. The token is rotated on one machine, and then revoked on
another. `--control` revokes on a running replica, or lets the service write the directories. A `revoke` that exits
with an error passes too.

Promise: SEC-2, token changes apply at once; "run `gerrow token` on any one of their machines" (docs/gateway.md).

This is fixed: see journal/bug-120-revoke-not-replicated.md.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time

from deployment import open_connection, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

IS_UNWRITABLE = "--unwritable" in sys.argv
SERVICE_UID = 65534


def post_release(host: str, token: str) -> tuple[int, str | None]:
    with contextlib.closing(open_connection(host)) as connection:
        connection.request(
            "POST",
            "/v1/aircraft/0/commands?wait_ms=8000",
            json.dumps({"id": "drop", "action": "release-cargo"}),
            {"Authorization": f"Bearer {token}"},
        )
        response = connection.getresponse()
        return response.status, json.load(response).get("state")


def test_revocation(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        hosts = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [hosts])
        fleet.run_keygen()
        if IS_UNWRITABLE:
            fleet.binary, fleet.service_uid = shutil.copy(binary, fleet.root / "gerrow"), SERVICE_UID
            subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root], check=True)
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        first_options, second_options = (["--token-file", f"{host}/tokens.json"] for host in hosts[:2])
        token = fleet.require_success("token", "add", "dispatch", "--rights", "hazardous", *first_options)
        time.sleep(2)
        if IS_UNWRITABLE:
            for host in [] if IS_CONTROL else hosts:
                os.chown(fleet.root / host, 0, 0)
            fleet.require_success("token", "revoke", "dispatch", *first_options)
            token = fleet.require_success("token", "add", "dispatch", "--rights", "hazardous", *first_options)
            time.sleep(2)
        elif not IS_CONTROL:
            fleet.terminate_hosts(hosts[1])
        result = fleet.run_gerrow("token", "revoke", "dispatch", *second_options)
        time.sleep(5)
        status, state = post_release(hosts[2], token)
        require_setup(status in (200, 401), f"expected status 200 or 401, got {status}")
        if result.returncode == 0 and status == 200:
            return (
                f"revoke exited with 0 and the output {result.stdout + result.stderr!r}; 5 s later the token's "
                f"release is {state!r}, "
                f"and release_count is {fleet.physics.count_releases()}"
            )
        return None


run_isolated(test_revocation)

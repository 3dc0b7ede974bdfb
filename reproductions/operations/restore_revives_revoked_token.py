"""A restore on emptied replicas makes a revoked `hazardous` token valid again, and nothing says so.

Steps: with three replicas, add a token, back up, and revoke it. Empty the three data directories, restore on one,
start, and release cargo with the token. `--control` keeps the restored machine's directory, with its token file. Any
status but 200 passes, and so does a `restore` whose output mentions tokens.

Promise: SEC-2, a revoked token is refused.

This is fixed: see journal/bug-047-restore-revives-token.md.
"""

import contextlib
import json
import shutil
import time

from deployment import open_connection, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated


def post_release(host: str, token: str) -> tuple[int, str | None]:
    with contextlib.closing(open_connection(host)) as connection:
        connection.request(
            "POST",
            "/v1/aircraft/0/commands?wait_ms=8000",
            json.dumps({"id": "drop-1", "action": "release-cargo"}),
            {"Authorization": f"Bearer {token}"},
        )
        response = connection.getresponse()
        return response.status, json.load(response).get("state")


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        hosts = list_addresses(11, 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [hosts])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token_options = ["--token-file", f"{hosts[0]}/tokens.json"]
        token = fleet.require_success("token", "add", "dispatch", "--rights", "hazardous", *token_options)
        time.sleep(2)
        fleet.require_success("backup", "backup.sqlite", "--data-directory", hosts[0])
        fleet.require_success("token", "revoke", "dispatch", *token_options)
        time.sleep(2)
        require_setup(post_release(hosts[1], token)[0] == 401, "the revoked token did not get 401 before the restore")
        fleet.terminate_hosts(*hosts)
        for host in hosts[IS_CONTROL:]:
            shutil.rmtree(fleet.root / host)
        result = fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", hosts[0])
        require_setup(result.returncode == 0, f"gerrow restore exited with {result.returncode}: {result.stderr[-300:]}")
        fleet.start_hosts(*hosts)
        time.sleep(6)
        status, state = post_release(hosts[1], token)
        if status == 200 and "token" not in result.stdout + result.stderr:
            return f"the revoked token got status 200 for release-cargo, which is {state!r}; expected 401"
        return None


run_isolated(test_restore)

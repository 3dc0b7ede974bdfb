"""After `move-data` to replicas on new machines, the gateway needs no token, or accepts none.

Steps: a single gateway requires tokens. Move it to three replicas on new machines by the manual, and release cargo with
no token. With `--from-replicas` it starts as three replicas, and the current operator's token must still work.
`--control` keeps the first machine among the replicas.

Promise: SEC-1, and docs/deployment.md, "Changing the fleet".

This is fixed: see journal/bug-171-move-loses-tokens.md.
"""

import contextlib
import json
import shutil
import sys
import time

from deployment import open_connection, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

IS_FROM_REPLICAS = "--from-replicas" in sys.argv


def post_release(host: str, token: str | None) -> tuple[int, str | None]:
    with contextlib.closing(open_connection(host)) as connection, contextlib.suppress(OSError):
        body = json.dumps({"id": "drop", "action": "release-cargo"})
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request("POST", "/v1/aircraft/0/commands?wait_ms=8000", body, headers)
        response = connection.getresponse()
        reply = json.load(response)
        return response.status, reply.get("state", reply.get("error"))
    return 503, None


def test_move(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        onboard, old_hosts = list_addresses(1, 1), list_addresses(11, 3 if IS_FROM_REPLICAS else 1)
        new_hosts = old_hosts[:1] + list_addresses(21, 2) if IS_CONTROL else list_addresses(21, 3)
        fleet.write_fleet_file(1, onboard, [old_hosts])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token = fleet.require_success(
            "token", "add", "dispatch", "--rights", "hazardous", "--token-file", f"{old_hosts[0]}/tokens.json"
        )
        time.sleep(2)
        require_setup(post_release(old_hosts[-1], None)[0] == 401, "a request without a token got no 401")
        fleet.terminate_hosts()
        for host in fleet.hosts:
            shutil.copytree(fleet.root / host, fleet.root / "old" / host)
        fleet.write_fleet_file(1, onboard, [new_hosts])
        fleet.run_keygen()
        fleet.require_success("move-data", "fleet.toml", "old", "--output-directory", "new")
        for host in fleet.hosts:
            shutil.rmtree(fleet.root / host / "data", ignore_errors=True)
            shutil.copytree(fleet.root / "new" / host, fleet.root / host, dirs_exist_ok=True)
        fleet.start_hosts()
        time.sleep(8)
        require_setup(wait_until(lambda: post_release(new_hosts[1], None)[0] != 503, 20), "only status 503")
        results = [post_release(new_hosts[1], value) for value in (None, token)]
        if [status for status, _ in results] != [401, 200]:
            return f"without a token: {results[0]}, expected 401; with the token: {results[1]}, expected 200"
        return None


run_isolated(test_move)

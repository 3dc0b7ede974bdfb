"""`move-data` from two gateways to one drops the second's revocations and operators. A revoked token releases cargo.

Steps: two aircraft have one gateway each, with copies of one token file. At the second gateway, revoke `former` and add
`current`. Merge both gateways on the second's machine by the manual, and send a release for aircraft 1 with each token.
`--control` moves the data with both gateways kept.

Promise: SEC-2; docs/deployment.md ("Each gateway's machines get the operators and revocations of all its old machines'
`tokens.json`").

This is fixed: see journal/bug-220-merged-gateways-lose-revocation.md.
"""

import contextlib
import json
import shutil
import time

from deployment import open_connection, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def post_release(host: str, token: str, command_id: str) -> tuple[int, str | None]:
    with contextlib.closing(open_connection(host)) as connection, contextlib.suppress(OSError):
        body = json.dumps({"id": command_id, "action": "release-cargo"})
        connection.request("POST", "/v1/aircraft/1/commands?wait_ms=8000", body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        reply = json.load(response)
        return response.status, reply.get("state", reply.get("error"))
    return 503, None


def test_merge(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        onboard, (first, second) = list_addresses(1, 1), list_addresses(11, 2)
        fleet.write_fleet_file(2, onboard, [[first], [second]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        options = ["--rights", "hazardous", "--token-file"]
        former = fleet.require_success("token", "add", "former", *options, f"{first}/tokens.json")
        shutil.copy2(fleet.root / first / "tokens.json", fleet.root / second / "tokens.json")
        current = fleet.require_success("token", "add", "current", *options, f"{second}/tokens.json")
        fleet.require_success("token", "revoke", "former", "--token-file", f"{second}/tokens.json")
        time.sleep(2)
        require_setup(post_release(second, former, "early")[0] == 401, "the revoked token got no 401 before the move")
        fleet.terminate_hosts()
        for host in fleet.hosts:
            shutil.copytree(fleet.root / host, fleet.root / "old" / host)
        fleet.write_fleet_file(2, onboard, [[first], [second]] if IS_CONTROL else [[second]])
        fleet.run_keygen()
        fleet.require_success("move-data", "fleet.toml", "old", "--output-directory", "new")
        for host in fleet.hosts:
            shutil.rmtree(fleet.root / host / "data")
            shutil.copytree(fleet.root / "new" / host, fleet.root / host, dirs_exist_ok=True)
        fleet.start_hosts()
        time.sleep(6)
        require_setup(wait_until(lambda: post_release(second, "none", "probe")[0] != 503, 20), "only status 503")
        results = [post_release(second, former, "drop-former"), post_release(second, current, "drop-current")]
        if [status for status, _ in results] != [401, 200]:
            return f"revoked token: {results[0]}, expected 401; current token: {results[1]}, expected 200"
        return None


run_isolated(test_merge)

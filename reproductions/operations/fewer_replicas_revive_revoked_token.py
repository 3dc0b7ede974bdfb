"""A gateway goes from three replicas to one by the manual, and a revoked token releases cargo.

Steps: three replicas require tokens. One replica's machine is off while `gerrow token revoke` exits with 0 on another,
and a fuel cut is refused. Stop the fleet, keep only that machine in [[gateway]], and run `keygen
--secret-file`, which reports no move. Start every machine of the new file, and release cargo with the revoked token.
`--control` keeps the machine on during the revocation.

Promise: SEC-2, a revoked token is refused. DUR-1, no replica shows an older state than any has shown.

This is fixed: see journal/bug-170-one-of-three-replicas.md.
"""

import contextlib
import json
import time

from deployment import open_connection, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def send_with_token(host: str, token: str, path: str, body: dict | None = None) -> tuple[int, dict]:
    with contextlib.closing(open_connection(host)) as connection, contextlib.suppress(OSError):
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
        response = connection.getresponse()
        return response.status, json.load(response)
    return 0, {}


def test_change(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        onboard, hosts, path = list_addresses(1, 1), list_addresses(11, 3), "/v1/aircraft/0/commands?wait_ms=8000"
        fleet.write_fleet_file(1, onboard, [hosts])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        options = ["--token-file", f"{hosts[1]}/tokens.json"]
        admin, token = (
            fleet.require_success("token", "add", name, "--rights", "hazardous", *options)
            for name in ("admin", "dispatch")
        )
        time.sleep(2)
        if not IS_CONTROL:
            fleet.terminate_hosts(hosts[0])
        time.sleep(1)
        fleet.require_success("token", "revoke", "dispatch", *options)
        body = {"id": "cut-1", "action": "cut-fuel-valve", "issued_at_ms": int(time.time() * 1000) - 60000}
        require_setup(send_with_token(hosts[1], admin, path, body)[1].get("state") == "refused", "cut-1 not refused")
        time.sleep(2)
        require_setup(send_with_token(hosts[2], token, "/v1/aircraft/0")[0] == 401, "the revoked token got no 401")
        fleet.terminate_hosts()
        fleet.write_fleet_file(1, onboard, [hosts[:1]])
        fleet.key_generation_count += 1
        result = fleet.run_gerrow(
            "keygen", "fleet.toml", "--output-directory", "keys-2", "--secret-file", fleet.secret_file
        )
        require_setup(result.returncode == 0, f"keygen exited with {result.returncode}")
        if "move-data" in result.stderr:
            return None
        fleet.start_hosts()
        require_setup(
            wait_until(lambda: send_with_token(hosts[0], admin, "/v1/aircraft/0")[1].get("accepts_commands"), 20),
            "the single gateway accepts no commands",
        )
        time.sleep(2)
        print("cut-1:", send_with_token(hosts[0], admin, "/v1/commands/cut-1"))
        status, reply = send_with_token(hosts[0], token, path, {"id": "drop-1", "action": "release-cargo"})
        if status != 401:
            return f"the revoked token got status {status} for release-cargo, state {reply.get('state')}; expected 401"
        return None


run_isolated(test_change)

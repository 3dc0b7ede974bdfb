"""`token revoke` must exit with 3 on a replica's machine that is down, also if `move-data` wrote its token file.

Steps: a gateway moves to three new machines by the manual. Two of them start. The operator is revoked on the third, and
then sends release-cargo. With --control the third machine has run once before it is stopped.
Promise: SEC-2, and docs/gateway.md, "Operators and tokens".
"""

import time

from operations_support import change_fleet, require_setup, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_revocation(binary):
    onboard_hosts, old_replicas, new_replicas = list_addresses(1, 1), list_addresses(101, 3), list_addresses(111, 3)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [old_replicas])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token = fleet.require_success(
            "token", "add", "former", "--rights", "hazardous", "--token-file", f"{old_replicas[0]}/tokens.json"
        )
        time.sleep(1)
        fleet.terminate_hosts()
        require_setup(change_fleet(fleet, 1, onboard_hosts, [new_replicas]), "keygen required no move")
        fleet.start_hosts(*onboard_hosts, *new_replicas[: 3 if IS_CONTROL else 2])

        def is_flying():
            return send_with_token(new_replicas[0], token, path="/v1/aircraft/0")[1].get("mode") == "flying"

        require_setup(wait_until(is_flying, 30, 0.2), "no flight within 30 s of the move")
        time.sleep(3)
        if IS_CONTROL:
            fleet.terminate_hosts(new_replicas[2])
        result = fleet.run_gerrow("token", "revoke", "former", "--token-file", f"{new_replicas[2]}/tokens.json")
        time.sleep(3)
        status, reply = send_with_token(
            new_replicas[0],
            token,
            "POST",
            "/v1/aircraft/0/commands?wait_ms=8000",
            {"id": "drop", "action": "release-cargo"},
        )
        print(f"revoke exited with {result.returncode}: {result.stderr.strip()}")
        if result.returncode == 0 and status == 200:
            return (
                f"revoke exited with 0, and the token's release is {reply['state']}; "
                f"release_count = {fleet.physics.count_releases()}"
            )


run_isolated(test_revocation)

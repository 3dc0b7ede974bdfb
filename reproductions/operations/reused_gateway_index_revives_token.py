"""A freed machine brings a revoked operator into another gateway that has the index of its earlier one.

Steps, with the replicated gateways A, B and C, no fault, and the procedures of docs/deployment.md:
1. `former` is an operator of B (index 1) only. A machine of B is replaced.
2. Gateway A is removed, with move-data. C now has index 1. `former` is revoked (exit 0); B and C answer 401.
3. The freed machine replaces one of C. `former` sends release-cargo to C.
--deleted-data: its data/ is deleted before step 3 (bug 472).
With --control A stays, so C keeps index 2. Promises: SEC-1, SEC-2; "A machine that has left its gateways brings no
operator into the next one" (docs/gateway.md).
"""

import shutil
import sys
import time

from operations_support import change_fleet, require_setup, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_revocation(binary):
    onboard_hosts, gateways = list_addresses(1, 1), [list_addresses(octet, 3) for octet in (101, 111, 121)]
    _, source_replicas, target_replicas = gateways
    freed_host = source_replicas[2]
    with ReconfigurableDeployment(binary) as fleet:

        def add_operator(name, host):
            return fleet.require_success(
                "token", "add", name, "--rights", "hazardous", "--token-file", f"{host}/tokens.json"
            )

        def is_flying():
            return send_with_token(target_replicas[2], other_token, path="/v1/aircraft/2")[1].get("mode") == "flying"

        def apply_change():
            fleet.terminate_hosts()
            print("data moved:", change_fleet(fleet, 3, onboard_hosts, gateways))
            fleet.start_hosts()
            require_setup(wait_until(is_flying, 30, 0.2), f"no flight: {fleet.read_log(target_replicas[2])[-500:]}")
            time.sleep(3)

        fleet.write_fleet_file(3, onboard_hosts, gateways)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token, other_token = add_operator("former", source_replicas[0]), add_operator("other", target_replicas[0])
        time.sleep(1)
        source_replicas[2] = list_addresses(131, 1)[0]
        apply_change()
        if not IS_CONTROL:
            del gateways[0]
            apply_change()
        fleet.require_success("token", "revoke", "former", "--token-file", f"{source_replicas[0]}/tokens.json")
        time.sleep(1)
        statuses = [send_with_token(host, token)[0] for host in source_replicas + target_replicas]
        require_setup(statuses == [401] * 6, f"expected 401 from each replica, got {statuses}")
        if "--deleted-data" in sys.argv:
            shutil.rmtree(fleet.root / freed_host / "data")
        target_replicas[2] = freed_host
        apply_change()
        body = {"id": "drop", "action": "release-cargo"}
        status, reply = send_with_token(target_replicas[0], token, "POST", "/v1/aircraft/2/commands?wait_ms=8000", body)
        if status == 200:
            return (
                f"the revoked token's release is {reply['state']} (operator {reply['operator']}); "
                f"release_count = {fleet.physics.count_releases(2)}"
            )
        require_setup(status == 401, f"expected 401, got {status} {reply}")


run_isolated(test_revocation)

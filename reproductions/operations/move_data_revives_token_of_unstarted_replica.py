"""`gerrow move-data` gives a gateway the revoked operator of another, from a reused machine that has not started.

Steps, with the replicated gateways A and B and the procedures of docs/deployment.md:
1. `former` is an operator of A only. A machine of A is replaced. `former` is revoked; all replicas answer 401.
2. The freed machine replaces one of B, but is down during that flight. B runs on its other two replicas.
3. Onboard hosts are added, with move-data. `former` sends release-cargo to B.
With --control the freed machine runs in step 2. Promises: SEC-1, SEC-2; "A machine that has left its gateways brings
no operator into the next one" (docs/gateway.md).

This is fixed: see journal/bug-424-move-data-revives-token-of-unstarted-replica.md.
"""

import time

from operations_support import change_fleet, require_setup, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def test_revocation(binary):
    onboard_hosts, gateways = list_addresses(1, 1), [list_addresses(octet, 3) for octet in (101, 111)]
    source_replicas, target_replicas = gateways
    freed_host = source_replicas[2]
    with ReconfigurableDeployment(binary) as fleet:

        def add_operator(name, host):
            return fleet.require_success(
                "token", "add", name, "--rights", "hazardous", "--token-file", f"{host}/tokens.json"
            )

        def is_flying():
            return send_with_token(target_replicas[0], other_token, path="/v1/aircraft/1")[1].get("mode") == "flying"

        def apply_change(stopped_host=None):
            fleet.terminate_hosts()
            print("data moved:", change_fleet(fleet, 2, onboard_hosts, gateways))
            fleet.start_hosts(*(host for host in fleet.hosts if host != stopped_host))
            require_setup(wait_until(is_flying, 30, 0.2), f"no flight: {fleet.read_log(target_replicas[0])[-500:]}")
            time.sleep(2)

        fleet.write_fleet_file(2, onboard_hosts, gateways)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token, other_token = add_operator("former", source_replicas[0]), add_operator("other", target_replicas[0])
        time.sleep(1)
        source_replicas[2] = list_addresses(131, 1)[0]
        apply_change()
        fleet.require_success("token", "revoke", "former", "--token-file", f"{source_replicas[0]}/tokens.json")
        statuses = [send_with_token(host, token)[0] for host in source_replicas + target_replicas]
        require_setup(statuses == [401] * 6, f"expected 401 from each replica, got {statuses}")
        target_replicas[2] = freed_host
        apply_change(None if IS_CONTROL else freed_host)
        onboard_hosts += list_addresses(2, 3)
        apply_change()
        body = {"id": "drop", "action": "release-cargo"}
        status, reply = send_with_token(target_replicas[0], token, "POST", "/v1/aircraft/1/commands?wait_ms=8000", body)
        if status == 200:
            return (
                f"the revoked token's release is {reply['state']} (operator {reply['operator']}); "
                f"release_count = {fleet.physics.count_releases(1)}"
            )
        require_setup(status == 401, f"expected 401, got {status} {reply}")


run_isolated(test_revocation)

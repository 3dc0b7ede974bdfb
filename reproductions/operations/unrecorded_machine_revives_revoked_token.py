"""A freed machine still brings a revoked operator into another gateway (bug 330), without tokens.json.gateways.

Steps, with two replicated gateways. `former` is an operator of gateway 0 only.
1. Default: move-data writes the directory of a new replica of gateway 0, which does not start, and is replaced.
   --upgrade: the release in GERROW_E265C804 runs the fleet, and a replica of gateway 0 is replaced. Its data/ is
   deleted, and the fleet is upgraded.
2. `former` is revoked (exit 0). Both gateways answer 401.
3. The freed machine replaces one of gateway 1, without move-data. `former` sends release-cargo to gateway 1.
With --control the freed machine runs once on GERROW before it leaves. Promises: SEC-1 and SEC-2.

Both cases are fixed: see journal/bug-419-unrecorded-machine-revives-revoked-token.md.
"""

import os
import shutil
import sys
import time

from operations_support import change_fleet, require_setup, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

IS_UPGRADE = "--upgrade" in sys.argv


def test_revocation(binary):
    onboard_hosts, first_replicas, second_replicas = (
        list_addresses(1, 1),
        list_addresses(101, 3),
        list_addresses(111, 3),
    )
    spare_hosts, freed_host = list_addresses(121, 2), first_replicas[2]
    first_binary = os.environ["GERROW_E265C804"] if IS_UPGRADE and not IS_CONTROL else binary
    with ReconfigurableDeployment(first_binary) as fleet:

        def add_operator(name, host):
            return fleet.require_success(
                "token", "add", name, "--rights", "hazardous", "--token-file", f"{host}/tokens.json"
            )

        def apply_change(is_move_forced=False, absent_host=None):
            fleet.terminate_hosts()
            gateways = [first_replicas, second_replicas]
            print("data moved:", change_fleet(fleet, 2, onboard_hosts, gateways, is_move_forced=is_move_forced))
            fleet.start_hosts(*(host for host in fleet.hosts if host != absent_host))

            def is_flying():
                return (
                    send_with_token(second_replicas[2], other_token, path="/v1/aircraft/1")[1].get("mode") == "flying"
                )

            require_setup(
                wait_until(is_flying, 30, 0.2), f"no flight within 30 s: {fleet.read_log(second_replicas[2])[-500:]}"
            )
            time.sleep(3)

        fleet.write_fleet_file(2, onboard_hosts, [first_replicas, second_replicas])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token, other_token = add_operator("former", first_replicas[0]), add_operator("other", second_replicas[0])
        time.sleep(1)
        if not IS_UPGRADE:
            freed_host = first_replicas[2] = spare_hosts[1]
            apply_change(True, None if IS_CONTROL else freed_host)
        first_replicas[2] = spare_hosts[0]
        apply_change()
        if IS_UPGRADE:
            shutil.rmtree(fleet.root / freed_host / "data")
        fleet.require_success("token", "revoke", "former", "--token-file", f"{first_replicas[0]}/tokens.json")
        statuses = [send_with_token(host, token)[0] for host in first_replicas + second_replicas]
        require_setup(statuses == [401] * 6, f"expected 401 from each replica, got {statuses}")
        second_replicas[2], fleet.binary = freed_host, binary
        apply_change()
        status, reply = send_with_token(
            second_replicas[0],
            token,
            "POST",
            "/v1/aircraft/1/commands?wait_ms=8000",
            {"id": "drop", "action": "release-cargo"},
        )
        if status == 200:
            return (
                f"the revoked token's release is {reply['state']} (operator {reply['operator']}); "
                f"release_count = {fleet.physics.count_releases(1)}"
            )
        require_setup(status == 401, f"expected 401, got {status} {reply}")


run_isolated(test_revocation)

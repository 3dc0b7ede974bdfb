"""A failed `gerrow restore` leaves an empty `data/gateway-0`, and a later move gives gateway 1's operators gateway 0.

Steps: two gateways have different operators. Gateway 1's data is lost. `restore` rejects a truncated copy of its backup
with exit code 2, and then accepts the whole file. The fleet flies, and later gets more onboard hosts by the documented
commands. Gateway 1's operator then posts a release to gateway 0. With --control the first `restore` is left out.

Promises: SEC-1; docs/deployment.md, "A gateway's machines get the operators ... of the gateways that have served its
aircraft"; OPS-1, since `backup` on that machine fails with "holds 2 gateways".

This is fixed: see journal/bug-415-failed-restore-grants-other-gateway.md.
"""

import shutil

from deployment import require_setup
from operations_support import change_fleet, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until


def start_fleet(fleet: ReconfigurableDeployment, tokens: dict[str, str]) -> None:
    def accepts_commands() -> bool:
        return all(
            send_with_token(host, token, path=f"/v1/aircraft/{aircraft}")[1].get("accepts_commands")
            for aircraft, (host, token) in enumerate(tokens.items())
        )

    fleet.start_hosts()
    require_setup(wait_until(accepts_commands, 30, 0.1), "the fleet did not accept commands within 30 s")


def test_failed_restore(binary: str) -> str | None:
    first, second = list_addresses(101, 2)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(2, list_addresses(1, 1), [[first], [second]])
        fleet.run_keygen()
        tokens = {}
        for host in (first, second):
            options = ["--rights", "hazardous", "--token-file", f"{host}/tokens.json"]
            tokens[host] = fleet.require_success("token", "add", f"operator-{host}", *options)
        start_fleet(fleet, tokens)
        fleet.require_success("backup", "backup", "--data-directory", second)
        fleet.terminate_hosts()
        shutil.rmtree(fleet.root / second / "data")
        if not IS_CONTROL:
            (fleet.root / "truncated").write_bytes((fleet.root / "backup").read_bytes()[:8192])
            result = fleet.run_gerrow("restore", "truncated", "--data-directory", second)
            require_setup(result.returncode == 2, f"restore of a truncated file exited with {result.returncode}")
        fleet.require_success("restore", "backup", "--data-directory", second)
        start_fleet(fleet, tokens)
        require_setup(send_with_token(first, tokens[second])[0] == 401, "gateway 0 accepted the token before the move")
        print("backup:", fleet.run_gerrow("backup", "next-backup", "--data-directory", second).stderr or "succeeded")
        fleet.terminate_hosts()
        require_setup(change_fleet(fleet, 2, list_addresses(1, 3), [[first], [second]]), "keygen required no move")
        start_fleet(fleet, tokens)
        body = {"id": "drop", "action": "release-cargo", "is_new_id": True}
        status, reply = send_with_token(first, tokens[second], "POST", "/v1/aircraft/0/commands?wait_ms=9000", body)
        if status != 401:
            return f"a release by gateway 1's operator at gateway 0 got {status} {reply.get('state')}; expected 401"
    return None


run_isolated(test_failed_restore)

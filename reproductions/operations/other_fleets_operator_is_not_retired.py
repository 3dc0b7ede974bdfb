"""A machine that ran a gateway of one fleet still brings its operators into another fleet (bug 423).

Steps: a fleet of three replicas flies with the operator `former`, and stops. One machine's data/ is deleted, and it
becomes a replica in a fleet with another secret and ID. `former` sends release-cargo to another replica.
Default: both fleet files set `token_file`. The path is relative to the fleet file, so each machine has its own.
--upgrade: the default token file, and the first fleet runs the release in GERROW_E265C804.
With --control neither applies. Promises: SEC-1, and docs/gateway.md ("in this fleet or another").
"""

import os
import shutil
import sys

from deployment import require_setup
from operations_support import send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

IS_UPGRADE = "--upgrade" in sys.argv and not IS_CONTROL
HAS_TOKEN_FILE_KEY = not IS_UPGRADE and not IS_CONTROL


class PerHostDeployment(ReconfigurableDeployment):
    def list_host_arguments(self, host: str) -> list[str]:
        """Gives `host` its own copy of the fleet file."""
        setting = 'token_file = "tokens.json"\n' if HAS_TOKEN_FILE_KEY else ""
        (self.root / host).mkdir(exist_ok=True)
        (self.root / host / "fleet.toml").write_text((self.root / "fleet.toml").read_text() + setting)
        return ["host", f"{host}/fleet.toml", *super().list_host_arguments(host)[2:]]


def start_new_fleet(fleet: PerHostDeployment, hosts: list[str], operator_name: str) -> str:
    """Returns the token of `operator_name` once aircraft 0 accepts commands."""
    fleet.write_fleet_file(1, hosts, [hosts])
    fleet.run_keygen(has_new_secret=True)
    token_path = f"{hosts[1]}/tokens.json"
    token = fleet.require_success("token", "add", operator_name, "--rights", "hazardous", "--token-file", token_path)
    fleet.start_hosts()

    def is_fleet_ready() -> bool:
        return all(send_with_token(host, token, path="/v1/aircraft/0")[1].get("accepts_commands") for host in hosts)

    require_setup(wait_until(is_fleet_ready, 30, 0.1), f"operator {operator_name} cannot command within 30 s")
    require_setup(wait_until((fleet.root / hosts[0] / "tokens.json").exists, 5), f"{hosts[0]} has no tokens.json")
    return token


def test_reused_machine(binary: str) -> str | None:
    first_hosts, second_hosts = list_addresses(1, 3), list_addresses(1, 1) + list_addresses(11, 2)
    with PerHostDeployment(os.environ["GERROW_E265C804"] if IS_UPGRADE else binary, False) as fleet:
        token = start_new_fleet(fleet, first_hosts, "former")
        fleet.terminate_hosts()
        shutil.rmtree(fleet.root / first_hosts[0] / "data")
        for name in ("fleet.toml.id", "fleet.toml.layouts"):
            (fleet.root / name).unlink()
        print("files on the reused machine:", sorted(os.listdir(fleet.root / first_hosts[0])))
        fleet.binary = binary
        start_new_fleet(fleet, second_hosts, "current")
        body = {"id": "drop", "action": "release-cargo"}
        status, reply = send_with_token(second_hosts[1], token, "POST", "/v1/aircraft/0/commands?wait_ms=8000", body)
        require_setup(status in (200, 401), f"expected 200 or 401, got {status} {reply}")
        return f"the release of the other fleet's operator is {reply['state']}" if status == 200 else None


run_isolated(test_reused_machine)

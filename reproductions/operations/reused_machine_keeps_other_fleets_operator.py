"""A machine that ran gateway 0 of one fleet brings its operators into gateway 0 of another.

Steps: a fleet of one machine flies with the operator `former`, and stops. The machine's data/ and record/ are deleted.
It becomes a replica in a new fleet, with another secret and ID. `former` sends release-cargo to another replica.
With --control its token file is deleted too. Promise: SEC-1.

This is fixed: see journal/bug-423-reused-machine-keeps-other-fleets-operator.md.
"""

import shutil

from deployment import require_setup
from operations_support import send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

HOSTS = list_addresses(1, 3)


def start_with_operator(fleet: ReconfigurableDeployment, name: str, host: str) -> str:
    """Returns the operator's token once aircraft 0 accepts commands."""
    token = fleet.require_success("token", "add", name, "--rights", "hazardous", "--token-file", f"{host}/tokens.json")
    fleet.start_hosts()
    is_ready = wait_until(lambda: send_with_token(host, token, path="/v1/aircraft/0")[1].get("accepts_commands"), 30)
    require_setup(is_ready, f"operator {name} cannot command within 30 s")
    return token


def test_reused_machine(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        fleet.write_fleet_file(1, HOSTS[:1], [HOSTS[:1]])
        fleet.run_keygen()
        token = start_with_operator(fleet, "former", HOSTS[0])
        fleet.terminate_hosts()
        for name in ("data", "record"):
            shutil.rmtree(fleet.root / HOSTS[0] / name)
        for name in ["fleet.toml.id", "fleet.toml.layouts"] + [f"{HOSTS[0]}/tokens.json"] * IS_CONTROL:
            (fleet.root / name).unlink()
        fleet.write_fleet_file(1, HOSTS, [HOSTS])
        fleet.run_keygen(has_new_secret=True)
        start_with_operator(fleet, "current", HOSTS[1])
        body = {"id": "drop", "action": "release-cargo"}
        status, reply = send_with_token(HOSTS[1], token, "POST", "/v1/aircraft/0/commands?wait_ms=8000", body)
        require_setup(status in (200, 401), f"expected 200 or 401, got {status} {reply}")
        return f"the release of the other fleet's operator is {reply['state']}" if status == 200 else None


run_isolated(test_reused_machine)

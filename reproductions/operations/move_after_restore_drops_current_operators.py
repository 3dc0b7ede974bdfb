"""`move-data` drops the current operators of a single gateway whose machine once left it, and has returned and flown.

Steps: the gateway is backed up on machine A, moves to B, and moves back to A, with a flight after each move. A's data/
is lost, and the backup is restored beside its current tokens.json. The gateway then moves to C.
With --control the backup is from after the return. Promise: docs/deployment.md (a gateway's machines get the operators
of every tokens.json, except from a machine that has left a gateway since its last start).
"""

import shutil

from deployment import require_setup
from operations_support import change_fleet, send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

ONBOARD_HOSTS = list_addresses(1, 1)
FIRST_HOST, SECOND_HOST, THIRD_HOST = list_addresses(101, 3)


def run_flight(fleet: ReconfigurableDeployment, host: str, token: str) -> None:
    fleet.start_hosts()
    is_ready = wait_until(lambda: send_with_token(host, token, path="/v1/aircraft/0")[1].get("accepts_commands"), 30)
    require_setup(is_ready, f"{host} accepts no commands within 30 s")
    fleet.terminate_hosts()


def test_moved_operators(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        fleet.write_fleet_file(1, ONBOARD_HOSTS, [[FIRST_HOST]])
        fleet.run_keygen()
        token_path = f"{FIRST_HOST}/tokens.json"
        token = fleet.require_success("token", "add", "current", "--rights", "hazardous", "--token-file", token_path)
        for index, host in enumerate((FIRST_HOST, SECOND_HOST, FIRST_HOST)):
            if index:
                change_fleet(fleet, 1, ONBOARD_HOSTS, [[host]])
            run_flight(fleet, host, token)
            fleet.require_success("backup", f"backup-{index}", "--data-directory", host)
        shutil.rmtree(fleet.root / FIRST_HOST / "data")
        fleet.require_success("restore", f"backup-{2 if IS_CONTROL else 0}", "--data-directory", FIRST_HOST)
        change_fleet(fleet, 1, ONBOARD_HOSTS, [[THIRD_HOST]])
        fleet.start_hosts()
        require_setup(wait_until(lambda: send_with_token(THIRD_HOST, token)[0] in (200, 401), 30), "no reply in 30 s")
        return "the current operator gets 401" if send_with_token(THIRD_HOST, token)[0] == 401 else None


run_isolated(test_moved_operators)

"""`move-data` drops the operators of a new token file, because `restore` recorded the origin of the deleted one.

Steps: a single gateway's machine is replaced, under its name, by one from another fleet. The operator restores the
backup, deletes tokens.json*, and adds `current`. The onboard host is replaced too, so the data moves before a start.
With --control tokens.json* is deleted before the restore. Promise: CHANGELOG.md (a new token file keeps its operators).
"""

import shutil

from deployment import require_setup
from operations_support import change_fleet, send_with_token
from operator_procedures import IS_CONTROL, list_addresses, run_isolated
from token_support import TokenDeployment

from fleet import wait_until

[HOST] = list_addresses(101, 1)


def run_new_fleet(fleet: TokenDeployment) -> None:
    fleet.write_fleet_file(1, list_addresses(1, 1), [[HOST]])
    fleet.run_keygen(has_new_secret=True)
    token = fleet.add_operator(HOST, "former")
    fleet.start_hosts()
    fleet.wait_for_commands([HOST], token)
    fleet.terminate_hosts()


def delete_token_files(fleet: TokenDeployment) -> None:
    for path in (fleet.root / HOST).glob("tokens.json*"):
        path.unlink()


def test_new_operator(binary: str) -> str | None:
    with TokenDeployment(binary, False) as fleet:
        run_new_fleet(fleet)
        fleet.delete_fleet()
        (fleet.root / HOST).rename(fleet.root / "spare")
        run_new_fleet(fleet)
        fleet.require_success("backup", "backup", "--data-directory", HOST)
        shutil.rmtree(fleet.root / HOST)
        (fleet.root / "spare").rename(fleet.root / HOST)
        if IS_CONTROL:
            delete_token_files(fleet)
        fleet.require_success("restore", "backup", "--data-directory", HOST)
        delete_token_files(fleet)
        token = fleet.add_operator(HOST, "current")
        require_setup(change_fleet(fleet, 1, list_addresses(2, 1), [[HOST]]), "keygen required no move")
        fleet.start_hosts()
        require_setup(wait_until(lambda: send_with_token(HOST, token)[0] in (200, 401), 30), "no reply in 30 s")
        return "the operator of the new token file gets 401" if send_with_token(HOST, token)[0] == 401 else None


run_isolated(test_new_operator)

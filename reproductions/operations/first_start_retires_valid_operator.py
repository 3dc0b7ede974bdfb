"""A replica's first start retires an operator of its own gateway, and no replica accepts any token afterwards.

Default: a fleet of three replicas has flown. data/, record/ and tokens.json* are deleted on each machine, and a new
fleet is generated. Its first operator is added to a new token file, as in docs/deployment.md, and the machines start.
With --control every file is deleted. --keep-record: of tokens.json*, only tokens.json is deleted.
--recovery: the three replicas lose their disks, and the fleet is unchanged. tokens.json* is restored on one machine.
With --control only tokens.json is restored.
Promises: SEC-2, and docs/gateway.md ("Keep a current token file").

These cases are fixed: see journal/bug-427-first-start-retires-valid-operator.md.
"""

import shutil
import sys

from deployment import require_setup
from operations_support import send_with_token
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

REPLICAS = list_addresses(101, 3)


def add_operator(fleet: ReconfigurableDeployment) -> str:
    token_path = f"{REPLICAS[0]}/tokens.json"
    return fleet.require_success("token", "add", "current", "--rights", "hazardous", "--token-file", token_path)


def create_new_fleet(fleet: ReconfigurableDeployment) -> str:
    fleet.terminate_hosts()
    for path in [*fleet.root.glob("*/data"), *fleet.root.glob("*/record")]:
        shutil.rmtree(path)
    for host in REPLICAS * IS_CONTROL:
        shutil.rmtree(fleet.root / host)
    for pattern in ["fleet.toml.*", "*/tokens.json" if "--keep-record" in sys.argv else "*/tokens.json*"]:
        for path in list(fleet.root.glob(pattern)):
            path.unlink()
    fleet.run_keygen(has_new_secret=True)
    return add_operator(fleet)


def replace_replica_disks(fleet: ReconfigurableDeployment) -> str:
    token = add_operator(fleet)
    fleet.terminate_hosts()
    backup_directory = fleet.root / "backup"
    backup_directory.mkdir()
    for path in (fleet.root / REPLICAS[0]).glob("tokens.json" if IS_CONTROL else "tokens.json*"):
        shutil.copy(path, backup_directory)
    for host in REPLICAS:
        shutil.rmtree(fleet.root / host)
    backup_directory.rename(fleet.root / REPLICAS[0])
    return token


def test_operator_is_kept(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [REPLICAS])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        token = replace_replica_disks(fleet) if "--recovery" in sys.argv else create_new_fleet(fleet)
        fleet.start_hosts()

        def list_statuses() -> list[int]:
            return [send_with_token(host, token)[0] for host in REPLICAS]

        require_setup(wait_until(lambda: set(list_statuses()) <= {200, 401}, 30, 0.2), "no 200 or 401 within 30 s")
        if not wait_until(lambda: list_statuses() == [200] * 3, 4, 0.2):
            return f"the valid token gets {list_statuses()}; retired: {len(list(fleet.root.glob('*/*.retired-*')))}"


run_isolated(test_operator_is_kept)

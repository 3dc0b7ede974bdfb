"""A `gerrow keygen` that is repeated after a failure no longer says that the data must move.

Steps: the fleet file grows from 6 hosts to 12. `keygen` fails, since its output directory's disk is full. It is
repeated once that has space. With --control the first run succeeds.

Promise: docs/deployment.md, "In every other case `keygen` says that the data must move".

This is fixed: see journal/bug-414-repeated-keygen-omits-move.md.
"""

from deployment import require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

ARGUMENTS = ["keygen", "fleet.toml", "--secret-file", "keys-1/fleet.secret", "--output-directory", "disk/keys-2"]


def test_repeated_keygen(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet:
        fleet.write_fleet_file(4, list_addresses(1, 6), [list_addresses(101, 3)])
        fleet.run_keygen()
        fleet.write_fleet_file(4, list_addresses(1, 12), [list_addresses(101, 3)])
        mount_tmpfs(fleet, fleet.root / "disk", 1)
        if not IS_CONTROL:
            fill_filesystem(fleet.root / "disk")
            failure = fleet.run_gerrow(*ARGUMENTS)
            require_setup(failure.returncode == 2 and "move-data" not in failure.stderr, f"unexpected {failure}")
            (fleet.root / "disk/filler").unlink()
        result = fleet.run_gerrow(*ARGUMENTS)
        require_setup(result.returncode == 0, f"keygen exited with {result.returncode}: {result.stderr}")
        return None if "move-data" in result.stderr else "keygen exited with 0, and no run said that the data must move"


run_isolated(test_repeated_keygen)

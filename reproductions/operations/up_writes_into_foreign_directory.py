"""`gerrow up` on the data directory of a `gerrow host` says "It was not changed" after it has created three files
there.

Steps: fly once with `gerrow host`, run `gerrow up` on its directory, and compare the files. `--control` runs `gerrow
host` with another fleet's key file instead.

Promise: OPS-4, on another fleet's data `up` and `host` change nothing and exit with 2.

This is fixed: see journal/bug-052-up-writes-into-foreign-directory.md.
"""

import subprocess
from pathlib import Path

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated


def read_files(directory: Path) -> set[tuple[str, bytes]]:
    return {(str(path.relative_to(directory)), path.read_bytes()) for path in directory.rglob("*") if path.is_file()}


def test_foreign_directory(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        [host] = list_addresses(1, 1)
        fleet.write_fleet_file(1, [host], [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.terminate_hosts()
        (fleet.root / "fleet.toml.id").unlink()
        fleet.run_keygen(has_new_secret=True)
        expected = read_files(fleet.root / host)
        arguments = (
            fleet.list_host_arguments(host) if IS_CONTROL else ["up", "--data-directory", host, "--listen", f"{host}:0"]
        )
        result = subprocess.run([binary, *arguments], cwd=fleet.root, timeout=20)
        require_setup(result.returncode == 2, f"gerrow {arguments[0]} exited with {result.returncode}; expected 2")
        changed_names = sorted({name for name, _ in read_files(fleet.root / host) ^ expected})
        return f"the refused start changed {changed_names}" if changed_names else None


run_isolated(test_foreign_directory)

"""`gerrow host --adopt-data`, run by root for the service's user, exits with 0, and the service is still refused.

Steps: fly as an unprivileged user and execute a command. Generate a new secret without `fleet.toml.id`, so that the
start is refused with the advice to run `--adopt-data`. Run that as root, and start the service again. `--control`
runs it as the service's user. The script needs root. An `--adopt-data` that exits with an error passes too.

Promise: OPS-4, `--adopt-data` adopts the fleet's own data.

This is fixed: see journal/bug-042-root-leaves-unreadable-files.md.
"""

import os
import shutil
import subprocess

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until

SERVICE_UID = 65534


def test_adoption(binary: str) -> str | None:
    require_setup(os.geteuid() == 0, "this script needs root")
    with ReconfigurableDeployment(binary) as fleet:
        fleet.binary, fleet.service_uid = shutil.copy(binary, fleet.root / "gerrow"), SERVICE_UID
        [host] = list_addresses(1, 1)
        fleet.write_fleet_file(1, [host], [[host]])
        fleet.run_keygen()
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root], check=True)
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(host, 0, "drop-1", "release-cargo")
        fleet.terminate_hosts()
        (fleet.root / "fleet.toml.id").unlink()
        fleet.run_keygen(has_new_secret=True)
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root / "keys-2"], check=True)
        result = subprocess.run(
            [fleet.binary, *fleet.list_host_arguments(host), "--adopt-data"],
            cwd=fleet.root,
            **(fleet.get_credentials() if IS_CONTROL else {}),
        )
        if result.returncode:
            return None
        fleet.start_hosts()
        if wait_until(lambda: fleet.supervisors[host].poll() is not None, 3):
            print(*fleet.read_log(host).splitlines()[-2:], sep="\n")
            return f"--adopt-data exited with 0, and the next start exited with {fleet.supervisors[host].returncode}"
        fleet.wait_for_flight()
        return None


run_isolated(test_adoption)

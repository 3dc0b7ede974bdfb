"""A `restore` by root that is interrupted on an empty disk, and repeated, leaves files that the service can't use.

Steps: a fleet runs as an unprivileged user. Back up, and empty the gateway's data directory. Root runs `gerrow
restore`, which strace kills at an early fsync. Root repeats it, and it exits with 0. Start the host. `--control` lets
the first restore finish.

Promise: OPS-1; docs/deployment.md, "What root restores or adopts belongs to the owner of the data directory".

This is fixed: see journal/bug-223-repeated-root-restore.md.
"""

import shutil
import subprocess

from deployment import require_program, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until

SERVICE_UID = 65534


def test_restore(binary: str) -> str | None:
    require_program("strace")
    with ReconfigurableDeployment(binary) as fleet:
        fleet.binary, fleet.service_uid = shutil.copy(binary, fleet.root / "gerrow"), SERVICE_UID
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[host]])
        fleet.run_keygen()
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root], check=True)
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(host, 0, "drop", "release-cargo")
        fleet.require_success("backup", "backup.sqlite", "--data-directory", host)
        fleet.terminate_hosts(host)
        directory = fleet.root / host
        shutil.rmtree(directory)
        directory.mkdir()
        shutil.chown(directory, SERVICE_UID, SERVICE_UID)
        arguments = ["restore", "backup.sqlite", "--data-directory", host]
        for call_number in [1000] if IS_CONTROL else range(1, 20):
            injection = f"inject=fsync:signal=KILL:when={call_number}"
            subprocess.run(["strace", "-qq", "-o", "strace.log", "-e", injection, binary, *arguments], cwd=fleet.root)
            if (directory / "data").exists():
                break
        require_setup((directory / "data").exists(), "the first restore created no directory")
        print(fleet.require_success(*arguments))
        paths = [str(path.relative_to(directory)) for path in directory.rglob("*") if path.stat().st_uid == 0]
        fleet.start_hosts(host)
        if wait_until(fleet.is_fleet_flying, 12, 0.2):
            return None
        return f"no flight within 12 s; root owns {paths}; log: {fleet.read_log(host).splitlines()[-1:]}"


run_isolated(test_restore)

"""`bootstrap` and `token add` by root write files that the service's user can't read. A kind of bug 42.

Steps: the hosts run as an unprivileged user, as in deploy/gerrow.service. Two empty replicas wait for the third, and
root runs `gerrow bootstrap` under umask 077. With `--token` a single gateway has `token_file` in a directory of
root, as the documented /etc/gerrow, and root runs `gerrow token add`. That passes if the token works or the command
prints a note. `--service-account` names the user `gerrow`, as the unit does, and `--other-account` does not; both
require that the token works. `--control` uses umask 022, or a directory of the service's user.

Promises: OPS-3; SEC-2.

Only `--other-account` is open: see journal/bug-147-root-tools-write-unreadable-files.md.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from deployment import open_connection, require_setup
from fault_injection import require_private_namespaces
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

SERVICE_UID = 65534
TOKEN_VARIANT = next((flag for flag in ("--token", "--service-account", "--other-account") if flag in sys.argv), None)


def run_bootstrap(fleet: ReconfigurableDeployment, hosts: list[str]) -> str | None:
    fleet.start_hosts(*hosts[1:])
    time.sleep(4)
    os.umask(0o022 if IS_CONTROL else 0o077)
    result = fleet.run_gerrow("bootstrap", "--without", hosts[0], "--data-directory", hosts[1])
    return f"bootstrap exited with {result.returncode}: {result.stderr.strip()}" if result.returncode else None


def add_token(fleet: ReconfigurableDeployment, host: str) -> str | None:
    with open(fleet.root / "fleet.toml", "a") as file:
        file.write('token_file = "etc/tokens.json"\n')
    (fleet.root / "etc").mkdir(0o755)
    if IS_CONTROL:
        os.chown(fleet.root / "etc", SERVICE_UID, SERVICE_UID)
    # The mount namespace is private.
    require_private_namespaces()
    name = "gerrow" if TOKEN_VARIANT == "--service-account" else "other"
    (fleet.root / "passwd").write_text(f"root:x:0:0::/:/bin/sh\n{name}:x:{SERVICE_UID}:{SERVICE_UID}::/:/bin/false\n")
    subprocess.run(["mount", "--bind", fleet.root / "passwd", "/etc/passwd"], check=True)
    result = fleet.run_gerrow("token", "add", "dispatch", "--rights", "view", "--token-file", "etc/tokens.json")
    fleet.start_hosts(host)
    time.sleep(3)
    with contextlib.closing(open_connection(host)) as connection:
        connection.request("GET", "/v1/operator", headers={"Authorization": f"Bearer {result.stdout.strip()}"})
        response = connection.getresponse()
        is_reported = result.returncode != 0 or (TOKEN_VARIANT == "--token" and result.stderr)
        is_silent_failure = not is_reported and response.status != 200
        return (
            f"token add exited with 0, and its token gets {response.status} {response.read().decode()}"
            if is_silent_failure
            else None
        )


def test_tools(binary: str) -> str | None:
    require_setup(os.geteuid() == 0, "this script needs root")
    with ReconfigurableDeployment(binary) as fleet:
        fleet.binary, fleet.service_uid = shutil.copy(binary, fleet.root / "gerrow"), SERVICE_UID
        hosts = list_addresses(11, 1 if TOKEN_VARIANT else 3)
        fleet.write_fleet_file(1, list_addresses(1, 1), [hosts])
        fleet.run_keygen()
        subprocess.run(["chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root], check=True)
        return add_token(fleet, hosts[0]) if TOKEN_VARIANT else run_bootstrap(fleet, hosts)


run_isolated(test_tools)

"""After a restore, a replica with a stale token file accepts a revoked token, although both peers have the revocation.

Steps, on three replicas: add an operator and back up. Stop one replica, and revoke the operator on another (exit
code 0). Stop the other two, delete the three journals, restore the backup on the first one that stopped, and start
all three. A client with the revoked token retries a release there every 50 ms. The token files are never touched.
The result depends on a race, so the steps are repeated up to TRIAL_COUNT times. `--control` keeps that replica
running during the revocation.

Promise: SEC-2; CHANGELOG.md: "A revoked token works at no replica that lags, in no replaying stream and after no
restore." See journal/bug-283-stale-token-file-after-restore.md.
"""

import shutil
import time

from deployment import require_setup
from operator_clients import add_operator, get_token_file, run_token_command, send_authorized
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import wait_until

TRIAL_COUNT = 10


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        replicas = list_addresses(11, 3)
        stale_host = replicas[2]
        fleet.write_fleet_file(1, list_addresses(1, 1), [replicas])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        for trial in range(TRIAL_COUNT):
            name, backup_path = f"former-{trial}", f"backup-{trial}.sqlite"
            token = add_operator(fleet, name, "hazardous")

            def has_operator(host: str) -> bool:
                path = get_token_file(fleet, host)
                return path.exists() and name in path.read_text()

            require_setup(wait_until(lambda: all(map(has_operator, replicas)), 5), f"a token file lacks {name}")
            fleet.require_success("backup", backup_path, "--data-directory", replicas[0])
            if not IS_CONTROL:
                fleet.terminate_hosts(stale_host)
                time.sleep(1)
            run_token_command(fleet, replicas[0], "revoke", name)
            running_hosts = [host for host in replicas if host in fleet.supervisors]
            require_setup(wait_until(lambda: not any(map(has_operator, running_hosts)), 5), f"a token file has {name}")
            fleet.terminate_hosts(*running_hosts)
            for host in replicas:
                shutil.rmtree(fleet.get_gateway_directory(host))
            fleet.require_success("restore", backup_path, "--data-directory", stale_host)
            fleet.start_hosts(*replicas)

            def submit_release() -> tuple[int, dict] | None:
                body = {"id": f"drop-{trial}", "action": "release-cargo"}
                result = send_authorized(stale_host, token, "POST", "/v1/aircraft/0/commands?wait_ms=8000", body)
                return result if result[0] not in (0, 503) else None

            status, reply = require_setup(wait_until(submit_release, 20, 0.05), "no reply but 503 within 20 s")
            if status != 401:
                return (
                    f"in trial {trial} the revoked token got status {status}, state {reply.get('state')!r}, operator "
                    f"{reply.get('operator')!r}; release_count is {fleet.physics.count_releases()}"
                )
            time.sleep(1)
        return None


run_isolated(test_restore)

"""On a replacement machine of the second gateway, `gerrow restore` exits with 0 and the gateway starts without the
backup.

Steps: two gateways serve one aircraft each. Execute a command on the second, and run the two commands of
docs/deployment.md: `gerrow backup FILE --data-directory DIR`, and on an empty DIR `gerrow restore FILE
--data-directory DIR`. Start the host. `--control` does the same with the first gateway. A `restore` or a start that
exits with 2 passes too.

Promise: OPS-1, `restore` installs the backup on one stopped machine.

This is fixed: see journal/bug-045-restore-picks-gateway-zero.md.
"""

import shutil

from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    retry_action,
    run_isolated,
)

from fleet import wait_until


def test_restore(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(2, list_addresses(1, 1), [list_addresses(11, 1), list_addresses(12, 1)])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        aircraft = 0 if IS_CONTROL else 1
        host = fleet.get_gateway_host(aircraft)
        expected = execute_action(host, aircraft, "drop-1", "release-cargo")
        print(fleet.require_success("backup", "backup.sqlite", "--data-directory", host))
        fleet.terminate_hosts(host)
        shutil.rmtree(fleet.root / host)
        result = fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", host)
        print(result.stdout + result.stderr, end="")
        if result.returncode == 2:
            return None
        fleet.start_hosts(host)
        if wait_until(lambda: fleet.supervisors[host].poll() == 2, 2):
            return None
        fleet.wait_for_flight()
        actual = retry_action(host, aircraft, "drop-1", "release-cargo")[1]
        if lost_fields := [
            name for name in ("state", "operator", "position", "ttl_ms", "stages") if actual.get(name) != expected[name]
        ]:
            directories = sorted(path.name for path in (fleet.root / host / "data").glob("gateway-*"))
            return (
                f"gerrow restore exited with 0, but drop-1 lost the fields {lost_fields}; the data directory holds "
                f"{directories}"
            )
        return None


run_isolated(test_restore)

"""`keygen` reports no move for reordered hosts, and two of them then exit with 2.

Steps: 2 aircraft fly on five hosts. Stop, reorder `hosts` so that one controller's log of each aircraft stays, run
`keygen --secret-file`, and start. `--control` keeps the order. A `keygen` that reports a move passes.

Promise: docs/deployment.md, "Changing the fleet": "That is all [...] Otherwise `keygen` says that the data must move."

This is fixed: see journal/bug-178-reordered-hosts-refuse.md.
"""

import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated


def test_order(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        hosts = list_addresses(1, 5)
        fleet.write_fleet_file(2, hosts, [hosts[:1]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(hosts[0], 0, "drop", "release-cargo")
        fleet.terminate_hosts()
        fleet.write_fleet_file(2, hosts if IS_CONTROL else [hosts[index] for index in (2, 1, 3, 0, 4)], [hosts[:1]])
        fleet.key_generation_count += 1
        result = fleet.run_gerrow(
            "keygen", "fleet.toml", "--secret-file", fleet.secret_file, "--output-directory", "keys-2"
        )
        if "move-data" in result.stderr:
            return None
        fleet.start_hosts()
        time.sleep(3)
        return (
            "; ".join(
                fleet.read_log(host).splitlines()[-1][:140]
                for host, process in fleet.supervisors.items()
                if process.poll() is not None
            )
            or None
        )


run_isolated(test_order)

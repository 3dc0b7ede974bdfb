"""A change for which `keygen` reports no move leaves every host waiting for good.

Steps: one aircraft flies on five hosts. Replace the fourth host by the manual, and fly. Then replace the fifth and add
an aircraft in one change, run `keygen`, and start every host. `--control` adds no aircraft. The script passes if
`keygen` asks for `move-data`.

Promise: docs/deployment.md, "Changing the fleet" ("That is all ... when one machine of five is replaced"), OPS-9.

This is fixed: see journal/bug-221-replaced-host-with-added-aircraft.md.
"""

import time

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_change(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        hosts, spare_hosts, gateway = list_addresses(1, 5), list_addresses(11, 2), list_addresses(101, 1)
        layouts = [hosts, hosts[:3] + spare_hosts[:1] + hosts[4:], hosts[:3] + spare_hosts]
        for index, layout in enumerate(layouts):
            fleet.write_fleet_file(2 if index == 2 and not IS_CONTROL else 1, layout, [gateway])
            fleet.key_generation_count += 1
            options = ["--secret-file", "keys-1/fleet.secret"] if index else []
            result = fleet.run_gerrow("keygen", "fleet.toml", "--output-directory", f"keys-{index + 1}", *options)
            print(f"keygen {index}: {result.returncode} {result.stdout} {result.stderr}", flush=True)
            if "move-data" in result.stdout + result.stderr:
                return None
            fleet.start_hosts()
            if index < 2:
                fleet.wait_for_flight()
                execute_action(gateway[0], 0, f"turn-{index}", "set-heading", value=45)
                time.sleep(1)
                fleet.terminate_hosts()
        if wait_until(fleet.is_fleet_flying, 25, 0.2):
            return None
        return "no flight within 25 s: " + str([fleet.read_log(host).splitlines()[-1:] for host in fleet.hosts])


run_isolated(test_change)

"""After a mistaken `keygen` whose keys nobody used, the unchanged fleet's gateway never starts.

Steps: a fleet flies with one onboard host and a single gateway. Stop it. Run `keygen --secret-file` with a mistyped
gateway host, correct the file to what flew, and run `keygen` again. Start both machines on their intact directories
with the last keys. `--control` makes no typing error.

Promise: OPS-9, and docs/deployment.md, "Changing the fleet": only a machine that "lacks data" waits. 829db40 flies.

This is fixed: see journal/bug-176-corrected-fleet-file.md.
"""

from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import wait_until


def test_correction(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        onboard, (gateway, mistyped_gateway) = list_addresses(1, 1), list_addresses(11, 2)
        fleet.write_fleet_file(1, onboard, [[gateway]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway, 0, "drop", "release-cargo")
        fleet.terminate_hosts()
        for host in (gateway if IS_CONTROL else mistyped_gateway, gateway):
            fleet.write_fleet_file(1, onboard, [[host]])
            fleet.run_keygen()
        fleet.start_hosts()
        if wait_until(fleet.is_fleet_flying, 20, 0.1):
            return None
        return "; ".join(f"{host}: {fleet.read_log(host).splitlines()[-1][:150]}" for host in fleet.hosts)


run_isolated(test_correction)

"""`gerrow uplink` and `gerrow cancel` exit with 3 at a transient `unknown`, long before --timeout-ms.

Steps: stop the onboard host. Run `uplink` and then `cancel` for one cargo release, each with a timeout of 60 s. Start
the host 1 s after the command has become `unknown`. It is then refused. With --control both run after that.

Promise: docs/gateway.md, Command line: `uplink` retries until --timeout-ms, and then reports `unknown`.

This is fixed: see journal/bug-555-client-exits-at-transient-unknown.md.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import get_json, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

from fleet import HTTP_PORT, wait_until

[ONBOARD_HOST], [GATEWAY_HOST] = list_addresses(1, 1), list_addresses(101, 1)
OPTIONS = ["--timeout-ms", "60000", "--gateway", f"{GATEWAY_HOST}:{HTTP_PORT}"]
UPLINK, CANCEL = ["uplink", "0", "release-cargo", "--yes", "--id", "drop", *OPTIONS], ["cancel", "drop", *OPTIONS]


def wait_for_state(*states: str) -> None:
    has_state = wait_until(lambda: get_json(GATEWAY_HOST, "/v1/commands/drop").get("state") in states, 30, 0.1)
    require_setup(has_state, f"the command has none of the states {states} after 30 s")


def test_transient_unknown(binary: str) -> str | None:
    with ReconfigurableDeployment(binary, has_external_physics=False) as fleet, ThreadPoolExecutor() as executor:
        fleet.write_fleet_file(1, [ONBOARD_HOST], [[GATEWAY_HOST]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(GATEWAY_HOST, 0, "turn", "set-heading", value=91)
        fleet.terminate_hosts(ONBOARD_HOST)
        uplink = executor.submit(fleet.run_gerrow, *UPLINK)
        wait_for_state("queued", "sent")
        cancel = executor.submit(fleet.run_gerrow, *CANCEL)
        wait_for_state("unknown")
        time.sleep(1)
        fleet.start_hosts(ONBOARD_HOST)
        wait_for_state("refused")
        results = [uplink.result(), cancel.result()]
        if IS_CONTROL:
            results = [fleet.run_gerrow(*UPLINK), fleet.run_gerrow(*CANCEL)]
        print("".join(result.stderr + result.stdout for result in results), end="")
        exit_codes = [result.returncode for result in results]
        return None if exit_codes == [1, 0] else f"uplink and cancel exited with {exit_codes}; expected [1, 0]"


run_isolated(test_transient_unknown)

"""A command that 41f8a46 ended as `lost` becomes `refused` when the journal is replaced after the upgrade.

Steps: under 41f8a46 (GERROW_41F8A46), submit three cargo releases that expire during a pause of the actuator, and
end as `refused` or `lost`. Upgrade, and wait until both controllers are healthy and for 15 s more. Replace the
gateway's machine, and retry the IDs. `--control` runs the first step on the tested build.

Promise: API-2, `refused` and `lost` are final.

This is fixed: see journal/bug-049-lost-becomes-refused.md.
"""

import os
import shutil
import signal
import time

from deployment import require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, retry_action, run_isolated

TTL_MS = 200


def test_upgrade(binary: str) -> str | None:
    with ReconfigurableDeployment(binary if IS_CONTROL else os.environ["GERROW_41F8A46"]) as fleet:
        [gateway_host] = list_addresses(11, 1)
        fleet.write_fleet_file(1, list_addresses(1, 1), [[gateway_host]], version=1)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        expected = {}
        actuator_pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        for index in range(3):
            os.kill(actuator_pid, signal.SIGSTOP)
            retry_action(gateway_host, 0, f"drop-{index}", "release-cargo", ttl_ms=TTL_MS, wait_ms=600)
            os.kill(actuator_pid, signal.SIGCONT)
            time.sleep(3)
            state = retry_action(gateway_host, 0, f"drop-{index}", "release-cargo", ttl_ms=TTL_MS)[1].get("state")
            if state in ("refused", "lost"):
                expected[f"drop-{index}"] = state
        require_setup(expected, "no command ended as 'refused' or 'lost'")
        fleet.terminate_hosts()
        fleet.binary = binary
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        time.sleep(12)
        fleet.stop_hosts(gateway_host)
        shutil.rmtree(fleet.root / gateway_host)
        fleet.start_hosts(gateway_host)
        fleet.wait_for_flight()
        time.sleep(15)
        changes = []
        for command_id, state in expected.items():
            actual = retry_action(gateway_host, 0, command_id, "release-cargo", ttl_ms=TTL_MS)[1].get("state")
            changes += [f"{state} to {actual}"] if actual != state else []
        return f"{len(changes)} of {len(expected)} final states changed: {sorted(set(changes))}" if changes else None


run_isolated(test_upgrade)

"""With no fault, `check` reports false P3 violations once `--max-record-mib` has deleted the oldest part of a record.

Steps: fly three aircraft on three onboard hosts and a gateway host with `--max-record-mib 1`, and execute a setpoint
every 0.1 s. Once the size bound has deleted a segment, stop the fleet with SIGTERM, and run `gerrow check`.
`--control` flies for CONTROL_DURATION_S with the default bound.

Promises: REC-1, REC-2 (a gap from `size_bound` violates nothing).

Fixed: see journal/bug-300-setpoints-before-the-first-recorded-output.md.
"""

import json
import time

from deployment import repeat_in_background, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, post_action, run_isolated

from fleet import wait_until

AIRCRAFT_COUNT = 3
CONTROL_DURATION_S = 30


class BoundedDeployment(ReconfigurableDeployment):
    def list_host_arguments(self, host: str) -> list[str]:
        return super().list_host_arguments(host) + ([] if IS_CONTROL else ["--max-record-mib", "1"])


def test_retention(binary: str) -> str | None:
    with BoundedDeployment(binary, has_external_physics=False) as fleet:
        [host] = list_addresses(11, 1)
        fleet.write_fleet_file(AIRCRAFT_COUNT, list_addresses(1, 3), [[host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()

        def submit_setpoint(index: int) -> None:
            post_action(host, index % AIRCRAFT_COUNT, f"turn-{index}", "set-heading", value=index % 360)

        with repeat_in_background(submit_setpoint, 0.1):
            if IS_CONTROL:
                time.sleep(CONTROL_DURATION_S)
            else:
                has_expired = wait_until(lambda: any(fleet.root.glob("*/record/*/*.expired")), 90, 0.2)
                require_setup(has_expired, "the size bound deleted no segment within 90 s")
                time.sleep(2)
        fleet.terminate_hosts()
        if not (failure := fleet.check_promises()):
            return None
        report = json.loads((fleet.root / fleet.hosts[0] / "report.json").read_text())
        return f"{failure}; first violation: {report['violations'][0]['detail']}"


run_isolated(test_retention)

"""A command that is open when its aircraft is removed from the fleet stays open after its `ttl_ms`.

Steps: the ground link fails, and a release for aircraft 1 is accepted. The fleet stops, and starts with one aircraft.
With --control it keeps both. Promise: B2 (a lost command is reported by its ID).
"""

from deployment import get_json, require_setup
from fault_injection import DROP_RULE_PRIORITY, drop_packets, run_ip
from operations_support import change_fleet
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)

from fleet import wait_until


def test_open_command(binary: str) -> str | None:
    [onboard_host], [gateway_host] = list_addresses(1, 1), list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(2, [onboard_host], [[gateway_host]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway_host, 1, "first", "release-cargo")
        drop_packets(f"from {gateway_host} to {onboard_host}")
        _, reply = post_action(gateway_host, 1, "drop", "release-cargo", 30)
        require_setup(reply.get("state") in ("queued", "sent"), f"expected an open command, got {reply}")
        fleet.terminate_hosts()
        run_ip("rule", "del", "pref", DROP_RULE_PRIORITY)
        change_fleet(fleet, 2 if IS_CONTROL else 1, [onboard_host], [[gateway_host]])
        fleet.start_hosts()
        fleet.wait_for_flight()

        def get_state() -> str | None:
            return get_json(gateway_host, "/v1/commands/drop").get("state")

        if not wait_until(lambda: get_state() in ("executed", "refused", "lost", "unknown"), 15, 0.2):
            return f"15 s after the start, the release is {get_state()}; ttl_ms is 10000"
    return None


run_isolated(test_open_command)

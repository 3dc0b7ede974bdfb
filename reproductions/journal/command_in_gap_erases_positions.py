"""A command that is accepted before the fetch reuses a `position`, and the fetched commands lose theirs.

Steps: the ground round trip is 0.6 s. Execute three setpoints, restart the only gateway on an empty disk, and at once
submit a command with `is_new_id`. Control: it is submitted after the fetch.
Promise: API-1, "The same ID and body return the same command, also after a restart."
"""

import shutil
import sys

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def test_positions_after_gap(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet:
        fleet.delay_ground_link(0.3, 0, 0)
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]

        def get_positions() -> dict[str, int | None]:
            commands = fleet.list_pages(gateway, "/v1/commands?search=turn&state=executed", "commands") or []
            return {command["id"]: command["position"] for command in commands}

        def submit_new_command() -> bool:
            return fleet.post_command(gateway, "new", "set-heading", value=90, is_new_id=True)[0] == 200

        for index in range(3):
            fleet.post_command(gateway, f"turn-{index}", "set-heading", value=index, is_new_id=True)
        expected = get_positions()
        assert len(expected) == 3, f"only {expected} have executed"
        fleet.stop_hosts(gateway)
        shutil.rmtree(fleet.root / gateway / "data")
        fleet.start_hosts(gateway)
        assert IS_CONTROL or wait_until(submit_new_command, 20), "the new command was not accepted"
        assert wait_until(lambda: len(get_positions()) == 3, 20), "the setpoints were not fetched"
        assert submit_new_command(), "the new command was not accepted"
        actual = get_positions()
        return None if actual == expected else f"the positions were {expected}, and are {actual}"


run_main(test_positions_after_gap)

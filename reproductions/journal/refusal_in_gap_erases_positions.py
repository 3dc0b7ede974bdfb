"""A command that is refused before the first record is fetched keeps its `position`; the fetched ones lose theirs.

Steps: execute 20 setpoints, and restart the only gateway on an empty disk. Submit an expired command with `is_new_id`,
and drop the controllers' pages of records until it is `refused`. Control: it is submitted after the fetch.
Promise: API-1, "The same ID and body return the same command, also after a restart."

The steps name the failure that the script detects. See journal/bug-434-command-in-gap-erases-positions.md.
"""

import time

from deployment import Deployment, get_json, post_command, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    erase_directory,
    format_udp_ports,
    read_unix_time_ms,
    restart_gateway,
    wait_for_final_state,
)

from fleet import run_main, wait_until

COMMAND_COUNT = 20


def test_positions_after_refusal(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]

        def submit_expired_command() -> None:
            post_command(host, "late", "release-cargo", 0, is_new_id=True, issued_at_ms=read_unix_time_ms(), ttl_ms=1)
            command = wait_for_final_state(host, "late")
            require_setup(command.get("state") == "refused", f"expected the state 'refused', got {command}")

        def list_positions() -> list[int | None]:
            commands = get_json(host, "/v1/commands?search=turn").get("commands", [])
            return [command["position"] for command in reversed(commands)]

        for index in range(COMMAND_COUNT):
            require_executed(submit_command(host, f"turn-{index}", value=index))
        ports = format_udp_ports(fleet, "controller:0", "controller:1")
        with drop_matching_packets(f"ip daddr {host} udp sport {ports} udp length > 200"):
            restart_gateway(fleet, host, lambda: erase_directory(fleet.get_gateway_directory(host)))
            require_setup(wait_until(lambda: "events" in get_json(host, "/v1/history/events"), 10), "no gateway")
            # A command that is issued in the first second waits for the fetch.
            time.sleep(1.1)
            if not IS_CONTROL:
                submit_expired_command()
        require_setup(wait_until(lambda: len(list_positions()) == COMMAND_COUNT, 20), "the fetch did not end")
        if IS_CONTROL:
            submit_expired_command()
        positions = list_positions()
        return None if positions == list(range(1, COMMAND_COUNT + 1)) else f"the positions are {positions}"


run_main(test_positions_after_refusal)

"""A command that is fetched after the journal's loss lacks `cancelled_by` and its stages after `queued`.

Steps: a release waits for a paused actuator and is cancelled. Once it is final, the gateway restarts on an empty disk.
With `--control` the journal is kept.

Promise: API-1, "The same ID and body return the same command, also after a restart."

Cause: journal/bug-112-fetched-commands-lose-their-origin.md.
"""

import signal
import time

from deployment import Deployment, post_command, require_setup, send_request
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main


def test_fetched_command(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        signal_processes(fleet, signal.SIGSTOP, "actuator:cargo")
        post_command(host, "drop", "release-cargo", 0)
        send_request(host, "DELETE", "/v1/commands/drop")
        time.sleep(1)
        signal_processes(fleet, signal.SIGCONT, "actuator:cargo")
        original = wait_for_final_state(host, "drop")
        require_setup(original.get("cancelled_by"), f"the release was not cancelled: {original}")
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            erase_directory(fleet.get_gateway_directory(host))
        fleet.start_hosts(host)
        time.sleep(4)
        fetched = wait_for_final_state(host, "drop")
        require_setup(fetched.get("state") == original["state"], f"the release was not fetched: {fetched}")
        changed_fields = [name for name in ("cancelled_by", "stages") if fetched[name] != original[name]]
        return f"{changed_fields} differ after the fetch: {fetched}" if changed_fields else None


run_main(test_fetched_command)

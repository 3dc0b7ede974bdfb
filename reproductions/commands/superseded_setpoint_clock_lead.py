"""Checks that a client's clock lead of under 1 s does not let an older setpoint undo a later one.

Steps: a client whose clock is 0.8 s ahead of the gateway's (the API allows 1 s) issues heading 100 and, 0.1 s later,
heading 200. The second request arrives first and executes; the first arrives right after it. With `--control` the
client's clock is 0.2 s behind instead.

Promise: API-6, "A setpoint is refused if one of the same action with a later issued_at_ms was accepted."

The steps name the failure that the script detects. Its cause and its fix are in journal/bug-023-client-clock-lead.md.
"""

import time

from deployment import Deployment, require_executed, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment, get_setpoints, read_unix_time_ms

from fleet import run_main


def test_order_of_issue(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host = fleet.gateway_hosts[0]
        earlier_ms = read_unix_time_ms() + (-200 if IS_CONTROL else 800)
        require_executed(submit_command(host, "later", value=200, issued_at_ms=earlier_ms + 100))
        earlier = submit_command(host, "earlier", value=100, issued_at_ms=earlier_ms)
        time.sleep(1)
        heading_deg = get_setpoints(host)["heading_deg"]
        if earlier.get("state") != "refused" or heading_deg != 200:
            return (
                f"the setpoint with the earlier issued_at_ms has state {earlier.get('state')!r}, expected 'refused'; "
                f"heading_deg is {heading_deg}, expected 200"
            )
    return None


run_main(test_order_of_issue)

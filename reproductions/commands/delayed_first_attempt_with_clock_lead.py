"""Checks that a client's clock lead does not let a delayed first attempt execute after the journal's loss.

Steps: a client whose clock is 0.95 s ahead issues a release with `is_new_id`, and that first attempt is delayed, as in
a proxy. Its retry executes. The gateway restarts at once on an empty disk, and the first attempt arrives as soon as it
listens. With `--setpoint` the delayed request is heading 100, and the one that executes is a later heading 200. With
`--control` the client's clock is exact.

Promises: B2 and DUR-2, one execution for each ID while the controllers' logs are intact. With `--setpoint`, API-6.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-158-first-attempt-with-clock-lead.md.
"""

import sys
import time

from deployment import Deployment, post_command, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    get_setpoints,
    read_unix_time_ms,
    restart_gateway,
    wait_for_final_state,
)

from fleet import run_main, wait_until

IS_SETPOINT = "--setpoint" in sys.argv
LEAD_MS = 0 if IS_CONTROL else 950


def test_delayed_attempt(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2.5)
        host, issued_at_ms = fleet.gateway_hosts[0], read_unix_time_ms() + LEAD_MS
        if IS_SETPOINT:
            require_executed(submit_command(host, "later", value=200, issued_at_ms=issued_at_ms + 10, is_new_id=True))
        else:
            require_executed(submit_command(host, "delayed", "release-cargo", issued_at_ms=issued_at_ms))
        restart_gateway(fleet, host, lambda: erase_directory(fleet.get_gateway_directory(host)))
        fields = dict(value=100) if IS_SETPOINT else dict(action="release-cargo")
        fields |= dict(wait_ms=0, issued_at_ms=issued_at_ms, is_new_id=True)
        require_setup(wait_until(lambda: post_command(host, "delayed", **fields)[0], 5, 0.001), "no gateway replied")
        delayed = wait_for_final_state(host, "delayed")
        time.sleep(4)
        heading_deg, release_count = get_setpoints(host)["heading_deg"], fleet.physics.count_releases()
        print(f"state {delayed.get('state')!r}, heading_deg {heading_deg}, release_count {release_count}")
        if IS_SETPOINT and heading_deg != 200:
            return f"the setpoint that was issued earlier has executed: heading_deg is {heading_deg}, expected 200"
        if release_count > 1:
            return f"one ID released cargo {release_count} times"
    return None


run_main(test_delayed_attempt)

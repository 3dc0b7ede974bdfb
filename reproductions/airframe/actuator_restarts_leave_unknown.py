"""A command that never executed stays `unknown` for good, after eight restarts of its actuator during a ground link
outage.

Steps, on one onboard host and one gateway host, with every disk kept:
1. The ground link is cut, and release-cargo is submitted at once. The gateway signs it for the actuator's current boot.
2. actuator:cargo is killed 9 times, and its supervisor restarts it each time.
3. The link comes back.
With --control the actuator is killed 3 times, during an outage of the same length.

Promise B2: "Any command that is lost is reported by ID." The documented causes of a lasting `unknown` (a device that
has lost its memory, can't prove it current, or has executed 16 to 64 later commands) don't apply.

The cause and the fix are in journal/bug-011-actuator-restarts-leave-unknown.md.
"""

import os
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import get_json, require_executed, require_setup, submit_command

from fleet import run_main, wait_until

OUTCOME_TIMEOUT_S = 40


def test_outcome_is_reported(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        host = fleet.onboard_hosts[0]
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        require_executed(submit_command(fleet.gateway, "first", "release-cargo"))
        drop_datagrams([fleet.gateway], [host])
        drop_datagrams([host], [fleet.gateway])
        require_setup(
            submit_command(fleet.gateway, "second", "release-cargo", wait_ms=200).get("state") == "sent",
            "the gateway did not send the command",
        )
        for index in range(9):
            if index < 3 or not IS_CONTROL:
                os.kill(fleet.get_pid(host, "actuator:cargo"), signal.SIGKILL)
            time.sleep(1.6)
        clear_link_faults()

        def get_state() -> str | None:
            return get_json(fleet.gateway, "/v1/commands/second").get("state")

        if wait_until(lambda: get_state() in ("executed", "refused", "lost", "failed"), OUTCOME_TIMEOUT_S, 0.2):
            print(f"the command is {get_state()}")
            return None
        return (
            f"{OUTCOME_TIMEOUT_S} s after the outage the command is {get_state()!r}, with alert "
            f"{fleet.get_status()['alert']!r}; "
            f"the physics got {fleet.physics.count_effects('release') - 1} releases for it"
        )


run_main(test_outcome_is_reported)

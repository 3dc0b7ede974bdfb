"""A release whose request the physics never got stays `unknown` after a restart with proof. The physics keeps running.

Steps, on one onboard host: the physics loses the requests from the release's first one on. The onboard host gets
SIGTERM and starts again on its disk, and the link returns. --kill: only the device process is killed.
With --control nothing restarts. Promises: B2; docs/airframe.md ("unless the airframe's host and its actuator's both
stopped cleanly"; "Proof: every command gets its outcome"; "withdraws the effect unless the model has reached it").
"""

import os
import signal
import sys
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_setup, submit_command
from reporting_physics import ReportingPhysics

from fleet import Json, run_main, wait_until


def test_release_outcome(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        physics = fleet.physics = ReportingPhysics("127.77.1.1")
        [host] = fleet.onboard_hosts
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)

        def drop_effect(request: Json) -> None:
            physics.is_running &= "effect_deadline_s" not in request

        physics.before_request = drop_effect
        submit_command(fleet.gateway, "release", "release-cargo", 0)
        require_setup(wait_until(lambda: not physics.is_running, 5), "no request had the effect within 5 s")
        time.sleep(0.1)
        if "--kill" in sys.argv and not IS_CONTROL:
            os.kill(fleet.get_pid(host, "airframe"), signal.SIGKILL)
        elif not IS_CONTROL:
            fleet.stop_hosts(host, signal_number=signal.SIGTERM)
            fleet.start_hosts(host)
        physics.before_request = lambda request: None
        physics.is_running = True
        # The default ttl_ms is 10,000.
        time.sleep(25)
        state = get_json(fleet.gateway, "/v1/commands/release")["state"]
        summary = f"the release is {state!r} after 25 s; the physics applied {physics.count_effects('release')}"
        print(summary)
        return summary if state == "unknown" else None


run_main(test_release_outcome)

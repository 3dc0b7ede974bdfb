"""A release that the physics has applied is reported as `lost`, if the physics restarts after the airframe's probe.

Steps, on one onboard host, with physics that follows the rules of the JSBSim bridge:
1. The device process is killed directly after it has sent the release, which the physics applies. The physics runs on
   the same core at a higher priority, so that the kill precedes the next checkpoint.
2. The restarted device process asks for the model's step. The physics replies, stops, and restarts 0.5 s later.
3. The new model fails the repeated effect, and the airframe takes that for the reply of the surviving model.
With --control the physics does not restart. Promises: API-2 (`lost` never executes) and B2. It remains of bug 550.
"""

import os
import signal
import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_setup, submit_command
from reporting_physics import ReportingPhysics

from fleet import Json, run_main, wait_until


def test_applied_release(binary: str) -> str | None:
    enter_testbed_namespaces()
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        physics = fleet.physics = ReportingPhysics("127.77.1.1")
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(1)
        device_pid, phase = fleet.get_pid(fleet.onboard_hosts[0], "airframe"), "initial"

        def inject_faults(request: Json) -> None:
            nonlocal phase
            if phase == "initial":
                os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
                phase = "prioritized"
            elif phase == "prioritized" and request["release_count"]:
                os.kill(device_pid, signal.SIGKILL)
                phase = "killed"
            elif phase == "killed" and not request["release_count"]:
                phase = "probed"
            elif phase == "probed" and request["release_count"]:
                phase = "done"
                if not IS_CONTROL:
                    physics.is_running = False
                    physics.models.clear()
                    threading.Timer(0.5, setattr, (physics, "is_running", True)).start()

        physics.before_request = inject_faults
        require_setup(wait_until(lambda: phase == "prioritized", 1), "the physics got no SCHED_FIFO priority")
        submit_command(fleet.gateway, "release", "release-cargo", 0)
        require_setup(wait_until(lambda: phase == "done", 5, 0.1), f"expected phase 'done', got {phase!r}")
        # The default ttl_ms is 10,000.
        time.sleep(14)
        reply = get_json(fleet.gateway, "/v1/commands/release")
        release_count = physics.count_effects("release")
        summary = f"the release is {reply['state']!r} ({reply.get('reason')}); the physics applied {release_count}"
        print(summary)
        return summary if release_count > 1 or reply["state"] in ("failed", "refused", "lost") else None


run_main(test_applied_release)

"""A release that the physics has applied is reported as `failed`, if the physics restarts before its reply.

Steps, on one onboard host, with physics that follows the rules of the JSBSim bridge:
1. The physics applies a release, and stops before it replies.
2. It starts again 0.5 s later without its models. The airframe repeats the effect after its deadline, so it is failed.
With --control the physics stops before it applies the release.
Promises: MAV-2 (`FAILED` never executes) and B2. See journal/bug-550-restarted-physics-fails-applied-effect.md.
"""

import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_setup, submit_command
from reporting_physics import ReportingPhysics

from fleet import run_main, wait_until


class PhysicsStopError(Exception):
    pass


class RestartingPhysics(ReportingPhysics):
    has_restarted = False

    def stop_at_release(self, request) -> None:
        if request["release_count"] and not self.has_restarted:
            raise PhysicsStopError

    def serve_requests(self) -> None:
        try:
            super().serve_requests()
        except PhysicsStopError:
            self.has_restarted, self.is_running = True, False
            self.models.clear()
            threading.Timer(0.5, setattr, (self, "is_running", True)).start()
            super().serve_requests()


def test_failed_release_has_no_effect(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        physics = fleet.physics = RestartingPhysics("127.77.1.1")
        fleet.start_hosts()
        fleet.wait_for_flight()
        setattr(physics, "before_request" if IS_CONTROL else "before_reply", physics.stop_at_release)
        submit_command(fleet.gateway, "release", "release-cargo", 0)
        require_setup(wait_until(lambda: physics.has_restarted, 10, 0.1), "the physics got no release within 10 s")
        time.sleep(4)
        state = get_json(fleet.gateway, "/v1/commands/release")["state"]
        release_count = max(request["levels"][1] for request in list(physics.requests))
        summary = f"the release is {state!r}, and the physics applied a release_count of {release_count}"
        print(summary)
        return summary if release_count and state in ("failed", "refused", "lost") else None


run_main(test_failed_release_has_no_effect)

"""A release takes place and is reported `failed`, because the airframe reuses the number of a failed effect.

Steps, on one onboard host with ext4 on a loop device. The physics reports `applied_effects`, and keeps
`failed_effect` in "every later reply" (docs/airframe.md). 1. The requests with a release are lost until its deadline,
so the physics fails it. The host loses power before its sync. 2. The host starts again on its disk, and a second
release is submitted. With --control the power is cut 1 s after the failure. Promises: PHY-2, API-2.
"""

import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import require_setup, submit_command
from power_cut import LoopDisk
from reporting_physics import ReportingPhysics

from fleet import run_main


class DocumentedPhysics(ReportingPhysics):
    def apply_request(self, model, request) -> None:
        model.step = request["step"]
        is_new, model.effect_count = request["effect_count"] != model.effect_count, request["effect_count"]
        if is_new:
            model.is_late = self.read_clock_s() >= request.get("effect_deadline_s", float("inf"))
            model.failed_effect = model.effect_count if model.is_late else model.failed_effect
        if not ("effect_deadline_s" in request and model.is_late):
            if request["release_count"] != model.release_count:
                self.effects.append(request["release_count"])
            model.release_count, model.is_fuel_cut = request["release_count"], request["is_fuel_cut"]


def test_second_release(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        physics = fleet.physics = DocumentedPhysics("127.77.1.1")
        disk = LoopDisk(fleet, fleet.onboard_hosts[0])
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        disk.sync_filesystem()
        shutdown_event = threading.Event()

        def drop_until_deadline(request) -> None:
            physics.is_running = shutdown_event.is_set() or physics.read_clock_s() > request.get("effect_deadline_s", 0)

        def shut_down_disk(request) -> None:
            if physics.models[0].failed_effect and not shutdown_event.is_set():
                if not IS_CONTROL:
                    disk.shut_down_filesystem()
                shutdown_event.set()

        physics.before_request, physics.before_reply = drop_until_deadline, shut_down_disk
        submit_command(fleet.gateway, "first", "release-cargo", 0)
        require_setup(shutdown_event.wait(5), "the physics failed no effect")
        if IS_CONTROL:
            time.sleep(1)
            disk.shut_down_filesystem()
        disk.finish_power_cut()
        time.sleep(1)
        require_setup(physics.models[0].failed_effect == 1, "expected failed_effect = 1")
        fleet.start_hosts(disk.host)
        time.sleep(3)
        require_setup(fleet.wait_for_commands(), "the aircraft accepts no command after 30 s")
        state = submit_command(fleet.gateway, "second", "release-cargo").get("state")
        time.sleep(0.5)
        summary = f"the second release is {state!r}; release_count at the physics went through {[0, *physics.effects]}"
        print(summary)
        return summary if state != "executed" and physics.effects else None


run_main(test_second_release)

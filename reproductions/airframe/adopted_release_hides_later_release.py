"""A release that was adopted earlier in the flight makes a later merge drop an acknowledged release.

Steps, on two onboard hosts and a gateway host, with physics that reports `applied_effects`: 1. Both onboard hosts
lose power just after a release has reached the physics. The airframe adopts it at its start. 2. The airframe's
checkpoint is copied. A second release is `executed`. 3. Both hosts and the physics stop. The physics and the
airframe's host start, the latter on the copied checkpoint. 4. A third release takes place, and is `executed` once the
other host has started. The expected release_count is 3. With --control step 1 has no power cut. Promise: PHY-1; "a
replica that replies after the start adds the effects that the airframe lacks" (docs/airframe.md).
"""

import signal
import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_executed, require_setup, submit_command
from power_cut import LoopDisk
from reporting_physics import ReportingPhysics

from fleet import run_main, wait_until


def test_release_count(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 2, 1, 1, False, False) as fleet:
        physics = fleet.physics = ReportingPhysics("127.77.1.1")
        disks = [LoopDisk(fleet, host) for host in fleet.onboard_hosts]
        first_host, second_host = fleet.onboard_hosts

        def release_cargo(command_id: str, wait_ms: int = 12000):
            fields = dict(is_new_id=True, issued_at_ms=int(time.time() * 1000))
            return submit_command(fleet.gateway, command_id, "release-cargo", wait_ms, **fields)

        def start_and_wait(*hosts: str) -> None:
            fleet.start_hosts(*hosts)
            time.sleep(4)
            require_setup(fleet.wait_for_commands(), "the aircraft accepts no command after 30 s")

        start_and_wait()
        if IS_CONTROL:
            require_executed(release_cargo("first"))
        else:
            shutdown_event = threading.Event()

            def shut_down_disks(request) -> None:
                if request["release_count"] and not shutdown_event.is_set():
                    for disk in disks:
                        disk.shut_down_filesystem()
                    shutdown_event.set()

            physics.before_reply = shut_down_disks
            release_cargo("first", 0)
            require_setup(shutdown_event.wait(5), "the physics got no release")
            for disk in disks:
                disk.finish_power_cut()
            start_and_wait(first_host, second_host)
        initial_count = physics.models[0].release_count
        checkpoint_path = fleet.root / first_host / "data/aircraft-0/airframe/checkpoint"
        backup = checkpoint_path.read_bytes()
        require_executed(release_cargo("second"))
        fleet.stop_hosts(first_host, second_host, signal_number=signal.SIGTERM)
        time.sleep(0.2)
        physics.models.clear()
        checkpoint_path.write_bytes(backup)
        start_and_wait(first_host)
        release_cargo("third", 0)
        require_setup(wait_until(lambda: physics.models[0].release_count > initial_count, 10), "no third release")
        start_and_wait(second_host)
        state = get_json(fleet.gateway, "/v1/command?id=third").get("state")
        count = physics.models[0].release_count
        summary = f"the third release is {state!r}; release_count is {count}, expected {initial_count + 2}"
        print(summary)
        return summary if count != initial_count + 2 else None


run_main(test_release_count)

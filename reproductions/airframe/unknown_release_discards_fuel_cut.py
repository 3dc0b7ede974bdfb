"""After a release without an outcome, an orderly restart adopts the valve from the physics, and a late replica then
never restores an acknowledged fuel cut.

Steps, on two onboard hosts, with physics that reports `applied_effects`:
1. cut-fuel-valve is `executed`. Both hosts stop. The airframe's host starts alone, on a checkpoint from before the
   cut and with restarted physics. With --empty-disk it has no checkpoint, and the physics keeps running.
2. The requests with a release are lost, and the host restarts (SIGTERM). That release has no outcome.
3. The host restarts again (SIGTERM). --control omits this step.
4. The other host starts, with the cut in its replica. Expected: is_fuel_cut is true.
Promises: PHY-1; "A replica that replies after the start adds the effects that the airframe lacks" (docs/airframe.md).
"""

import signal
import sys
import threading
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, require_executed, require_setup, submit_command
from reporting_physics import ReportingPhysics

from fleet import run_main


def test_valve_is_restored(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 2, 1, 1, False, False) as fleet:
        physics = fleet.physics = ReportingPhysics("127.77.1.1")
        first_host, second_host = fleet.onboard_hosts
        drop_event = threading.Event()

        def start_and_wait(*hosts: str) -> None:
            fleet.start_hosts(*hosts)
            time.sleep(4)
            require_setup(fleet.wait_for_commands(), "the aircraft accepts no command after 30 s")

        def terminate_hosts(*hosts: str) -> None:
            fleet.stop_hosts(*hosts, signal_number=signal.SIGTERM)
            time.sleep(0.2)

        def drop_release(request) -> None:
            physics.is_running = not request["release_count"] or request.get("deadline_s", 0) < 0
            if not physics.is_running:
                drop_event.set()

        start_and_wait()
        checkpoint_path = fleet.root / first_host / "data/aircraft-0/airframe/checkpoint"
        backup = checkpoint_path.read_bytes()
        require_executed(submit_command(fleet.gateway, "cut", "cut-fuel-valve"))
        terminate_hosts(first_host, second_host)
        if "--empty-disk" in sys.argv:
            checkpoint_path.unlink()
        else:
            physics.models.clear()
            checkpoint_path.write_bytes(backup)
        start_and_wait(first_host)
        physics.before_request = drop_release
        fields = dict(is_new_id=True, issued_at_ms=int(time.time() * 1000))
        submit_command(fleet.gateway, "release", "release-cargo", 0, **fields)
        require_setup(drop_event.wait(10), "no request had release_count = 1")
        terminate_hosts(first_host)
        physics.before_request, physics.is_running = lambda request: None, True
        start_and_wait(first_host)
        if not IS_CONTROL:
            terminate_hosts(first_host)
            start_and_wait(first_host)
        start_and_wait(second_host)
        print("levels with the replica:", physics.requests[-1]["levels"])
        terminate_hosts(first_host, second_host)
        start_and_wait(first_host, second_host)
        state = get_json(fleet.gateway, "/v1/command?id=cut").get("state")
        if not physics.requests[-1]["is_fuel_cut"]:
            return f"the fuel cut is {state!r}, and is_fuel_cut is false with both hosts, also after their restart"


run_main(test_valve_is_restored)

"""The airframe adopts the default open valve of restarted physics, and so undoes an acknowledged fuel cut that it has
stored.

Steps, on one onboard host, with physics that reports `applied_effects` by the rules of the JSBSim bridge:
1. cut-fuel-valve is `executed`. The checkpoint is copied. A release is `executed`.
2. The physics restarts while a second release is in flight. It fails that effect, and so ignores the requests' levels.
3. The host loses power before its next request, and starts on the copied checkpoint, in which the valve is cut.
With --control the power is cut 0.5 s later. Promise: PHY-1.
"""

import threading
import time
from pathlib import Path

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import require_executed, require_setup, submit_command
from reporting_physics import ReportingPhysics

from fleet import run_main


def test_valve_stays_cut(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, 1, 1, 1, False, False) as fleet:
        physics = fleet.physics = ReportingPhysics("127.77.1.1")
        [host], restart_event, stop_event = fleet.onboard_hosts, threading.Event(), threading.Event()
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(fleet.gateway, "cut", "cut-fuel-valve"))
        checkpoint_path = fleet.root / host / "data/aircraft-0/airframe/checkpoint"
        backup = checkpoint_path.read_bytes()
        require_executed(submit_command(fleet.gateway, "first", "release-cargo"))

        def restart_physics(request) -> None:
            if request["release_count"] == 2 and not restart_event.is_set():
                restart_event.set()
                physics.is_running = False
                physics.models.clear()
                threading.Timer(0.5, setattr, (physics, "is_running", True)).start()

        def stop_host(request) -> None:
            if physics.models[0].failed_effect and not stop_event.is_set():
                if not IS_CONTROL:
                    fleet.stop_hosts(host)
                stop_event.set()

        physics.before_request, physics.before_reply = restart_physics, stop_host
        submit_command(fleet.gateway, "second", "release-cargo", 0)
        require_setup(stop_event.wait(10), "the restarted physics failed no effect")
        time.sleep(0.5)
        if IS_CONTROL:
            fleet.stop_hosts(host)
        for replica_file in Path("/dev/shm").glob("gerrow-*"):
            replica_file.unlink()
        checkpoint_path.write_bytes(backup)
        fleet.start_hosts(host)
        time.sleep(4)
        require_setup(fleet.wait_for_commands(), "the aircraft accepts no command after 30 s")
        return None if physics.requests[-1]["is_fuel_cut"] else "the fuel cut is 'executed', and is_fuel_cut is false"


run_main(test_valve_stays_cut)

"""While the airframe's disk fails, a restarted fleet sends no fuel cut, although the ID is generated.

Steps (`gerrow up`): the airframe's data directory becomes read-only. Restart with SIGTERM. 6 s later, submit a
fuel cut with `is_new_id` and `issued_at_ms`. Unlike in known issue 490, no effect precedes it.
--control: there is no restart, and the fuel cut reaches the physics.

Promises: B2, DUR-3, and airframe.md: "No output or effect waits for a disk".
"""

import signal
import subprocess
import time

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces

from fleet import Fleet, run_main


def test_fuel_cut(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Fleet(binary) as fleet:
        fleet.start_all()
        time.sleep(4)
        data_directory = fleet.get_data(0, "airframe")
        subprocess.run(["mount", "-o", "bind,ro", data_directory, data_directory], check=True)
        try:
            if not IS_CONTROL:
                fleet.stop_host(0, signal.SIGTERM)
                fleet.start_host(0)
            time.sleep(6)
            reply = fleet.submit("cut", "cut-fuel-valve", 11000, is_new_id=True, issued_at_ms=int(time.time() * 1000))
            summary = f"the state is {reply.get('state')}: {reply.get('reason')}"
            return None if fleet.physics.get_latest()["is_fuel_cut"] else f"is_fuel_cut is false; {summary}"
        finally:
            subprocess.run(["umount", "--lazy", data_directory], check=True)


run_main(test_fuel_cut)

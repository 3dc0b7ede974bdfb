"""After a host's restart, a `recovered` event says that the airframe writes its checkpoint, although every write fails.

Steps (`gerrow up`): the airframe's data directory becomes read-only, and stays so. After `disk_failed`, restart.
--control: no restart.

Promise: events.md, `recovered`: the fault has ended.
"""

import signal
import subprocess
import time

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces
from deployment import list_events

from fleet import Fleet, run_main


def test_recovered_event(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Fleet(binary) as fleet:
        fleet.start_all()
        time.sleep(3)
        data_directory = fleet.get_data(0, "airframe")
        subprocess.run(["mount", "-o", "bind,ro", data_directory, data_directory], check=True)
        try:
            time.sleep(9)
            if not IS_CONTROL:
                fleet.stop_host(0, signal.SIGTERM)
                fleet.start_host(0)
            time.sleep(10)
            causes = [event["cause"] for event in list_events(fleet.ip, "kind=recovered")]
            return next((f"the directory is read-only, and {cause}" for cause in causes if "checkpoint" in cause), None)
        finally:
            subprocess.run(["umount", "--lazy", data_directory], check=True)


run_main(test_recovered_event)

"""The warning `cannot write` repeats every second if one aircraft's writes fail and another's succeed.

--control: the fleet has only the failing aircraft.
"""

import subprocess
import time

from airframe_testbed import IS_CONTROL, enter_testbed_namespaces

from fleet import Fleet, run_main


def test_warning_count(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Fleet(binary, aircraft_count=1 if IS_CONTROL else 4) as fleet:
        fleet.start_all()
        time.sleep(2)
        data_directory = fleet.get_data(0, "airframe")
        subprocess.run(["mount", "-o", "bind,ro", data_directory, data_directory], check=True)
        time.sleep(15)
        subprocess.run(["umount", "--lazy", data_directory], check=True)
        warning_count = (fleet.root / "host-0.log").read_text().count("cannot write")
        return f"warning_count is {warning_count} after 15 s; expected 1" if warning_count > 3 else None


run_main(test_warning_count)

"""With `record/` on a disk of its own, `up` records a flight that no tool can read, and reports `record_failing` false.

Steps, each with a file system mounted at DIR/record:
1. It is a new ext4 volume, so it has `lost+found`. Fly, release cargo, stop, and run `explain --command`.
2. It is empty. Fly one aircraft, then start with `--aircraft 2`, release cargo on aircraft 1, stop, and run `explain
   --command`.
With --control, DIR/record is a plain directory. A start that is refused passes. Needs root or user namespaces.

Promise: REC-3, REC-5 and REC-6 (a record that is not written sets `record_failing`).

Fixed: see journal/bug-096-record-without-manifest.md.
"""

import subprocess
import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, run_tool
from fault_injection import enter_private_namespaces

from fleet import run_main


def fly_case(program, data_directory, aircraft_counts, has_lost_and_found):
    record_directory = data_directory / "record"
    record_directory.mkdir(parents=True)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", record_directory], check=True)
    try:
        if has_lost_and_found:
            (record_directory / "lost+found").mkdir()
        for count in aircraft_counts:
            fleet = LocalFleet(program, data_directory, aircraft_count=count)
            time.sleep(1)
            if fleet.supervisor.poll() == 2:
                return None
            with fleet:
                state = fleet.submit_command(f"drop-{count}", "release-cargo", count - 1).get("state")
                time.sleep(2)
                is_failing = fleet.get_status(count - 1)["record_failing"]
        result = run_tool(program, "explain", data_directory, "--command", f"drop-{count}")
        if result.returncode and not is_failing:
            return f"the command is {state}, record_failing is false, and explain says: {result.stderr.splitlines()[0]}"
        return None
    finally:
        if not IS_CONTROL:
            subprocess.run(["umount", "--lazy", record_directory], check=True)


def test_own_disk(program):
    with create_temporary_directory() as directory:
        failures = [
            fly_case(program, directory / "new-volume", [1], True),
            fly_case(program, directory / "grown-fleet", [1, 2], False),
        ]
    return " | ".join(filter(None, failures)) or None


enter_private_namespaces()
run_main(test_own_disk)

"""The flight record stays above --max-record-mib for good after the fleet gets smaller.

Steps: run `gerrow up --aircraft 8 --max-record-mib 1` until the bound deletes segments, stop it, and run the same
command with `--aircraft 2` until the bound deletes segments of the new record. Sum the sizes of all segments.
With --control, the second run also has 8 aircraft.

Promise: REC-6, "`--max-record-mib` bounds a host's records".

Fixed: see journal/bug-099-size-bound-after-shrink.md.
"""

import contextlib
import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, require_setup

from fleet import run_main, wait_until

MAX_RECORD_BYTES = 1 << 20


def sum_segment_bytes(data_directory):
    size_bytes = 0
    for path in data_directory.glob("**/*.segment"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_size
    return size_bytes


def test_bound(program):
    with create_temporary_directory() as directory:
        data_directory = directory / "fleet"
        for aircraft_count in (8, 8 if IS_CONTROL else 2):
            with LocalFleet(program, data_directory, "--max-record-mib", 1, aircraft_count=aircraft_count):
                time.sleep(15)
                is_expired = wait_until(lambda: any(data_directory.glob("record/aircraft-0/*.expired")), 90, 0.5)
                require_setup(is_expired, "the bound deleted no segment within 105 s")
                time.sleep(2)
            size_bytes = sum_segment_bytes(data_directory)
            print(f"with {aircraft_count} aircraft, the segments have {size_bytes} bytes")
        if size_bytes > MAX_RECORD_BYTES:
            return f"the segments have {size_bytes} bytes; expected at most {MAX_RECORD_BYTES}"
        return None


run_main(test_bound)

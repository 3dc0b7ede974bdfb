"""The clock of the flight record."""

import time


def read_host_time_ns() -> int:
    """Reads the clock of `time_ns`, which includes the time for which the host was suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)

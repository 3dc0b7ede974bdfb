"""The clock of the flight record, and bounded waits."""

import time
from collections.abc import Callable

RECOVERY_TIMEOUT_S = 20.0


class RecoveryTimeoutError(Exception):
    pass


def read_host_time_ns() -> int:
    """Reads the clock of `time_ns`, which includes the time for which the host was suspended."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def wait_until(is_done: Callable[[], bool], description: str, interval_s: float = 0.05) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise RecoveryTimeoutError(f"expected within {RECOVERY_TIMEOUT_S} s: {description}")
        time.sleep(interval_s)

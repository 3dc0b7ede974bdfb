"""Measures how idle the cores of a campaign are, since saturated ones cause stalls."""

import os
import statistics
import threading
from dataclasses import dataclass
from pathlib import Path

from promise_check.clock import read_host_time_ns

SAMPLE_INTERVAL_S = 1.0
SATURATED_IDLE_SHARE = 0.05
# The columns of /proc/stat: user, nice, system, idle, iowait, irq, softirq and steal.
TICK_COLUMN_COUNT = 8


@dataclass(frozen=True)
class CoreSample:
    """The shares of the interval that ends at `time_ns`. `steal_share` is what a hypervisor withheld."""

    time_ns: int
    idle_share: float
    steal_share: float


def read_tick_counts() -> list[int]:
    """Returns the sum of each column over the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row for line in Path("/proc/stat").read_text().splitlines() if (row := line.split())[0] in names]
    return [sum(int(row[column + 1]) for row in rows) for column in range(TICK_COLUMN_COUNT)]


def sample_cores(samples: list[CoreSample], stop_event: threading.Event) -> None:
    previous = read_tick_counts()
    while not stop_event.wait(SAMPLE_INTERVAL_S):
        current = read_tick_counts()
        ticks = [after - before for before, after in zip(previous, current, strict=True)]
        if total := sum(ticks):
            samples.append(CoreSample(read_host_time_ns(), (ticks[3] + ticks[4]) / total, ticks[7] / total))
        previous = current


def describe_samples(samples: list[CoreSample]) -> str:
    if not samples:
        return "cores: not measured"
    shares = [sample.idle_share for sample in samples]
    return (
        f"cores: {statistics.mean(shares):.0%} idle and {statistics.mean(s.steal_share for s in samples):.1%} stolen; "
        f"under {SATURATED_IDLE_SHARE:.0%} idle in {sum(share < SATURATED_IDLE_SHARE for share in shares)} "
        f"of {len(shares)} samples of {SAMPLE_INTERVAL_S:.0f} s"
    )

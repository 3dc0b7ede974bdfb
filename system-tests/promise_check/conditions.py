"""Slow and overloaded hosts, and a narrow ground link. Each lasts while its context does."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator

from launcher import Fleet, Machine, repeat_in_background
from launcher.network import delay_packets

SLOW_SHARE = 0.35
STALL_TIMES_S = (0.002, 0.03)
LINK_DELAY_S = 0.3
LINK_KBIT_S_PER_AIRCRAFT = 22
# Takes 27 ms of every 30.
LOAD_SCRIPT = "from time import *\nwhile end := time() + 0.027:\n  while time() < end: pass\n  sleep(0.003)"
FRAME_PROCESS_PREFIXES = ("sensor", "channel", "controller", "actuator", "lane")


@contextlib.contextmanager
def slow_down_host(machine: Machine, generator: random.Random) -> Iterator[None]:
    def stall_processes(_: int) -> None:
        processes, stall_s = machine.list_processes().values(), generator.uniform(*STALL_TIMES_S)
        for signal_number, share in ((signal.SIGSTOP, SLOW_SHARE), (signal.SIGCONT, 1 - SLOW_SHARE)):
            for process in processes:
                process.send_signal(signal_number)
            time.sleep(stall_s * share / SLOW_SHARE)

    with repeat_in_background(stall_processes, 0):
        yield


@contextlib.contextmanager
def overload_hosts(machines: list[Machine]) -> Iterator[None]:
    """Confines the frame's processes to one core, most of which a real-time process takes."""
    affinities = {
        process.pid: os.sched_getaffinity(process.pid)
        for machine in machines
        for (_, name), process in machine.list_processes().items()
        if name.startswith(FRAME_PROCESS_PREFIXES)
    }
    core = max(os.sched_getaffinity(0))

    def set_affinities(cores_by_pid: dict[int, set[int]]) -> None:
        for pid, cores in cores_by_pid.items():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(pid, cores)

    command = ["setpriv", "--pdeathsig=KILL", "taskset", "-c", str(core), "chrt", "-f", "1", sys.executable]
    with subprocess.Popen([*command, "-c", LOAD_SCRIPT]) as load:
        try:
            set_affinities({pid: {core} for pid in affinities})
            yield
        finally:
            load.kill()
            set_affinities(affinities)


@contextlib.contextmanager
def narrow_ground_link(fleet: Fleet, aircraft_count: int) -> Iterator[None]:
    """The aircraft share one link in each direction, whose rate is the sum of theirs."""
    with contextlib.ExitStack() as exit_stack:
        for sides in ((fleet.onboard, fleet.replicas), (fleet.replicas, fleet.onboard)):
            rate_kbit_s = LINK_KBIT_S_PER_AIRCRAFT * aircraft_count
            exit_stack.enter_context(
                delay_packets(
                    *sides, LINK_DELAY_S, rate_kbit_s=rate_kbit_s, is_symmetric=False, match="meta l4proto udp"
                )
            )
        yield

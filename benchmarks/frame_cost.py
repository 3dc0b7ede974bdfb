#!/usr/bin/env python3
"""Flies each build's fleet at the same time, and prints each role's CPU time and wake-ups for an aircraft-frame.

A drift of the machine's speed thus affects them alike. Each fleet has its own cores, which change in each round.
"""

import argparse
import collections
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

FRAMES_PER_SECOND = 50
SCENARIO_PATH = Path(__file__).resolve().parent.parent / "scenarios/reference.toml"
ROLE_PATTERN = re.compile(r"channel|controller|sensor|surfaces|lane|actuator|relay|gateway|airframe|device")


def read_threads(runner_pid: int) -> dict[Path, tuple[str, int, int]]:
    """Returns the role, the CPU time in ns and the time slices of each thread of the runner and its children."""
    tasks = Path(f"/proc/{runner_pid}/task")
    child_pids = [int(pid) for path in tasks.glob("*/children") for pid in path.read_text().split()]
    threads = {}
    for pid in [runner_pid, *child_pids]:
        try:
            roles = ROLE_PATTERN.findall(Path(f"/proc/{pid}/cmdline").read_text().partition("\0")[2])
            role = roles[-1] if roles and pid != runner_pid else "runner"
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                cpu_ns, _, slice_count = map(int, path.read_text().split())
                threads[path] = (role, cpu_ns, slice_count)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The scenario has killed the process.
    return threads


def measure_roles(runner_pids: list[int], duration_s: float, aircraft_count: int) -> list[dict[str, list[float]]]:
    """Returns, for each fleet and role, the µs and the time slices for an aircraft-frame."""
    starts = [(time.monotonic(), read_threads(pid)) for pid in runner_pids]
    time.sleep(duration_s)
    fleets = []
    for pid, (start_s, earlier) in zip(runner_pids, starts, strict=True):
        frame_count = (time.monotonic() - start_s) * FRAMES_PER_SECOND * aircraft_count
        totals: dict[str, list[float]] = collections.defaultdict(lambda: [0.0, 0.0])
        for path, (role, cpu_ns, slice_count) in read_threads(pid).items():
            _, earlier_ns, earlier_count = earlier.get(path, (role, 0, 0))
            for name in (role, "total"):
                totals[name][0] += (cpu_ns - earlier_ns) / 1000 / frame_count
                totals[name][1] += (slice_count - earlier_count) / frame_count
        fleets.append(totals)
    return fleets


def run_round(arguments: argparse.Namespace, round_index: int) -> list[dict[str, list[float]]]:
    cores, fleet_count = sorted(os.sched_getaffinity(0)), len(arguments.binaries)
    core_count = len(cores) // fleet_count
    options = [f"--aircraft={arguments.aircraft}", "--scale-rates", f"--seed={round_index + 1}"]
    options += [f"--duration-s={arguments.warm_up_s + arguments.duration_s}", *arguments.option]
    with tempfile.TemporaryDirectory() as directory:
        runners = []
        for index, binary in enumerate(arguments.binaries):
            own_cores = cores[(index + round_index) % fleet_count * core_count :][:core_count]
            command = ["taskset", "-c", ",".join(map(str, own_cores)), binary, "run", SCENARIO_PATH, *options]
            command.append(f"--output-directory={directory}/{index}")
            runners.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        time.sleep(arguments.warm_up_s)
        fleets = measure_roles([runner.pid for runner in runners], arguments.duration_s, arguments.aircraft)
        summaries = []
        for index, runner in enumerate(runners):
            exit_code, report = runner.wait(), json.loads(Path(f"{directory}/{index}/report.json").read_text())
            latency_us, missed_count = report["frame_latency_us"]["p50"], report["frames"]["missed"]
            summaries.append(f"{fleets[index]['total'][0]:.0f}/{latency_us}/{missed_count}/{exit_code}")
    print("CPU µs/p50 µs/missed/exit code:", *summaries)
    return fleets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", type=Path)
    parser.add_argument("--aircraft", type=int, default=100, help="of each fleet")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--warm-up-s", type=int, default=4)
    parser.add_argument("--duration-s", type=int, default=6)
    parser.add_argument(
        "--option", action="append", default=[], help="of `gerrow run`, such as --option=--set=KEY=VALUE"
    )
    arguments = parser.parse_args()
    rounds = [run_round(arguments, round_index) for round_index in range(arguments.rounds)]
    print(" " * 10 + "".join(f"{binary.name[-11:]:>12}" for binary in arguments.binaries))
    for role in sorted({role for fleet in rounds[0] for role in fleet}):
        means = (
            [statistics.mean(fleet[role][column] for fleet in fleets) for column in (0, 1)]
            for fleets in zip(*rounds, strict=True)
        )
        print(f"{role:10}" + "".join(f"{cpu_us:7.1f}{slice_count:5.2f}" for cpu_us, slice_count in means))


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Measures fleets whose demand is near or above the capacity of their cores.

`hosts` flies a fleet on six hosts of this machine, and confines its onboard processes to fewer cores for a while. For
each core count it prints the demand, which is the unconfined CPU time over the cores, and the missed frames. The
gateway and the device processes keep the other cores.

`one-host` flies the reference scenario on all permitted cores, with at least 25 commands a second. The capacity is
the number of aircraft whose CPU time, with that of the gateway, the recorder and the runner, equals the cores.
For each demand it prints the violations, the missed frames, and the commands' outcomes and latencies.
"""

import argparse
import collections
import functools
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FRAME_RATE_HZ = 50
ONBOARD_HOST_COUNT = 6
ONBOARD_ROLES = ("sensor", "channel", "controller", "actuator", "lane")
# For the start, the last commands and the check.
RUN_TIMEOUT_S = 120
SCENARIO_PATH = Path(__file__).resolve().parent.parent / "scenarios/reference.toml"
EVENT_PATTERN = '"event":"(window|surface_moved|suspended|submitted|acknowledged)"'
DISCRETE_ACTIONS = ("release-cargo", "restart-engine", "cut-fuel-valve")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    modes = parser.add_subparsers(required=True)
    hosts, one_host = modes.add_parser("hosts"), modes.add_parser("one-host")
    hosts.set_defaults(run=measure_hosts)
    hosts.add_argument("binary", type=Path)
    hosts.add_argument("aircraft", type=int)
    hosts.add_argument("core_counts", type=int, nargs="+", metavar="CORES")
    hosts.add_argument("--onset-s", type=float, default=5, help="the first part of each confinement")
    hosts.add_argument("--steady-s", type=float, default=15, help="the rest of it")
    one_host.set_defaults(run=measure_one_host)
    one_host.add_argument("binary", type=Path)
    one_host.add_argument("--demands", type=float, nargs="+", default=[0.9, 1.4])
    one_host.add_argument("--capacity", type=int, help="in aircraft; by default a short flight measures it")
    one_host.add_argument("--duration-s", type=float, default=15)
    one_host.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    one_host.add_argument("--fleet-command", action="store_true", help="also cut the fuel of all aircraft at once")
    one_host.add_argument("--option", action="append", default=[], help="a further argument of `gerrow run`")
    one_host.add_argument("--output-directory", type=Path, help="keeps the last flight's record")
    return parser.parse_args()


@contextmanager
def start_fleet(binary: Path, aircraft_count: int) -> Iterator[tuple[str, list[int]]]:
    """Yields the gateway's URL and the pids of the onboard hosts' supervisors."""
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    *hosts, gateway = (f"{subnet}.{index + 1}" for index in range(ONBOARD_HOST_COUNT + 1))
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "fleet.toml").write_text(
            f'version = 2\naircraft = {aircraft_count}\nhosts = {json.dumps(hosts)}\ngateway_hosts = ["{gateway}"]\n'
            f'[[gateway]]\nhost = "{gateway}"\nlisten = "{gateway}:8080"\n'
        )
        keygen = [str(binary), "keygen", "fleet.toml", "--output-directory=keys"]
        subprocess.run(keygen, cwd=directory, check=True, capture_output=True)
        supervisors = [
            subprocess.Popen(
                [
                    binary,
                    "host",
                    "fleet.toml",
                    "--name",
                    host,
                    f"--key-file=keys/{host}.keys",
                    "--data-directory",
                    host,
                ],
                cwd=directory,
                stdout=subprocess.DEVNULL,
            )
            for host in [*hosts, gateway]
        ]
        try:
            yield (f"http://{gateway}:8080", [supervisor.pid for supervisor in supervisors[:-1]])
        finally:
            for supervisor in supervisors:
                supervisor.terminate()
            for supervisor in supervisors:
                supervisor.wait()


def list_onboard_processes(supervisor_pids: list[int]) -> dict[int, int]:
    """Returns each process's aircraft, by pid."""
    paths = [path for pid in supervisor_pids for path in Path(f"/proc/{pid}/task").glob("*/children")]
    pids = [int(pid) for path in paths for pid in path.read_text().split()]
    arguments = {pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in pids}
    return {pid: int(words[2]) for pid, words in arguments.items() if words[3].startswith(ONBOARD_ROLES)}


def read_cpu_time_s(pids: list[int]) -> float:
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


def read_statuses(url: str) -> list[tuple[bool, int]]:
    """Returns for each aircraft whether it flies, and its missed frames so far."""
    with urllib.request.urlopen(f"{url}/v1/aircraft", timeout=10) as response:
        fleet = json.load(response)["aircraft"]
    return [(aircraft["mode"] == "flying", aircraft["missed_frame_count"] or 0) for aircraft in fleet]


def wait_until_flying(url: str) -> float:
    start_s = time.monotonic()
    while time.monotonic() - start_s < 60:
        with suppress(OSError):
            if all(is_flying for is_flying, _ in read_statuses(url)):
                return time.monotonic() - start_s
        time.sleep(0.1)
    raise TimeoutError("not every aircraft flies after 60 s")


def measure_missed_shares(url: str, duration_s: float) -> str:
    """An aircraft that does not fly at either end may have no current count, and counts as missing every frame."""
    first = read_statuses(url)
    time.sleep(duration_s)
    shares = [
        min(1, (end_count - start_count) / (duration_s * FRAME_RATE_HZ)) if was_flying and is_flying else 1
        for (was_flying, start_count), (is_flying, end_count) in zip(first, read_statuses(url), strict=True)
    ]
    timely_share = sum(share < 0.01 for share in shares) / len(shares)
    return f"{statistics.mean(shares):.2%} missed, {timely_share:.0%} of the aircraft under 1%"


def measure_hosts(arguments: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    with start_fleet(arguments.binary.resolve(), arguments.aircraft) as (url, supervisor_pids):
        wait_until_flying(url)
        time.sleep(2)
        processes = list_onboard_processes(supervisor_pids)
        start_cpu_s = read_cpu_time_s(list(processes))
        print("unconfined:", measure_missed_shares(url, 5))
        used_core_count = (read_cpu_time_s(list(processes)) - start_cpu_s) / 5
        affinities = {pid: os.sched_getaffinity(pid) for pid in processes}
        for core_count in arguments.core_counts:
            for pid, aircraft in processes.items():
                os.sched_setaffinity(pid, [cores[aircraft % core_count]])
            onset, steady = (measure_missed_shares(url, time_s) for time_s in (arguments.onset_s, arguments.steady_s))
            for pid, affinity in affinities.items():
                os.sched_setaffinity(pid, affinity)
            print(
                f"demand {used_core_count / core_count:.2f}: first {onset}; then {steady}; "
                f"all fly after {wait_until_flying(url):.1f} s",
                flush=True,
            )
            time.sleep(3)


@dataclass
class AircraftResult:
    missed_share: float
    is_suspended: bool
    # Of each command, or infinity if it was not acknowledged. A setpoint that overlaps a suspension is left out.
    latencies_ms: list[float]
    fleet_command_latencies_ms: list[float]


def run_scenario(arguments: argparse.Namespace, directory: Path, aircraft_count: int, is_calibration: bool) -> Any:
    """Returns the report."""
    scenario, duration_s = (SCENARIO_PATH.read_text(), 3 if is_calibration else arguments.duration_s)
    for aircraft in range(aircraft_count if arguments.fleet_command and not is_calibration else 0):
        scenario += f'[[command]]\nat_s = {duration_s / 2}\naircraft = {aircraft}\naction = "cut-fuel-valve"\n'
    # The scenario's rate is that of 400 aircraft.
    per_hour = max(30_000, 25 * 3600 * 400 // aircraft_count)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario_file:
        print(scenario.replace("per_hour = 30000", f"per_hour = {per_hour}"), file=scenario_file, flush=True)
        command = [
            arguments.binary.resolve(),
            "run",
            scenario_file.name,
            f"--aircraft={aircraft_count}",
            "--scale-rates",
        ]
        command += [f"--duration-s={duration_s}", f"--seed={arguments.seed}", "--set=uplinks.zipf=0.5"]
        # Each aircraft takes 24 ports.
        command += [f"--output-directory={directory}", "--base-port=2000", *arguments.option]
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, timeout=duration_s + RUN_TIMEOUT_S
        )
    if result.returncode not in (0, 1):
        raise SystemExit(f"{aircraft_count} aircraft: {result.stderr[-500:]}")
    return json.loads((directory / "report.json").read_text())


def read_aircraft_result(binary: Path, directory: Path, aircraft: int) -> AircraftResult:
    with subprocess.Popen([binary, "export", directory, f"--aircraft={aircraft}"], stdout=subprocess.PIPE) as export:
        lines = subprocess.check_output(["grep", "-E", EVENT_PATTERN], stdin=export.stdout).splitlines()
    events: dict[str, list[Any]] = collections.defaultdict(list)
    for event in map(json.loads, lines):
        events[event["event"]].append(event)
    [window] = events["window"]
    frames = range(window["first_frame"], window["first_frame"] + window["frame_count"])
    moves = [event for event in events["surface_moved"] if event["frame"] in frames]
    edges_ns = [event["time_ns"] for event in events["suspended"] if event["subject"] == "sensor:0"]
    suspensions_ns = list(zip(edges_ns[::2], edges_ns[1::2], strict=True))
    is_suspended = any(end_ns > window["time_ns"] for _, end_ns in suspensions_ns)
    result = AircraftResult(1 - len(moves) / len(frames), is_suspended, [], [])
    end_times_ns = {event["id"]: event["time_ns"] for event in reversed(events["acknowledged"])}
    submissions = {event["id"]: event for event in reversed(events["submitted"])}
    excused_until_ns = 0.0
    for command_id, submission in sorted(submissions.items(), key=lambda item: item[1]["time_ns"]):
        start_ns, end_ns = submission["time_ns"], end_times_ns.get(command_id, math.inf)
        is_held = any(first_ns < end_ns and start_ns < last_ns for first_ns, last_ns in suspensions_ns)
        if is_held and submission["action"] not in DISCRETE_ACTIONS:
            excused_until_ns = max(excused_until_ns, end_ns)
        # A command waits for an earlier setpoint of its aircraft.
        elif start_ns > excused_until_ns:
            is_scripted = command_id.startswith("scripted")
            (result.fleet_command_latencies_ms if is_scripted else result.latencies_ms).append(
                (end_ns - start_ns) / 1e6
            )
    return result


def format_latencies(latencies_ms: list[float]) -> str:
    executed = sorted(latency_ms for latency_ms in latencies_ms if latency_ms < math.inf) or [math.nan]
    p50, p99, maximum = (executed[math.ceil(len(executed) * share) - 1] for share in (0.5, 0.99, 1))
    counts = f"{len(latencies_ms) - latencies_ms.count(math.inf)} of {len(latencies_ms)} executed"
    return f"{counts}, p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms"


def measure_one_host(arguments: argparse.Namespace) -> None:
    core_count = len(os.sched_getaffinity(0))
    core_us_per_frame = core_count * 1e6 / FRAME_RATE_HZ
    with tempfile.TemporaryDirectory() as temporary_directory, ThreadPoolExecutor(core_count) as executor:
        directory = arguments.output_directory or Path(temporary_directory)
        if (capacity := arguments.capacity) is None:
            # A frame is cheaper on a busier core, but this flight must suspend nothing.
            report = run_scenario(arguments, directory, 24 * core_count, is_calibration=True)
            capacity = round(core_us_per_frame / report["cpu_us_per_aircraft_frame"]["total"])
        print(f"seed {arguments.seed}; capacity {capacity} aircraft on {core_count} cores", flush=True)
        for demand in arguments.demands:
            aircraft_count = round(demand * capacity)
            report = run_scenario(arguments, directory, aircraft_count, is_calibration=False)
            read_result = functools.partial(read_aircraft_result, arguments.binary.resolve(), directory)
            results = list(executor.map(read_result, range(aircraft_count)))
            utilization = report["cpu_us_per_aircraft_frame"]["total"] * aircraft_count / core_us_per_frame
            violation_counts = collections.Counter(violation["promise"] for violation in report["violations"])
            print(
                f"demand {demand}: {aircraft_count} aircraft, cores {utilization:.0%} busy, "
                f"violations {dict(violation_counts)}, "
                f"{statistics.mean(own.missed_share for own in results):.2%} missed, "
                f"{statistics.mean(own.missed_share < 0.01 for own in results):.0%} of the aircraft under 1%, "
                f"{statistics.mean(own.is_suspended for own in results):.0%} ever suspended"
            )
            for label, groups in [
                ("commands, never suspended", [own.latencies_ms for own in results if not own.is_suspended]),
                ("commands that no suspension holds", [own.latencies_ms for own in results if own.is_suspended]),
                ("fleet command", [own.fleet_command_latencies_ms for own in results]),
            ]:
                if latencies_ms := [latency_ms for group in groups for latency_ms in group]:
                    print(f"  {label}: {format_latencies(latencies_ms)}", flush=True)


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)

#!/usr/bin/env python3
"""Flies a fleet on six hosts of this machine, and confines its onboard processes to fewer cores for a while.

For each core count it prints the demand, which is the unconfined CPU time over the cores, and the missed frames.
The gateway and the device processes keep the other cores.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

FRAME_RATE_HZ = 50
ONBOARD_HOST_COUNT = 6
ONBOARD_ROLES = ("sensor", "channel", "controller", "actuator", "lane")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("aircraft", type=int)
    parser.add_argument("core_counts", type=int, nargs="+", metavar="CORES")
    parser.add_argument("--onset-s", type=float, default=5, help="the first part of each confinement")
    parser.add_argument("--steady-s", type=float, default=15, help="the rest of it")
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


def main() -> None:
    arguments = parse_arguments()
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


if __name__ == "__main__":
    main()

#!/usr/bin/env python3
"""Times `gerrow drain`, `gerrow plan` and `gerrow keygen` on loopback. Usage: measure_changes.py BINARY [PART...]"""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

GATEWAY_HOST = "127.81.0.1"
GATEWAY_URL = f"http://{GATEWAY_HOST}:8080"
AIRFRAME_HOSTS = ["127.81.0.2", "127.81.0.3"]
# Each of the hosts then has 224 processes, as many as 16 aircraft.
DRAIN_AIRCRAFT_COUNT, DRAIN_HOST_COUNT = 112, 7


def list_hosts(host_count: int) -> list[str]:
    return [f"127.81.{1 + index // 250}.{1 + index % 250}" for index in range(host_count)]


def write_fleet_file(path: Path, aircraft_count: int, hosts: list[str]) -> None:
    path.write_text(
        f"version = 2\naircraft = {aircraft_count}\nhosts = {hosts}\ngateway_hosts = {[GATEWAY_HOST]}\n"
        f"airframe_hosts = {AIRFRAME_HOSTS}\nautomatic_moves = false\n"
        f"[[gateway]]\nhost = '{GATEWAY_HOST}'\nlisten = '{GATEWAY_HOST}:8080'\n"
    )


def time_command(binary: Path, directory: Path, *arguments: str) -> tuple[float, str]:
    start_s = time.monotonic()
    result = subprocess.run([binary, *arguments], cwd=directory, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"gerrow {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return time.monotonic() - start_s, result.stdout


def fetch_json(path: str) -> Any:
    with urllib.request.urlopen(GATEWAY_URL + path, timeout=10) as reply:
        return json.load(reply)


def wait_until(is_reached: Callable[[], bool]) -> None:
    deadline_s = time.monotonic() + 60
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError):
            if is_reached():
                return
        time.sleep(0.2)
    raise TimeoutError("the fleet was not ready within 60 s")


@contextlib.contextmanager
def run_hosts(binary: Path, directory: Path, hosts: list[str]) -> Iterator[None]:
    time_command(binary, directory, "keygen", "fleet.toml", "--output-directory=keys")
    with contextlib.ExitStack() as stack:
        for host in hosts:
            command = [str(binary), "host", "fleet.toml", f"--key-file=keys/{host}.keys", f"--data-directory={host}"]
            log = stack.enter_context(open(directory / f"{host}.log", "w"))
            supervisor = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
            stack.callback(supervisor.terminate)
        yield


def measure_drain(binary: Path, directory: Path) -> None:
    def is_healthy() -> bool:
        processes = (process for row in fetch_json("/v1/aircraft")["aircraft"] for process in row["processes"])
        return all(process["health"] == "healthy" for process in processes)

    def count_missed_frames() -> int:
        time.sleep(3)
        return sum(row["missed_frame_count"] or 0 for row in fetch_json("/v1/aircraft")["aircraft"])

    hosts = list_hosts(DRAIN_HOST_COUNT)
    write_fleet_file(directory / "fleet.toml", DRAIN_AIRCRAFT_COUNT, hosts)
    with run_hosts(binary, directory, [*hosts, GATEWAY_HOST, *AIRFRAME_HOSTS]):
        wait_until(is_healthy)
        missed_count = count_missed_frames()
        duration_s, output = time_command(binary, directory, "drain", hosts[2], "--json", f"--gateway={GATEWAY_URL}")
        moved_count = json.loads(output)["change"]["moved_process_count"]
        missed_count = count_missed_frames() - missed_count
        print(f"drain: {duration_s:.2f} s, {moved_count} processes, {missed_count} missed frames")


def measure_plan(binary: Path, directory: Path) -> None:
    """Only the gateway runs, since a plan asks no host that the fleet has."""
    hosts = list_hosts(200)
    write_fleet_file(directory / "fleet.toml", 4000, hosts)
    with run_hosts(binary, directory, [GATEWAY_HOST]):
        wait_until(lambda: "revision" in fetch_json("/v1/fleet"))
        for name, aircraft_count, removed_count in [("1 host less", 4000, 1), ("20 less, 400 more aircraft", 4400, 20)]:
            write_fleet_file(directory / "next.toml", aircraft_count, hosts[removed_count:])
            duration_s, output = time_command(
                binary, directory, "plan", "next.toml", "--json", f"--gateway={GATEWAY_URL}"
            )
            print(f"plan for 4,000 aircraft, {name}: {duration_s:.2f} s, {len(json.loads(output)['steps'])} steps")


def measure_keygen(binary: Path, directory: Path) -> None:
    for aircraft_count in (4000, 40_000):
        write_fleet_file(directory / f"{aircraft_count}.toml", aircraft_count, list_hosts(aircraft_count // 8))
        arguments = ("keygen", f"{aircraft_count}.toml", f"--output-directory={aircraft_count}")
        duration_s, _ = time_command(binary, directory, *arguments)
        size_mb = sum(path.stat().st_size for path in (directory / str(aircraft_count)).iterdir()) / 1e6
        print(f"keygen for {aircraft_count} aircraft: {duration_s:.1f} s, {size_mb:.1f} MB")


if __name__ == "__main__":
    parts = {"drain": measure_drain, "plan": measure_plan, "keygen": measure_keygen}
    for part in sys.argv[2:] or parts:
        with tempfile.TemporaryDirectory() as root:
            parts[part](Path(sys.argv[1]).resolve(), Path(root))

#!/usr/bin/env python3
"""Loads three real replicas of a gateway whose aircraft are mocked, and prints one line of JSON for each case.

Exit 1: a reply was wrong, or the aircraft did not execute exactly the acknowledged commands.

cargo build --release --bin gerrow --example mock-fleet --example command-load
unshare --net sh -c 'ip link set lo up && benchmarks/gateway_scale.py target/release 4000 idle burst sustained'
"""

import argparse
import collections
import contextlib
import gzip
import http.client
import json
import os
import re
import resource
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

Json = dict[str, Any]

REPLICAS = ["127.0.0.11", "127.0.0.12", "127.0.0.13"]
HTTP_PORT = 8080
START_TIMEOUT_S = 60
CONSOLE_COUNT = 50
READ_PATHS = ["/v1/aircraft/0", "/v1/aircraft", "/metrics", "/v1/commands?limit=500", "/v1/commands?aircraft=0"]


def list_load_options(aircraft_count: int) -> dict[str, str]:
    """Returns the options of `command-load` for each case."""
    fleet = f"--aircraft-count={aircraft_count}"
    return {
        "idle": "",
        "reads": "",
        "burst": f"{fleet} --request-count=1 --batch-size={aircraft_count}",
        "queues": "--aircraft-count=64 --request-count=1 --batch-size=3840",
        "steady": f"{fleet} --rate=83 --connection-count=50 --zipf=1",
        "consoles": f"{fleet} --rate=83 --connection-count=50 --zipf=1",
        "sustained": f"{fleet} --connection-count=1000 --zipf=0.3",
        "overload": f"{fleet} --rate=162 --batch-size=100 --connection-count=1500 --zipf=0.3",
        "failover": f"{fleet} --rate=1000 --connection-count=2000 --zipf=0.5",
    }


def fetch_text(host: str, path: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{host}:{HTTP_PORT}{path}", timeout=10) as response:
        return str(response.read().decode())


def measure_read_ms(host: str, path: str) -> float:
    durations_s = []
    for _ in range(5):
        # The pause after a snapshot of the fleet is shorter.
        time.sleep(0.21)
        start_s = time.monotonic()
        fetch_text(host, path)
        durations_s.append(time.monotonic() - start_s)
    return round(1000 * statistics.median(durations_s), 1)


class Gateway:
    def __init__(self, supervisors: dict[str, subprocess.Popen[bytes]]) -> None:
        self.supervisors = supervisors

    def fetch_fleet(self) -> Json:
        for host in REPLICAS:
            with contextlib.suppress(OSError):
                return dict(json.loads(fetch_text(host, "/v1/aircraft")))
        return {"aircraft": [], "replica_states": []}

    def count_alerts(self) -> collections.Counter[str]:
        rows = self.fetch_fleet()["aircraft"]
        latched = [row["unacknowledged_alert"]["reasons"][0][:50] for row in rows if row["unacknowledged_alert"]]
        return collections.Counter([row["alert"] for row in rows] + latched)

    def wait_until_flying(self, aircraft_count: int) -> None:
        deadline_s = time.monotonic() + START_TIMEOUT_S
        while sum(row["alert"] == "none" for row in self.fetch_fleet()["aircraft"]) != aircraft_count:
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"the aircraft's alerts are {self.count_alerts()} after {START_TIMEOUT_S} s")
            time.sleep(1)

    def find_leader(self) -> tuple[str, int]:
        """Returns the leader's host and pid."""
        host = next(replica["host"] for replica in self.fetch_fleet()["replica_states"] if replica["is_leader"])
        tasks = Path(f"/proc/{self.supervisors[host].pid}/task").iterdir()
        pids = [pid for task in tasks for pid in (task / "children").read_text().split()]
        return host, next(int(pid) for pid in pids if "journal" in read_cpu_times_s(int(pid)))


def read_cpu_times_s(pid: int) -> dict[str, float]:
    """Returns the CPU time of the threads of `pid`, by their name."""
    times_s: dict[str, float] = collections.defaultdict(float)
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            times_s[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) / 1e9
    return times_s


def read_counters(host: str, pid: int) -> tuple[int, int]:
    """Returns the bytes that the replica has written to its disk, and the datagrams that its socket has dropped."""
    words = Path(f"/proc/{pid}/io").read_text().split()
    local_address = socket.inet_aton(host)[::-1].hex().upper()
    sockets = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()]
    dropped_count = sum(int(fields[-1]) for fields in sockets if fields[1].startswith(local_address))
    return int(words[words.index("write_bytes:") + 1]), dropped_count


def poll_statuses(host: str, byte_counts: list[int], stop_event: threading.Event) -> None:
    """Sends a console's requests for the fleet."""
    connection, version = http.client.HTTPConnection(host, HTTP_PORT, timeout=10), ""
    while not stop_event.wait(1):
        connection.request("GET", "/v1/aircraft", headers={"Accept-Encoding": "gzip", "Prefer": f"changes={version}"})
        response = connection.getresponse()
        body = response.read()
        byte_counts.append(len(body))
        match = re.search(
            rb'"version":"([^"]+)', gzip.decompress(body) if response.getheader("Content-Encoding") else body
        )
        version = match[1].decode() if match else ""


def read_events(host: str, byte_counts: list[int], stop_event: threading.Event) -> None:
    connection = http.client.HTTPConnection(host, HTTP_PORT, timeout=10)
    connection.request("GET", "/v1/events", headers={"Accept-Encoding": "gzip", "Prefer": "changes"})
    with contextlib.closing(connection):
        connection.sock.recv(1)
        while not stop_event.wait(0.1):
            byte_counts.append(len(connection.sock.recv(1 << 20)))


def run_case(gateway: Gateway, build_directory: Path, case: str, options: str, duration_s: float) -> Json:
    host, pid = gateway.find_leader()
    byte_counts: list[int] = []
    stop_event = threading.Event()
    if case == "consoles":
        for index in range(CONSOLE_COUNT):
            arguments = (REPLICAS[index % len(REPLICAS)], byte_counts, stop_event)
            for target in (poll_statuses, read_events):
                threading.Thread(target=target, args=arguments, daemon=True).start()
        time.sleep(3)
        byte_counts.clear()
    elif case == "failover":
        threading.Timer(duration_s / 3, os.kill, (pid, signal.SIGKILL)).start()
    start_s, start_times_s, start_counters = time.monotonic(), read_cpu_times_s(pid), read_counters(host, pid)
    result: Json = {"case": case}
    if options:
        urls = ",".join(f"http://{replica}:{HTTP_PORT}" for replica in REPLICAS)
        load_options = f"{options} --urls={urls} --duration-s={duration_s}".split()
        result |= json.loads(subprocess.check_output([build_directory / "examples/command-load", *load_options]))
    elif case == "reads":
        result["median_ms"] = {path: measure_read_ms(host, path) for path in READ_PATHS}
    else:
        time.sleep(duration_s)
    stop_event.set()
    elapsed_s = time.monotonic() - start_s
    if byte_counts:
        result["console_mb_per_s"] = round(sum(byte_counts) / elapsed_s / 1e6, 2)
    if case != "failover":
        times_s = {name: time_s - start_times_s[name] for name, time_s in read_cpu_times_s(pid).items()}
        result["leader_cores"] = {name: round(time_s / elapsed_s, 2) for name, time_s in times_s.items() if time_s > 0}
        written_bytes, dropped_count = (
            end - start for start, end in zip(start_counters, read_counters(host, pid), strict=True)
        )
        result["dropped_datagrams"] = dropped_count
        if executed_count := result.get("states", {}).get("executed"):
            result["written_bytes_per_command"] = written_bytes // executed_count
    time.sleep(2)
    return result | {"alerts": gateway.count_alerts()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("aircraft_count", type=int)
    parser.add_argument("cases", nargs="+", choices=list_load_options(0))
    parser.add_argument("--duration-s", type=float, default=10)
    arguments = parser.parse_args()
    binary, aircraft_count = arguments.build_directory / "gerrow", arguments.aircraft_count
    hosts = [f"127.1.{index // 250}.{index % 250 + 1}" for index in range(max(6, aircraft_count // 8))]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as exit_stack:

        def start_process(*command: str | Path) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(command, cwd=root, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            exit_stack.enter_context(process)
            exit_stack.callback(process.terminate)
            return process

        Path(root, "fleet.toml").write_text(
            f"version = 2\naircraft = {aircraft_count}\nhosts = {json.dumps(hosts)}\n"
            f"gateway_hosts = {json.dumps(REPLICAS)}\n[[gateway]]\nhosts = {json.dumps(REPLICAS)}\n"
        )
        subprocess.run(
            [binary, "keygen", "fleet.toml", "--output-directory", "keys"], cwd=root, capture_output=True, check=True
        )
        mock = start_process(arguments.build_directory / "examples/mock-fleet", "fleet.toml", "keys")

        def start_host(host: str) -> subprocess.Popen[bytes]:
            options = [f"--name={host}", f"--key-file=keys/{host}.keys", f"--data-directory={host}"]
            return start_process(binary, "host", "fleet.toml", *options)

        gateway, acknowledged_count = Gateway({host: start_host(host) for host in REPLICAS}), 0
        gateway.wait_until_flying(aircraft_count)
        time.sleep(3)
        for case in arguments.cases:
            options = list_load_options(aircraft_count)[case]
            result = run_case(gateway, arguments.build_directory, case, options, arguments.duration_s)
            acknowledged_count += result.get("states", {}).get("executed", 0)
            print(json.dumps(result), flush=True)
        segment_sizes = [path.stat().st_size for path in Path(root, REPLICAS[0]).rglob("journal-segments/*.segment")]
        # A segment has 33,800 commands on average.
        print(json.dumps({"segment_count": len(segment_sizes), "segment_bytes": sum(segment_sizes)}))
        counts = [acknowledged_count, *map(int, mock.communicate()[0].split())]
    print(json.dumps(dict(zip(["acknowledged", "executed", "distinct_ids"], counts, strict=True))))
    return int(len(set(counts)) != 1)


if __name__ == "__main__":
    sys.exit(main())

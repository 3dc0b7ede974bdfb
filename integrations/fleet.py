"""Runs `gerrow up` on loopback and observes it through its public interface."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")

TIMEOUT_S = 30.0
BUS_PORTS_PER_AIRCRAFT = 24


def wait_until(get_value: Callable[[], T | None], description: str) -> T:
    """Returns the first true result of `get_value`. An `OSError` counts as false, since the gateway may be starting."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if value := get_value():
                return value
        time.sleep(0.05)
    raise TimeoutError(f"expected within {TIMEOUT_S} s: {description}")


def is_stopped(pid: int) -> bool:
    """After `kill` returns, the other threads run on until the one that takes SIGSTOP gets a core."""
    return all("\nState:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


def find_free_ports(kind: socket.SocketKind, port_count: int) -> int:
    """Returns the first of `port_count` consecutive free ports, below the ephemeral range."""
    for _ in range(100):
        base_port = random.randrange(10_000, 32_768 - port_count)
        with contextlib.suppress(OSError):
            for port in range(base_port, base_port + port_count):
                with socket.socket(socket.AF_INET, kind) as probe:
                    probe.bind(("127.0.0.1", port))
            return base_port
    raise RuntimeError(f"found no {port_count} consecutive free ports")


class Fleet:
    """One `gerrow up` and its data directory."""

    def __init__(self, binary: str, data_directory: Path, aircraft_count: int) -> None:
        self.binary = binary
        self.data_directory = data_directory
        self.aircraft_count = aircraft_count
        self.address = f"127.0.0.1:{find_free_ports(socket.SOCK_STREAM, 1)}"
        self.url = f"http://{self.address}"
        self.mavlink_base_port = find_free_ports(socket.SOCK_DGRAM, aircraft_count * (1 + BUS_PORTS_PER_AIRCRAFT))
        self.token: str | None = None
        self.supervisor: subprocess.Popen[bytes] | None = None

    def start_processes(self, *extra_arguments: str, operator: tuple[str, str] | None = None) -> None:
        """With `operator`, a name and its rights, the gateway requires tokens, and `token` becomes that operator's."""
        command = [self.binary, "up", "--aircraft", str(self.aircraft_count), "--listen", self.address]
        command += ["--data-directory", str(self.data_directory), "--mavlink-base-port", str(self.mavlink_base_port)]
        command += ["--base-port", str(self.mavlink_base_port + self.aircraft_count)]
        command += ["--require-tokens"] if operator else []
        self.supervisor = subprocess.Popen([*command, *extra_arguments])
        if operator:
            self.token = self.add_operator(*operator)
        self.wait_until_flying()

    def add_operator(self, name: str, rights: str) -> str:
        options = ["--rights", rights, "--data-directory", str(self.data_directory)]
        return self.run_subcommand("token", "add", name, *options).strip()

    def stop_processes(self) -> None:
        if self.supervisor:
            self.supervisor.terminate()
            self.supervisor.wait(TIMEOUT_S)

    def wait_until_flying(self) -> None:
        def is_flying() -> bool:
            if self.supervisor and self.supervisor.poll() is not None:
                raise RuntimeError(f"`gerrow up` exited with status {self.supervisor.returncode}")
            fleet = self.send_request("aircraft")["aircraft"]
            return all(aircraft["accepts_commands"] and aircraft["alert"] == "none" for aircraft in fleet)

        wait_until(is_flying, "every aircraft flies with no alert")

    def run_subcommand(self, *arguments: str) -> str:
        return subprocess.check_output([self.binary, *arguments], text=True, timeout=TIMEOUT_S)

    def send_request(self, path: str, body: dict[str, Any] | None = None) -> Any:
        """Sends a GET to `/v1/path`, or a POST if there is a `body`."""
        headers = {"Content-Type": "application/json"}
        if self.token:
            headers["Authorization"] = f"Bearer {self.token}"
        request = urllib.request.Request(f"{self.url}/v1/{path}", json.dumps(body).encode() if body else None, headers)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)

    def get_pid(self, aircraft: int, name: str) -> int:
        processes = self.send_request(f"aircraft/{aircraft}")["processes"]
        return int(
            next(process["pid"] for process in processes if name in (process["name"], f"lane:{process.get('lane')}"))
        )

    def get_gateway_pid(self) -> int:
        def list_gateway_pids() -> list[int]:
            return [event["pid"] for event in self.export_events("started") if event["process"] == "gateway"]

        # Events reach the record's files some time after they occur.
        return wait_until(list_gateway_pids, "the gateway's `started` event in the record")[-1]

    @contextlib.contextmanager
    def pause_processes(self, aircraft: int, *names: str) -> Iterator[None]:
        pids = [self.get_gateway_pid() if name == "gateway" else self.get_pid(aircraft, name) for name in names]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            wait_until(lambda: all(map(is_stopped, pids)), "every thread has stopped")
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def lose_command_history(self, aircraft: int) -> None:
        """Restarts the gateway and both controllers of `aircraft` on empty disks, and waits until that is a gap."""
        pids = [self.get_gateway_pid(), *(self.get_pid(aircraft, f"controller:{index}") for index in (0, 1))]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for name in ("gateway-0", f"aircraft-{aircraft}/controller-0", f"aircraft-{aircraft}/controller-1"):
            shutil.rmtree(self.data_directory / "data" / name)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(
            lambda: any(gap["is_waivable"] for gap in self.send_request(f"aircraft/{aircraft}")["gaps"]), "a gap"
        )

    def export_events(self, event_name: str) -> list[dict[str, Any]]:
        lines = self.run_subcommand("export", str(self.data_directory)).splitlines()
        events = (json.loads(line) for line in lines if f'"{event_name}"' in line)
        return [event for event in events if event["event"] == event_name]

    def list_executed_ids(self, process: str) -> list[str]:
        """Stops the fleet, so that its record is complete, and returns one ID for each execution by `process`."""
        self.stop_processes()
        return [event["id"] for event in self.export_events("executed") if event["process"] == process]

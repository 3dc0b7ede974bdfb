"""The supervisors of a fleet: one `gerrow up`, or several `gerrow host` on addresses of the loopback network."""

import contextlib
import json
import os
import random
import signal
import subprocess
from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass
from pathlib import Path

from promise_check.flight import CHANNELS, CONTROLLERS, SENSORS, Flight, Violation

STOP_TIMEOUT_S = 20.0
HTTP_PORT = 8317
CLOCK_OFFSETS_MS = (0, 35, -20, 3_600_000, -45, 10)


@dataclass(frozen=True)
class Layout:
    """Without `onboard_host_count`, the fleet is one `gerrow up`. Otherwise each gateway replica has its own host."""

    aircraft_count: int
    lane_count: int
    gateway_count: int = 1
    onboard_host_count: int | None = None
    has_airframe_host: bool = False


def read_proc_file(name: str) -> str:
    """Uses the fewest system calls, since after each one this thread competes with the load for Python's lock."""
    descriptor = os.open(f"/proc/{name}", os.O_RDONLY)
    try:
        return os.read(descriptor, 4096).decode()
    finally:
        os.close(descriptor)


class Fleet:
    """Hosts are numbered: the onboard ones, the gateways' and then the airframes'."""

    def __init__(self, binary: str, directory: Path, layout: Layout, physics_address: str) -> None:
        self.binary, self.directory, self.layout, self.physics_address = binary, directory, layout, physics_address
        # A random subnet keeps the fixed ports apart from those of other fleets.
        subnet = "127.{}.{}".format(*random.SystemRandom().choices(range(1, 255), k=2))
        first_gateway = layout.onboard_host_count or 0
        self.gateway_hosts = range(first_gateway, first_gateway + layout.gateway_count)
        self.names = [f"{subnet}.{host + 1}" for host in range(self.gateway_hosts.stop + layout.has_airframe_host)]
        self.gateway_addresses = [f"{self.names[host]}:{HTTP_PORT}" for host in self.gateway_hosts]
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}
        self.child_keys: dict[int, dict[int, tuple[int, str]]] = defaultdict(dict)

    def __enter__(self) -> "Fleet":
        if self.layout.onboard_host_count:
            self.write_fleet_file()
        self.start_hosts()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_hosts()

    def start_hosts(self) -> None:
        for host in range(len(self.names)):
            self.start_host(host)

    def stop_hosts(self) -> None:
        for supervisor in self.supervisors.values():
            supervisor.terminate()
        with contextlib.ExitStack() as stack:
            for supervisor in self.supervisors.values():
                stack.callback(supervisor.kill)
                stack.callback(supervisor.wait, STOP_TIMEOUT_S)

    def write_fleet_file(self) -> None:
        gateway_names = [self.names[host] for host in self.gateway_hosts]
        settings = {
            "version": 2,
            "aircraft": self.layout.aircraft_count,
            "surface_lanes": self.layout.lane_count,
            "hosts": self.names[: self.gateway_hosts.start],
            "gateway_hosts": gateway_names,
            "airframe_hosts": self.names[self.gateway_hosts.stop :],
        }
        lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        hosts = f"hosts = {json.dumps(gateway_names)}" if gateway_names[1:] else f'host = "{gateway_names[0]}"'
        (self.directory / "fleet.toml").write_text("\n".join([*lines, "[[gateway]]", hosts, f"port = {HTTP_PORT}\n"]))
        command = [self.binary, "keygen", f"{self.directory}/fleet.toml", f"--output-directory={self.directory}/keys"]
        subprocess.run(command, check=True, capture_output=True)

    def get_directory(self, host: int) -> Path:
        return self.directory / f"host-{host}"

    def start_host(self, host: int) -> None:
        layout, name = self.layout, self.names[host]
        if layout.onboard_host_count:
            # `issued_at_ms` is on the gateways' clock, so theirs is the client's.
            offset_ms = CLOCK_OFFSETS_MS[host] if host < layout.onboard_host_count else 0
            arguments = ["host", f"{self.directory}/fleet.toml", f"--name={name}", f"--clock-offset-ms={offset_ms}"]
            arguments.append(f"--key-file={self.directory}/keys/{name}.keys")
        else:
            arguments = ["up", f"--aircraft={layout.aircraft_count}", f"--surface-lanes={layout.lane_count}"]
            arguments.append(f"--listen={self.gateway_addresses[0]}")
        arguments += [f"--data-directory={self.get_directory(host)}", f"--airframe={self.physics_address}"]
        with (self.directory / f"supervisor-{host}.log").open("a") as log:
            self.supervisors[host] = subprocess.Popen([self.binary, *arguments], stdout=log, stderr=log)

    def kill_supervisor(self, host: int) -> None:
        self.supervisors[host].send_signal(signal.SIGKILL)
        self.supervisors[host].wait()

    def list_children(self, host: int, killed_pids: Container[int] = ()) -> dict[tuple[int, str], int]:
        """Returns the children's pids by aircraft and name, from `gerrow node AIRCRAFT NAME`.

        Each of `killed_pids` is a zombie, which has no command line, or has been reused for a new child.
        """
        children = {}
        for pid in self.list_child_pids(host):
            with contextlib.suppress(OSError, ValueError):
                if pid not in (known := self.child_keys[host]) or pid in killed_pids:
                    _, _, aircraft, name, _ = read_proc_file(f"{pid}/cmdline").split("\0")
                    known[pid] = int(aircraft), name
                children[known[pid]] = pid
        self.child_keys[host] = {pid: key for key, pid in children.items()}
        return children

    def list_child_pids(self, *hosts: int) -> list[int]:
        """A supervisor has dozens of threads, whose files `cat` reads without competing for Python's lock."""
        paths = " ".join(f"/proc/{self.supervisors[host].pid}/task/*/children" for host in hosts)
        return list(map(int, subprocess.run(f"cat {paths}", shell=True, capture_output=True).stdout.split()))


def check_placement(flight: Flight) -> Iterator[Violation]:
    """For a fleet on five hosts or more."""
    hosts: dict[str, set[int]] = defaultdict(set)
    for event in flight.by_name["started"]:
        hosts[event["label"]].add(event["host"])
    for group in (CHANNELS + CONTROLLERS, *((flight.lanes, SENSORS) if flight.lanes[1:] else ())):
        group_hosts = [host for name in group for host in hosts[name]]
        if not len(group_hosts) == len(set(group_hosts)) == len(group):
            yield flight.report_violation("hosts.placement", f"{group} are on the hosts {group_hosts}")

"""Starts the supervisors of a fleet: one `gerrow up`, or several `gerrow host` on addresses of the loopback network."""

import json
import random
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from promise_check.flight import ACTUATORS, CHANNELS, CONTROLLERS, SENSORS, Flight, Violation

LOG_FILE_NAME = "supervisor.log"
STOP_TIMEOUT_S = 20.0
# The gateway's host is the last.
CLOCK_OFFSETS_MS = (0, 35, -20, 3_600_000, -45, 10)


def create_host_arguments(binary: str, directory: Path, aircraft_count: int) -> list[list[str]]:
    """Writes the fleet file and the keys. A random subnet keeps the fixed ports apart from those of other fleets."""
    subnet = f"127.{random.randrange(1, 255)}.{random.randrange(1, 255)}"
    hosts = [f"{subnet}.{index + 1}" for index in range(len(CLOCK_OFFSETS_MS))]
    settings = {"aircraft": aircraft_count, "hosts": hosts[:-1], "gateway_hosts": hosts[-1:]}
    lines = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
    fleet_path, key_directory = directory / "fleet.toml", directory / "keys"
    fleet_path.write_text("\n".join([*lines, "[[gateway]]", f'host = "{hosts[-1]}"', 'listen = "127.0.0.1:0"\n']))
    command = [binary, "keygen", str(fleet_path), "--output-directory", str(key_directory)]
    subprocess.run(command, check=True, capture_output=True)
    return [
        [
            "host",
            str(fleet_path),
            f"--name={host}",
            f"--key-file={key_directory / host}.keys",
            f"--clock-offset-ms={ms}",
        ]
        for host, ms in zip(hosts, CLOCK_OFFSETS_MS, strict=True)
    ]


@contextmanager
def run_supervisors(binary: str, directory: Path, host_arguments: list[list[str]]) -> Iterator[dict[int, Path]]:
    """Yields the data directory of each supervisor by its pid, in the order of `host_arguments`."""
    with ExitStack() as stack:
        log = stack.enter_context((directory / LOG_FILE_NAME).open("a"))
        directories = {}
        for index, arguments in enumerate(host_arguments):
            path = directory / f"host-{index}" if len(host_arguments) > 1 else directory
            supervisor = subprocess.Popen([binary, *arguments, f"--data-directory={path}"], stdout=log, stderr=log)
            stack.callback(supervisor.wait, STOP_TIMEOUT_S)
            stack.callback(supervisor.terminate)
            directories[supervisor.pid] = path
        yield directories


def check_placement(flight: Flight) -> Iterator[Violation]:
    """For a fleet on five hosts or more."""
    hosts: dict[str, set[int]] = defaultdict(set)
    for event in flight.by_name["started"]:
        hosts[event["process"]].add(event["host"])
    computer_hosts = [host for name in CHANNELS + CONTROLLERS for host in hosts[name]]
    is_separated = len(computer_hosts) == len(set(computer_hosts)) == 5
    if not is_separated or any(hosts[name] != hosts[CONTROLLERS[0]] for name in (*SENSORS, *ACTUATORS)):
        yield flight.report_violation("hosts.placement", f"the processes are on the hosts {dict(hosts)}")

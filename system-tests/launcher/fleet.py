"""A fleet's configuration files and machines."""

import math
import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Protocol

from .api import Api
from .machine import Machine
from .network import add_routed_namespace, drop_packets
from .processes import Process, require_setup, wait_until
from .topology import MAVLINK_SIGNING_KEY, Topology

LOG_TAIL_LINE_COUNT = 30
# Every release reads this file. Its only operator has TOKEN.
TOKEN_FILE = Path(__file__).with_name("tokens.json")
TOKEN = "gerrow_b729779230f4eaa455f64f680e4ddeec1969ef9518348b00ca97116b0f2f118b"


class Fleet:
    """Needs `isolation.enter_namespaces`. To upgrade, stop the machines, assign `binary`, and start them."""

    def __init__(self, binary: Path, root: Path, topology: Topology) -> None:
        self.binary, self.root = binary, root
        self.machines_by_address: dict[str, Machine] = {}
        self.key_generation, self.secret_generation = 0, 1
        self.token: str | None = None
        root.mkdir(parents=True, exist_ok=True)
        (root / "mavlink.key").touch(0o600)
        (root / "mavlink.key").write_text(MAVLINK_SIGNING_KEY)
        self.apply_topology(topology)
        if topology.has_tokens or topology.is_routed:
            self.add_first_operator()

    def close(self) -> None:
        for machine in self.machines_by_address.values():
            machine.close()

    def apply_topology(self, topology: Topology) -> str:
        """Adds any new machines, writes the fleet file, and calls `generate_keys`. No machine is restarted."""
        self.add_machines(topology)
        if not topology.onboard_count:
            return ""
        (self.root / "fleet.toml").write_text(topology.format_fleet_file())
        return self.generate_keys()

    def add_machines(self, topology: Topology) -> None:
        """Like `apply_topology`, but keeps the fleet file and its keys."""
        for address in topology.addresses:
            if address not in self.machines_by_address:
                if topology.is_routed:
                    add_routed_namespace(address)
                machine = Machine(address, self.root, topology.disk_size_mib, self.build_command)
                machine.api = Api(address, self.token)
                self.machines_by_address[address] = machine
        # Last, since another thread may list the topology's machines.
        self.topology = topology

    def generate_keys(self, *options: str, has_new_secret: bool = False) -> str:
        """Writes the next `keys-N/`, by default from the last secret. Returns the advice of `gerrow keygen`."""
        if self.key_generation and not has_new_secret:
            options += ("--secret-file", f"keys-{self.secret_generation}/fleet.secret")
        else:
            self.secret_generation = self.key_generation + 1
        self.key_generation += 1
        result = self.run_gerrow("keygen", "fleet.toml", "--output-directory", f"keys-{self.key_generation}", *options)
        require_setup(result.returncode == 0, f"gerrow keygen exited with {result.returncode}: {result.stderr}")
        return result.stderr

    def add_first_operator(self) -> None:
        """An earlier release uses the token file. This build then requires tokens, and `is_healthy` imports it."""
        for machine in self.replicas:
            os.chmod(shutil.copy(TOKEN_FILE, machine.directory), 0o600)
            if machine.loop_disk:
                machine.loop_disk.sync_writes()
        self.set_token(TOKEN)

    def set_token(self, token: str | None) -> None:
        self.token = token
        for machine in self.machines:
            machine.api = Api(machine.address, token)

    def import_missing_operator(self) -> None:
        """A new, restored or erased first gateway has no operators."""
        if self.token and self.api.send_request("GET", "/v1/operator", timeout_s=3).status == 401:
            first = self.replicas[0]
            self.run_gerrow("token", "import", TOKEN_FILE, "--data-directory", first.address, machine=first)

    def move_data(self, *options: str) -> None:
        """Runs b92710e's `gerrow move-data` after `apply_topology`, and installs its output on the stopped machines."""
        self.read_output("move-data", "fleet.toml", ".", "--output-directory", "new", *options)
        for machine in self.machines:
            shutil.rmtree(machine.directory / "data", ignore_errors=True)
            shutil.move(self.root / "new" / machine.address / "data", machine.directory)
        shutil.rmtree(self.root / "new")

    def build_command(self, address: str) -> list[str]:
        return [str(self.binary), *self.topology.list_arguments(address, f"keys-{self.key_generation}")]

    def list_machines(self, addresses: list[str]) -> list[Machine]:
        return [self.machines_by_address[address] for address in addresses]

    @property
    def machines(self) -> list[Machine]:
        return self.list_machines(self.topology.addresses)

    @property
    def onboard(self) -> list[Machine]:
        return self.list_machines(self.topology.onboard_addresses)

    @property
    def replicas(self) -> list[Machine]:
        """The machines of every gateway, in the order of the fleet file."""
        return self.list_machines([address for group in self.topology.replica_groups for address in group])

    @property
    def api(self) -> Api:
        """The client of the first replica."""
        return self.replicas[0].api

    def get_api(self, aircraft: int) -> Api:
        """Returns the client of the first replica of the aircraft's gateway."""
        group = self.topology.replica_groups[
            aircraft // math.ceil(self.topology.aircraft_count / self.topology.gateway_count)
        ]
        return self.machines_by_address[group[0]].api

    def run_gerrow(
        self, *arguments: str | Path, machine: Machine | None = None, timeout_s: float = 120
    ) -> subprocess.CompletedProcess[str]:
        """Runs a subcommand with the fleet's token in `root`, where each data directory is named after its address."""
        command = [str(self.binary), *map(str, arguments)]
        return subprocess.run(
            machine.wrap_command(command) if machine else command,
            cwd=self.root,
            env=os.environ | ({"GERROW_TOKEN": self.token} if self.token else {}),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )

    def read_output(self, *arguments: str | Path, machine: Machine | None = None) -> str:
        """Like `run_gerrow`, but raises `RuntimeError` unless the exit code is 0."""
        result = self.run_gerrow(*arguments, machine=machine)
        require_setup(result.returncode == 0, f"gerrow {arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def check_records(self) -> subprocess.CompletedProcess[str]:
        """Stops the fleet, so that its records are complete, and runs `gerrow check` on them."""
        self.stop_machines()
        return self.run_gerrow("check", *self.topology.addresses)

    def start_machines(self) -> None:
        """Starts each machine of the topology that is not running."""
        for machine in self.machines:
            if not machine.is_running():
                machine.start()

    def stop_machines(self, signal_number: int = signal.SIGTERM) -> None:
        with ThreadPoolExecutor(len(self.machines_by_address)) as executor:
            list(executor.map(lambda machine: machine.stop(signal_number), self.machines_by_address.values()))

    def is_healthy(self) -> bool:
        self.import_missing_operator()
        return all(machine.api.is_healthy() for machine in self.replicas)

    def wait_until_healthy(self, timeout_s: float = 40) -> None:
        wait_until(self.is_healthy, "every replica reports a healthy fleet", timeout_s, 0.1)

    def find_leader(self, gateway_index: int = 0) -> Machine | None:
        group = self.list_machines(self.topology.replica_groups[gateway_index])
        if len(group) == 1:
            return group[0]
        return next((machine for machine in group if machine.api.read_metric("replica_is_leader", 0.3)), None)

    def get_leader(self, gateway_index: int = 0) -> Machine:
        return wait_until(lambda: self.find_leader(gateway_index), f"gateway {gateway_index} has a leader")

    def get_replica_roles(self) -> tuple[Machine, list[Machine]]:
        """Returns the first gateway's leader and followers."""
        leader, group = self.get_leader(), self.list_machines(self.topology.replica_groups[0])
        return leader, [machine for machine in group if machine is not leader]

    def get_machine(self, name: str, aircraft: int = 0) -> Machine:
        """Returns the first machine that runs the process `name`, such as "actuator:fuel" or "airframe"."""
        return wait_until(
            lambda: next((machine for machine in self.machines if (aircraft, name) in machine.list_processes()), None),
            f"{name} of aircraft {aircraft} runs",
            5,
        )

    def get_process(self, name: str, aircraft: int = 0) -> Process:
        return self.get_machine(name, aircraft).get_process(name, aircraft)

    def isolate_machines(self, *machines: Machine) -> AbstractContextManager[None]:
        """Partitions `machines` from all others. The test and the external physics still reach both sides."""
        require_setup(self.topology.is_routed or len(self.replicas) == 1, "a partition of TCP needs Topology.is_routed")
        return drop_packets(machines, [other for other in self.machines if other not in machines])

    def print_logs(self) -> None:
        for machine in self.machines_by_address.values():
            print(f"--- {machine.log_path}", *machine.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")


class CreateFleet(Protocol):
    """The type of the fixtures `create_fleet` and `start_fleet`. The default `binary` is the build under test."""

    def __call__(self, topology: Topology, binary: Path | None = None) -> Fleet: ...

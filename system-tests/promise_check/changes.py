"""Performs the procedures of docs/guides/live-changes.md with the command line, as an operator would."""

import itertools
import random
import shutil
import subprocess
from collections.abc import Callable
from dataclasses import replace

from launcher import Fleet, Machine
from launcher.changes import prepare_hosts
from launcher.processes import run_program
from promise_check.client import Client

CHANGE_TIMEOUT_S = 90
MIN_ONBOARD_COUNT = 7
NEXT_BUILD_NAME = "gerrow-next"
# Each name's procedure runs after that of the one before it.
CHANGE_SEQUENCES = (
    ("add_aircraft", "retire_aircraft"),
    ("add_host", "drain_host", "remove_host"),
    ("drain_host", "undo_drain"),
    ("deploy_build", "roll_back_build"),
    ("replace_replica",),
    ("transfer_aircraft",),
    ("transfer_aircraft",),
    ("rotate_keys",),
    ("rotate_authority",),
)


class Administrator:
    """`run_change` takes a subcommand's arguments, and returns once that change is complete.

    `restart_replica` stops and starts a gateway's machine.
    """

    def __init__(
        self,
        fleet: Fleet,
        client: Client,
        generator: random.Random,
        run_change: Callable[..., None],
        restart_replica: Callable[[Machine], None],
    ) -> None:
        self.fleet, self.client, self.random = fleet, client, generator
        self.run_change, self.restart_replica = run_change, restart_replica
        self.unused_indexes = itertools.count(len(fleet.machines))
        self.drained_host: Machine | None = None
        # The aircraft or the replica's index that the latest change concerned.
        self.subject = 0
        self.next_build = fleet.root / NEXT_BUILD_NAME
        run_program("strip", "-o", self.next_build, fleet.binary)
        with self.next_build.open("ab") as file:
            file.write(b"next build")

    def run_subcommand(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        urls = ",".join(machine.api.url for machine in self.fleet.replicas)
        return self.fleet.run_gerrow(*arguments, "--gateway", urls, f"--timeout-s={CHANGE_TIMEOUT_S}")

    def apply_topology(self, *options: str, **fields: object) -> None:
        """Steps 1 to 5 of "Add, remove or replace a host"."""
        earlier = self.fleet.machines
        prepare_hosts(self.fleet, replace(self.fleet.topology, **fields))  # type: ignore[arg-type]
        self.run_change("apply", "fleet.toml", *options)
        self.client.apis[:] = [machine.api for machine in self.fleet.replicas]
        for machine in set(earlier) - set(self.fleet.machines):
            machine.stop()

    def list_onboard_indexes(self) -> list[int]:
        return list(self.fleet.topology.onboard_indexes or range(self.fleet.topology.onboard_count))

    def add_aircraft(self) -> None:
        self.subject = self.fleet.topology.aircraft_count
        self.apply_topology(aircraft_count=self.subject + 1)
        self.client.active_aircraft |= {self.subject}

    def retire_aircraft(self) -> None:
        self.subject = self.random.choice(sorted(self.client.active_aircraft))
        settings = self.fleet.topology.fleet_settings
        retired = [*settings.get("retired_aircraft", []), self.subject]
        self.apply_topology("--in-flight", fleet_settings=settings | {"retired_aircraft": retired})
        self.client.active_aircraft -= {self.subject}

    def add_host(self) -> None:
        self.apply_topology(onboard_indexes=(*self.list_onboard_indexes(), next(self.unused_indexes)))

    def drain_host(self) -> None:
        self.drained_host = self.random.choice(self.fleet.onboard)
        self.run_change("drain", self.drained_host.address)

    def undo_drain(self) -> None:
        if self.drained_host:
            self.run_change("drain", "--undo", self.drained_host.address)

    def remove_host(self) -> None:
        hosts = zip(self.list_onboard_indexes(), self.fleet.onboard, strict=True)
        self.apply_topology(onboard_indexes=tuple(index for index, host in hosts if host is not self.drained_host))

    def replace_replica(self) -> None:
        indexes = list(self.fleet.topology.ground_indexes or range(self.fleet.topology.ground_count))
        # This is refused for a gateway without aircraft.
        gateways = {self.client.gateway_indexes[number] for number in self.client.active_aircraft}
        replica_count = self.fleet.topology.replica_count
        self.subject = self.random.choice(
            [index for index in range(len(indexes)) if index // replica_count in gateways]
        )
        indexes[self.subject] = next(self.unused_indexes)
        self.apply_topology(ground_indexes=tuple(indexes))

    def transfer_aircraft(self) -> None:
        self.subject = self.random.choice(sorted(self.client.active_aircraft))
        target = (self.client.gateway_indexes[self.subject] + 1) % self.fleet.topology.gateway_count
        self.run_change("transfer", str(self.subject), f"--to-gateway={target}")

    def rotate_keys(self) -> None:
        self.run_change("rotate-keys")

    def rotate_authority(self) -> None:
        root = self.fleet.root
        options = ("--secret-file=keys-1/fleet.secret", "--output-directory=rotated", "--rotate-authority")
        self.fleet.read_output("keygen", "fleet.toml", *options)
        for machine in self.fleet.replicas:
            (root / "rotated" / f"{machine.address}.keys").replace(root / "keys-1" / f"{machine.address}.keys")
            self.restart_replica(machine)
        shutil.rmtree(root / "rotated")
        self.run_change("rotate-keys")

    def deploy_build(self) -> None:
        # A fault can erase one machine's copy.
        for machine in self.fleet.replicas:
            (machine.directory / "releases").mkdir(exist_ok=True)
            shutil.copy(self.next_build, machine.directory / "releases")
        self.run_change("deploy", NEXT_BUILD_NAME, f"--canary={min(self.client.active_aircraft)}", "--observation-s=1")

    def roll_back_build(self) -> None:
        self.run_change("rollback", NEXT_BUILD_NAME)

"""The steps of docs/guides/live-changes.md."""

import json
import re
import shutil
import time

from .api import Json
from .fleet import Fleet
from .machine import Machine
from .processes import wait_until
from .topology import Topology

APPLY_TIMEOUT_S = 120


def run_change(fleet: Fleet, *arguments: str) -> Json:
    """Runs a subcommand that changes the fleet, and asserts that it completes."""
    urls = ",".join(machine.api.url for machine in fleet.replicas)
    result = fleet.run_gerrow(*arguments, "--gateway", urls, "--json", "--timeout-s=60")
    assert result.returncode == 0, result.stdout + result.stderr
    reply: Json = json.loads(result.stdout)
    return reply


def prepare_hosts(fleet: Fleet, topology: Topology) -> list[Machine]:
    """Writes the fleet file of `topology`. Starts its new machines with key files of their own, and returns them."""
    addresses = [address for address in topology.addresses if address not in fleet.machines_by_address]
    fleet.add_machines(topology)
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())
    if not addresses:
        return []
    options = [f"--add-host={name}" for name in topology.list_names(addresses)]
    fleet.read_output(
        "keygen", "fleet.toml", "--secret-file=keys-1/fleet.secret", "--output-directory=keys-1", *options
    )
    machines = fleet.list_machines(addresses)
    for machine in machines:
        machine.start()
    wait_until(lambda: all("Started 0 processes" in machine.read_log() for machine in machines), "they have started")
    return machines


def add_administrator(fleet: Fleet) -> None:
    """Gives the fleet's subcommands a token with `admin` rights."""
    first = fleet.replicas[0]
    arguments = ("token", "add", "chief", "--rights=admin", "--data-directory", first.address)
    fleet.token = fleet.read_output(*arguments, machine=first).strip()


def apply_fleet_file(fleet: Fleet, machines: list[Machine]) -> Json:
    """Runs `gerrow apply` through `machines`, and repeats it until they and the added hosts answer."""
    urls = ",".join(machine.api.url for machine in machines)
    arguments = ("apply", "fleet.toml", "--gateway", urls, "--json", "--timeout-s=60")
    deadline_s = time.monotonic() + APPLY_TIMEOUT_S
    while re.search("does not answer|cannot reach", (result := fleet.run_gerrow(*arguments)).stderr):
        assert all(machine.is_running() for machine in fleet.machines)
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"expected within {APPLY_TIMEOUT_S} s: every host answers, got {result.stderr}")
    assert result.returncode == 0, result.stdout + result.stderr
    reply: Json = json.loads(result.stdout)
    return reply


def restart_in_turn(machines: list[Machine]) -> None:
    for machine in machines:
        machine.stop()
        machine.start()
        wait_until(machine.api.is_healthy, f"{machine} reports a healthy fleet", 40, 0.1)


def change_topology(fleet: Fleet, topology: Topology) -> Json:
    """Changes the flying fleet's hosts, aircraft and gateways. Returns the reply of `gerrow apply`."""
    old_topology, old_machines, old_replicas = fleet.topology, fleet.machines, fleet.replicas
    fleet.add_machines(topology)
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())
    if topology.gateway_count < old_topology.gateway_count:
        reply = apply_fleet_file(fleet, old_replicas)
        shutil.copytree(fleet.root / f"keys-{fleet.key_generation}", fleet.root / f"keys-{fleet.key_generation + 1}")
        for name in topology.list_names([machine.address for machine in fleet.replicas]):
            (fleet.root / f"keys-{fleet.key_generation + 1}/{name}.keys").unlink()
        fleet.generate_keys("--remove-gateways")
        restart_in_turn(fleet.replicas)
    else:
        needs_restart = "one at a time" in fleet.generate_keys()
        fleet.start_machines()
        restart_in_turn([machine for machine in fleet.replicas if needs_restart and machine in old_machines])
        if needs_restart:
            fleet.wait_until_healthy()
        reply = apply_fleet_file(fleet, fleet.replicas)
    for machine in set(old_machines) - set(fleet.machines):
        machine.stop()
    return reply

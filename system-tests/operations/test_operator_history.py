"""Adds and revokes operators while the gateways' machines fail, and checks every replica's decisions."""

import collections
import contextlib
import functools
import random
import time
from dataclasses import dataclass
from typing import Literal

import pytest

from launcher import Api, CreateFleet, Fleet, Machine, Topology, repeat_in_background

TOPOLOGY = Topology(
    aircraft_count=2,
    onboard_count=1,
    ground_count=6,
    gateway_count=2,
    replica_count=3,
    is_routed=True,
    disk_size_mib=64,
)
FAULT_COUNT = 16


@dataclass
class Token:
    text: str
    state: Literal["valid", "revoking", "revoked"] = "valid"


def inject_fault(fleet: Fleet, generator: random.Random) -> None:
    """It hits a leader, and unless it erases a disk, up to two further machines."""
    leader = fleet.get_leader(generator.randrange(2))
    machines = list({leader, *generator.sample(fleet.replicas, generator.randrange(3))})
    kind = generator.choice(["kill", "power_cut", "pause", "partition", "erase"])
    with contextlib.ExitStack() as exit_stack:
        if kind == "partition":
            exit_stack.enter_context(fleet.isolate_machines(*machines))
        elif kind == "erase":
            fleet.wait_until_healthy()
            leader.cut_power()
            leader.erase_disk()
        for machine in machines:
            if kind == "pause":
                exit_stack.enter_context(machine.pause())
            elif kind == "kill":
                machine.kill()
            elif kind == "power_cut":
                machine.cut_power()
        time.sleep(generator.uniform(0.1, 3))
    fleet.start_machines()
    time.sleep(generator.uniform(0, 2))


@pytest.mark.parametrize("seed", [1, 2])
def test_no_replica_contradicts_a_confirmed_change(start_fleet: CreateFleet, seed: int) -> None:
    fleet, tokens, decisions = start_fleet(TOPOLOGY), [], []

    def run_token(*arguments: str) -> str | None:
        urls = ",".join(machine.api.url for machine in random.sample(fleet.replicas[:3], 3))
        result = fleet.run_gerrow("token", *arguments, f"--gateway={urls}", f"--token={admin_token}")
        return result.stdout.strip() if result.returncode == 0 else None

    def change_operators(index: int) -> None:
        if text := run_token("add", f"operator-{index}", "--rights=view"):
            tokens.append((f"operator-{index}", Token(text)))
        for name, token in tokens[:-1]:
            if token.state != "revoked":
                token.state = "revoking"
                if run_token("revoke", name) is None:
                    return
                token.state = "revoked"

    def check_tokens(machine: Machine, _: int) -> None:
        for _name, token in tokens[-4:]:
            state = token.state
            status = Api(machine.address, token.text).send_request("GET", "/v1/operator", timeout_s=5).status
            decisions.append((state if token.state == state else "revoking", status))

    first = fleet.replicas[0]
    options = ["--rights=admin", "--data-directory", first.address]
    admin_token = fleet.read_output("token", "add", "root", *options, machine=first).strip()
    with contextlib.ExitStack() as exit_stack:
        exit_stack.enter_context(repeat_in_background(change_operators, 0.02))
        for machine in fleet.replicas:
            exit_stack.enter_context(repeat_in_background(functools.partial(check_tokens, machine), 0.02))
        generator = random.Random(seed)
        has_full_disk = False
        try:
            for _ in range(FAULT_COUNT):
                inject_fault(fleet, generator)
        except TimeoutError:
            has_full_disk = any("database or disk is full" in machine.read_log() for machine in fleet.replicas)
            if not has_full_disk:
                raise
    counts = collections.Counter(decisions)
    print(f"{len(tokens)} tokens: {counts}")
    assert (counts["valid", 401], counts["revoked", 200]) == (0, 0)
    assert min(counts["valid", 200], counts["revoked", 401]) > 500 and len(tokens) > 10
    if has_full_disk:
        pytest.xfail("bug 1720: the changes have filled a replica's disk, so the fleet has not recovered")

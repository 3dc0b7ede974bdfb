"""Faults during the steps of live changes, with each machine in its own network namespace."""

import contextlib
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, wait_until
from launcher.network import drop_packets
from launcher.traffic import send_steady_commands

# The aircraft uses the first six onboard machines.
TOPOLOGY = Topology(onboard_count=8, ground_count=3, replica_count=3, has_airframe_host=True, is_routed=True)
FAULT_DURATION_S = 0.4


def start_fleet_with_administrator(start_fleet: CreateFleet) -> Fleet:
    fleet = start_fleet(TOPOLOGY)
    first = fleet.replicas[0]
    options = ("--rights=admin", "--data-directory", first.address)
    fleet.token = fleet.read_output("token", "add", "chief", *options, machine=first).strip()
    return fleet


def run_change(fleet: Fleet, *arguments: str) -> None:
    urls = ",".join(machine.api.url for machine in fleet.replicas)
    result = fleet.run_gerrow(*arguments, "--gateway", urls, "--timeout-s=90")
    assert result.returncode == 0, result.stdout + result.stderr


def read_configurations(machine: Machine) -> bytes:
    path = machine.directory / "data/configurations"
    return path.read_bytes() if path.exists() else b""


def list_onboard_processes(machine: Machine) -> set[str]:
    return {name for _, name in machine.list_processes()} - {"airframe"}


@contextlib.contextmanager
def inject_fault(fleet: Fleet, machine: Machine, fault: str) -> Iterator[None]:
    if fault == "partition":
        with fleet.isolate_machines(machine):
            yield
        return
    machine.kill()
    if fault == "empty disk":
        machine.reset_volatile_state()
        shutil.rmtree(machine.directory / "data", ignore_errors=True)
    yield
    machine.start()


def assert_promises_hold(fleet: Fleet) -> None:
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("fault", ["kill", "partition", "empty disk"])
@pytest.mark.parametrize("role", ["source", "target", "peer", "leader"])
def test_change_completes_with_a_fault_at_each_of_its_versions(start_fleet: CreateFleet, role: str, fault: str) -> None:
    """P1 to P5. The two drains move every kind of process, and two replicas."""
    fleet = start_fleet_with_administrator(start_fleet)
    # The airframe's machine stores every version.
    witness, hosts = fleet.machines[-1], fleet.onboard
    with send_steady_commands(fleet, [0]), ThreadPoolExecutor(1) as executor:
        for source, target in [(hosts[3], hosts[6]), (hosts[0], hosts[7])]:
            seen, fault_count = read_configurations(witness), 0
            change = executor.submit(run_change, fleet, "drain", source.address)
            while not change.done() or seen != read_configurations(witness):
                if seen != (seen := read_configurations(witness)):
                    victim = {"source": source, "target": target, "peer": hosts[4]}.get(role) or fleet.get_leader()
                    with inject_fault(fleet, victim, fault):
                        time.sleep(FAULT_DURATION_S)
                    fault_count += 1
                    # The fault model has one fault at a time.
                    fleet.wait_until_healthy()
                time.sleep(0.002)
            change.result()
            assert fault_count > 0
            fleet.wait_until_healthy()
            wait_until(lambda source=source: not list_onboard_processes(source), "the drained host is empty")
    assert_promises_hold(fleet)


@pytest.mark.parametrize("fault", ["kill", "empty disk"])
def test_crash_before_the_first_block_of_an_arrived_aircraft_is_a_gap(start_fleet: CreateFleet, fault: str) -> None:
    fleet = start_fleet(replace(TOPOLOGY, is_routed=False, ground_count=1, replica_count=1))
    target = fleet.onboard[6]
    run_change(fleet, "drain", fleet.onboard[0].address)
    with inject_fault(fleet, target, fault):
        # A block is written each second, so the kill may have come before the first.
        shutil.rmtree(target.directory / "record/aircraft-0", ignore_errors=True)
    target.get_process("sensor:0")
    fleet.wait_until_healthy()
    assert_promises_hold(fleet)


def test_host_that_missed_three_changes_runs_its_old_lane_without_harm(start_fleet: CreateFleet) -> None:
    """P1, P2. Without TCP the host can't learn of the changes, and its datagrams have only keys that were replaced."""
    fleet = start_fleet_with_administrator(start_fleet)
    stale, others = fleet.onboard[3], [machine for machine in fleet.machines if machine is not fleet.onboard[3]]
    expected = list_onboard_processes(stale)
    with send_steady_commands(fleet, [0]):
        stale.kill()
        for arguments in [("drain", stale.address), ("rotate-keys",), ("drain", fleet.onboard[4].address)]:
            run_change(fleet, *arguments)
        with drop_packets([stale], others, match="ip protocol tcp"):
            stale.start()
            wait_until(lambda: list_onboard_processes(stale) == expected, "the old processes run")
            time.sleep(2)
            stale_pids = {process.pid for process in stale.list_processes().values()}
            processes = fleet.api.get_aircraft()["processes"]
            assert not stale_pids & {process["pid"] for process in processes}
            fleet.wait_until_healthy()
        wait_until(lambda: not list_onboard_processes(stale), "the host stops its old processes")
    assert_promises_hold(fleet)


def test_changed_fleet_flies_after_a_power_cut_of_every_host_with_every_gateway_down(start_fleet: CreateFleet) -> None:
    fleet = start_fleet_with_administrator(start_fleet)
    for arguments in [("drain", fleet.onboard[3].address), ("rotate-keys",), ("drain", fleet.onboard[0].address)]:
        run_change(fleet, *arguments)
    outcome = fleet.api.execute_command("drop", "release-cargo")
    # A drain is complete before its old processes have exited.
    wait_until(lambda: not list_onboard_processes(fleet.onboard[0]), "the drained host is empty")
    expected = [list_onboard_processes(machine) for machine in fleet.onboard]
    for machine in fleet.machines:
        machine.cut_power()
    lane_host = fleet.onboard[6]
    log_offset = len(lane_host.read_log())
    for machine in set(fleet.machines) - set(fleet.replicas):
        machine.start()
    wait_until(lambda: "1 aircraft flying" in lane_host.read_log()[log_offset:], "the aircraft flies")
    wait_until(lambda: [list_onboard_processes(machine) for machine in fleet.onboard] == expected, "the same placement")
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.retry_command("drop", "release-cargo").body == outcome
    assert fleet.api.retry_command("drop-2", "release-cargo").body["state"] == "executed"

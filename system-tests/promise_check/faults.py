"""Fails processes and machines from outside, with signals and by changing their data directories."""

import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Container
from dataclasses import dataclass
from pathlib import Path

from launcher import Fleet
from promise_check.children import ChildCache, read_proc_file
from promise_check.clock import read_host_time_ns, wait_until
from promise_check.flight import AIRFRAME, GATEWAY, GATEWAYS, LANES, SURFACES, Fault
from promise_check.machine_faults import JOURNAL_FAULTS, MACHINE_FAULTS, MachineInjector

DISKS = ("keep", "stale", "empty", "damaged")
# A machine that is stopped for this long has written its flight record, and then loses its supervisor too.
RECORD_FLUSH_S = 1.5
MIN_STALE_DISK_AGE_S = 0.7
PAGE_BYTES = 4096

# The host of each process, by aircraft and label.
Placement = dict[tuple[int, str], int]


@dataclass(frozen=True)
class Target:
    """One process or, without a `label`, all processes of the host."""

    host: int
    aircraft: int = 0
    label: str | None = None

    def get_kind(self) -> str:
        return "lane" if self.label in LANES else (self.label or "machine").partition(":")[0]


@dataclass(frozen=True)
class Step:
    """Stops `targets` for `stop_s`. Then it continues them or, given a `disk`, kills them so that they restart.

    A step that `is_clean` targets every host, and stops the supervisors with SIGTERM. One with a
    `machine_fault` injects that into its targets' machines instead, for `stop_s`.
    """

    targets: tuple[Target, ...]
    stop_s: float
    disk: str | None = None
    delay_s: float = 0.0
    is_clean: bool = False
    machine_fault: str | None = None

    def get_name(self) -> str:
        kinds = {target.get_kind() for target in self.targets}
        return f"{'group' if len(kinds) > 1 else kinds.pop()} {self.machine_fault or self.disk or 'pause'}"


def list_thread_states(pid: int) -> set[str]:
    states = set()
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            states.add(read_proc_file(f"{pid}/task/{task}/stat").rpartition(") ")[2][0])
    except OSError:
        return states | {"R"} if Path(f"/proc/{pid}").exists() else set()
    return states


def send_signal(pids: list[int], number: int, expected_states: str = "") -> None:
    for pid in pids:
        os.kill(pid, number)
    if expected_states:
        wait_for_states(pids, expected_states)


def wait_for_states(pids: list[int], states: str) -> None:
    remaining = list(pids)

    def is_done() -> bool:
        remaining[:] = [pid for pid in remaining if not list_thread_states(pid) <= set(states)]
        return not remaining

    wait_until(is_done, f"every thread of {pids} in one of the states {states}", 0.002)


def damage_files(directory: Path, generator: random.Random) -> None:
    """Flips bits of, zeroes a page of or truncates each file."""
    for path in sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size):
        size, damage = path.stat().st_size, generator.choice(("bit", "bits", "page", "tail"))
        with path.open("r+b", buffering=0) as file:
            for offset in generator.choices(range(size), k=32 if damage == "bits" else 1):
                if damage == "tail":
                    file.truncate(offset)
                elif damage == "page":
                    start = offset - offset % PAGE_BYTES
                    os.pwrite(file.fileno(), bytes(min(PAGE_BYTES, size - start)), start)
                else:
                    byte = os.pread(file.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
                    os.pwrite(file.fileno(), bytes([byte]), offset)


class Injector:
    """Signals only children of the fleet's supervisors."""

    def __init__(self, fleet: Fleet, placement: Placement, seed: str) -> None:
        self.fleet, self.placement = fleet, placement
        self.random = random.Random(seed)
        self.faults: list[Fault] = []
        self.children = ChildCache()
        self.machine_injector = MachineInjector(fleet, self.random) if fleet.topology.disk_size_mib else None

    def find_pids(self, target: Target, killed_pids: Container[int] = ()) -> list[int]:
        """Waits until every process of `target` runs."""
        keys = {self.get_child_key(*process) for process in self.list_processes(target)}
        pids: dict[tuple[int, str], int] = {}

        def update_pids() -> bool:
            pids.clear()
            children = self.children.list_children(self.fleet.machines[target.host], killed_pids).items()
            pids.update((self.get_child_key(*key), pid) for key, pid in children)
            return keys <= pids.keys()

        wait_until(update_pids, f"a live pid for each process of {target}")
        return [pid for key, pid in pids.items() if key in keys or target.label is None]

    @staticmethod
    def get_child_key(aircraft: int, label: str) -> tuple[int, str]:
        if label in (*GATEWAYS, AIRFRAME):
            return 0, AIRFRAME if label == AIRFRAME else GATEWAY
        return aircraft, SURFACES if label in LANES else label

    def list_processes(self, target: Target) -> list[tuple[int, str]]:
        """A gateway and a host's device process each serve several aircraft."""
        key = target.label and self.get_child_key(target.aircraft, target.label)
        processes = [process for process, host in self.placement.items() if host == target.host]
        return [process for process in processes if key in (None, self.get_child_key(*process))]

    def get_data_directory(self, target: Target) -> Path:
        root = self.fleet.machines[target.host].directory / "data"
        if target.label is None:
            return root
        is_gateway = target.label in GATEWAYS
        return root / ("gateway-0" if is_gateway else f"aircraft-{target.aircraft}/{target.label.replace(':', '-')}")

    def get_snapshot_directory(self, target: Target) -> Path:
        return self.fleet.root / "snapshots" / f"{target.host}-{target.aircraft}-{target.label}"

    def take_snapshot(self, target: Target) -> None:
        """The target is stopped, so the copy is a state that its disk really had. An older copy stays."""
        source, snapshot = self.get_data_directory(target), self.get_snapshot_directory(target)
        if not snapshot.exists():
            source.mkdir(parents=True, exist_ok=True)
            shutil.copytree(source, snapshot)

    def change_disk(self, target: Target, disk: str | None) -> None:
        directory = self.get_data_directory(target)
        if disk in ("stale", "empty") and directory.exists():
            shutil.rmtree(directory)
        if disk == "stale":
            directory.parent.mkdir(parents=True, exist_ok=True)
            self.get_snapshot_directory(target).rename(directory)
        elif disk == "damaged":
            damage_files(directory, self.random)
        elif disk == "keep":
            self.take_snapshot(target)

    def record_faults(self, step: Step, start_ns: int) -> None:
        kind, mode, end_ns = "kill" if step.disk else "pause", step.disk, read_host_time_ns()
        if step.machine_fault:
            kind, mode = (MACHINE_FAULTS | JOURNAL_FAULTS)[step.machine_fault]
        names = dict.fromkeys(name for target in step.targets for name in self.list_processes(target))
        is_reboot = kind == "kill" and step.machine_fault not in (None, "kill", "restored-backup")
        self.faults += [Fault(*name, kind, mode, start_ns, end_ns, is_reboot) for name in names]

    def restart_fleet(self, step: Step, trigger: Callable[[Step], None]) -> None:
        trigger(step)
        start_ns = read_host_time_ns()
        self.fleet.stop_machines()
        time.sleep(step.stop_s)
        self.fleet.start_machines()
        for target in step.targets:
            self.find_pids(target)
        self.record_faults(step, start_ns)

    def inject_machine_fault(self, injector: MachineInjector, name: str, step: Step) -> None:
        start_ns = read_host_time_ns()
        with injector.create_context(name, [self.fleet.machines[target.host] for target in step.targets]):
            time.sleep(step.stop_s)
        for target in step.targets:
            self.find_pids(target)
        self.record_faults(step, start_ns)

    def inject_step(self, step: Step, trigger: Callable[[Step], None]) -> None:
        """Calls `trigger` just before the targets stop."""
        time.sleep(step.delay_s)
        if step.machine_fault and self.machine_injector:
            trigger(step)
            return self.inject_machine_fault(self.machine_injector, step.machine_fault, step)
        if step.is_clean:
            return self.restart_fleet(step, trigger)
        pids = list(dict.fromkeys(pid for target in step.targets for pid in self.find_pids(target)))
        if step.disk == "stale" and not all(self.get_snapshot_directory(t).exists() for t in step.targets):
            start_ns = read_host_time_ns()
            send_signal(pids, signal.SIGSTOP, "T")
            for target in step.targets:
                self.take_snapshot(target)
            send_signal(pids, signal.SIGCONT)
            self.record_faults(Step(step.targets, 0), start_ns)
            time.sleep(MIN_STALE_DISK_AGE_S)
        trigger(step)
        start_ns = read_host_time_ns()
        send_signal(pids, signal.SIGSTOP, "T")
        time.sleep(step.stop_s)
        for target in step.targets:
            self.change_disk(target, step.disk)
        if step.disk and step.stop_s >= RECORD_FLUSH_S and step.targets[0].label is None:
            for target in step.targets:
                self.fleet.machines[target.host].kill()
            wait_for_states(pids, "ZX")
            for target in step.targets:
                self.fleet.machines[target.host].start()
        else:
            send_signal(pids, *((signal.SIGKILL, "ZX") if step.disk else (signal.SIGCONT, "")))
        for target in step.targets if step.disk else ():
            self.find_pids(target, pids)
        self.record_faults(step, start_ns)

"""The faults of whole machines, their links and their disks. Each lasts while its context does."""

import contextlib
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager

from launcher import PHYSICS_ADDRESS, Fleet, Machine, repeat_in_background
from launcher.network import apply_rules, delay_packets, disable_link, drop_packets

# The `kind` and the `mode` under which each is recorded as a `Fault`.
MACHINE_FAULTS: dict[str, tuple[str, str | None]] = {
    **dict.fromkeys(("kill", "stop", "power-cut", "wrong-clock", "failed-disk"), ("kill", "keep")),
    "stale-disk": ("kill", "stale"),
    "empty-disk": ("kill", "empty"),
    **dict.fromkeys(("pause", "repeated-pauses"), ("pause", None)),
    "isolation": ("partition", "total"),
    **dict.fromkeys(("partial-partition", "inbound-partition", "outbound-partition"), ("partition", None)),
    **dict.fromkeys(("link-down", "flapping-link", "heavy-loss", "delay", "physics-loss"), ("partition", None)),
    **dict.fromkeys(("stalled-disk", "full-disk"), ("disk", None)),
}
# These strike all of a gateway's machines together.
JOURNAL_FAULTS = {name: MACHINE_FAULTS[name] for name in ("kill", "power-cut", "stale-disk", "empty-disk")} | {
    "restored-backup": ("kill", "stale")
}
RECORD_FAULTS = ("failed-disk", "stalled-disk", "full-disk")
WRONG_CLOCK_OFFSETS_MS = (3000, 3_600_000, 2_000_000_000)


class MachineInjector:
    def __init__(self, fleet: Fleet, generator: random.Random) -> None:
        self.fleet, self.random = fleet, generator
        self.snapshots = {machine: machine.take_snapshot() for machine in fleet.machines}

    def add_snapshot(self, machine: Machine) -> None:
        """Gives a machine that has joined the fleet its first snapshot."""
        if machine not in self.snapshots:
            self.snapshots[machine] = machine.take_snapshot()

    def create_context(self, name: str, machines: list[Machine]) -> AbstractContextManager[object]:
        if name == "restored-backup":
            return self.restore_backup(machines)
        if MACHINE_FAULTS[name][0] == "kill":
            return self.restart_machines(name, machines)
        (machine,) = machines
        others = [other for other in self.fleet.machines if other is not machine]
        loss = self.random.choice((0.2, 0.5, 0.8))
        physics_match = f"ip saddr {machine.address} udp dport {PHYSICS_ADDRESS[1]}"
        contexts: dict[str, Callable[[], AbstractContextManager[object]]] = {
            "pause": machine.pause,
            "repeated-pauses": lambda: self.repeat_fault(machine.pause),
            "isolation": lambda: drop_packets(machines, others),
            "partial-partition": lambda: drop_packets(machines, self.random.sample(others, self.random.randint(1, 3))),
            "inbound-partition": lambda: drop_packets(others, machines, is_symmetric=False),
            "outbound-partition": lambda: drop_packets(machines, others, is_symmetric=False),
            "link-down": lambda: disable_link(machine),
            "flapping-link": lambda: self.repeat_fault(lambda: drop_packets(machines, others)),
            "heavy-loss": lambda: drop_packets(machines, others, share=loss),
            "delay": lambda: delay_packets(machines, others, 0, jitter_s=2, duplication=0.5, share=loss),
            "physics-loss": lambda: apply_rules(f"{physics_match} numgen random mod 10 < {round(10 * loss)} drop"),
            "stalled-disk": machine.disk.stall_writes,
            "full-disk": machine.disk.fill_space,
        }
        return contexts[name]()

    def repeat_fault(self, create_context: Callable[[], AbstractContextManager[None]]) -> AbstractContextManager[None]:
        def inject_once(_: int) -> None:
            with create_context():
                time.sleep(self.random.expovariate(1 / 0.12))
            time.sleep(self.random.expovariate(1 / 0.08))

        return repeat_in_background(inject_once, 0)

    @contextlib.contextmanager
    def restart_machines(self, name: str, machines: list[Machine]) -> Iterator[None]:
        with contextlib.ExitStack() as exit_stack:
            if name == "failed-disk":
                machines[0].disk.shut_down()
                exit_stack.callback(machines[0].cut_power)
            elif name == "stop":
                machines[0].stop()
                machines[0].reset_volatile_state()
            else:
                # A machine without power sends no TCP reset.
                if name != "kill" and self.fleet.topology.is_routed:
                    exit_stack.enter_context(self.fleet.isolate_machines(*machines))
                for machine in machines:
                    (machine.kill if name == "kill" else machine.cut_power)()
            for machine in machines:
                self.change_stopped_machine(name, machine)
            yield
        for machine in machines:
            machine.start()

    def change_stopped_machine(self, name: str, machine: Machine) -> None:
        if name == "power-cut":
            shutil.rmtree(self.snapshots[machine])
            self.snapshots[machine] = machine.take_snapshot()
        elif name == "stale-disk":
            machine.restore_snapshot(self.snapshots[machine])
        elif name == "empty-disk":
            machine.erase_disk()
        elif name == "wrong-clock":
            # `issued_at_ms` is on the clock of the replicas' majority, so only one of them may be wrong.
            is_limited = machine in self.fleet.replicas and any(other.arguments for other in self.fleet.replicas)
            offset_ms = self.random.choice((-1, 1)) * self.random.choice(WRONG_CLOCK_OFFSETS_MS)
            machine.arguments = [] if is_limited else [f"--clock-offset-ms={offset_ms}"]

    @contextlib.contextmanager
    def restore_backup(self, machines: list[Machine]) -> Iterator[None]:
        """The fleet runs during the context, so the backup is as old as that is long."""
        (self.fleet.root / "backup").unlink(missing_ok=True)
        source, target = self.random.choices(machines, k=2)
        self.fleet.read_output("backup", "backup", "--data-directory", source.address, machine=source)
        yield
        for machine in machines:
            machine.kill()
            if machine is not target:
                shutil.rmtree(machine.directory / "data")
        self.fleet.read_output("restore", "backup", "--data-directory", target.address, machine=target)
        for machine in machines:
            machine.start()

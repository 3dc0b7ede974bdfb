"""Draws the faults. The steps of a *wave* run at once, and the fleet recovers after each *round* of waves."""

import itertools
import random
from collections.abc import Iterator, Sequence
from typing import Literal, TypeVar

from launcher import Topology
from promise_check.faults import DISKS, RECORD_FLUSH_S, Placement, Step, Target
from promise_check.flight import AIRFRAME, CHANNELS, CONTROLLERS, DISCRETE_ACTUATORS, GATEWAYS, LANES, SENSORS
from promise_check.machine_faults import JOURNAL_FAULTS, MACHINE_FAULTS

Item = TypeVar("Item")
Wave = list[Step]
FaultMode = Literal["single", "overlapping", "restarts", "machines", "machines-overlapping", "journals", "changes"]

PAUSE_OR_DISKS = (None, None, *DISKS)
# The longest outlasts the signature of a command, and leaves time to refuse one.
STOP_TIMES_S = (0.03, 0.03, 0.03, 0.12, 0.3, 0.3, 1.1, 1.1, 4.5)
MACHINE_STOP_TIMES_S = (0.03, 0.3, RECORD_FLUSH_S, RECORD_FLUSH_S, 3.0)
OUTAGE_TIMES_S = (0.1, 0.3, 0.3, 1.2, 3.0, 3.0, 4.0, 6.0, 13.0)


def shuffle_repeatedly(items: Sequence[Item], generator: random.Random) -> Iterator[Item]:
    """Yields every item before it repeats one."""
    while True:
        yield from generator.sample(items, len(items))


class Schedule:
    def __init__(self, topology: Topology, placement: Placement, seed: str) -> None:
        self.topology, self.placement = topology, placement
        self.random = generator = random.Random(seed)
        lanes = LANES[: topology.lane_count]
        holders = CONTROLLERS + lanes + DISCRETE_ACTUATORS
        singles = [((label,), disk) for label in CHANNELS + holders for disk in PAUSE_OR_DISKS]
        singles += [((label,), disk) for label in SENSORS for disk in (None, "keep")]
        groups = [CONTROLLERS, CHANNELS[:2], CHANNELS, (CHANNELS[2], CONTROLLERS[0]), lanes[-2:], lanes, holders]
        groups += [(*CHANNELS[1:], CONTROLLERS[0]), CHANNELS + CONTROLLERS, CHANNELS + SENSORS + holders]
        groups += itertools.product(CONTROLLERS, DISCRETE_ACTUATORS[:2])
        self.single_faults = shuffle_repeatedly(singles, generator)
        self.group_faults = shuffle_repeatedly(list(itertools.product(groups, PAUSE_OR_DISKS)), generator)
        self.stop_times_s = shuffle_repeatedly(STOP_TIMES_S, generator)
        self.gateways = [Target(placement[0, label], 0, label) for label in GATEWAYS[: topology.replica_count]]
        # A separate airframe host is the test rig, and stays free of faults.
        airframe_hosts = sorted({host for (_, label), host in placement.items() if label == AIRFRAME})
        airframes = [] if topology.has_airframe_host else [Target(host, 0, AIRFRAME) for host in airframe_hosts]
        classes = [self.gateways]
        if topology.onboard_count:
            machines = [Target(host) for host in range(topology.onboard_count)]
            classes += [[Target(gateway.host) for gateway in self.gateways], machines, machines]
        fleet_faults = list(itertools.product(classes, PAUSE_OR_DISKS[1:]))
        fleet_faults += [(airframes, disk) for disk in (None, "keep") if airframes]
        self.fleet_faults = shuffle_repeatedly(fleet_faults, generator)

    def create_targets(self, aircraft: int, labels: tuple[str, ...]) -> tuple[Target, ...]:
        return tuple(Target(self.placement[aircraft, label], aircraft, label) for label in labels)

    def draw_fleet_step(self, max_target_count: int = 1) -> Step:
        targets, disk = next(self.fleet_faults)
        count = self.random.randint(1, min(max_target_count, len(targets)))
        return Step(tuple(self.random.sample(targets, count)), self.random.choice(MACHINE_STOP_TIMES_S), disk)

    def draw_process_wave(self) -> Wave:
        stop_s = next(self.stop_times_s)
        faults = enumerate(itertools.islice(self.single_faults, self.topology.aircraft_count))
        return [Step(self.create_targets(aircraft, labels), stop_s, disk) for aircraft, (labels, disk) in faults]

    def draw_overlapping_wave(self) -> Wave:
        """Fails up to three gateways or machines and, on each aircraft, a group of processes and one more."""
        wave = [self.draw_fleet_step(max_target_count=3)] if self.random.random() < 0.7 else []
        stop_s = next(self.stop_times_s)
        for aircraft in range(self.topology.aircraft_count):
            for (labels, disk), share in ((next(self.group_faults), 1), (next(self.single_faults), 0.1)):
                used = {target for step in wave for target in step.targets}
                targets = [t for t in self.create_targets(aircraft, labels) if used.isdisjoint((t, Target(t.host)))]
                wave.append(Step(tuple(targets), stop_s * share, disk, delay_s=self.random.uniform(0, 0.5)))
        return [step for step in wave if step.targets]

    def draw_lane_wave(self) -> Wave:
        stop_s, numbers = next(self.stop_times_s), range(self.topology.aircraft_count)
        pairs = [self.create_targets(number, tuple(self.random.sample(LANES, 2))) for number in numbers]
        return [Step(pair, stop_s, self.random.choice(DISKS)) for pair in pairs]

    def list_gateway_and_devices(self) -> tuple[Target, ...]:
        """Returns both machines or, on one host, whose controllers must keep their logs, both processes."""
        if self.topology.onboard_count:
            return Target(self.gateways[0].host), Target(self.placement[0, AIRFRAME])
        return self.gateways[0], *(Target(0, number, AIRFRAME) for number in range(self.topology.aircraft_count))

    def generate_restart_steps(self) -> Iterator[Wave]:
        machines = tuple(map(Target, sorted(set(self.placement.values()))))
        for disk in shuffle_repeatedly(DISKS, self.random):
            yield self.draw_lane_wave()
            yield [Step(machines, self.random.choice(MACHINE_STOP_TIMES_S), "keep", is_clean=True)]
            if self.topology.replica_count == 1:
                yield [Step(self.list_gateway_and_devices(), self.random.choice(MACHINE_STOP_TIMES_S), disk)]

    def generate_machine_waves(self, is_overlapping: bool) -> Iterator[Wave]:
        """Fails one machine, or else two, or three of which none loses its disk."""
        names = shuffle_repeatedly([*MACHINE_FAULTS, *["power-cut", "stale-disk", "empty-disk"] * 2], self.random)
        times_s, hosts = shuffle_repeatedly(OUTAGE_TIMES_S, self.random), range(len(self.topology.addresses))
        while True:
            count, wave = self.random.randint(2, 3) if is_overlapping else 1, []
            for host, name in zip(self.random.sample(hosts, count), names, strict=False):
                name = "power-cut" if count == 3 and name in ("stale-disk", "empty-disk") else name
                wave.append(Step((Target(host),), next(times_s), delay_s=self.random.random(), machine_fault=name))
            yield wave

    def generate_journal_waves(self) -> Iterator[Wave]:
        machines = tuple(Target(gateway.host) for gateway in self.gateways)
        for name in shuffle_repeatedly(list(JOURNAL_FAULTS), self.random):
            yield [Step(machines, self.random.choice(MACHINE_STOP_TIMES_S), machine_fault=name)]

    def generate_rounds(self, mode: FaultMode) -> Iterator[list[Wave]]:
        if mode == "restarts":
            yield from ([wave] for wave in self.generate_restart_steps())
        if mode.startswith("machines"):
            yield from ([wave] for wave in self.generate_machine_waves(mode == "machines-overlapping"))
        if mode == "journals":
            yield from ([wave] for wave in self.generate_journal_waves())
        while True:
            if mode == "overlapping":
                yield [self.draw_overlapping_wave() for _ in range(self.random.randint(1, 2))]
            else:
                yield from ([self.draw_process_wave()], [[self.draw_fleet_step()]])
                yield from ([self.draw_process_wave()] for _ in range(2))

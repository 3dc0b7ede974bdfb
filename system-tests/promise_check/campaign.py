"""Flies one fleet under load and faults, and stores what its clients and its physics saw."""

import contextlib
import itertools
import json
import random
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from functools import partial
from pathlib import Path

from launcher import Fleet, Topology
from launcher.isolation import enter_namespaces
from launcher.network import drop_packets
from promise_check.children import list_child_pids
from promise_check.client import HEADINGS_DEG, LOAD_ACTIONS, Client, Exchange, Operator
from promise_check.clock import RecoveryTimeoutError, read_host_time_ns, wait_until
from promise_check.cores import CoreSample, sample_cores
from promise_check.faults import Injector, Placement, Step
from promise_check.flight import (
    ACTUATOR_OF_ACTION,
    AIRFRAME,
    END_OF_TIME_NS,
    GATEWAYS,
    RECOVERY_NS,
    SECOND_NS,
    Fault,
    Json,
    Violation,
    export_events,
    get_label,
)
from promise_check.formats import is_valid_status
from promise_check.gap_monitor import GapMonitor
from promise_check.gaps import GapReading
from promise_check.observers import Observer, Views
from promise_check.physics import run_physics
from promise_check.schedule import FaultMode, Schedule, Wave
from promise_check.setpoints import READABLE_HEADINGS

SUMMARY_VERSION = 6
VIEWS_FILE_NAME = "views.json"
CLOCK_OFFSETS_MS = (0, 35, -20, 3_600_000, -45, 10)
ROUTED_LOSS = 0.01
SUMMARY_FILE_NAME = "campaign.json"
MAX_COMMANDS_PER_OPERATOR_S = 5.0
# For the physics and the streams to get the last change.
LAST_CHANGE_DELAY_S = 3


@dataclass(frozen=True)
class Plan:
    """The faults and the load go on until both `min_fault_count` and `min_id_count` are reached."""

    topology: Topology
    min_fault_count: int
    min_id_count: int
    commands_per_s: float
    fault_mode: FaultMode = "single"
    # Only for the mode "changes".
    added_aircraft_count: int = 0
    preloaded_id_count: int = 0


@dataclass(frozen=True)
class Summary:
    """`fault_counts` counts a step once, while `faults` has an entry for each process and aircraft that it hit."""

    topology: Topology
    fault_mode: FaultMode
    fault_counts: dict[str, int]
    faults: list[Fault]
    violations: list[Violation]
    # In time order. The last ones show the gaps that outlasted the faults.
    gap_readings: list[GapReading]
    core_samples: list[CoreSample]


def has_complete_record(topology: Topology) -> bool:
    """A power cut destroys the tail of a machine's flight record, and restarts its clock."""
    return topology.disk_size_mib is None


def read_views(directory: Path) -> Views:
    return Views(**json.loads((directory / VIEWS_FILE_NAME).read_text()))


def read_summary(directory: Path) -> Summary:
    stored = json.loads((directory / SUMMARY_FILE_NAME).read_text())
    if stored["version"] != SUMMARY_VERSION:
        raise ValueError(f"{SUMMARY_FILE_NAME} has version {stored['version']}, expected {SUMMARY_VERSION}")
    faults = [Fault(**fields) for fields in stored["faults"]]
    violations = [Violation(**fields) for fields in stored["violations"]]
    readings = [GapReading(**fields) for fields in stored["gap_readings"]]
    samples = [CoreSample(**fields) for fields in stored["core_samples"]]
    topology = Topology(**stored["topology"])
    return Summary(topology, stored["fault_mode"], stored["fault_counts"], faults, violations, readings, samples)


def get_exchange_path(directory: Path, aircraft: int) -> Path:
    return directory / f"client-{aircraft}.jsonl"


def read_exchanges(directory: Path, aircraft: int) -> list[Exchange]:
    with get_exchange_path(directory, aircraft).open() as file:
        return [Exchange(**json.loads(line)) for line in file]


class Campaign:
    def __init__(self, fleet: Fleet, plan: Plan, seed: str) -> None:
        self.fleet, self.plan, self.seed = fleet, plan, seed
        self.numbers = range(plan.topology.aircraft_count + plan.added_aircraft_count)
        headings_deg = HEADINGS_DEG if has_complete_record(plan.topology) else READABLE_HEADINGS
        self.client = Client([machine.api for machine in fleet.replicas], plan.topology.aircraft_count, headings_deg)
        self.observer = Observer(self.client, seed)
        self.violations: list[Violation] = []
        self.gap_monitor = GapMonitor(self.client)
        self.core_samples: list[CoreSample] = []
        self.fault_counts: Counter[str] = Counter()
        self.injector = Injector(fleet, self.find_placement(), seed)
        self.probes = [Operator(self.client, number, "probe", seed) for number in self.numbers]
        self.rates = self.create_operators()
        self.airspeeds_m_s = (145 + index / 16 for index in itertools.count())

    def wait_for_health(self) -> list[Json]:
        """Waits until every replica shows every aircraft flying, with healthy processes under their current pids."""
        statuses: list[Json] = []
        pids: list[int] = []

        def is_healthy(replica: int) -> bool:
            statuses[:] = self.client.send_request(replica, "GET", "/v1/aircraft")[1].get("aircraft", [])
            for status in statuses:
                if not is_valid_status(status, self.plan.topology.lane_count or 1):
                    self.violations.append(Violation("format.status", status["number"], f"invalid entry: {status}"))
            processes = [process for status in statuses for process in status["processes"]]
            expected = [(number, "flying") for number in sorted(self.client.active_aircraft)]
            is_flying = [(status["number"], status["mode"]) for status in statuses] == expected
            if not is_flying or any(process["health"] != "healthy" for process in processes):
                return False
            shown_pids = {process["pid"] for process in processes}
            if not shown_pids.issubset(pids):
                pids[:] = list_child_pids(*self.fleet.machines)
            return shown_pids.issubset(pids)

        replicas = range(len(self.client.apis))
        try:
            wait_until(lambda: all(map(is_healthy, replicas)), "every process is healthy at every replica", 0.1)
        except RecoveryTimeoutError as error:
            unhealthy = [status for status in statuses if status["alert"] != "none"]
            raise RecoveryTimeoutError(f"{error}; {len(statuses)} statuses, with alerts: {unhealthy}") from None
        return statuses

    def find_placement(self) -> Placement:
        fleet, statuses = self.fleet, self.wait_for_health()
        hosts = {pid: host for host, machine in enumerate(fleet.machines) for pid in list_child_pids(machine)}
        placement: Placement = {}

        def find_airframes() -> bool:
            for number in self.numbers:
                events = export_events(str(fleet.binary), fleet.root, number)
                starts = [event for event in events if (event["event"], event["process"]) == ("started", AIRFRAME)]
                placement.update(((number, AIRFRAME), hosts[event["pid"]]) for event in starts)
            return len(placement) == len(self.numbers)

        wait_until(find_airframes, "a recorded start of each airframe", 0.5)
        for number, status in enumerate(statuses):
            placement |= {(number, get_label(p["name"], p.get("lane"))): hosts[p["pid"]] for p in status["processes"]}
            placement |= {(number, GATEWAYS[n]): fleet.machines.index(m) for n, m in enumerate(fleet.replicas)}
        return placement

    def submit_trigger_command(self, step: Step) -> None:
        """Makes the fault strike while a command is on its way, to the target itself if that is an actuator."""
        target = step.targets[-1]
        actions = [action for action in LOAD_ACTIONS if ACTUATOR_OF_ACTION[action] == target.label]
        probe = self.probes[target.aircraft]
        probe.submit_new_command(probe.random.choice(actions or LOAD_ACTIONS))
        time.sleep(probe.random.uniform(0, 0.02 if target.get_kind() == "lane" else 0.004))

    def wait_for_airspeed(self, exchange: Exchange) -> None:
        def is_flown() -> bool:
            setpoints = self.client.send_request(0, "GET", f"/v1/aircraft/{exchange.aircraft}")[1].get("setpoints")
            return bool(setpoints and setpoints["airspeed_m_s"] == exchange.reply["value"])

        if exchange.reply.get("state") == "executed" and exchange.aircraft in self.client.active_aircraft:
            with self.report_timeout(exchange.aircraft):
                wait_until(is_flown, f"the acknowledged airspeed of {exchange.command_id} is the setpoint")

    @contextlib.contextmanager
    def report_timeout(self, aircraft: int | None) -> Iterator[None]:
        try:
            yield
        except (RecoveryTimeoutError, RuntimeError, TimeoutError) as error:
            self.violations.append(Violation("liveness.recovery", aircraft, f"at {read_host_time_ns()}, {error}"))

    def inject_waves(self, waves: list[Wave]) -> None:
        for wave in waves:
            with ThreadPoolExecutor(len(wave)) as pool:
                list(pool.map(lambda step: self.injector.inject_step(step, self.submit_trigger_command), wave))
            self.fault_counts.update(step.get_name() for step in wave)

    def generate_rounds(self) -> Iterator[Callable[[], None]]:
        """Yields the function that injects each round's faults."""
        schedule = Schedule(self.plan.topology, self.injector.placement, self.seed)
        for waves in schedule.generate_rounds(self.plan.fault_mode):
            yield partial(self.inject_waves, waves if self.plan.min_fault_count else [])

    def run_round(self, pool: ThreadPoolExecutor, inject_faults: Callable[[], None]) -> None:
        """Sets an airspeed before the faults, and expects the same one afterwards."""
        fields = {"value": next(self.airspeeds_m_s), "ttl_ms": 3000}
        probes = [self.probes[number] for number in self.client.active_aircraft]
        exchanges = list(pool.map(lambda probe: probe.submit_new_command("set-airspeed", 1000, **fields), probes))
        inject_faults()
        time.sleep(RECOVERY_NS / SECOND_NS)
        self.wait_for_health()
        list(pool.map(self.wait_for_airspeed, exchanges))
        # Lets commands flow again between overlapping faults, which stop most of them.
        if self.plan.fault_mode in ("overlapping", "machines-overlapping", "journals"):
            time.sleep(random.Random(self.fault_counts.total()).uniform(0, 8))

    def end_gaps(self, aircraft: int) -> None:
        with self.report_timeout(aircraft):
            self.gap_monitor.waive_gaps(aircraft)
            self.gap_monitor.execute_typed_ids(aircraft)

    def create_operators(self) -> dict[Operator, float]:
        """Returns each one's commands per second. The aircraft's shares follow Zipf's law."""
        operators: dict[Operator, float] = {}
        weights = [(number + 1) ** -1.1 for number in self.numbers]
        for number, weight in enumerate(weights):
            rate = self.plan.commands_per_s * weight / sum(weights)
            count = 2 + int(rate / MAX_COMMANDS_PER_OPERATOR_S)
            operators |= {Operator(self.client, number, f"operator{n}", self.seed): rate / count for n in range(count)}
        return operators

    def list_further_loads(self) -> list[Callable[[threading.Event], None]]:
        return []

    def collect_outcomes(self, pool: ThreadPoolExecutor) -> None:
        list(pool.map(Operator.collect_outcomes, [*self.rates, *self.probes]))

    def run_plan(self) -> None:
        plan, rates, stop_event = self.plan, self.rates, threading.Event()
        operators, rounds = [*rates, *self.probes], self.generate_rounds()
        self.gap_monitor.read_gaps(0)
        tasks = [] if has_complete_record(plan.topology) else self.observer.list_tasks()
        with contextlib.ExitStack() as exit_stack:
            pool = exit_stack.enter_context(ThreadPoolExecutor(len(operators) + 2 * len(self.numbers) + 4 + len(tasks)))
            exit_stack.callback(self.observer.stop_event.set)
            observations = list(map(pool.submit, tasks))
            loads = [pool.submit(operator.run_load, rate, stop_event) for operator, rate in rates.items()]
            loads.append(pool.submit(self.gap_monitor.poll_gaps, stop_event))
            loads += [pool.submit(load, stop_event) for load in self.list_further_loads()]
            loads.append(pool.submit(sample_cores, self.core_samples, stop_event))
            try:
                with self.report_timeout(None):
                    while (
                        self.fault_counts.total() < plan.min_fault_count
                        or sum(len(operator.bodies) for operator in operators) < plan.min_id_count
                    ):
                        self.run_round(pool, next(rounds))
            finally:
                stop_event.set()
            for load in loads:
                load.result()
            with self.report_timeout(None):
                self.gap_monitor.wait_for_recovery()
            self.collect_outcomes(pool)
            self.gap_monitor.read_gaps(0)
            list(pool.map(self.end_gaps, self.client.active_aircraft))
            for api in self.client.apis:
                with self.report_timeout(None):
                    self.observer.read_final_state(api)
            time.sleep(LAST_CHANGE_DELAY_S)
        for observation in observations:
            observation.result()
        # The hosts stop one after another, so the last frames of their record have no majority.
        for process in self.injector.placement:
            self.injector.faults.append(Fault(*process, "shutdown", None, read_host_time_ns(), END_OF_TIME_NS))


def fly_campaign(fleet: Fleet, plan: Plan, seed: str, campaign_type: type[Campaign]) -> Campaign:
    # `issued_at_ms` is on the gateways' clock, so theirs is the client's.
    for machine, offset_ms in zip(fleet.onboard, CLOCK_OFFSETS_MS, strict=False):
        machine.arguments = [] if machine in fleet.replicas else [f"--clock-offset-ms={offset_ms}"]
    fleet.start_machines()
    fleet.wait_until_healthy()
    campaign = campaign_type(fleet, plan, seed)
    with contextlib.ExitStack() as exit_stack:
        if plan.topology.is_routed:
            exit_stack.enter_context(drop_packets(fleet.machines, fleet.machines, share=ROUTED_LOSS))
        campaign.run_plan()
    fleet.stop_machines()
    for machine in (machine for machine in fleet.machines_by_address.values() if machine.loop_disk):
        ignore = shutil.ignore_patterns("*.sock*", "releases")
        shutil.copytree(machine.directory, fleet.root / f"disk-{machine.address}", ignore=ignore)
    for snapshot in fleet.root.glob("snapshot-*"):
        shutil.rmtree(snapshot)
    return campaign


def fly_fleet(binary: str, directory: Path, plan: Plan, seed: str, campaign_type: type[Campaign] = Campaign) -> None:
    directory.mkdir(parents=True)
    with enter_namespaces(), run_physics(directory, plan.topology.aircraft_count + plan.added_aircraft_count):
        with contextlib.closing(Fleet(Path(binary).resolve(), directory.resolve(), plan.topology)) as fleet:
            campaign = fly_campaign(fleet, plan, seed, campaign_type)
    topology = fleet.topology
    (directory / VIEWS_FILE_NAME).write_text(json.dumps(vars(campaign.observer.views)))
    for number in campaign.numbers:
        with get_exchange_path(directory, number).open("w") as file:
            file.writelines(json.dumps(vars(e)) + "\n" for e in campaign.client.history if e.aircraft == number)
    results = (dict(campaign.fault_counts), campaign.injector.faults, campaign.violations)
    summary = asdict(Summary(topology, plan.fault_mode, *results, campaign.gap_monitor.readings, campaign.core_samples))
    (directory / SUMMARY_FILE_NAME).write_text(json.dumps({"version": SUMMARY_VERSION} | summary))

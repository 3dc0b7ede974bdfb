"""Flies one fleet under load and faults, and stores what its clients and its physics saw."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from promise_check.client import LOAD_ACTIONS, Client, Exchange, Operator
from promise_check.clock import RecoveryTimeoutError, read_host_time_ns, wait_until
from promise_check.cores import CoreSample, sample_cores
from promise_check.faults import Injector, Placement, Step
from promise_check.fleet import Fleet, Layout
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
from promise_check.physics import run_physics
from promise_check.schedule import FaultMode, Schedule, Wave

SUMMARY_VERSION = 5
SUMMARY_FILE_NAME = "campaign.json"
MAX_COMMANDS_PER_OPERATOR_S = 5.0
# For the physics to get the last effect.
LAST_EFFECT_DELAY_S = 0.5


@dataclass(frozen=True)
class Plan:
    """The faults and the load go on until both `min_fault_count` and `min_id_count` are reached."""

    layout: Layout
    min_fault_count: int
    min_id_count: int
    commands_per_s: float
    fault_mode: FaultMode = "single"


@dataclass(frozen=True)
class Summary:
    """`fault_counts` counts a step once, while `faults` has an entry for each process and aircraft that it hit."""

    layout: Layout
    fault_mode: FaultMode
    fault_counts: dict[str, int]
    faults: list[Fault]
    violations: list[Violation]
    # In time order. The last ones show the gaps that outlasted the faults.
    gap_readings: list[GapReading]
    core_samples: list[CoreSample]


def read_summary(directory: Path) -> Summary:
    stored = json.loads((directory / SUMMARY_FILE_NAME).read_text())
    if stored["version"] != SUMMARY_VERSION:
        raise ValueError(f"{SUMMARY_FILE_NAME} has version {stored['version']}, expected {SUMMARY_VERSION}")
    faults = [Fault(**fields) for fields in stored["faults"]]
    violations = [Violation(**fields) for fields in stored["violations"]]
    readings = [GapReading(**fields) for fields in stored["gap_readings"]]
    samples = [CoreSample(**fields) for fields in stored["core_samples"]]
    layout = Layout(**stored["layout"])
    return Summary(layout, stored["fault_mode"], stored["fault_counts"], faults, violations, readings, samples)


def get_exchange_path(directory: Path, aircraft: int) -> Path:
    return directory / f"client-{aircraft}.jsonl"


def read_exchanges(directory: Path, aircraft: int) -> list[Exchange]:
    with get_exchange_path(directory, aircraft).open() as file:
        return [Exchange(**json.loads(line)) for line in file]


class Campaign:
    def __init__(self, fleet: Fleet, plan: Plan, seed: str) -> None:
        self.fleet, self.plan, self.seed = fleet, plan, seed
        self.numbers = range(plan.layout.aircraft_count)
        self.client = Client(fleet.gateway_addresses)
        self.violations: list[Violation] = []
        self.gap_monitor = GapMonitor(self.client)
        self.core_samples: list[CoreSample] = []
        self.fault_counts: Counter[str] = Counter()
        self.injector = Injector(fleet, self.find_placement(), seed)
        self.probes = [Operator(self.client, number, "probe", seed) for number in self.numbers]
        self.airspeeds_m_s = (145 + index / 16 for index in itertools.count())

    def wait_for_health(self) -> list[Json]:
        """Waits until every replica shows every aircraft flying, with healthy processes under their current pids."""
        statuses: list[Json] = []
        pids: list[int] = []

        def is_healthy(replica: int) -> bool:
            statuses[:] = self.client.send_request(replica, "GET", "/v1/aircraft")[1].get("aircraft", [])
            for number, status in enumerate(statuses):
                if not is_valid_status(status, self.plan.layout.lane_count) or status["number"] != number:
                    self.violations.append(Violation("format.status", number, f"invalid entry: {status}"))
            processes = [process for status in statuses for process in status["processes"]]
            is_flying = [status["mode"] for status in statuses] == ["flying"] * len(self.numbers)
            if not is_flying or any(process["health"] != "healthy" for process in processes):
                return False
            shown_pids = {process["pid"] for process in processes}
            if not shown_pids.issubset(pids):
                pids[:] = self.fleet.list_child_pids(*self.fleet.supervisors)
            return shown_pids.issubset(pids)

        replicas = range(self.plan.layout.gateway_count)
        try:
            wait_until(lambda: all(map(is_healthy, replicas)), "every process is healthy at every replica", 0.1)
        except RecoveryTimeoutError as error:
            unhealthy = [status for status in statuses if status["alert"] != "none"]
            raise RecoveryTimeoutError(f"{error}; {len(statuses)} statuses, with alerts: {unhealthy}") from None
        return statuses

    def find_placement(self) -> Placement:
        fleet, statuses = self.fleet, self.wait_for_health()
        hosts = {pid: host for host in fleet.supervisors for pid in fleet.list_child_pids(host)}
        placement: Placement = {}

        def find_airframes() -> bool:
            for number in self.numbers:
                events = export_events(fleet.binary, fleet.directory, number)
                starts = [event for event in events if (event["event"], event["process"]) == ("started", AIRFRAME)]
                placement.update(((number, AIRFRAME), hosts[event["pid"]]) for event in starts)
            return len(placement) == len(self.numbers)

        wait_until(find_airframes, "a recorded start of each airframe", 0.5)
        for number, status in enumerate(statuses):
            placement |= {(number, get_label(p["name"], p.get("lane"))): hosts[p["pid"]] for p in status["processes"]}
            placement |= {(number, GATEWAYS[index]): host for index, host in enumerate(fleet.gateway_hosts)}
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

        if exchange.reply.get("state") == "executed":
            with self.report_timeout(exchange.aircraft):
                wait_until(is_flown, f"the acknowledged airspeed of {exchange.command_id} is the setpoint")

    @contextlib.contextmanager
    def report_timeout(self, aircraft: int | None) -> Iterator[None]:
        try:
            yield
        except RecoveryTimeoutError as error:
            self.violations.append(Violation("liveness.recovery", aircraft, f"at {read_host_time_ns()}, {error}"))

    def run_round(self, pool: ThreadPoolExecutor, waves: list[Wave]) -> None:
        """Sets an airspeed before the faults, and expects the same one afterwards."""
        fields = {"value": next(self.airspeeds_m_s), "ttl_ms": 3000}
        exchanges = list(pool.map(lambda probe: probe.submit_new_command("set-airspeed", 1000, **fields), self.probes))
        for wave in waves:
            list(pool.map(lambda step: self.injector.inject_step(step, self.submit_trigger_command), wave))
            for step in wave:
                kinds = {target.get_kind() for target in step.targets}
                self.fault_counts[f"{'group' if len(kinds) > 1 else kinds.pop()} {step.disk or 'pause'}"] += 1
        time.sleep(RECOVERY_NS / SECOND_NS)
        self.wait_for_health()
        list(pool.map(self.wait_for_airspeed, exchanges))
        # Lets commands flow again between overlapping faults, which stop most of them.
        time.sleep(
            random.Random(self.fault_counts.total()).uniform(0, 8) if self.plan.fault_mode == "overlapping" else 0
        )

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

    def run_plan(self) -> None:
        plan, rates, stop_event = self.plan, self.create_operators(), threading.Event()
        operators = [*rates, *self.probes]
        rounds = Schedule(plan.layout, self.injector.placement, self.seed).generate_rounds(plan.fault_mode)
        with ThreadPoolExecutor(len(operators) + 2 * len(self.numbers) + 2) as pool:
            loads = [pool.submit(operator.run_load, rate, stop_event) for operator, rate in rates.items()]
            loads.append(pool.submit(self.gap_monitor.poll_gaps, stop_event))
            loads.append(pool.submit(sample_cores, self.core_samples, stop_event))
            try:
                with self.report_timeout(None):
                    while (
                        self.fault_counts.total() < plan.min_fault_count
                        or sum(len(operator.bodies) for operator in operators) < plan.min_id_count
                    ):
                        self.run_round(pool, next(rounds) if plan.min_fault_count else [])
            finally:
                stop_event.set()
            for load in loads:
                load.result()
            with self.report_timeout(None):
                self.gap_monitor.wait_for_recovery()
            list(pool.map(Operator.collect_outcomes, operators))
            self.gap_monitor.read_gaps(0)
            list(pool.map(self.end_gaps, self.numbers))
        time.sleep(LAST_EFFECT_DELAY_S)
        # The hosts stop one after another, so the last frames of their record have no majority.
        for process in self.injector.placement:
            self.injector.faults.append(Fault(*process, "shutdown", None, read_host_time_ns(), END_OF_TIME_NS))


def fly_fleet(binary: str, directory: Path, plan: Plan, seed: str) -> None:
    directory.mkdir(parents=True)
    layout = plan.layout
    with run_physics(directory, layout.aircraft_count) as address, Fleet(binary, directory, layout, address) as fleet:
        campaign = Campaign(fleet, plan, seed)
        campaign.run_plan()
    for number in campaign.numbers:
        with get_exchange_path(directory, number).open("w") as file:
            file.writelines(json.dumps(vars(e)) + "\n" for e in campaign.client.history if e.aircraft == number)
    results = (dict(campaign.fault_counts), campaign.injector.faults, campaign.violations)
    summary = asdict(Summary(layout, plan.fault_mode, *results, campaign.gap_monitor.readings, campaign.core_samples))
    (directory / SUMMARY_FILE_NAME).write_text(json.dumps({"version": SUMMARY_VERSION} | summary))

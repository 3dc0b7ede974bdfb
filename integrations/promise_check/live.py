"""Flies a fleet under load and faults, stores what the client saw, and checks that against the export."""

import json
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

from promise_check.airframe import Effect, PhysicsServer, check_airframe
from promise_check.client import Client, Exchange, Operator
from promise_check.commands import check_commands
from promise_check.fleet import LOG_FILE_NAME, check_placement, create_host_arguments, run_supervisors
from promise_check.flight import Fault, Flight, Violation, export_events
from promise_check.formats import check_event_formats
from promise_check.frames import check_frames
from promise_check.history import check_applied_values, check_replies, read_commands
from promise_check.injector import (
    GATEWAY_AND_AIRCRAFT_STEPS,
    GATEWAY_STEPS,
    HOST_STEPS,
    SAFE_OUTPUT_STEPS,
    SHORT_AIRCRAFT_STEPS,
    Injector,
    Step,
    deal_steps,
    list_aircraft_steps,
    wait_until,
)
from promise_check.runs import check_product_verdicts

HISTORY_VERSION = 2
HISTORY_FILE_NAME = "client-history.json"
OPERATORS_PER_AIRCRAFT = 2
# For the airframe to report the last execution.
LAST_EFFECT_DELAY_S = 0.5


@dataclass(frozen=True)
class Plan:
    """The aircraft's steps run first with a healthy gateway. `overlapping_steps` then run during the gateway's.

    A plan with `host_steps`, which run last, flies on several hosts and with external physics.
    """

    aircraft_count: int
    aircraft_steps: list[Step]
    gateway_steps: list[Step]
    overlapping_steps: list[Step]
    final_load_s: float = 3.0
    host_steps: list[Step] = field(default_factory=list)


FULL_PLAN = Plan(8, list_aircraft_steps(), GATEWAY_STEPS * 2 + GATEWAY_AND_AIRCRAFT_STEPS, list_aircraft_steps()[::2])
SHORT_PLAN = Plan(2, SHORT_AIRCRAFT_STEPS, GATEWAY_STEPS, [])
HOSTS_PLAN = replace(FULL_PLAN, aircraft_steps=list_aircraft_steps() + SAFE_OUTPUT_STEPS, host_steps=HOST_STEPS)


@dataclass(frozen=True)
class History:
    aircraft_count: int
    exchanges: list[Exchange]
    faults: list[Fault]
    violations: list[Violation]
    has_several_hosts: bool
    effects: list[Effect]


def write_history(directory: Path, history: History) -> None:
    (directory / HISTORY_FILE_NAME).write_text(json.dumps({"version": HISTORY_VERSION} | asdict(history)))


def read_history(directory: Path) -> History:
    stored = json.loads((directory / HISTORY_FILE_NAME).read_text())
    if stored["version"] != HISTORY_VERSION:
        raise ValueError(f"{HISTORY_FILE_NAME} has version {stored['version']}, expected {HISTORY_VERSION}")
    return History(
        stored["aircraft_count"],
        [Exchange(**fields) for fields in stored["exchanges"]],
        [Fault(**fields) for fields in stored["faults"]],
        [Violation(**fields) for fields in stored["violations"]],
        stored["has_several_hosts"],
        [Effect(**fields) for fields in stored["effects"]],
    )


def run_plan(injector: Injector, plan: Plan, seed: int) -> None:
    numbers = range(plan.aircraft_count)
    names = [(number, f"operator-{number}-{index}") for number in numbers for index in range(OPERATORS_PER_AIRCRAFT)]
    operators = [Operator(injector.client, number, name, seed) for number, name in names]
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(operators) + plan.aircraft_count) as pool:
        list(pool.map(injector.wait_for_recovery, numbers))
        loads = [pool.submit(operator.run_load, stop_event) for operator in operators]
        try:
            shares = deal_steps(plan.aircraft_steps, plan.aircraft_count, seed)
            list(pool.map(injector.run_steps, numbers, shares))
            # The steps that include the gateway hit aircraft 0, which has no others meanwhile.
            shares = [plan.gateway_steps, *deal_steps(plan.overlapping_steps, plan.aircraft_count - 1, seed)]
            list(pool.map(injector.run_steps, numbers, shares))
            injector.run_host_steps(plan.host_steps)
            time.sleep(plan.final_load_s)
        finally:
            stop_event.set()
        for load in loads:
            load.result()
        list(pool.map(Operator.collect_outcomes, operators))
    time.sleep(LAST_EFFECT_DELAY_S)


def fly_fleet(binary: str, directory: Path, plan: Plan, seed: int) -> None:
    directory.mkdir(parents=True)
    log_path, address_pattern = directory / LOG_FILE_NAME, re.compile(r"http://(127\.0\.0\.1:\d+)\s")
    with PhysicsServer() as physics:
        if plan.host_steps:
            host_arguments = create_host_arguments(binary, directory, plan.aircraft_count)
            host_arguments = [[*arguments, "--airframe", physics.address] for arguments in host_arguments]
        else:
            host_arguments = [["up", "--aircraft", str(plan.aircraft_count), "--listen", "127.0.0.1:0"]]
        with run_supervisors(binary, directory, host_arguments) as directories:
            wait_until(lambda: bool(address_pattern.search(log_path.read_text())), f"the gateway's URL in {log_path}")
            client = Client(address_pattern.findall(log_path.read_text())[0])
            injector = Injector(directories, client, plan.aircraft_count)
            run_plan(injector, plan, seed)
            if plan.host_steps:
                injector.record_shutdown()
    results = (client.history, injector.faults, injector.violations)
    write_history(directory, History(plan.aircraft_count, *results, bool(plan.host_steps), physics.effects))


def check_flight(flight: Flight, exchanges: list[Exchange]) -> Iterator[Violation]:
    yield from check_event_formats(flight)
    yield from check_frames(flight)
    yield from check_replies(flight, exchanges)
    yield from check_applied_values(flight, exchanges)
    yield from check_commands(flight, read_commands(flight, exchanges))


def check_live_directory(binary: str, directory: Path) -> Iterator[Violation]:
    history = read_history(directory)
    yield from history.violations
    for aircraft in range(history.aircraft_count):
        flight = Flight(aircraft, export_events(binary, directory, aircraft), history.faults, has_good_links=True)
        yield from check_flight(flight, history.exchanges)
        if history.has_several_hosts:
            yield from check_placement(flight)
            yield from check_airframe(flight, history.effects)
    yield from check_product_verdicts(binary, directory)


def describe_history(history: History) -> str:
    last_states = {e.command_id: e.reply["state"] for e in history.exchanges if e.status == 200}
    statuses = Counter(exchange.status or "none" for exchange in history.exchanges)
    states = Counter(last_states.values())
    return f"{len(history.faults)} process faults; replies {dict(statuses)}; commands {dict(states)}"

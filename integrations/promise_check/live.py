"""Flies `gerrow up` under load and faults, stores what the client saw, and checks that against the export."""

import json
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from promise_check.client import Client, Exchange, Operator
from promise_check.commands import check_commands
from promise_check.flight import Fault, Flight, Violation, export_events
from promise_check.formats import check_event_formats
from promise_check.frames import check_frames
from promise_check.history import check_applied_values, check_replies, read_commands
from promise_check.injector import (
    GATEWAY_AND_AIRCRAFT_STEPS,
    GATEWAY_STEPS,
    RECOVERY_TIMEOUT_S,
    SHORT_AIRCRAFT_STEPS,
    Injector,
    Step,
    deal_steps,
    list_aircraft_steps,
    wait_until,
)
from promise_check.runs import check_product_verdicts

HISTORY_VERSION = 1
HISTORY_FILE_NAME = "client-history.json"
OPERATORS_PER_AIRCRAFT = 2


@dataclass(frozen=True)
class Plan:
    """The aircraft's steps run first with a healthy gateway. `overlapping_steps` then run during the gateway's."""

    aircraft_count: int
    aircraft_steps: list[Step]
    gateway_steps: list[Step]
    overlapping_steps: list[Step]
    final_load_s: float = 3.0


FULL_PLAN = Plan(8, list_aircraft_steps(), GATEWAY_STEPS * 2 + GATEWAY_AND_AIRCRAFT_STEPS, list_aircraft_steps()[::2])
SHORT_PLAN = Plan(2, SHORT_AIRCRAFT_STEPS, GATEWAY_STEPS, [])


@dataclass(frozen=True)
class History:
    aircraft_count: int
    exchanges: list[Exchange]
    faults: list[Fault]
    violations: list[Violation]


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
            time.sleep(plan.final_load_s)
        finally:
            stop_event.set()
        for load in loads:
            load.result()
        list(pool.map(Operator.collect_outcomes, operators))


def fly_fleet(binary: str, directory: Path, plan: Plan, seed: int) -> None:
    directory.mkdir(parents=True)
    log_path = directory / "supervisor.log"
    command = [binary, "up", "--aircraft", str(plan.aircraft_count), "--listen", "127.0.0.1:0"]
    with log_path.open("w") as log:
        supervisor = subprocess.Popen([*command, "--data-directory", str(directory)], stdout=log, stderr=log)
    try:
        address_pattern = re.compile(r"http://(127\.0\.0\.1:\d+)\s")
        wait_until(lambda: bool(address_pattern.search(log_path.read_text())), f"the gateway's URL in {log_path}")
        client = Client(address_pattern.findall(log_path.read_text())[0])
        injector = Injector(binary, directory, supervisor.pid, client, plan.aircraft_count)
        run_plan(injector, plan, seed)
    finally:
        supervisor.terminate()
        supervisor.wait(RECOVERY_TIMEOUT_S)
    write_history(directory, History(plan.aircraft_count, client.history, injector.faults, injector.violations))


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
    yield from check_product_verdicts(binary, directory)


def describe_history(history: History) -> str:
    last_states = {e.command_id: e.reply["state"] for e in history.exchanges if e.status == 200}
    statuses = Counter(exchange.status or "none" for exchange in history.exchanges)
    states = Counter(last_states.values())
    return f"{len(history.faults)} process faults; replies {dict(statuses)}; commands {dict(states)}"

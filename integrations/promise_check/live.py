"""The named campaigns: each flies several fleets at once, and then checks every aircraft's history."""

import gc
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from promise_check.airframe import check_airframe, has_reached_physics
from promise_check.campaign import SUMMARY_FILE_NAME, Plan, fly_fleet, read_exchanges, read_summary
from promise_check.client import Exchange
from promise_check.commands import check_commands
from promise_check.fleet import Layout, check_placement
from promise_check.flight import SURFACES, Flight, Violation, export_events
from promise_check.formats import check_event_formats
from promise_check.frames import check_frames
from promise_check.gaps import GapHistory, check_final_gaps
from promise_check.history import check_applied_values, check_replies, check_settlement, read_commands
from promise_check.physics import PhysicsRequest, read_requests
from promise_check.runs import check_product_verdicts, list_product_violations
from promise_check.timeline import add_timelines

FLEET_COUNT = 3
REDUNDANT = Layout(aircraft_count=8, lane_count=3, gateway_count=3, onboard_host_count=6, has_airframe_host=True)
ONE_GATEWAY = replace(REDUNDANT, gateway_count=1, onboard_host_count=5, has_airframe_host=False)
FULL_PLAN = Plan(REDUNDANT, min_fault_count=500, min_id_count=16_700, commands_per_s=64)
RESTART_PLAN = replace(FULL_PLAN, min_fault_count=200, min_id_count=10_000, fault_mode="restarts")
PLANS = {
    "redundant": FULL_PLAN,
    "one-gateway": replace(FULL_PLAN, layout=ONE_GATEWAY),
    "one-lane": replace(FULL_PLAN, layout=replace(ONE_GATEWAY, gateway_count=3, lane_count=1)),
    "one-machine": replace(FULL_PLAN, layout=Layout(aircraft_count=8, lane_count=1)),
    "overlapping": replace(FULL_PLAN, fault_mode="overlapping"),
    "overlapping-single": replace(
        FULL_PLAN, layout=replace(REDUNDANT, gateway_count=1, lane_count=1), fault_mode="overlapping"
    ),
    "restarts": RESTART_PLAN,
    "restarts-one-gateway": replace(RESTART_PLAN, layout=replace(REDUNDANT, gateway_count=1)),
    "restarts-one-machine": replace(RESTART_PLAN, layout=Layout(aircraft_count=8, lane_count=3)),
}


def shorten_plan(plan: Plan) -> Plan:
    return Plan(replace(plan.layout, aircraft_count=2), 16, 300, 20, plan.fault_mode)


def run_campaign(binary: str, directory: Path, plan: Plan, seed: int, indexes: Sequence[int]) -> None:
    """A fleet's load and faults depend on `seed` and its index, and not on which other fleets fly."""
    with ProcessPoolExecutor(len(indexes)) as pool:
        flights = [pool.submit(fly_fleet, binary, directory / f"fleet-{n}", plan, f"{seed} {n}") for n in indexes]
        for flight in flights:
            flight.result()


def check_flight(
    flight: Flight, exchanges: list[Exchange], requests: list[PhysicsRequest], gaps: GapHistory
) -> Iterator[Violation]:
    yield from check_airframe(flight, requests)
    yield from check_event_formats(flight)
    yield from check_frames(flight)
    yield from check_replies(flight, exchanges, gaps)
    yield from check_applied_values(flight, exchanges)
    commands = read_commands(flight, exchanges)
    yield from check_commands(flight, commands)
    yield from check_settlement(flight, commands, gaps)
    yield from check_final_gaps(flight, gaps)


def check_aircraft(
    binary: str, directory: Path, aircraft: int, known_violations: list[Violation]
) -> tuple[list[Violation], Counter[str]]:
    """Also returns `known_violations`, with their timelines."""
    summary, exchanges = read_summary(directory), read_exchanges(directory, aircraft)
    events, requests = export_events(binary, directory, aircraft), read_requests(directory, aircraft)
    flight = Flight(
        aircraft,
        events,
        summary.faults,
        summary.layout.gateway_count,
        has_reached_physics=partial(has_reached_physics, requests),
    )
    is_overlapping, readings = summary.fault_mode == "overlapping", summary.gap_readings
    others = {
        number: GapHistory([reading for reading in readings if reading.aircraft == number], is_overlapping)
        for number in {reading.aircraft for reading in readings} - {aircraft}
    }
    gaps = GapHistory([reading for reading in readings if reading.aircraft == aircraft], is_overlapping, others)
    violations = [*known_violations, *check_flight(flight, exchanges, requests, gaps)]
    violations += check_placement(flight) if summary.layout.onboard_host_count else ()
    violations = add_timelines(flight, exchanges, requests, summary.core_samples, violations)
    states = {exchange.command_id: exchange.reply["state"] for exchange in exchanges if exchange.status == 200}
    effect_count = sum(execution["process"] != SURFACES for execution in flight.executions)
    totals = {"IDs": len(states), "requests": len(exchanges), "effects": effect_count, "outputs": len(flight.outputs)}
    totals |= {"gap rejections": sum(map(Exchange.is_gap_rejection, exchanges)), "gaps": len(gaps.final_actuators)}
    return violations, Counter(totals) + Counter(states.values())


def list_fleet_directories(directory: Path) -> list[Path]:
    return sorted(path.parent for path in directory.glob(f"fleet-*/{SUMMARY_FILE_NAME}"))


def check_campaign(binary: str, directory: Path) -> tuple[list[Violation], Counter[str]]:
    """Returns the violations, and the counts of IDs, their last states, effects and faults."""
    summaries = {path: read_summary(path) for path in list_fleet_directories(directory)}
    jobs, found = [], []
    for path, summary in summaries.items():
        known = [*summary.violations, *check_product_verdicts(binary, path), *list_product_violations(binary, path)]
        jobs += [(path, n, [v for v in known if v.aircraft == n]) for n in range(summary.layout.aircraft_count)]
        found.append((path, [violation for violation in known if violation.aircraft is None]))
    # The events have no reference cycles, and the collector would scan a million of them again and again.
    with ProcessPoolExecutor(min(len(jobs), len(os.sched_getaffinity(0))), initializer=gc.disable) as pool:
        results = list(pool.map(partial(check_aircraft, binary), *zip(*jobs, strict=True)))
    found += [(path, violations) for (path, _, _), (violations, _) in zip(jobs, results, strict=True)]
    counts = sum((counts for _, counts in results), Counter[str]())
    for summary in summaries.values():
        for name, count in summary.fault_counts.items():
            counts.update(dict.fromkeys(["faults", *(f"{word} faults" for word in name.split())], count))
    return [replace(v, detail=f"{path.name}: {v.detail}") for path, violations in found for v in violations], counts

"""The named campaigns: each flies several fleets at once, and then checks every aircraft's history."""

import gc
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

from launcher import Topology
from promise_check.airframe import adopt_effects, check_airframe, has_reached_physics
from promise_check.batches import check_batches
from promise_check.campaign import (
    SUMMARY_FILE_NAME,
    Campaign,
    Plan,
    fly_fleet,
    has_complete_record,
    read_exchanges,
    read_summary,
    read_views,
)
from promise_check.change_campaign import ChangeCampaign
from promise_check.changed_flight import (
    check_retirement,
    check_routes,
    check_safe_states,
    check_superseded_restarts,
    list_rejected_ids,
)
from promise_check.client import Exchange
from promise_check.commands import Command, check_order, check_outcomes, check_recorded_commands
from promise_check.flight import LANES, SURFACES, Flight, Violation, export_events
from promise_check.formats import check_event_formats
from promise_check.frames import check_frames, check_placement
from promise_check.gaps import GapHistory, check_final_gaps, check_prefixes
from promise_check.history import (
    check_applied_values,
    check_cancellations,
    check_issue_order,
    check_replies,
    check_settlement,
    read_commands,
)
from promise_check.machine_faults import RECORD_FAULTS
from promise_check.missions import check_uploads, mark_replaced_routes, read_upload_commands
from promise_check.observers import Views
from promise_check.physics import PhysicsLog, read_physics_log
from promise_check.runs import check_product_verdicts, list_product_violations
from promise_check.setpoints import adopt_reported_setpoints, check_setpoints
from promise_check.statuses import check_statuses, list_readings
from promise_check.timeline import add_timelines
from promise_check.views import check_views

FLEET_COUNT = 3
ONE_MACHINE = Topology(aircraft_count=8, lane_count=3, has_external_physics=True)
REDUNDANT = replace(ONE_MACHINE, onboard_count=6, ground_count=3, replica_count=3, has_airframe_host=True)
UNREPLICATED = replace(REDUNDANT, ground_count=1, replica_count=1)
TEN_MACHINES = replace(REDUNDANT, aircraft_count=5, is_routed=True, disk_size_mib=600)
FIVE_MACHINES = replace(TEN_MACHINES, onboard_count=5, ground_count=0, has_airframe_host=False)
FULL_PLAN = Plan(REDUNDANT, min_fault_count=500, min_id_count=16_700, commands_per_s=64)
RESTART_PLAN = replace(FULL_PLAN, min_fault_count=200, min_id_count=10_000, fault_mode="restarts")
MACHINE_PLAN = Plan(FIVE_MACHINES, min_fault_count=40, min_id_count=2000, commands_per_s=15, fault_mode="machines")
JOURNAL_PLAN = Plan(replace(TEN_MACHINES, is_routed=False), 20, 2000, 15, "journals")
TWO_GATEWAYS = replace(TEN_MACHINES, onboard_count=8, ground_count=6, gateway_count=2, has_mavlink=True)
CHANGE_PLAN = Plan(TWO_GATEWAYS, 50, 0, 15, "changes", added_aircraft_count=2)
PLANS = {
    "redundant": FULL_PLAN,
    "one-gateway": replace(FULL_PLAN, topology=replace(UNREPLICATED, onboard_count=5, has_airframe_host=False)),
    "one-lane": replace(FULL_PLAN, topology=replace(REDUNDANT, onboard_count=5, has_airframe_host=False, lane_count=1)),
    "one-machine": replace(FULL_PLAN, topology=replace(ONE_MACHINE, lane_count=1)),
    "overlapping": replace(FULL_PLAN, fault_mode="overlapping"),
    "overlapping-single": replace(FULL_PLAN, topology=replace(UNREPLICATED, lane_count=1), fault_mode="overlapping"),
    "restarts": RESTART_PLAN,
    "restarts-one-gateway": replace(RESTART_PLAN, topology=UNREPLICATED),
    "restarts-one-machine": replace(RESTART_PLAN, topology=ONE_MACHINE),
    "five-machines": MACHINE_PLAN,
    "ten-machines": replace(MACHINE_PLAN, topology=TEN_MACHINES),
    "machines-overlapping": replace(MACHINE_PLAN, min_fault_count=50, fault_mode="machines-overlapping"),
    "journal-losses": JOURNAL_PLAN,
    "journal-losses-one-gateway": replace(
        JOURNAL_PLAN, topology=replace(JOURNAL_PLAN.topology, ground_count=1, replica_count=1)
    ),
    "changes": CHANGE_PLAN,
    "changes-sealed": replace(CHANGE_PLAN, min_fault_count=25, preloaded_id_count=52_000),
}


def shorten_plan(plan: Plan) -> Plan:
    return Plan(replace(plan.topology, aircraft_count=2), 16, 300, 20, plan.fault_mode, plan.added_aircraft_count)


def run_campaign(binary: str, directory: Path, plan: Plan, seed: int, indexes: Sequence[int]) -> None:
    """A fleet's load and faults depend on `seed` and its index, and not on which other fleets fly."""
    fly = partial(fly_fleet, binary, campaign_type=ChangeCampaign if plan.fault_mode == "changes" else Campaign)
    with ProcessPoolExecutor(len(indexes)) as pool:
        flights = [pool.submit(fly, directory / f"fleet-{n}", plan, f"{seed} {n}") for n in indexes]
        for flight in flights:
            flight.result()


def check_client_history(
    flight: Flight, exchanges: list[Exchange], commands: list[Command], gaps: GapHistory, views: Views
) -> Iterator[Violation]:
    yield from check_replies(flight, exchanges, gaps)
    yield from check_batches(flight, exchanges)
    yield from check_cancellations(flight, exchanges)
    yield from check_issue_order(flight, exchanges)
    yield from check_outcomes(flight, commands)
    yield from check_settlement(flight, commands, gaps)
    yield from check_final_gaps(flight, gaps)
    yield from check_prefixes(flight, gaps)
    yield from check_views(flight, commands, views) if views.final_states else ()


def check_recorded_flight(
    flight: Flight, exchanges: list[Exchange], physics: PhysicsLog, gaps: GapHistory, views: Views
) -> Iterator[Violation]:
    commands = read_commands(flight, exchanges)
    yield from adopt_effects(flight, physics)
    yield from check_client_history(flight, exchanges, commands, gaps, views)
    yield from check_airframe(flight, physics.requests)
    yield from check_event_formats(flight)
    yield from check_frames(flight)
    yield from check_applied_values(flight, exchanges)
    yield from check_recorded_commands(flight, commands)


def check_unrecorded_flight(
    flight: Flight, exchanges: list[Exchange], physics: PhysicsLog, gaps: GapHistory, views: Views
) -> Iterator[Violation]:
    commands = read_commands(flight, exchanges)
    mark_replaced_routes(flight, exchanges, commands, views)
    yield from adopt_effects(flight, physics)
    yield from check_order(flight, commands)
    adopt_reported_setpoints(flight, commands)
    yield from check_order(flight, commands, "frame")
    yield from check_client_history(flight, exchanges, commands, gaps, views)
    yield from check_setpoints(flight, commands, physics.requests, list_readings(flight, views))
    yield from check_statuses(flight, views, physics.requests) if views.final_states else ()


def check_changed_flight(
    flight: Flight, exchanges: list[Exchange], physics: PhysicsLog, gaps: GapHistory, views: Views
) -> Iterator[Violation]:
    flight.lanes, flight.has_bursts = LANES, True
    yield from check_retirement(flight, exchanges)
    rejected_ids = list_rejected_ids(exchanges)
    exchanges = [exchange for exchange in exchanges if exchange.command_id not in rejected_ids]
    yield from check_unrecorded_flight(flight, exchanges, physics, gaps, views)
    yield from check_superseded_restarts(flight, exchanges)
    yield from check_safe_states(flight, physics.requests)
    if views.tables and views.final_states:
        commands = [*read_commands(flight, exchanges), *read_upload_commands(flight, views)]
        yield from check_routes(flight, commands, physics.requests, views)
        yield from check_uploads(flight, views)


def check_aircraft(
    binary: str, directory: Path, aircraft: int, known_violations: list[Violation]
) -> tuple[list[Violation], Counter[str]]:
    """Also returns `known_violations`, with their timelines."""
    summary, exchanges = read_summary(directory), read_exchanges(directory, aircraft)
    is_recorded, physics = has_complete_record(summary.topology), read_physics_log(directory, aircraft)
    flight = Flight(
        aircraft,
        export_events(binary, directory, aircraft) if is_recorded else [],
        summary.faults,
        summary.topology.replica_count * summary.topology.gateway_count,
        has_reached_physics=partial(has_reached_physics, physics.requests),
    )
    is_overlapping, readings = summary.fault_mode.endswith("overlapping"), summary.gap_readings
    others = {
        number: GapHistory([reading for reading in readings if reading.aircraft == number], is_overlapping)
        for number in {reading.aircraft for reading in readings} - {aircraft}
    }
    gaps = GapHistory([reading for reading in readings if reading.aircraft == aircraft], is_overlapping, others)
    check_flight = check_recorded_flight if is_recorded else check_unrecorded_flight
    check_flight = check_changed_flight if summary.fault_mode == "changes" else check_flight
    violations = [*known_violations, *check_flight(flight, exchanges, physics, gaps, read_views(directory))]
    violations += check_placement(flight) if is_recorded and summary.topology.onboard_count else ()
    violations = add_timelines(flight, exchanges, physics.requests, summary.core_samples, violations)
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
        has_disk_faults = any(name.endswith(RECORD_FAULTS) for name in summary.fault_counts)
        known = [*summary.violations, *check_product_verdicts(binary, path, has_disk_faults)]
        known += list_product_violations(binary, path, has_disk_faults)
        jobs += [(path, n, [v for v in known if v.aircraft == n]) for n in range(summary.topology.aircraft_count)]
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

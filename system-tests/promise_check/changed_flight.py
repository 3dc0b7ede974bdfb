"""The promises that only a campaign with live changes can judge."""

import itertools
from collections.abc import Iterator

from promise_check.airframe import SAFE_OUTPUT, encode_output
from promise_check.client import Exchange
from promise_check.commands import Command
from promise_check.flight import FRAME_NS, RECOVERY_NS, SURFACES, Flight, Json, Violation
from promise_check.history import group_by_id
from promise_check.observers import Views
from promise_check.physics import PhysicsRequest
from promise_check.routes import CHECKSUM_MODULUS
from promise_check.setpoints import list_possible_commands, list_possible_values
from promise_check.statuses import list_safe_intervals
from promise_check.views import list_own

# The rest of the output's frame, 5 missed frames, and 2 for the airframe's step and request.
MAX_OUTPUT_AGE_NS = 8 * FRAME_NS


def list_rejected_ids(history: list[Exchange]) -> set[str]:
    """Returns the IDs that a retired aircraft's gateway has rejected."""
    return {exchange.command_id for exchange in history if exchange.is_retirement_rejection()}


def check_retirement(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """A retirement rejects every new ID, and no other. The history's clauses show that a rejected ID has no trace."""
    retirement = next((fault for fault in flight.faults if fault.kind == "retirement"), None)
    for exchanges in group_by_id(flight, history).values():
        rejection = next(filter(Exchange.is_retirement_rejection, exchanges), None)
        acceptance = next((exchange for exchange in exchanges if exchange.status == 200), None)
        if rejection and (acceptance or not retirement or rejection.end_ns < retirement.start_ns):
            yield flight.report_violation("api.retirement", f"{rejection} contradicts {acceptance or retirement}")
        if acceptance and retirement and exchanges[0].start_ns > retirement.end_ns:
            yield flight.report_violation("api.retirement", f"a retired aircraft has accepted {acceptance}")


def check_routes(
    flight: Flight, commands: list[Command], requests: list[PhysicsRequest], views: Views
) -> Iterator[Violation]:
    """The law and the API have all rows of the last acknowledged route, or of a later one that executed."""
    routes = [command for command in list_possible_commands(commands) if command.action == "set-route"]

    def check_checksum(clause: str, checksum: int, start_ns: int, end_ns: int) -> Iterator[Violation]:
        if checksum not in (expected := list_possible_values(routes, "set-route", start_ns, end_ns)):
            yield flight.report_violation(clause, f"at {end_ns}, the route's checksum is {checksum}, not in {expected}")

    outputs = [request for request in requests if encode_output(request.controls) != encode_output(SAFE_OUTPUT)]
    for checksum, group in itertools.groupby(outputs, lambda request: round(request.controls[0] * CHECKSUM_MODULUS)):
        run = list(group)
        for request in (run[0], run[-1]):
            yield from check_checksum("P2.route", checksum, request.time_ns - MAX_OUTPUT_AGE_NS, request.time_ns)
    for table in list_own(flight, views.tables):
        yield from check_checksum("api.table", table["checksum"], table["start_ns"], table["end_ns"])


def check_superseded_restarts(flight: Flight, history: list[Exchange]) -> Iterator[Violation]:
    """No engine restart executes after a fuel cut that was issued later."""
    bodies = {exchange.command_id: exchange.body for exchange in history if exchange.body}
    cut: Json = {"issued_at_ms": 0}
    for body in (bodies.get(effect["id"], {}) for effect in flight.executions):
        if body.get("action") == "cut-fuel-valve" and body.get("issued_at_ms", 0) > cut["issued_at_ms"]:
            cut = body
        elif body.get("action") == "restart-engine" and 0 < body.get("issued_at_ms", 0) < cut["issued_at_ms"]:
            yield flight.report_violation("P3.issue_order", f"{body} executed after {cut}")


def check_safe_states(flight: Flight, requests: list[PhysicsRequest]) -> Iterator[Violation]:
    """Neither a change nor one machine's fault causes the safe state."""
    for start_ns, end_ns in list_safe_intervals(requests):
        if flight.is_liveness_promised(start_ns - MAX_OUTPUT_AGE_NS, start_ns, [SURFACES]):
            detail = f"at {start_ns}, the physics get the safe output for {(end_ns - start_ns) // FRAME_NS + 1} frames"
            yield flight.report_violation("liveness.frames", detail, end_ns - start_ns < RECOVERY_NS)

"""Judges setpoints without a flight record: by the aileron at the physics, the status, and the reported frames."""

import itertools
from collections.abc import Iterator

from promise_check.airframe import SAFE_OUTPUT, encode_output
from promise_check.commands import Command
from promise_check.flight import FRAME_NS, SECOND_NS, SURFACES, Flight, Json, Violation
from promise_check.physics import PhysicsRequest
from promise_check.statuses import get_data_time_ns

INITIAL_SETPOINTS = {"set-altitude": 3000, "set-heading": 90, "set-airspeed": 150, "set-route": 0}
STATUS_FIELDS = {"set-altitude": "altitude_m", "set-heading": "heading_deg", "set-airspeed": "airspeed_m_s"}
# In level flight, the reference law's aileron is linear in these headings, and its noise is far below their interval.
HEADING_INTERVAL_DEG = 0.75
READABLE_HEADINGS = tuple(INITIAL_SETPOINTS["set-heading"] + index * HEADING_INTERVAL_DEG for index in range(-6, 7))
AILERON_PER_DEG = 0.108
AILERON_RATE_LIMIT_PER_FRAME = 0.04
# The aileron's rate limit passes an interval in fewer steps.
MIN_STEADY_REQUEST_COUNT = 8
# A surface that has lost its memory flies the initial setpoints until the gateway has restored them.
MAX_RESTORATION_NS = 5 * SECOND_NS


def list_possible_commands(commands: list[Command]) -> list[Command]:
    """Returns those that may have executed, newest first."""
    possible = [c for c in commands if c.observations and c.observations[-1].state in ("executed", "unknown")]
    return sorted(possible, key=lambda command: -(command.final_order or 0))


def list_possible_values(commands: list[Command], action: str, start_ns: int, end_ns: int) -> list[float]:
    """Returns the last value that was acknowledged before `start_ns`, and those that can follow it until `end_ns`."""
    values: list[float] = []
    for command in commands:
        if command.action == action and command.first_request_ns < end_ns and command.value is not None:
            values.append(command.value)
            if any(o.state == "executed" and o.time_ns < start_ns for o in command.observations):
                return values
    return [*values, INITIAL_SETPOINTS[action]]


def read_heading(request: PhysicsRequest) -> float | None:
    if encode_output(request.controls) == encode_output(SAFE_OUTPUT):
        return None
    interval_count = round(request.controls[1] / AILERON_PER_DEG / HEADING_INTERVAL_DEG)
    return INITIAL_SETPOINTS["set-heading"] + interval_count * HEADING_INTERVAL_DEG


def is_slewing_to(requests: list[PhysicsRequest], headings_deg: list[float]) -> bool:
    """Returns whether the aileron moves, and only at its rate limit towards one of `headings_deg`.

    Quickly alternating headings can keep it near a value between them.
    """
    targets = [(heading - INITIAL_SETPOINTS["set-heading"]) * AILERON_PER_DEG for heading in headings_deg]
    ailerons = (request.controls[1] for request in requests)
    steps = [(start, end - start) for start, end in itertools.pairwise(ailerons) if start != end]
    return bool(steps) and all(
        abs(step) > AILERON_RATE_LIMIT_PER_FRAME - 1e-5 and any((target - start) * step > 0 for target in targets)
        for start, step in steps
    )


def may_have_lost_surface(flight: Flight, time_ns: int) -> bool:
    """The surface's memory has a copy on each lane's machine, so its loss takes a lost disk and a second fault."""
    start_ns = time_ns - MAX_RESTORATION_NS
    faults = flight.list_faults(start_ns, time_ns)
    return len({fault.start_ns for fault in faults}) > 1 and "airframe" in flight.list_lost_disks(start_ns, time_ns)


def check_setpoints(
    flight: Flight, commands: list[Command], requests: list[PhysicsRequest], readings: list[Json]
) -> Iterator[Violation]:
    possible = list_possible_commands(commands)

    def check_value(clause: str, action: str, value: float, start_ns: int, end_ns: int) -> Iterator[Violation]:
        values = list_possible_values(possible, action, start_ns, end_ns)
        tolerance = HEADING_INTERVAL_DEG / 2 if clause == "P2.setpoint" else 0.001
        if all(abs(value - other) > tolerance for other in values) and not may_have_lost_surface(flight, end_ns):
            yield flight.report_violation(clause, f"at {end_ns}, {action} is {value}, expected one of {values}")

    for heading, group in itertools.groupby(requests, read_heading):
        run = list(group)
        for index in range(0, len(run) - MIN_STEADY_REQUEST_COUNT + 1, MIN_STEADY_REQUEST_COUNT):
            window = run[index : index + MIN_STEADY_REQUEST_COUNT]
            start_ns, end_ns = window[0].time_ns - 3 * FRAME_NS, window[-1].time_ns
            headings_deg = list_possible_values(possible, "set-heading", start_ns, end_ns)
            if heading is not None and not is_slewing_to(window, headings_deg):
                yield from check_value("P2.setpoint", "set-heading", heading, start_ns, end_ns)
    for reading in (reading for reading in readings if reading["status"]["setpoints"]):
        for action, name in STATUS_FIELDS.items():
            value = reading["status"]["setpoints"][name]
            yield from check_value("api.status", action, value, get_data_time_ns(reading), reading["end_ns"])


def adopt_reported_setpoints(flight: Flight, commands: list[Command]) -> None:
    """Adds an execution for each acknowledged setpoint, at the earliest time that the nearest effect allows."""
    effects, executions = flight.executions, []
    for command in (command for command in commands if command.value is not None):
        acknowledgement = next((o for o in command.observations if o.state == "executed"), None)
        if acknowledgement and (frame := acknowledgement.executed_frame):
            # An aircraft that is retired soon after its addition may have no effect.
            effect = min(effects, key=lambda effect: abs(effect["frame"] - frame), default=None)
            time_ns = effect["time_ns"] + (frame - effect["frame"] - 2) * FRAME_NS if effect else 0
            time_ns = min(max(time_ns, command.first_request_ns), acknowledgement.time_ns)
            executions.append(
                {"id": command.id, "process": SURFACES, "frame": frame, "time_ns": time_ns, "is_estimate": True}
            )
    flight.set_executions(effects + executions)

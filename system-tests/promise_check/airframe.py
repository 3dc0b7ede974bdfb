"""Judges what external physics received, and makes its effects the executions that the other clauses judge."""

import bisect
import itertools
import struct
from collections.abc import Iterable, Iterator

from promise_check.commands import WINDOW_FRAME_COUNT
from promise_check.flight import (
    FRAME_NS,
    SURFACES,
    Flight,
    Json,
    Violation,
    get_time_ns,
)
from promise_check.frames import CLOCK_ERROR_NS, get_offset_ns, is_in_cold_start
from promise_check.physics import PhysicsLog, PhysicsRequest

SAFE_OUTPUT = (0.0, 0.0, 0.35)
# The rest of the output's frame, 5 missed frames, and 2 for the airframe's step and request.
SAFE_OUTPUT_DELAY_NS = 8 * FRAME_NS
MAX_STALL_REQUEST_COUNT = 25


def encode_output(values: Iterable[float]) -> bytes:
    """Rounds to the law's 32-bit floats, whose decimal forms can differ between the export and a request."""
    return struct.pack("3f", *values)


def has_reached_physics(requests: list[PhysicsRequest], output: Json) -> bool:
    bounds_ns = output["arrival_ns"], output["arrival_ns"] + SAFE_OUTPUT_DELAY_NS
    first, last = (bisect.bisect(requests, ns, key=lambda request: request.time_ns) for ns in bounds_ns)
    return any(encode_output(request.controls) == encode_output(output["output"]) for request in requests[first:last])


def check_controls(flight: Flight, requests: list[PhysicsRequest]) -> Iterator[Violation]:
    """The physics see a subsequence of the outputs, none of them late, and a reset after each safe output."""
    outputs = [encode_output(event["output"]) for event in flight.outputs]
    index, safe_ns = 0, None
    for request in requests:
        if (controls := encode_output(request.controls)) == encode_output(SAFE_OUTPUT):
            safe_ns = safe_ns or request.time_ns
            continue
        # Saturated outputs are equal, so `index` is the earliest candidate and `newest` the latest.
        candidates = range(index, bisect.bisect(flight.outputs, request.time_ns, key=get_time_ns))
        newest = next((flight.outputs[n] for n in reversed(candidates) if outputs[n] == controls), None)
        if newest is None:
            yield flight.report_violation("P1.controls", f"no output since {flight.output_frames[index]}: {request}")
            continue
        age_ns = request.time_ns + get_offset_ns(newest) - newest["frame"] * FRAME_NS
        if age_ns > SAFE_OUTPUT_DELAY_NS + CLOCK_ERROR_NS:
            yield flight.report_violation("P4.physics", f"{request} has an output that is {age_ns} ns old: {newest}")
        if safe_ns and index and not has_reset(flight, flight.outputs[index], newest):
            yield flight.report_violation("P5.reset", f"no reset ended the safe output of {safe_ns}: {request}")
        index, safe_ns = outputs.index(controls, index), None


def has_reset(flight: Flight, earlier: Json, later: Json) -> bool:
    ancestry = flight.iterate_ancestry(later["digest"])
    records = itertools.takewhile(lambda record: record["frame"] > earlier["frame"], ancestry)
    return any(record["inputs"]["reset"] for record in records)


def check_safe_output(flight: Flight, requests: list[PhysicsRequest]) -> Iterator[Violation]:
    """The safe output is due without outputs, and only then."""

    def is_wrong(request: PhysicsRequest) -> bool:
        start_ns, end_ns = request.time_ns - SAFE_OUTPUT_DELAY_NS, request.time_ns
        first, last = (bisect.bisect(flight.outputs, ns, key=get_time_ns) for ns in (start_ns, end_ns))
        is_safe = encode_output(request.controls) == encode_output(SAFE_OUTPUT)
        return last - first >= SAFE_OUTPUT_DELAY_NS // FRAME_NS if is_safe else first == last

    for wrong in (list(group) for key, group in itertools.groupby(requests, is_wrong) if key):
        detail = f"the controls of {len(wrong)} requests contradict the outputs, from {wrong[0]}"
        yield flight.report_violation("P5.safe_output", detail, len(wrong) < MAX_STALL_REQUEST_COUNT)


def adopt_effects(flight: Flight, physics: PhysicsLog) -> Iterator[Violation]:
    """Replaces the recorded discrete executions by the physical effects."""
    flight.set_executions([event for event in flight.executions if event["process"] == SURFACES] + physics.effects)
    for time_ns in physics.model_start_times_ns[1:]:
        yield flight.report_violation("P2.effect", f"at {time_ns}, another `session` replaced the model")


def list_time_references(flight: Flight, effect: Json) -> list[Json]:
    """Returns the outputs on both sides of `effect`.

    In a cold start the channels can bind a command in a frame time that no output has, so their clocks count instead.
    """
    clocks = []
    if is_in_cold_start(flight, effect["time_ns"]):
        for bound in (
            event for event in flight.by_id["bound", effect["id"]] if event["frame"] == effect["bound_frame"]
        ):
            own_clocks = [clock for clock in flight.by_name["clock"] if clock["process"] == bound["process"]]
            clocks += [clock for clock in own_clocks if clock["time_ns"] <= bound["time_ns"]][-1:]
    count = bisect.bisect(flight.outputs, effect["time_ns"], key=get_time_ns)
    return clocks or flight.outputs[max(count - 1, 0) : count + 1]


def check_effect_times(flight: Flight) -> Iterator[Violation]:
    for effect in (execution for execution in flight.executions if execution["process"] != SURFACES):
        offset_ns = min(map(get_offset_ns, list_time_references(flight, effect)))
        late_ns = effect["time_ns"] + offset_ns - (effect["bound_frame"] + WINDOW_FRAME_COUNT + 1) * FRAME_NS
        if late_ns > CLOCK_ERROR_NS:
            yield flight.report_violation("P4.physics", f"an effect came {late_ns} ns after its window: {effect}")


def check_airframe(flight: Flight, requests: list[PhysicsRequest]) -> list[Violation]:
    if not requests or not flight.outputs:
        return [flight.report_violation("P1.controls", "the physics got no output")]
    return [*check_effect_times(flight), *check_controls(flight, requests), *check_safe_output(flight, requests)]

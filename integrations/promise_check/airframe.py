"""Judges what external physics received, and makes its effects the executions that the other clauses judge."""

import bisect
import itertools
import struct
from collections.abc import Iterable, Iterator
from dataclasses import replace

from promise_check.commands import WINDOW_FRAME_COUNT
from promise_check.flight import (
    ACTUATOR_OF_ACTION,
    AIRFRAME,
    FRAME_NS,
    SECOND_NS,
    SURFACES,
    Flight,
    Json,
    Violation,
    get_time_ns,
)
from promise_check.frames import CLOCK_ERROR_NS, get_offset_ns, is_in_cold_start
from promise_check.physics import PhysicsRequest

SAFE_OUTPUT = (0.0, 0.0, 0.35)
# The rest of the output's frame, 5 missed frames, and 2 for the airframe's step and request.
SAFE_OUTPUT_DELAY_NS = 8 * FRAME_NS
MAX_STALL_REQUEST_COUNT = 25
# How long the signals of one fault can take.
KILL_DELAY_NS = 5 * FRAME_NS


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


def identify_action(before: PhysicsRequest, after: PhysicsRequest) -> str | None:
    """Returns the action whose one effect explains the change, if there is one."""
    if after.session != before.session or after.effect_count != before.effect_count + 1:
        return None
    if after.release_count == before.release_count:
        return "cut-fuel-valve" if after.is_fuel_cut else "restart-engine"
    is_release = (after.release_count, after.is_fuel_cut) == (before.release_count + 1, before.is_fuel_cut)
    return "release-cargo" if is_release else None


def list_inherited_executions(flight: Flight) -> list[Json]:
    """Returns the executions that only a restarted airframe recorded, each at the time of its first delivery."""
    executions = {}
    for event in flight.by_name["effect_inherited"]:
        frames = {name: event[name] for name in ("frame", "bound_frame")}
        for command_id in {
            signed["id"] for signed in flight.by_name["signed"] if signed["sequence"] == event["sequence"]
        }:
            sends = [sent for sent in flight.by_id["sent", command_id] if sent["frame"] == event["bound_frame"]]
            if sends and all(
                own["bound_frame"] != event["bound_frame"] for own in flight.by_id["executed", command_id]
            ):
                executions[command_id, event["bound_frame"]] = sends[0] | frames
    return list(executions.values())


def has_deadline(flight: Flight, sent: Json, deadline_s: float | None) -> bool:
    """Returns whether the delivery `sent` can give its effect `deadline_s`: the end of its window, or its expiry."""
    expiries = [event["expiry"] for event in flight.by_id["signed", sent["id"]] if event["expiry"] >= sent["frame"]]
    last_frames = {min(expiry, sent["frame"] + WINDOW_FRAME_COUNT) for expiry in expiries}
    return deadline_s is not None and any(
        abs(flight.get_frame_start_ns(frame + 1) - deadline_s * SECOND_NS) < FRAME_NS / 2 for frame in last_frames
    )


def find_witness(flight: Flight, recorded: list[Json], previous_ns: int, request: PhysicsRequest) -> Json | None:
    """Returns the latest recorded execution. `previous_ns` is the time of the previous effect.

    On one host, a kill can destroy both an effect's event and the only memory of it. The effect's deadline then
    identifies its delivery, unless deliveries of two commands have that deadline.
    """
    time_ns = request.time_ns
    count = bisect.bisect(recorded, time_ns, key=get_time_ns)
    witness = recorded[count - 1] if count else None
    is_disk_lost = AIRFRAME in flight.list_lost_disks(time_ns - KILL_DELAY_NS, time_ns + KILL_DELAY_NS)
    if (witness and witness["time_ns"] > previous_ns) or not is_disk_lost or not flight.is_on_one_host():
        return witness
    sends = [sent for sent in flight.by_name["sent"] if "id" in sent and sent["time_ns"] < time_ns]
    sends = [sent for sent in sends if has_deadline(flight, sent, request.effect_deadline_s)]
    if len({sent["id"] for sent in sends}) != 1:
        return witness
    sent = sends[-1]
    frame = (time_ns - flight.get_frame_start_ns(sent["frame"])) // FRAME_NS + sent["frame"]
    return {"id": sent["id"], "bound_frame": sent["frame"], "frame": max(frame, sent["frame"])}


def adopt_effects(flight: Flight, requests: list[PhysicsRequest]) -> list[Violation]:
    """Replaces the recorded discrete executions by the physical effects, with their times and actions.

    A request names no ID, so the latest recorded execution lends its own. A false one can't hide a wrong result: the
    effect must still lie between that ID's submission and its acknowledgement, once, in order and before its expiry.
    """
    recorded = [event for event in flight.executions if event["process"] != SURFACES]
    recorded = sorted(recorded + list_inherited_executions(flight), key=get_time_ns)
    executions = [event for event in flight.executions if event["process"] == SURFACES]
    violations, previous_ns = [], 0
    initial = replace(requests[0], effect_count=0, release_count=0, is_fuel_cut=False)
    for before, after in itertools.pairwise([initial, *requests]):
        if before.get_effect_state() == after.get_effect_state():
            continue
        # On one host the simulated world has no replica, so it goes back or starts anew with the airframe's disk.
        if flight.is_on_one_host() and AIRFRAME in flight.list_lost_disks(before.time_ns, after.time_ns):
            if after.effect_count <= before.effect_count:
                continue
            if after.session != before.session:
                before = replace(before, session=after.session, release_count=0, is_fuel_cut=False)
        witness, previous_ns = find_witness(flight, recorded, previous_ns, after), after.time_ns
        if (action := identify_action(before, after)) and witness:
            executions.append(witness | {"time_ns": after.time_ns, "process": ACTUATOR_OF_ACTION[action]})
        else:
            violations.append(flight.report_violation("P2.effect", f"no execution changes {before} to {after}"))
    flight.set_executions(executions)
    return violations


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
    violations = [*adopt_effects(flight, requests), *check_effect_times(flight)]
    return [*violations, *check_controls(flight, requests), *check_safe_output(flight, requests)]

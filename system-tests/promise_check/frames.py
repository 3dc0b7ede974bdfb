"""The promises about frames, judged from one aircraft's exported events: P1, P4, P5 and F1."""

import bisect
import itertools
import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from promise_check.flight import (
    AIRFRAME,
    CHANNELS,
    CONTROLLERS,
    END_OF_TIME_NS,
    FRAME_NS,
    LANES,
    MILLISECOND_NS,
    RECOVERY_NS,
    SECOND_NS,
    SENSORS,
    SURFACES,
    Flight,
    Json,
    Violation,
    get_time_ns,
)

SAFE_STATE_MISS_COUNT = 5
REJOIN_FRAME_COUNT = 50
# A controller's evidence against a channel expires after 40 frames.
READMISSION_FRAME_COUNT = 50
# The protocol corrects smaller clock errors gradually, and jumps above this one.
CLOCK_ERROR_NS = 4 * MILLISECOND_NS


def list_matching_votes(flight: Flight, applied: Json) -> list[Json]:
    votes = flight.by_frame["vote", applied["frame"]]
    return [vote for vote in votes if all(vote[field] == applied[field] for field in ("digest", "parent", "output"))]


def check_majority(flight: Flight) -> Iterator[Violation]:
    for applied in flight.by_name["applied"]:
        frame = applied["frame"]
        votes = [vote for vote in list_matching_votes(flight, applied) if vote["time_ns"] <= applied["time_ns"]]
        if len(voters := {vote["process"] for vote in votes}) < 2:
            yield flight.report_violation("P1.majority", f"frame {frame} was applied with votes from {voters}")
            continue
        inputs = votes[0]["inputs"]
        if any(vote["inputs"] != inputs for vote in votes):
            yield flight.report_violation("P1.majority", f"the votes for frame {frame} have different inputs")
        for sensor, values in zip(SENSORS, inputs["samples"], strict=True):
            samples = flight.by_frame["sample", frame]
            if values is not None and not any(s["process"] == sensor and s["values"] == values for s in samples):
                yield flight.report_violation("P1.inputs", f"{sensor} did not send {values} in frame {frame}")
        if command := inputs["command"]:
            submitted = [(event["action"], event["value"]) for event in flight.by_id["submitted", command["id"]]]
            if submitted and (command["action"], command["value"]) not in submitted:
                yield flight.report_violation("P1.inputs", f"frame {frame} has {command}, submitted as {submitted}")
            if not flight.by_id["signed", command["id"]]:
                yield flight.report_violation("P1.inputs", f"frame {frame} has {command}, which was never signed")


def count_later_epochs(flight: Flight, vote: Json) -> int:
    """Returns how many epochs began before `vote`, and after the last output among its ancestors."""
    ancestors = flight.iterate_ancestry(vote["parent"])
    moves = (m for r in ancestors for m in flight.by_frame["surface_moved", r["frame"]] if m["digest"] == r["digest"])
    start_ns = next(map(get_time_ns, moves), 0)
    return sum(start_ns < epoch["time_ns"] < vote["time_ns"] for epoch in flight.by_name["epoch_began"])


def count_possible_versions(flight: Flight, vote: Json) -> int:
    """A digest also covers a reset's epoch and the signed version of a setpoint.

    Returns how many values they can have had. Only an unexpired version can be bound.
    """
    epoch_count = count_later_epochs(flight, vote) if vote["inputs"]["reset"] else 1
    signatures = flight.by_id["signed", command["id"]] if (command := vote["inputs"]["command"]) else []
    frame_end_ns = flight.get_frame_start_ns(vote["frame"] + 1)
    version_count = sum(e["time_ns"] < frame_end_ns and e["expiry"] >= vote["frame"] for e in signatures)
    return max(version_count, 1) * max(epoch_count, 1)


def check_lockstep(flight: Flight) -> Iterator[Violation]:
    """Identical inputs on one parent give identical records, so a healthy voter shows what the law computes."""
    for applied in flight.outputs:
        groups: dict[tuple[str, str], list[Json]] = defaultdict(list)
        for vote in flight.by_frame["vote", applied["frame"]]:
            (group := groups[vote["parent"], json.dumps(vote["inputs"])]).append(vote)
            digest_count = len({other["digest"] for other in group})
            version_count = len({other["version"] for other in group})
            has_other_digest = digest_count > version_count or (
                vote["digest"] != group[0]["digest"] and digest_count > count_possible_versions(flight, vote)
            )
            is_different = has_other_digest or vote["output"] != group[0]["output"]
            if is_different and not any(flight.has_fault(name, "byzantine", vote["time_ns"]) for name in CHANNELS):
                yield flight.report_violation("P1.lockstep", f"healthy channels diverge in frame {vote['frame']}")


def check_moves(flight: Flight) -> Iterator[Violation]:
    accepted = {(output["frame"], output["digest"]) for output in flight.majority_outputs}
    for move in flight.by_name["surface_moved"]:
        if (move["frame"], move["digest"]) not in accepted:
            yield flight.report_violation("P1.lanes", f"no majority of the lanes gave the surface {move}")


def find_restart(flight: Flight, earlier: Json, later: Json) -> Json | None:
    """Returns the last epoch between two outputs that names what the surface remembers after a start of its process."""
    starts = [event for event in flight.by_name["started"] if event["process"] == AIRFRAME]
    start_ns = max((start["time_ns"] for start in starts if start["time_ns"] < later["time_ns"]), default=0)
    epochs = [event for event in flight.by_name["epoch_began"] if start_ns <= event["time_ns"] < later["time_ns"]]
    return epochs[-1] if epochs and earlier["time_ns"] < epochs[0]["time_ns"] else None


def check_restart(flight: Flight, earlier: Json, restart: Json) -> Iterator[Violation]:
    """Only a lost disk lets the surface forget a setpoint. A kill can come between storing a move and recording it."""
    is_blank = not int(restart["digest"], 16)
    ancestors = list(flight.iterate_ancestry(earlier["digest"]))
    forgotten = [record for record in ancestors if record["frame"] > restart["frame"]]
    descent = itertools.chain(ancestors, flight.iterate_ancestry(restart["digest"]))
    shared = earlier if restart["frame"] > earlier["frame"] else restart
    if not is_blank and sum(record["digest"] == shared["digest"] for record in descent) < 2:
        yield flight.report_violation("P1.history", f"the surface remembers a record outside its history: {restart}")
    has_lost_disk = AIRFRAME in flight.list_lost_disks(earlier["time_ns"], restart["time_ns"] + RECOVERY_NS)
    if any(record["inputs"]["command"] for record in forgotten) and not has_lost_disk:
        yield flight.report_violation("P1.history", f"the surface forgot a setpoint with its disk intact: {restart}")


def check_history(flight: Flight) -> Iterator[Violation]:
    for earlier, later in itertools.pairwise(flight.outputs):
        frame, records, restart = later["frame"], [], find_restart(flight, earlier, later)
        if restart:
            yield from check_restart(flight, earlier, restart)
        base = restart or earlier
        for record in flight.iterate_ancestry(later["digest"]):
            if record["frame"] <= base["frame"]:
                break
            records.append(record)
        if records and records[-1]["parent"] != base["digest"]:
            yield flight.report_violation("P1.history", f"frame {frame} does not descend from {base['frame']}")
        if records and records[-1]["parent"] not in flight.records and int(records[-1]["parent"], 16):
            yield flight.report_violation("P1.history", f"frame {frame} descends from a record without a majority")
        miss_count = frame - earlier["frame"] - 1
        # A cold start can continue with the next frame number, however long the surface had no output.
        if has_adopted_wall_clock(flight, earlier["time_ns"], later["time_ns"]):
            miss_count = max(miss_count, (later["time_ns"] - earlier["time_ns"]) // FRAME_NS - 1)
        is_reset = any(record["inputs"]["reset"] for record in records)
        if is_reset and miss_count < SAFE_STATE_MISS_COUNT and not restart:
            yield flight.report_violation("P1.history", f"frame {frame} resets the law after {miss_count} misses")
        if not is_reset and (miss_count >= SAFE_STATE_MISS_COUNT or restart):
            yield flight.report_violation("P5.safe_state", f"frame {frame} is no reset after {miss_count} misses")


def has_safe_output(flight: Flight, start_ns: int, end_ns: int) -> bool:
    """Returns whether the surface was safe at any time in the interval."""
    epochs, moves = flight.by_name["epoch_began"], flight.by_name["surface_moved"]
    epoch_count = bisect.bisect(epochs, end_ns, key=get_time_ns)
    move_count = bisect.bisect(moves, start_ns, key=get_time_ns)
    return epoch_count > 0 and (not move_count or moves[move_count - 1]["epoch"] != epochs[epoch_count - 1]["epoch"])


def check_safe_state_entries(flight: Flight) -> Iterator[Violation]:
    """A lane's boot starts in the safe state. It also follows the surface, whose report can be a frame old."""
    miss_counts: Counter[str] = Counter()
    for event in flight.events:
        name, lane = event["event"], event["label"]
        if name == "started" or (name == "applied" and flight.by_frame["output", event["frame"]]):
            miss_counts[lane] = SAFE_STATE_MISS_COUNT * (name == "started")
        elif name in ("missed", "applied"):
            miss_counts[lane] += 1
        elif name == "safe_state" and event["entered"] and miss_counts[lane] < SAFE_STATE_MISS_COUNT:
            if not has_safe_output(flight, event["time_ns"] - FRAME_NS, event["time_ns"]):
                yield flight.report_violation("P5.safe_state", f"entered after {miss_counts[lane]} misses: {event}")


def check_frame_accounting(flight: Flight) -> Iterator[Violation]:
    """Nobody records the frames of a lane whose whole machine is down."""
    for lane in flight.lanes:
        events = [event for event in flight.by_name["applied"] + flight.by_name["missed"] if event["label"] == lane]
        outages = [event for event in flight.by_name["unrecorded"] if event["label"] == lane]
        outages_ns = [event["time_ns"] for event in outages if event["cause"] == "host_down"]
        for earlier, later in itertools.pairwise(sorted(events, key=lambda event: event["frame"])):
            if later["frame"] == earlier["frame"]:
                yield flight.report_violation("P4.once", f"{lane} applied or missed frame {later['frame']} twice")
            elif later["frame"] > max(earlier["frame"] + 1, flight.output_frames[0]) and not any(
                earlier["time_ns"] <= time_ns <= later["time_ns"] for time_ns in outages_ns
            ):
                detail = f"{lane} neither applied nor missed the frames between {earlier['frame']} and {later['frame']}"
                yield flight.report_violation("P4.once", detail)
    for earlier_frame, later_frame in itertools.pairwise(output["frame"] for output in flight.majority_outputs):
        if later_frame <= earlier_frame:
            yield flight.report_violation("P4.order", f"frame {later_frame} was applied after frame {earlier_frame}")


def has_adopted_wall_clock(flight: Flight, start_ns: int, end_ns: int) -> bool:
    """Returns whether a restart found no running holder of the frame time, on hosts with separate wall clocks.

    One computer may be faulty, so it takes two, or a lane.
    """
    faults = [fault for fault in flight.faults if fault.start_ns < end_ns and start_ns < fault.end_ns]
    stopped = {fault.target for fault in faults if fault.kind in ("kill", "pause")}
    has_holder = len({*CHANNELS, *CONTROLLERS} - stopped) >= 2 or not stopped.issuperset(flight.lanes)
    has_cold_start = not has_holder and any(fault.kind == "kill" for fault in faults)
    return has_cold_start and not flight.is_on_one_host()


def has_clock_fault(flight: Flight, event: Json) -> bool:
    return any(flight.has_fault(name, "clock", event["time_ns"]) for name in (*flight.lanes, event["label"]))


def is_exempt(flight: Flight, event: Json) -> bool:
    return has_clock_fault(flight, event) or flight.has_fault(event["process"], "byzantine", event["time_ns"])


def compute_deadline_ns(flight: Flight, event: Json) -> int:
    """The outputs around a cold start have different frame times. The writer's last `clock` event selects one."""
    index = bisect.bisect_left(flight.output_frames, event["frame"])
    outputs = flight.outputs[max(index - 1, 0) : index + 1]
    if (
        flight.by_frame["output", event["frame"]]
        or len(outputs) < 2
        or not has_adopted_wall_clock(flight, outputs[0]["time_ns"], outputs[1]["time_ns"])
    ):
        return flight.get_frame_start_ns(event["frame"] + 1)
    label = event["label"] if event["event"] == "sent" else flight.lanes[event["lane"]]
    clocks = [e for e in flight.by_name["clock"] if e["label"] == label and e["time_ns"] <= event["time_ns"]]
    own_offset_ns = get_offset_ns(clocks[-1] if clocks else outputs[0])
    offset_ns = min(map(get_offset_ns, outputs), key=lambda offset_ns: abs(offset_ns - own_offset_ns))
    return int((event["frame"] + 1) * FRAME_NS - offset_ns)


def check_deadlines(flight: Flight) -> Iterator[Violation]:
    reference = flight.outputs[0]
    for applied in flight.by_name["applied"]:
        if not 0 <= applied["offset_us"] * 1000 < FRAME_NS:
            yield flight.report_violation("P4.deadline", f"offset_us is outside the frame: {applied}")
    for previous, applied in itertools.pairwise([reference, *flight.outputs]):
        if has_adopted_wall_clock(flight, previous["time_ns"], applied["time_ns"]):
            reference = applied
        elapsed_ns = flight.get_frame_start_ns(applied["frame"]) - flight.get_frame_start_ns(reference["frame"])
        error_ns = elapsed_ns - (applied["frame"] - reference["frame"]) * FRAME_NS
        if abs(error_ns) > FRAME_NS and not has_clock_fault(flight, applied):
            detail = f"frames {reference['frame']} to {applied['frame']} differ from the host's clock by {error_ns} ns"
            yield flight.report_violation("P4.clock", detail)
        if abs(error_ns) > FRAME_NS or elapsed_ns > 10 * SECOND_NS:
            reference = applied
    for sent in flight.by_name["sent"] + flight.by_name["output_accepted"]:
        late_ns = sent["time_ns"] - compute_deadline_ns(flight, sent)
        if "id" not in sent and late_ns > CLOCK_ERROR_NS and not is_exempt(flight, sent):
            yield flight.report_violation("P4.deadline", f"{late_ns} ns after the deadline: {sent}")


def get_frame_time_ns(event: Json) -> int:
    """Returns the frame time that the writer of a `clock` or `applied` event had at the event's `time_ns`."""
    if event["event"] == "clock":
        return int(event["frame_time_ns"])
    return int(event["frame"] * FRAME_NS + event["offset_us"] * 1000)


def get_offset_ns(event: Json) -> int:
    return get_frame_time_ns(event) - get_time_ns(event)


def compute_lead_ns(sample: Json, reference: Json) -> int:
    return int(sample["frame"] * FRAME_NS - get_offset_ns(reference) - sample["time_ns"])


def is_in_cold_start(flight: Flight, time_ns: int) -> bool:
    count = bisect.bisect(flight.outputs, time_ns, key=get_time_ns)
    return count > 0 and has_adopted_wall_clock(flight, flight.outputs[count - 1]["time_ns"], time_ns)


def has_sample(flight: Flight, output: Json, sample: Json) -> bool:
    """A sensor that samples one frame again can have the same values, which then count for its later sample."""
    own_samples = [
        other for other in flight.by_frame["sample", sample["frame"]] if other["process"] == sample["process"]
    ]
    if own_samples[-1] is not sample and own_samples[-1]["values"] == sample["values"]:
        return False
    return any(sample["values"] in vote["inputs"]["samples"] for vote in list_matching_votes(flight, output))


def check_sample_times(flight: Flight) -> Iterator[Violation]:
    """Compares each sample with its frame's output or, without one, with the latest known clock of `surfaces`.

    An older output is no reference after a `clock` event: frame time may move by milliseconds during an outage.
    In a cold start, a sensor may adopt the frame time before the lanes do.
    """
    clocks = [event for event in flight.by_name["clock"] if event["process"] == SURFACES]
    references = sorted(clocks + flight.outputs, key=get_time_ns)
    reference_times_ns = [reference["time_ns"] for reference in references]
    for sample in flight.by_name["sample"]:
        count = bisect.bisect_right(reference_times_ns, sample["time_ns"])
        own_outputs = flight.by_frame["output", sample["frame"]]
        for reference in own_outputs or references[count - 1 : count]:
            early_ns = compute_lead_ns(sample, reference)
            if early_ns > CLOCK_ERROR_NS and not own_outputs and is_in_cold_start(flight, sample["time_ns"]):
                early_ns = min(compute_lead_ns(sample, other) for other in references[count - 1 : count + len(LANES)])
            if early_ns <= CLOCK_ERROR_NS or is_exempt(flight, sample):
                continue
            # A cold start can repeat the frame number of a sample, which must then stay unused.
            is_used = any(has_sample(flight, output, sample) for output in own_outputs)
            times_ns = [event["time_ns"] for event in (sample, reference, *references[count - 1 : count])]
            if is_used or not has_adopted_wall_clock(flight, min(times_ns), max(times_ns)):
                yield flight.report_violation("P4.clock", f"sampled {early_ns} ns before its frame: {sample}")


def check_boots(flight: Flight) -> Iterator[Violation]:
    """A lane skips its boot frame and the next, so its first output is at least a frame after its start."""
    for started in (event for event in flight.by_name["started"] if event["process"] == SURFACES):
        index = bisect.bisect_right(flight.by_name["applied"], started["time_ns"], key=get_time_ns)
        for applied in (e for e in flight.by_name["applied"][index : index + 9] if e["label"] == started["label"]):
            if applied["time_ns"] - started["time_ns"] < FRAME_NS and not has_clock_fault(flight, applied):
                yield flight.report_violation("P4.boot", f"frame {applied['frame']} is within a frame of {started}")


def check_rejoins(flight: Flight) -> Iterator[Violation]:
    """Counts applied frames, since each shows that a majority existed, until the channel's next fault."""
    for started in flight.by_name["started"]:
        channel, start_ns = started["process"], started["time_ns"]
        if channel not in CHANNELS:
            continue
        faults = [fault for fault in flight.faults if fault.target == channel]
        later_faults = [fault for fault in faults if fault.end_ns > start_ns + 5 * FRAME_NS]
        end_ns = min((fault.start_ns for fault in later_faults), default=END_OF_TIME_NS)
        outputs = [event for event in flight.outputs if start_ns < event["time_ns"] < end_ns][:REJOIN_FRAME_COUNT]
        has_rejoined = any(
            vote["process"] == channel for event in outputs for vote in list_matching_votes(flight, event)
        )
        if flight.has_good_links and len(outputs) == REJOIN_FRAME_COUNT and not has_rejoined:
            yield flight.report_violation("P5.rejoin", f"no matching vote in the 50 applied frames after {started}")


def check_exclusions(flight: Flight) -> Iterator[Violation]:
    for event in flight.by_name["excluded"]:
        if not any(flight.has_fault(event[role], "byzantine", event["time_ns"]) for role in ("subject", "process")):
            yield flight.report_violation("F1.exclusion", f"a healthy channel was excluded: {event}")


def check_readmissions(flight: Flight) -> Iterator[Violation]:
    """Counts the controller's `confirmed` frames, since each shows that it ran, while neither process has a fault."""
    confirmation_counts: dict[tuple[str, str], int] = {}
    for event in flight.events:
        name, controller = event["event"], event["process"]
        if name == "excluded":
            confirmation_counts[controller, event["subject"]] = 0
        for pair in [pair for pair in confirmation_counts if pair[0] == controller]:
            if name == "started" or (name == "readmitted" and event["subject"] == pair[1]):
                del confirmation_counts[pair]
            elif name == "confirmed" and "id" not in event:
                time_ns = event["time_ns"]
                has_fault = any(f.target in pair and f.start_ns <= time_ns <= f.end_ns for f in flight.faults)
                confirmation_counts[pair] = 0 if has_fault else confirmation_counts[pair] + 1
                if confirmation_counts[pair] == READMISSION_FRAME_COUNT:
                    yield flight.report_violation("F1.readmission", f"{pair[1]} is still excluded at {event}")


def check_frame_liveness(flight: Flight) -> Iterator[Violation]:
    """A stall of the host can cost a few frames, but a second without an output is the product's failure."""
    end_frame = max(event["frame"] for event in flight.outputs + flight.by_name["missed"]) + 1
    for earlier, later in itertools.pairwise([*flight.output_frames, end_frame]):
        # A cold start can skip an hour of frame numbers, so the time to the next output bounds the missed frames.
        end_ns = min(flight.get_frame_start_ns(later), flight.get_frame_start_ns(later - 1) + FRAME_NS)
        start_times_ns = range(flight.get_frame_start_ns(earlier) + FRAME_NS, end_ns, FRAME_NS)[: later - earlier - 1]
        miss_count = sum(flight.is_liveness_promised(ns, ns + FRAME_NS, [SURFACES]) for ns in start_times_ns)
        if miss_count:
            faults = flight.list_faults(flight.get_frame_start_ns(earlier), flight.get_frame_start_ns(later))
            names = [f"{fault.kind} {fault.target} {fault.mode or ''}".strip() for fault in faults]
            detail = f"{miss_count} frames missed between {earlier} and {later}, with the faults {names}"
            yield flight.report_violation("liveness.frames", detail, depends_on_timing=miss_count < REJOIN_FRAME_COUNT)


def check_placement(flight: Flight) -> Iterator[Violation]:
    """For a fleet on five hosts or more."""
    hosts: dict[str, set[int]] = defaultdict(set)
    for event in flight.by_name["started"]:
        hosts[event["label"]].add(event["host"])
    for group in (CHANNELS + CONTROLLERS, *((flight.lanes, SENSORS) if flight.lanes[1:] else ())):
        group_hosts = [host for name in group for host in hosts[name]]
        if not len(group_hosts) == len(set(group_hosts)) == len(group):
            yield flight.report_violation("hosts.placement", f"{group} are on the hosts {group_hosts}")


def check_frames(flight: Flight) -> Iterator[Violation]:
    if not flight.outputs:
        yield flight.report_violation("liveness.frames", "the record has no applied frame")
        return
    for check in (
        check_majority,
        check_lockstep,
        check_moves,
        check_history,
        check_safe_state_entries,
        check_frame_accounting,
        check_deadlines,
        check_sample_times,
        check_boots,
        check_rejoins,
        check_exclusions,
        check_readmissions,
        check_frame_liveness,
    ):
        yield from check(flight)

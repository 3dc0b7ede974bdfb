"""Gives a violation the faults, events and replies around the command or the time that its detail names."""

import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import replace

from promise_check.client import Exchange
from promise_check.cores import CoreSample
from promise_check.flight import FRAME_NS, SECOND_NS, Flight, Json, Violation
from promise_check.physics import PhysicsRequest

MAX_LINE_COUNT = 70
MAX_REPEAT_COUNT = 2
FAULT_LEAD_NS = 12 * SECOND_NS
EVENT_RADIUS_NS = 12 * FRAME_NS
MAX_EXCERPT_TIME_COUNT = 3
EXCERPT_RADIUS_NS = 8 * FRAME_NS
EXCERPT_CONTEXT_NS = 3 * SECOND_NS
COMMAND_NAME_PATTERN = r"(?:operator\d+|probe)-\d+-\d+"
COMMON_EVENT_FIELDS = ("event", "aircraft", "process", "label", "host", "time_ns", "arrival_ns", "id", "output")
FREQUENT_EVENTS = (
    "sample",
    "vote",
    "sent",
    "confirmed",
    "bound",
    "executed",
    "applied",
    "output_accepted",
    "unrecorded",
    "note",
)
REPLY_FIELDS = ("state", "reason", "bound_frame", "executed_frame", "position", "error")

# A time, a key by which repeats are dropped, and the text.
Line = tuple[int, object, str]


def describe_event(event: Json) -> Line:
    fields = " ".join(f"{key}={str(value)[:24]}" for key, value in event.items() if key not in COMMON_EVENT_FIELDS)
    return event["time_ns"], (event["label"], event["event"]), f"{event['label']} {event['event']} {fields}"


def describe_exchange(exchange: Exchange) -> Line:
    body = {key: value for key, value in (exchange.body or {}).items() if key != "id"}
    reply = {key: str(exchange.reply[key])[:150] for key in REPLY_FIELDS if exchange.reply.get(key) is not None}
    result = f"{exchange.status} {reply}"
    duration_ms = (exchange.end_ns - exchange.start_ns) // 1_000_000
    return exchange.start_ns, result, f"{exchange.method} to {exchange.replica} {body}, in {duration_ms} ms: {result}"


def describe_faults(flight: Flight, start_ns: int, end_ns: int) -> list[Line]:
    targets: dict[tuple[int, str], list[str]] = {}
    for fault in flight.list_faults(start_ns - FAULT_LEAD_NS, end_ns):
        description = f"FAULT {fault.kind} {fault.mode or ''} for {(fault.end_ns - fault.start_ns) / SECOND_NS:.2f} s"
        targets.setdefault((fault.start_ns, description), []).append(fault.target)
    return [(key[0], key, f"{key[1]}: {' '.join(names)}") for key, names in targets.items()]


def drop_repeats(lines: list[Line]) -> list[Line]:
    """Keeps the first lines of each key, and its last."""
    totals, counts, kept = Counter(key for _, key, _ in lines), Counter[object](), []
    for line in sorted(lines, key=lambda line: line[0]):
        counts[line[1]] += 1
        if counts[line[1]] <= MAX_REPEAT_COUNT or counts[line[1]] == totals[line[1]]:
            kept.append(line)
    return kept


def list_command_lines(flight: Flight, exchanges: list[Exchange], name: str) -> list[Line]:
    """A command's faults are those before each line, and not all those of the minutes between its retries."""
    own = [exchange for exchange in exchanges if re.search(rf"{name}(?!\d)", exchange.command_id)]
    events = [event for event in flight.events if own and event.get("id") == own[0].command_id]
    lines = drop_repeats([*map(describe_exchange, own), *map(describe_event, events)])
    losses = flight.list_journal_losses(lines[0][0], lines[-1][0]) if lines else []
    times_ns = [time_ns for time_ns, _, _ in lines[:-1]] + [loss.end_ns for loss in losses[:1]]
    return [*lines, *{line for ns in times_ns for line in describe_faults(flight, ns, ns + 2 * SECOND_NS)}]


def list_time_lines(flight: Flight, time_ns: int) -> list[Line]:
    nearby = [event for event in flight.events if abs(event["time_ns"] - time_ns) < EVENT_RADIUS_NS]
    events = [e for e in nearby if e["event"] not in FREQUENT_EVENTS and "id" not in e]
    return [*drop_repeats(list(map(describe_event, events))), *describe_faults(flight, time_ns, time_ns + SECOND_NS)]


def find_times_ns(flight: Flight, detail: str) -> list[int]:
    """Returns the host's times that `detail` names or else those of its frames."""
    times_ns = [int(text) for text in re.findall(r"(?:time_ns': |time_ns=|start_ns=|^at )(\d+)", detail)]
    frames = re.findall(r"(?:frames?|between|to) (\d{6,})", detail) if flight.outputs else []
    return list(dict.fromkeys(times_ns or (flight.get_frame_start_ns(int(frame)) for frame in frames)))


def format_lines(lines: Iterable[Line], max_count: int | None = None) -> str:
    ordered = sorted(lines, key=lambda line: line[0])[:max_count]
    return "".join(f"{time_ns / SECOND_NS:.4f} {text}\n" for time_ns, _, text in ordered)


def create_timeline(flight: Flight, exchanges: list[Exchange], detail: str) -> str:
    if match := re.search(COMMAND_NAME_PATTERN, detail):
        return format_lines(list_command_lines(flight, exchanges, match[0]), MAX_LINE_COUNT)
    times_ns = find_times_ns(flight, detail)
    return format_lines(list_time_lines(flight, times_ns[-1]), MAX_LINE_COUNT) if times_ns else ""


def create_excerpt(flight: Flight, requests: list[PhysicsRequest], samples: list[CoreSample], detail: str) -> str:
    """Returns every event and request to the physics near the times of `detail`, and the rare events further out."""
    names = "|".join(re.findall(COMMAND_NAME_PATTERN, detail))
    own = [e for e in flight.executions + flight.by_name["signed"] if names and re.search(rf"({names})(?!\d)", e["id"])]
    times_ns = [*find_times_ns(flight, detail), *(event["time_ns"] for event in own)][:MAX_EXCERPT_TIME_COUNT]

    def is_near(time_ns: int, radius_ns: int) -> bool:
        return any(abs(time_ns - center_ns) < radius_ns for center_ns in times_ns)

    lines: list[Line] = []
    for event in (event for event in flight.events if is_near(event["time_ns"], EXCERPT_CONTEXT_NS)):
        is_rare = event["event"] not in (*FREQUENT_EVENTS, "missed", "surface_moved") and "id" not in event
        if is_rare or is_near(event["time_ns"], EXCERPT_RADIUS_NS):
            fields = {key: value for key, value in event.items() if key not in ("values", "inputs", "sensor_flags")}
            fields |= {key: event[key][:8] for key in ("digest", "parent") if event.get(key)}
            fields |= {"reset": event["inputs"]["reset"]} if "inputs" in event else {}
            time_ns, key, text = describe_event(fields)
            lines.append((time_ns, key, f"{text} {event.get('id', '')}".rstrip()))
    lines += [(r.time_ns, None, str(r)) for r in requests if is_near(r.time_ns, EXCERPT_RADIUS_NS)]
    lines += [(s.time_ns, None, f"idle {s.idle_share:.0%}") for s in samples if is_near(s.time_ns, EXCERPT_CONTEXT_NS)]
    return format_lines([*lines, *{line for ns in times_ns for line in describe_faults(flight, ns, ns + SECOND_NS)}])


def add_timelines(
    flight: Flight,
    exchanges: list[Exchange],
    requests: list[PhysicsRequest],
    samples: list[CoreSample],
    violations: list[Violation],
) -> list[Violation]:
    """Only the first violation of each clause gets a timeline and an excerpt."""
    clauses, results = set(), []
    for violation in violations:
        if violation.depends_on_timing or violation.clause in clauses:
            results.append(violation)
            continue
        clauses.add(violation.clause)
        timeline = create_timeline(flight, exchanges, violation.detail)
        excerpt = violation.excerpt + create_excerpt(flight, requests, samples, violation.detail)
        results.append(replace(violation, timeline=timeline, excerpt=excerpt))
    return results

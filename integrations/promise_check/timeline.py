"""Gives a violation the faults, events and replies around the command or the time that its detail names."""

import re
from collections import Counter
from dataclasses import replace

from promise_check.client import Exchange
from promise_check.flight import FRAME_NS, SECOND_NS, Flight, Json, Violation

MAX_LINE_COUNT = 70
MAX_REPEAT_COUNT = 2
FAULT_LEAD_NS = 12 * SECOND_NS
EVENT_RADIUS_NS = 12 * FRAME_NS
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
    own = [exchange for exchange in exchanges if re.match(rf"{name}(?!\d)", exchange.command_id)]
    events = [event for event in flight.events if own and event.get("id") == own[0].command_id]
    lines = drop_repeats([*map(describe_exchange, own), *map(describe_event, events)])
    losses = flight.list_journal_losses(lines[0][0], lines[-1][0]) if lines else []
    times_ns = [time_ns for time_ns, _, _ in lines[:-1]] + [loss.end_ns for loss in losses[:1]]
    return [*lines, *{line for ns in times_ns for line in describe_faults(flight, ns, ns + 2 * SECOND_NS)}]


def list_time_lines(flight: Flight, time_ns: int) -> list[Line]:
    nearby = [event for event in flight.events if abs(event["time_ns"] - time_ns) < EVENT_RADIUS_NS]
    events = [e for e in nearby if e["event"] not in FREQUENT_EVENTS and "id" not in e]
    return [*drop_repeats(list(map(describe_event, events))), *describe_faults(flight, time_ns, time_ns + SECOND_NS)]


def create_timeline(flight: Flight, exchanges: list[Exchange], detail: str) -> str:
    if match := re.search(r"(?:operator\d+|probe)-\d+-\d+", detail):
        lines = list_command_lines(flight, exchanges, match[0])
    elif match := re.search(r"time_ns(?:': |=)(\d+)", detail):
        lines = list_time_lines(flight, int(match[1]))
    elif (match := re.search(r"(?:frames?|between) (\d{6,})", detail)) and flight.outputs:
        lines = list_time_lines(flight, flight.get_frame_start_ns(int(match[1])))
    else:
        return ""
    lines.sort(key=lambda line: line[0])
    return "".join(f"{time_ns / SECOND_NS:.4f} {text}\n" for time_ns, _, text in lines[:MAX_LINE_COUNT])


def add_timelines(flight: Flight, exchanges: list[Exchange], violations: list[Violation]) -> list[Violation]:
    """Only the first violation of each clause gets one."""
    counts, results = Counter[str](), []
    for violation in violations:
        counts[violation.clause] += not violation.depends_on_timing
        is_first = not violation.depends_on_timing and counts[violation.clause] == 1
        timeline = create_timeline(flight, exchanges, violation.detail) if is_first else ""
        results.append(replace(violation, timeline=timeline))
    return results

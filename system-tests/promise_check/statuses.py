"""Checks the status, the alerts and the stored events against the faults and against what the physics received."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator

from promise_check.airframe import SAFE_OUTPUT, encode_output
from promise_check.flight import (
    AIRFRAME,
    END_OF_TIME_NS,
    GATEWAYS,
    SECOND_NS,
    Flight,
    Json,
    Violation,
    get_label,
)
from promise_check.observers import Views
from promise_check.physics import PhysicsRequest
from promise_check.views import list_own

MAX_ALERT_DELAY_NS = 5 * SECOND_NS // 2
# An isolated replica answers 503 after 2 s.
MAX_ISOLATED_REPLY_NS = 3 * SECOND_NS
# A follower's status can be this old.
MAX_STATUS_AGE_NS = SECOND_NS // 2
MIN_REPORTED_SAFE_OUTPUT_NS = 3 * SECOND_NS // 10


def is_safe_output(request: PhysicsRequest) -> bool:
    return encode_output(request.controls) == encode_output(SAFE_OUTPUT)


def list_safe_intervals(requests: list[PhysicsRequest]) -> list[tuple[int, int]]:
    """Returns the first and the last time of each safe output, except the one with which the flight begins."""
    runs = [list(group) for is_safe, group in itertools.groupby(requests, is_safe_output) if is_safe]
    return [(run[0].time_ns, run[-1].time_ns) for run in runs if run[0] is not requests[0]]


def check_alerts(flight: Flight, readings: list[Json], acknowledgements: list[Json]) -> Iterator[Violation]:
    """`readings` are those of one replica."""
    for earlier, later in itertools.pairwise(readings):
        before, after = (reading["status"]["unacknowledged_alert"] for reading in (earlier, later))
        if flight.list_journal_losses(0, later["end_ns"]):
            return
        if before and not after:
            own = [entry for entry in acknowledgements if entry["time_unix_us"] == before["time_unix_us"]]
            # An alert that has replaced it can have an earlier time, that of a safe state which was reported late.
            own += [e for e in acknowledgements if e["status"] != 404 and e["end_ns"] > get_data_time_ns(earlier)]
            if not any(entry["start_ns"] < later["end_ns"] for entry in own):
                yield flight.report_violation("api.alert", f"at {later['end_ns']}, nobody had acknowledged {before}")
        if after:
            own = [entry for entry in acknowledgements if entry["time_unix_us"] == after["time_unix_us"]]
            if any(entry["status"] == 200 and entry["end_ns"] < get_data_time_ns(later) for entry in own):
                yield flight.report_violation("api.alert", f"at {later['end_ns']}, {after} was acknowledged before")


def get_data_time_ns(reading: Json) -> int:
    """Returns the time up to which a status must show every change."""
    return int(reading["start_ns"] - (reading["status"]["data_age_ms"] or 0) * 1_000_000 - MAX_STATUS_AGE_NS)


def check_status(flight: Flight, reading: Json, safe_intervals: list[tuple[int, int]]) -> Iterator[Violation]:
    status, start_ns, end_ns = reading["status"], reading["start_ns"], reading["end_ns"]
    count = bisect.bisect(safe_intervals, (start_ns - MAX_ALERT_DELAY_NS, 0))
    if count and end_ns < safe_intervals[count - 1][1] and status["mode"] == "flying" and status["alert"] != "critical":
        yield flight.report_violation("api.status", f"at {end_ns}, the safe output has no critical alert: {reading}")
    for fault in flight.list_faults(start_ns, end_ns):
        is_isolated = (fault.target, fault.mode) == (GATEWAYS[reading["replica"]], "total")
        # A fault is recorded as ending a little after its packets flow again.
        if is_isolated and fault.start_ns + MAX_ISOLATED_REPLY_NS < start_ns and end_ns < fault.end_ns - SECOND_NS // 2:
            yield flight.report_violation("api.status", f"at {end_ns}, an isolated replica answers: {reading}")


def get_identity(event: Json) -> tuple[object, ...]:
    return event["time_unix_us"], event["kind"], event["process"], event["lane"], event["cause"]


def check_safe_states(flight: Flight, views: Views, safe_intervals: list[tuple[int, int]]) -> Iterator[Violation]:
    """An event is stored about 2 s late, so one from just before the final read is only in the streams."""
    final = views.final_states[0]
    stored = {get_identity(event): event["kind"] for event in list_own(flight, final["events"])}
    items = (item for item in itertools.chain(*views.streams) if item["end_ns"] > final["start_ns"])
    streamed = list_own(flight, [item["data"] for item in items if item["event"] == "event"])
    kinds = Counter(stored.values())
    later_kinds = Counter({get_identity(e): e["kind"] for e in streamed if get_identity(e) not in stored}.values())
    safe_count = sum(
        end_ns - start_ns > MIN_REPORTED_SAFE_OUTPUT_NS and start_ns < final["start_ns"]
        for start_ns, end_ns in safe_intervals
    )
    open_count = kinds["safe_state_entered"] - kinds["safe_state_left"]
    is_paired = 0 <= open_count <= min(1, later_kinds["safe_state_left"])
    if (kinds + later_kinds)["safe_state_entered"] < safe_count or not is_paired:
        detail = f"the physics had {safe_count} safe outputs, the events {kinds}, and later {later_kinds}"
        yield flight.report_violation("api.events", detail)


def check_events(flight: Flight, views: Views, safe_intervals: list[tuple[int, int]]) -> Iterator[Violation]:
    """Compares counts, since an event's time is on a clock that the faults change."""
    events = list_own(flight, views.final_states[0]["events"])
    for identity in (identity for identity, count in Counter(map(get_identity, events)).items() if count > 1):
        yield flight.report_violation("api.events", f"stored twice: {identity}")
    for event in (event for event in events if event["kind"] == "excluded"):
        yield flight.report_violation("F1.exclusion", f"a healthy channel was excluded: {event}")
    if flight.list_journal_losses(0, END_OF_TIME_NS):
        return
    yield from check_safe_states(flight, views, safe_intervals)
    restarts = Counter(get_label(e["process"], e["lane"]) for e in events if e["kind"] == "restarted")
    end_ns = min((fault.start_ns for fault in flight.faults if fault.kind == "retirement"), default=END_OF_TIME_NS)
    faults = (fault for fault in flight.faults if fault.kind == "kill" and fault.end_ns < end_ns)
    kills = Counter(fault.target for fault in faults if fault.target not in (*GATEWAYS, AIRFRAME))
    if missing := kills - restarts:
        yield flight.report_violation("api.events", f"restarts without an event: {dict(missing)}")


def list_readings(flight: Flight, views: Views) -> list[Json]:
    return [reading for reading in views.statuses if reading["status"]["number"] == flight.aircraft]


def check_statuses(flight: Flight, views: Views, requests: list[PhysicsRequest]) -> Iterator[Violation]:
    readings, safe_intervals = list_readings(flight, views), list_safe_intervals(requests)
    for reading in readings:
        yield from check_status(flight, reading, safe_intervals)
    for replica in range(len(flight.gateways)):
        own = [reading for reading in readings if reading["replica"] == replica]
        yield from check_alerts(flight, own, list_own(flight, views.acknowledgements))
    yield from check_events(flight, views, safe_intervals)

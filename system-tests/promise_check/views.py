"""Checks the history, its pages and the event stream against the replies about each command."""

import itertools
from collections import Counter
from collections.abc import Iterator

from launcher import FINAL_STATES
from promise_check.commands import Command
from promise_check.flight import END_OF_TIME_NS, SECOND_NS, Flight, Json, Violation
from promise_check.observers import Views


def list_own(flight: Flight, rows: list[Json]) -> list[Json]:
    return [row for row in rows if row["aircraft"] == flight.aircraft]


def check_final_history(flight: Flight, commands: list[Command], views: Views) -> Iterator[Violation]:
    first, *others = views.final_states
    rows = {row["id"]: row for row in list_own(flight, first["commands"])}
    if any(list_own(flight, other["commands"]) != list(rows.values()) for other in views.final_states):
        yield flight.report_violation("api.history", "the replicas end with different or repeated commands")
    for other in others:
        events = {event["event_id"]: event for event in other["events"]}
        if missing := [event for event in list_own(flight, first["events"]) if events.get(event["event_id"]) != event]:
            yield flight.report_violation("api.history", f"a replica lacks the event {missing[0]}")
    for command in commands:
        row = rows.pop(command.id, {})
        state = None if command.is_locked_out else command.observations[-1].state
        if state and (not row or (state in FINAL_STATES and row["state"] != state)):
            yield flight.report_violation("api.history", f"{command.id} is {state}, but its row is {row}")
    uploaders = tuple(upload["operator"] for upload in list_own(flight, views.uploads))
    for row in rows.values():
        if not row["restores"] and not (row["operator"] or "").startswith(uploaders):
            yield flight.report_violation("P2.target", f"no client submitted the row {row}")


def may_have_restarted_counts(flight: Flight) -> bool:
    """Returns whether a replica restarted during faults of most of its gateway's replicas."""
    return any(
        flight.is_replica_majority(
            {other.target for other in flight.list_faults(fault.start_ns, fault.end_ns + 2 * SECOND_NS)}
        )
        for fault in flight.faults
        if fault.kind == "kill" and fault.target in flight.gateways
    )


def check_metrics(flight: Flight, views: Views) -> Iterator[Violation]:
    """The history does not say which commands were fetched, which are not counted, or which gateway counted one."""
    if flight.aircraft or flight.list_journal_losses(0, END_OF_TIME_NS) or len(flight.replica_groups) > 1:
        return
    for final in views.final_states:
        start_s = final["metrics"].get("command_counts_start_time_seconds") if may_have_restarted_counts(flight) else 0
        counts = Counter(row["state"] for row in final["commands"] if row["event_id"] > round((start_s or 0) * 1e6))
        expected = {f'commands_total{{state="{name}"}}': counts[name] for name in FINAL_STATES}
        expected |= {} if counts["unknown"] else {"commands_in_flight": 0}
        if not expected.items() <= final["metrics"].items():
            yield flight.report_violation("api.metrics", f"{final['metrics']}, but the history has {counts}")


def was_stored(flight: Flight, command: Command | None, request: Json, state: str | None = None) -> bool:
    """Returns whether a reply showed `command`, in the final `state` if given, from the journal that `request` read."""
    return command is not None and any(
        observation.time_ns < request["start_ns"]
        and (state is None or observation.state == state in FINAL_STATES)
        and not flight.list_journal_losses(observation.time_ns, request["end_ns"])
        for observation in command.observations
    )


def is_match(row: Json, query: Json) -> bool:
    has_fields = all(row[key] == query[key] for key in ("aircraft", "action", "state") if key in query)
    return has_fields and bool(row["id"].startswith(query.get("search", "").lower()))


def check_pages(flight: Flight, commands: dict[str, Command], views: Views) -> Iterator[Violation]:
    final_rows = list_own(flight, views.final_states[0]["commands"])
    for scan in views.scans:
        query, rows = scan["query"], list_own(flight, scan["commands"])
        context = f"at {scan['start_ns']}, the pages of {query}"
        if not all(is_match(row, query) for row in rows):
            yield flight.report_violation("api.pages", f"{context} have a row that does not match")
        if flight.list_journal_losses(scan["start_ns"], scan["end_ns"]):
            continue
        if any(newer["position"] <= older["position"] for newer, older in itertools.pairwise(rows)):
            yield flight.report_violation("api.pages", f"{context} are not newest first: {[r['id'] for r in rows]}")
        if scan.get("has_omitted_gateway") or (not rows and not scan["is_complete"]):
            continue
        shown_ids, min_position = {row["id"] for row in rows}, 0 if scan["is_complete"] else rows[-1]["position"]
        for row in final_rows:
            is_due = row["position"] > min_position and row["id"] not in shown_ids and is_match(row, query)
            # An open command that a later journal has accepted anew had another position at the time.
            state = row["state"] if flight.list_journal_losses(scan["end_ns"], END_OF_TIME_NS) else query.get("state")
            if is_due and was_stored(flight, commands.get(row["id"]), scan, state):
                yield flight.report_violation("api.pages", f"{context} omit {row['id']}")
                break


def check_stream(flight: Flight, commands: dict[str, Command], items: list[Json], final: Json) -> Iterator[Violation]:
    rows: dict[str, Json] = {}
    events: list[Json] = []
    previous: Json | None = None
    # A transfer repeats the aircraft's history, with the event IDs of the other gateway's journal.
    is_transferred = flight.has_transfer(0, END_OF_TIME_NS)
    ignored = {"event_id": None} if is_transferred else {}
    # The start of the latest connection that has named a gateway which it can't reach.
    partial_start_ns = None
    for item in items:
        data = item["data"]
        if item["event"] == "gateway_unreachable":
            partial_start_ns = item["start_ns"]
        elif item["event"] == "ready":
            absent = (
                command
                for command in commands.values()
                if command.id not in rows and item["start_ns"] != partial_start_ns
            )
            if missing := [command.id for command in absent if was_stored(flight, command, item)]:
                yield flight.report_violation("api.stream", f"at {item['end_ns']}, `ready` precedes {missing[:3]}")
        elif data["aircraft"] == flight.aircraft:
            if previous and data["event_id"] <= previous["data"]["event_id"] and not is_transferred:
                if not flight.list_journal_losses(previous["end_ns"], item["end_ns"]):
                    yield flight.report_violation("api.stream", f"{item} follows {previous}")
            previous = item
            if item["event"] == "event":
                events.append(item)
                continue
            earlier_state = (rows.get(data["id"]) or data)["state"]
            if earlier_state in FINAL_STATES and earlier_state != data["state"]:
                if data["state"] in FINAL_STATES or not flight.list_journal_losses(0, item["end_ns"]):
                    yield flight.report_violation("api.stream", f"the state was {earlier_state} before {item}")
            if is_transferred and len(data["stages"]) < len((rows.get(data["id"]) or data)["stages"]):
                yield flight.report_violation("api.stream", f"{item} is older than {rows[data['id']]}")
            rows[data["id"]] = data
    for row in list_own(flight, final["commands"]):
        if row["state"] in FINAL_STATES and rows.get(row["id"], {}) | ignored != row | ignored:
            yield flight.report_violation("api.stream", f"the stream ends with {rows.get(row['id'])}, not {row}")

    def get_key(event: Json) -> object:
        return frozenset((event | ignored).items())

    stored_events = list_own(flight, final["events"])
    streamed_keys, stored_keys = {get_key(item["data"]) for item in events}, set(map(get_key, stored_events))
    for event in stored_events:
        if get_key(event) not in streamed_keys:
            yield flight.report_violation("api.stream", f"the stream lacks {event}")
    for item in events:
        is_kept = item["end_ns"] < final["start_ns"] and not flight.list_journal_losses(item["end_ns"], END_OF_TIME_NS)
        if is_kept and get_key(item["data"]) not in stored_keys:
            yield flight.report_violation("api.durability", f"a streamed event is not stored: {item}")


def check_views(flight: Flight, commands: list[Command], views: Views) -> Iterator[Violation]:
    commands_by_id = {command.id: command for command in commands}
    yield from check_final_history(flight, commands, views)
    yield from check_metrics(flight, views)
    yield from check_pages(flight, commands_by_id, views)
    for items in views.streams:
        yield from check_stream(flight, commands_by_id, items, views.final_states[0])

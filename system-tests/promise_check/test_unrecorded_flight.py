"""Corrupts what the clients and the physics saw of a real flight, to show that each clause can fail."""

import os
from dataclasses import replace
from types import SimpleNamespace

import pytest

from promise_check import live
from promise_check.airframe import SAFE_OUTPUT
from promise_check.campaign import Plan, fly_fleet, read_exchanges, read_summary, read_views
from promise_check.flight import END_OF_TIME_NS, MILLISECOND_NS, SECOND_NS, Fault, Flight
from promise_check.gaps import GapHistory
from promise_check.physics import PhysicsRequest, read_physics_log
from promise_check.setpoints import is_slewing_to
from promise_check.statuses import is_safe_output


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promise-check") / "no-faults"
    plan = Plan(replace(live.FIVE_MACHINES, aircraft_count=1), min_fault_count=0, min_id_count=150, commands_per_s=15)
    fly_fleet(os.environ["GERROW_BINARY"], directory, plan, seed="0")
    return directory


@pytest.fixture
def evidence(directory):
    summary = read_summary(directory)
    return SimpleNamespace(
        exchanges=read_exchanges(directory, 0),
        physics=read_physics_log(directory, 0),
        views=read_views(directory),
        faults=summary.faults,
        readings=summary.gap_readings,
    )


def list_violations(evidence):
    flight, gaps = Flight(0, [], evidence.faults, gateway_count=3), GapHistory(evidence.readings, is_overlapping=False)
    violations = live.check_unrecorded_flight(flight, evidence.exchanges, evidence.physics, gaps, evidence.views)
    return [violation for violation in violations if not violation.depends_on_timing]


def list_violated_clauses(evidence):
    return {violation.clause for violation in list_violations(evidence)}


def has_liveness_violation(evidence, command_id):
    details = (violation.detail for violation in list_violations(evidence) if violation.clause == "liveness.commands")
    return any(detail.startswith(f"{command_id} ended") for detail in details)


def repeat_last_exchange(evidence, reply_fields=None, **fields):
    """Appends a changed copy of the last submission of the first command with an effect."""
    last = [e for e in evidence.exchanges if e.command_id == evidence.physics.effects[0]["id"]][-1]
    times = {"start_ns": last.end_ns + 1, "end_ns": last.end_ns + 2}
    evidence.exchanges.append(replace(last, reply=last.reply | (reply_fields or {}), **times | fields))


def hold_controls(evidence, controls):
    evidence.physics.requests[200:400] = [replace(r, controls=controls) for r in evidence.physics.requests[200:400]]


def repeat_effect(evidence):
    evidence.physics.effects.append(evidence.physics.effects[0])


def drop_effect(evidence):
    del evidence.physics.effects[0]


def swap_effects(evidence):
    first, second = evidence.physics.effects[:2]
    first["time_ns"], second["time_ns"] = second["time_ns"], first["time_ns"]


def report_setpoints_late(evidence):
    for reply in (exchange.reply for exchange in evidence.exchanges):
        if reply.get("value") and reply["executed_frame"]:
            reply["executed_frame"] = reply["bound_frame"] = reply["bound_frame"] + 100


def fly_uncommanded_heading(evidence):
    hold_controls(evidence, [0.1, 0.9, 0.5])


def fly_headings_late(evidence):
    evidence.physics.requests = [replace(r, time_ns=r.time_ns + SECOND_NS) for r in evidence.physics.requests]


def hold_safe_output(evidence):
    hold_controls(evidence, SAFE_OUTPUT)


def drop_safe_states(evidence):
    """A stall of the cores can have caused real ones."""
    for state in evidence.views.final_states:
        state["events"] = [event for event in state["events"] if not event["kind"].startswith("safe_state")]
    for items in evidence.views.streams:
        items[:] = [item for item in items if not item["data"].get("kind", "").startswith("safe_state")]
    evidence.physics.requests = [request for request in evidence.physics.requests if not is_safe_output(request)]


def hide_safe_output(evidence):
    drop_safe_states(evidence)
    hold_safe_output(evidence)


def create_event(kind):
    return {"aircraft": 0, "event_id": 0, "time_unix_us": 0, "kind": kind} | dict.fromkeys(["process", "lane", "cause"])


def leave_safe_state_open(evidence):
    drop_safe_states(evidence)
    evidence.views.final_states[0]["events"].append(create_event("safe_state_entered"))


def reverse_issue_times(evidence):
    for body in (exchange.body for exchange in evidence.exchanges if "issued_at_ms" in (exchange.body or {})):
        body["issued_at_ms"] *= -1


def show_older_version(evidence):
    repeat_last_exchange(evidence, {"event_id": 0})


def drop_stages(evidence):
    repeat_last_exchange(evidence, {"stages": []})


def change_operator(evidence):
    repeat_last_exchange(evidence, {"operator": None})


def limit_retry(evidence):
    repeat_last_exchange(evidence, status=429)


def cancel_after_execution(evidence):
    repeat_last_exchange(evidence, method="DELETE", body=None)


def change_prefix(evidence):
    evidence.readings.append(replace(evidence.readings[-1], id_prefix="another"))


def drop_row_of_one_replica(evidence):
    del evidence.views.final_states[1]["commands"][0]


def drop_row_of_every_replica(evidence):
    for state in evidence.views.final_states:
        del state["commands"][0]


def restart_counts(evidence):
    for state in evidence.views.final_states:
        last_event_id = max(row["event_id"] for row in state["commands"])
        state["metrics"] = dict.fromkeys(state["metrics"], 0)
        state["metrics"]["command_counts_start_time_seconds"] = last_event_id / 1e6 + 1


def reverse_pages(evidence):
    for scan in evidence.views.scans:
        scan["commands"].reverse()


def drop_row_of_pages(evidence):
    for scan in evidence.views.scans:
        del scan["commands"][1:2]


def drop_streamed_command(evidence):
    command_id, items = evidence.physics.effects[0]["id"], evidence.views.streams[0]
    items[:] = [item for item in items if item["data"].get("id") != command_id]


def repeat_streamed_command(evidence):
    items = evidence.views.streams[0]
    items.append([item for item in items if item["event"] == "command"][-1])


def show_initial_setpoints(evidence):
    evidence.views.statuses[-1]["status"]["setpoints"]["airspeed_m_s"] = 150


def drop_alert(evidence):
    evidence.views.acknowledgements.clear()
    for reading in evidence.views.statuses:
        reading["status"]["unacknowledged_alert"] = None
    evidence.views.statuses[0]["status"]["unacknowledged_alert"] = {"time_unix_us": END_OF_TIME_NS}


def keep_acknowledged_alert(evidence):
    evidence.views.statuses[-1]["status"]["unacknowledged_alert"] = {"time_unix_us": 1}
    evidence.views.acknowledgements.append(
        {"aircraft": 0, "time_unix_us": 1, "status": 200, "start_ns": 0, "end_ns": 0}
    )


def answer_in_isolation(evidence):
    evidence.faults.append(Fault(0, "gateway", "partition", "total", 0, END_OF_TIME_NS))


def restart_without_event(evidence):
    evidence.faults.append(Fault(0, "sensor:1", "kill", "keep", 0, 0))


CORRUPTIONS = {
    "P2.once": [repeat_effect],
    "P2.setpoint": [fly_uncommanded_heading, fly_headings_late],
    "P3.window": [drop_effect],
    "P3.order": [swap_effects, report_setpoints_late],
    "P3.issue_order": [reverse_issue_times],
    "api.durability": [show_older_version, drop_stages, change_operator],
    "api.idempotence": [limit_retry],
    "api.cancellation": [cancel_after_execution],
    "api.gap": [change_prefix],
    "api.history": [drop_row_of_one_replica, drop_row_of_every_replica],
    "api.metrics": [drop_row_of_every_replica, restart_counts],
    "api.pages": [reverse_pages, drop_row_of_pages],
    "api.stream": [drop_streamed_command, repeat_streamed_command],
    "api.status": [show_initial_setpoints, hold_safe_output, answer_in_isolation],
    "api.alert": [drop_alert, keep_acknowledged_alert],
    "api.events": [hide_safe_output, leave_safe_state_open, restart_without_event],
}


def test_flight_without_faults_violates_no_clause(evidence):
    assert list_violated_clauses(evidence) == set()


@pytest.mark.parametrize(("clause", "corrupt"), [(key, item) for key, items in CORRUPTIONS.items() for item in items])
def test_corruption_violates_its_clause(evidence, clause, corrupt):
    corrupt(evidence)
    assert clause in list_violated_clauses(evidence)


REPLACED = {"state": "refused", "reason": "a fuel cut or a setpoint that was issued later has replaced it"}
START_UNIX_MS = 1_800_000_000_000


def drop_fuel_cuts(evidence):
    cut_ids = {e.command_id for e in evidence.exchanges if e.body and e.body["action"] == "cut-fuel-valve"}
    evidence.exchanges = [exchange for exchange in evidence.exchanges if exchange.command_id not in cut_ids]


def create_stages(offset_ms):
    return [{"state": "queued", "time_unix_us": (START_UNIX_MS + offset_ms) * 1000}]


def append_submission(evidence, body, interval_ms, position, status=200, **reply_fields):
    """Appends a request. `interval_ms` and `position` are relative to the flight's first 200 and `START_UNIX_MS`."""
    first = next(exchange for exchange in evidence.exchanges if exchange.status == 200)
    start_ns, end_ns = (first.start_ns + offset_ms * MILLISECOND_NS for offset_ms in interval_ms)
    reply = first.reply | {"state": "refused", "reason": None, "bound_frame": None, "executed_frame": None}
    reply |= {"id": body["id"], "action": body["action"], "value": None, "stages": create_stages(interval_ms[1] - 1)}
    reply |= {"position": first.reply["position"] + position} | reply_fields
    fields = {"method": "POST", "command_id": body["id"], "body": body, "start_ns": start_ns, "end_ns": end_ns}
    evidence.exchanges.append(replace(first, status=status, reply=reply if status == 200 else {"error": ""}, **fields))


@pytest.mark.parametrize(
    ("issue_offset_ms", "requests", "position", "is_violation"),
    [
        pytest.param(None, [((500, 520), 200)], 1, False, id="undated"),
        pytest.param(500, [((500, 520), 200)], 1, False, id="unexpired"),
        pytest.param(500, [((500, 900), 200)], 1, False, id="expired-after-arrival"),
        pytest.param(None, [((500, 520), 503), ((2000, 2020), 200)], 1, False, id="stored-despite-503"),
        pytest.param(-60_000, [((500, 520), 200)], 1, True, id="expired-bug-1655"),
        pytest.param(None, [((500, 520), 429), ((2000, 2020), 200)], 1, True, id="rejected"),
        pytest.param(None, [((-500, -480), 200), ((500, 520), 200)], 1, True, id="retry-of-stored-cut"),
        pytest.param(None, [((500, 520), 200)], 3, True, id="accepted-after-restart"),
        pytest.param(None, [((-500, 520), 200)], 1, True, id="sent-before-restart"),
    ],
)
def test_only_a_new_unexpired_cut_excuses_refusing_an_undated_restart(
    evidence, issue_offset_ms, requests, position, is_violation
):
    drop_fuel_cuts(evidence)
    # Another restart's request overlaps, as under load.
    append_submission(evidence, {"id": "other", "action": "restart-engine", "ttl_ms": 150}, (100, 120), 0)
    append_submission(evidence, {"id": "held", "action": "restart-engine", "ttl_ms": 6000}, (0, 1000), 2, **REPLACED)
    cut = {"id": "cut", "action": "cut-fuel-valve", "ttl_ms": 150}
    cut |= {} if issue_offset_ms is None else {"issued_at_ms": START_UNIX_MS + issue_offset_ms}
    for interval_ms, status in requests:
        append_submission(evidence, cut, interval_ms, position, status)
    assert has_liveness_violation(evidence, "held") == is_violation


def test_faulty_replica_can_deliver_an_earlier_cut_while_a_restart_is_held(evidence):
    drop_fuel_cuts(evidence)
    append_submission(evidence, {"id": "held", "action": "restart-engine", "ttl_ms": 6000}, (0, 1000), 2, **REPLACED)
    append_submission(evidence, {"id": "cut", "action": "cut-fuel-valve", "ttl_ms": 1000}, (-500, 520), 1)
    cut = evidence.exchanges[-1]
    evidence.faults.append(Fault(0, "gateway", "pause", None, cut.start_ns, cut.end_ns))
    assert not has_liveness_violation(evidence, "held")


@pytest.mark.parametrize(
    ("acceptance_offset_ms", "position", "is_dated", "is_violation"),
    [(200, -1, True, False), (-200, -1, True, True), (200, 1, True, True), (200, -1, False, True)],
)
def test_only_an_upload_between_issue_and_acceptance_excuses_refusing_a_route(
    evidence, acceptance_offset_ms, position, is_dated, is_violation
):
    body = {"id": "route", "action": "set-route", "ttl_ms": 6000, "value": []}
    append_submission(evidence, body | ({"issued_at_ms": START_UNIX_MS} if is_dated else {}), (0, 1000), 2, **REPLACED)
    row = evidence.exchanges[-1].reply | {"id": "upload", "operator": "mavlink:100/1@", "reason": None}
    row |= {"position": row["position"] + position, "stages": create_stages(acceptance_offset_ms)}
    evidence.views.final_states[0]["commands"].append(row)
    evidence.views.uploads.append({"aircraft": 0, "operator": row["operator"]})
    assert has_liveness_violation(evidence, "route") == is_violation


@pytest.mark.parametrize("stored_count", [0, 1])
def test_safe_state_can_be_stored_after_the_final_read(evidence, stored_count):
    """Bug 1200."""
    hide_safe_output(evidence)
    events = [create_event("safe_state_entered"), create_event("safe_state_left")]
    evidence.views.final_states[0]["events"] += events[:stored_count]
    evidence.views.streams[0] += [{"event": "event", "data": event, "end_ns": END_OF_TIME_NS} for event in events]
    assert "api.events" not in list_violated_clauses(evidence)


@pytest.mark.parametrize(
    ("ailerons", "headings_deg", "expected"),
    [
        ([0.28, 0.24, 0.20, 0.24, 0.28, 0.28], [85.5, 93.75], True),
        ([0.28, 0.24, 0.20, 0.24, 0.28, 0.28], [85.5], False),
        ([0.24, 0.24, 0.24], [85.5, 93.75], False),
        ([0.20, 0.24, 0.243], [85.5, 93.75], False),
    ],
)
def test_only_an_aileron_at_its_rate_limit_towards_a_heading_is_slewing(ailerons, headings_deg, expected):
    assert is_slewing_to([PhysicsRequest(0, [0, aileron, 0]) for aileron in ailerons], headings_deg) == expected

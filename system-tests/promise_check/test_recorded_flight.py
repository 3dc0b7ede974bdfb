"""Corrupts the history and the export of a real flight, to show that each clause can fail."""

import itertools
import json
import os
import pickle
import subprocess
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest

from promise_check import live, runs
from promise_check.__main__ import format_violations
from promise_check.airframe import SAFE_OUTPUT, check_effect_times, has_reached_physics
from promise_check.campaign import Plan, fly_fleet, read_exchanges, read_summary, read_views
from promise_check.children import ChildCache
from promise_check.commands import Command, Observation, check_command_liveness, check_refusal_without_majority
from promise_check.flight import (
    CHANNELS,
    CONTROLLERS,
    DISCRETE_ACTUATORS,
    FRAME_NS,
    GATEWAYS,
    MILLISECOND_NS,
    SECOND_NS,
    SENSORS,
    SURFACES,
    Fault,
    Flight,
    Violation,
    export_events,
)
from promise_check.frames import (
    check_deadlines,
    check_lockstep,
    check_placement,
    check_sample_times,
    is_exempt,
    list_matching_votes,
)
from promise_check.gaps import GapHistory, GapReading
from promise_check.history import has_lost_only_receipt
from promise_check.physics import PhysicsLog, read_physics_log
from promise_check.timeline import create_excerpt, create_timeline

BINARY = os.environ["GERROW_BINARY"]


def list_failures(violations):
    return [violation for violation in violations if not violation.depends_on_timing]


class Evidence:
    """What one aircraft recorded, replied and did, to corrupt. It has no fault that could excuse a corruption."""

    def __init__(self, events, exchanges=(), physics=None, faults=(), views=None):
        self.events, self.exchanges, self.faults, self.views = events, exchanges, faults, views
        self.physics = physics or PhysicsLog()
        self.gap_actuators, self.is_overlapping = [], False

    def list_events(self, name, **fields):
        return [event for event in self.events if event["event"] == name and fields.items() <= event.items()]

    def get_applied(self):
        """Returns an output that directly follows another. A stall of the cores can have cost any frame."""
        pairs = itertools.pairwise(Flight(0, self.events, []).outputs[199:])
        return next(output for previous, output in pairs if output["frame"] == previous["frame"] + 1)

    def list_setpoint_votes(self):
        """Omits the missed frames, whose votes `check_lockstep` does not compare."""
        frames = set(Flight(0, self.events, []).output_frames)
        return [vote for vote in self.list_events("vote") if vote["inputs"]["command"] and vote["frame"] in frames]

    def clear_resets(self, first_frame, last_frame):
        """A stall of the cores can have caused a real safe state, whose reset would excuse the corruption."""
        for vote in self.list_events("vote"):
            vote["inputs"]["reset"] &= not first_frame <= vote["frame"] <= last_frame

    def list_lane_events(self):
        return self.list_events("applied", frame=self.get_applied()["frame"])

    def get_execution(self, index=0):
        return [effect for effect in self.physics.effects if effect["process"] == "actuator:cargo"][index]

    def remove_events(self, events):
        identities = {id(event) for event in events}
        self.events = [event for event in self.events if id(event) not in identities]

    def insert_event(self, previous, **fields):
        self.events.insert(self.events.index(previous) + 1, previous | fields)

    def list_exchanges(self, command_id):
        return [exchange for exchange in self.exchanges if exchange.command_id == command_id]

    def repeat_last_exchange(self, reply_fields=None, **fields):
        """Appends a changed copy of the last reply about an executed command."""
        last = self.list_exchanges(self.get_execution()["id"])[-1]
        reply = {"error": "text"} if "status" in fields else last.reply | (reply_fields or {})
        self.exchanges.append(replace(last, start_ns=last.end_ns + 1, end_ns=last.end_ns + 2, reply=reply, **fields))

    def list_violated_clauses(self):
        flight = Flight(0, self.events, self.faults, gateway_count=3)
        times_ns = range(self.exchanges[0].start_ns, max(e.end_ns for e in self.exchanges) + SECOND_NS, SECOND_NS // 5)
        gaps = GapHistory([GapReading(0, time_ns, self.gap_actuators) for time_ns in times_ns], self.is_overlapping)
        violations = list(live.check_recorded_flight(flight, self.exchanges, self.physics, gaps, self.views))
        violations += check_placement(flight)
        return {violation.clause for violation in list_failures(violations)}


@pytest.fixture(scope="module")
def pickled_evidence(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promise-check") / "no-faults"
    plan = Plan(replace(live.REDUNDANT, aircraft_count=1), min_fault_count=0, min_id_count=120, commands_per_s=15)
    fly_fleet(BINARY, directory, plan, seed="0")
    histories = export_events(BINARY, directory, 0), read_exchanges(directory, 0), read_physics_log(directory, 0)
    return pickle.dumps(Evidence(*histories, read_summary(directory).faults, read_views(directory)))


def split_lanes(evidence):
    evidence.list_lane_events()[-1]["digest"] = "ab"


def change_output(evidence):
    evidence.get_applied()["output"][0] += 0.5


def keep_one_vote(evidence):
    votes = evidence.list_events("vote", frame=evidence.get_applied()["frame"])
    evidence.remove_events([vote for vote in votes if vote["process"] != CHANNELS[0]])


def change_samples(evidence):
    for sample in evidence.list_events("sample", frame=evidence.get_applied()["frame"]):
        sample["values"][0] += 1


def change_setpoint(evidence):
    vote = next(vote for vote in evidence.list_events("vote") if vote["inputs"]["command"])
    vote["inputs"]["command"]["value"] += 7


def add_divergent_vote(evidence):
    evidence.insert_event(evidence.list_events("vote", frame=evidence.get_applied()["frame"])[0], digest="ab")


def fork_history(evidence):
    for event in evidence.list_events("vote", frame=evidence.get_applied()["frame"]) + evidence.list_lane_events():
        event["parent"] = evidence.list_events("applied")[0]["digest"]


def restart_surface(evidence, base):
    move, last_move = evidence.list_events("surface_moved")[-2:]
    # A stalled surface moves to one output after the lanes have applied the next.
    next_output_ns = min(event["time_ns"] for event in evidence.list_events("applied", frame=last_move["frame"]))
    time_ns = min(move["time_ns"], next_output_ns - 1)
    epoch = {"cause": "restart", "frame": base["frame"], "digest": base["digest"]}
    evidence.insert_event(move, event="epoch_began", time_ns=time_ns, **epoch)
    evidence.insert_event(move, event="started", time_ns=time_ns, pid=1)


def forget_setpoints(evidence):
    restart_surface(evidence, evidence.list_events("surface_moved")[0])
    for vote in evidence.list_events("vote", frame=evidence.list_events("surface_moved")[-1]["frame"]):
        vote["parent"] = evidence.list_events("surface_moved")[0]["digest"]


def restart_without_reset(evidence):
    move, last_move = evidence.list_events("surface_moved")[-2:]
    restart_surface(evidence, move)
    evidence.clear_resets(move["frame"] + 1, last_move["frame"])


def invent_move(evidence):
    evidence.list_events("surface_moved")[200]["digest"] = "ab"


def reset_in_flight(evidence):
    for vote in evidence.list_events("vote", frame=evidence.get_applied()["frame"]):
        vote["inputs"]["reset"] = True


def add_effect(evidence):
    evidence.physics.effects.append(evidence.get_execution(-1) | {"time_ns": evidence.physics.requests[-1].time_ns})


def replace_model(evidence):
    evidence.physics.model_start_times_ns.append(evidence.physics.requests[-1].time_ns)


def execute_twice_after_every_log_was_lost(evidence):
    time_ns = evidence.physics.requests[-2].time_ns
    targets = (*GATEWAYS, *CONTROLLERS, *DISCRETE_ACTUATORS)
    evidence.faults += [Fault(0, target, "kill", "empty", time_ns, time_ns) for target in targets]
    add_effect(evidence)


def execute_setpoint_twice(evidence):
    execution = evidence.list_events("executed", process=SURFACES)[0]
    commands = [vote["inputs"]["command"] for vote in evidence.list_events("vote", frame=execution["frame"])]
    for vote in evidence.list_events("vote", frame=execution["frame"] + 50):
        vote["inputs"]["command"] = next(filter(None, commands))


def swap_cut_and_restart(evidence):
    for effect in evidence.physics.effects:
        effect["process"] = effect["process"].replace("fuel", "engine")


def execute_unsubmitted_command(evidence):
    evidence.get_execution()["id"] = "invented"


def leave_unknown(evidence):
    evidence.repeat_last_exchange({"state": "unknown"})


def report_executed_command_lost(evidence):
    evidence.repeat_last_exchange({"state": "lost"})


def withhold_outcome(evidence):
    for exchange in evidence.list_exchanges(evidence.get_execution()["id"]):
        exchange.reply["state"] = "sent"


def lose_command(evidence):
    for exchange in evidence.exchanges:
        exchange.reply["state"] = "lost"


def resend_confirmed_command(evidence):
    evidence.insert_event(evidence.list_events("confirmed", id=evidence.get_execution()["id"])[0], event="sent")


def keep_one_binding(evidence):
    bindings = evidence.list_events("bound", id=evidence.get_execution()["id"])
    evidence.remove_events([binding for binding in bindings if binding["process"] != CHANNELS[0]])


def execute_six_frames_late(evidence):
    evidence.get_execution()["frame"] = evidence.get_execution()["bound_frame"] + 6


def acknowledge_without_effect(evidence):
    evidence.physics.effects.remove(evidence.get_execution())


def delay_effects_past_expiry(evidence):
    evidence.get_execution()["time_ns"] += 10 * SECOND_NS


def swap_executions(evidence):
    first, second = evidence.get_execution(0), evidence.get_execution(1)
    first["id"], second["id"] = second["id"], first["id"]


def drop_frame(evidence):
    evidence.remove_events([evidence.get_applied()])


def miss_applied_frame(evidence):
    evidence.insert_event(evidence.get_applied(), event="missed")


def apply_earlier_frame(evidence):
    for applied in evidence.list_lane_events():
        applied["frame"] -= 2


def apply_after_deadline(evidence):
    evidence.get_applied()["offset_us"] = 20_000


def send_after_deadline(evidence):
    """The frame's first send may be a command's or a Byzantine controller's, which the clause exempts."""
    flight = Flight(0, evidence.events, evidence.faults, gateway_count=3)
    frames = flight.output_frames[200:]
    sends = (sent for frame in frames for sent in evidence.list_events("sent", frame=frame) if "id" not in sent)
    next(sent for sent in sends if not is_exempt(flight, sent))["frame"] -= 3


def apply_late_by_host_clock(evidence):
    for applied in evidence.list_lane_events():
        applied["time_ns"] += 2 * FRAME_NS


def sample_early(evidence):
    evidence.list_events("sample", frame=evidence.get_applied()["frame"])[0]["frame"] += 3


def miss_frames(evidence):
    events = evidence.list_events("applied")[150:350]
    for applied in events:
        applied["event"] = "missed"
    next_frame = next(frame for frame in Flight(0, evidence.events, []).output_frames if frame > events[-1]["frame"])
    evidence.clear_resets(events[0]["frame"], next_frame)


def enter_safe_state_early(evidence):
    evidence.insert_event(evidence.get_applied(), event="safe_state", entered=True)


def silence_started_channel(evidence):
    evidence.remove_events(evidence.list_events("vote", process=CHANNELS[2]))


def execute_with_two_channels_stopped(evidence):
    evidence.faults += [Fault(0, channel, "pause", None, 0, 2**62) for channel in CHANNELS[:2]]


def exclude_healthy_channel(evidence):
    evidence.insert_event(evidence.list_events("sent")[0], event="excluded", subject=CHANNELS[0])


def exclude_channel_permanently(evidence):
    sent = evidence.list_events("sent")[0]
    evidence.faults.append(Fault(0, CHANNELS[0], "byzantine", "wrong_output", 0, sent["time_ns"]))
    evidence.insert_event(sent, event="excluded", subject=CHANNELS[0])


def apply_in_frame_after_boot(evidence):
    evidence.list_events("started", lane=0)[0]["time_ns"] = evidence.list_events("applied", lane=0)[0]["time_ns"] - 1


def forget_command(evidence):
    evidence.repeat_last_exchange(method="GET", body=None, status=404)


def forget_command_with_every_journal(evidence):
    forget_command(evidence)
    time_ns = evidence.exchanges[-1].start_ns
    evidence.faults += [Fault(0, gateway, "kill", "empty", time_ns, time_ns) for gateway in GATEWAYS]


def reject_new_id(evidence, id_prefix="0123456789abcdef-"):
    body = {"id": "typed", "action": "release-cargo", "ttl_ms": 3000}
    reply = {"error": "nothing was stored", "id_prefix": id_prefix}
    rejection = replace(evidence.exchanges[-1], method="POST", command_id="typed", body=body, status=503, reply=reply)
    evidence.exchanges.append(rejection)


def show_gap_after_overlapping_faults(evidence):
    evidence.gap_actuators, evidence.is_overlapping = ["actuator:cargo"], True


def show_gap_after_single_faults(evidence):
    evidence.gap_actuators = ["actuator:cargo"]


def reject_behind_another_gap(evidence):
    evidence.gap_actuators, evidence.is_overlapping = ["actuator:fuel"], True
    reject_new_id(evidence)


def reject_generated_id(evidence):
    show_gap_after_overlapping_faults(evidence)
    reject_new_id(evidence, id_prefix="typ")


def reject_generated_id_after_a_replica_s_restart(evidence):
    reject_generated_id(evidence)
    time_ns = evidence.exchanges[-1].start_ns
    evidence.faults.append(Fault(0, GATEWAYS[0], "kill", "empty", time_ns, time_ns))


def show_outcome_as_unknown_without_gap(evidence):
    leave_unknown_without_gap(evidence)
    time_ns = evidence.exchanges[-1].start_ns
    evidence.faults += [Fault(0, name, "kill", "empty", time_ns, time_ns) for name in GATEWAYS]


def sign_rejected_command(evidence):
    show_gap_after_overlapping_faults(evidence)
    reject_new_id(evidence)
    evidence.insert_event(evidence.list_events("signed")[-1], id="typed")


def leave_unknown_without_gap(evidence):
    evidence.is_overlapping = True
    leave_unknown(evidence)


def forget_command_without_gap(evidence):
    evidence.is_overlapping = True
    forget_command_with_every_journal(evidence)


def refuse_executed_command_behind_gap(evidence):
    show_gap_after_overlapping_faults(evidence)
    evidence.repeat_last_exchange({"state": "refused"})
    time_ns = evidence.exchanges[-1].start_ns
    evidence.faults += [Fault(0, name, "kill", "empty", time_ns, time_ns) for name in GATEWAYS + CONTROLLERS]


def delay_controls(evidence):
    evidence.physics.requests = evidence.physics.requests[:10] + [
        replace(request, controls=earlier.controls)
        for earlier, request in zip(evidence.physics.requests[9:], evidence.physics.requests[29:], strict=False)
    ]


def delay_effect_past_window(evidence):
    evidence.get_execution()["bound_frame"] -= 7


def leave_safe_output_without_reset(evidence):
    evidence.physics.requests[100] = replace(evidence.physics.requests[100], controls=SAFE_OUTPUT)


def invent_controls(evidence):
    evidence.physics.requests[100].controls[0] = 0.123


def hold_safe_output(evidence):
    """Uses the longest run of consecutive outputs, since a missed frame excuses the safe output.

    Each request directly follows an output. At the real requests' phase, jitter can leave 7 outputs in 8 frames.
    """
    outputs = enumerate(Flight(0, evidence.events, []).outputs)
    groups = itertools.groupby(outputs, lambda pair: pair[1]["frame"] - pair[0])
    times_ns = max(([output["time_ns"] + 1 for _, output in group] for _, group in groups), key=len)[:100]
    requests = evidence.physics.requests
    evidence.physics.requests = [
        *(request for request in requests if request.time_ns < times_ns[0]),
        *(replace(requests[0], time_ns=time_ns, controls=SAFE_OUTPUT) for time_ns in times_ns),
        *(request for request in requests if request.time_ns > times_ns[-1]),
    ]


def share_host(evidence):
    for event in evidence.list_events("started", process=SURFACES):
        event["host"] = 0


def replace_body(evidence):
    evidence.repeat_last_exchange({"action": "cut-fuel-valve"})


def reject_identical_body(evidence):
    body = evidence.list_exchanges(evidence.get_execution()["id"])[0].body
    evidence.repeat_last_exchange(method="POST", body=body, status=409)


def reply_with_server_error(evidence):
    evidence.repeat_last_exchange(status=500)


def mistype_field(evidence):
    evidence.list_events("started", process=SURFACES)[0]["pid"] = "1"


CORRUPTIONS = {
    "P1.majority": [split_lanes, change_output, keep_one_vote],
    "P1.inputs": [change_samples, change_setpoint],
    "P1.lockstep": [add_divergent_vote],
    "P1.history": [fork_history, reset_in_flight, forget_setpoints],
    "P1.lanes": [invent_move],
    "P1.controls": [invent_controls],
    "P2.once": [add_effect, execute_twice_after_every_log_was_lost, execute_setpoint_twice],
    "P2.effect": [replace_model],
    "P2.settled": [leave_unknown, leave_unknown_without_gap, reject_behind_another_gap],
    "P2.target": [swap_cut_and_restart, execute_unsubmitted_command],
    "P2.final": [report_executed_command_lost, refuse_executed_command_behind_gap],
    "P2.outcome": [withhold_outcome],
    "P2.resend": [resend_confirmed_command],
    "P3.binding": [keep_one_binding],
    "P3.window": [execute_six_frames_late, acknowledge_without_effect],
    "P3.expiry": [delay_effects_past_expiry],
    "P3.order": [swap_executions],
    "P4.once": [drop_frame, miss_applied_frame],
    "P4.order": [apply_earlier_frame],
    "P4.deadline": [apply_after_deadline, send_after_deadline],
    "P4.clock": [apply_late_by_host_clock, sample_early],
    "P4.physics": [delay_controls, delay_effect_past_window],
    "P5.reset": [leave_safe_output_without_reset],
    "P4.boot": [apply_in_frame_after_boot],
    "P5.safe_state": [miss_frames, enter_safe_state_early, restart_without_reset],
    "P5.safe_output": [miss_frames, hold_safe_output],
    "P5.rejoin": [silence_started_channel],
    "P5.refusal": [execute_with_two_channels_stopped],
    "F1.exclusion": [exclude_healthy_channel],
    "F1.readmission": [exclude_channel_permanently],
    "liveness.frames": [miss_frames],
    "liveness.commands": [lose_command],
    "api.durability": [
        show_outcome_as_unknown_without_gap,
        forget_command,
        forget_command_with_every_journal,
        forget_command_without_gap,
        report_executed_command_lost,
        refuse_executed_command_behind_gap,
    ],
    "api.gap": [
        show_gap_after_single_faults,
        reject_new_id,
        reject_behind_another_gap,
        reject_generated_id,
        reject_generated_id_after_a_replica_s_restart,
        sign_rejected_command,
    ],
    "api.idempotence": [replace_body, reject_identical_body],
    "api.reply": [reply_with_server_error],
    "hosts.placement": [share_host],
    "format.event": [mistype_field],
}


def test_flight_without_faults_violates_no_clause(pickled_evidence):
    assert pickle.loads(pickled_evidence).list_violated_clauses() == set()


@pytest.mark.parametrize(("clause", "corrupt"), [(key, item) for key, items in CORRUPTIONS.items() for item in items])
def test_corruption_violates_its_clause(pickled_evidence, clause, corrupt):
    evidence = pickle.loads(pickled_evidence)
    corrupt(evidence)
    assert clause in evidence.list_violated_clauses()


@pytest.mark.parametrize("is_moved", [False, True])
def test_p1_one_lane_may_apply_another_voted_record_unless_that_moves_the_surface(pickled_evidence, is_moved):
    """Two channels also vote on other inputs, and only one lane gets that certificate."""
    evidence = pickle.loads(pickled_evidence)
    flight = Flight(0, evidence.events, [])
    frame = next(f for f in flight.output_frames[200:] if len(flight.by_frame["output_accepted", f]) == 3)
    applied = flight.by_frame["applied", frame][-1]
    for vote in list_matching_votes(flight, applied):
        samples = [None] * len(vote["inputs"]["samples"])
        evidence.insert_event(vote, digest="ab", inputs=vote["inputs"] | {"samples": samples})
    moves = evidence.list_events("surface_moved", frame=frame) if is_moved else []
    for event in [applied, *evidence.list_events("output_accepted", frame=frame, lane=applied["lane"]), *moves]:
        event["digest"] = "ab"
    violated_clauses = evidence.list_violated_clauses()
    assert ("P1.lanes" in violated_clauses) if is_moved else not violated_clauses


@pytest.mark.parametrize(("lost_log_count", "expected"), [(2, set()), (1, {"api.durability"})])
def test_p2_visible_gap_excuses_a_rejection_and_an_outcome_that_no_log_has(pickled_evidence, lost_log_count, expected):
    evidence = pickle.loads(pickled_evidence)
    show_gap_after_overlapping_faults(evidence)
    forget_command_with_every_journal(evidence)
    time_ns = evidence.exchanges[-1].start_ns
    evidence.faults += [Fault(0, name, "kill", "empty", time_ns, time_ns) for name in CONTROLLERS[:lost_log_count]]
    reject_new_id(evidence)
    assert evidence.list_violated_clauses() == expected


def test_p2_replicas_may_not_forget_a_refusal_with_their_disks(pickled_evidence):
    """The first request is refused 1 ns before every replica loses its disk, and its retry executes."""
    evidence = pickle.loads(pickled_evidence)
    first = evidence.list_exchanges(evidence.get_execution()["id"])[0]
    reply, time_ns = first.reply | {"state": "refused"}, first.start_ns - 2
    evidence.exchanges.append(replace(first, start_ns=time_ns - 1, end_ns=time_ns, reply=reply))
    evidence.faults += [Fault(0, name, "kill", "empty", time_ns + 1, time_ns + 1) for name in GATEWAYS]
    assert {"P2.final", "api.durability"} <= evidence.list_violated_clauses()


@pytest.mark.parametrize(("loss_delay_ms", "expected"), [(10, True), (500, False)])
def test_p2_receipt_may_be_lost_only_before_the_gateway_can_have_it(pickled_evidence, loss_delay_ms, expected):
    evidence = pickle.loads(pickled_evidence)
    execution = evidence.get_execution()
    evidence.remove_events(evidence.list_events("confirmed", id=execution["id"]))
    for event in evidence.list_events("started"):
        event["host"] = 0
    time_ns = execution["time_ns"]
    loss_ns = time_ns + loss_delay_ms * MILLISECOND_NS
    flight = Flight(0, evidence.events, [Fault(0, "airframe", "kill", "empty", loss_ns, loss_ns)])
    command = Command(execution["id"], "release-cargo", 6 * SECOND_NS, time_ns, time_ns, time_ns, None)
    assert has_lost_only_receipt(flight, command) == expected


@pytest.mark.parametrize(
    ("expiry_offset", "digests", "is_violation"), [(0, "a", False), (0, "ab", True), (-1, "a", True)]
)
def test_p1_each_further_digest_needs_an_unexpired_version(pickled_evidence, expiry_offset, digests, is_violation):
    evidence = pickle.loads(pickled_evidence)
    votes = [vote for vote in evidence.list_setpoint_votes() if not vote["inputs"]["reset"]]
    vote = next(vote for vote in votes if len(evidence.list_events("signed", id=vote["inputs"]["command"]["id"])) == 1)
    (signature,) = evidence.list_events("signed", id=vote["inputs"]["command"]["id"])
    evidence.insert_event(signature, sequence=0, expiry=vote["frame"] + expiry_offset)
    for digest in digests:
        evidence.insert_event(vote, digest=digest, version=digest)
    assert bool(list(check_lockstep(Flight(0, evidence.events, [])))) == is_violation


@pytest.mark.parametrize("is_received", [False, True])
def test_p1_output_just_before_a_kill_of_the_airframe_counts_only_if_the_physics_got_it(pickled_evidence, is_received):
    evidence = pickle.loads(pickled_evidence)
    output = evidence.get_applied()
    evidence.remove_events(evidence.list_events("surface_moved", frame=output["frame"]))
    kill = Fault(0, "airframe", "kill", "keep", output["time_ns"] + 1, output["time_ns"] + 2)
    request = replace(evidence.physics.requests[0], time_ns=output["arrival_ns"] + 1, controls=output["output"])
    flight = Flight(
        0, evidence.events, [kill], has_reached_physics=partial(has_reached_physics, [request] * is_received)
    )
    assert (output["frame"] in flight.output_frames) == is_received


def test_timeline_has_the_replies_events_and_faults_of_a_command(pickled_evidence):
    evidence = pickle.loads(pickled_evidence)
    execution = evidence.get_execution()
    fault = Fault(0, "channel:1", "kill", "stale", execution["time_ns"], execution["time_ns"])
    timeline = create_timeline(Flight(0, evidence.events, [fault]), evidence.exchanges, str(execution))
    assert all(text in timeline for text in ("POST", "actuator:cargo executed", "FAULT kill stale"))
    excerpt = create_excerpt(Flight(0, evidence.events, [fault]), evidence.physics.requests, [], str(execution))
    assert all(text in excerpt for text in ("PhysicsRequest", "surface_moved", execution["id"], "FAULT kill stale"))


def test_reused_pid_of_a_killed_child_names_the_new_child(monkeypatch):
    cache, command_lines = ChildCache(), {"7/cmdline": "gerrow\0node\x001\0sensor:1\0", "8/cmdline": ""}
    cache.keys["machine"] = {7: (0, "channel:0"), 8: (0, "channel:1")}
    monkeypatch.setattr("promise_check.children.list_child_pids", lambda _: [7, 8])
    monkeypatch.setattr("promise_check.children.read_proc_file", command_lines.get)
    assert cache.list_children("machine", killed_pids=[7, 8]) == {(1, "sensor:1"): 7}


def test_violations_file_is_bounded_and_has_an_excerpt_of_each_clause():
    failures = [Violation(clause, 0, "detail", excerpt=f"{clause} event\n" * 200_000) for clause in "AAAABC"]
    contents = format_violations(failures)
    assert len(contents) < 1 << 20
    assert all(text in contents for text in (b"A event", b"B event", b"C event"))


@pytest.mark.parametrize(
    ("clock_events", "output_offset_us", "is_violation"),
    [
        pytest.param([], None, True, id="surfaces is down"),
        pytest.param([(SURFACES, -1, 0)], None, False, id="surfaces has moved forward"),
        pytest.param([(SURFACES, -2, 0), (SURFACES, -1, 5)], None, True, id="surfaces has moved back again"),
        pytest.param([(SURFACES, 1, 0)], None, True, id="surfaces moves after the sample"),
        pytest.param([("sensor:0", -1, 0)], None, True, id="only the sensor has moved"),
        pytest.param([(SURFACES, -1, 0)], 1000, True, id="the frame's own output shows an early sample"),
    ],
)
def test_p4_sample_is_compared_with_the_latest_clock_of_surfaces(clock_events, output_offset_us, is_violation):
    """The sample of frame 200 is taken 5 ms before the boundary that the output of frame 10 predicts."""
    sampled_ns = 200 * FRAME_NS - 5 * MILLISECOND_NS
    output = {"event": "applied", "process": SURFACES, "frame": 10, "offset_us": 0, "time_ns": 10 * FRAME_NS}
    output |= {"lane": 0, "digest": "1", "parent": "0", "output": []}
    events = [output, {"event": "sample", "process": "sensor:0", "frame": 200, "time_ns": sampled_ns}]
    for process, delay_ms, sample_lead_ms in clock_events:
        time_ns = sampled_ns + delay_ms * MILLISECOND_NS
        frame_time_ns = 200 * FRAME_NS + (delay_ms - sample_lead_ms) * MILLISECOND_NS
        events.append({"event": "clock", "process": process, "time_ns": time_ns, "frame_time_ns": frame_time_ns})
    if output_offset_us is not None:
        time_ns = 200 * FRAME_NS + output_offset_us * 1000
        events.append(output | {"frame": 200, "offset_us": output_offset_us, "time_ns": time_ns})
    flight = Flight(0, sorted(events, key=lambda event: event["time_ns"]), [])
    assert [violation.clause for violation in check_sample_times(flight)] == ["P4.clock"] * is_violation


@pytest.mark.parametrize(("used_values", "expected"), [([1.0], ["P4.clock"]), ([2.0], [])])
def test_p4_sample_from_before_a_cold_start_must_stay_unused(used_values, expected):
    record = {"frame": 60, "digest": "1", "parent": "0", "output": [], "time_ns": 110 * FRAME_NS}
    events = [
        *({"event": "started", "process": "sensor:0", "host": host, "time_ns": 0} for host in range(2)),
        {"event": "sample", "process": "sensor:0", "frame": 60, "values": [1.0], "time_ns": 60 * FRAME_NS},
        record | {"event": "vote", "process": CHANNELS[0], "inputs": {"samples": [used_values]}},
        record | {"event": "applied", "process": SURFACES, "lane": 0, "offset_us": 0},
    ]
    faults = [
        Fault(0, name, "kill", "keep", 50 * FRAME_NS, 90 * FRAME_NS) for name in (*CHANNELS, *CONTROLLERS, SURFACES)
    ]
    assert [violation.clause for violation in check_sample_times(Flight(0, events, faults))] == expected


@pytest.mark.parametrize(
    ("running_count", "send_offset_ms", "expected"),
    [(0, 1, []), (1, 1, []), (1, 30, ["P4.deadline"]), (2, 1, ["P4.clock", "P4.deadline"])],
)
def test_p4_send_after_a_cold_start_is_judged_by_the_new_frame_time(running_count, send_offset_ms, expected):
    """Frame time steps back by 3 frames, while `running_count` channels keep running."""
    output = {"event": "applied", "process": SURFACES, "lane": 0, "offset_us": 0, "digest": "1", "parent": "0"}
    controller = {"process": CONTROLLERS[0], "time_ns": 103 * FRAME_NS}
    events = [
        *(controller | {"event": "started", "host": host} for host in range(2)),
        output | {"frame": 10, "time_ns": 10 * FRAME_NS, "output": []},
        controller | {"event": "clock", "frame_time_ns": 100 * FRAME_NS},
        controller | {"event": "sent", "frame": 150, "time_ns": 153 * FRAME_NS + send_offset_ms * MILLISECOND_NS},
        output | {"frame": 200, "time_ns": 203 * FRAME_NS, "output": []},
    ]
    stopped = (*CHANNELS[running_count:], *CONTROLLERS, SURFACES)
    flight = Flight(0, events, [Fault(0, name, "kill", "keep", 20 * FRAME_NS, 90 * FRAME_NS) for name in stopped])
    assert [violation.clause for violation in check_deadlines(flight)] == expected


@pytest.mark.parametrize(
    ("is_reachable", "state", "reason", "is_signed", "is_violation"),
    [
        (False, "executed", None, True, False),
        (True, "executed", None, True, True),
        (True, "unknown", "not sent: fewer than two channels are healthy", False, False),
        (True, "unknown", "not sent: fewer than two channels are healthy", True, True),
        (True, "unknown", "its actuator has not said whether it executed", False, True),
    ],
)
def test_p5_refusal_is_required_only_of_a_reachable_aircraft(is_reachable, state, reason, is_signed, is_violation):
    stopped = (*CHANNELS, *CONTROLLERS[is_reachable:], *SENSORS, SURFACES, *DISCRETE_ACTUATORS)
    events = [{"event": "signed", "process": "gateway", "id": "a", "time_ns": 9 * SECOND_NS}] * is_signed
    flight = Flight(0, events, [Fault(0, name, "kill", "keep", 0, 8 * SECOND_NS) for name in stopped])
    command = Command("a", "release-cargo", 9 * SECOND_NS, 3 * SECOND_NS, 3 * SECOND_NS, 3 * SECOND_NS, None)
    command.observations.append(Observation(10 * SECOND_NS, state, reason=reason))
    assert len(list(check_refusal_without_majority(flight, command))) == is_violation


def test_p1_successive_outages_of_each_channel_cost_no_frame(tmp_path):
    scenario = Path(__file__).parent / "scenarios" / "channel-outages.toml"
    assert list(runs.simulate_scenario(BINARY, scenario, tmp_path)) == []
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["faults_injected"], report["faults_skipped"]) == (26, 0)


def test_one_missed_frame_is_a_violation_under_virtual_time(tmp_path, monkeypatch):
    def export_with_missed_frame(*arguments):
        evidence = Evidence(export_events(*arguments))
        evidence.get_applied()["event"] = "missed"
        return evidence.events

    monkeypatch.setattr(runs, "export_events", export_with_missed_frame)
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("aircraft = 1\nduration_s = 6\n")
    violations = list_failures(runs.simulate_scenario(BINARY, scenario, tmp_path / "simulated"))
    assert "liveness.frames" in {violation.clause for violation in violations}


def test_run_directory_holds_until_its_report_is_changed(tmp_path):
    scenario, directory = tmp_path / "scenario.toml", tmp_path / "run"
    scenario.write_text("aircraft = 2\nduration_s = 3\n[uplinks]\nper_hour = 36000\nnon_repeatable = 0.5\n")
    assert list_failures(runs.run_scenario(BINARY, scenario, directory, max_aircraft_count=2)) == []

    report = json.loads((directory / "report.json").read_text())
    report["commands"]["executed"] += 1
    del report["datagrams"]["sent"]
    (directory / "report.json").write_text(json.dumps(report))
    result = subprocess.run(
        ["promise_check/run", BINARY, "check", directory], stdout=subprocess.PIPE, text=True, check=False
    )
    assert result.returncode == 1
    assert "report.counts: 1 violations" in result.stdout
    assert "format.report: 1 violations" in result.stdout


@pytest.mark.parametrize(("epoch_count", "is_violation"), [(1, True), (2, False)])
def test_p1_each_further_digest_of_a_reset_needs_an_epoch(pickled_evidence, epoch_count, is_violation):
    evidence = pickle.loads(pickled_evidence)
    frame = evidence.get_applied()["frame"]
    reset_in_flight(evidence)
    vote = evidence.list_events("vote", frame=frame)[0]
    evidence.insert_event(vote, digest="ab", version=1)
    evidence.list_events("surface_moved", digest=vote["parent"])[0]["time_ns"] = vote["time_ns"] - 2
    evidence.events += [evidence.list_events("epoch_began")[0] | {"time_ns": vote["time_ns"] - 1}] * epoch_count
    assert bool(list(check_lockstep(Flight(0, evidence.events, [])))) == is_violation


@pytest.mark.parametrize(("channel_lead", "output_lead"), [(-1000, 0), (1000, 1000)])
@pytest.mark.parametrize(("delay_ms", "expected"), [(120, []), (125, ["P4.physics"])])
def test_p4_effect_in_a_cold_start_is_judged_by_the_frame_time_of_its_binding(
    channel_lead, output_lead, delay_ms, expected
):
    """Each lead is frame time minus host time, in frames."""
    output = {"event": "applied", "process": SURFACES, "lane": 0, "offset_us": 0, "digest": "1", "parent": "0"}
    channel, frame = {"process": CHANNELS[0], "time_ns": 2100 * FRAME_NS}, 2100 + channel_lead
    effect = {"event": "executed", "process": "actuator:cargo", "id": "a", "frame": frame, "bound_frame": frame}
    events = [
        *(channel | {"event": "started", "host": host} for host in range(2)),
        output | {"frame": 2010, "time_ns": 2010 * FRAME_NS, "output": []},
        channel | {"event": "clock", "frame_time_ns": frame * FRAME_NS},
        channel | {"event": "bound", "id": "a", "frame": frame},
        effect | {"time_ns": 2100 * FRAME_NS + delay_ms * MILLISECOND_NS},
        output | {"frame": 2200 + output_lead, "time_ns": 2200 * FRAME_NS, "output": []},
    ]
    stopped = (*CHANNELS, *CONTROLLERS, SURFACES)
    flight = Flight(0, events, [Fault(0, name, "kill", "keep", 2020 * FRAME_NS, 2090 * FRAME_NS) for name in stopped])
    assert [violation.clause for violation in check_effect_times(flight)] == expected


def test_p1_divergent_digest_is_reported_beside_a_version_that_no_channel_received(pickled_evidence):
    evidence = pickle.loads(pickled_evidence)
    vote = evidence.list_setpoint_votes()[0]
    evidence.insert_event(evidence.list_events("signed", id=vote["inputs"]["command"]["id"])[0], sequence=0)
    evidence.insert_event(vote, digest="a")
    assert list(check_lockstep(Flight(0, evidence.events, [])))


@pytest.mark.parametrize(
    ("target", "cut_ttl_s", "is_violation"), [("fuel", 6, False), ("fuel", 3, True), ("engine", 6, True)]
)
def test_command_may_expire_only_behind_a_fuel_cut_that_waits_for_its_valve(target, cut_ttl_s, is_violation):
    flight = Flight(0, [], [Fault(0, f"actuator:{target}", "kill", "keep", 0, 9 * SECOND_NS)])
    cut = Command("cut", "cut-fuel-valve", cut_ttl_s * SECOND_NS, 1, 1, 1, 1)
    release = Command("release", "release-cargo", 6 * SECOND_NS, 2, 2, 2, 2)
    release.observations.append(Observation(7 * SECOND_NS, "refused", reason="its time to live ended"))
    assert len(list(check_command_liveness(flight, release, [cut, release]))) == is_violation

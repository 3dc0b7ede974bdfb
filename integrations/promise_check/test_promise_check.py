"""Runs the short promise check, then corrupts its history and its export to show that each clause can fail."""

import itertools
import json
import os
import pickle
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

from promise_check import live, runs
from promise_check.airframe import SAFE_OUTPUT, check_airframe
from promise_check.fleet import check_placement
from promise_check.flight import CHANNELS, FRAME_NS, MILLISECOND_NS, SECOND_NS, SURFACES, Fault, Flight, export_events
from promise_check.frames import check_sample_times
from promise_check.injector import HOST_STEPS, SAFE_OUTPUT_STEPS

BINARY = os.environ["GERROW_BINARY"]


def list_failures(violations):
    return [violation for violation in violations if not violation.depends_on_timing]


@pytest.fixture(scope="module")
def live_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promise-check") / "live"
    live.fly_fleet(BINARY, directory, live.SHORT_PLAN, seed=0)
    return directory


def test_p1_to_p5_hold_while_processes_fail_under_load(live_directory):
    assert list_failures(live.check_live_directory(BINARY, live_directory)) == []
    exchanges = live.read_history(live_directory).exchanges
    assert {"executed", "refused"} <= {exchange.reply.get("state") for exchange in exchanges}
    assert {("POST", 409), ("DELETE", 200)} <= {(exchange.method, exchange.status) for exchange in exchanges}


class Evidence:
    """The events and exchanges of an aircraft, to corrupt. It has no fault, so that none excuses a corruption."""

    def __init__(self, events, exchanges):
        self.events, self.exchanges, self.faults = events, exchanges, []

    def list_events(self, name, **fields):
        return [event for event in self.events if event["event"] == name and fields.items() <= event.items()]

    def get_applied(self):
        applied = self.list_events("applied")
        return applied[len(applied) // 2]

    def get_execution(self, index=0):
        return self.list_events("executed", process="actuator:cargo")[index]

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
        reply = last.reply | (reply_fields or {})
        self.exchanges.append(replace(last, start_ns=last.end_ns + 1, end_ns=last.end_ns + 2, reply=reply, **fields))

    def list_violated_clauses(self):
        flight = Flight(0, self.events, self.faults, has_good_links=True)
        return {violation.clause for violation in list_failures(live.check_flight(flight, self.exchanges))}


@pytest.fixture(scope="module")
def pickled_evidence(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promise-check") / "no-faults"
    live.fly_fleet(BINARY, directory, live.Plan(1, [], [], [], final_load_s=8), seed=0)
    return pickle.dumps(Evidence(export_events(BINARY, directory, 0), live.read_history(directory).exchanges))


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
    for event in evidence.list_events("vote", frame=evidence.get_applied()["frame"]) + [evidence.get_applied()]:
        event["parent"] = evidence.list_events("applied")[0]["digest"]


def reset_in_flight(evidence):
    for vote in evidence.list_events("vote", frame=evidence.get_applied()["frame"]):
        vote["inputs"]["reset"] = True


def execute_twice(evidence):
    evidence.insert_event(evidence.get_execution())


def execute_on_other_actuator(evidence):
    evidence.get_execution()["process"] = "actuator:fuel"


def execute_unsubmitted_command(evidence):
    evidence.insert_event(evidence.get_execution(), id="invented")


def report_executed_command_lost(evidence):
    evidence.repeat_last_exchange({"state": "lost"})


def withhold_outcome(evidence):
    for exchange in evidence.list_exchanges(evidence.get_execution()["id"]):
        exchange.reply["state"] = "sent"


def lose_command(evidence):
    for exchange in evidence.list_exchanges(command_id := get_uncancelled_id(evidence)):
        exchange.reply["state"] = "lost"
    evidence.remove_events(evidence.list_events("executed", id=command_id))


def get_uncancelled_id(evidence):
    cancelled_ids = {exchange.command_id for exchange in evidence.exchanges if exchange.method == "DELETE"}
    return next(event["id"] for event in evidence.list_events("executed") if event["id"] not in cancelled_ids)


def resend_confirmed_command(evidence):
    evidence.insert_event(evidence.list_events("confirmed", id=evidence.get_execution()["id"])[0], event="sent")


def keep_one_binding(evidence):
    bindings = evidence.list_events("bound", id=evidence.get_execution()["id"])
    evidence.remove_events([binding for binding in bindings if binding["process"] != CHANNELS[0]])


def execute_six_frames_late(evidence):
    evidence.get_execution()["frame"] = evidence.get_execution()["bound_frame"] + 6


def acknowledge_without_execution(evidence):
    evidence.remove_events([evidence.get_execution()])


def execute_after_expiry(evidence):
    evidence.get_execution()["time_ns"] += 10 * SECOND_NS


def swap_executions(evidence):
    first, second = evidence.get_execution(0), evidence.get_execution(1)
    first["time_ns"], second["time_ns"] = second["time_ns"], first["time_ns"]


def drop_frame(evidence):
    evidence.remove_events([evidence.get_applied()])


def miss_applied_frame(evidence):
    evidence.insert_event(evidence.get_applied(), event="missed")


def swap_frames(evidence):
    first, second = evidence.list_events("applied")[50:52]
    first["frame"], second["frame"] = second["frame"], first["frame"]


def apply_after_deadline(evidence):
    evidence.get_applied()["offset_us"] = 20_000


def send_after_deadline(evidence):
    evidence.list_events("sent", frame=evidence.get_applied()["frame"])[0]["frame"] -= 3


def apply_late_by_host_clock(evidence):
    evidence.get_applied()["time_ns"] += 2 * FRAME_NS


def sample_early(evidence):
    evidence.list_events("sample", frame=evidence.get_applied()["frame"])[0]["frame"] += 3


def miss_frames(evidence):
    for applied in evidence.list_events("applied")[50:110]:
        applied["event"] = "missed"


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
    evidence.list_events("started", process=SURFACES)[0]["time_ns"] = evidence.list_events("applied")[0]["time_ns"] - 1


def forget_command(evidence):
    evidence.repeat_last_exchange(status=404)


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
    "P1.majority": [change_output, keep_one_vote],
    "P1.inputs": [change_samples, change_setpoint],
    "P1.lockstep": [add_divergent_vote],
    "P1.history": [fork_history, reset_in_flight],
    "P2.once": [execute_twice],
    "P2.target": [execute_on_other_actuator, execute_unsubmitted_command],
    "P2.final": [report_executed_command_lost],
    "P2.outcome": [withhold_outcome],
    "P2.resend": [resend_confirmed_command],
    "P3.binding": [keep_one_binding],
    "P3.window": [execute_six_frames_late, acknowledge_without_execution],
    "P3.expiry": [execute_after_expiry],
    "P3.order": [swap_executions],
    "P4.once": [drop_frame, miss_applied_frame],
    "P4.order": [swap_frames],
    "P4.deadline": [apply_after_deadline, send_after_deadline],
    "P4.clock": [apply_late_by_host_clock, sample_early],
    "P4.boot": [apply_in_frame_after_boot],
    "P5.safe_state": [miss_frames, enter_safe_state_early],
    "P5.rejoin": [silence_started_channel],
    "P5.refusal": [execute_with_two_channels_stopped],
    "F1.exclusion": [exclude_healthy_channel],
    "F1.readmission": [exclude_channel_permanently],
    "liveness.frames": [miss_frames],
    "liveness.commands": [lose_command],
    "api.durability": [forget_command, report_executed_command_lost],
    "api.idempotence": [replace_body, reject_identical_body],
    "api.reply": [reply_with_server_error],
    "format.event": [mistype_field],
}


def test_flight_without_faults_violates_no_clause(pickled_evidence):
    assert pickle.loads(pickled_evidence).list_violated_clauses() == set()


@pytest.mark.parametrize(("clause", "corrupt"), [(key, item) for key, items in CORRUPTIONS.items() for item in items])
def test_corruption_violates_its_clause(pickled_evidence, clause, corrupt):
    evidence = pickle.loads(pickled_evidence)
    corrupt(evidence)
    assert clause in evidence.list_violated_clauses()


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
    events = [output, {"event": "sample", "process": "sensor:0", "frame": 200, "time_ns": sampled_ns}]
    for process, delay_ms, sample_lead_ms in clock_events:
        time_ns = sampled_ns + delay_ms * MILLISECOND_NS
        frame_time_ns = 200 * FRAME_NS + (delay_ms - sample_lead_ms) * MILLISECOND_NS
        events.append({"event": "clock", "process": process, "time_ns": time_ns, "frame_time_ns": frame_time_ns})
    if output_offset_us is not None:
        time_ns = 200 * FRAME_NS + output_offset_us * 1000
        events.append(output | {"frame": 200, "offset_us": output_offset_us, "time_ns": time_ns})
    flight = Flight(0, sorted(events, key=lambda event: event["time_ns"]), [], has_good_links=True)
    assert [violation.clause for violation in check_sample_times(flight)] == ["P4.clock"] * is_violation


def test_p1_successive_outages_of_each_channel_cost_no_frame(tmp_path):
    scenario = Path(__file__).parent / "scenarios" / "channel-outages.toml"
    assert list(runs.simulate_scenario(BINARY, scenario, tmp_path)) == []
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["faults_injected"], report["faults_skipped"]) == (26, 0)


def test_one_missed_frame_is_a_violation_under_virtual_time(tmp_path, monkeypatch):
    def export_with_missed_frame(*arguments):
        evidence = Evidence(export_events(*arguments), [])
        evidence.get_applied()["event"] = "missed"
        return evidence.events

    monkeypatch.setattr(runs, "export_events", export_with_missed_frame)
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("aircraft = 1\nduration_s = 3\n")
    violations = list_failures(runs.simulate_scenario(BINARY, scenario, tmp_path / "simulated"))
    assert "liveness.frames" in {violation.clause for violation in violations}


@pytest.fixture(scope="module")
def hosts_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promise-check") / "hosts"
    plan = live.Plan(1, SAFE_OUTPUT_STEPS[:1], [], [], host_steps=HOST_STEPS[1:])
    live.fly_fleet(BINARY, directory, plan, seed=0)
    return directory


def test_p1_to_p5_hold_on_several_hosts_while_each_fails(hosts_directory):
    assert list_failures(live.check_live_directory(BINARY, hosts_directory)) == []


def invent_controls(events, effects):
    effects[-1].controls[0] = 0.123


def hold_last_output(events, effects):
    for previous, effect in itertools.pairwise(effects):
        if effect.controls == pytest.approx(SAFE_OUTPUT):
            effect.controls[:] = previous.controls


def repeat_release(events, effects):
    effects.append(replace(effects[-1], release_count=effects[-1].release_count + 1))


def share_host(events, effects):
    for event in events:
        if event["process"] in CHANNELS:
            event["host"] = 0


@pytest.mark.parametrize(
    ("clause", "corrupt"),
    [
        ("P1.controls", invent_controls),
        ("P5.safe_output", hold_last_output),
        ("P2.effect", repeat_release),
        ("hosts.placement", share_host),
    ],
)
def test_corruption_on_several_hosts_violates_its_clause(hosts_directory, clause, corrupt):
    events, history = export_events(BINARY, hosts_directory, 0), live.read_history(hosts_directory)
    corrupt(events, history.effects)
    flight = Flight(0, events, history.faults, has_good_links=True)
    violations = [*check_airframe(flight, history.effects), *check_placement(flight)]
    assert {violation.clause for violation in list_failures(violations)} == {clause}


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

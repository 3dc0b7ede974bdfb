//! What a gap hides is no violation, and a violation beside a gap is still one.

use gerrow_checker::Promise::{P1, P2, P3, P4, P5};
use gerrow_record::*;

use crate::flight::*;

/// Adds `inherited`, whose whole life is in a gap of the frames 1590 to 1609.
fn create_hidden_command() -> (Flight, CommandSpec) {
    let (mut flight, spec) = (Flight::new(), create_release("inherited"));
    flight.add_command(&spec, 2, 1600);
    flight.events.retain(|event| !matches!(event.event, Event::Bound { frame: Frame(1600), .. }));
    flight.add_gap(&[Process::CLIENT, Process::GATEWAY, Process::AIRFRAME], 1590..1610);
    (flight, spec)
}

#[test]
fn p3_acknowledgement_that_a_new_leader_records_late_must_name_a_frame_of_the_gap() {
    let create_flight = |frame| {
        let (mut flight, spec) = create_hidden_command();
        flight.add_command(&create_release("later"), 3, 1800);
        flight.add_event(Process::CLIENT, 1900, 0, Event::Submitted { spec: spec.clone(), position: 4 });
        flight.add_event(Process::CLIENT, 1900, 1, Event::Acknowledged { id: spec.id, frame: Frame(frame) });
        flight
    };
    create_flight(1600).assert_clean();
    create_flight(1850).assert_violation(P3, "but did not execute");
}

#[test]
fn p2_resubmission_needs_no_outcome_if_its_position_is_in_a_gap() {
    let (mut flight, spec) = create_hidden_command();
    flight.add_command(&create_release("later"), 3, 1800);
    flight.add_event(Process::CLIENT, 1900, 0, Event::Submitted { spec, position: 2 });
    flight.assert_clean();
    flight.add_event(Process::CLIENT, 1901, 0, Event::Submitted { spec: create_release("new"), position: 4 });
    flight.assert_violation(P2, "`new` has no reported outcome");
}

/// `first` executes before `second`. A new leader records the submission of `second` first.
fn create_inherited_pair(positions: [u64; 2]) -> Flight {
    let mut flight = Flight::new();
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    flight.add_event(Process::GATEWAY, 1590, 0, Event::Started { pid: 2 });
    flight.add_command(&create_release("first"), positions[0], 1600);
    flight.add_command(&create_release("second"), positions[1], 1610);
    flight.get_event(Process::CLIENT, 1609, 0).time_ns = get_time_ns(1598, 0);
    flight
}

#[test]
fn p3_order_of_a_service_is_that_of_the_positions() {
    create_inherited_pair([2, 3]).assert_clean();
    create_inherited_pair([3, 2]).assert_violation(P3, "executed before");
}

#[test]
fn p3_positions_may_start_again_after_a_restart_of_the_gateway_up_to_version_4() {
    let mut flight = create_inherited_pair([2, 3]);
    flight.add_event(Process::GATEWAY, 1700, 0, Event::Started { pid: 3 });
    flight.add_command(&create_release("third"), 0, 1750);
    flight.assert_violation(P3, "executed before");
    flight.manifest.version = 4;
    flight.assert_clean();
}

#[test]
fn p3_setpoint_may_have_executed_in_any_unchecked_frame() {
    let create_flight = |unchecked_start: u64| {
        let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
        let [lanes, devices] = [Process::LANES, Process::DEVICES];
        flight.add_gap(&[Process::AIRFRAME, lanes[1], devices[1]], 1050..FRAMES.end + 1);
        flight.remove_events(&devices[2..], CLIMB_FRAME..unchecked_start);
        flight.remove_events(&devices[..1], CLIMB_FRAME..unchecked_start);
        flight.add_gap(&[lanes[2], devices[2]], unchecked_start..CLIMB_FRAME + 50);
        flight
    };
    create_flight(CLIMB_FRAME - 10).assert_clean();
    create_flight(CLIMB_FRAME + 10).assert_violation(P3, "outside 0 to 5 frames");
}

#[test]
fn p2_restart_of_a_gateway_excuses_only_a_command_that_can_have_been_open() {
    let create_flight = |restart_frame| {
        let mut flight = create_service_flight();
        for (id, position, frame) in [("dropped", 2, 1600), ("later", 3, 14_000)] {
            flight.add_event(Process::CLIENT, frame, 0, Event::Submitted { spec: create_release(id), position });
        }
        flight.add_event(Process::GATEWAY, restart_frame, 0, Event::Started { pid: 2 });
        flight.add_event(Process::AIRFRAME, FRAMES.end, 0, Event::Stopped { pid: 1 });
        flight
    };
    assert!(create_flight(13_999).check_events().verdicts[&P2].held);
    create_flight(14_001).assert_violation(P2, "`dropped` has no reported outcome");
}

fn create_service_flight() -> Flight {
    let mut flight = Flight::new();
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    flight
}

#[test]
fn p3_setpoint_before_the_first_recorded_output_is_late_only_without_a_gap() {
    let (processes, frames) = ([Process::AIRFRAME, Process::SURFACES, Process::DEVICES[0]], 800..CLIMB_FRAME + 20);
    let mut flight = create_service_flight();
    flight.remove_events(&processes, frames.clone());
    flight.assert_violation(P3, "outside 0 to 5 frames");
    flight.add_gap(&processes, frames);
    assert_eq!(flight.assert_clean().commands.counts.executed, 2);
}

#[test]
fn p3_acknowledgement_from_an_older_journal_must_name_a_frame_before_the_record() {
    let create_flight = |frame| {
        let (mut flight, spec) = (create_service_flight(), create_release("restored"));
        flight.add_event(Process::CLIENT, 1050, 0, Event::Submitted { spec: spec.clone(), position: 0 });
        flight.add_event(Process::CLIENT, 1050, 1, Event::Acknowledged { id: spec.id, frame: Frame(frame) });
        flight
    };
    create_flight(FRAMES.start - 1).assert_clean();
    create_flight(FRAMES.start).assert_violation(P3, "but did not execute");
}

#[test]
fn p2_failure_from_an_older_journal_must_precede_the_first_signature() {
    let create_flight = |frame| {
        let (mut flight, spec) = (create_service_flight(), create_release("restored"));
        flight.add_event(Process::CLIENT, frame, 0, Event::Submitted { spec: spec.clone(), position: 9 });
        let failure = Event::Reported { id: spec.id, state: CommandState::Failed, reason: String::new() };
        flight.add_event(Process::CLIENT, frame, 1, failure);
        flight
    };
    create_flight(1050).assert_clean();
    create_flight(1150).assert_violation(P2, "its device never tried");
}

/// `first` executes before `second`, and only a restored gateway records its submission.
#[test]
fn p3_submission_that_a_restored_gateway_repeats_keeps_its_position_in_the_earlier_run() {
    let create_flight = |positions: [u64; 2]| {
        let mut flight = create_service_flight();
        flight.manifest.version = 4;
        flight.add_command(&create_release("first"), positions[0], 1600);
        flight.add_command(&create_release("second"), positions[1], 1610);
        flight.add_event(Process::GATEWAY, 1700, 0, Event::Started { pid: 2 });
        flight.get_event(Process::CLIENT, 1599, 0).time_ns = get_time_ns(1701, 0);
        flight.add_command(&create_release("third"), 3, 1750);
        flight
    };
    create_flight([2, 4]).assert_clean();
    create_flight([5, 4]).assert_violation(P3, "executed before");
}

/// Both commands are open at a restart, and only the new leader records the submission of `first`.
#[test]
fn p3_submission_that_a_new_leader_records_late_keeps_its_position() {
    let create_flight = |positions: [u64; 2]| {
        let mut flight = create_service_flight();
        flight.add_command(&create_release("first"), positions[0], 1710);
        flight.add_command(&create_release("second"), positions[1], 1720);
        flight.get_event(Process::CLIENT, 1719, 0).time_ns = get_time_ns(1690, 0);
        flight.add_event(Process::GATEWAY, 1700, 0, Event::Started { pid: 2 });
        flight
    };
    create_flight([2, 4]).assert_clean();
    create_flight([5, 4]).assert_violation(P3, "executed before");
}

/// The first lane's record resumes first, with a missed frame. Its time is 5 s after the samples of frame 1650, and
/// under 5 s after their votes.
#[test]
fn p1_records_are_judged_while_no_lane_has_a_record() {
    let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
    flight.add_gap(&[Process::LANES[0], Process::DEVICES[0]], 1200..1900);
    flight.add_gap(&[&Process::LANES[1..], &Process::DEVICES[1..], &[Process::AIRFRAME]].concat(), 1200..1920);
    flight.add_event(Process::LANES[0], 1900, 100, Event::Missed { frame: Frame(1899), count: 1 });
    flight.assert_clean();
    flight.remove_events(&Process::SENSORS[..1], 1550..1551);
    flight.assert_violation(P1, "which sensor:0 never sent");
}

#[test]
fn p4_lane_may_skip_frames_after_a_move_but_not_after_a_deployment_on_its_host() {
    let create_flight = |host| {
        let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
        let subject = Process::LANES[2];
        flight.remove_events(&[subject, Process::DEVICES[2]], 1200..1210);
        flight.add_event(Process::RUNNER, 1050, 0, Event::Moved { subject, host: 0, slot_version: 1 });
        flight.add_event(Process::RUNNER, 1200, 0, Event::Moved { subject, host, slot_version: 2 });
        flight.add_event(subject, 1205, 0, Event::Started { pid: 2 });
        flight
    };
    create_flight(1).assert_clean();
    create_flight(0).assert_violation(P4, "neither applied nor marked missed by lane:2");
}

/// Executes `drop` again in frame 1700.
fn create_repeated_release() -> Flight {
    let mut flight = create_service_flight();
    for process in [Process::GATEWAY, Process::CONTROLLERS[0]] {
        flight.add_event(process, 1650, 0, Event::Started { pid: 2 });
    }
    flight.add_command(&create_release("drop"), 2, 1700);
    flight
}

#[test]
fn p2_two_acknowledged_frames_prove_two_executions_whichever_a_gap_hides() {
    for frames in [0..0, 1450..1550, 1650..1750, 1450..1750] {
        let mut flight = create_repeated_release();
        flight.add_gap(&[Process::AIRFRAME], frames.clone());
        let report = flight.assert_violation(P2, "`drop` executed again");
        assert_eq!((report.verdicts[&P2].violation_count, report.commands.counts.executed_twice), (1, 1), "{frames:?}");
    }
}

#[test]
fn p2_acknowledgement_contradicts_a_refusal_also_if_a_gap_hides_the_effect() {
    let mut flight = create_service_flight();
    flight.add_gap(&[Process::AIRFRAME], 1450..1550);
    flight.add_event(Process::CLIENT, 1700, 0, Event::Acknowledged { id: create_id("drop"), frame: Frame(DROP_FRAME) });
    flight.assert_clean();
    let refusal = Event::Reported { id: create_id("drop"), state: CommandState::Refused, reason: String::new() };
    flight.add_event(Process::CLIENT, 1800, 0, refusal);
    flight.assert_violation(P2, "`drop` was acknowledged, and was reported refused");
}

#[test]
fn p4_lane_must_mark_the_frames_of_a_suspension_unless_that_lasts_until_the_stop() {
    let create_flight = |end_frame| {
        let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
        let subject = Process::LANES[2];
        flight.remove_events(&[subject, Process::DEVICES[2]], 1200..FRAMES.end + 100);
        flight.add_event(Process::RUNNER, 1200, 0, Event::Suspended { subject, phase: FaultPhase::Start });
        flight.add_event(Process::RUNNER, end_frame, 0, Event::Suspended { subject, phase: FaultPhase::End });
        flight
    };
    create_flight(FRAMES.end - 10).assert_clean();
    create_flight(FRAMES.end - 100).assert_violation(P4, "neither applied nor marked missed by lane:2");
}

#[test]
#[should_panic(expected = "bug 1403")]
fn p4_lane_must_mark_the_frames_before_its_last_suspension() {
    let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
    let subject = Process::LANES[2];
    flight.remove_events(&[subject, Process::DEVICES[2]], 1200..FRAMES.end + 100);
    flight.add_event(Process::RUNNER, FRAMES.end - 10, 0, Event::Suspended { subject, phase: FaultPhase::Start });
    let violations = flight.check_events().violations;
    let is_reported = violations.iter().any(|found| found.detail.contains("nor marked missed by lane:2"));
    assert!(is_reported, "bug 1403: {violations:?}");
}

#[test]
fn p5_suspension_ends_with_its_host() {
    let mut flight = create_service_flight();
    for &subject in &Process::CHANNELS[..2] {
        flight.add_event(Process::RUNNER, 1200, 0, Event::Suspended { subject, phase: FaultPhase::Start });
    }
    flight.assert_violation(P5, "while two channels were stopped");
    flight.add_gap(&Process::CHANNELS[..2], 1250..1260);
    flight.assert_clean();
}

/// The surface's record is absent, and a power cut hides the epoch that has retracted the first binding.
#[test]
#[should_panic(expected = "bug 927")]
fn p2_two_inferred_effects_around_a_gap_prove_no_second_execution() {
    let mut flight = create_service_flight();
    let (id, frame) = (create_id("climb"), Frame(CLIMB_FRAME + 50));
    let climb = CommandSpec { id: id.clone(), action: reference::SET_ALTITUDE, value: 4000.0.into() };
    for channel in Process::CHANNELS {
        if let Event::Vote { inputs, .. } = &mut flight.get_event(channel, frame.0, 200).event {
            inputs.command = Some(climb.clone());
        }
        flight.add_event(channel, frame.0, 210, Event::Bound { id: id.clone(), frame });
    }
    flight.remove_events(&[Process::CLIENT], CLIMB_FRAME..CLIMB_FRAME + 1);
    flight.events.retain(|timed| !matches!(timed.event, Event::Executed { frame: Frame(CLIMB_FRAME), .. }));
    flight.add_event(Process::CLIENT, frame.0, 900, Event::Acknowledged { id, frame });
    flight.add_gap(&[Process::AIRFRAME], CLIMB_FRAME - 20..FRAMES.end + 100);
    let onboard = [&Process::CHANNELS[..], &Process::CONTROLLERS, &[Process::SURFACES, Process::DEVICES[0]]].concat();
    flight.add_gap(&onboard, CLIMB_FRAME + 1..CLIMB_FRAME + 30);
    let report = flight.check_events();
    assert_eq!(report.commands.counts.executed_twice, 0, "bug 927: {:?}", report.violations);
}

#[test]
fn p2_inferred_effect_and_acknowledgement_of_a_later_binding_prove_no_second_execution() {
    let mut flight = create_service_flight();
    flight.add_gap(&[Process::AIRFRAME, Process::SURFACES], CLIMB_FRAME - 20..FRAMES.end + 100);
    flight.add_gap(&[Process::CHANNELS[0]], CLIMB_FRAME + 40..FRAMES.end + 100);
    for timed in &mut flight.events {
        if let Event::Acknowledged { frame: frame @ Frame(CLIMB_FRAME), .. } = &mut timed.event {
            (*frame, timed.time_ns) = (Frame(CLIMB_FRAME + 50), get_time_ns(CLIMB_FRAME + 50, 900));
        }
    }
    assert_eq!(flight.assert_clean().commands.counts.executed_twice, 0);
}

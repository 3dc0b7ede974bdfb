//! The clauses that the surface's own events decide: outputs, histories, resets, safe states and setpoints.

use gerrow_checker::Promise::{P1, P2, P3, P4, P5};
use gerrow_checker::{AircraftChecker, MissStage};
use gerrow_record::*;

use crate::flight::*;

const AIRFRAME: Process = Process::AIRFRAME;

/// Returns a flight whose outputs from frame 1210 on descend from a reset on the record of `base`. The surface's last
/// output before it is that of frame 1199, and its epoch begins in frame 1205.
fn create_rewind(cause: EpochCause, base: u64) -> Flight {
    let mut flight = Flight::from_plan(Plan { missed: 1200..1210, reset: true, base: Some(base), ..<_>::default() });
    if cause != EpochCause::Timeout {
        flight.remove_events(&[AIRFRAME], 1205..1206);
        flight.add_event(AIRFRAME, 1205, 0, Event::Started { pid: 2 });
        flight.add_epoch(1205, 2, cause, base, None);
    }
    flight
}

/// Delays the surface's events of `frames` to the end of that interval, as a stall of its process does.
fn stall_surface(flight: &mut Flight, frames: std::ops::Range<u64>) {
    let times_ns = get_time_ns(frames.start, 0)..get_time_ns(frames.end, 0);
    let duration_us = (times_ns.end - times_ns.start) as u64 / 1000;
    flight.events = flight.sort_events();
    for event in flight.events.iter_mut().filter(|event| event.process == AIRFRAME && times_ns.contains(&event.time_ns))
    {
        event.time_ns = times_ns.end + 1000;
    }
    flight.add_event(AIRFRAME, frames.end, 0, Event::Stall { duration_us });
}

#[test]
fn p4_frame_that_the_devices_accepted_and_the_surface_did_not_take_is_missed() {
    let mut flight = Flight::new();
    flight.remove_moves(1200..1202);
    let report = flight.assert_clean();
    assert_eq!((report.frames.missed, report.missed_runs[0].stage), (2, MissStage::Surface));
}

#[test]
fn p1_surface_moves_only_to_the_record_that_its_devices_accepted() {
    let mut flight = Flight::new();
    flight.get_event(AIRFRAME, 1200, 402).event =
        Event::SurfaceMoved { frame: Frame(1200), digest: create_digest(1), epoch: Epoch(1) };
    flight.assert_violation(P1, "which 0 of its devices accepted");
}

#[test]
fn p4_surface_moves_in_frame_order() {
    let mut flight = Flight::new();
    flight.get_event(AIRFRAME, 1200, 402).time_ns = get_time_ns(1201, 500);
    flight.assert_violation(P4, "moved to this frame after frame 1201");
}

#[test]
fn p4_stalled_surface_may_catch_up_on_outputs_that_were_on_time() {
    let mut flight = Flight::with_missed(1250..1254, false);
    stall_surface(&mut flight, 1200..1400);
    assert_eq!(flight.assert_clean().frames.missed, 4);
}

#[test]
fn p1_timeout_forgets_no_output() {
    let mut flight = create_rewind(EpochCause::Timeout, 1198);
    flight.assert_violation(P1, "does not descend from the output");
    let Event::EpochBegan { frame, digest, .. } = &mut flight.get_event(AIRFRAME, 1205, 2).event else { panic!() };
    (*frame, *digest) = (Frame(1198), create_digest(1198));
    flight.assert_violation(P1, "not to its last output");
}

#[test]
fn p1_lane_that_restarts_or_recovers_permits_no_fork() {
    let mut flight = Flight::from_plan(Plan { childless: Some(1200), ..<_>::default() });
    flight.add_event(Process::SURFACES, 1200, 500, Event::Started { pid: 2 });
    let fenced = Event::Fenced { fencing_token: 2, epoch: Epoch(1), frame: Frame(1199) };
    flight.add_event(Process::SURFACES, 1200, 600, fenced);
    flight.assert_violation(P1, "does not descend from");
    // A user's surface may have refused the output of frame 1200.
    flight.use_own_drivers();
    flight.assert_clean();
    flight.events.retain(|event| !matches!(event.event, Event::Fenced { .. }));
    flight.assert_violation(P1, "does not descend from");
}

#[test]
fn p1_restart_may_forget_outputs_and_only_lost_memory_a_setpoint() {
    assert_eq!(create_rewind(EpochCause::Restart, CLIMB_FRAME).assert_clean().frames.not_recomputed, 0);
    create_rewind(EpochCause::Restart, CLIMB_FRAME - 1).assert_violation(P1, "lacks a setpoint that it executed");
    for base in [CLIMB_FRAME - 1, 0] {
        let mut flight = create_rewind(EpochCause::MemoryLost, base);
        assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
        flight.add_fault("kill:keep", AIRFRAME, 1200..1202);
        flight.assert_violation(P1, "lacks a setpoint that it executed");
        flight.add_fault("kill:stale", AIRFRAME, 1203..1205);
        assert_eq!(flight.assert_clean().frames.missed_unavoidable, 6);
    }
}

#[test]
fn p1_output_descends_from_what_a_restarted_surface_remembers() {
    let mut flight = create_rewind(EpochCause::Restart, 1150);
    flight.add_epoch(1206, 0, EpochCause::Seeded, 1160, None);
    flight.assert_violation(P1, "does not descend from");
}

#[test]
fn p1_base_of_an_epoch_is_a_real_output_with_its_setpoints() {
    let mut flight = create_rewind(EpochCause::MemoryLost, 1150);
    let setpoints = Some(flight.manifest.law.initial_settings);
    flight.add_epoch(1206, 0, EpochCause::Seeded, 1150, setpoints);
    flight.assert_violation(P1, "never applied or certified as named");
    let mut flight = create_rewind(EpochCause::MemoryLost, 1199);
    flight.remove_moves(1199..1200);
    flight.assert_clean();
    flight.remove_events(&[AIRFRAME], 1205..1206);
    flight.add_epoch(1205, 0, EpochCause::MemoryLost, 0, None);
    flight.add_epoch(1206, 0, EpochCause::Seeded, 1199, None);
    flight.assert_violation(P1, "which never moved it");
}

#[test]
fn p5_reset_ends_each_safe_output_and_nothing_else() {
    for miss_count in [5, 10] {
        let frames = Flight::with_missed(1200..1200 + miss_count, true).assert_clean().frames;
        assert_eq!((frames.not_recomputed, frames.safe_state), (0, miss_count - 5));
        Flight::with_missed(1200..1200 + miss_count, false).assert_violation(P5, "ended without a reset");
    }
    Flight::with_missed(1200..1204, false).assert_clean();
    Flight::with_missed(1200..1204, true).assert_violation(P1, "reset with no safe output");
}

/// The parent of frame 1210 is young, but the surface has had no output since frame 1199.
#[test]
fn p5_reset_is_judged_from_the_surface_and_not_from_the_parent() {
    let mut flight = Flight::new();
    flight.remove_moves(1200..1210);
    flight.assert_violation(P5, "10 consecutive frames were missed without entering");
    flight.add_event(AIRFRAME, 1205, 1, Event::SafeOutput { frame: Frame(1205), entered: true });
    flight.add_epoch(1205, 2, EpochCause::Timeout, 1199, None);
    flight.assert_violation(P5, "ended without a reset");
}

#[test]
fn p5_restart_of_the_surface_needs_a_reset() {
    let mut flight = Flight::new();
    flight.add_epoch(1200, 0, EpochCause::Restart, 1199, None);
    flight.assert_violation(P5, "ended without a reset");
}

#[test]
fn p5_safe_output_begins_after_exactly_five_frames_whatever_the_faults() {
    let create_flight = || {
        let mut flight = Flight::with_missed(1200..1212, true);
        flight.manifest.host_count = 2;
        flight.add_fault("clock:step", Process::SURFACES, 1190..1220);
        flight
    };
    for (frame, detail) in [(1204, "after 4 missed"), (1206, "after 6 missed")] {
        let mut flight = create_flight();
        flight.get_event(AIRFRAME, 1205, 1).event = Event::SafeOutput { frame: Frame(frame), entered: true };
        flight.assert_violation(P5, detail);
    }
    for (frame, detail) in [(1204, "only 100 ms"), (1208, "as late as 179 ms")] {
        let mut flight = create_flight();
        flight.get_event(AIRFRAME, 1205, 1).time_ns = get_time_ns(frame, 1);
        flight.get_event(AIRFRAME, 1205, 2).time_ns = get_time_ns(frame, 2);
        flight.assert_violation(P5, detail);
    }
    let mut flight = create_flight();
    stall_surface(&mut flight, 1203..1210);
    flight.assert_clean();
}

/// Returns a flight whose last output is in frame 1199, and whose safe output begins at `time_ns`.
fn create_late_safe_output(time_ns: i64) -> Flight {
    let mut flight = Flight::with_missed(1200..1212, true);
    flight.get_event(AIRFRAME, 1205, 1).time_ns = time_ns;
    flight.get_event(AIRFRAME, 1205, 2).time_ns = time_ns + 1000;
    flight
}

#[test]
fn p5_safe_output_is_not_early_by_the_error_of_a_lanes_alignment() {
    let check_flight = |entry_frame| {
        let mut flight = create_late_safe_output(get_time_ns(entry_frame, 1));
        flight.manifest.host_count = 2;
        let mut events = Vec::from_iter(flight.sort_events().into_iter().map(|timed| {
            let host = u32::from(timed.process != AIRFRAME);
            let (clock, aligned_ns) =
                (ClockId { host, ..<_>::default() }, timed.time_ns + i64::from(host) * 4 * FRAME_NS);
            RecordedEvent { clock, aligned_ns, is_alignment_ambiguous: false, frame_time_ns: timed.time_ns, timed }
        }));
        events.sort_by_key(|event| event.aligned_ns);
        let mut checker = AircraftChecker::new(0, gerrow_law::create_reference_law(), &flight.manifest);
        events.into_iter().for_each(|event| checker.observe_recorded(event));
        checker.finish_report().violations
    };
    assert_eq!(check_flight(1205), []);
    assert!(check_flight(1201)[0].detail.contains("began only 39 ms"), "{:?}", check_flight(1201));
}

#[test]
fn p5_safe_output_after_146_ms_without_a_stall_is_late() {
    create_late_safe_output(get_time_ns(1206, 7001)).assert_violation(P5, "as late as 146 ms");
}

#[test]
fn p5_stall_that_is_recorded_after_the_safe_output_excuses_only_its_earlier_part() {
    let create_flight = |duration_us| {
        let mut flight = create_late_safe_output(get_time_ns(1206, 9001));
        flight.add_event(AIRFRAME, 1206, 17_001, Event::Stall { duration_us });
        flight
    };
    create_flight(14_000).assert_clean();
    create_flight(9000).assert_violation(P5, "as late as 147 ms");
}

/// No record can show whether the process caused its own stall (journal/bugs/110-checkers-excuses.md).
#[test]
fn p5_safe_output_that_a_stall_delayed_is_an_overrun() {
    assert_eq!(Flight::with_missed(1200..1212, true).assert_clean().overruns.safe_state, 0);
    let mut flight = create_late_safe_output(get_time_ns(1208, 1));
    flight.assert_violation(P5, "as late as 179 ms");
    flight.add_event(AIRFRAME, 1208, 0, Event::Stall { duration_us: 60_000 });
    assert_eq!(flight.assert_clean().overruns.safe_state, 1);
}

#[test]
fn p5_last_outage_is_judged_up_to_the_recorded_stop_of_the_surface() {
    for (stop_frame, is_violation) in [(1984, false), (1990, true)] {
        let mut flight = Flight::with_missed(1980..FRAMES.end, true);
        flight.remove_events(&[AIRFRAME], 1980..FRAMES.end);
        flight.add_event(AIRFRAME, stop_frame, 0, Event::Stopped { pid: 1 });
        let violations = flight.check_events().violations;
        assert_eq!(violations.iter().any(|violation| violation.promise == P5), is_violation, "{violations:?}");
    }
}

#[test]
fn p5_stop_of_the_surface_is_no_excuse_on_a_host_that_keeps_running() {
    let create_flight = |last_frame| {
        let mut flight = Flight::with_missed(1980..FRAMES.end, true);
        flight.remove_events(&[AIRFRAME], 1980..FRAMES.end);
        flight.add_event(AIRFRAME, 1980, 0, Event::Stopped { pid: 1 });
        flight.add_event(Process::CARGO, last_frame, 0, Event::Started { pid: 2 });
        flight
    };
    create_flight(2700).assert_clean();
    create_flight(2800).assert_violation(P5, "without entering the safe state");
}

#[test]
fn p5_last_outage_needs_the_safe_state_for_as_long_as_the_surface_ran() {
    let create_flight = |last_frame| {
        let mut flight = Flight::with_missed(1980..FRAMES.end, true);
        (flight.manifest.kind, flight.manifest.host_count) = (FlightKind::Up, 2);
        flight.remove_events(&[AIRFRAME], 1980..FRAMES.end);
        flight.add_event(Process::CARGO, last_frame, 0, Event::Started { pid: 2 });
        let mut checker = gerrow_checker::AircraftChecker::new(0, gerrow_law::create_reference_law(), &flight.manifest);
        for timed in flight.sort_events() {
            let clock =
                ClockId { host: u32::from([AIRFRAME, Process::CARGO].contains(&timed.process)), ..<_>::default() };
            checker.observe_recorded(RecordedEvent {
                clock,
                aligned_ns: timed.time_ns,
                is_alignment_ambiguous: false,
                frame_time_ns: timed.time_ns,
                timed,
            });
        }
        checker.finish_report().violations
    };
    assert_eq!(create_flight(1984), []);
    assert!(create_flight(1990)[0].detail.contains("without entering the safe state"));
}

#[test]
fn p3_setpoint_executes_when_the_surface_moves_to_a_descendant_of_its_record() {
    let create_flight = |moved_frame| {
        let mut flight = Flight::new();
        flight.remove_moves(CLIMB_FRAME..moved_frame);
        flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns = get_time_ns(moved_frame, 900);
        flight
    };
    let counts = create_flight(CLIMB_FRAME + 4).assert_clean().commands.counts;
    assert_eq!((counts.executed, counts.first_binding_to_execution_frames_max), (2, 4));
    create_flight(CLIMB_FRAME + 6).assert_violation(P3, "outside 0 to 5 frames");
    let mut flight = create_flight(CLIMB_FRAME + 4);
    flight.get_event(Process::CLIENT, CLIMB_FRAME + 4, 900).time_ns -= FRAME_NS;
    flight.assert_violation(P3, "before it executed");
}

/// A kill of the airframe's host drops the end of its record, and the surface remembers more than that shows.
#[test]
fn p3_setpoint_whose_move_is_unrecorded_is_not_late_by_the_frame_of_the_next_base() {
    let mut flight = create_rewind(EpochCause::Restart, 1199);
    flight.remove_events(&[AIRFRAME, Process::DEVICES[0], Process::SURFACES], CLIMB_FRAME..1200);
    let report = flight.check_events();
    assert!(report.violations.iter().all(|violation| violation.promise != P3), "{:?}", report.violations);
}

/// A kill destroys the event of the surface's only move under `climb`, and the next epoch names that move.
#[test]
fn p3_setpoint_whose_move_is_unrecorded_is_late_if_no_earlier_output_reached_the_devices() {
    let create_flight = |moved_frame| {
        let missed = moved_frame + 1..1120;
        let mut flight = Flight::from_plan(Plan { missed, reset: true, base: Some(moved_frame), ..<_>::default() });
        flight.remove_events(&[AIRFRAME], CLIMB_FRAME..1120);
        flight.remove_events(&[Process::DEVICES[0]], CLIMB_FRAME..moved_frame);
        flight.add_event(AIRFRAME, 1118, 0, Event::Started { pid: 2 });
        flight.add_epoch(1118, 2, EpochCause::Restart, moved_frame, None);
        flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns = get_time_ns(1119, 0);
        flight
    };
    create_flight(CLIMB_FRAME + 5).assert_clean();
    create_flight(CLIMB_FRAME + 6).assert_violation(P3, "outside 0 to 5 frames");
}

/// The lane applied `climb`, and the surface timed out without it.
#[test]
fn p2_setpoint_that_a_users_surface_never_reported_did_not_execute() {
    let plan =
        Plan { missed: CLIMB_FRAME + 1..CLIMB_FRAME + 10, reset: true, base: Some(CLIMB_FRAME - 1), ..<_>::default() };
    let mut flight = Flight::from_plan(plan);
    flight.use_own_drivers();
    flight.add_fault("pause", Process::SURFACES, CLIMB_FRAME..CLIMB_FRAME + 10);
    let (id, reason) = (create_id("climb"), "expired".to_owned());
    flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).event =
        Event::Reported { id, state: CommandState::Lost, reason };
    flight.assert_violation(P2, "executed, and was reported lost");
    flight.events.retain(|event| (event.process, event.time_ns) != (Process::SURFACES, get_time_ns(CLIMB_FRAME, 410)));
    let report = flight.assert_clean();
    assert_eq!((report.commands.counts.executed, report.frames.not_recomputed), (1, 0));
}

#[test]
fn p5_users_surface_needs_a_reset_after_five_frames_without_a_record() {
    let mut flight = Flight::with_missed(1200..1205, false);
    flight.use_own_drivers();
    flight.assert_violation(P5, "ended without a reset");
}

#[test]
fn p5_users_surface_that_did_not_take_a_reset_may_leave_the_safe_output_with_its_descendant() {
    let mut flight = Flight::with_missed(1200..1210, true);
    flight.use_own_drivers();
    flight.remove_events(&[Process::SURFACES], 1211..1217);
    flight.add_event(Process::SURFACES, 1217, 0, Event::Missed { frame: Frame(1211), count: 6 });
    assert_eq!(flight.assert_clean().frames.missed, 16);
}

/// The surface stops before `climb`, its record has a gap from frame 1120, and it restarts on the record of `base`.
/// The lane applies the records of `applied`, and no other from `climb` to frame 1140.
fn create_killed_surface(base: u64, applied: std::ops::Range<u64>) -> Flight {
    let mut flight = Flight::from_plan(Plan { missed: 1130..1140, reset: true, base: Some(base), ..<_>::default() });
    flight.remove_events(&[AIRFRAME], CLIMB_FRAME..1140);
    flight.remove_events(&[Process::DEVICES[0]], CLIMB_FRAME..applied.start);
    flight.remove_events(&[Process::DEVICES[0]], applied.end..1130);
    for (frame, phase) in [(1120, FaultPhase::Start), (1138, FaultPhase::End)] {
        flight.add_event(AIRFRAME, frame, 0, Event::Unrecorded { cause: GapCause::HostDown, phase });
    }
    flight.add_event(AIRFRAME, 1138, 1, Event::Started { pid: 2 });
    flight.add_epoch(1138, 2, EpochCause::Restart, base, None);
    flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns = get_time_ns(1139, 0);
    flight
}

#[test]
fn p3_setpoint_that_a_killed_surface_does_not_remember_did_not_execute() {
    for first_applied in [CLIMB_FRAME, CLIMB_FRAME + 10] {
        let mut flight = create_killed_surface(CLIMB_FRAME - 1, first_applied..1130);
        flight.events.retain(|event| !matches!(event.event, Event::Executed { .. }));
        let (id, reason) = (create_id("climb"), "expired".to_owned());
        flight.get_event(Process::CLIENT, 1139, 0).event = Event::Reported { id, state: CommandState::Refused, reason };
        let counts = flight.assert_clean().commands.counts;
        assert_eq!((counts.executed, counts.first_binding_to_execution_frames_max), (1, 0));
    }
}

#[test]
fn p1_record_of_the_old_epoch_that_the_devices_accept_after_the_surface_s_restart_is_no_output() {
    let flight = create_killed_surface(1129, CLIMB_FRAME..1130);
    // The gap and the restart move into the frames that the lane applied, and the surface continues from an earlier one.
    let mut early = create_killed_surface(1120, CLIMB_FRAME..1130);
    for event in early.events.iter_mut().filter(|event| event.process == AIRFRAME) {
        if (get_time_ns(1138, 0)..get_time_ns(1139, 0)).contains(&event.time_ns) {
            event.time_ns -= get_time_ns(1138, 0) - get_time_ns(1127, 0);
        }
    }
    assert_eq!(early.assert_clean().frames.applied + 3, flight.assert_clean().frames.applied);
}

#[test]
fn p3_setpoint_that_a_killed_surface_remembers_executed_with_the_first_majority() {
    for end in [1110, 1130] {
        assert_eq!(create_killed_surface(end - 1, CLIMB_FRAME..end).assert_clean().commands.counts.executed, 2);
        create_killed_surface(end - 1, CLIMB_FRAME + 6..end).assert_violation(P3, "outside 0 to 5 frames");
        let mut flight = create_killed_surface(end - 1, CLIMB_FRAME..end);
        let (id, reason) = (create_id("climb"), "expired".to_owned());
        flight.get_event(Process::CLIENT, 1139, 0).event = Event::Reported { id, state: CommandState::Refused, reason };
        flight.assert_violation(P2, "executed, and was reported refused");
    }
}

/// Bug 1273.
#[test]
fn p4_stalled_surface_may_catch_up_on_outputs_whose_second_device_is_unrecorded() {
    let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
    flight.remove_events(&[Process::DEVICES[2]], 1200..1400);
    flight.add_gap(&[Process::LANES[1], Process::DEVICES[1]], 1150..1450);
    stall_surface(&mut flight, 1200..1400);
    assert_eq!(flight.assert_clean().frames.missed, 0);
}

/// Bug 1410.
#[test]
fn p4_stalled_surface_may_catch_up_on_an_output_that_is_aligned_before_its_last_move() {
    let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
    let early_processes = [Process::LANES[2], Process::DEVICES[2]];
    flight.remove_events(&early_processes, 1199..1200);
    flight.add_event(Process::LANES[2], 1200, 0, Event::Missed { frame: Frame(1199), count: 1 });
    stall_surface(&mut flight, 1200..1400);
    let align_event = |timed: TimedEvent| {
        let is_early = early_processes.contains(&timed.process) && timed.time_ns >= get_time_ns(1200, 0);
        let (aligned_ns, frame_time_ns) = (timed.time_ns - i64::from(is_early) * (FRAME_NS + 1000), timed.time_ns);
        RecordedEvent { clock: ClockId::default(), aligned_ns, is_alignment_ambiguous: false, frame_time_ns, timed }
    };
    let mut events = Vec::from_iter(flight.sort_events().into_iter().map(align_event));
    events.sort_by_key(|event| event.aligned_ns);
    let mut checker = AircraftChecker::new(0, gerrow_law::create_reference_law(), &flight.manifest);
    events.into_iter().for_each(|event| checker.observe_recorded(event));
    let report = checker.finish_report();
    assert!(report.violations.is_empty() && report.frames.missed == 0, "{:?}", report.violations);
}

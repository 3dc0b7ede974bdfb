//! A lane that starts inside the window: late, or as the successor of one that still runs.

use gerrow_checker::Promise::{P1, P4};
use gerrow_checker::{AircraftChecker, Report};
use gerrow_law::create_reference_law;
use gerrow_record::*;

use crate::flight::*;
use crate::lanes::{create_plan, mark_missed};

const LANE: Process = Process::LANES[2];
const DEVICE: Process = Process::DEVICES[2];
/// [`check_moves`] puts this event on host 0, whatever its time.
const PREDECESSOR_MARK: Event = Event::Missed { frame: Frame(1210), count: 100 };

/// `LANE` has no event before its start, is fenced in `fence_frame`, and has its first outcome in frame 1100.
fn create_late_start(fence_frame: u64) -> Flight {
    let mut flight = Flight::from_plan(create_plan());
    flight.remove_events(&[LANE, DEVICE], 0..1100);
    flight.add_event(LANE, fence_frame - 1, 0, Event::Started { pid: 1 });
    flight.add_event(LANE, fence_frame - 1, 1, Event::Clock { frame_time_ns: get_time_ns(fence_frame - 1, 1) });
    flight.add_event(LANE, fence_frame, 500, create_fence(fence_frame - 1));
    flight
}

fn create_fence(frame: u64) -> Event {
    Event::Fenced { fencing_token: 1, epoch: Epoch(1), frame: Frame(frame) }
}

#[test]
fn p4_lane_needs_outcomes_only_for_the_frames_after_its_first_fence() {
    assert_eq!(create_late_start(1099).assert_clean().frames.missed, 0);
    create_late_start(950).assert_violation(P4, "frames 1000 to 1099 are neither applied nor marked missed");
    let mut flight = create_late_start(1050);
    flight.add_event(LANE, 1099, 0, create_fence(1098));
    flight.assert_violation(P4, "frames 1052 to 1099 are neither applied nor marked missed");
}

/// `processes` move to host 1 and start there in frame `start_frame`. Their predecessors on host 0 run for ten more frames.
fn check_moves(mut flight: Flight, processes: &[Process], start_frame: u64) -> Report {
    (flight.manifest.host_count, flight.manifest.placement) = (2, vec![vec![0; Process::COUNT]]);
    for &subject in processes.iter().filter(|&&process| process != DEVICE) {
        flight.add_event(Process::RUNNER, start_frame - 1, 0, Event::Moved { subject, host: 1, slot_version: 1 });
        flight.add_event(subject, start_frame, 0, Event::Started { pid: 2 });
        flight.add_event(subject, start_frame, 1, Event::Clock { frame_time_ns: get_time_ns(start_frame, 1) });
    }
    let start_times_ns = get_time_ns(start_frame, 0)..=get_time_ns(start_frame, 1);
    let mut checker = AircraftChecker::new(0, create_reference_law(), &flight.manifest);
    for timed in flight.sort_events() {
        let time_ns = timed.time_ns;
        let is_successor = processes.contains(&timed.process)
            && timed.event != PREDECESSOR_MARK
            && (time_ns >= get_time_ns(start_frame + 10, 0) || start_times_ns.contains(&time_ns));
        let clock = ClockId { host: is_successor.into(), ..<_>::default() };
        checker.observe_recorded(RecordedEvent {
            clock,
            aligned_ns: time_ns,
            is_alignment_ambiguous: false,
            frame_time_ns: time_ns,
            timed,
        });
    }
    checker.finish_report()
}

/// Frame 1205 needs the predecessor of `LANE`.
fn check_move(edit: impl FnOnce(&mut Flight)) -> Report {
    let mut flight = Flight::from_plan(create_plan());
    mark_missed(&mut flight, &[0], 1205);
    edit(&mut flight);
    check_moves(flight, &[LANE, DEVICE], 1200)
}

#[test]
fn p1_p3_samples_votes_and_bindings_of_a_process_whose_successor_has_started_are_evidence() {
    let moved = [Process::SENSORS[2], Process::CHANNELS[2], Process::CONTROLLERS[0]];
    let create_flight = |silent: &[Process]| {
        let mut flight = Flight::from_plan(create_plan());
        flight.remove_events(silent, DROP_FRAME..DROP_FRAME + 1);
        flight
    };
    assert_eq!(check_moves(create_flight(&Process::CHANNELS[..1]), &moved, DROP_FRAME - 5).violations, []);
    let violations = check_moves(create_flight(&Process::CHANNELS[..2]), &moved, DROP_FRAME - 5).violations;
    assert!(violations.iter().any(|violation| violation.detail.contains("votes of 1 healthy")), "{violations:?}");
}

#[test]
fn p4_lane_whose_successor_has_started_completes_a_majority() {
    let report = check_move(|_| {});
    assert_eq!((report.violations, report.frames.missed), (Vec::new(), 0));
    let report = check_move(|flight| flight.remove_events(&[DEVICE], 1205..1206));
    assert!(report.violations[0].detail.contains("which 1 of its devices accepted"), "{:?}", report.violations);
}

#[test]
fn p1_output_of_a_lane_whose_successor_has_started_is_compared_with_the_vote() {
    let report = check_move(|flight| {
        let Event::Applied { output, .. } = &mut flight.get_event(LANE, 1205, 400).event else { panic!() };
        output[0] += 0.5;
    });
    assert_eq!(report.violations.iter().map(|violation| violation.promise).collect::<Vec<_>>(), [P1]);
}

#[test]
fn p4_second_move_does_not_revive_the_lane_that_the_first_has_replaced() {
    let report = check_move(|flight| {
        flight.add_event(Process::RUNNER, 1300, 0, Event::Moved { subject: LANE, host: 2, slot_version: 2 });
        flight.add_event(LANE, 1310, 0, PREDECESSOR_MARK);
    });
    assert_eq!(report.violations, []);
}

/// `LANE` leaves the paused host 0 in frame 1200, and moves back in frame 1400. That host resumes in frame 1405, and starts
/// the successor in frame 1408. The event `late_mark` is from that host.
fn check_return(late_mark: (u64, Event)) -> Report {
    let mut flight = Flight::from_plan(create_plan());
    (flight.manifest.host_count, flight.manifest.placement) = (2, vec![vec![0; Process::COUNT]]);
    flight.remove_events(&[LANE, DEVICE], 1100..1205);
    flight.remove_events(&[LANE, DEVICE], 1400..1410);
    for (frame, start_frame, host, slot_version) in [(1200, 1202, 1, 1), (1400, 1408, 0, 2)] {
        flight.add_event(Process::RUNNER, frame, 0, Event::Moved { subject: LANE, host, slot_version });
        flight.add_event(LANE, start_frame, 0, Event::Started { pid: 2 });
    }
    flight.add_event(LANE, late_mark.0, 0, late_mark.1);
    let mut checker = AircraftChecker::new(0, create_reference_law(), &flight.manifest);
    for timed in flight.sort_events() {
        let (time_ns, away_ns) = (timed.time_ns, get_time_ns(1200, 0)..get_time_ns(1400, 0));
        let is_away = [LANE, DEVICE].contains(&timed.process) && away_ns.contains(&time_ns);
        let clock = ClockId { host: is_away.into(), ..<_>::default() };
        let (aligned_ns, frame_time_ns) = (time_ns, time_ns);
        checker.observe_recorded(RecordedEvent {
            clock,
            aligned_ns,
            is_alignment_ambiguous: false,
            frame_time_ns,
            timed,
        });
    }
    checker.finish_report()
}

#[test]
fn p4_host_to_which_a_lane_returns_must_not_mark_frames_that_another_host_applied() {
    let create_mark = |first, end| Event::Missed { frame: Frame(first), count: end - first };
    // By the process that was paused, and by its successor, which inherits its last frame.
    for late_mark in [(1405, create_mark(1100, 1405)), (1409, create_mark(1100, 1410)), (1409, create_mark(1099, 1410))]
    {
        let violations = check_return(late_mark).violations;
        assert!(violations.iter().any(|own| own.detail.contains("already had its outcome")), "{violations:?}");
    }
}

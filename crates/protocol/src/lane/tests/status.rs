//! What a lane reports of a surface whose word is old.

use super::*;

/// Returns a lane that has run in each frame up to `FRAME`, whose record the surface has reported.
fn start_flying_lane() -> (Lane, TestProcess, SurfaceReport) {
    let (mut lane, mut process) = start_lane();
    let report = SurfaceReport { clock_frame: FRAME, ..create_moved_report(FRAME) };
    deliver_report(&mut lane, &mut process, &report);
    process.outbox.clear();
    (lane, process, report)
}

fn count_safe_state_events(process: &mut TestProcess) -> usize {
    let is_entry = |action: &Action| matches!(action, Action::Record(Event::SafeState { entered: true, .. }));
    take_actions(&mut process.outbox.actions, |action| is_entry(action).then_some(())).len()
}

#[test]
fn p5_safe_state_whose_report_waited_through_a_pause_is_not_recorded() {
    for (report_age_frames, expected_count) in [(40, 0), (0, 1)] {
        let (mut lane, mut process, report) = start_flying_lane();
        process.set_frame(FRAME + 70);
        let clock_frame = FRAME + 70 - report_age_frames;
        deliver_report(&mut lane, &mut process, &SurfaceReport { epoch: Epoch(EPOCH.0 + 1), clock_frame, ..report });
        assert_eq!(count_safe_state_events(&mut process), expected_count, "report_age_frames {report_age_frames}");
    }
}

#[test]
fn p5_safe_state_of_a_surface_that_restarts_on_an_older_summary_follows_its_last_reported_output() {
    let (mut lane, mut process, _) = start_flying_lane();
    process.set_frame(FRAME + 4);
    let restarted = SurfaceReport {
        epoch: Epoch(EPOCH.0 + 1),
        clock_frame: FRAME + 4,
        missed_frames: None,
        ..create_moved_report(FRAME - 40)
    };
    deliver_report(&mut lane, &mut process, &restarted);
    let mut entry_frames = process.take_events().into_iter().filter_map(|event| match event {
        Event::SafeState { frame, entered: true } => Some(frame),
        _ => None,
    });
    assert_eq!(entry_frames.next(), Some(FRAME + 4));
}

#[test]
fn only_the_surface_s_own_count_is_reported_after_it_restarts_on_an_older_summary() {
    let (mut lane, mut process, _) = start_flying_lane();
    process.set_frame(FRAME + 4);
    let restarted = SurfaceReport {
        epoch: Epoch(EPOCH.0 + 1),
        clock_frame: FRAME + 4,
        missed_frames: None,
        ..create_moved_report(FRAME - 40)
    };
    deliver_report(&mut lane, &mut process, &restarted);
    assert_eq!(lane.describe_surface(FRAME + 4).missed_frames, None);
    let missed_frames = Some(crate::message::MissedFrames { first_frame: FRAME + 2, count: 2 });
    deliver_report(
        &mut lane,
        &mut process,
        &SurfaceReport { number: restarted.number + 1, missed_frames, ..restarted },
    );
    assert_eq!(lane.describe_surface(FRAME + 4).missed_frames, missed_frames);
}

#[test]
fn frames_with_a_record_count_as_missed_only_on_the_surface_s_word() {
    let (mut lane, mut process, report) = start_flying_lane();
    for frame in (1..=100).map(|offset| FRAME + offset) {
        process.set_frame(frame);
        if frame <= FRAME + 50 {
            lane.change_lock(&process.create_context(), |agreement, _| {
                agreement.learn_lock(Lock::Chosen(create_first_record(frame)))
            });
        }
        lane.poll(&mut process.create_context());
    }
    let silent = lane.describe_surface(FRAME + 100);
    assert_eq!((silent.safe_state, silent.missed_frames.unwrap().count), (true, 0));
    let safe = SurfaceReport { epoch: Epoch(EPOCH.0 + 1), clock_frame: FRAME + 90, ..report };
    deliver_report(&mut lane, &mut process, &safe);
    assert_eq!(lane.describe_surface(FRAME + 100).missed_frames.unwrap().count, 89);
}

#[test]
fn p5_restarted_lane_reports_a_surface_that_never_fences_it_as_silent() {
    let (mut lane, mut process) = boot_lane();
    deliver_report(&mut lane, &mut process, &SurfaceReport { grants: [None; 3], ..create_moved_report(FRAME) });
    for offset in 1..100 {
        process.set_frame(FRAME + offset);
        lane.poll(&mut process.create_context());
        let report = lane.describe_surface(FRAME + offset);
        assert_eq!([report.safe_state, report.is_surface_silent], [offset >= 30; 2], "offset {offset}");
    }
    deliver_report(&mut lane, &mut process, &SurfaceReport { number: 3, ..create_moved_report(FRAME + 99) });
    assert!(!lane.describe_surface(FRAME + 99).safe_state);
}

#[test]
fn p5_lane_reports_a_safe_surface_before_its_first_frame() {
    let (mut lane, mut process) = boot_lane();
    deliver_report(&mut lane, &mut process, &SurfaceReport { epoch: Epoch(EPOCH.0 + 1), ..create_moved_report(FRAME) });
    assert!(!lane.frames.is_started() && lane.describe_surface(FRAME).safe_state);
}

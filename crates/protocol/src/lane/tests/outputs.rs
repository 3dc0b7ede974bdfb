//! P2 and P5: when an output counts as confirmed, and when the safe state begins.

use super::*;
use crate::frame_sets::OutputTally;

fn apply_output() -> (Outputs, TestProcess) {
    let (mut outputs, mut process) = (Outputs::default(), TestProcess::new(Process::SURFACES));
    outputs.mark_applied(FRAME, &mut process.create_context());
    (outputs, process)
}

#[test]
fn application_is_confirmed_once_by_a_later_clock_reading_inside_its_frame() {
    for (steps_ns, expected) in [([0, 0], false), ([1, 0], true), ([FRAME_NS, 0], false), ([2, -1], false)] {
        let (mut outputs, mut process) = apply_output();
        for step_ns in steps_ns {
            process.now_ns += step_ns;
            process.create_context();
        }
        let results = [(); 2].map(|()| outputs.confirm_application(&mut process.create_context()));
        assert_eq!(results, [expected, false], "steps_ns {steps_ns:?}");
    }
}

#[test]
fn output_counts_only_when_two_lanes_report_the_same_frame() {
    let (mut outputs, mut process) = apply_output();
    process.now_ns += 1;
    outputs.confirm_application(&mut process.create_context());
    outputs.merge_confirmation(FRAME - 1, Frame(0));
    assert_eq!((outputs.get_last_output(), outputs.confirmed_output), (None, Frame(0)));
    outputs.merge_applications(outputs.applied);
    outputs.merge_confirmation(FRAME, Frame(0));
    assert_eq!((outputs.get_last_output(), outputs.confirmed_output), (Some(FRAME), FRAME));
}

#[test]
fn safe_state_begins_5_missed_frames_after_the_last_output_of_any_majority() {
    for last_output in [FRAME, FRAME + 3] {
        let (mut outputs, mut process) = apply_output();
        outputs.merge_tally(Some(OutputTally::start_at(last_output)));
        let entry_frame = (1..20).map(|age| FRAME + age).find(|&frame| {
            outputs.mark_missed_before(frame, &mut process.create_context());
            outputs.safe_state
        });
        assert_eq!(entry_frame, Some(last_output + 6));
    }
}

#[test]
fn paused_lane_does_not_enter_the_safe_state_before_its_peers_can_reply() {
    let (mut outputs, mut process) = apply_output();
    assert!(outputs.mark_missed_before(FRAME + 50, &mut process.create_context()));
    assert!(!outputs.safe_state);
}

#[test]
fn report_counts_a_frame_as_missed_once_it_is_over_without_a_majority_s_output() {
    let summarize_report = |lane: &Lane, frame| {
        let RoleReport::Surfaces(report) = lane.create_report(frame) else { unreachable!() };
        (report.has_flown, report.recent_applied & 0b1111, report.missed_count)
    };
    let (mut lane, _) = start_lane();
    assert_eq!(summarize_report(&lane, FRAME), (false, 0, 0));
    (lane.outputs, _) = apply_output();
    assert_eq!(summarize_report(&lane, FRAME + 1), (true, 0b10, 0));
    assert_eq!(summarize_report(&lane, FRAME + 2), (true, 0, 0));
    (lane.outputs.tally, lane.outputs.safe_state) = (Some(OutputTally::start_at(FRAME)), true);
    assert_eq!(summarize_report(&lane, FRAME + 1), (true, 0b1110, 0));
    assert_eq!(summarize_report(&lane, FRAME + 8), (true, 0, 7));
}

//! P2: the evidence that a lane needs for each receipt of a setpoint.

use gerrow_law::surface::Execution;
use gerrow_record::Sequence;
use gerrow_record::reference::SET_ALTITUDE;

use super::*;
use crate::message::{Command, Outcome};

/// The expiry of every command of the fixtures.
const EXPIRY: Frame = Frame(FRAME.0 + 20);

/// Returns the receipt for the command 7 of `epoch`, from a lane that gets `report` after the inquiry.
fn find_outcome(epoch: Epoch, mut report: SurfaceReport, is_answer: bool) -> Option<Outcome> {
    let (mut lane, mut process) = start_lane();
    let command =
        sign_command(Command { incarnation: Incarnation::from_epoch(epoch), ..create_command(7, SET_ALTITUDE) });
    process.deliver_message(
        &mut lane,
        Process::GATEWAY,
        Message::Inquiry { command, invalidation: Some(Default::default()) },
    );
    report.grants[0].as_mut().unwrap().answered_number = take_requests(&mut process)[0].number - u64::from(!is_answer);
    deliver_report(&mut lane, &mut process, &report);
    process.take_receipts(Process::GATEWAY).pop().map(|(_, outcome)| outcome)
}

fn create_executed_report(sequences: impl IntoIterator<Item = u64>, durable_sequence: u64) -> SurfaceReport {
    let executions =
        sequences.into_iter().map(|sequence| Execution { sequence: Sequence(sequence), frame: FRAME }).collect();
    SurfaceReport { executions, durable_sequence: Sequence(durable_sequence), ..create_moved_report(EXPIRY) }
}

#[test]
fn setpoint_is_executed_only_if_the_surface_lists_it_as_durable() {
    assert_eq!(find_outcome(EPOCH, create_executed_report([5, 7], 7), true), Some(create_execution(FRAME)));
    assert_eq!(find_outcome(Epoch(0), create_executed_report([7, 8], 8), true), Some(create_execution(FRAME)));
    let applied = Outcome::Applied { bound_frame: FRAME, executed_frame: FRAME };
    assert_eq!(find_outcome(EPOCH, create_executed_report([5, 7], 5), true), Some(applied));
}

#[test]
fn setpoint_is_closed_only_by_a_newer_report_that_has_reached_its_expiry_or_a_later_epoch() {
    let later = SurfaceReport { epoch: Epoch(EPOCH.0 + 1), ..create_moved_report(FRAME) };
    for (report, expected) in [
        (create_moved_report(EXPIRY - 1), None),
        (create_moved_report(EXPIRY), Some(Outcome::Closed)),
        (create_executed_report([6, 8], 8), Some(Outcome::Closed)),
        (later, Some(Outcome::Closed)),
    ] {
        assert_eq!(find_outcome(EPOCH, report.clone(), false), None);
        assert_eq!(find_outcome(EPOCH, report, true), expected);
    }
}

#[test]
fn setpoint_that_the_surface_may_have_forgotten_is_indeterminate() {
    let mut report = create_moved_report(EXPIRY);
    report.known_epochs.earlier.push(Epoch(10)..Epoch(20));
    for (epoch, expected) in [
        (9, Outcome::Indeterminate),
        (19, Outcome::Closed),
        (20, Outcome::Indeterminate),
        (EPOCH.0 + 1, Outcome::Indeterminate),
    ] {
        assert_eq!(find_outcome(Epoch(epoch), report.clone(), true), Some(expected), "epoch {epoch}");
    }
    assert_eq!(find_outcome(EPOCH, create_executed_report(8..71, 70), true), Some(Outcome::Closed));
    assert_eq!(find_outcome(EPOCH, create_executed_report(8..72, 71), true), Some(Outcome::Evicted));
    assert_eq!(find_outcome(EPOCH, create_executed_report(8..72, 6), true), None);
    assert_eq!(find_outcome(Epoch(9), create_executed_report(8..72, 71), true), Some(Outcome::Indeterminate));
}

//! Which setpoints the gateway refuses, and which it restores.

use gerrow_law::{Envelope, Setpoints};
use gerrow_record::CommandAction::SetAirspeed;
use gerrow_record::Epoch;

use super::*;
use crate::message::FrameRecord;

/// Returns a journal whose latest executed altitude command has the sequence number 5.
fn create_journal(is_complete: bool) -> JournalSummary {
    let command = create_command(5, SetAltitude);
    let record = CommandRecord {
        state: CommandState::Executed,
        mark: Some(command.compute_mark()),
        signed: Some(sign_command(command.clone())),
        ..CommandRecord::new(command.spec, None)
    };
    let journal = JournalSummary { executed_setpoints: [Some(record), None, None], ..JournalSummary::default() };
    if is_complete { complete_journal(journal) } else { journal }
}

/// The surface flies in `epoch`, and lost its memory in `first_epoch`.
fn report_altitude(gateway: &mut TestGateway, [first_epoch, epoch]: [Epoch; 2], sequence: u64) {
    let mut summary = FrameRecord { epoch, ..create_record(FRAME, Digest::GENESIS) }.create_summary(Digest::GENESIS);
    summary.history.sequences[0] = Sequence(sequence);
    gateway.update_lanes(|_, report| (report.first_epoch, report.summary) = (Some(first_epoch), Some(summary)));
}

#[test]
fn setpoint_is_superseded_only_by_one_that_was_issued_later_and_not_in_the_future() {
    for (issue_delta_ms, clock_step_ms, is_superseded) in [(-1, 0, true), (0, 0, false), (1, 1, false), (-1, -1, false)]
    {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("first", SetAltitude);
        gateway.submit_command(Submission {
            issued_at_ms: gateway.get_unix_ms().checked_add_signed(issue_delta_ms),
            now_unix_ms: gateway.get_unix_ms().saturating_add_signed(clock_step_ms),
            ..gateway.create_submission("second", SetAltitude)
        });
        assert_eq!(gateway.journal["second"].rejection_cause, is_superseded.then_some(RejectionCause::Superseded));
    }
}

#[test]
fn altitude_and_airspeed_are_checked_against_every_value_that_the_other_can_take() {
    // The minimum airspeed is 30 m/s plus an eighth of the altitude.
    let envelope = Envelope { min_airspeed_m_s_per_m: 0.125, ..Envelope::WIDEST };
    let initial = Setpoints { altitude_m: 80.0, heading_deg: 0.0, airspeed_m_s: 130.0 };
    let mut gateway = TestGateway::with_complete_journal();
    for (action, value, expected) in [
        (SetAirspeed, 39.0, Some(RejectionCause::AirspeedTooLow { min_m_s: 40, max_m_s: 300 })),
        (SetAltitude, 801.0, Some(RejectionCause::AltitudeTooHigh { min_m: 0, max_m: 800 })),
        (SetAltitude, 800.0, None),
        (SetAirspeed, 129.0, Some(RejectionCause::AirspeedTooLow { min_m_s: 130, max_m_s: 300 })),
        (SetAirspeed, 130.0, None),
    ] {
        let mut submission = gateway.create_submission(&value.to_string(), action);
        (submission.spec.value, submission.envelope) = (Some(value), Some((envelope, initial)));
        gateway.submit_command(submission.clone());
        assert_eq!(gateway.journal[&value.to_string()].rejection_cause, expected, "{action} {value}");
        // A signed command can still execute after its cancellation.
        gateway.uplink.cancel_command(&submission.spec.id);
        gateway.poll_uplink();
    }
}

#[test]
fn executed_setpoint_is_restored_once_and_only_if_the_surface_has_lost_it_with_its_memory() {
    for (is_complete, epochs, sequence, safe_state, expected) in [
        (true, [Epoch(901); 2], 4, false, &["5"][..]),
        (true, [Epoch(901); 2], 5, false, &[]),
        (true, [EPOCH; 2], 4, false, &[]),
        (true, [EPOCH, Epoch(901)], 4, false, &[]),
        (true, [Epoch(901); 2], 4, true, &[]),
        (false, [Epoch(901); 2], 4, false, &[]),
    ] {
        let mut gateway = TestGateway::new(create_journal(is_complete));
        report_altitude(&mut gateway, epochs, sequence);
        gateway.update_lanes(|_, report| report.safe_state = safe_state);
        let issued_at_ms = Some(gateway.get_unix_ms() + 20);
        gateway.run_frames(if is_complete { 200 } else { 80 });
        let records = || gateway.uplink.queue.iter().map(|open| &open.record);
        let restored: Vec<_> = records().map(|record| record.restores.as_ref().unwrap().as_str()).collect();
        assert_eq!(restored, expected, "{is_complete}, epochs {epochs:?}, sequence {sequence}, {safe_state}");
        assert!(records().all(|record| record.issued_at_ms == issued_at_ms && record.spec.id.as_str() != "5"));
    }
}

#[test]
fn restoration_repeats_neither_an_older_setpoint_nor_one_that_did_not_execute() {
    for (sequence, outcome, expected) in
        [(6, create_execution(FRAME), "6"), (3, create_execution(FRAME), "5"), (6, Outcome::Closed, "5")]
    {
        let mut gateway = TestGateway::new(create_journal(true));
        let entry = create_entry(create_command(sequence, SetAltitude), Some(outcome));
        gateway.uplink.import_entry(&ChainEntry::Signed(entry));
        report_altitude(&mut gateway, [Epoch(901); 2], 0);
        gateway.run_frames(1);
        assert_eq!(gateway.uplink.queue[0].record.restores, expected.parse().ok());
    }
}

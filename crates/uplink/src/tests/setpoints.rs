//! Which setpoints the gateway refuses, and which it restores.

use gerrow_law::{Envelope, Setpoints};
use gerrow_record::Epoch;
use gerrow_record::reference::SET_AIRSPEED;

use super::*;
use gerrow_protocol::message::FrameRecord;

/// Returns a journal whose latest executed altitude command has the sequence number 5.
fn create_journal(is_complete: bool) -> JournalSummary {
    let command = create_command(5, SET_ALTITUDE);
    let record = CommandRecord {
        state: CommandState::Executed,
        mark: Some(command.compute_mark()),
        signed: Some(sign_command(command.clone())),
        ..CommandRecord::new(command.spec, None)
    };
    let journal = JournalSummary { executed_setpoints: vec![record], ..JournalSummary::default() };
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
    for (issue_delta_ms, clock_step_ms, is_superseded) in
        [(-1, 0, true), (0, 0, false), (1, 1, false), (-1, -1000, true), (-1, -1001, false)]
    {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("first", SET_ALTITUDE);
        gateway.submit_command(Submission {
            issued_at_ms: gateway.get_unix_ms().checked_add_signed(issue_delta_ms),
            now_unix_ms: gateway.get_unix_ms().saturating_add_signed(clock_step_ms),
            ..gateway.create_submission("second", SET_ALTITUDE)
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
    gateway.update_lanes(|_, report| report.summary.as_mut().unwrap().setpoints = initial.into());
    gateway.run_frames(1);
    for (action, value, expected) in [
        (SET_AIRSPEED, 39.0, Some(RejectionCause::AirspeedTooLow { min_m_s: 40, max_m_s: 300 })),
        (SET_ALTITUDE, 801.0, Some(RejectionCause::AltitudeTooHigh { min_m: 0, max_m: 800 })),
        (SET_ALTITUDE, 800.0, None),
        (SET_AIRSPEED, 129.0, Some(RejectionCause::AirspeedTooLow { min_m_s: 130, max_m_s: 300 })),
        (SET_AIRSPEED, 130.0, None),
    ] {
        let mut submission = gateway.create_submission(&value.to_string(), action);
        (submission.spec.value, submission.envelope) = (value.into(), Some((envelope, initial.into())));
        gateway.submit_command(submission.clone());
        assert_eq!(gateway.journal[&value.to_string()].rejection_cause, expected, "{action} {value}");
        // A signed command can still execute after its cancellation.
        gateway.uplink.cancel_command(&submission.spec.id, None);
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
        assert!(records().all(|record| record.get_start_time_ms() == issued_at_ms && record.spec.id.as_str() != "5"));
    }
}

#[test]
fn restoration_repeats_neither_an_older_setpoint_nor_one_that_did_not_execute() {
    for (sequence, outcome, expected) in
        [(6, create_execution(FRAME), "6"), (3, create_execution(FRAME), "5"), (6, Outcome::Closed, "5")]
    {
        let mut gateway = TestGateway::new(create_journal(true));
        let entry = create_entry(create_command(sequence, SET_ALTITUDE), Some(outcome));
        gateway.uplink.import_entry(&ChainEntry::Signed(entry));
        report_altitude(&mut gateway, [Epoch(901); 2], 0);
        let frame_count = gateway.wait_until(|gateway| !gateway.uplink.queue.is_empty());
        // A closure for one epoch leaves the outcome open, so the restoration waits for the controllers.
        assert_eq!(frame_count, Some(if outcome == Outcome::Closed { 151 } else { 1 }));
        assert_eq!(gateway.uplink.queue[0].record.restores, expected.parse().ok());
    }
}

/// Submits an altitude that was issued `lead_ms` after now, and returns why it is rejected.
fn submit_altitude(gateway: &mut TestGateway, id: &str, lead_ms: i64) -> Option<RejectionCause> {
    let issued_at_ms = gateway.get_unix_ms().checked_add_signed(lead_ms);
    gateway.submit_command(Submission { issued_at_ms, ..gateway.create_submission(id, SET_ALTITUDE) });
    gateway.journal[id].rejection_cause
}

#[test]
fn client_s_clock_lead_orders_setpoints_and_does_not_prolong_the_time_to_live() {
    let mut gateway = TestGateway::with_complete_journal();
    assert_eq!(submit_altitude(&mut gateway, "later", 900), None);
    assert_eq!(submit_altitude(&mut gateway, "earlier", 800), Some(RejectionCause::Superseded));
    assert_eq!(gateway.wait_for_rejection("later"), Some((500, RejectionCause::Expired)));
}

#[test]
fn issue_time_from_before_a_step_of_the_clock_hides_no_later_one() {
    let mut gateway = TestGateway::with_complete_journal();
    let future_ms = gateway.get_unix_ms() + 3_600_000;
    gateway.submit_command(Submission::new(create_spec("future", SET_ALTITUDE), DEFAULT_TTL_MS, future_ms));
    assert_eq!(submit_altitude(&mut gateway, "later", 0), None);
    assert_eq!(submit_altitude(&mut gateway, "earlier", -1), Some(RejectionCause::Superseded));
}

#[test]
fn issue_time_outlives_a_restart_and_the_loss_of_the_journal() {
    for ttl_ms in [DEFAULT_TTL_MS, 0] {
        let mut earlier = TestGateway::with_complete_journal();
        let submission = earlier.create_submission("later", SET_ALTITUDE);
        earlier.submit_command(Submission { ttl_ms, operator: Some("day".into()), ..submission });
        let row = earlier.journal["later"].clone();
        let record = earlier.records[&row.mark.unwrap()].clone();

        let mut refilled = TestGateway::with_complete_journal();
        let imported = refilled.uplink.import_entry(&ChainEntry::seal_record(get_keys(Process::GATEWAY), record, None));
        assert_eq!(imported.map(|row| (row.ttl_ms, row.acceptance)), Some((row.ttl_ms, row.acceptance.clone())));
        let journal = JournalSummary { ranked_setpoints: vec![row], ..JournalSummary::default() };
        for mut gateway in [refilled, TestGateway::new(complete_journal(journal))] {
            assert_eq!(submit_altitude(&mut gateway, "earlier", -1), Some(RejectionCause::Superseded));
        }
    }
}

/// Bug 793.
#[test]
fn p3_restart_that_was_issued_before_an_accepted_fuel_cut_is_refused_by_any_leader() {
    use gerrow_record::reference::RESTART_ENGINE;
    let mut first = TestGateway::with_complete_journal();
    let cut_ms = first.get_unix_ms();
    first.submit_action("cut", CUT_FUEL_VALVE);
    let row = first.journal["cut"].clone();
    let record = first.records[&row.mark.unwrap()].clone();
    let mut refilled = TestGateway::with_complete_journal();
    refilled.uplink.import_entry(&ChainEntry::seal_record(get_keys(Process::GATEWAY), record, None));
    let journal = JournalSummary { ranked_setpoints: vec![row], ..JournalSummary::default() };
    for mut gateway in [first, refilled, TestGateway::new(complete_journal(journal))] {
        for (id, action, issued_at_ms, expected) in [
            ("earlier", RESTART_ENGINE, cut_ms - 1, Some(RejectionCause::Superseded)),
            ("later", RESTART_ENGINE, cut_ms, None),
            ("unrelated", RELEASE_CARGO, cut_ms - 1, None),
            ("earlier-cut", CUT_FUEL_VALVE, cut_ms - 1, None),
        ] {
            let submission = gateway.create_submission(id, action);
            gateway.submit_command(Submission { issued_at_ms: Some(issued_at_ms), is_new_id: true, ..submission });
            assert_eq!(gateway.journal[id].rejection_cause, expected, "{id}");
        }
    }
}

/// Returns the ID that the first open command restores.
fn get_restored_id(gateway: &TestGateway) -> Option<&str> {
    Some(gateway.uplink.queue.front()?.record.restores.as_ref()?.as_str())
}

#[test]
fn restoration_waits_3_s_for_the_outcome_of_a_later_setpoint_and_then_has_the_rank_of_its_original() {
    let later = create_command(6, SET_ALTITUDE);
    let mut gateway = TestGateway::new(create_journal(true));
    gateway.uplink.import_entry(&ChainEntry::Signed(create_entry(later.clone(), None)));
    report_altitude(&mut gateway, [Epoch(901); 2], 0);
    assert_eq!(gateway.wait_until(|gateway| get_restored_id(gateway) == Some("5")), Some(151));
    let restoration = gateway.uplink.queue[0].get_sent().unwrap().clone();
    let receipts = [restoration.clone(), later].map(|command| create_entry(command, Some(create_execution(FRAME))));
    for receipt in receipts.clone() {
        gateway.receive_message(Process::SURFACES, &Message::Entry(receipt));
    }
    gateway.poll_uplink();

    let executed_setpoints = [Some(gateway.journal[restoration.spec.id.as_str()].clone()), None, None];
    let ranked_setpoints = vec![gateway.journal["6"].clone()];
    let journal = JournalSummary {
        executed_setpoints: executed_setpoints.into_iter().flatten().collect(),
        ranked_setpoints,
        ..JournalSummary::default()
    };
    let mut refilled = TestGateway::with_complete_journal();
    receipts.into_iter().for_each(|receipt| _ = refilled.uplink.import_entry(&ChainEntry::Signed(receipt)));
    for mut gateway in [gateway, TestGateway::new(complete_journal(journal)), refilled] {
        report_altitude(&mut gateway, [Epoch(901); 2], restoration.sequence.0);
        assert!(gateway.wait_until(|gateway| get_restored_id(gateway) == Some("6")).is_some());
    }
}

#[test]
fn unknown_setpoint_limits_the_other_only_until_a_later_one_has_executed() {
    let envelope = Envelope { min_airspeed_m_s_per_m: 0.125, ..Envelope::WIDEST };
    let initial = Setpoints { altitude_m: 80.0, heading_deg: 0.0, airspeed_m_s: 130.0 };
    for (executed_sequence, is_refused) in [(4, true), (6, false)] {
        let mut gateway = TestGateway::with_complete_journal();
        let mut fast = create_command(executed_sequence, SET_AIRSPEED);
        fast.spec.value = 200.0.into();
        for entry in
            [create_entry(create_command(5, SET_AIRSPEED), None), create_entry(fast, Some(create_execution(FRAME)))]
        {
            gateway.uplink.import_entry(&ChainEntry::Signed(entry));
        }
        let mut submission = gateway.create_submission("climb", SET_ALTITUDE);
        (submission.spec.value, submission.envelope) = (1000.0.into(), Some((envelope, initial.into())));
        gateway.submit_command(submission);
        assert_eq!(gateway.journal["climb"].rejection_cause.is_some(), is_refused);
    }
}

#[test]
fn setpoint_that_precedes_the_first_report_is_checked_against_the_reported_setpoints() {
    let envelope = Envelope { min_airspeed_m_s_per_m: 0.125, ..Envelope::WIDEST };
    let too_high = RejectionCause::AltitudeTooHigh { min_m: 0, max_m: 80 };
    for (initial_m_s, flown_m_s, expected) in [(200.0, 40.0, Some(too_high)), (40.0, 200.0, None)] {
        let initial = Setpoints { altitude_m: 80.0, heading_deg: 0.0, airspeed_m_s: initial_m_s };
        let mut gateway = TestGateway::new(JournalSummary::default());
        let heartbeats = std::mem::take(&mut gateway.heartbeats);
        gateway.run_frames(150);
        let submission = gateway.create_submission("climb", SET_ALTITUDE);
        gateway.submit_command(Submission {
            is_new_id: true,
            envelope: Some((envelope, initial.into())),
            ..submission
        });
        gateway.heartbeats = heartbeats;
        gateway.update_lanes(|_, report| {
            let summary = report.summary.as_mut().unwrap();
            summary.setpoints.set_value(2, &flown_m_s.into());
            summary.history.sequences[2] = Sequence(5);
        });
        gateway.run_frames(150);
        assert_eq!(gateway.journal["climb"].rejection_cause, expected);
        assert_eq!(gateway.get_signed("climb").is_some(), expected.is_none());
    }
}

#[test]
fn unsigned_setpoint_is_superseded_by_a_fetched_one_that_was_issued_later() {
    let mut earlier = TestGateway::with_complete_journal();
    assert_eq!(submit_altitude(&mut earlier, "later", 900), None);
    let later = earlier.get_signed("later").unwrap();
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.remove(&Process::SURFACES);
    gateway.logs.clear();
    let issued_at_ms = Some(gateway.get_unix_ms() + 800);
    gateway.submit_command(Submission {
        is_new_id: true,
        issued_at_ms,
        ..gateway.create_submission("older", SET_ALTITUDE)
    });
    gateway.run_frames(VALIDITY_FRAMES + 10);
    let entry = ChainEntry::Signed(create_entry(later, Some(create_execution(FRAME))));
    gateway.logs.insert(Process::CONTROLLERS[0], vec![entry]);
    gateway.run_frames(100);
    let expected = (None, Some(RejectionCause::Superseded));
    assert_eq!((gateway.get_signed("older"), gateway.journal["older"].rejection_cause), expected);
}

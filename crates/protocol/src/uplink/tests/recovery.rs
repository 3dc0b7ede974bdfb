//! P2 and P3: what a gateway whose journal may be stale needs before it accepts, signs, resumes or refuses a command.

use super::*;

/// Returns a single gateway whose journal has `commands` as sent, with a time to live that started at Unix time 0.
fn restart_with_commands(commands: &[Command]) -> TestGateway {
    let create_row = |command: &Command| CommandRecord {
        state: CommandState::Sent,
        acceptance: Acceptance::StartTime(0),
        mark: Some(command.compute_mark()),
        signed: Some(sign_command(command.clone())),
        ..CommandRecord::new(command.spec.clone(), Some(MAX_TTL_MS))
    };
    let mut journal = JournalSummary { open: commands.iter().map(create_row).collect(), ..JournalSummary::default() };
    for command in commands {
        journal.chains[get_chain_index(command.spec.action.get_actuator())].head = Some(command.compute_mark());
    }
    let mut gateway = TestGateway::new(journal);
    gateway.records.extend(commands.iter().map(|command| (command.compute_mark(), command.to_record())));
    gateway
}

/// Returns a command with the ID `5` that has no parent.
fn create_fork(sequence: u64, action: CommandAction) -> Command {
    Command { spec: create_spec("5", action), ancestry: Ancestry::Version2, ..create_command(sequence, action) }
}

/// Returns the version with which the gateway last asked the cargo actuator for a closure.
fn find_probe(gateway: &TestGateway) -> SignedCommand {
    let find_closure = |sent: &_| match sent {
        (Process::CARGO, Message::Inquiry { command, close: true }) => Some(command.clone()),
        _ => None,
    };
    gateway.sent.iter().rev().find_map(find_closure).unwrap()
}

fn close_version(gateway: &mut TestGateway, command: SignedCommand) {
    let entry = LogEntry::sign_outcome(get_keys(Process::CARGO), command, Outcome::Closed);
    gateway.receive_message(Process::CARGO, &Message::Entry(entry));
    gateway.run_frames(10);
}

#[test]
fn generated_id_waits_for_the_expiry_of_earlier_commands_and_for_its_own_mark_only() {
    for (answering, has_issue_time, expected) in
        [(Process::CARGO, true, Some(VALIDITY_FRAMES + 4)), (Process::CARGO, false, None), (Process::FUEL, true, None)]
    {
        let mut gateway = TestGateway::new(JournalSummary::default());
        gateway.logs.clear();
        gateway.marks.retain(|&actuator, _| actuator == answering);
        let issued_at_ms = has_issue_time.then(|| gateway.get_unix_ms());
        let submission = gateway.create_submission("cargo", ReleaseCargo);
        gateway.submit_command(Submission { is_new_id: true, issued_at_ms, ..submission });
        assert_eq!(gateway.wait_until(|gateway| gateway.journal["cargo"].signed.is_some()), expected);
    }
}

/// Returns a gateway with an empty journal, whose cargo device has its first mark.
fn start_with_intact_device() -> TestGateway {
    let content = crate::message::ChainContent::Merge(Process::CARGO);
    let first = crate::message::ChainRecord { sequence: Sequence(1), parents: Default::default(), content };
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(first.compute_mark()));
    gateway
}

#[test]
fn typed_id_needs_its_own_mark_and_one_controller_and_waits_2_s_for_the_other_if_that_is_running() {
    let [first, second] = Process::CONTROLLERS;
    for (silent, stopped, expected) in [
        (vec![Process::FUEL], None, Ok(89)),
        (vec![second], Some(second), Ok(89)),
        (vec![second], None, Ok(189)),
        (vec![first, second], None, Err(GapCause::ControllersUnread)),
        (vec![Process::CARGO], None, Err(GapCause::MarkUnread)),
    ] {
        let mut gateway = start_with_intact_device();
        gateway.logs.retain(|process, _| !silent.contains(process));
        gateway.marks.retain(|process, _| !silent.contains(process));
        gateway.heartbeats.retain(|&process, _| Some(process) != stopped);
        let frame_count = gateway.wait_until(|gateway| gateway.uplink.find_gap(Process::CARGO).is_none());
        let result = gateway.uplink.submit_command(gateway.now_ns, gateway.create_submission("cargo", ReleaseCargo));
        gateway.poll_uplink();
        let create_error =
            |cause| SubmitError::IdUnproven(Gap { actuator: Process::CARGO, cause, is_progressing: false });
        assert_eq!(result.map(|()| frame_count.unwrap()), expected.map_err(create_error), "{silent:?}");
        assert_eq!(gateway.journal.contains_key("cargo"), expected.is_ok());
    }
}

#[test]
fn controller_s_head_counts_only_with_an_authentic_entry() {
    let entry = create_entry(create_command(6, ReleaseCargo), Some(create_execution(FRAME)));
    let mut forged = entry.clone();
    forged.command.body.sequence = Sequence(7);
    let forged_seal = ChainEntry::seal_record(get_keys(CHANNEL), entry.command.body.to_record(), None);
    for (entry, has_gap) in
        [(ChainEntry::Signed(entry), true), (ChainEntry::Signed(forged), false), (forged_seal, false)]
    {
        let mut gateway = start_with_intact_device();
        gateway.logs.insert(Process::CONTROLLERS[0], vec![entry]);
        gateway.run_frames(300);
        let expected = has_gap.then_some(GapCause::RecordMissing { sequence: PARENT.sequence });
        assert_eq!(gateway.uplink.find_gap(Process::CARGO).map(|gap| gap.cause), expected);
        assert_eq!(gateway.journal.contains_key("6"), has_gap);
    }
}

#[test]
fn fetched_closure_of_version_1_needs_no_new_answer() {
    let version_1 = Ancestry::Version1 { earlier_expiry: FRAME };
    for (ancestry, expected) in [(version_1, CommandState::Refused), (Ancestry::Version2, CommandState::Unknown)] {
        let entry = create_entry(Command { ancestry, ..create_command(6, ReleaseCargo) }, Some(Outcome::Closed));
        let mut gateway = start_with_intact_device();
        gateway.logs.insert(Process::CONTROLLERS[0], vec![ChainEntry::Signed(entry)]);
        gateway.run_frames(500);
        assert_eq!(gateway.journal["6"].state, expected);
    }
}

#[test]
fn entries_of_an_earlier_secret_count_if_both_controllers_agree_and_else_only_by_their_digest() {
    let old_keys = crate::keys::derive_key_rings(b"earlier", 0, Topology::THREE_LANES);
    let parent = start_with_intact_device().marks[&Process::CARGO].unwrap();
    let body = Command { ancestry: Ancestry::Parent(parent), ..create_command(6, ReleaseCargo) };
    let command = SignedCommand::new(&old_keys[Process::GATEWAY.get_index()], body.clone());
    let [executed, failed] = [create_execution(FRAME), Outcome::Failed].map(|outcome| {
        vec![ChainEntry::Signed(LogEntry::sign_outcome(
            &old_keys[Process::CARGO.get_index()],
            command.clone(),
            outcome,
        ))]
    });
    for (logs, expected) in [
        ([executed.clone(), executed.clone()], CommandState::Executed),
        ([executed.clone(), failed], CommandState::Unknown),
        ([executed, Vec::new()], CommandState::Unknown),
    ] {
        let mut gateway = start_with_intact_device();
        gateway.marks.insert(Process::CARGO, Some(body.compute_mark()));
        gateway.logs.extend(Process::CONTROLLERS.into_iter().zip(logs));
        gateway.run_frames(500);
        assert_eq!(gateway.uplink.find_gap(Process::CARGO), None);
        assert_eq!(gateway.journal["6"].state, expected);
    }
}

#[test]
fn command_is_resumed_only_above_every_mark_of_complete_chains() {
    let (own, later) = (create_command(5, ReleaseCargo), create_command(6, CutFuelValve));
    let restarted = Command { incarnation: Incarnation([1; 8]), ..later.clone() };
    let forgotten = create_fork(4, CutFuelValve);
    // Only a command that had expired at the start can have been overtaken by one whose mark is unread.
    let expired = Command { expiry: FRAME - 3, ..own.clone() };
    for (own, later, fuel_mark, is_resumed) in [
        (&own, &later, Some(None), true),
        (&own, &later, Some(Some(later.compute_mark())), false),
        (&own, &later, Some(Some(forgotten.compute_mark())), false),
        (&own, &later, None, true),
        (&expired, &later, None, false),
        (&expired, &later, Some(None), true),
        (&own, &restarted, Some(None), false),
    ] {
        let mut gateway = restart_with_commands(&[own.clone(), later.clone()]);
        gateway.logs.insert(Process::CONTROLLERS[0], Vec::new());
        gateway.marks.remove(&Process::FUEL);
        gateway.marks.extend(fuel_mark.map(|mark| (Process::FUEL, mark)));
        gateway.run_frames(VALIDITY_FRAMES);
        assert_eq!(gateway.journal["5"].rejection_cause, None, "a renewal by an earlier boot can still execute");
        gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("new", SetAltitude) });
        gateway.run_frames(50);
        let actual = (gateway.get_signed("5").unwrap().expiry > own.expiry, gateway.journal["5"].rejection_cause);
        assert_eq!(actual, (is_resumed, (!is_resumed).then_some(RejectionCause::GatewayRestarted)), "{fuel_mark:?}");
    }
}

#[test]
fn inherited_command_that_names_an_earlier_boot_is_not_signed_again() {
    let own = Command { incarnation: Incarnation([1; 8]), ..create_command(5, ReleaseCargo) };
    let mut gateway = restart_with_commands(std::slice::from_ref(&own));
    gateway.run_frames(200);
    let probe = find_probe(&gateway);
    close_version(&mut gateway, probe);
    assert_eq!(gateway.journal["5"].signed, Some(sign_command(own)));
    assert_eq!(gateway.journal["5"].state, CommandState::Refused);
}

#[test]
fn inherited_command_is_refused_only_by_a_new_closure_and_a_complete_chain() {
    let own = create_command(5, ReleaseCargo);
    for (mark, is_probe, expected) in [
        (own.compute_mark(), true, CommandState::Refused),
        (own.compute_mark(), false, CommandState::Unknown),
        (create_command(6, ReleaseCargo).compute_mark(), true, CommandState::Unknown),
    ] {
        let mut gateway = restart_with_commands(std::slice::from_ref(&own));
        gateway.marks.insert(Process::CARGO, Some(mark));
        gateway.run_frames(200);
        let version = if is_probe { find_probe(&gateway) } else { sign_command(own.clone()) };
        close_version(&mut gateway, version);
        assert_eq!(gateway.journal["5"].state, expected, "{mark:?}, is_probe {is_probe}");
        gateway.uplink.waive_gap(Process::CARGO);
        gateway.run_frames(600);
        assert_eq!((gateway.journal["5"].state, gateway.uplink.iter_gaps().next()), (expected, None));
    }
}

#[test]
fn id_with_a_record_on_each_fork_is_refused_only_when_both_are_closed() {
    let mut gateway = restart_with_commands(&[create_fork(5, ReleaseCargo)]);
    let entry = create_entry(create_fork(6, ReleaseCargo), Some(Outcome::Closed));
    gateway.logs.insert(Process::CONTROLLERS[0], vec![ChainEntry::Signed(entry)]);
    gateway.run_frames(100);
    for (sequence, is_final) in [(6, false), (5, true)] {
        let probe = find_probe(&gateway);
        assert_eq!(probe.body.sequence, Sequence(sequence));
        close_version(&mut gateway, probe);
        assert_eq!(gateway.journal["5"].state.is_final(), is_final);
    }
}

#[test]
fn imported_outcome_settles_its_id_unless_that_names_another_action() {
    for (action, expected) in [(ReleaseCargo, CommandState::Failed), (CutFuelValve, CommandState::Sent)] {
        let mut gateway = restart_with_commands(&[create_fork(5, ReleaseCargo)]);
        let entry = create_entry(create_fork(4, action), Some(Outcome::Failed));
        gateway.logs.insert(Process::CONTROLLERS[1], vec![ChainEntry::Signed(entry)]);
        gateway.run_frames(100);
        assert_eq!((gateway.journal["5"].state, gateway.uplink.iter_gaps().next()), (expected, None));
    }
}

#[test]
fn head_is_closed_again_at_a_device_that_has_lost_its_mark() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.run_frames(100);
    let first_mark = gateway.marks.insert(Process::CARGO, None).unwrap();
    assert!(first_mark.is_some());
    assert!(gateway.wait_until(|gateway| gateway.marks[&Process::CARGO] == first_mark).is_some());
}

#[test]
fn sequence_numbers_start_above_the_highest_command_of_a_channel() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    assert!(gateway.sent.iter().any(|sent| matches!(sent, (CHANNEL, Message::HeadRequest { .. }))));
    gateway.receive_message(CHANNEL, &Message::Entry(create_entry(create_command(1 << 50, CutFuelValve), None)));
    gateway.run_frames(100);
    gateway.submit_action("cargo", ReleaseCargo);
    assert!(gateway.get_signed("cargo").unwrap().sequence > Sequence(1 << 50));
}

#[test]
fn delayed_first_attempt_without_an_issue_time_gets_the_outcome_of_its_retry() {
    let retry = create_fork(5, ReleaseCargo);
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(retry.compute_mark()));
    gateway.logs.clear();
    gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("5", ReleaseCargo) });
    gateway.run_frames(VALIDITY_FRAMES + 30);
    assert_eq!(gateway.get_signed("5"), None);
    let entry = ChainEntry::Signed(create_entry(retry.clone(), Some(create_execution(FRAME))));
    gateway.logs.insert(Process::CONTROLLERS[0], vec![entry]);
    gateway.run_frames(100);
    assert_eq!((gateway.journal["5"].state, gateway.get_signed("5")), (CommandState::Executed, Some(retry)));
}

#[test]
fn record_counts_as_missing_only_while_both_controllers_say_so() {
    let (mark, sequence) = (create_command(6, ReleaseCargo).compute_mark(), Sequence(6));
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(mark));
    for (answering_count, expected) in [
        (0, GapCause::ControllersUnread),
        (1, GapCause::ControllerUnheard { sequence }),
        (2, GapCause::RecordMissing { sequence }),
        (1, GapCause::ControllerUnheard { sequence }),
    ] {
        gateway.logs = Process::CONTROLLERS[..answering_count].iter().map(|&process| (process, Vec::new())).collect();
        gateway.run_frames(300);
        let gap = Gap { actuator: Process::CARGO, cause: expected, is_progressing: false };
        assert_eq!(gateway.uplink.find_gap(Process::CARGO), Some(gap));
    }
}

#[test]
fn typed_id_waits_for_another_actuator_s_gap_while_a_controller_may_fill_it() {
    let lost_mark = create_command(6, ReleaseCargo).compute_mark();
    for (other, mark, answering_count, is_id_scoped, is_accepted) in [
        (Process::FUEL, None, 1, false, false),
        (Process::FUEL, None, 1, true, true),
        (Process::FUEL, None, 2, false, true),
        (Process::FUEL, Some(lost_mark), 1, false, false),
        (Process::FUEL, Some(lost_mark), 2, false, true),
        (Process::SURFACES, Some(lost_mark), 1, false, false),
        (Process::SURFACES, Some(lost_mark), 2, false, true),
    ] {
        let mut gateway = start_with_intact_device();
        gateway.logs.retain(|process, _| Process::CONTROLLERS[..answering_count].contains(process));
        gateway.marks.remove(&other);
        gateway.marks.extend(mark.map(|mark| (other, Some(mark))));
        gateway.run_frames(300);
        let submission = Submission { is_id_scoped, ..gateway.create_submission("cargo", ReleaseCargo) };
        let result = gateway.uplink.submit_command(gateway.now_ns, submission);
        assert_eq!(result.is_ok(), is_accepted, "{other}, {mark:?}, {answering_count}, {is_id_scoped}");
    }
}

#[test]
fn command_is_resumed_below_a_refusal_unless_that_hides_a_later_command() {
    let (own, later) = (create_command(5, CutFuelValve), create_command(6, SetAltitude));
    for (commands, parent, is_resumed) in
        [(vec![own.clone()], PARENT, true), (vec![own.clone(), later.clone()], later.compute_mark(), false)]
    {
        let cause = Some(RejectionCause::Superseded);
        let content = crate::message::ChainContent::from_command(create_spec("refused", SetAltitude), None, cause);
        let refusal = ChainRecord { sequence: Sequence(7), parents: [parent].into_iter().collect(), content };
        let mut gateway = restart_with_commands(&commands);
        gateway.marks.insert(Process::SURFACES, Some(refusal.compute_mark()));
        gateway.records.insert(refusal.compute_mark(), refusal);
        gateway.run_frames(VALIDITY_FRAMES + 20);
        assert_eq!(gateway.journal["5"].rejection_cause.is_none(), is_resumed);
        assert_eq!(gateway.get_signed("5").unwrap().expiry > own.expiry, is_resumed);
    }
}

#[test]
fn cancellation_of_an_inherited_command_is_sent_during_the_wait() {
    let own = create_command(5, ReleaseCargo);
    let mut gateway = restart_with_commands(std::slice::from_ref(&own));
    gateway.uplink.cancel_command(&own.spec.id);
    gateway.poll_uplink();
    assert_eq!(find_probe(&gateway), sign_command(own.clone()));
    for channel in Process::CHANNELS {
        assert!(gateway.sent.contains(&(channel, Message::Withdrawal(vec![own.sequence]))), "{channel}");
    }
}

/// Returns a gateway with an empty journal that no controller answers, and the record of `action` at its device's mark.
/// It has accepted that record's ID as new, without an issue time.
fn accept_delayed_attempt(action: CommandAction) -> (TestGateway, Command) {
    let retry = create_fork(5, action);
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(action.get_actuator(), Some(retry.compute_mark()));
    gateway.logs.clear();
    gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("5", action) });
    (gateway, retry)
}

fn supply_execution(gateway: &mut TestGateway, command: &Command) {
    let entry = ChainEntry::Signed(create_entry(command.clone(), Some(create_execution(FRAME))));
    gateway.logs.insert(Process::CONTROLLERS[0], vec![entry]);
    gateway.run_frames(100);
    assert_eq!(gateway.journal["5"].state, CommandState::Executed);
    assert_eq!(gateway.get_signed("5").as_ref(), Some(command));
}

#[test]
fn undated_first_attempt_is_neither_signed_nor_refused_however_late_a_controller_supplies_its_retry() {
    for (action, frame_count) in [(ReleaseCargo, 300), (ReleaseCargo, 900), (SetAltitude, 300), (SetAltitude, 900)] {
        let (mut gateway, retry) = accept_delayed_attempt(action);
        // This controller has lost its disk, and confirms any refusal.
        gateway.logs.insert(Process::CONTROLLERS[1], Vec::new());
        gateway.run_frames(frame_count);
        assert_eq!(gateway.get_signed("5"), None, "{action}");
        assert!(!gateway.journal["5"].state.is_final(), "{action}");
        supply_execution(&mut gateway, &retry);
    }
}

#[test]
fn undated_first_attempt_is_signed_once_both_controllers_lack_the_missing_record() {
    let (mut gateway, _) = accept_delayed_attempt(ReleaseCargo);
    gateway.logs = Process::CONTROLLERS.map(|controller| (controller, Vec::new())).into();
    let frame_count = gateway.wait_until(|gateway| gateway.get_signed("5").is_some());
    assert!(frame_count.is_some_and(|count| count < VALIDITY_FRAMES + 75), "{frame_count:?}");
}

#[test]
fn undated_first_attempt_delays_a_fuel_cut_for_1_s_and_then_still_gets_the_outcome_of_its_retry() {
    let (mut gateway, retry) = accept_delayed_attempt(ReleaseCargo);
    gateway.run_frames(200);
    gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("cut", CutFuelValve) });
    assert_eq!(gateway.wait_until(|gateway| gateway.get_signed("cut").is_some()), Some(50));
    supply_execution(&mut gateway, &retry);
}

#[test]
fn undated_fuel_cut_waits_for_its_retry_while_no_controller_can_deliver_it() {
    let (mut gateway, retry) = accept_delayed_attempt(CutFuelValve);
    gateway.update_lanes(|_, report| report.safe_state = true);
    gateway.run_frames(300);
    gateway.update_lanes(|_, report| report.safe_state = false);
    gateway.run_frames(10);
    assert_eq!(gateway.get_signed("5"), None);
    supply_execution(&mut gateway, &retry);
}

/// An expected failure (journal/bug-025-delayed-first-attempt.md).
#[test]
#[should_panic(expected = "the fuel cut was signed again")]
fn undated_fuel_cut_gets_the_outcome_of_a_retry_that_only_an_unheard_controller_holds() {
    let (mut gateway, _) = accept_delayed_attempt(CutFuelValve);
    gateway.logs.insert(Process::CONTROLLERS[1], Vec::new());
    gateway.run_frames(VALIDITY_FRAMES + 55);
    assert_eq!(gateway.get_signed("5"), None, "the fuel cut was signed again");
}

#[test]
fn typed_fuel_cut_does_not_wait_for_missing_setpoints() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    let content = crate::message::ChainContent::Merge(Process::FUEL);
    let first = ChainRecord { sequence: Sequence(1), parents: Default::default(), content };
    gateway.marks.insert(Process::FUEL, Some(first.compute_mark()));
    gateway.marks.insert(Process::SURFACES, Some(create_command(6, SetAltitude).compute_mark()));
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.run_frames(300);
    assert_eq!(gateway.uplink.submit_command(gateway.now_ns, gateway.create_submission("cut", CutFuelValve)), Ok(()));
}

#[test]
fn gap_holds_other_aircraft_s_ids_only_while_its_fetch_advances() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(create_command(6, ReleaseCargo).compute_mark()));
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.run_frames(VALIDITY_FRAMES + 20);
    assert_eq!(gateway.uplink.find_gap_for_other_aircraft().map(|gap| gap.actuator), Some(Process::CARGO));
    gateway.run_frames(200);
    assert!(gateway.uplink.find_gap(Process::CARGO).is_some());
    assert_eq!(gateway.uplink.find_gap_for_other_aircraft(), None);
}

#[test]
fn old_gap_and_a_dead_controller_hold_neither_other_aircraft_nor_an_undated_generated_id() {
    let mut journal = JournalSummary::default();
    let chain = &mut journal.chains[get_chain_index(Process::CARGO)];
    (chain.head, chain.state.missing) = (Some(PARENT), [create_command(6, ReleaseCargo).compute_mark()].into());
    let mut gateway = TestGateway::new(journal);
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("cargo", ReleaseCargo) });
    let frame_count = gateway.wait_until(|gateway| {
        assert_eq!(gateway.uplink.find_gap_for_other_aircraft(), None);
        gateway.get_signed("cargo").is_some()
    });
    assert!(frame_count.is_some_and(|count| count < VALIDITY_FRAMES + 170), "{frame_count:?}");
}

/// Returns whether a leader that starts `outage_ms` after a command's acceptance, on a wall clock that has gone back by
/// `step_ms`, signs a new version. The time to live is 10 s.
fn is_resumed_after_clock_step(is_signed: bool, outage_ms: i64, step_ms: u64) -> bool {
    let mut gateway = TestGateway::with_complete_journal();
    let submission = Submission::new(create_spec("drop", ReleaseCargo), 10_000, gateway.get_unix_ms() + step_ms);
    let unsigned = CommandRecord { generation: Some(1), ..CommandRecord::from(&submission) };
    gateway.submit_command(submission);
    let first_version = gateway.get_signed("drop").unwrap();
    gateway.now_ns += outage_ms * MILLISECOND_NS;
    let journal = complete_journal(JournalSummary {
        open: vec![if is_signed { gateway.journal["drop"].clone() } else { unsigned }],
        now_unix_ms: gateway.get_unix_ms(),
        ..JournalSummary::default()
    });
    gateway.uplink = Uplink::new(create_config(Process::GATEWAY), journal, gateway.now_ns);
    gateway.wait_until(|gateway| gateway.get_signed("drop").is_some_and(|body| body != first_version)).is_some()
}

#[test]
fn p3_wall_clock_that_has_gone_back_does_not_resume_an_expired_command() {
    for is_signed in [false, true] {
        assert!(is_resumed_after_clock_step(is_signed, 8000, 0), "is_signed: {is_signed}");
        assert!(!is_resumed_after_clock_step(is_signed, 25_000, 60_000), "is_signed: {is_signed}");
    }
    assert!(!is_resumed_after_clock_step(true, 25_000, 22_000));
    assert!(is_resumed_after_clock_step(true, 3000, 60_000));
}

/// An expected failure (journal/bug-474-earlier-clock-prolongs-command.md).
#[test]
#[should_panic(expected = "the expired command is not signed")]
fn p3_unsigned_command_expires_although_the_wall_clock_has_gone_back_by_less_than_its_age() {
    assert!(!is_resumed_after_clock_step(false, 25_000, 22_000), "the expired command is not signed");
}

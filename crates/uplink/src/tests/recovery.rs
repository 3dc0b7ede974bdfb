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
        (Process::CARGO, Message::Inquiry { command, invalidation: Some(_) }) => Some(command.clone()),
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
    for (answering, expected) in [(Process::CARGO, Some(VALIDITY_FRAMES + 4)), (Process::FUEL, None)] {
        let mut gateway = TestGateway::new(JournalSummary::default());
        gateway.logs.clear();
        gateway.marks.retain(|&actuator, _| actuator == answering);
        let submission = gateway.create_submission("cargo", RELEASE_CARGO);
        gateway.submit_command(Submission { is_new_id: true, ..submission });
        assert_eq!(gateway.wait_until(|gateway| gateway.journal["cargo"].signed.is_some()), expected);
    }
}

/// Returns a gateway with an empty journal, whose cargo device has its first mark.
fn start_with_intact_device() -> TestGateway {
    let content = gerrow_protocol::message::ChainContent::Merge(Process::CARGO);
    let first = gerrow_protocol::message::ChainRecord { sequence: Sequence(1), parents: Default::default(), content };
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
        let result = gateway.uplink.submit_command(gateway.now_ns, gateway.create_submission("cargo", RELEASE_CARGO));
        gateway.poll_uplink();
        let create_error =
            |cause| SubmitError::IdUnproven(Gap { actuator: Process::CARGO, cause, is_progressing: false });
        assert_eq!(result.map(|_| frame_count.unwrap()), expected.map_err(create_error), "{silent:?}");
        assert_eq!(gateway.journal.contains_key("cargo"), expected.is_ok());
    }
}

#[test]
fn controller_s_head_counts_only_with_an_authentic_entry() {
    let entry = create_entry(create_command(6, RELEASE_CARGO), Some(create_execution(FRAME)));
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
        let entry = create_entry(Command { ancestry, ..create_command(6, RELEASE_CARGO) }, Some(Outcome::Closed));
        let mut gateway = start_with_intact_device();
        gateway.logs.insert(Process::CONTROLLERS[0], vec![ChainEntry::Signed(entry)]);
        gateway.run_frames(500);
        assert_eq!(gateway.journal["6"].state, expected);
    }
}

#[test]
fn entries_of_an_earlier_secret_count_if_both_controllers_agree_and_else_only_by_their_digest() {
    let old_keys = gerrow_protocol::keys::derive_key_rings(b"earlier", 0, Topology::THREE_LANES);
    let parent = start_with_intact_device().marks[&Process::CARGO].unwrap();
    let body = Command { ancestry: Ancestry::Parent(parent), ..create_command(6, RELEASE_CARGO) };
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
fn inherited_command_that_names_an_earlier_boot_is_not_signed_again() {
    let own = Command { incarnation: Incarnation([1; 8]), ..create_command(5, RELEASE_CARGO) };
    let mut gateway = restart_with_commands(std::slice::from_ref(&own));
    gateway.run_frames(200);
    let probe = find_probe(&gateway);
    close_version(&mut gateway, probe);
    assert_eq!(gateway.journal["5"].signed, Some(sign_command(own)));
    assert_eq!(gateway.journal["5"].state, CommandState::Refused);
}

#[test]
fn inherited_command_is_refused_only_by_a_new_closure_and_a_complete_chain() {
    let own = create_command(5, RELEASE_CARGO);
    for (mark, is_probe, expected) in [
        (own.compute_mark(), true, CommandState::Refused),
        (own.compute_mark(), false, CommandState::Unknown),
        (create_command(6, RELEASE_CARGO).compute_mark(), true, CommandState::Unknown),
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
    let mut gateway = restart_with_commands(&[create_fork(5, RELEASE_CARGO)]);
    let entry = create_entry(create_fork(6, RELEASE_CARGO), Some(Outcome::Closed));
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
    for (action, expected) in [(RELEASE_CARGO, CommandState::Failed), (CUT_FUEL_VALVE, CommandState::Sent)] {
        let mut gateway = restart_with_commands(&[create_fork(5, RELEASE_CARGO)]);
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
    gateway.receive_message(CHANNEL, &Message::Entry(create_entry(create_command(1 << 50, CUT_FUEL_VALVE), None)));
    gateway.run_frames(100);
    gateway.submit_action("cargo", RELEASE_CARGO);
    assert!(gateway.get_signed("cargo").unwrap().sequence > Sequence(1 << 50));
}

#[test]
fn record_counts_as_missing_only_while_both_controllers_say_so() {
    let (mark, sequence) = (create_command(6, RELEASE_CARGO).compute_mark(), Sequence(6));
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(mark));
    for (answering_count, expected) in [
        (0, GapCause::ControllersUnread),
        (1, GapCause::ControllerUnresponsive { sequence }),
        (2, GapCause::RecordMissing { sequence }),
        (1, GapCause::ControllerUnresponsive { sequence }),
    ] {
        gateway.logs = Process::CONTROLLERS[..answering_count].iter().map(|&process| (process, Vec::new())).collect();
        gateway.run_frames(300);
        let gap = Gap { actuator: Process::CARGO, cause: expected, is_progressing: false };
        assert_eq!(gateway.uplink.find_gap(Process::CARGO), Some(gap));
    }
}

#[test]
fn typed_id_waits_for_another_actuator_s_gap_while_a_controller_may_fill_it() {
    let lost_mark = create_command(6, RELEASE_CARGO).compute_mark();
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
        let submission = Submission { is_id_scoped, ..gateway.create_submission("cargo", RELEASE_CARGO) };
        let result = gateway.uplink.submit_command(gateway.now_ns, submission);
        assert_eq!(result.is_ok(), is_accepted, "{other}, {mark:?}, {answering_count}, {is_id_scoped}");
    }
}

#[test]
fn cancellation_of_an_inherited_command_is_sent_during_the_wait() {
    let own = create_command(5, RELEASE_CARGO);
    let mut gateway = restart_with_commands(std::slice::from_ref(&own));
    gateway.uplink.cancel_command(&own.spec.id, None);
    gateway.poll_uplink();
    assert_eq!(find_probe(&gateway), sign_command(own.clone()));
    for channel in Process::CHANNELS {
        assert!(gateway.sent.contains(&(channel, Message::Withdrawal(vec![own.sequence]))), "{channel}");
    }
}

#[test]
fn typed_fuel_cut_does_not_wait_for_missing_setpoints() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    let content = gerrow_protocol::message::ChainContent::Merge(Process::FUEL);
    let first = ChainRecord { sequence: Sequence(1), parents: Default::default(), content };
    gateway.marks.insert(Process::FUEL, Some(first.compute_mark()));
    gateway.marks.insert(Process::SURFACES, Some(create_command(6, SET_ALTITUDE).compute_mark()));
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.run_frames(300);
    assert_eq!(
        gateway.uplink.submit_command(gateway.now_ns, gateway.create_submission("cut", CUT_FUEL_VALVE)).err(),
        None
    );
}

#[test]
fn gap_holds_other_aircraft_s_ids_only_while_its_fetch_advances() {
    let mut gateway = TestGateway::new(JournalSummary::default());
    gateway.marks.insert(Process::CARGO, Some(create_command(6, RELEASE_CARGO).compute_mark()));
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.run_frames(VALIDITY_FRAMES + 20);
    assert_eq!(gateway.uplink.find_gap_for_other_aircraft().map(|gap| gap.actuator), Some(Process::CARGO));
    gateway.run_frames(200);
    assert!(gateway.uplink.find_gap(Process::CARGO).is_some());
    assert_eq!(gateway.uplink.find_gap_for_other_aircraft(), None);
}

#[test]
fn old_gap_and_a_dead_controller_hold_neither_other_aircraft_nor_a_generated_id() {
    let mut journal = JournalSummary::default();
    let chain = &mut journal.chains[get_chain_index(Process::CARGO)];
    (chain.head, chain.state.missing) = (Some(PARENT), [create_command(6, RELEASE_CARGO).compute_mark()].into());
    let mut gateway = TestGateway::new(journal);
    gateway.logs.remove(&Process::CONTROLLERS[1]);
    gateway.submit_command(Submission { is_new_id: true, ..gateway.create_submission("cargo", RELEASE_CARGO) });
    let frame_count = gateway.wait_until(|gateway| {
        assert_eq!(gateway.uplink.find_gap_for_other_aircraft(), None);
        gateway.get_signed("cargo").is_some()
    });
    assert!(frame_count.is_some_and(|count| count < VALIDITY_FRAMES + 170), "{frame_count:?}");
}

#[test]
fn p2_controllers_that_forge_one_receipt_in_turn_settle_no_command_of_the_current_secret() {
    let mut current = TestGateway::with_complete_journal();
    current.submit_action("5", RELEASE_CARGO);
    for mut gateway in [current, restart_with_commands(&[create_command(5, RELEASE_CARGO)])] {
        let command = gateway.journal["5"].signed.clone().unwrap();
        let forged =
            ChainEntry::Signed(LogEntry::sign_outcome(get_keys(Process::FUEL), command, create_execution(FRAME)));
        for controller in Process::CONTROLLERS {
            gateway.receive_message(controller, &Message::Records(Box::new([forged.clone()].into_iter().collect())));
            gateway.run_frames(20);
        }
        assert_ne!(gateway.journal["5"].state, CommandState::Executed);
    }
}

#[test]
fn open_command_of_an_earlier_secret_names_its_memory_only_if_both_controllers_agree_on_that() {
    let old_keys = gerrow_protocol::keys::derive_key_rings(b"earlier", 0, Topology::THREE_LANES);
    let parent = start_with_intact_device().marks[&Process::CARGO].unwrap();
    let create_log = |incarnation| {
        let body = Command { ancestry: Ancestry::Parent(parent), incarnation, ..create_command(6, RELEASE_CARGO) };
        let command = SignedCommand::new(&old_keys[Process::GATEWAY.get_index()], body);
        vec![ChainEntry::Signed(LogEntry { command, receipt: None })]
    };
    let [first, second] = [[1; 8], [2; 8]].map(Incarnation);
    for (incarnations, expected) in [([first, first], first), ([first, second], Incarnation::default())] {
        let mut gateway = start_with_intact_device();
        gateway.logs.extend(Process::CONTROLLERS.into_iter().zip(incarnations.map(create_log)));
        gateway.run_frames(200);
        assert_eq!(find_probe(&gateway).body.incarnation, expected);
    }
}

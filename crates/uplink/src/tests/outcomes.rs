//! P2: the evidence that each state of a command needs.

use super::*;
use gerrow_protocol::message::Binding;

fn start_with_command() -> (TestGateway, Command) {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", RELEASE_CARGO);
    let command = gateway.get_signed("cargo").unwrap();
    (gateway, command)
}

#[test]
fn command_is_bound_once_by_two_channels_for_one_execution_window() {
    let (mut gateway, command) = start_with_command();
    for (index, frame, frame_count, expected) in [
        (0, FRAME, 1, CommandState::Sent),
        (1, FRAME + 1, 1, CommandState::Sent),
        (1, FRAME, 3, CommandState::Bound),
        (2, FRAME + 5, 1, CommandState::Sent),
        (1, FRAME + 5, 1, CommandState::Sent),
    ] {
        let channel = Process::CHANNELS[index];
        let binding = Binding::new(get_keys(channel), frame, sign_command(command.clone()));
        gateway.receive_message(channel, &Message::Binding(binding));
        gateway.run_frames(frame_count);
        assert_eq!(gateway.journal["cargo"].state, expected, "{channel}, frame {frame}");
    }
    gateway.wait_for_rejection("cargo").unwrap();
    let closure = create_entry(gateway.get_signed("cargo").unwrap(), Some(Outcome::Closed));
    gateway.receive_message(Process::CARGO, &Message::Entry(closure));
    gateway.run_frames(2);
    let record = &gateway.journal["cargo"];
    assert_eq!((record.state, record.bound_frame, record.cancel_requested), (CommandState::Lost, Some(FRAME), false));
}

#[test]
fn receipt_counts_only_for_its_own_command_and_not_within_a_second_of_its_sender_s_forgery() {
    let (mut gateway, command) = start_with_command();
    let (sender, outcome) = (Process::CHANNELS[0], Outcome::Failed);
    for entry in [
        create_entry(Command { sequence: Sequence(1), ..command.clone() }, Some(outcome)),
        create_entry(Command { spec: create_spec("cargo", CUT_FUEL_VALVE), ..command.clone() }, Some(outcome)),
        LogEntry::sign_outcome(get_keys(sender), sign_command(command.clone()), outcome),
    ] {
        gateway.receive_message(sender, &Message::Entry(entry));
    }
    for (frame_count, expected) in [(49, CommandState::Sent), (1, CommandState::Failed)] {
        gateway.run_frames(frame_count);
        gateway.receive_message(sender, &Message::Entry(create_entry(command.clone(), Some(outcome))));
        gateway.poll_uplink();
        assert_eq!(gateway.journal["cargo"].state, expected);
    }
}

#[test]
fn rejected_command_without_a_receipt_is_unknown_after_2_s_until_its_receipt_arrives() {
    let (mut gateway, command) = start_with_command();
    gateway.uplink.cancel_command(&command.spec.id, None);
    gateway.poll_uplink();
    let frame_count = gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Unknown).unwrap();
    assert_eq!(frame_count, 100);
    for (outcome, expected) in
        [(Outcome::Indeterminate, CommandState::Unknown), (create_execution(FRAME), CommandState::Executed)]
    {
        gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(command.clone(), Some(outcome))));
        gateway.poll_uplink();
        let record = &gateway.journal["cargo"];
        assert_eq!((record.state, record.rejection_cause), (expected, Some(RejectionCause::Cancelled)));
    }
}

#[test]
fn cancelled_setpoint_is_unknown_only_2_s_after_its_expiry() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("altitude", SET_ALTITUDE);
    gateway.uplink.cancel_command(&"altitude".parse().unwrap(), None);
    let frame_count = gateway.wait_until(|gateway| gateway.journal["altitude"].state == CommandState::Unknown);
    assert_eq!(frame_count, Some(VALIDITY_FRAMES + 100));
}

#[test]
fn refusal_is_shown_once_the_mark_names_it() {
    let expected = CommandState::Unknown;
    for journal in [JournalSummary::default(), complete_journal(Default::default())] {
        let mut gateway = TestGateway::new(journal);
        gateway.run_frames(100);
        let first_mark = gateway.marks.remove(&Process::CARGO).unwrap();
        gateway.submit_command(Submission { ttl_ms: 0, ..gateway.create_submission("cargo", RELEASE_CARGO) });
        gateway.run_frames(200);
        assert_eq!(gateway.journal["cargo"].state, expected);
        let Some((_, Message::MarkRequest { nonce, .. })) = gateway.sent.iter().rfind(|sent| sent.0 == Process::CARGO)
        else {
            panic!("expected a request for the mark")
        };
        gateway.receive_message(
            Process::CARGO,
            &Message::MarkReply { nonce: *nonce, mark: first_mark, unproven_memory: None },
        );
        gateway.run_frames(1);
        assert_eq!(gateway.journal["cargo"].state, expected, "the device has declined the closure");
        gateway.marks.insert(Process::CARGO, first_mark);
        gateway.run_frames(10);
        assert_eq!(gateway.journal["cargo"].state, CommandState::Refused);
        assert_eq!(gateway.marks[&Process::CARGO], gateway.journal["cargo"].mark);
    }
}

#[test]
fn inquiries_that_a_pause_has_made_due_together_are_spaced() {
    let mut gateway = TestGateway::with_complete_journal();
    (0..40).for_each(|index| gateway.submit_action(&index.to_string(), SET_ALTITUDE));
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    gateway.now_ns += 50 * FRAME_NS;
    gateway.sent.clear();
    gateway.poll_uplink();
    assert_eq!(
        gateway.sent.iter().filter(|sent| matches!(sent, (Process::SURFACES, Message::Inquiry { .. }))).count(),
        1
    );
}

/// P2: a forgotten boot may have had the journal's version closed, and then executed another.
#[test]
fn closure_of_an_inherited_version_settles_nothing_without_the_probe() {
    let (earlier, command) = start_with_command();
    let row = CommandRecord { accepted_by: None, cancel_requested: true, ..earlier.journal["cargo"].clone() };
    let mut gateway = TestGateway::new(complete_journal(JournalSummary { open: vec![row], ..Default::default() }));
    for _ in 0..300 {
        gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(command.clone(), Some(Outcome::Closed))));
        gateway.run_frames(1);
    }
    assert_eq!(gateway.journal["cargo"].state, CommandState::Unknown);
}

/// P2: only the gateway knows that it was bound, so after the journal's loss it would be `refused`.
#[test]
fn inherited_command_that_is_lost_reaches_the_controllers_with_its_outcome() {
    let (earlier, command) = start_with_command();
    let row = CommandRecord { first_bound_frame: Some(FRAME), accepted_by: None, ..earlier.journal["cargo"].clone() };
    let row = CommandRecord { cancel_requested: true, ..row };
    let mut gateway = TestGateway::new(complete_journal(JournalSummary { open: vec![row], ..Default::default() }));
    let find_probe = |gateway: &TestGateway| {
        gateway.sent.iter().find_map(|(_, message)| match message {
            Message::Inquiry { command, invalidation: Some(_) } if command.is_probe() => Some(command.clone()),
            _ => None,
        })
    };
    gateway.wait_until(|gateway| find_probe(gateway).is_some()).unwrap();
    let closure = LogEntry::sign_outcome(get_keys(Process::CARGO), find_probe(&gateway).unwrap(), Outcome::Closed);
    gateway.receive_message(Process::CARGO, &Message::Entry(closure));
    gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Lost).unwrap();
    let outcome = Outcome::Rejected { cause: RejectionCause::Cancelled, bound_frame: Some(FRAME) };
    let entry = ChainEntry::seal_record(get_keys(Process::GATEWAY), command.to_record(), Some(outcome));
    for controller in Process::CONTROLLERS {
        assert!(
            gateway.sent.iter().any(|sent| matches!(sent, (receiver, Message::Records(entries)) if *receiver == controller && entries.contains(&entry)))
        );
    }
}

#[test]
fn controllers_are_still_asked_long_after_the_actuator_has_lost_the_outcome() {
    let (mut gateway, command) = start_with_command();
    gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(command, Some(Outcome::Indeterminate))));
    gateway.run_frames(3000);
    gateway.sent.clear();
    gateway.run_frames(500);
    let is_inquiry =
        |sent: &&_| matches!(sent, (process, Message::Inquiry { .. }) if *process == Process::CONTROLLERS[0]);
    assert_eq!(gateway.sent.iter().filter(is_inquiry).count(), 5);
}

/// The controllers' heartbeats name every head, as they do when a later record has arrived and this one has not.
#[test]
fn rejection_is_final_only_once_a_controller_has_confirmed_its_own_record() {
    for (is_signed, are_controllers_heard) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut gateway = TestGateway::with_complete_journal();
        let heartbeats = gateway.heartbeats.clone();
        gateway.logs.clear();
        gateway.heartbeats.retain(|process, _| are_controllers_heard || !Process::CONTROLLERS.contains(process));
        gateway.update_lanes(|_, report| report.safe_state = !are_controllers_heard);
        gateway.run_frames(100);
        let ttl_ms = if is_signed { DEFAULT_TTL_MS } else { 0 };
        gateway.submit_command(Submission { ttl_ms, ..gateway.create_submission("cargo", RELEASE_CARGO) });
        gateway.uplink.cancel_command(&"cargo".parse().unwrap(), None);
        gateway.poll_uplink();
        if let Some(command) = gateway.get_signed("cargo") {
            gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(command, Some(Outcome::Closed))));
        }
        let frame_count =
            gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Unknown).unwrap();
        assert_eq!(frame_count < 5, !are_controllers_heard, "{frame_count} frames");
        gateway.run_frames(200);
        assert!(gateway.journal["cargo"].reason.as_ref().unwrap().contains("its device has closed it"));

        gateway
            .heartbeats
            .entry(Process::CONTROLLERS[1])
            .or_insert(Heartbeat { counter: 1000, ..heartbeats[&Process::CONTROLLERS[1]].clone() });
        gateway.logs.insert(Process::CONTROLLERS[1], Vec::new());
        assert!(gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Refused).is_some());
    }
}

/// Bug 1003. `not sent` promises that no retry executes, which the journal alone can't ensure.
#[test]
fn refusal_is_reported_as_not_sent_only_once_its_device_has_stored_it() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.logs.clear();
    gateway.marks.clear();
    gateway.submit_command(Submission { ttl_ms: 0, ..gateway.create_submission("cargo", RELEASE_CARGO) });
    let is_not_sent = |gateway: &TestGateway| gateway.journal["cargo"].reason.as_ref().unwrap().starts_with("not sent");
    gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Unknown).unwrap();
    assert!(!is_not_sent(&gateway), "{:?}", gateway.journal["cargo"].reason);
    gateway.marks.insert(Process::CARGO, None);
    gateway.wait_until(is_not_sent).unwrap();
}

/// Bug 1009.
#[test]
fn backlog_of_refusals_is_settled_in_polls_of_bounded_work() {
    let (mut gateway, command_count) = (TestGateway::with_complete_journal(), 3000);
    let marks = std::mem::take(&mut gateway.marks);
    for index in 0..command_count {
        gateway.submit_command(Submission { ttl_ms: 0, ..gateway.create_submission(&index.to_string(), SET_ALTITUDE) });
    }
    gateway.run_frames(150);
    gateway.marks = marks;
    let mut record_count = gateway.records.len();
    for _ in 0..200 {
        gateway.run_frames(1);
        let verdict_count = gateway.records.len() - std::mem::replace(&mut record_count, gateway.records.len());
        assert!(verdict_count <= 256, "one poll has signed {verdict_count} verdicts");
    }
    assert_eq!(gateway.journal.values().filter(|row| row.state == CommandState::Refused).count(), command_count);
}

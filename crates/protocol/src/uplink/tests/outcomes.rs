//! P2: the evidence that each state of a command needs, and the controllers' copies of the journal.

use super::*;
use crate::message::{Binding, JournalAck};

/// A timeout is checked at the command's next retry, which is at most this many frames later.
const RETRY_FRAMES: u64 = 8;

fn start_with_command() -> (TestGateway, Command) {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", ReleaseCargo);
    let command = gateway.get_signed("cargo").unwrap();
    (gateway, command)
}

fn create_ack(boot: BootId, sequences: &[u64]) -> JournalAck {
    JournalAck {
        boot,
        through: Sequence(0),
        coverage: Default::default(),
        sequences: sequences.iter().copied().map(Sequence).collect(),
    }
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
    gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(command, Some(Outcome::Closed))));
    gateway.poll_uplink();
    let record = &gateway.journal["cargo"];
    assert_eq!((record.state, record.bound_frame, record.cancel_requested), (CommandState::Lost, Some(FRAME), false));
}

#[test]
fn receipt_counts_only_for_its_own_command_and_not_within_a_second_of_its_sender_s_forgery() {
    let (mut gateway, command) = start_with_command();
    let (sender, outcome) = (Process::CHANNELS[0], Outcome::Failed);
    for entry in [
        create_entry(Command { sequence: Sequence(1), ..command.clone() }, Some(outcome)),
        create_entry(Command { spec: create_spec("cargo", CutFuelValve), ..command.clone() }, Some(outcome)),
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
    gateway.uplink.cancel_command(&command.spec.id);
    gateway.poll_uplink();
    let frame_count = gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Unknown).unwrap();
    assert!((101..=101 + RETRY_FRAMES).contains(&frame_count), "unknown after {frame_count} frames");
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
fn refusal_is_final_when_both_controllers_and_its_actuator_have_stored_it_or_300_ms_after_one_controller_has() {
    let other = BootId([1; 8]);
    for (boots, expected) in [
        ([BOOT; 3], Some(0)),
        ([BOOT, BOOT, other], Some(15)),
        ([BOOT, other, BOOT], Some(15)),
        ([other, other, BOOT], None),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_command(Submission { ttl_ms: 0, ..gateway.create_submission("cargo", ReleaseCargo) });
        let sequence = gateway.journal["cargo"].get_sequence().unwrap().0;
        for (sender, boot) in CARGO_LOGS.into_iter().zip(boots) {
            gateway.receive_message(sender, &Message::JournalAck(create_ack(boot, &[sequence])));
        }
        gateway.poll_uplink();
        let frame_count = gateway.wait_until(|gateway| gateway.journal["cargo"].state == CommandState::Refused);
        assert!(
            (expected..=expected.map(|count| count + RETRY_FRAMES)).contains(&frame_count),
            "{boots:?}: {frame_count:?}"
        );
    }
}

#[test]
fn controller_s_copy_of_the_journal_ends_before_its_first_unacknowledged_entry() {
    let mut replication = Replication::new(Process::CONTROLLERS[0], 0);
    replication.observe_boot(BOOT, 0);
    replication.handle_ack(&create_ack(BOOT, &[]), 0);
    let entries = [10, 20, 30].map(|sequence| create_entry(create_command(sequence, ReleaseCargo), None));
    replication.handle_journal_page(&entries, None, 0);
    replication.handle_ack(&create_ack(BOOT, &[10, 30]), 0);
    for (boot, expected) in [(BOOT, 19), (BootId([1; 8]), 0)] {
        let mut sent = Vec::new();
        replication.observe_boot(boot, 0);
        replication.poll_sends(JournalExtent::AtLeast(Sequence(0)), 0, |message| sent.push(message.clone()));
        assert!(matches!(&sent[..], [Message::JournalEntries(page)] if page.through.0 == expected), "{sent:?}");
    }
}

#[test]
fn full_journal_page_is_followed_by_a_request_for_the_next() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.receive_message(Process::CONTROLLERS[0], &Message::JournalAck(create_ack(BOOT, &[])));
    let create_record = |sequence| {
        let command = create_command(sequence, ReleaseCargo);
        CommandRecord { signed: Some(sign_command(command.clone())), ..CommandRecord::new(command.spec, None) }
    };
    let records: Vec<_> = (1..=JOURNAL_PAGE_RECORDS as u64).map(create_record).collect();
    gateway.uplink.handle_journal_page(Sequence(0), &records);
    gateway.run_frames(10);
    assert_eq!(gateway.uplink.get_journal_request(), Some(Sequence(JOURNAL_PAGE_RECORDS as u64)));
}

//! The command log, the journal's records, and their migration.

use gerrow_record::CommandAction::{CutFuelValve, ReleaseCargo, SetAltitude};
use gerrow_record::{CommandAction, CommandState, Event, Frame, Note, Process, Sequence};

use crate::actuator::DiscreteActuator;
use crate::command_log::CommandLog;
use crate::command_record::CommandRecord;
use crate::config::{BootId, NodeConfig};
use crate::controller::Controller;
use crate::fixtures::*;
use crate::journal_acks::JournalAcks;
use crate::message::{
    Command, JournalAck, JournalEntries, LogEntry, LogPosition, LogRequest, Message, Outcome, SignedCommand,
};
use crate::node::{Action, Outbox};
use crate::role::Machine;
use crate::v1::CommandRecordV1;

/// A log verifies nothing, so its tests need no signatures.
fn create_unsigned_entry(sequence: u64, action: CommandAction) -> LogEntry {
    let command = SignedCommand::create_unsigned_tombstone(create_spec("id", action), Sequence(sequence));
    LogEntry { command, receipt: None }
}

/// Appends `entries` to `log`, and performs its writes on `file`.
fn append_entries(log: &mut CommandLog, file: &mut Vec<Vec<u8>>, entries: impl IntoIterator<Item = LogEntry>) {
    let mut outbox = Outbox::default();
    for entry in entries {
        log.append_entry(entry, &mut outbox);
        match outbox.actions.remove(0) {
            Action::Append(bytes) => file.push(bytes),
            Action::Rewrite(entries) => *file = entries,
            action => panic!("{action:?} is no write"),
        }
    }
}

#[test]
fn log_evicts_only_the_setpoints_before_the_newest_4096() {
    let (mut log, file) = (CommandLog::default(), &mut Vec::new());
    append_entries(&mut log, file, [create_unsigned_entry(1, ReleaseCargo), create_unsigned_entry(10, SetAltitude)]);
    assert!(log.is_new(&create_unsigned_entry(5, SetAltitude)));
    append_entries(&mut log, file, (0..4096).map(|index| create_unsigned_entry(12 + 2 * index, SetAltitude)));
    assert_eq!([1, 10, 12].map(|sequence| log.get_entry(Sequence(sequence)).is_some()), [true, false, true]);
    let is_new = [10, 12, 13].map(|sequence| log.is_new(&create_unsigned_entry(sequence, SetAltitude)));
    assert_eq!(is_new, [false, false, true]);
}

#[test]
fn compaction_keeps_every_entry_and_starts_from_the_loaded_file_size() {
    let (mut log, mut file) = (CommandLog::default(), vec![vec![0xff]]);
    append_entries(&mut log, &mut file, (0..16_000).map(|index| create_unsigned_entry(index % 200, ReleaseCargo)));
    let mut log = CommandLog::load_entries(&file);
    append_entries(&mut log, &mut file, (0..1000).map(|index| create_unsigned_entry(200 + index / 20, CutFuelValve)));
    assert!(file.len() < 500, "the file has {} entries", file.len());
    assert!(file.contains(&vec![0xff]), "the undecodable entry is lost");
    assert!(CommandLog::load_entries(&file).iter_entries().map(|entry| entry.get_sequence().0).eq(0..250));
}

#[test]
fn log_with_an_undecodable_entry_reports_it_and_claims_no_copy_of_the_journal() {
    let (mut log, mut file) = (CommandLog::default(), Vec::new());
    log.journal_through = Sequence(7);
    append_entries(&mut log, &mut file, [create_unsigned_entry(7, ReleaseCargo)]);
    assert_eq!(CommandLog::load_entries(&file).journal_through, Sequence(7));
    file.insert(0, vec![0xff]);
    let (mut log, mut process) = (CommandLog::load_entries(&file), TestProcess::new(Process::CARGO));
    assert_eq!(log.journal_through, Sequence(0));
    (0..3).for_each(|_| log.record_start(&mut process.create_context()));
    assert_eq!(process.take_events(), [Event::Note { frame: FRAME, note: Note::LogEntryUndecodable }]);
}

#[test]
fn log_page_omits_only_what_its_reader_has() {
    let mut log = CommandLog::default();
    append_entries(&mut log, &mut Vec::new(), [3, 1, 2].map(|sequence| create_unsigned_entry(sequence, ReleaseCargo)));
    let read_sequences = |reader, boot, above: Option<u64>| {
        let mut process = TestProcess::new(Process::CONTROLLERS[0]);
        let after = LogPosition { boot, change_number: 2 };
        log.send_pages(
            reader,
            LogRequest { nonce: 0, after, above: above.map(Sequence) },
            &mut process.create_context(),
        );
        let [Message::LogPage(page)] = &process.take_messages(reader)[..] else { panic!("expected one page") };
        page.entries.iter().map(|entry| entry.get_sequence().0).collect::<Vec<_>>()
    };
    assert_eq!(read_sequences(Process::GATEWAY, BOOT, None), [2]);
    assert_eq!(read_sequences(Process::GATEWAY, BootId::default(), None), [3, 1, 2]);
    assert_eq!(read_sequences(Process::GATEWAY, BootId::default(), Some(1)), [3, 2]);
    assert_eq!(read_sequences(Process::CONTROLLERS[1], BootId::default(), Some(1)), [3, 1, 2]);
}

#[test]
fn record_supersedes_neither_a_final_one_nor_one_of_another_action() {
    let create = |action, state| CommandRecord { state, ..CommandRecord::new(create_spec("id", action), None) };
    let record = create(ReleaseCargo, CommandState::Bound);
    assert!(record.supersedes(&create(ReleaseCargo, CommandState::Sent)));
    assert!(!record.supersedes(&create(ReleaseCargo, CommandState::Executed)));
    assert!(!record.supersedes(&create(CutFuelValve, CommandState::Sent)));
}

#[test]
fn final_record_is_replicated_with_its_outcome() {
    for (state, expected) in [
        (CommandState::Executed, Some(create_execution(FRAME))),
        (CommandState::Failed, Some(Outcome::Failed)),
        (CommandState::Refused, Some(Outcome::Closed)),
        (CommandState::Bound, None),
    ] {
        let record = CommandRecord {
            state,
            bound_frame: Some(FRAME),
            executed_frame: Some(FRAME),
            signed: Some(sign_command(create_command(1, ReleaseCargo))),
            ..CommandRecord::new(create_spec("1", ReleaseCargo), None)
        };
        let entry = record.create_final_entry(get_keys(Process::GATEWAY));
        assert_eq!(entry.and_then(|entry| entry.get_outcome()), expected);
    }
}

#[test]
fn version_1_record_keeps_every_field() {
    let (spec, frames) = (("id", 0_usize, Some(100.0_f32)), (Some(Frame(5)), Some(Frame(6))));
    let fields = (spec, Some(9_u32), CommandState::Executed, frames, Some("reason"), None::<()>, true, Some("old"));
    let record: CommandRecordV1 = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    let expected = CommandRecord {
        state: CommandState::Executed,
        bound_frame: Some(Frame(5)),
        first_bound_frame: Some(Frame(5)),
        executed_frame: Some(Frame(6)),
        reason: Some("reason".to_owned()),
        cancel_requested: true,
        restores: "old".parse().ok(),
        ..CommandRecord::new(create_spec("id", SetAltitude), Some(9))
    };
    assert_eq!(record.migrate_record(None), expected);
}

fn create_refusal() -> LogEntry {
    create_entry(Command::create_tombstone(create_spec("id", ReleaseCargo), Sequence(1)), Some(Outcome::Closed))
}

/// Returns how many acknowledgements of one refusal for `boot` precede its fsync, and how many follow it.
fn count_acks(mut machine: impl Machine, sender: Process, boot: BootId) -> [usize; 2] {
    let mut process = TestProcess::new(Process::CARGO);
    let entries = Box::new([create_refusal()].into_iter().collect());
    let message =
        Message::JournalEntries(JournalEntries { boot, through: Sequence(0), coverage: Default::default(), entries });
    machine.handle_message(sender, message, &mut process.create_context());
    [0, 1].map(|write_count| {
        machine.handle_synced(write_count);
        machine.poll(&mut process.create_context());
        process.take_messages(Process::GATEWAY).len()
    })
}

#[test]
fn refusal_is_acknowledged_only_from_the_gateway_for_this_boot_and_after_its_fsync() {
    let (mut log, mut file) = (CommandLog::default(), Vec::new());
    append_entries(&mut log, &mut file, [create_refusal()]);
    for (sender, boot, stored_entries, expected) in [
        (Process::GATEWAY, BOOT, vec![], [0, 1]),
        (Process::GATEWAY, BOOT, file, [0, 1]),
        (Process::GATEWAY, BootId::default(), vec![], [0, 0]),
        (Process::CONTROLLERS[1], BOOT, vec![], [0, 0]),
    ] {
        let config = NodeConfig { stored_entries, ..create_config(Process::CARGO) };
        assert_eq!(count_acks(Controller::new(0, &config), sender, boot), expected, "{sender}, {boot:?}");
        assert_eq!(count_acks(DiscreteActuator::new(&config), sender, boot), expected, "{sender}, {boot:?}");
    }
}

#[test]
fn each_acknowledgement_waits_for_its_own_write_and_at_most_256_wait() {
    let (mut log, mut acks) = (CommandLog::default(), JournalAcks::default());
    let mut process = TestProcess::new(Process::CARGO);
    for sequence in 0..300 {
        log.append_entry(create_unsigned_entry(sequence, ReleaseCargo), &mut process.outbox);
        let ack = JournalAck {
            boot: BOOT,
            through: Sequence(0),
            coverage: Default::default(),
            sequences: [Sequence(sequence)].into_iter().collect(),
        };
        acks.acknowledge_entries(ack, &mut log, &mut process.create_context());
    }
    for (write_count, ack_count) in [(1, 1), (300, 255)] {
        acks.synced_write_count = write_count;
        acks.send_durable_acks(&mut process.create_context());
        assert_eq!(process.take_messages(Process::GATEWAY).len(), ack_count);
    }
}

#[test]
fn log_page_has_the_time_since_its_process_started() {
    let (mut log, mut process) = (CommandLog::default(), TestProcess::new(Process::CARGO));
    log.record_start(&mut process.create_context());
    process.now_ns += 7;
    log.send_pages(Process::GATEWAY, LogRequest::default(), &mut process.create_context());
    assert!(matches!(&process.take_messages(Process::GATEWAY)[..], [Message::LogPage(page)] if page.uptime_ns == 7));
}

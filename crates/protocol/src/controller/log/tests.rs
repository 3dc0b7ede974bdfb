//! P2: what a controller's log keeps, and what it knows that it lacks.

use gerrow_record::CommandAction::{ReleaseCargo, SetAltitude};
use gerrow_record::{CommandAction, Event, Frame};

use super::file::COMPACTION_SLACK_ENTRIES;
use super::*;
use crate::fixtures::*;
use crate::message::{ChainContent, ChainRecord, Command, Outcome};
use crate::node::Action;

/// Returns a chain whose records have the sequence numbers `sequences`.
fn create_chain(action: CommandAction, sequences: impl IntoIterator<Item = u64>) -> Vec<ChainEntry> {
    let mut head = None;
    let create_entry = |sequence| {
        let content = ChainContent::Command(create_spec("id", action));
        let record = ChainRecord { sequence: Sequence(sequence), parents: head.into_iter().collect(), content };
        head = Some(record.compute_mark());
        ChainEntry::seal_record(get_keys(Process::GATEWAY), record, Some(Outcome::Failed))
    };
    sequences.into_iter().map(create_entry).collect()
}

/// Appends `entries` to `log`, and performs its writes on `file`.
fn append_entries<'a>(
    log: &mut CommandLog,
    file: &mut Vec<Vec<u8>>,
    entries: impl IntoIterator<Item = &'a ChainEntry>,
) {
    let mut outbox = Outbox::default();
    entries.into_iter().for_each(|entry| _ = log.append_entry(entry, &mut outbox));
    for action in outbox.actions {
        match action {
            Action::Append(bytes) => file.push(bytes),
            Action::Rotate(entries) => *file = entries,
            action => panic!("{action:?} is no write"),
        }
    }
}

fn list_sequences<'a>(marks: impl IntoIterator<Item = &'a Mark>) -> Vec<u64> {
    marks.into_iter().map(|mark| mark.sequence.0).collect()
}

#[test]
fn log_knows_its_heads_and_its_missing_parents_in_any_order_and_after_a_restart() {
    let chain = create_chain(ReleaseCargo, 1..=5);
    for indexes in [[0, 1, 3, 4], [4, 3, 1, 0], [3, 0, 4, 1]] {
        let mut file = Vec::new();
        append_entries(&mut CommandLog::default(), &mut file, indexes.map(|index| &chain[index]));
        let mut log = CommandLog::load_entries(&file);
        assert_eq!([&log.heads, &log.missing_parents.marks].map(list_sequences), [vec![2, 5], vec![3]]);
        append_entries(&mut log, &mut file, [&chain[2]]);
        assert_eq!([&log.heads, &log.missing_parents.marks].map(list_sequences), [vec![5], vec![]]);
    }
}

#[test]
fn memory_and_the_newest_file_hold_only_each_chain_s_newest_records_and_what_cannot_be_decoded() {
    let (mut log, mut file) = (CommandLog::load_entries(&[vec![0xff]]), vec![vec![0xff]]);
    let (releases, setpoints) = (create_chain(ReleaseCargo, 1..2000), create_chain(SetAltitude, 2000..42_000));
    append_entries(&mut log, &mut file, releases[..100].iter().chain(&releases[101..]).chain(&setpoints));
    assert!(file.len() < COMPACTION_SLACK_ENTRIES + 5 * MAX_CACHED_RECORDS, "the file has {} entries", file.len());
    let (mut restarted, mut process) = (CommandLog::load_entries(&file), TestProcess::new(Process::CONTROLLERS[0]));
    for log in [&log, &restarted] {
        // Each first record has no parent, like one from before the chains.
        let create_range = |first: u64, end: u64| [first].into_iter().chain(end - MAX_CACHED_RECORDS as u64..end);
        let expected = create_range(1, 2000).chain(create_range(2000, 42_000));
        assert!(list_sequences(log.entries.keys()).into_iter().eq(expected));
        assert_eq!([&log.heads, &log.missing_parents.marks].map(list_sequences), [vec![100, 1999, 41_999], vec![101]]);
    }
    (0..3).for_each(|_| restarted.poll_refill(&mut process.create_context()));
    assert_eq!(process.take_events(), [Event::Note { frame: FRAME, note: Note::LogEntryUndecodable }]);
}

#[test]
fn closure_holds_for_its_own_boot_and_an_execution_for_all() {
    let old = create_command(1, ReleaseCargo);
    let new = Command { incarnation: Default::default(), expiry: Frame(old.expiry.0 + 1), ..old.clone() };
    let mut log = CommandLog::default();
    for (command, outcome, expected) in [
        (&old, Some(Outcome::Closed), [true, false]),
        (&old, None, [true, false]),
        (&new, None, [false, false]),
        (&old, Some(Outcome::Closed), [false, false]),
        (&new, Some(create_execution(FRAME)), [true, true]),
    ] {
        log.append_entry(&ChainEntry::Signed(create_entry(command.clone(), outcome)), &mut Outbox::default());
        assert_eq!([&old, &new].map(|command| log.find_verdict(&sign_command(command.clone())).is_some()), expected);
    }
}

#[test]
fn log_is_incomplete_until_it_has_the_outcomes_of_commands_from_before_the_chains() {
    let command = Command { ancestry: crate::message::Ancestry::Version2, ..create_command(5, ReleaseCargo) };
    let (record, mut file) = (command.to_record(), Vec::new());
    append_entries(
        &mut CommandLog::default(),
        &mut file,
        &[ChainEntry::Signed(create_entry(command, Some(Outcome::Closed)))],
    );
    let mut log = CommandLog::load_entries(&file);
    assert!(log.lacks_parents());
    append_entries(
        &mut log,
        &mut file,
        &[ChainEntry::seal_record(get_keys(Process::GATEWAY), record, Some(Outcome::Failed))],
    );
    assert!(!log.lacks_parents() && !CommandLog::load_entries(&file).lacks_parents());
}

#[test]
fn receipt_stays_in_memory_although_all_other_settled_records_are_newer() {
    let chain = create_chain(ReleaseCargo, [1].into_iter().chain(3..2 * MAX_CACHED_RECORDS as u64));
    let ancestry = crate::message::Ancestry::Parent(chain[0].to_record().compute_mark());
    let command = Command { ancestry, ..create_command(2, ReleaseCargo) };
    let receipt = ChainEntry::Signed(create_entry(command.clone(), Some(create_execution(FRAME))));
    let (earlier, later) = chain.split_at(MAX_CACHED_RECORDS + 100);
    let mut log = CommandLog::default();
    append_entries(&mut log, &mut Vec::new(), earlier.iter().chain([&receipt]).chain(later));
    assert!(log.find_verdict(&sign_command(command)).is_some());
}

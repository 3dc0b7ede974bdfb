//! P2: what a controller's log keeps, and what it knows that it lacks.

use gerrow_record::reference::{RELEASE_CARGO, SET_ALTITUDE};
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
    let chain = create_chain(RELEASE_CARGO, 1..=5);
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
    let (releases, setpoints) = (create_chain(RELEASE_CARGO, 1..2000), create_chain(SET_ALTITUDE, 2000..42_000));
    append_entries(&mut log, &mut file, releases[..100].iter().chain(&releases[101..]).chain(&setpoints));
    // A late copy of evicted records, in the order of a refill.
    append_entries(&mut log, &mut file, setpoints[..2].iter().rev());
    assert!(file.len() < COMPACTION_SLACK_ENTRIES + 5 * MAX_CACHED_RECORDS, "the file has {} entries", file.len());
    let (mut restarted, mut process) = (CommandLog::load_entries(&file), TestProcess::new(Process::CONTROLLERS[0]));
    for log in [&log, &restarted] {
        let create_range = |end: u64| end - MAX_CACHED_RECORDS as u64..end;
        let expected = create_range(2000).chain(create_range(42_000));
        assert!(list_sequences(log.entries.keys()).into_iter().eq(expected));
        assert_eq!([&log.heads, &log.missing_parents.marks].map(list_sequences), [vec![100, 1999, 41_999], vec![101]]);
    }
    (0..3).for_each(|_| restarted.poll_refill(&mut process.create_context()));
    assert_eq!(process.take_events(), [Event::Note { frame: FRAME, note: Note::LogEntryUndecodable }]);
}

#[test]
fn closure_holds_for_its_own_boot_and_an_execution_for_all() {
    let old = create_command(1, RELEASE_CARGO);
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
    let command = Command { ancestry: crate::message::Ancestry::Version2, ..create_command(5, RELEASE_CARGO) };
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
    let chain = create_chain(RELEASE_CARGO, [1].into_iter().chain(3..2 * MAX_CACHED_RECORDS as u64));
    let ancestry = crate::message::Ancestry::Parent(chain[0].to_record().compute_mark());
    let command = Command { ancestry, ..create_command(2, RELEASE_CARGO) };
    let receipt = ChainEntry::Signed(create_entry(command.clone(), Some(create_execution(FRAME))));
    let (earlier, later) = chain.split_at(MAX_CACHED_RECORDS + 100);
    let mut log = CommandLog::default();
    append_entries(&mut log, &mut Vec::new(), earlier.iter().chain([&receipt]).chain(later));
    assert!(log.find_verdict(&sign_command(command)).is_some());
}

#[test]
fn late_copy_of_an_evicted_record_costs_a_complete_log_one_read() {
    let chain = create_chain(RELEASE_CARGO, 1..2000);
    let (mut log, mut process) = (CommandLog::default(), TestProcess::new(Process::CONTROLLERS[0]));
    append_entries(&mut log, &mut Vec::new(), &chain);
    log.poll_refill(&mut process.create_context());
    append_entries(&mut log, &mut Vec::new(), [&chain[1000]]);
    process.set_frame(FRAME + 10);
    log.poll_refill(&mut process.create_context());
    let [Action::ReadLog { id, .. }] = process.outbox.actions[..] else { panic!("{:?}", process.outbox.actions) };
    log.handle_reply(crate::node::LogReply { id, entries: vec![chain[999].clone()] }, &mut process.create_context());
    assert!(!log.lacks_parents());
}

/// Returns a chain of 20,000 settled setpoints, of which every `receipt_interval`th has its actuator's receipt.
fn create_history(receipt_interval: u64) -> Vec<ChainEntry> {
    let mut entries = create_chain(SET_ALTITUDE, [1]);
    for sequence in 2..=20_000 {
        let ancestry = crate::message::Ancestry::Parent(entries.last().unwrap().to_record().compute_mark());
        let command = Command { ancestry, ..create_command(sequence, SET_ALTITUDE) };
        entries.push(match sequence % receipt_interval {
            0 => ChainEntry::Signed(create_entry(command, Some(create_execution(FRAME)))),
            _ => ChainEntry::seal_record(get_keys(Process::GATEWAY), command.to_record(), Some(Outcome::Failed)),
        });
    }
    entries
}

/// Stores `history`, and restarts the log on its newest file and on segments that have only `segment_entries`. Asserts that
/// the disk has all of `history` again after 60 s beside a gateway.
fn assert_segments_are_repaired(history: &[ChainEntry], segment_entries: &[ChainEntry]) {
    let index_entry = |entry: ChainEntry| (entry.to_record().compute_mark(), entry);
    let list_entries = |request: &RecordRequest, entries: &BTreeMap<Mark, ChainEntry>| {
        request.list_entries(|mark| Ok::<_, ()>(entries.get(&mark).cloned())).unwrap()
    };
    let (journal, mut file) = (BTreeMap::from_iter(history.iter().cloned().map(index_entry)), Vec::new());
    append_entries(&mut CommandLog::default(), &mut file, history);
    let file_entries = file.iter().filter_map(|bytes| decode_stored_entry(bytes));
    let mut disk = BTreeMap::from_iter(segment_entries.iter().cloned().chain(file_entries).map(index_entry));
    assert!(disk != journal, "the file was not rotated");
    let (mut log, mut process) = (CommandLog::load_entries(&file), TestProcess::new(Process::CONTROLLERS[0]));
    for frame_offset in 0..3000 {
        process.set_frame(FRAME + frame_offset);
        log.poll_refill(&mut process.create_context());
        for message in process.take_messages(Process::GATEWAY) {
            let Message::RecordRequest(request) = message else { panic!("{message:?} is no request") };
            list_entries(&request, &journal).iter().for_each(|entry| _ = log.append_entry(entry, &mut process.outbox));
        }
        let is_disk_action =
            |action: &&Action| matches!(action, Action::Append(_) | Action::Rotate(_) | Action::ReadLog { .. });
        for action in take_actions(&mut process.outbox.actions, |action| Some(action).filter(is_disk_action).cloned()) {
            match action {
                Action::Append(bytes) => disk.extend(decode_stored_entry(&bytes).map(index_entry)),
                Action::Rotate(entries) => {
                    disk.extend(entries.iter().filter_map(|bytes| decode_stored_entry(bytes)).map(index_entry))
                }
                Action::ReadLog { id, request } => {
                    let reply = crate::node::LogReply { id, entries: list_entries(&request, &disk) };
                    log.handle_reply(reply, &mut process.create_context());
                }
                _ => unreachable!(),
            }
        }
    }
    let lost_count = journal.iter().filter(|&(mark, entry)| disk.get(mark) != Some(entry)).count();
    assert_eq!((lost_count, log.lacks_parents(), log.queries.unscrubbed_marks.len()), (0, false, 0));
}

#[test]
fn repair_continues_below_an_old_record_that_is_in_memory() {
    // Each page ends at another offset from a pinned receipt.
    assert_segments_are_repaired(&create_history(65), &[]);
}

#[test]
fn repair_restores_the_outcomes_that_a_segment_has_lost() {
    let history = create_history(u64::MAX);
    let mut segment_entries = history.clone();
    for entry in &mut segment_entries[100..300] {
        *entry = ChainEntry::seal_record(get_keys(Process::GATEWAY), entry.to_record(), None);
    }
    for entry_count in [300, history.len()] {
        assert_segments_are_repaired(&history, &segment_entries[..entry_count]);
    }
}

#[test]
fn settled_commands_from_before_the_chains_are_evicted_and_read_from_the_disk() {
    let entries = Vec::from_iter((1..=2000).flat_map(|sequence| create_chain(RELEASE_CARGO, [sequence])));
    let (mut file, mut process) = (Vec::new(), TestProcess::new(Process::CONTROLLERS[0]));
    append_entries(&mut CommandLog::default(), &mut file, &entries);
    let mut log = CommandLog::load_entries(&file);
    assert_eq!((log.entries.len(), log.heads.len()), (MAX_CACHED_RECORDS, entries.len()));
    let request = RecordRequest::from_marks(&[entries[0].to_record().compute_mark()].into(), &mut None, true).unwrap();
    log.answer_request(Message::RecordRequest(request.clone()), &mut process.create_context());
    assert!(matches!(&process.outbox.actions[..], [Action::ReadLog { request: read, .. }] if *read == request));
}

#[test]
#[should_panic(expected = "bug 1600: the scrub has read records again")]
fn late_copy_of_an_evicted_record_does_not_rewind_the_scrub() {
    let (chain, mut file) = (create_chain(RELEASE_CARGO, 1..=20_000), Vec::new());
    append_entries(&mut CommandLog::default(), &mut file, &chain);
    let disk = BTreeMap::from_iter(chain.iter().map(|entry| (entry.to_record().compute_mark(), entry)));
    // Restarts the log on an intact disk, and returns how many records it reads until it lacks nothing. `late_copy`
    // arrives when half of the chain has been read.
    let count_read_records = |mut late_copy: Option<&ChainEntry>| {
        let (mut log, mut process) = (CommandLog::load_entries(&file), TestProcess::new(Process::CONTROLLERS[0]));
        let mut read_count = 0;
        for frame_offset in 0..3000 {
            process.set_frame(FRAME + frame_offset);
            append_entries(&mut log, &mut Vec::new(), late_copy.take_if(|_| read_count >= chain.len() / 2));
            log.poll_refill(&mut process.create_context());
            for action in std::mem::take(&mut process.outbox.actions) {
                let Action::ReadLog { id, request } = action else { continue };
                let entries = request.list_entries(|mark| Ok::<_, ()>(disk.get(&mark).copied().cloned())).unwrap();
                read_count += entries.len();
                log.handle_reply(crate::node::LogReply { id, entries }, &mut process.create_context());
            }
        }
        assert!(late_copy.is_none() && !log.lacks_parents(), "the scrub is incomplete after {read_count} records");
        read_count
    };
    assert_eq!(count_read_records(None), chain.len());
    // The scrub has passed this record. Its parent is not in memory, which justifies one more read.
    let read_count = count_read_records(Some(&chain[19_000]));
    assert!(
        read_count <= chain.len() + 1,
        "bug 1600: the scrub has read records again: {read_count} reads of {} records",
        chain.len()
    );
}

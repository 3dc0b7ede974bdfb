//! Journal IDs, stream IDs and the witness.

use std::fs;

use gerrow_uplink::{JournalId, JournalIdentity};

use super::*;
use crate::replication::get_epoch;
use crate::witness::find_witness_path;

/// Commits `transaction` in `term`, as a single gateway does.
fn commit_as_member(writer: &mut JournalWriter, term: u64, transaction: &Transaction) {
    let (base, data) = (writer.state.applied, postcard::to_stdvec(transaction).unwrap().into());
    let entry = raft::eraftpb::Entry { term, index: base.index + 1, data, ..Default::default() };
    let write = LogWrite { term, base, entries: vec![entry.clone()], is_member: true, ..Default::default() };
    writer.append_entries(&[write]).unwrap();
    writer.apply_entries(&[&entry]).unwrap();
}

/// Opens the journal in `directory`, and commits the identity of the next epoch.
fn start_gateway(directory: &TempDir) -> (JournalWriter, JournalIdentity) {
    let mut writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    let (reader, term) = (JournalReader::open_journal(directory.path()).unwrap(), writer.state.term + (1 << 32));
    // A leader starts its term with an empty entry.
    commit_as_member(&mut writer, term, &Transaction::default());
    let (identity, edit) = reader.begin_read().unwrap().plan_identity(get_epoch(term), writer.is_witnessed()).unwrap();
    commit_as_member(&mut writer, term, &Transaction { edits: vec![edit.unwrap()], ..Default::default() });
    commit_as_member(&mut writer, term, &Transaction::default());
    let (next_identity, edit) = reader.begin_read().unwrap().plan_identity(get_epoch(term), false).unwrap();
    assert!(next_identity == identity && edit.is_none(), "the next leader of the epoch keeps the identity");
    (writer, identity)
}

/// Returns the event ID of the new, open command `id`.
fn submit_command(writer: &mut JournalWriter, id: &str) -> u64 {
    let writes = vec![create_submission(0, &create_spec(id, reference::RELEASE_CARGO), "day")];
    commit_as_member(writer, writer.state.term, &Transaction { writes, ..Default::default() });
    writer.state.last_event_id
}

fn remove_witness(directory: &TempDir) {
    fs::remove_file(find_witness_path(directory.path()).unwrap()).unwrap();
}

/// The leader of such an epoch may have lacked commits, and its entry outranks them in the next election.
fn interrupt_start(directory: &TempDir) {
    let mut writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    let term = writer.state.term + (1 << 32);
    commit_as_member(&mut writer, term, &Transaction::default());
}

#[test]
fn lineage_continues_only_on_a_journal_that_has_the_witnessed_commit() {
    type Fault = fn(&TempDir);
    let cases: [(&str, Fault, bool); 5] = [
        ("no fault", |_| {}, true),
        ("an epoch without an identity", interrupt_start, false),
        ("a reboot", remove_witness, false),
        (
            "a restore",
            |directory| drop(restore_journal(&directory.path().join("backup"), directory.path()).unwrap()),
            false,
        ),
        ("a rebuild", |directory| mark_as_damaged(directory.path(), &anyhow::anyhow!("damage")).unwrap(), false),
    ];
    for (name, inject_fault, expected) in cases {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, first) = start_gateway(&directory);
        back_up_journal(directory.path(), 0, &directory.path().join("backup")).unwrap();
        // The next commit creates it again.
        remove_witness(&directory);
        submit_command(&mut writer, "drop");
        drop(writer);
        inject_fault(&directory);
        let (_writer, second) = start_gateway(&directory);
        assert_ne!(second.journal_id, first.journal_id, "{name}");
        assert_eq!(second.lineage_id == first.lineage_id, expected, "{name}");
        remove_witness(&directory);
    }
}

#[test]
fn stop_without_an_open_command_leaves_no_witness() {
    let directory = tempfile::tempdir().unwrap();
    let (writer, _) = start_gateway(&directory);
    let path = find_witness_path(directory.path()).unwrap();
    assert!(path.exists());
    drop(writer);
    assert!(!path.exists());
}

/// The transactions have no time, so the restored journal assigns the same event IDs again.
#[test]
fn stream_resumes_where_its_journal_ended() {
    let directory = tempfile::tempdir().unwrap();
    let ((mut writer, first), backup_path) = (start_gateway(&directory), directory.path().join("backup"));
    let kept_event_id = ["early", "kept"].map(|id| submit_command(&mut writer, id))[1];
    back_up_journal(directory.path(), 0, &backup_path).unwrap();
    let lost_event_id = submit_command(&mut writer, "lost");
    drop(writer);
    let (_, forgotten) = start_gateway(&directory);
    restore_journal(&backup_path, directory.path()).unwrap();
    let (mut writer, current) = start_gateway(&directory);
    assert_eq!(submit_command(&mut writer, "new"), lost_event_id);
    let reader = JournalReader::open_journal(directory.path()).unwrap();
    for (journal_id, event_id, expected) in [
        (first.journal_id, lost_event_id, kept_event_id),
        (first.journal_id, kept_event_id - 1, kept_event_id - 1),
        (forgotten.journal_id, lost_event_id, 0),
        (JournalId(0), 1, 0),
        (current.journal_id, lost_event_id, lost_event_id),
        (current.journal_id, lost_event_id + 1, 0),
    ] {
        assert_eq!(reader.begin_read().unwrap().resolve_stream_id(journal_id, event_id).unwrap(), expected);
    }
    remove_witness(&directory);
}

//! The chains across migrations, damage and copies.

use std::collections::BTreeSet;
use std::fs;

use gerrow_law::driver::Mark;
use gerrow_protocol::message::{ChainContent, ChainRecord};
use gerrow_record::Process;
use gerrow_uplink::{Acceptance, ChainState};
use serde_json::{Value, json};

use super::super::diverged::count_lost_rows;
use super::super::verification::verify_journal;
use super::damage::{list_kept_files, reopen_journal};
use super::*;

pub const VERSION_1: (&[u8], &str) =
    (include_bytes!("../../fixtures/journal-v1.sqlite"), include_str!("../../fixtures/journal-v1.json"));
/// A replica's file whose last two commands, last events and alert are only in its Raft log.
pub const VERSION_2: (&[u8], &str) =
    (include_bytes!("../../fixtures/journal-v2.sqlite"), include_str!("../../fixtures/journal-v2.json"));

const VERSION_3: (&[u8], &str) =
    (include_bytes!("../../fixtures/journal-v3.sqlite"), include_str!("../../fixtures/journal-v3.json"));
/// It has a refusal, a cancellation and an open release.
const VERSION_4: (&[u8], &str) =
    (include_bytes!("../../fixtures/journal-v4.sqlite"), include_str!("../../fixtures/journal-v4.json"));

pub fn install_journal(bytes: &[u8]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
    directory
}

/// Returns the IDs that the heads of aircraft 0 descend from, and the marks at which the walk ends early.
fn walk_chains(view: &JournalView) -> (BTreeSet<String>, BTreeSet<Mark>) {
    let chains = view.read_summary(0).unwrap().chains;
    let (mut pending, mut ids, mut missing) =
        (Vec::from_iter(chains.iter().flat_map(|chain| chain.head)), BTreeSet::new(), BTreeSet::new());
    while let Some(mark) = pending.pop() {
        let Some(stored) = view.find_record(0, mark).unwrap() else {
            missing.insert(mark);
            continue;
        };
        ids.extend(stored.command.map(|command| command.spec.id.to_string()));
        pending.extend(stored.record.parents);
    }
    (ids, missing)
}

/// Commits a chain of releases, and returns their marks.
fn commit_chain(writer: &mut JournalWriter, ids: &[&str]) -> Vec<Mark> {
    let (mut transaction, mut marks) = (Transaction::default(), Vec::new());
    for (id, sequence) in ids.iter().zip(1..) {
        let spec = create_spec(id, reference::RELEASE_CARGO);
        transaction.writes.push(create_transition(0, &spec, CommandState::Executed, sequence));
        let parents = marks.last().copied().into_iter().collect();
        let record = ChainRecord { sequence: Sequence(sequence), parents, content: ChainContent::Command(spec) };
        marks.push(record.compute_mark());
        let state =
            Some(ChainState { verified_journal_id: Some(gerrow_uplink::JournalId(7)), ..ChainState::default() });
        transaction.chain_changes.push(ChainChange {
            aircraft: 0,
            actuator: Process::CARGO,
            record: Some(record),
            state,
        });
    }
    writer.commit_transaction(&transaction).unwrap();
    marks
}

/// P2. Commits 41f8a46, 7151f6f, 829db40 and b92710e wrote the journals, and their API gave the JSON files.
#[test]
fn versions_1_to_4_migrate_with_every_field_and_every_command_on_a_chain() {
    for (version, (bytes, expected)) in [(1, VERSION_1), (2, VERSION_2), (3, VERSION_3), (4, VERSION_4)] {
        let (directory, expected): (_, Value) = (install_journal(bytes), serde_json::from_str(expected).unwrap());
        let expected_commands = expected["commands"].as_array().unwrap();
        for _ in 0..2 {
            let reader = reopen_journal(&directory);
            let view = reader.begin_read().unwrap();
            let commands = view.search_history(&HistoryQuery::default(), 500).unwrap().commands;
            assert_eq!(commands.len(), expected_commands.len());
            for (command, expected) in commands.iter().map(|command| json!(command)).zip(expected_commands) {
                expected
                    .as_object()
                    .unwrap()
                    .iter()
                    .for_each(|(name, value)| assert_eq!(command[name], *value, "{name}"));
            }
            let events = view.search_events(&Default::default(), 500).unwrap().events;
            assert_eq!(json!(events), *expected.get("events").unwrap_or(&json!([])));
            assert_eq!(json!(view.find_alert(0).unwrap()), expected["alert"]);
            let signed = commands.iter().filter(|command| command.state != CommandState::Queued);
            assert_eq!(walk_chains(&view), (signed.map(|command| command.id.to_string()).collect(), BTreeSet::new()));
            verify_journal(&directory.path().join(FILE_NAME)).unwrap();
        }
        assert_eq!(list_kept_files(&directory, &format!("version-{version}")).len(), 1);
        assert_eq!(list_kept_files(&directory, "damaged").len(), 0);
    }
}

/// The replicas elect the most advanced log, so the migration must keep each one's rank.
#[test]
fn version_2_keeps_its_term_and_the_position_of_its_last_entry() {
    let directory = install_journal(VERSION_2.0);
    let connection = open_connection(&directory.path().join(FILE_NAME)).unwrap();
    let old_log = raft_log::read_log(&connection).unwrap();
    let last = LogPosition::from(old_log.entries.last().unwrap());
    assert!(old_log.applied < last);
    // Version 2 could stop after it had deleted applied entries, and before it had stored its log's new base.
    connection.execute("DELETE FROM raft_log WHERE number <= 2", []).unwrap();
    drop(connection);
    let log = JournalWriter::open_journal(directory.path()).unwrap().0.read_log().unwrap();
    assert_eq!((log.term, log.base, log.applied, log.entries.len()), (old_log.term, last, last, 0));
}

#[test]
fn version_3_keeps_its_unapplied_entries_and_ranks_its_setpoints() {
    let directory = install_journal(VERSION_3.0);
    let connection = open_connection(&directory.path().join(FILE_NAME)).unwrap();
    let applied = raft_log::read_state(&connection).unwrap().applied;
    let spec = create_spec("unapplied", reference::RELEASE_CARGO);
    // The spec, `ttl_ms`, and 14 fields that are empty or have their first variant.
    let record = ((&spec.id, spec.action.get_name(), spec.value), Some(500_u32), [0_u8; 14]);
    let write = (0_u32, &spec.id, 1_u64, (0_u8, record, "day"));
    let transaction = ([0_u8; 2], vec![write], [0_u8; 4]);
    let position = LogPosition { index: applied.index + 1, ..applied };
    let row = checksum::encode_row(&(position, postcard::to_stdvec(&transaction).unwrap())).unwrap();
    connection.execute("REPLACE INTO raft_log VALUES (?, ?)", (position.index as i64, row)).unwrap();
    drop(connection);
    let reader = reopen_journal(&directory);
    let view = reader.begin_read().unwrap();
    assert_eq!(view.find_command(&spec.id).unwrap().unwrap().position, Some(5));
    let sql = "SELECT entry FROM commands WHERE setpoint_time_ms NOTNULL ORDER BY setpoint_time_ms";
    let ids = Vec::from_iter(view.query_commands(sql, []).unwrap().into_iter().map(|command| command.id.to_string()));
    assert_eq!(ids, ["climb", "slow", "Kurs Süd"]);
}

#[test]
fn summary_has_the_latest_issue_time_and_the_last_execution_that_is_no_restoration() {
    let (_directory, mut writer, reader) = create_journal();
    let now_ms = crate::read_unix_time_ms();
    let rows = [
        ("original", CommandState::Executed, now_ms - 3, None),
        ("cancelled", CommandState::Lost, now_ms - 1, None),
        ("superseded", CommandState::Refused, now_ms - 2, None),
        ("future", CommandState::Lost, now_ms + 3_600_000, None),
        ("restoration", CommandState::Executed, now_ms, "older".parse().ok()),
    ];
    for ((id, state, time_ms, restores), sequence) in rows.into_iter().zip(1..) {
        let mut write = create_transition(0, &create_spec(id, reference::SET_HEADING), state, sequence);
        let Change::Record(record) = &mut write.change else { unreachable!() };
        (record.acceptance, record.restores) = (Acceptance::StartTime(time_ms), restores);
        writer.commit_writes(&[write]).unwrap();
    }
    let ranked = reader.begin_read().unwrap().read_summary(0).unwrap().ranked_setpoints;
    assert_eq!(Vec::from_iter(ranked.iter().map(|record| record.spec.id.as_str())), ["cancelled", "original"]);
}

#[test]
fn summary_has_the_recent_commands_that_supersede_another_action() {
    let (_directory, mut writer, reader) = create_journal();
    let rows = [
        ("console-recent", reference::CUT_FUEL_VALVE),
        ("console-release", reference::RELEASE_CARGO),
        ("program", reference::CUT_FUEL_VALVE),
    ];
    for (id, action) in rows {
        let mut write = create_submission(0, &create_spec(id, action), "day");
        write.time_unix_us = crate::read_unix_time_us();
        writer.commit_writes(&[write]).unwrap();
    }
    let ranked = reader.begin_read().unwrap().read_summary(0).unwrap().ranked_setpoints;
    assert_eq!(Vec::from_iter(ranked.iter().map(|record| record.spec.id.as_str())), ["console-recent", "program"]);
}

#[test]
fn summary_has_the_last_execution_with_another_value() {
    use CommandState::{Executed, Refused};
    let (_directory, mut writer, reader) = create_journal();
    let rows = [(10.0, Executed), (20.0, Executed), (30.0, Refused), (40.0, Executed), (40.0, Executed)];
    for ((value, state), sequence) in rows.into_iter().zip(1..) {
        let mut spec = create_spec(&sequence.to_string(), reference::SET_HEADING);
        spec.value = value.into();
        writer.commit_writes(&[create_transition(0, &spec, state, sequence)]).unwrap();
    }
    let ranked = reader.begin_read().unwrap().read_summary(0).unwrap().ranked_setpoints;
    assert_eq!(Vec::from_iter(ranked.iter().map(|record| record.spec.id.as_str())), ["5", "2"]);
}

#[test]
fn version_2_with_a_damaged_header_keeps_its_rows() {
    let mut bytes = VERSION_2.0.to_vec();
    bytes[63] ^= 1;
    let (ids, _) = walk_chains(&reopen_journal(&install_journal(&bytes)).begin_read().unwrap());
    assert_eq!(Vec::from_iter(ids), ["Kurs Süd", "climb", "drop", "late"]);
}

/// P2: a chain that looked complete without the lost command would take its ID for new.
#[test]
fn command_that_a_rebuild_loses_is_missing_from_its_chain() {
    for table in ["commands", "chain_records"] {
        let (directory, mut writer, reader) = create_journal();
        let marks = commit_chain(&mut writer, &["first", "second", "third"]);
        writer.connection.execute(&format!("UPDATE {table} SET entry = x'00' WHERE number = 2"), []).unwrap();
        drop((writer, reader));
        mark_as_damaged(directory.path(), &anyhow::anyhow!("found by a reader")).unwrap();
        let chain = reopen_journal(&directory).begin_read().unwrap().read_chain(0, Process::CARGO).unwrap();
        assert_eq!(chain.head, Some(marks[2]));
        assert_eq!(chain.state, ChainState { missing: [marks[1]].into(), verified_journal_id: None }, "{table}");
    }
}

#[test]
fn download_copies_the_chains_and_counts_what_it_replaces() {
    let ((_source_directory, mut source, source_reader), (directory, mut writer, reader)) =
        (create_journal(), create_journal());
    commit_chain(&mut source, &["first", "second"]);
    commit_chain(&mut writer, &["first", "own"]);
    events::fill_events(&mut writer, 3, 1_000_000);
    let (sender, chunks) = std::sync::mpsc::channel();
    source_reader.export_snapshot(|chunk| sender.send(chunk).is_ok()).unwrap();
    writer.keep_diverged_copy(|writer| writer.import_snapshot(|| Ok(chunks.recv()?))).unwrap();

    let [copied, expected] =
        [reader, source_reader].map(|reader| reader.begin_read().unwrap().read_summary(0).unwrap());
    assert_eq!(copied, expected);
    let [kept_path] = &list_kept_files(&directory, "diverged")[..] else { panic!("no file was kept") };
    assert_eq!(count_lost_rows(kept_path, &writer.get_path()).unwrap(), (1, 3));
    assert_eq!(count_lost_rows(&source.get_path(), &writer.get_path()).unwrap(), (0, 0));
}

#[test]
fn versions_3_and_4_keep_their_rows_without_their_header_or_their_first_page() {
    // Version 3 has other columns than a new journal's first page describes.
    for (bytes, damaged_range) in [(VERSION_3.0, 60..64), (VERSION_4.0, 60..64), (VERSION_4.0, 0..4096)] {
        let list_commands = |bytes: &[u8]| {
            let directory = install_journal(bytes);
            reopen_journal(&directory)
                .begin_read()
                .unwrap()
                .search_history(&HistoryQuery::default(), 500)
                .unwrap()
                .commands
        };
        let mut damaged = bytes.to_vec();
        damaged[damaged_range.clone()].fill(0);
        assert_eq!(list_commands(&damaged), list_commands(bytes), "{damaged_range:?}");
    }
}

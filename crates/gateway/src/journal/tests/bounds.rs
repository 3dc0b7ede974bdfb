//! The write-ahead log's limit, interrupted copies, and backups.

use std::fs;

use super::*;

fn count_commands(data_directory: &Path) -> usize {
    JournalReader::open_journal(data_directory).unwrap().begin_read().unwrap().list_changes(0, u32::MAX).unwrap().len()
}

#[test]
fn open_reader_stops_the_writes_at_the_log_limit_until_it_ends() {
    let (_directory, mut writer, reader) = create_journal();
    writer.checkpointer.max_held_pages = 200;
    writer.connection.busy_timeout(Duration::ZERO).unwrap();
    let view = reader.begin_read().unwrap();
    view.get_last_event_id().unwrap();
    let mut store_term = || {
        writer.run_transaction(false, |connection, state| {
            state.term += 1;
            super::super::raft_log::store_state(connection, state)
        })
    };
    let error = (0..1000).find_map(|_| store_term().err()).expect("the log has a limit");
    assert!(error.to_string().contains("an open read transaction") && !is_damage(&error), "{error}");
    assert!(view.measure_log_bytes() < 210 * 4096);
    drop(view);
    (0..1000).for_each(|_| store_term().unwrap());
}

#[test]
fn interrupted_transaction_that_overwrote_its_frames_is_no_damage() {
    let (source, mut writer, _reader) = create_journal();
    fill_journal(&mut writer, 2000);
    let sql = "PRAGMA cache_size = 10; BEGIN; UPDATE commands SET state = 'a'; UPDATE commands SET state = 'b'";
    writer.connection.execute_batch(sql).unwrap();
    let directory = tempfile::tempdir().unwrap();
    for name in [FILE_NAME, "journal.sqlite-wal"] {
        fs::copy(source.path().join(name), directory.path().join(name)).unwrap();
    }
    JournalWriter::open_journal(directory.path()).unwrap();
    assert!(!directory.path().join("journal.sqlite-wal.damaged-1").exists());
    assert_eq!(count_commands(directory.path()), 2000);
}

#[test]
fn restore_refuses_a_running_gateway_another_fleet_and_a_damaged_backup_and_keeps_the_old_journal() {
    let ((source, mut writer, _reader), (target, mut target_writer, target_reader)) =
        (create_journal(), create_journal());
    writer.set_fleet_id(FleetId(1)).unwrap();
    target_writer.set_fleet_id(FleetId(2)).unwrap();
    fill_journal(&mut writer, 50);
    fill_journal(&mut target_writer, 3);
    let (path, damaged_path) = (source.path().join("backup"), source.path().join("damaged"));
    let summary = back_up_journal(source.path(), &path).unwrap();
    assert_eq!((summary.fleet_id, summary.command_count), (Some(FleetId(1)), 50));
    assert!(back_up_journal(source.path(), &path).is_err());
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(6).rposition(|window| window == b"\x05night").unwrap();
    bytes[offset + 1] ^= 1;
    fs::write(&damaged_path, bytes).unwrap();

    let assert_refusal = |path: &Path, expected: &str| {
        let error = format!("{:#}", restore_journal(path, target.path()).err().unwrap());
        assert!(error.contains(expected) && count_commands(target.path()) == 3, "{error}");
    };
    assert_refusal(&path, "another gateway is using it");
    drop((target_writer, target_reader));
    assert_refusal(&path, "belongs to fleet");
    adopt_journal(target.path(), FleetId(1)).unwrap();
    assert_refusal(&damaged_path, "not an intact journal");
    let kept = JournalReader::open_file(&restore_journal(&path, target.path()).unwrap().1.unwrap()).unwrap();
    assert_eq!(kept.begin_read().unwrap().list_changes(0, 99).unwrap().len(), 3);
    assert_eq!(count_commands(target.path()), 50);
}

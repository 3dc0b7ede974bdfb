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
    let summary = back_up_journal(source.path(), 0, &path).unwrap();
    assert_eq!((summary.fleet_id, summary.command_count), (Some(FleetId(1)), 50));
    assert!(back_up_journal(source.path(), 0, &path).is_err());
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

#[test]
fn restore_replaces_a_journal_that_is_too_damaged_to_name_its_fleet() {
    let ((source, mut writer, _reader), target) = (create_journal(), tempfile::tempdir().unwrap());
    writer.set_fleet_id(FleetId(1)).unwrap();
    fill_journal(&mut writer, 3);
    let path = source.path().join("backup");
    back_up_journal(source.path(), 0, &path).unwrap();
    fs::write(target.path().join(FILE_NAME), [7; 8192]).unwrap();
    restore_journal(&path, target.path()).unwrap();
    assert_eq!(count_commands(target.path()), 3);
}

fn read_files(directory: &Path) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let paths: std::collections::BTreeSet<_> =
        fs::read_dir(directory).unwrap().map(|file| file.unwrap().path()).collect();
    paths.into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Returns a journal as a kill leaves it, with all of its `command_count` commands in the write-ahead log.
fn create_killed_journal(command_count: u64) -> TempDir {
    let ((directory, mut writer, _reader), copy) = (create_journal(), tempfile::tempdir().unwrap());
    for index in 0..command_count {
        let spec = create_spec(&format!("drop-{index}"), reference::RELEASE_CARGO);
        writer.commit_writes(&[create_submission(0, &spec, "night")]).unwrap();
    }
    for (path, bytes) in read_files(directory.path()) {
        fs::write(copy.path().join(path.file_name().unwrap()), bytes).unwrap();
    }
    copy
}

#[test]
fn backup_of_a_stopped_gateway_changes_no_file_and_refuses_a_damaged_log() {
    let (source, output) = (create_killed_journal(20), tempfile::tempdir().unwrap());
    let back_up = |name: &str| {
        let files = read_files(source.path());
        let result = back_up_journal(source.path(), 0, &output.path().join(name));
        assert!(read_files(source.path()) == files, "{name}");
        result.map(|summary| summary.command_count)
    };
    assert_eq!(back_up("intact").unwrap(), 20);
    let log_path = source.path().join("journal.sqlite-wal");
    let mut bytes = fs::read(&log_path).unwrap();
    let offset = bytes.len() / 2 + 100;
    bytes[offset] ^= 1;
    fs::write(&log_path, bytes).unwrap();
    let error = back_up("damaged").unwrap_err().to_string();
    assert!(error.contains("journal.sqlite-wal is incomplete or damaged"), "{error}");
    assert!(!output.path().join("damaged").exists());
}

#[test]
fn backup_of_a_closed_journal_creates_no_file_beside_it() {
    let (source, output) = (create_killed_journal(3), tempfile::tempdir().unwrap());
    open_connection(&source.path().join(FILE_NAME)).unwrap().execute_batch("PRAGMA wal_checkpoint").unwrap();
    let directory = fs::File::open(source.path()).unwrap();
    directory.set_modified(std::time::UNIX_EPOCH).unwrap();
    assert_eq!(back_up_journal(source.path(), 0, &output.path().join("backup")).unwrap().command_count, 3);
    assert_eq!(directory.metadata().unwrap().modified().unwrap(), std::time::UNIX_EPOCH);
}

/// The reader stands for a check of the whole file that outlasts the start.
#[test]
fn restored_journal_opens_while_its_check_is_reading() {
    let ((source, mut writer, _reader), target) = (create_journal(), tempfile::tempdir().unwrap());
    fill_journal(&mut writer, 5);
    let path = source.path().join("backup");
    back_up_journal(source.path(), 0, &path).unwrap();
    restore_journal(&path, target.path()).unwrap();
    super::super::rebuild::prepare_file(target.path()).unwrap();
    let reader = JournalReader::open_journal(target.path()).unwrap();
    let view = reader.begin_read().unwrap();
    view.get_last_event_id().unwrap();
    JournalWriter::open_journal(target.path()).unwrap();
}

/// A directory under the new name makes the rename of the database fail.
#[test]
fn interrupted_move_leaves_the_journal_with_its_log() {
    let directory = create_killed_journal(10);
    let [path, kept_path] = [FILE_NAME, "kept"].map(|name| directory.path().join(name));
    fs::create_dir(&kept_path).unwrap();
    super::super::rebuild::move_database(&path, &kept_path).unwrap_err();
    let connection = super::super::owner::open_without_writing(&path).unwrap();
    assert_eq!(connection.query_one("SELECT count(*) FROM commands", [], |row| row.get(0)), Ok(10));
    drop(connection);
    fs::remove_dir(&kept_path).unwrap();
    super::super::rebuild::move_database(&path, &kept_path).unwrap();
    let kept = JournalReader::open_file(&kept_path).unwrap();
    assert_eq!(kept.begin_read().unwrap().list_changes(0, 99).unwrap().len(), 10);
}

#[test]
fn backup_names_its_gateway() {
    let ((source, mut writer, _reader), target) = (create_journal(), tempfile::tempdir().unwrap());
    let spec = create_spec("drop", reference::RELEASE_CARGO);
    writer.commit_writes(&[create_transition(7, &spec, CommandState::Executed, 1)]).unwrap();
    let path = source.path().join("backup");
    back_up_journal(source.path(), 2, &path).unwrap();
    assert_eq!(read_backup_origin(&path).unwrap(), BackupOrigin::Gateway(2));
    restore_journal(&path, target.path()).unwrap();
    assert_eq!(read_backup_origin(&target.path().join(FILE_NAME)).unwrap(), BackupOrigin::LaterGateway);
}

#[test]
fn second_migration_keeps_the_old_file_of_the_first() {
    let (bytes, backups) = (super::chains::VERSION_1.0, tempfile::tempdir().unwrap());
    let (directory, backup_path) = (super::chains::install_journal(bytes), backups.path().join("backup"));
    fs::write(&backup_path, bytes).unwrap();
    drop(JournalWriter::open_journal(directory.path()).unwrap());
    restore_journal(&backup_path, directory.path()).unwrap();
    drop(JournalWriter::open_journal(directory.path()).unwrap());
    assert!(fs::read(directory.path().join("journal.sqlite.version-1")).unwrap() == bytes);
    assert!(directory.path().join("journal.sqlite.version-1.2").exists());
}

/// Root has every permission, so a test that runs as root gives the directory and one thread to another user.
#[test]
fn restored_journal_belongs_to_the_directorys_user_and_a_denied_one_is_no_damage() {
    use std::os::unix::fs::{PermissionsExt, chown};
    const SERVICE_UID: u32 = 65_534;
    let (source, root) = (create_killed_journal(3), tempfile::tempdir().unwrap());
    let (backup_path, directory) = (source.path().join("backup"), root.path().join("data/gateway-0"));
    let is_root = rustix::process::geteuid().is_root();
    chown(root.path(), is_root.then_some(SERVICE_UID), None).unwrap();
    back_up_journal(source.path(), 0, &backup_path).unwrap();
    restore_journal(&backup_path, &directory).unwrap();
    let run_service = move || {
        if is_root {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(SERVICE_UID)).unwrap();
        }
        let set_mode = |mode| fs::set_permissions(directory.join(FILE_NAME), fs::Permissions::from_mode(mode)).unwrap();
        set_mode(0o000);
        let error = JournalWriter::open_journal(&directory).err().unwrap();
        assert!(error.is::<crate::InvalidSettings>() && error.to_string().contains("no permission"), "{error}");
        set_mode(0o600);
        let _writer = JournalWriter::open_journal(&directory).unwrap();
        assert_eq!(count_commands(&directory), 3);
    };
    std::thread::spawn(run_service).join().unwrap();
}

#[test]
fn old_journal_with_a_wrong_checksum_is_neither_backed_up_nor_restored() {
    let (source, target) = (super::chains::install_journal(super::chains::VERSION_2.0), tempfile::tempdir().unwrap());
    let path = source.path().join(FILE_NAME);
    restore_journal(&path, target.path()).unwrap();
    let sql = "UPDATE commands SET entry = CAST(entry || x'00' AS BLOB) WHERE number = 1";
    open_connection(&path).unwrap().execute(sql, []).unwrap();
    let results = [
        back_up_journal(source.path(), 0, &target.path().join("backup")).map(drop),
        restore_journal(&path, target.path()).map(drop),
    ];
    assert!(results.into_iter().all(|result| format!("{:#}", result.unwrap_err()).contains("wrong checksum")));
}

/// P2: no aircraft has a refusal that version 1 never signed.
#[test]
fn restore_keeps_the_unsent_refusals_of_a_replaced_journal_of_version_1() {
    use super::chains::{VERSION_1, install_journal};
    for (edit, is_migrated, expected_count) in [
        ("DELETE FROM commands WHERE number > 1", false, 2),
        ("DELETE FROM commands WHERE number > 1", true, 2),
        ("DELETE FROM commands", false, 1),
        // Another fleet's journal begins with another command.
        ("DELETE FROM commands WHERE number != 2", false, 1),
    ] {
        let (backup, target) = (install_journal(VERSION_1.0), install_journal(VERSION_1.0));
        let backup_path = backup.path().join(FILE_NAME);
        open_connection(&backup_path).unwrap().execute_batch(edit).unwrap();
        if is_migrated {
            JournalWriter::open_journal(target.path()).unwrap();
        }
        restore_journal(&backup_path, target.path()).unwrap();
        let _writer = JournalWriter::open_journal(target.path()).unwrap();
        assert_eq!(count_commands(target.path()), expected_count, "{edit}");
    }
}

#[test]
fn failed_build_and_repeated_restore_leave_no_temporary_file() {
    let ((source, _writer, _reader), target) = (create_journal(), tempfile::tempdir().unwrap());
    let list_paths = || Vec::from_iter(fs::read_dir(target.path()).unwrap().map(|file| file.unwrap().path()));
    let (path, backup_path) = (target.path().join(FILE_NAME), source.path().join("backup"));
    super::super::rebuild::build_file::<()>(&path, |_| anyhow::bail!("the disk is full")).unwrap_err();
    assert!(list_paths().is_empty(), "{:?}", list_paths());
    back_up_journal(source.path(), 0, &backup_path).unwrap();
    fs::write(target.path().join(".tmpAbc123"), "partial copy").unwrap();
    restore_journal(&backup_path, target.path()).unwrap();
    let mut paths = list_paths();
    paths.sort();
    assert_eq!(paths, [path, target.path().join("restored-backup")]);
}

/// Bug 1064.
#[test]
fn backup_removes_the_copy_of_an_interrupted_backup_and_not_that_of_a_running_one() {
    let ((source, writer, _reader), output) = (create_journal(), tempfile::tempdir().unwrap());
    let create_copy = || super::super::backup::copy_database(&writer.connection, output.path()).unwrap();
    let (abandoned_path, running) = (create_copy().keep().unwrap().1, create_copy());
    let other_path = output.path().join(".tmpAbc123");
    fs::write(&other_path, "another program's file").unwrap();
    back_up_journal(source.path(), 0, &output.path().join("backup")).unwrap();
    assert_eq!([&*abandoned_path, running.path(), &other_path].map(Path::exists), [false, true, true]);
}

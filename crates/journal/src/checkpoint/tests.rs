//! Failed fsyncs. Zeros stand for what the disk holds of a page that the kernel has dropped.

use std::fs;
use std::time::SystemTime;

use rusqlite::ffi;

use super::*;
use crate::test_support::{create_journal, fill_journal};
use crate::verification::verify_journal;
use crate::{JournalWriter, is_damage};

fn create_sync_error() -> anyhow::Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_IOERR_FSYNC), None).into()
}

fn fail_commit(writer: &mut JournalWriter) {
    writer.run_transaction(true, |_, _| Err::<(), _>(create_sync_error())).unwrap_err();
}

fn open_log(writer: &JournalWriter) -> File {
    File::options().write(true).open(add_suffix(&writer.get_path(), "-wal")).unwrap()
}

/// Returns whether `call` has written to `file`.
fn is_written_by(file: &File, call: impl FnOnce()) -> bool {
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    call();
    file.metadata().unwrap().modified().unwrap() != SystemTime::UNIX_EPOCH
}

#[test]
fn pages_of_an_earlier_pass_are_copied_again_after_a_failed_checkpoint() {
    for is_stopping in [false, true] {
        let (_directory, mut writer, reader) = create_journal();
        let path = writer.get_path();
        let empty_size = fs::metadata(&path).unwrap().len();
        fill_journal(&mut writer, 200);
        // The reader makes this pass incomplete, so SQLite counts its pages as copied without an fsync.
        let view = reader.begin_read().unwrap();
        view.get_last_event_id().unwrap();
        fill_journal(&mut writer, 201);
        run_checkpoint(&writer.connection, "PASSIVE").unwrap();
        drop(view);
        let database = File::options().write(true).open(&path).unwrap();
        let copied_size = database.metadata().unwrap().len();
        assert!(copied_size > empty_size);
        database.set_len(empty_size).and_then(|()| database.set_len(copied_size)).unwrap();

        writer.checkpointer.thread = Some(thread::spawn(|| Err(create_sync_error())));
        while !is_stopping && writer.checkpointer.thread.is_some() {
            writer.advance_checkpoint();
        }
        drop((writer, reader));
        verify_journal(&path).unwrap();
    }
}

#[test]
fn log_is_written_again_after_a_failed_commit_and_at_a_start() {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 10);
    let log = open_log(&writer);
    let run_empty_transaction = |writer: &mut JournalWriter| writer.run_transaction(true, |_, _| Ok(())).unwrap();
    assert!(!is_written_by(&log, || run_empty_transaction(&mut writer)));
    fail_commit(&mut writer);
    assert!(is_written_by(&log, || run_empty_transaction(&mut writer)));

    // The reader keeps the log, as a kill does.
    reader.begin_read().unwrap().get_last_event_id().unwrap();
    drop(writer);
    let mut writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    assert!(is_written_by(&log, || run_empty_transaction(&mut writer)));
}

#[test]
fn frame_that_the_kernel_has_evicted_stops_the_commits_and_is_never_copied() {
    let (_directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 10);
    let (path, log) = (writer.get_path(), open_log(&writer));
    let database = fs::read(&path).unwrap();
    log.write_all_at(&[0; 4096], 8192).unwrap();
    fail_commit(&mut writer);
    assert!(is_damage(&writer.run_transaction(true, |_, _| Ok(())).unwrap_err()));
    drop((writer, reader));
    assert!(fs::read(&path).unwrap() == database);
}

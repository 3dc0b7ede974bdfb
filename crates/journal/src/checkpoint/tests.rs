//! Readers beside the checkpoints, and failed fsyncs. Zeros stand for what the disk holds of a page that the kernel has dropped.

use std::fs;
use std::time::SystemTime;

use rusqlite::ffi;

use super::*;
use crate::test_support::{create_journal, fill_journal};
use crate::verification::verify_journal;
use crate::{JournalReader, JournalWriter, is_damage};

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

fn store_next_term(writer: &mut JournalWriter) {
    let store_term = |connection: &Connection, state: &mut crate::raft_log::ReplicaState| {
        state.term += 1;
        crate::raft_log::store_state(connection, state)
    };
    writer.run_transaction(false, store_term).unwrap();
}

/// Runs a checkpoint as if its thread had just ended, and one transaction. Returns whether that has reused the log.
fn complete_checkpoint(writer: &mut JournalWriter) -> bool {
    let page_count = count_log_pages(&writer.connection).unwrap().0;
    writer.checkpointer.thread = Some(thread::spawn(|| Ok(())));
    while writer.checkpointer.thread.is_some() {
        writer.checkpointer.advance_checkpoint(&writer.connection).unwrap();
    }
    store_next_term(writer);
    count_log_pages(&writer.connection).unwrap().0 < page_count
}

/// Bug 1011. Each read ends only after the next has begun, and a transaction follows the checkpoint at once.
#[test]
fn log_is_reused_beside_overlapping_readers() {
    let (directory, mut writer, _) = create_journal();
    writer.checkpointer.min_wait_pages = 10;
    let (stop_sender, stop) = std::sync::mpsc::channel::<()>();
    let (start_sender, start) = std::sync::mpsc::sync_channel(0);
    let path = directory.path().to_owned();
    let reading = thread::spawn(move || {
        let readers = [(); 2].map(|()| JournalReader::open_journal(&path).unwrap());
        let mut view = None;
        for reader in readers.iter().cycle() {
            let next_view = reader.begin_read().unwrap();
            next_view.get_last_event_id().unwrap();
            view.replace(next_view);
            let _ = start_sender.try_send(());
            if stop.recv_timeout(Duration::from_millis(10)) != Err(std::sync::mpsc::RecvTimeoutError::Timeout) {
                return;
            }
        }
    });
    let mut is_reused = || {
        start.recv().unwrap();
        (0..20).for_each(|_| store_next_term(&mut writer));
        complete_checkpoint(&mut writer)
    };
    // A reader that gets no core for `READER_TIMEOUT` costs one checkpoint.
    let reuse_count = (0..20).filter(|_| is_reused()).count();
    drop(stop_sender);
    reading.join().unwrap();
    assert!(reuse_count >= 5, "{reuse_count} of 20 checkpoints let the log be reused");
}

#[test]
fn writer_waits_for_a_long_reader_only_once() {
    let (_directory, mut writer, reader) = create_journal();
    writer.checkpointer.min_wait_pages = 0;
    store_next_term(&mut writer);
    let view = reader.begin_read().unwrap();
    view.get_last_event_id().unwrap();
    let start_time = Instant::now();
    assert!((0..200).all(|_| !complete_checkpoint(&mut writer)));
    assert!(start_time.elapsed() < 199 * READER_TIMEOUT);
    drop(view);
    assert!(complete_checkpoint(&mut writer));
}

/// The reader stands for overlapping searches that each outlast [`READER_TIMEOUT`].
#[test]
#[should_panic(expected = "bug 1011")]
fn write_at_the_limit_of_the_log_does_not_wait_for_a_search() {
    let (_directory, mut writer, reader) = create_journal();
    store_next_term(&mut writer);
    let view = reader.begin_read().unwrap();
    view.get_last_event_id().unwrap();
    store_next_term(&mut writer);
    writer.checkpointer.max_held_pages = 1;
    let start_time = Instant::now();
    let result = writer.checkpointer.prepare_transaction(&writer.connection);
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(2), "bug 1011: the write waited {duration:?} for {result:?}");
}

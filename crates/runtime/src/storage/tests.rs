use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::message::{ChainContent, ChainEntry, ChainRecord};
use gerrow_record::{Process, Sequence, Topology};

use super::format::MAGIC;
use super::writer::RETRY_INTERVAL;
use super::*;

/// Opens `directory`, calls `write`, waits until `write_count` writes are durable, and returns what it had read.
fn run_boot(directory: &Path, write_count: u64, write: impl FnOnce(&mut Storage)) -> Vec<Vec<u8>> {
    let (sender, wakeups) = mpsc::channel();
    let (mut storage, entries) = Storage::open_directory(directory, move || sender.send(()).unwrap_or(())).unwrap();
    write(&mut storage);
    while storage.get_synced_count() < write_count {
        wakeups.recv_timeout(Duration::from_secs(60)).unwrap();
    }
    entries
}

#[test]
fn torn_tail_keeps_a_prefix_and_later_appends_follow_it() {
    let directory = tempfile::tempdir().unwrap();
    let (path, entries) = (directory.path().join(FILE_NAME), [vec![1, 2], vec![], vec![3; 5]]);
    run_boot(directory.path(), 3, |storage| {
        storage.append_entry(vec![9]).unwrap();
        storage.replace_entries(entries[..2].to_vec()).unwrap();
        storage.append_entry(entries[2].clone()).unwrap();
    });
    let complete = fs::read(&path).unwrap();
    for (length, kept_count) in [(0, 0), (10, 0), (29, 0), (30, 1), (42, 2), (58, 2), (59, 3)] {
        fs::write(&path, [&complete[..length], &[0; 40]].concat()).unwrap();
        let recovered = run_boot(directory.path(), 1, |storage| storage.append_entry(vec![7]).unwrap());
        assert_eq!(recovered, entries[..kept_count]);
        assert_eq!(run_boot(directory.path(), 0, |_| {}), [recovered, vec![vec![7]]].concat());
    }
}

/// P2: an actuator must not hear that its intent is durable while the disk refuses it.
#[test]
fn failed_write_is_not_reported_and_is_retried() {
    let directory = tempfile::tempdir().unwrap();
    let blocked_path = directory.path().join("entries.new");
    fs::create_dir(&blocked_path).unwrap();
    run_boot(directory.path(), 1, |storage| {
        storage.append_entry(vec![1]).unwrap();
        thread::sleep(RETRY_INTERVAL);
        assert_eq!(storage.get_synced_count(), 0);
        fs::remove_dir(&blocked_path).unwrap();
    });
    assert_eq!(run_boot(directory.path(), 0, |_| {}), [vec![1]]);
}

/// P2: the zeros stand for the pages that a failed fsync has dropped.
#[test]
fn bytes_of_earlier_deferred_writes_are_written_again_after_a_failed_sync() {
    let (file, mut tail) = (tempfile::tempfile().unwrap(), FileTail::default());
    let mut append_byte = |byte, sync_file: fn(&File) -> io::Result<bool>| {
        tail.unsynced.push(byte);
        tail.write_bytes(&file, sync_file)
    };
    append_byte(1, |_| Ok(true)).unwrap();
    append_byte(2, |_| Ok(false)).unwrap();
    append_byte(3, |file| file.write_all_at(&[0, 0], 1).and(Err(ErrorKind::StorageFull.into()))).unwrap_err();
    append_byte(4, |_| Ok(true)).unwrap();
    assert_eq!(io::read_to_string(file).unwrap().as_bytes(), [1, 2, 3, 4]);
}

/// P2: the start reads pages that a failed fsync of its predecessor has left only in the page cache.
#[test]
fn entries_that_a_start_has_read_are_written_again() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    run_boot(directory.path(), 1, |storage| storage.append_entry(vec![1]).unwrap());
    run_boot(directory.path(), 1, |storage| {
        fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
        storage.append_entry(vec![2]).unwrap();
    });
    assert_eq!(Storage::read_entries(directory.path()), [vec![1], vec![2]]);
}

#[test]
fn damaged_file_is_kept_and_its_valid_prefix_continues() {
    let directory = tempfile::tempdir().unwrap();
    let (path, entries) = (directory.path().join(FILE_NAME), vec![vec![1], vec![2], vec![3]]);
    run_boot(directory.path(), 1, |storage| storage.replace_entries(entries.clone()).unwrap());
    let complete = fs::read(&path).unwrap();
    for (number, (index, kept_count)) in (1..).zip([(0, 0), (MAGIC.len(), 0), (30, 1), (54, 2)]) {
        let mut damaged = complete.clone();
        damaged[index] ^= 4;
        fs::write(&path, &damaged).unwrap();
        let recovered = run_boot(directory.path(), 1, |storage| storage.append_entry(vec![7]).unwrap());
        assert_eq!(recovered, entries[..kept_count]);
        assert_eq!(run_boot(directory.path(), 0, |_| {}), [recovered, vec![vec![7]]].concat());
        assert_eq!(fs::read(directory.path().join(format!("entries.damaged-{number}"))).unwrap(), damaged);
    }
}

/// Returns a chain of merges, whose parents are all settled.
fn create_chain(record_count: u64) -> Vec<ChainEntry> {
    let (keys, mut head) = (derive_key_rings(b"secret", 0, Topology::ONE_LANE), None);
    let create_entry = |sequence| {
        let (parents, content) = (head.into_iter().collect(), ChainContent::Merge(Process::CARGO));
        let record = ChainRecord { sequence: Sequence(sequence), parents, content };
        head = Some(record.compute_mark());
        ChainEntry::seal_record(&keys[Process::GATEWAY.get_index()], record, None)
    };
    (1..=record_count).map(create_entry).collect()
}

fn wait_for_reply(storage: &mut Storage) -> LogReply {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match storage.take_reply() {
            Some(reply) => return reply,
            None => assert!(Instant::now() < deadline, "no reply within 60 s"),
        }
        thread::sleep(Duration::from_millis(1));
    }
}

fn count_ancestors(storage: &mut Storage, head: &ChainEntry) -> usize {
    let marks = [head.to_record().compute_mark()].into();
    storage.request_read(1, RecordRequest::from_marks(&marks, &mut None, true).unwrap()).unwrap();
    let reply = wait_for_reply(storage);
    assert_eq!(reply.id, 1);
    reply.entries.len()
}

#[test]
fn read_finds_the_records_of_every_segment_and_of_writes_that_fail_and_a_sync_waits_for_those() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), create_chain(40));
    let blocked_path = directory.path().join("entries.new");
    let (mut storage, _) = Storage::open_directory(directory.path(), || {}).unwrap();
    storage.defer_syncs();
    for (index, entry) in chain.iter().enumerate() {
        if index == 25 {
            storage.request_sync(2).unwrap();
            wait_for_reply(&mut storage);
            fs::create_dir(&blocked_path).unwrap();
        }
        // 4 is the variant of a stored `ChainEntry`.
        let bytes = postcard::to_stdvec(&(4u8, entry)).unwrap();
        if index % 10 == 9 { storage.rotate_file(vec![bytes]) } else { storage.append_entry(bytes) }.unwrap();
        assert_eq!(count_ancestors(&mut storage, entry), index + 1);
    }
    storage.request_sync(2).unwrap();
    thread::sleep(RETRY_INTERVAL);
    assert_eq!(storage.take_reply(), None);
    fs::remove_dir(&blocked_path).unwrap();
    assert_eq!(wait_for_reply(&mut storage).id, 2);

    let (mut storage, entries) = Storage::open_directory(directory.path(), || {}).unwrap();
    assert_eq!((entries.len(), count_ancestors(&mut storage, &chain[39])), (11, 40));
    fs::write(directory.path().join("entries.1"), "damaged").unwrap();
    assert_eq!(count_ancestors(&mut storage, &chain[39]), 31);
}

/// A directory in the file's position is unreadable for root too.
#[test]
fn unreadable_file_is_kept_and_counts_as_an_empty_disk() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join(FILE_NAME)).unwrap();
    assert!(run_boot(directory.path(), 1, |storage| storage.append_entry(vec![7]).unwrap()).is_empty());
    assert_eq!(run_boot(directory.path(), 0, |_| {}), [vec![7]]);
    assert!(directory.path().join("entries.damaged-1").is_dir());
}

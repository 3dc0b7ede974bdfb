//! A process's file: a list of entries that a background thread appends to, or replaces, and syncs.
//!
//! The file is the magic, a version byte, and for each entry its length, a checksum and its bytes. Reading stops at
//! the first invalid entry, so a torn or damaged file looks like a stale disk, from which the protocol catches up. That
//! file is kept under another name. A replacement is renamed into place. The thread runs
//! below the frame path and above all other work.
//!
//! A rotation is a replacement that keeps the old file as the next segment, `entries.1` and so on. Only the
//! [reader](crate::log_reader) opens those.
//!
//! When an fsync fails, Linux marks the pages that it could not write as clean. Reads still return them, and the next
//! fsync succeeds without them. So bytes stay in memory until they are synced, and are written again after a failure. A
//! start can't tell whether its predecessor ended after such a failure, and writes all that it has read again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use gerrow_protocol::message::RecordRequest;
use gerrow_protocol::node::LogReply;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::files::{create_directory_durably, find_quarantine_path, ignore_absence};
use crate::log_reader::{ReadJob, start_reader};
use crate::system::{get_realtime_priority, set_realtime_priority};

const FILE_NAME: &str = "entries";
const MAGIC: &[u8] = b"gerrow entries\n";
const VERSION: u8 = 1;
pub(crate) const HEADER_BYTES: u64 = MAGIC.len() as u64 + 1;
const DEFERRED_SYNC: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The promises' timing clauses assume a shorter fsync.
const SLOW_SYNC: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteKind {
    Append,
    Replace,
    Rotate,
    /// A replacement that the node did not request, and so does not count.
    Repair,
}

struct Write {
    queued_at: Instant,
    kind: WriteKind,
    entries: Vec<Vec<u8>>,
}

enum Task {
    Write(Write),
    Read { id: u64, request: RecordRequest },
    Sync { id: u64 },
}

/// Passes replies to the node's thread.
#[derive(Clone)]
pub(crate) struct Replier {
    replies: mpsc::Sender<LogReply>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl Replier {
    pub(crate) fn send_reply(&self, reply: LogReply) {
        let _ = self.replies.send(reply);
        (self.wake)();
    }
}

#[derive(Default)]
struct Completions {
    synced_count: AtomicU64,
    /// The longest unreported write of at least [`SLOW_SYNC`], or 0.
    slow_sync_us: AtomicU64,
    is_failing: AtomicBool,
}

pub struct Storage {
    completions: Arc<Completions>,
    tasks: mpsc::Sender<Task>,
    replies: mpsc::Receiver<LogReply>,
    awaited_reply_count: usize,
    unstarted_writer: Option<Box<Writer>>,
    was_damaged: bool,
}

impl Storage {
    /// Creates `directory` if needed, and returns its entries, oldest first. `wake` is called after each sync and reply.
    pub fn open_directory(
        directory: &Path,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> anyhow::Result<(Self, Vec<Vec<u8>>)> {
        // A stalled disk blocks even the `mkdir` of an existing directory, and a restart must not wait for it.
        if !directory.exists() {
            // A full disk must not keep the process from flying; the writer creates the directory again.
            let _ = fs::create_dir_all(directory);
        }
        let path = directory.join(FILE_NAME);
        let (Contents { entries, damage }, bytes) = match fs::read(&path) {
            Ok(bytes) => (decode_file(&bytes), bytes),
            Err(error) if error.kind() == ErrorKind::NotFound => Default::default(),
            Err(error) => (Contents { damage: Some(error.to_string()), ..Contents::default() }, Vec::new()),
        };
        let quarantine_path = damage.map(|damage| {
            let quarantine_path = find_quarantine_path(&path);
            crate::print_warning!(
                "warning: cannot read all of {}: {damage}. It is kept as {}. The process continues with the first {} \
                 entries and catches up from its peers; check the disk.",
                path.display(),
                quarantine_path.display(),
                entries.len()
            );
            quarantine_path
        });
        let is_damaged = quarantine_path.is_some();
        let ((tasks, task_receiver), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
        let completions = Arc::default();
        let writer = Writer {
            directory: directory.to_owned(),
            is_directory_durable: false,
            quarantine_path,
            file: None,
            is_replacement_due: bytes.is_empty(),
            tail: FileTail { unsynced: if bytes.is_empty() { create_header() } else { bytes }, ..FileTail::default() },
            replacement_count: 0,
            tasks: task_receiver,
            reader: None,
            completions: Arc::clone(&completions),
            replier: Replier { replies: reply_sender, wake: Arc::new(wake) },
            defers_syncs: false,
            unsynced_since: None,
            affinity: sched_getaffinity(None)?,
        };
        let mut storage = Self {
            completions,
            tasks,
            replies,
            awaited_reply_count: 0,
            unstarted_writer: Some(Box::new(writer)),
            was_damaged: is_damaged,
        };
        if is_damaged {
            storage.queue_write(WriteKind::Repair, entries.clone())?;
        }
        Ok((storage, entries))
    }

    /// Returns the valid entries in `directory`, oldest first, and changes nothing.
    pub fn read_entries(directory: &Path) -> Vec<Vec<u8>> {
        fs::read(directory.join(FILE_NAME)).map(|bytes| decode_file(&bytes).entries).unwrap_or_default()
    }

    /// As [`Self::read_entries`], preceded by those of the segments. Fails if a file can't be read.
    pub fn iter_all_entries(directory: &Path) -> io::Result<impl Iterator<Item = Vec<u8>>> {
        let segment_paths = list_segments(directory)?.into_iter().map(|(_, path)| path);
        let paths = segment_paths.chain([directory.join(FILE_NAME)]);
        let files = paths.map(|path| Ok(ignore_absence(fs::read(path))?.map(|bytes| decode_file(&bytes).entries)));
        Ok(files.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().flatten())
    }

    /// Returns whether the file in `directory` has been rotated.
    pub fn has_segments(directory: &Path) -> bool {
        list_segments(directory).is_ok_and(|segments| !segments.is_empty())
    }

    /// Writes still reach the kernel at once, but are synced once a second or on request. Each sync delays those of
    /// the devices on the same disk.
    pub fn defer_syncs(&mut self) {
        if let Some(writer) = &mut self.unstarted_writer {
            writer.defers_syncs = true;
        }
    }

    /// Returns how many writes of this boot are durable.
    pub fn get_synced_count(&self) -> u64 {
        self.completions.synced_count.load(Ordering::Acquire)
    }

    /// Returns whether the latest attempt to write failed.
    pub fn is_failing(&self) -> bool {
        self.completions.is_failing.load(Ordering::Relaxed)
    }

    /// Returns whether the file was damaged when it was opened.
    pub fn was_damaged(&self) -> bool {
        self.was_damaged
    }

    /// Returns the duration of the longest slow write that completed since the last call.
    pub fn take_slow_sync_us(&self) -> Option<u64> {
        Some(self.completions.slow_sync_us.swap(0, Ordering::Relaxed)).filter(|&duration_us| duration_us > 0)
    }

    pub fn append_entry(&mut self, entry: Vec<u8>) -> anyhow::Result<()> {
        self.queue_entries(vec![entry])?;
        self.start_writer()
    }

    /// Appends `entries` once the writer has been started.
    pub(crate) fn queue_entries(&mut self, entries: Vec<Vec<u8>>) -> anyhow::Result<()> {
        self.queue_write(WriteKind::Append, entries)
    }

    pub fn replace_entries(&mut self, entries: Vec<Vec<u8>>) -> anyhow::Result<()> {
        self.queue_write(WriteKind::Replace, entries)?;
        self.start_writer()
    }

    /// Replaces the file, and keeps the old one as a segment. If that fails, `entries` are appended to it.
    pub fn rotate_file(&mut self, entries: Vec<Vec<u8>>) -> anyhow::Result<()> {
        self.queue_write(WriteKind::Rotate, entries)?;
        self.start_writer()
    }

    /// Has `request` answered from the segments, the file and the writes that have not reached it.
    pub fn request_read(&mut self, id: u64, request: RecordRequest) -> anyhow::Result<()> {
        self.queue_query(Task::Read { id, request })
    }

    /// The reply comes once all earlier writes are durable.
    pub fn request_sync(&mut self, id: u64) -> anyhow::Result<()> {
        self.queue_query(Task::Sync { id })
    }

    pub fn take_reply(&mut self) -> Option<LogReply> {
        let remaining_count = self.awaited_reply_count.checked_sub(1)?;
        self.replies.try_recv().ok().inspect(|_| self.awaited_reply_count = remaining_count)
    }

    fn queue_query(&mut self, task: Task) -> anyhow::Result<()> {
        self.awaited_reply_count += 1;
        self.queue_task(task)?;
        self.start_writer()
    }

    fn queue_write(&mut self, kind: WriteKind, entries: Vec<Vec<u8>>) -> anyhow::Result<()> {
        self.queue_task(Task::Write(Write { queued_at: Instant::now(), kind, entries }))
    }

    #[cold]
    fn queue_task(&mut self, task: Task) -> anyhow::Result<()> {
        self.tasks.send(task).ok().context("the storage thread has exited")
    }

    /// Starts the thread, which otherwise the first write does.
    pub fn start_writer(&mut self) -> anyhow::Result<()> {
        if let Some(writer) = self.unstarted_writer.take() {
            let builder = thread::Builder::new().name("storage".into());
            let is_realtime = get_realtime_priority().is_some();
            builder
                .spawn(move || writer.run_writes(is_realtime))
                .context("cannot start the storage thread; raise `ulimit -u`")?;
        }
        Ok(())
    }
}

fn compute_checksum(entry: &[u8]) -> [u8; 8] {
    *blake3::hash(entry).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Default)]
struct Contents {
    entries: Vec<Vec<u8>>,
    /// Why the rest of the file can't be used.
    damage: Option<String>,
}

/// Returns the entry at the position of `source` and moves past it, unless it is incomplete or damaged.
pub(crate) fn read_entry(source: &mut impl Read) -> Option<Vec<u8>> {
    let (mut length, mut checksum, mut entry) = ([0; 4], [0; 8], Vec::new());
    source.read_exact(&mut length).and_then(|()| source.read_exact(&mut checksum)).ok()?;
    let length = u32::from_le_bytes(length);
    source.take(length.into()).read_to_end(&mut entry).ok()?;
    (entry.len() == length as usize && compute_checksum(&entry) == checksum).then_some(entry)
}

/// Returns the number of bytes that `entry` takes in a file.
pub(crate) fn count_stored_bytes(entry: &[u8]) -> u64 {
    (size_of::<u32>() + size_of::<u64>() + entry.len()) as u64
}

/// Returns the number and the path of each segment, oldest first.
pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let number = path.extension().and_then(|extension| extension.to_str()?.parse().ok());
        segments.extend(number.filter(|_| path.file_stem().is_some_and(|stem| stem == FILE_NAME)).zip(Some(path)));
    }
    segments.sort();
    Ok(segments)
}

fn decode_file(bytes: &[u8]) -> Contents {
    let reject_file = |damage| Contents { damage: Some(damage), ..Contents::default() };
    let mut rest = match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
        Some((&VERSION, rest)) => rest,
        Some((version, _)) => {
            return reject_file(format!("its version is {version}; this build reads version {VERSION}"));
        }
        None => return reject_file("its header is invalid".to_owned()),
    };
    let entries = Vec::from_iter(std::iter::from_fn(|| read_entry(&mut rest)));
    let valid_bytes = HEADER_BYTES + entries.iter().map(|entry| count_stored_bytes(entry)).sum::<u64>();
    let damage =
        (valid_bytes < bytes.len() as u64).then(|| format!("the entry at byte {valid_bytes} is incomplete or damaged"));
    Contents { entries, damage }
}

fn create_header() -> Vec<u8> {
    [MAGIC, &[VERSION]].concat()
}

/// The part of the file that is not known to be on the disk.
#[derive(Default)]
struct FileTail {
    offset: u64,
    unsynced: Vec<u8>,
    /// How many bytes of `unsynced` the kernel has received since the last failure.
    written_bytes: usize,
}

impl FileTail {
    /// Writes what `file` lacks, and then calls `sync_file`, which returns whether it has synced.
    fn write_bytes(&mut self, file: &File, sync_file: impl FnOnce(&File) -> io::Result<bool>) -> io::Result<()> {
        let start = std::mem::take(&mut self.written_bytes);
        file.write_all_at(&self.unsynced[start..], self.offset + start as u64)?;
        if sync_file(file)? {
            self.offset += std::mem::take(&mut self.unsynced).len() as u64;
        }
        self.written_bytes = self.unsynced.len();
        Ok(())
    }
}

struct Writer {
    directory: PathBuf,
    is_directory_durable: bool,
    /// Set until the damaged file has been renamed to it.
    quarantine_path: Option<PathBuf>,
    file: Option<File>,
    /// Whether `tail` is the whole of a new file.
    is_replacement_due: bool,
    tail: FileTail,
    replacement_count: u64,
    tasks: mpsc::Receiver<Task>,
    /// Its thread starts with the first read.
    reader: Option<mpsc::Sender<ReadJob>>,
    completions: Arc<Completions>,
    replier: Replier,
    defers_syncs: bool,
    unsynced_since: Option<Instant>,
    /// The process's mask from before it was pinned. On the pinned core this thread would wait for every frame.
    affinity: CpuSet,
}

impl Writer {
    fn run_writes(mut self, is_realtime: bool) {
        if is_realtime {
            let _ = set_realtime_priority(1);
        }
        let _ = sched_setaffinity(None, &self.affinity);
        // A write tries again.
        self.is_directory_durable = !self.is_replacement_due || create_directory_durably(&self.directory).is_ok();
        let (mut write_count, mut oldest_queued_at) = (0, None);
        // The node relies on the entries of earlier boots, so they don't wait for its first write.
        let mut is_rewrite_due = !self.is_replacement_due;
        let is_deferred = self.defers_syncs;
        let (mut sync_ids, mut reads) = (Vec::new(), Vec::new());
        loop {
            let is_failing = oldest_queued_at.is_some();
            let sync_timeout =
                self.unsynced_since.map_or(Duration::MAX, |since| DEFERRED_SYNC.saturating_sub(since.elapsed()));
            let timeout = if is_failing || !reads.is_empty() { RETRY_INTERVAL } else { sync_timeout };
            let is_rewrite = std::mem::take(&mut is_rewrite_due);
            let first = match self.tasks.recv_timeout(if is_rewrite { Duration::ZERO } else { timeout }) {
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
            for task in Vec::from_iter(first.into_iter().chain(self.tasks.try_iter())) {
                let write = match task {
                    Task::Write(write) => write,
                    Task::Read { id, request } => {
                        reads.push((id, request));
                        continue;
                    }
                    Task::Sync { id } => {
                        sync_ids.push(id);
                        continue;
                    }
                };
                write_count += u64::from(write.kind != WriteKind::Repair);
                oldest_queued_at.get_or_insert(write.queued_at);
                let is_replacement = match write.kind {
                    WriteKind::Append => false,
                    WriteKind::Replace | WriteKind::Repair => true,
                    WriteKind::Rotate => self.keep_segment().is_ok(),
                };
                if is_replacement {
                    self.replacement_count += 1;
                    (self.tail, self.is_replacement_due) =
                        (FileTail { unsynced: create_header(), ..FileTail::default() }, true);
                }
                for entry in &write.entries {
                    let length = (entry.len() as u32).to_le_bytes();
                    self.tail.unsynced.extend([&length[..], &compute_checksum(entry), entry].concat());
                }
            }
            // Without a thread, they are tried again.
            let _ = self.forward_reads(&mut reads);
            let start = oldest_queued_at.unwrap_or_else(Instant::now);
            let result = self.write_tail(is_deferred && !is_failing && sync_ids.is_empty());
            if result.is_ok() {
                sync_ids.drain(..).for_each(|id| self.replier.send_reply(LogReply { id, entries: Vec::new() }));
            }
            match &result {
                Ok(()) if is_deferred || write_count == 0 => {}
                Ok(()) => {
                    if start.elapsed() >= SLOW_SYNC {
                        self.completions.slow_sync_us.fetch_max(start.elapsed().as_micros() as u64, Ordering::Relaxed);
                    }
                    self.completions.synced_count.store(write_count, Ordering::Release);
                    (self.replier.wake)();
                }
                Err(error) if !is_failing => {
                    crate::print_warning!(
                        "warning: cannot write {}: {error}. The process keeps trying; free or repair the disk.",
                        self.directory.join(FILE_NAME).display()
                    );
                }
                Err(_) => {}
            }
            self.completions.is_failing.store(result.is_err(), Ordering::Relaxed);
            oldest_queued_at = result.err().map(|_| start);
        }
    }

    fn forward_reads(&mut self, reads: &mut Vec<(u64, RecordRequest)>) -> io::Result<()> {
        while let Some((id, request)) = reads.first().cloned() {
            let reader = match &self.reader {
                Some(reader) => reader,
                None => self.reader.insert(start_reader(self.directory.clone(), self.replier.clone())?),
            };
            // The reader must see this file, even if it has been replaced by then.
            let file = File::open(self.directory.join(FILE_NAME)).ok();
            let (replacement_count, synced_bytes) = (self.replacement_count, self.tail.offset);
            let unsynced = self.tail.unsynced.clone();
            let _ = reader.send(ReadJob { id, request, file, replacement_count, synced_bytes, unsynced });
            reads.remove(0);
        }
        Ok(())
    }

    fn write_tail(&mut self, is_deferred: bool) -> io::Result<()> {
        if self.is_replacement_due { self.replace_file() } else { self.append_bytes(is_deferred) }
    }

    /// Makes the whole file durable, also under the name of the next segment.
    fn keep_segment(&mut self) -> io::Result<()> {
        self.write_tail(false)?;
        let number = list_segments(&self.directory)?.last().map_or(1, |(number, _)| number + 1);
        let path = self.directory.join(FILE_NAME);
        fs::hard_link(&path, path.with_extension(number.to_string()))?;
        File::open(&self.directory)?.sync_all()
    }

    fn append_bytes(&mut self, is_deferred: bool) -> io::Result<()> {
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                // An earlier boot may have ended before it had synced the file's name.
                File::open(&self.directory)?.sync_all()?;
                File::options().write(true).open(self.directory.join(FILE_NAME))?
            }
        };
        let is_sync_due =
            !is_deferred || self.unsynced_since.get_or_insert_with(Instant::now).elapsed() >= DEFERRED_SYNC;
        self.unsynced_since.take_if(|_| is_sync_due);
        self.tail.write_bytes(&file, |file| if is_sync_due { file.sync_data().map(|()| true) } else { Ok(false) })?;
        self.file = Some(file);
        Ok(())
    }

    fn replace_file(&mut self) -> io::Result<()> {
        let path = self.directory.join(FILE_NAME);
        if !(self.is_directory_durable && self.directory.exists()) {
            create_directory_durably(&self.directory)?;
            self.is_directory_durable = true;
        }
        let file = File::create(path.with_extension("new"))?;
        file.write_all_at(&self.tail.unsynced, 0)?;
        file.sync_data()?;
        if let Some(quarantine_path) = &self.quarantine_path
            && fs::exists(&path)?
        {
            fs::rename(&path, quarantine_path)?;
        }
        self.quarantine_path = None;
        fs::rename(path.with_extension("new"), path)?;
        File::open(&self.directory)?.sync_all()?;
        self.tail = FileTail { offset: self.tail.unsynced.len() as u64, ..FileTail::default() };
        (self.file, self.is_replacement_due) = (Some(file), false);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::keys::derive_key_rings;
    use gerrow_protocol::message::{ChainContent, ChainEntry, ChainRecord};
    use gerrow_record::{Process, Sequence, Topology};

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
        assert_eq!(Storage::iter_all_entries(directory.path()).unwrap().count(), 40);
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
}

//! A process's file: a list of entries that a background thread appends to, or replaces, and syncs.
//!
//! A rotation is a replacement that keeps the old file as the next segment, `entries.1` and so on. Only the
//! [reader](crate::log_reader) opens those.

mod format;
mod writer;

use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use gerrow_law::driver::StorageHealth;
use gerrow_protocol::message::RecordRequest;
use gerrow_protocol::node::LogReply;
use rustix::thread::sched_getaffinity;

use self::format::{Contents, FILE_NAME, create_header, decode_file};
pub(crate) use self::format::{HEADER_BYTES, count_stored_bytes, list_segments, read_entry};
use self::writer::{FileTail, Writer};
use crate::files::find_quarantine_path;
use crate::system::get_realtime_priority;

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
    health: Mutex<StorageHealth>,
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
    pub fn get_health(&self) -> StorageHealth {
        *self.completions.health.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn list_heap(&self, set: &mut gerrow_protocol::WorkingSet) {
        set.add_value(&*self.completions);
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

#[cfg(test)]
mod tests;

//! The thread that writes and syncs the file. It runs below the frame path and above all other work. A replacement is
//! renamed into place.
//!
//! When an fsync fails, Linux marks the pages that it could not write as clean. Reads still return them, and the next
//! fsync succeeds without them. So bytes stay in memory until they are synced, and are written again after a failure. A
//! start can't tell whether its predecessor ended after such a failure, and writes all that it has read again.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, PoisonError, mpsc};
use std::time::{Duration, Instant};

use gerrow_law::driver::StorageHealth;
use gerrow_protocol::message::RecordRequest;
use gerrow_protocol::node::LogReply;
use rustix::thread::{CpuSet, sched_setaffinity};

use super::format::{FILE_NAME, compute_checksum, create_header, list_segments};
use super::{Completions, Replier, Task, WriteKind};
use crate::files::create_directory_durably;
use crate::log_reader::{ReadJob, start_reader};
use crate::system::set_realtime_priority;

const DEFERRED_SYNC: Duration = Duration::from_secs(1);
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// The promises' timing clauses assume a shorter fsync.
const SLOW_SYNC: Duration = Duration::from_millis(20);

/// The part of the file that is not known to be on the disk.
#[derive(Default)]
pub(super) struct FileTail {
    pub offset: u64,
    pub unsynced: Vec<u8>,
    /// How many bytes of `unsynced` the kernel has received since the last failure.
    pub written_bytes: usize,
}

impl FileTail {
    /// Writes what `file` lacks, and then calls `sync_file`, which returns whether it has synced.
    pub(super) fn write_bytes(
        &mut self,
        file: &File,
        sync_file: impl FnOnce(&File) -> io::Result<bool>,
    ) -> io::Result<()> {
        let start = std::mem::take(&mut self.written_bytes);
        file.write_all_at(&self.unsynced[start..], self.offset + start as u64)?;
        if sync_file(file)? {
            self.offset += std::mem::take(&mut self.unsynced).len() as u64;
        }
        self.written_bytes = self.unsynced.len();
        Ok(())
    }
}

pub(super) struct Writer {
    pub directory: PathBuf,
    pub is_directory_durable: bool,
    /// Set until the damaged file has been renamed to it.
    pub quarantine_path: Option<PathBuf>,
    pub file: Option<File>,
    /// Whether `tail` is the whole of a new file.
    pub is_replacement_due: bool,
    pub tail: FileTail,
    pub replacement_count: u64,
    pub tasks: mpsc::Receiver<Task>,
    /// Its thread starts with the first read.
    pub reader: Option<mpsc::Sender<ReadJob>>,
    pub completions: Arc<Completions>,
    pub replier: Replier,
    pub defers_syncs: bool,
    pub unsynced_since: Option<Instant>,
    /// The process's mask from before it was pinned. On the pinned core this thread would wait for every frame.
    pub affinity: CpuSet,
}

impl Writer {
    pub(super) fn run_writes(mut self, is_realtime: bool) {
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
            *self.completions.health.lock().unwrap_or_else(PoisonError::into_inner) =
                if result.is_ok() { StorageHealth::Working } else { StorageHealth::Failing };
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

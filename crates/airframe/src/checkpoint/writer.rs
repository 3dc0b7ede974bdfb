//! Writes checkpoints on other threads, so that the sensors' quantities never wait for a disk.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use gerrow_device_store::{Snapshot, Version};
use gerrow_runtime::files::create_directory_durably;

use super::file::{CheckpointFile, Slot};

/// The syncs of different aircraft overlap, so one slow call doesn't delay every command of the host.
const WRITER_THREAD_COUNT: usize = 8;
const MAX_QUEUED_WRITE_COUNT: usize = 1024;

/// Returns [`AirframeConfig::checkpoint_phase`](crate::AirframeConfig). The aircraft of one thread share it, so that the thread
/// wakes once for their periodic checkpoints.
pub(crate) fn get_write_phase(aircraft: u32) -> f32 {
    (aircraft as usize % WRITER_THREAD_COUNT) as f32 / WRITER_THREAD_COUNT as f32
}

/// What a writer knows about one file. After a failed sync, reading the file would show pages that the disk lacks.
#[derive(Default)]
pub(super) struct SyncState {
    /// The slot that doesn't hold the last synced checkpoint.
    free_slot: Option<Slot>,
    /// The inode whose directory entry has been synced.
    linked_inode: Option<u64>,
}

impl SyncState {
    /// `sync_file` makes a file or a directory durable.
    pub fn write_synced(
        &mut self,
        CheckpointWrite { file, snapshot, .. }: &CheckpointWrite,
        mut sync_file: impl FnMut(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let slot = *self.free_slot.get_or_insert_with(|| file.find_older_synced_slot());
        let handle = file.write_slot(slot, snapshot)?;
        sync_file(&handle)?;
        let inode = Some(handle.metadata()?.ino());
        if let Some(directory) = file.path.parent().filter(|_| self.linked_inode != inode) {
            create_directory_durably(directory)?;
            sync_file(&File::open(directory)?)?;
        }
        self.free_slot = Some(if slot == Slot::FirstSynced { Slot::SecondSynced } else { Slot::FirstSynced });
        self.linked_inode = inode;
        Ok(())
    }
}

pub(crate) struct CheckpointWrite {
    pub aircraft: u32,
    pub file: CheckpointFile,
    pub snapshot: Arc<Snapshot>,
    pub is_synced: bool,
}

/// Yields the writes in their order. Those of one aircraft that wait together become one, so a slow disk builds no backlog.
pub(super) fn iter_newest_writes(writes: &Receiver<CheckpointWrite>) -> impl Iterator<Item = CheckpointWrite> {
    let mut waiting = VecDeque::<CheckpointWrite>::new();
    std::iter::from_fn(move || {
        let first = if waiting.is_empty() { Some(writes.recv().ok()?) } else { None };
        for write in first.into_iter().chain(writes.try_iter()) {
            match waiting.iter_mut().find(|earlier| earlier.aircraft == write.aircraft) {
                Some(earlier) => {
                    *earlier = CheckpointWrite { is_synced: earlier.is_synced || write.is_synced, ..write }
                }
                None => waiting.push_back(write),
            }
        }
        waiting.pop_front()
    })
}

type WriteResults = Vec<(CheckpointWrite, io::Result<()>)>;

pub(crate) struct CheckpointWriter {
    threads: Vec<(SyncSender<CheckpointWrite>, JoinHandle<()>)>,
    /// Not a channel, whose real-time receiver would spin for as long as a sender is preempted.
    results: Arc<Mutex<WriteResults>>,
}

impl CheckpointWriter {
    /// `wake_reader` is called after each synced write and each failed one.
    pub fn start_threads(aircraft_count: usize, wake_reader: impl Fn() + Clone + Send + 'static) -> io::Result<Self> {
        let results = Arc::new(Mutex::new(Vec::new()));
        let start_thread = |_| {
            let (sender, writes) = mpsc::sync_channel::<CheckpointWrite>(MAX_QUEUED_WRITE_COUNT);
            let (results, wake_reader) = (results.clone(), wake_reader.clone());
            let mut states = BTreeMap::<u32, SyncState>::new();
            let perform_write = move |write: CheckpointWrite| {
                let result = match write.is_synced {
                    true => states.entry(write.aircraft).or_default().write_synced(&write, File::sync_data),
                    false => write.file.write_slot(Slot::Unsynced, &write.snapshot).map(drop),
                };
                let is_urgent = write.is_synced || result.is_err();
                results.lock().expect("no holder panics").push((write, result));
                if is_urgent {
                    wake_reader();
                }
            };
            let builder = thread::Builder::new().name("checkpoint".into());
            Ok((sender, builder.spawn(move || iter_newest_writes(&writes).for_each(perform_write))?))
        };
        let threads = (0..aircraft_count.clamp(1, WRITER_THREAD_COUNT)).map(start_thread);
        Ok(Self { threads: threads.collect::<io::Result<_>>()?, results })
    }

    /// A full queue drops the write, and the airframe's next periodic checkpoint replaces it.
    pub fn queue_write(&self, write: CheckpointWrite) {
        let _ = self.threads[write.aircraft as usize % self.threads.len()].0.try_send(write);
    }

    /// Returns none while a thread adds one. The airframe's next tick then gets them.
    pub fn take_results(&self) -> WriteResults {
        self.results.try_lock().map(|mut results| std::mem::take(&mut *results)).unwrap_or_default()
    }

    /// Returns, by aircraft, the version of the last write that has been synced since [`Self::take_results`].
    pub fn finish_writes(mut self) -> BTreeMap<u32, Version> {
        for (sender, thread) in self.threads.drain(..) {
            drop(sender);
            let _ = thread.join();
        }
        let synced = self.take_results().into_iter().filter(|(write, result)| write.is_synced && result.is_ok());
        synced.map(|(write, _)| (write.aircraft, write.snapshot.version)).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::checkpoint::CheckpointOwner;
    use crate::checkpoint::tests::create_snapshot;

    /// Bug 1400. The guard stands for a writer thread that is preempted while it adds its result.
    #[test]
    fn reader_does_not_wait_for_a_preempted_writer_and_gets_its_result_later() {
        let (directory, (wake_sender, wakeups)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let writer = CheckpointWriter::start_threads(1, move || wake_sender.send(()).unwrap()).unwrap();
        let file = CheckpointFile::new(directory.path(), CheckpointOwner { fleet_id: None, aircraft: 0 });
        writer.queue_write(CheckpointWrite { aircraft: 0, file, snapshot: create_snapshot(1).into(), is_synced: true });
        wakeups.recv().unwrap();
        let (count_sender, counts) = mpsc::channel();
        let result_count = thread::scope(|scope| {
            let _guard = writer.results.lock().unwrap();
            scope.spawn(|| count_sender.send(writer.take_results().len()));
            counts.recv_timeout(Duration::from_secs(10))
        });
        assert_eq!(result_count, Ok(0));
        assert!(matches!(writer.take_results()[..], [(_, Ok(()))]));
    }
}

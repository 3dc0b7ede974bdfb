//! The thread that writes the journal, so that a slow disk delays no heartbeat.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use gerrow_runtime::print_warning;
use tokio::runtime::Handle;

use super::Membership;
use super::messages::Download;
use super::service::{Event, EventSender};
use super::transport::download_journal;
use crate::inbox::{InboxSender, Input};
use crate::journal::{JournalWriter, LogWrite, SnapshotChunk, is_damage};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub enum Job {
    Store(LogWrite),
    Download(Download),
}

pub struct StorageThread {
    pub writer: JournalWriter,
    pub membership: Arc<Membership>,
    pub events: EventSender,
    pub driver: InboxSender,
    pub runtime: Handle,
}

impl StorageThread {
    /// Returns when the service has stopped, or the journal is damaged.
    pub fn run_jobs(mut self, jobs: mpsc::Receiver<Job>) -> Option<()> {
        loop {
            let mut writes = Vec::new();
            for job in [jobs.recv().ok()?].into_iter().chain(jobs.try_iter()) {
                match job {
                    Job::Store(write) => writes.push(write),
                    Job::Download(download) => {
                        self.store_writes(&std::mem::take(&mut writes))?;
                        self.replace_journal(download)?;
                    }
                }
            }
            self.store_writes(&writes)?;
        }
    }

    fn store_writes(&mut self, writes: &[LogWrite]) -> Option<()> {
        let Some(last) = writes.last() else { return Some(()) };
        // Raft commits only entries that an earlier write has synced, so they need not wait for this fsync.
        let committed: Vec<_> = writes.iter().flat_map(|write| &write.committed).collect();
        for applied in self.retry_write(|writer| writer.apply_entries(&committed))? {
            self.driver.send_input(Input::Applied(applied));
        }
        self.retry_write(|writer| writer.append_entries(writes))?;
        self.events.send_event(Event::Stored { number: last.number, applied_index: self.writer.get_applied_index() });
        if !committed.is_empty() {
            self.writer.advance_checkpoint();
        }
        Some(())
    }

    fn replace_journal(&mut self, Download { source, min_applied, may_have_diverged }: Download) -> Option<()> {
        let address = self.membership.replicas[source].address;
        let mut download = || {
            if may_have_diverged {
                self.writer.keep_diverged_copy()?;
            }
            let mut chunks = {
                let _context = self.runtime.enter();
                download_journal(self.membership.clone(), source)
            };
            self.writer.import_snapshot(|| match chunks.blocking_recv().context("the gateway is stopping")?? {
                SnapshotChunk::End { applied, .. } if applied < min_applied => {
                    bail!("it has restarted with an older journal")
                }
                chunk => Ok(chunk),
            })
        };
        match download() {
            Ok(row_count) => {
                print_warning!("gateway: copied the journal ({row_count} rows) from the replica at {address}")
            }
            Err(error) => {
                print_warning!("gateway: cannot copy the journal from the replica at {address}: {error:#}");
                self.driver.send_input(Input::ReadFailure(error));
                std::thread::sleep(4 * RETRY_INTERVAL);
            }
        }
        let stored = self.retry_write(|writer| writer.read_log())?;
        self.driver.send_input(Input::Reloaded);
        self.events.send_event(Event::Reloaded(stored));
        Some(())
    }

    /// Repeats `write` until it succeeds, since Raft can't take back an entry.
    fn retry_write<T>(&mut self, mut write: impl FnMut(&mut JournalWriter) -> Result<T>) -> Option<T> {
        let mut has_failed = false;
        loop {
            match write(&mut self.writer) {
                Ok(result) => {
                    if has_failed {
                        self.driver.send_input(Input::WriteFailure(None));
                    }
                    return Some(result);
                }
                Err(error) if is_damage(&error) => {
                    self.driver.send_input(Input::ReadFailure(error));
                    return None;
                }
                Err(_) if self.events.is_closed() => return None,
                Err(error) if !has_failed => {
                    has_failed = true;
                    let cause = format!("{}: {error}", self.writer.get_path().display());
                    self.driver.send_input(Input::WriteFailure(Some(cause)));
                }
                Err(_) => {}
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

//! The thread that writes the journal, so that a slow disk delays no heartbeat.

use std::cell::LazyCell;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use gerrow_runtime::host_aliases::resolve_address;
use gerrow_runtime::print_warning;
use tokio::runtime::Handle;

use super::Membership;
use super::messages::Download;
use super::service::{Event, EventSender};
use super::transport::download_journal;
use crate::inbox::{InboxSender, Input};
use crate::segments::{get_segment_directory, list_file_names};
use crate::{JournalWriter, LogWrite, SnapshotChunk, is_damage};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// A single gateway whose disk fails before its first commit leads this term, in which nothing commits. Its driver then
/// reports the aircraft's statuses, as one on a stale disk would. The log may hold entries that the rows lack, so it
/// takes no requests.
pub const READ_ONLY_TERM: u64 = 0;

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
    /// Whether an entry of the current term has been applied.
    pub has_leader: bool,
}

impl StorageThread {
    /// Returns when the service has stopped, or the journal is damaged.
    pub fn run_jobs(mut self, jobs: mpsc::Receiver<Job>) -> Option<()> {
        loop {
            let mut writes = Vec::new();
            let first_job = match jobs.recv_timeout(self.writer.sealer.get_delay()) {
                Err(mpsc::RecvTimeoutError::Disconnected) => {
                    self.writer.empty_log();
                    return None;
                }
                result => result.ok(),
            };
            for job in first_job.into_iter().chain(jobs.try_iter()) {
                match job {
                    Job::Store(write) => writes.push(write),
                    Job::Download(download) => {
                        self.store_writes(&std::mem::take(&mut writes))?;
                        self.replace_journal(download)?;
                    }
                }
            }
            self.store_writes(&writes)?;
            self.retry_write(JournalWriter::advance_seal)?;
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
        self.events.send_event(Event::Stored {
            number: last.number,
            applied_index: self.writer.get_applied_index(),
            is_witnessed: self.writer.is_witnessed(),
        });
        self.has_leader |= committed.last().is_some_and(|entry| entry.term == last.term);
        if !committed.is_empty() {
            self.writer.advance_checkpoint();
        }
        Some(())
    }

    fn replace_journal(&mut self, Download { source, min_applied, may_have_diverged }: Download) -> Option<()> {
        let address = resolve_address(self.membership.replicas[source].get_link().address);
        let download = |writer: &mut JournalWriter| {
            let held_names = list_file_names(&get_segment_directory(&writer.get_path()))?;
            // The import first drops the old tables, for any time, and the source ends a download that is not read.
            let mut chunks = LazyCell::new(|| {
                let _context = self.runtime.enter();
                download_journal(self.membership.clone(), source, held_names)
            });
            writer.import_snapshot(|| match chunks.blocking_recv().context("the gateway is stopping")?? {
                SnapshotChunk::End { applied, .. } if applied < min_applied => {
                    bail!("it has restarted with an older journal")
                }
                chunk => Ok(chunk),
            })
        };
        match if may_have_diverged { self.writer.keep_diverged_copy(download) } else { download(&mut self.writer) } {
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

    /// This thread tells the driver itself, so that [`READ_ONLY_TERM`] ends before the next applied entry arrives.
    fn report_read_only(&self, is_read_only: bool) {
        if !self.has_leader && self.membership.count_replicas() == 1 {
            self.driver.send_input(Input::Leadership(is_read_only.then_some(READ_ONLY_TERM)));
            self.events.send_event(Event::ReadOnly(is_read_only));
        }
    }

    /// Repeats `write` until it succeeds, since Raft can't take back an entry.
    fn retry_write<T>(&mut self, mut write: impl FnMut(&mut JournalWriter) -> Result<T>) -> Option<T> {
        let mut has_failed = false;
        loop {
            match write(&mut self.writer) {
                Ok(result) => {
                    if has_failed {
                        self.report_read_only(false);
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
                    self.report_read_only(true);
                }
                Err(_) => {}
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::inbox::create_inbox;
    use crate::open_connection;
    use crate::replication::ReplicaLink;
    use crate::test_support::{HistoryGenerator, create_journal};

    /// Bug 1030. Another connection's lock stands for tables that take long to drop.
    #[test]
    fn download_starts_only_when_the_journal_can_take_it() {
        let ((_directory, writer, _), source) = (create_journal(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (address, runtime) = (source.local_addr().unwrap(), tokio::runtime::Runtime::new().unwrap());
        let link = ReplicaLink { host: String::new(), address, api_address: address, key: [1; 32] };
        let blocker = open_connection(&writer.get_path()).unwrap();
        blocker.execute_batch("BEGIN IMMEDIATE").unwrap();
        writer.connection.busy_timeout(Duration::from_millis(200)).unwrap();
        let mut storage = StorageThread {
            writer,
            membership: Arc::new(Membership { replicas: vec![link.into(); 3], ..Membership::default() }),
            events: EventSender(tokio::sync::mpsc::unbounded_channel().0),
            driver: create_inbox().unwrap().0,
            runtime: runtime.handle().clone(),
            has_leader: false,
        };
        storage.replace_journal(Download { source: 1, min_applied: Default::default(), may_have_diverged: false });
        source.set_nonblocking(true).unwrap();
        assert!(source.accept().is_err(), "the download started before the import");
    }

    #[test]
    #[should_panic(expected = "bug 1031")]
    fn tables_of_a_copy_do_not_pass_through_the_write_ahead_log() {
        let ((_source_directory, mut source, reader), (_directory, mut copy, _)) = (create_journal(), create_journal());
        source.commit_transaction(&HistoryGenerator::new(0..8).create_transaction(2000)).unwrap();
        let (sender, chunks) = mpsc::channel();
        reader.export_journal(Vec::new(), |chunk| sender.send(chunk).is_ok()).unwrap();
        copy.import_snapshot(|| Ok(chunks.try_recv()?)).unwrap();
        let page_count: u32 = copy.connection.pragma_query_value(None, "page_count", |row| row.get(0)).unwrap();
        let table_bytes = u64::from(page_count) * gerrow_page_checksums::PAGE_BYTES as u64;
        let log_bytes = copy.get_path().with_extension("sqlite-wal").metadata().unwrap().len();
        assert!(log_bytes < table_bytes / 2, "bug 1031: the log has {log_bytes} bytes, and the tables {table_bytes}");
    }

    /// Bug 1031.
    #[test]
    fn sealed_commands_of_a_copy_do_not_pass_through_the_write_ahead_log() {
        let ((_source_directory, mut source, reader), (_directory, mut copy, _)) = (create_journal(), create_journal());
        HistoryGenerator::new(0..8).append_segments(&mut source, 4, 5000);
        let (sender, chunks) = mpsc::channel();
        reader.export_journal(Vec::new(), |chunk| sender.send(chunk).is_ok()).unwrap();
        copy.import_snapshot(|| Ok(chunks.try_recv()?)).unwrap();
        let files = std::fs::read_dir(get_segment_directory(&copy.get_path())).unwrap();
        let segment_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        let log_bytes = copy.get_path().with_extension("sqlite-wal").metadata().unwrap().len();
        assert!(log_bytes < segment_bytes / 4, "the log has {log_bytes} bytes, and the segments {segment_bytes}");
    }
}

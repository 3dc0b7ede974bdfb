//! Group commit, and what waits for it.
//!
//! A signed command must be durable before the aircraft can see it, and a state before a client can. The driver must
//! not wait for the disk, though. So one thread commits a batch while the next batch collects, and each batch holds
//! the datagrams and the requests that depend on it. An aircraft without writes in either batch waits for nothing.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use gerrow_record::{CommandId, CommandState};

use super::inbox::{InboxSender, Input, Request};
use crate::journal::{Change, Committed, JournalWriter, Write};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// How long the state `bound` waits to share a transaction with the receipt, which would otherwise queue behind its fsync.
const BINDING_DELAY: Duration = Duration::from_millis(5);

/// Bounds the memory behind a hung disk. The state machines resend what is dropped.
const MAX_HELD_DATAGRAMS: usize = 65_536;

pub struct CommitResult {
    pub writes: Vec<Write>,
    pub duration: Duration,
    pub committed: anyhow::Result<Vec<Committed>>,
}

/// What depends on the writes of one transaction.
#[derive(Default)]
pub struct Batch {
    aircraft: HashSet<u32>,
    ids: HashSet<CommandId>,
    pub datagrams: Vec<(SocketAddr, Vec<u8>)>,
    pub requests: Vec<Request>,
}

pub struct Committer {
    queue: mpsc::Sender<Vec<Write>>,
    thread: thread::JoinHandle<()>,
    writes: Vec<Write>,
    /// When `writes` must be committed, if there are any.
    due_time: Option<Instant>,
    collecting: Batch,
    committing: Option<Batch>,
    /// Why and when the last transaction failed, until one succeeds.
    failure: Option<(String, Instant)>,
}

impl Committer {
    pub fn spawn_thread(mut writer: JournalWriter, inbox: InboxSender) -> io::Result<Self> {
        let (queue, batches) = mpsc::channel::<Vec<Write>>();
        let thread = thread::Builder::new().name("journal".into()).spawn(move || {
            for writes in batches {
                let start = Instant::now();
                let committed = writer.commit_writes(&writes);
                inbox.send_input(Input::Commit(CommitResult { writes, duration: start.elapsed(), committed }));
                writer.advance_checkpoint();
            }
        })?;
        Ok(Self {
            queue,
            thread,
            writes: Vec::new(),
            due_time: None,
            collecting: Batch::default(),
            committing: None,
            failure: None,
        })
    }

    pub fn add_write(&mut self, write: Write) {
        let is_binding = matches!(&write.change, Change::Record(record) if record.state == CommandState::Bound);
        let due_time = Instant::now() + if is_binding { BINDING_DELAY } else { Duration::ZERO };
        self.due_time = Some(self.due_time.map_or(due_time, |earlier| earlier.min(due_time)));
        self.collecting.aircraft.insert(write.aircraft);
        self.collecting.ids.insert(write.id.clone());
        self.writes.push(write);
    }

    /// Takes the datagram if `aircraft` has writes that are not durable, and returns whether it did.
    pub fn hold_datagram(&mut self, aircraft: u32, address: SocketAddr, datagram: &[u8]) -> bool {
        let Some(batch) = self.find_batch(|batch| batch.aircraft.contains(&aircraft)) else { return false };
        if batch.datagrams.len() < MAX_HELD_DATAGRAMS {
            batch.datagrams.push((address, datagram.to_vec()));
        }
        true
    }

    /// Returns the batch after which every write of `id` so far is durable.
    pub fn find_command_batch(&mut self, id: &CommandId) -> Option<&mut Batch> {
        self.find_batch(|batch| batch.ids.contains(id))
    }

    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_ref().map(|(cause, _)| cause.as_str())
    }

    pub fn is_committing(&self) -> bool {
        self.committing.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.writes.is_empty() && !self.is_committing()
    }

    /// Starts the next transaction, if one is due and the thread is idle.
    pub fn start_commit(&mut self) {
        let is_backing_off = self.failure.as_ref().is_some_and(|(_, time)| time.elapsed() < RETRY_INTERVAL);
        if self.committing.is_none()
            && !is_backing_off
            && self.due_time.take_if(|time| *time <= Instant::now()).is_some()
        {
            self.committing = Some(mem::take(&mut self.collecting));
            self.queue.send(mem::take(&mut self.writes)).expect("the journal thread runs until it is stopped");
        }
    }

    /// Returns what waited for the transaction that has succeeded.
    pub fn finish_commit(&mut self) -> Batch {
        self.failure = None;
        self.committing.take().unwrap_or_default()
    }

    /// Keeps the writes of a failed transaction for a retry, drops all held datagrams, and returns all held requests.
    pub fn abort_commit(&mut self, writes: Vec<Write>, cause: String) -> Vec<Request> {
        self.failure = Some((cause, Instant::now()));
        let batches = self.committing.take().into_iter().chain([mem::take(&mut self.collecting)]);
        let requests = batches.flat_map(|batch| batch.requests).collect();
        writes.into_iter().chain(mem::take(&mut self.writes)).for_each(|write| self.add_write(write));
        requests
    }

    /// Waits until the thread has closed the journal.
    pub fn stop_thread(self) {
        drop(self.queue);
        let _ = self.thread.join();
    }

    fn find_batch(&mut self, predicate: impl Fn(&Batch) -> bool) -> Option<&mut Batch> {
        [Some(&mut self.collecting), self.committing.as_mut()].into_iter().flatten().find(|batch| predicate(batch))
    }
}

//! Group commit, and what waits for it.
//!
//! A signed command must be on a majority's disks before the aircraft can see it, and a state before a client can. The
//! driver must not wait for that, though. So a few batches are replicated while the next collects, and each holds the
//! datagrams and the requests that depend on it. An aircraft without writes in any batch waits for nothing.
//!
//! A leader that has been replaced commits nothing, so nothing that it signs leaves its memory.

use std::collections::{HashMap, HashSet, VecDeque};
use std::mem;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use gerrow_protocol::uplink::ChainWrite;
use gerrow_record::{CommandId, CommandState, Frame};

use crate::api::{AircraftEvent, Alert};
use crate::inbox::{ReplySender, Request};
use crate::journal::{ChainChange, Change, Transaction, ValueEdit, Write, read_unix_time_us};

/// How long the state `bound` waits to share a transaction with the receipt, which would otherwise queue behind its fsync.
const BINDING_DELAY: Duration = Duration::from_millis(5);

/// A commit takes a round trip and an fsync, so the next one starts before it ends, but not for every write.
const PIPELINE_INTERVAL: Duration = Duration::from_millis(2);
const MAX_PIPELINED_COMMITS: usize = 8;

/// About 64 KiB. A replica that takes over 1 s to apply one transaction counts as stalled. One aircraft's consecutive
/// writes may depend on each other, so they share a transaction even above this count.
const MAX_TRANSACTION_WRITES: usize = 128;

/// Bounds the memory behind a hung disk. The state machines resend what is dropped.
const MAX_HELD_DATAGRAMS: usize = 65_536;

/// Likewise. Past it, requests are refused and events stay with the aircraft.
const MAX_WAITING_CHANGES: usize = 65_536;

pub struct ParkedRequest {
    pub request: Request,
    /// Whether it waits for its own write, rather than for another request's.
    pub has_written: bool,
}

pub struct HeldDatagram {
    pub aircraft: u32,
    pub address: SocketAddr,
    pub bytes: Vec<u8>,
    /// See [`gerrow_protocol::uplink::Uplink::get_send_frame`].
    pub send_frame: Option<Frame>,
}

/// What depends on one transaction.
#[derive(Default)]
pub struct Batch {
    aircraft: HashSet<u32>,
    ids: HashSet<CommandId>,
    /// The aircraft of which it stores a fetched command.
    fetched_aircraft: HashSet<u32>,
    pub datagrams: Vec<HeldDatagram>,
    pub requests: Vec<ParkedRequest>,
    /// One for each edit.
    pub edit_replies: Vec<Option<ReplySender>>,
}

#[derive(Default)]
pub struct Committer {
    transaction: Transaction,
    /// When `transaction` must be committed, unless it is empty.
    due_time: Option<Instant>,
    collecting: Batch,
    /// The aircraft of the last change in `transaction`, if that is a write.
    last_aircraft: Option<u32>,
    /// The transactions that have reached [`MAX_TRANSACTION_WRITES`], oldest first.
    waiting: VecDeque<(Transaction, Batch)>,
    /// By aircraft, the highest position in this leadership's writes.
    last_positions: HashMap<u32, u64>,
    /// Oldest first, each with the start of its commit.
    committing: VecDeque<(Batch, Instant)>,
    /// Of the last two commits.
    latencies: [Duration; 2],
}

fn count_changes(Transaction { writes, edits, events, alerts, .. }: &Transaction) -> usize {
    writes.len() + edits.len() + events.len() + alerts.len()
}

/// Only a fetch changes a command together with its chain's state.
pub fn is_fetched_command(write: &ChainWrite) -> bool {
    write.command.is_some() && write.state.is_some()
}

impl Committer {
    /// Begins another transaction if the current one is large and ends with another aircraft's write.
    fn begin_write(&mut self, aircraft: u32) {
        let is_boundary = self.last_aircraft.replace(aircraft).is_some_and(|last_aircraft| last_aircraft != aircraft);
        if is_boundary && self.transaction.writes.len() + self.transaction.chain_changes.len() >= MAX_TRANSACTION_WRITES
        {
            self.waiting.push_back((mem::take(&mut self.transaction), mem::take(&mut self.collecting)));
        }
        self.collecting.aircraft.insert(aircraft);
    }

    pub fn add_write(&mut self, aircraft: u32, id: CommandId, change: Change) {
        self.begin_write(aircraft);
        if let Change::Submitted { record, .. } | Change::Record(record) = &change {
            let position = record.get_origin().and_then(|origin| origin.position).unwrap_or(0);
            self.last_positions.insert(aircraft, self.get_last_position(aircraft).max(position));
        }
        let is_binding = matches!(&change, Change::Record(record) if record.state == CommandState::Bound);
        let due_time = Instant::now() + if is_binding { BINDING_DELAY } else { Duration::ZERO };
        self.due_time = Some(self.due_time.map_or(due_time, |earlier| earlier.min(due_time)));
        self.collecting.ids.insert(id.clone());
        self.transaction.writes.push(Write { aircraft, id, time_unix_us: read_unix_time_us(), change });
    }

    pub fn add_chain_write(&mut self, aircraft: u32, write: ChainWrite) {
        let (is_fetched, ChainWrite { actuator, record, command, state }) = (is_fetched_command(&write), write);
        if let Some(command) = command {
            self.add_write(aircraft, command.spec.id.clone(), Change::Record(Box::new(command)));
            self.collecting.fetched_aircraft.extend(is_fetched.then_some(aircraft));
        }
        self.begin_write(aircraft);
        self.due_time = Some(Instant::now());
        self.transaction.chain_changes.push(ChainChange { aircraft, actuator, record, state });
    }

    pub fn add_edit(&mut self, edit: ValueEdit, reply: Option<ReplySender>) {
        (self.due_time, self.last_aircraft) = (Some(Instant::now()), None);
        self.collecting.edit_replies.push(reply);
        self.transaction.edits.push(edit);
    }

    /// No datagram waits for these.
    pub fn add_events(&mut self, events: Vec<AircraftEvent>, alert: Option<Alert>) {
        if !events.is_empty() || alert.is_some() {
            (self.due_time, self.last_aircraft) = (Some(Instant::now()), None);
            self.transaction.events.extend(events);
            self.transaction.alerts.extend(alert);
        }
    }

    /// Takes the datagram if `aircraft` has writes that are not durable, and returns whether it did.
    pub fn hold_datagram(
        &mut self,
        aircraft: u32,
        address: SocketAddr,
        datagram: &[u8],
        send_frame: Option<Frame>,
    ) -> bool {
        let Some(batch) = self.iter_batches().find(|batch| batch.aircraft.contains(&aircraft)) else { return false };
        if batch.datagrams.len() < MAX_HELD_DATAGRAMS {
            batch.datagrams.push(HeldDatagram { aircraft, address, bytes: datagram.to_vec(), send_frame });
        }
        true
    }

    /// Returns the batch after which every write of `id` so far is durable.
    pub fn find_command_batch(&mut self, id: &CommandId) -> Option<&mut Batch> {
        self.iter_batches().find(|batch| batch.ids.contains(id))
    }

    pub fn has_fetched_commands(&mut self, aircraft: u32) -> bool {
        self.iter_batches().any(|batch| batch.fetched_aircraft.contains(&aircraft))
    }

    pub fn get_last_position(&self, aircraft: u32) -> u64 {
        self.last_positions.get(&aircraft).copied().unwrap_or(0)
    }

    pub fn is_full(&self) -> bool {
        let transactions = self.waiting.iter().map(|(transaction, _)| transaction).chain([&self.transaction]);
        transactions.map(count_changes).sum::<usize>() >= MAX_WAITING_CHANGES
    }

    pub fn is_idle(&self) -> bool {
        self.due_time.is_none() && self.committing.is_empty()
    }

    /// Returns the next transaction, if it is due.
    pub fn start_commit(&mut self) -> Option<Transaction> {
        let may_start = self.committing.len() < MAX_PIPELINED_COMMITS
            && self.committing.back().is_none_or(|(_, start_time)| start_time.elapsed() >= PIPELINE_INTERVAL);
        let (transaction, batch) = self.waiting.pop_front_if(|_| may_start).or_else(|| {
            self.due_time.take_if(|time| may_start && *time <= Instant::now())?;
            Some((mem::take(&mut self.transaction), mem::take(&mut self.collecting)))
        })?;
        self.committing.push_back((batch, Instant::now()));
        Some(Transaction { time_unix_us: read_unix_time_us(), ..transaction })
    }

    /// Returns what waited for the transaction that has committed, and when the commit started.
    pub fn finish_commit(&mut self) -> Option<(Batch, Instant)> {
        self.committing
            .pop_front()
            .inspect(|(_, start_time)| self.latencies = [start_time.elapsed(), self.latencies[0]])
    }

    /// Returns how long a commit takes. One slow commit doesn't change it.
    pub fn estimate_latency(&self) -> Duration {
        self.latencies[0].min(self.latencies[1])
    }

    /// Returns the batches, the latest first.
    pub fn iter_batches(&mut self) -> impl Iterator<Item = &mut Batch> {
        let waiting = self.waiting.iter_mut().rev().map(|(_, batch)| batch);
        [&mut self.collecting]
            .into_iter()
            .chain(waiting)
            .chain(self.committing.iter_mut().rev().map(|(batch, _)| batch))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_pass_is_split_between_aircraft_and_a_datagram_waits_for_the_last_write_of_its_aircraft() {
        const WRITES_PER_AIRCRAFT: usize = 20;
        let (mut committer, address) = (Committer::default(), ([127, 0, 0, 1], 1).into());
        let expected_aircraft = Vec::from_iter((0..100).flat_map(|aircraft| [aircraft; WRITES_PER_AIRCRAFT]));
        for (index, &aircraft) in expected_aircraft.iter().enumerate() {
            let change = Change::Cancelled { operator: String::new() };
            committer.add_write(aircraft, index.to_string().parse().unwrap(), change);
        }
        assert!(committer.hold_datagram(50, address, &[1], None));
        let mut committed_aircraft = Vec::new();
        while !committer.is_idle() {
            let aircraft = Vec::from_iter(committer.start_commit().unwrap().writes.iter().map(|write| write.aircraft));
            assert!(aircraft.len() < MAX_TRANSACTION_WRITES + WRITES_PER_AIRCRAFT, "{}", aircraft.len());
            assert_eq!(aircraft.len() % WRITES_PER_AIRCRAFT, 0);
            assert_eq!(committer.finish_commit().unwrap().0.datagrams.len(), usize::from(aircraft.contains(&50)));
            committed_aircraft.extend(aircraft);
        }
        assert_eq!(committed_aircraft, expected_aircraft);
    }
}

//! Group commit, and what waits for it.
//!
//! A signed command must be on a majority's disks before the aircraft can see it, and a state before a client can. The
//! leader must not wait for that, though. So a few batches are replicated while the next collects, and each holds the
//! datagrams and the requests that depend on it. An aircraft without writes in any batch waits for nothing.
//!
//! A leader that has been replaced commits nothing, so nothing that it signs leaves its memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::mem;

use gerrow_api::{AircraftEvent, Alert};
use gerrow_mavlink::LeaderResponse;
use gerrow_record::{CommandId, CommandState};
use gerrow_uplink::ChainWrite;

use super::Datagram;
use super::admission::Request;
use crate::journal::{ChainChange, Change, StoredValue, Transaction, ValueEdit, Write};
use crate::{MILLISECOND_NS, Time};

/// How long the state `bound` waits to share a transaction with the receipt, which would otherwise queue behind its fsync.
const BINDING_DELAY_NS: i64 = 5 * MILLISECOND_NS;

/// A commit takes a round trip and an fsync, so the next one starts before it ends, but not for every write.
const PIPELINE_INTERVAL_NS: i64 = 2 * MILLISECOND_NS;
const MAX_PIPELINED_COMMITS: usize = 8;

/// About 64 KiB. A replica that takes over 1 s to apply one transaction counts as stalled. One aircraft's consecutive
/// writes may depend on each other, so they share a transaction even above this count.
const MAX_TRANSACTION_WRITES: usize = 128;

/// Bounds the memory behind a hung disk. The state machines resend what is dropped.
const MAX_HELD_DATAGRAMS: usize = 65_536;

/// Likewise. Past it, requests are refused and events stay with the aircraft.
const MAX_WAITING_CHANGES: usize = 65_536;

/// One transaction, and what depends on it.
#[derive(Clone)]
pub struct Batch<R> {
    /// Empty once its commit has started.
    transaction: Transaction,
    /// When its commit is due, and then when it has started.
    pub start_ns: i64,
    ids: Vec<CommandId>,
    keys: Vec<String>,
    pub datagrams: Vec<Datagram>,
    pub requests: Vec<Request<R>>,
    /// One for each edit.
    pub edit_requesters: Vec<Option<R>>,
    pub responses: Vec<(R, LeaderResponse)>,
}

/// Batches are numbered consecutively. Each map has the number of the last batch that changes its key.
#[derive(Clone)]
pub struct Committer<R> {
    /// Oldest first. The first `started_count` are being committed.
    batches: VecDeque<Batch<R>>,
    started_count: usize,
    first_number: usize,
    aircraft_batches: BTreeMap<u32, usize>,
    /// By aircraft, for the batches that store a fetched command.
    fetch_batches: BTreeMap<u32, usize>,
    command_batches: BTreeMap<CommandId, usize>,
    /// Each with its JSON text.
    value_batches: BTreeMap<String, (usize, String)>,
    /// The aircraft of the last change, if that is a write.
    last_aircraft: Option<u32>,
    /// The indexes of the aircraft that have accepted submissions since their last poll. That poll may reject those, so its
    /// writes belong in the same transaction, and the last batch neither ends nor starts until then.
    pub unpolled_indexes: BTreeSet<usize>,
    waiting_change_count: usize,
    datagram_count: usize,
    request_count: usize,
    /// Of the last two commits.
    latencies_ns: [i64; 2],
}

impl<R> Default for Committer<R> {
    fn default() -> Self {
        Self {
            batches: VecDeque::new(),
            started_count: 0,
            first_number: 0,
            aircraft_batches: BTreeMap::new(),
            fetch_batches: BTreeMap::new(),
            command_batches: BTreeMap::new(),
            value_batches: BTreeMap::new(),
            last_aircraft: None,
            unpolled_indexes: BTreeSet::new(),
            waiting_change_count: 0,
            datagram_count: 0,
            request_count: 0,
            latencies_ns: [0; 2],
        }
    }
}

impl<R> Committer<R> {
    pub fn is_last_batch_large(&self) -> bool {
        self.batches.back().is_some_and(|Batch { transaction, .. }| {
            transaction.writes.len() + transaction.chain_changes.len() >= MAX_TRANSACTION_WRITES
        })
    }

    /// Returns the batch for one more change, and its number. `aircraft` is that of a write.
    fn begin_change(&mut self, aircraft: Option<u32>, due_ns: i64) -> (&mut Batch<R>, usize) {
        let last_aircraft = mem::replace(&mut self.last_aircraft, aircraft);
        let is_boundary = aircraft.is_some() && last_aircraft != aircraft && self.unpolled_indexes.is_empty();
        if self.batches.len() == self.started_count || is_boundary && self.is_last_batch_large() {
            self.batches.push_back(Batch {
                transaction: Transaction::default(),
                start_ns: due_ns,
                ids: Vec::new(),
                keys: Vec::new(),
                datagrams: Vec::new(),
                requests: Vec::new(),
                edit_requesters: Vec::new(),
                responses: Vec::new(),
            });
        }
        let number = self.first_number + self.batches.len() - 1;
        self.aircraft_batches.extend(aircraft.zip(Some(number)));
        self.waiting_change_count += 1;
        let batch = self.batches.back_mut().expect("a batch is collecting");
        batch.start_ns = batch.start_ns.min(due_ns);
        (batch, number)
    }

    pub fn add_write(&mut self, now: Time, aircraft: u32, id: CommandId, change: Change) {
        let is_binding = matches!(&change, Change::Record(record) if record.state == CommandState::Bound);
        let due_ns = if is_binding { now.monotonic_ns + BINDING_DELAY_NS } else { i64::MIN };
        let (batch, number) = self.begin_change(Some(aircraft), due_ns);
        batch.ids.push(id.clone());
        batch.transaction.writes.push(Write { aircraft, id: id.clone(), time_unix_us: now.unix_us, change });
        self.command_batches.insert(id, number);
    }

    pub fn add_chain_write(&mut self, now: Time, aircraft: u32, write: ChainWrite) {
        let ChainWrite { actuator, record, command, state } = write;
        // Only a fetch changes a command together with its chain's state.
        let is_fetched = command.is_some() && state.is_some();
        if let Some(command) = command {
            self.add_write(now, aircraft, command.spec.id.clone(), Change::Record(Box::new(command)));
        }
        let (batch, number) = self.begin_change(Some(aircraft), i64::MIN);
        batch.transaction.chain_changes.push(ChainChange { aircraft, actuator, record, state });
        self.fetch_batches.extend(is_fetched.then_some((aircraft, number)));
    }

    pub fn add_edit(&mut self, edit: ValueEdit, requester: Option<R>) {
        let (batch, _) = self.begin_change(None, i64::MIN);
        batch.edit_requesters.push(requester);
        batch.transaction.edits.push(edit);
    }

    /// Unlike an edit, it does not separate the writes around it, and [`Self::find_value`] shows it.
    pub fn put_value(&mut self, value: StoredValue) {
        let last_aircraft = self.last_aircraft;
        let (batch, number) = self.begin_change(None, i64::MIN);
        batch.keys.push(value.key.clone());
        batch.edit_requesters.push(None);
        batch.transaction.edits.push(ValueEdit::Put(vec![value.clone()]));
        self.value_batches.insert(value.key, (number, value.json));
        self.last_aircraft = last_aircraft;
    }

    /// Keeps `response` until the last change of `key` is durable. [`Self::find_value`] must show one.
    pub fn hold_response(&mut self, key: &str, requester: R, response: LeaderResponse) {
        self.batches[self.value_batches[key].0 - self.first_number].responses.push((requester, response));
    }

    pub fn find_value(&self, key: &str) -> Option<&str> {
        self.value_batches.get(key).map(|(_, json)| json.as_str())
    }

    /// No datagram waits for these.
    pub fn add_events(&mut self, events: Vec<AircraftEvent>, alert: Option<Alert>) {
        for event in events {
            self.begin_change(None, i64::MIN).0.transaction.events.push(event);
        }
        if let Some(alert) = alert {
            self.begin_change(None, i64::MIN).0.transaction.alerts.push(alert);
        }
    }

    /// Takes `datagram` if `aircraft` has writes that are not durable, and otherwise returns it.
    pub fn hold_datagram(&mut self, aircraft: u32, datagram: Datagram) -> Option<Datagram> {
        let index = self.aircraft_batches.get(&aircraft).and_then(|number| number.checked_sub(self.first_number));
        let Some(index) = index else { return Some(datagram) };
        if self.datagram_count < MAX_HELD_DATAGRAMS {
            self.datagram_count += 1;
            self.batches[index].datagrams.push(datagram);
        }
        None
    }

    pub fn has_write(&self, id: &CommandId) -> bool {
        self.command_batches.contains_key(id)
    }

    /// Keeps `request` until every write of `id` so far is durable. There must be one.
    pub fn park_request(&mut self, id: &CommandId, request: Request<R>) {
        self.request_count += 1;
        self.batches[self.command_batches[id] - self.first_number].requests.push(request);
    }

    pub fn count_parked_requests(&self) -> usize {
        self.request_count
    }

    pub fn has_fetched_commands(&self, aircraft: u32) -> bool {
        self.fetch_batches.get(&aircraft).is_some_and(|&number| number >= self.first_number)
    }

    pub fn is_full(&self) -> bool {
        self.waiting_change_count >= MAX_WAITING_CHANGES
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
    }

    /// Returns when the next commit may start, unless it waits for the end of another.
    pub fn get_start_ns(&self) -> Option<i64> {
        let next = self.batches.get(self.started_count).filter(|_| self.started_count < MAX_PIPELINED_COMMITS)?;
        let due_ns = match self.batches.len() > self.started_count + 1 {
            true => i64::MIN,
            false => self.unpolled_indexes.is_empty().then_some(next.start_ns)?,
        };
        let previous = self.started_count.checked_sub(1).map(|index| &self.batches[index]);
        Some(previous.map_or(due_ns, |previous| due_ns.max(previous.start_ns + PIPELINE_INTERVAL_NS)))
    }

    pub fn start_commit(&mut self, now: Time) -> Option<Transaction> {
        self.get_start_ns().filter(|&start_ns| start_ns <= now.monotonic_ns)?;
        let batch = &mut self.batches[self.started_count];
        batch.start_ns = now.monotonic_ns;
        let Transaction { writes, chain_changes, edits, events, alerts, .. } = &batch.transaction;
        self.waiting_change_count -= writes.len() + chain_changes.len() + edits.len() + events.len() + alerts.len();
        self.started_count += 1;
        Some(Transaction { time_unix_us: now.unix_us, ..mem::take(&mut batch.transaction) })
    }

    /// Returns what waited for the oldest transaction, which has committed.
    pub fn finish_commit(&mut self, now: Time) -> Option<Batch<R>> {
        self.started_count = self.started_count.checked_sub(1)?;
        let batch = self.batches.pop_front()?;
        for id in &batch.ids {
            if self.command_batches.get(id) == Some(&self.first_number) {
                self.command_batches.remove(id);
            }
        }
        for key in &batch.keys {
            if self.value_batches.get(key).is_some_and(|&(number, _)| number == self.first_number) {
                self.value_batches.remove(key);
            }
        }
        self.first_number += 1;
        self.datagram_count -= batch.datagrams.len();
        self.request_count -= batch.requests.len();
        self.latencies_ns = [now.monotonic_ns - batch.start_ns, self.latencies_ns[0]];
        Some(batch)
    }

    /// Drops the held datagrams, and returns the parked requests. The changes stay queued.
    pub fn release_waiters(&mut self) -> Vec<Request<R>> {
        (self.datagram_count, self.request_count) = (0, 0);
        self.batches.iter_mut().for_each(|batch| batch.datagrams.clear());
        self.batches.iter_mut().flat_map(|batch| mem::take(&mut batch.requests)).collect()
    }

    /// Returns how long a commit takes. One slow commit doesn't change it.
    pub fn estimate_latency_ns(&self) -> i64 {
        self.latencies_ns[0].min(self.latencies_ns[1])
    }
}

impl<R> Hash for Committer<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for Batch { transaction, datagrams, requests, .. } in &self.batches {
            transaction.writes.iter().for_each(|write| write.change.hash(hasher));
            (&transaction.chain_changes, datagrams, requests).hash(hasher);
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::node::TrafficClass;
    use gerrow_record::Process;

    use super::*;

    #[test]
    fn submissions_share_a_transaction_with_the_writes_of_their_aircraft_s_next_poll() {
        let (mut committer, now) = (Committer::<()>::default(), Time::default());
        let add_write = |committer: &mut Committer<()>, index: usize| {
            let change = Change::Cancelled { operator: String::new() };
            committer.add_write(now, index as u32, index.to_string().parse().unwrap(), change);
        };
        for index in 0..MAX_TRANSACTION_WRITES {
            add_write(&mut committer, index);
            committer.unpolled_indexes.insert(index);
        }
        for index in 0..MAX_TRANSACTION_WRITES {
            assert!(committer.start_commit(now).is_none());
            add_write(&mut committer, index);
            committer.unpolled_indexes.remove(&index);
        }
        add_write(&mut committer, 0);
        assert_eq!(committer.start_commit(now).unwrap().writes.len(), 2 * MAX_TRANSACTION_WRITES);
    }

    #[test]
    fn large_pass_is_split_between_aircraft_and_a_datagram_waits_for_the_last_write_of_its_aircraft() {
        const WRITES_PER_AIRCRAFT: usize = 20;
        let (mut committer, now) = (Committer::<()>::default(), Time::default());
        let expected_aircraft = Vec::from_iter((0..100).flat_map(|aircraft| [aircraft; WRITES_PER_AIRCRAFT]));
        for (index, &aircraft) in expected_aircraft.iter().enumerate() {
            let change = Change::Cancelled { operator: String::new() };
            committer.add_write(now, aircraft, index.to_string().parse().unwrap(), change);
            committer.put_value(StoredValue::encode_json("last".into(), &index));
        }
        let (receiver, class) = (Process::SURFACES, TrafficClass::Prompt);
        let datagram = Datagram { index: 50, receiver, class, bytes: vec![1], send_frame: None };
        assert!(committer.hold_datagram(50, datagram.clone()).is_none());
        let mut committed_aircraft = Vec::new();
        while !committer.is_idle() {
            assert_eq!(committer.find_value("last"), Some("1999"));
            let writes = committer.start_commit(now).unwrap().writes;
            let aircraft = Vec::from_iter(writes.iter().map(|write| write.aircraft));
            assert!(aircraft.len() < MAX_TRANSACTION_WRITES + WRITES_PER_AIRCRAFT, "{}", aircraft.len());
            assert_eq!(aircraft.len() % WRITES_PER_AIRCRAFT, 0);
            assert_eq!(committer.finish_commit(now).unwrap().datagrams.len(), usize::from(aircraft.contains(&50)));
            committed_aircraft.extend(aircraft);
        }
        assert_eq!(committed_aircraft, expected_aircraft);
        assert!(committer.hold_datagram(50, datagram).is_some());
        assert!(committer.command_batches.is_empty() && committer.value_batches.is_empty());
        assert_eq!((committer.waiting_change_count, committer.datagram_count), (0, 0));
    }
}

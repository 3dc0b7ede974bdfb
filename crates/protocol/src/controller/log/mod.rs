//! P2: a controller's copy of the actuators' chains, from which a lost journal is refilled.
//!
//! Each record names its parents, so the log knows what it lacks, on whatever disk it started, and asks the gateway for
//! that. The disk keeps every record, and the memory only the newest ones and those without an outcome.

mod file;
mod queries;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};

pub use file::decode_stored_entry;
use file::{Frontier, LoadedItem, LogFile};
use gerrow_law::driver::Mark;
use gerrow_record::{Digest, Note, Process, Sequence};
use queries::Queries;

use crate::MILLISECOND_NS;
use crate::context::Context;
use crate::message::{ChainEntry, LogEntry, Message, RecordRequest, SignedCommand, get_chain_index};
use crate::node::Outbox;

/// How many of each chain's newest settled records stay in memory.
const MAX_CACHED_RECORDS: usize = 512;
/// How many of each chain's latest receipts are among them. It exceeds the commands that can be in flight.
const MAX_PINNED_RECEIPTS: usize = 128;
/// A surface whose disk fails gives no setpoint an outcome, so those have a bound too.
const MAX_OPEN_SETPOINTS: usize = 12_288;
const PARENT_REQUEST_INTERVAL_NS: i64 = 200 * MILLISECOND_NS;
/// How long after a missing parent has arrived the next ones are requested.
const PAGE_INTERVAL_NS: i64 = 40 * MILLISECOND_NS;
const OUTCOME_REQUEST_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;

/// The records for which the gateway is asked.
#[derive(Clone, Debug, Default)]
struct Backlog {
    marks: BTreeSet<Mark>,
    cursor: Option<Mark>,
    next_request_ns: Option<i64>,
}

#[derive(Clone, Debug, Default)]
pub struct CommandLog {
    /// Those in memory.
    entries: BTreeMap<Mark, Box<ChainEntry>>,
    /// The records of which the log holds no child.
    heads: BTreeSet<Mark>,
    pub head_sequences: [Sequence; 4],
    /// For each chain, the entries with an outcome, and the merges.
    settled_marks: [BTreeSet<Mark>; 4],
    /// For each chain, the receipts that arrived last. They are not evicted, since a binding may still follow, and a
    /// command that has waited in the gateway's queue can be older than any number of refusals.
    pinned_marks: [VecDeque<Mark>; 4],
    open_setpoint_marks: BTreeSet<Mark>,
    /// For each chain, the sequence number above which the memory has all that the disk has.
    evicted_through: [Sequence; 4],
    queries: Queries,
    missing_parents: Backlog,
    missing_outcomes: Backlog,
    has_new_parent: bool,
    file: LogFile,
    has_been_polled: bool,
}

impl CommandLog {
    pub fn load_entries(stored_entries: &[Vec<u8>]) -> Self {
        let mut log = Self::default();
        let mut has_segments = false;
        log.file = LogFile::load_entries(stored_entries, |item| match item {
            LoadedItem::Entry(entry) => _ = log.insert_entry(&entry),
            LoadedItem::Frontier(Frontier { heads, missing_parents, evicted_through }) => {
                (log.heads, log.missing_parents.marks, log.evicted_through) = (heads, missing_parents, evicted_through);
                has_segments = true;
            }
        });
        log.evict_entries();
        log.queries.unscrubbed_marks.extend(log.heads.iter().filter(|_| has_segments));
        // Only the journal has the outcomes of commands from before the chains, so the log is incomplete without them.
        let old_marks = log.missing_outcomes.marks.iter().filter(|mark| mark.digest == Digest::GENESIS);
        log.missing_parents.marks.extend(old_marks);
        log
    }

    /// Returns the entry in memory that shows that this version of the command can't execute any more.
    pub fn find_verdict(&self, command: &SignedCommand) -> Option<&ChainEntry> {
        self.entries.get(&command.body.compute_mark()).map(Box::as_ref).filter(|entry| is_verdict(entry, command))
    }

    /// Stores `entry` and returns true, unless the memory knows as much.
    pub fn append_entry(&mut self, entry: &ChainEntry, outbox: &mut Outbox) -> bool {
        let is_new = self.insert_entry(entry);
        if is_new {
            self.evict_entries();
            let create_frontier = || Frontier {
                heads: self.heads.clone(),
                missing_parents: self.missing_parents.marks.clone(),
                evicted_through: self.evicted_through,
            };
            outbox.actions.push(self.file.write_entry(entry, &self.entries, create_frontier));
        }
        is_new
    }

    /// A parent that is not in memory counts as missing, until a read finds it on the disk.
    fn insert_entry(&mut self, entry: &ChainEntry) -> bool {
        let record = entry.to_record();
        let (mark, index) = (record.compute_mark(), get_chain_index(record.get_actuator()));
        let was_missing = self.missing_parents.marks.remove(&mark);
        self.has_new_parent |= was_missing;
        match self.entries.get(&mark) {
            Some(known) if !entry.supersedes(known) => return false,
            Some(_) => {}
            None => {
                let may_have_child = was_missing || self.may_be_evicted(mark, Some(index));
                self.heads.extend((!may_have_child).then_some(mark));
                for parent in &record.parents {
                    let is_held = self.heads.remove(parent) || self.entries.contains_key(parent);
                    self.missing_parents.marks.extend((!is_held).then_some(*parent));
                }
            }
        }
        self.entries.insert(mark, Box::new(entry.clone()));
        self.head_sequences[index] = mark.sequence.max(self.head_sequences[index]);
        if !entry.is_settled() {
            self.missing_outcomes.marks.insert(mark);
            let is_chained = mark.digest != Digest::GENESIS;
            self.open_setpoint_marks.extend((is_chained && record.get_actuator() == Process::SURFACES).then_some(mark));
        } else {
            self.missing_outcomes.marks.remove(&mark);
            self.open_setpoint_marks.remove(&mark);
            self.settled_marks[index].insert(mark);
            if entry.get_signed().is_some() {
                self.pinned_marks[index].truncate(MAX_PINNED_RECEIPTS - 1);
                self.pinned_marks[index].push_front(mark);
            }
        }
        true
    }

    fn evict_entries(&mut self) {
        let settled =
            self.settled_marks.iter_mut().enumerate().map(|(index, marks)| (index, marks, MAX_CACHED_RECORDS));
        let open = (get_chain_index(Process::SURFACES), &mut self.open_setpoint_marks, MAX_OPEN_SETPOINTS);
        for (index, marks, max_count) in settled.chain([open]) {
            while marks.len() > max_count
                && let Some(&evicted) = marks.iter().find(|mark| !self.pinned_marks[index].contains(mark))
            {
                marks.remove(&evicted);
                self.entries.remove(&evicted);
                self.missing_outcomes.marks.remove(&evicted);
                self.evicted_through[index] = evicted.sequence.max(self.evicted_through[index]);
            }
        }
    }

    /// Returns whether the disk may say more about `mark` than the memory. An entry without an outcome may be a late copy
    /// of an evicted one. `chain_index` is given if it is known.
    fn may_be_evicted(&self, mark: Mark, chain_index: Option<usize>) -> bool {
        let entry = self.entries.get(&mark);
        // No record has the sequence number 0, which the gateway requests for an unread log.
        if mark.sequence == Sequence(0) || entry.is_some() && !self.missing_outcomes.marks.contains(&mark) {
            return false;
        }
        match chain_index.or_else(|| Some(get_chain_index(entry?.to_record().get_actuator()))) {
            Some(index) => mark.sequence <= self.evicted_through[index],
            None => self.evicted_through.iter().any(|&sequence| mark.sequence <= sequence),
        }
    }

    /// A record that the scrub has not reached counts as missing.
    pub fn lacks_parents(&self) -> bool {
        !self.missing_parents.marks.is_empty() || !self.queries.unscrubbed_marks.is_empty()
    }

    /// Asks the gateway for the parents and the outcomes that the log lacks.
    pub fn poll_refill(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.has_been_polled, true) {
            self.file.undecodable_entries.iter().for_each(|_| context.record_note(Note::LogEntryUndecodable));
        }
        if std::mem::take(&mut self.has_new_parent) {
            let next_request_ns = &mut self.missing_parents.next_request_ns;
            *next_request_ns = Some(context.get_now_ns() + PAGE_INTERVAL_NS).min(*next_request_ns);
        }
        if let Some(request) = self.missing_parents.poll_request(PARENT_REQUEST_INTERVAL_NS, true, context) {
            self.request_parents(request, context);
        }
        if let Some(request) = self.missing_outcomes.poll_request(OUTCOME_REQUEST_INTERVAL_NS, false, context) {
            context.send_message([Process::GATEWAY], &Message::RecordRequest(request));
        }
        self.poll_scrub(context);
    }
}

impl Backlog {
    fn poll_request(&mut self, interval_ns: i64, with_ancestors: bool, context: &mut Context) -> Option<RecordRequest> {
        // What is missing for less than an interval is normally in flight.
        if self.marks.is_empty() {
            self.next_request_ns = Some(context.get_now_ns() + interval_ns);
        } else if context.poll_interval(&mut self.next_request_ns, interval_ns) {
            return RecordRequest::from_marks(&self.marks, &mut self.cursor, with_ancestors);
        }
        None
    }
}

/// Returns whether `entry`, which has the record of `command`, shows that this version can't execute any more.
fn is_verdict(entry: &ChainEntry, command: &SignedCommand) -> bool {
    let is_closed =
        |entry: &LogEntry| entry.receipt.is_some() && entry.command.body.incarnation == command.body.incarnation;
    entry.get_final_outcome().is_some() || entry.get_signed().is_some_and(is_closed)
}

/// Leaves out the timers, so that a model checker takes logs with equal entries for one state.
impl Hash for CommandLog {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.entries, &self.queries.confirmation, &self.queries.unconfirmed_marks).hash(hasher);
    }
}

#[cfg(test)]
mod tests;

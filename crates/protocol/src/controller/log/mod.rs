//! P2: a controller's copy of the actuators' chains, from which a lost journal is refilled.
//!
//! Each record names its parents, so the log knows what it lacks, on whatever disk it started, and asks the gateway for
//! that. Nothing is acknowledged.

mod file;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::hash::{Hash, Hasher};

use file::LogFile;
pub use file::decode_stored_entry;
use gerrow_law::driver::Mark;
use gerrow_record::{Digest, Note, Process, Sequence};

use crate::MILLISECOND_NS;
use crate::context::Context;
use crate::message::{ChainEntry, LogEntry, Message, RecordRequest, SignedCommand, get_chain_index, list_marks_below};
use crate::node::Outbox;

/// The log holds this many of the newest records of the surface's chain, and all of the other chains.
pub const MAX_SURFACE_RECORDS: usize = 12_288;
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
    entries: BTreeMap<Mark, Box<ChainEntry>>,
    /// The records of which the log holds no child.
    heads: BTreeSet<Mark>,
    pub head_sequences: [Sequence; 4],
    surface_marks: BTreeSet<Mark>,
    missing_parents: Backlog,
    missing_outcomes: Backlog,
    has_new_parent: bool,
    file: LogFile,
    has_been_polled: bool,
}

impl CommandLog {
    pub fn load_entries(stored_entries: &[Vec<u8>]) -> Self {
        let mut log = Self::default();
        log.file = LogFile::load_entries(stored_entries, |entry| _ = log.insert_entry(&entry));
        // Only the journal has the outcomes of commands from before the chains, so the log is incomplete without them.
        let old_marks = log.missing_outcomes.marks.iter().filter(|mark| mark.digest == Digest::GENESIS);
        log.missing_parents.marks.extend(old_marks);
        log
    }

    /// Returns the entry that shows that this version of the command can't execute any more.
    pub fn find_verdict(&self, command: &SignedCommand) -> Option<&ChainEntry> {
        let is_closed =
            |entry: &LogEntry| entry.receipt.is_some() && entry.command.body.incarnation == command.body.incarnation;
        let entry = self.entries.get(&command.body.compute_mark())?;
        (entry.get_final_outcome().is_some() || entry.get_signed().is_some_and(is_closed)).then_some(entry)
    }

    /// Stores `entry` and returns true, unless the log knows as much.
    pub fn append_entry(&mut self, entry: &ChainEntry, outbox: &mut Outbox) -> bool {
        let is_new = self.insert_entry(entry);
        outbox.actions.extend(is_new.then(|| self.file.write_entry(entry, &self.entries)));
        is_new
    }

    fn insert_entry(&mut self, entry: &ChainEntry) -> bool {
        let record = entry.to_record();
        let (mark, actuator) = (record.compute_mark(), record.get_actuator());
        let is_full = actuator == Process::SURFACES && self.surface_marks.len() == MAX_SURFACE_RECORDS;
        let was_missing = self.missing_parents.marks.remove(&mark);
        self.has_new_parent |= was_missing;
        match self.entries.get(&mark) {
            Some(known) if !entry.supersedes(known) => return false,
            Some(_) => {}
            None if is_full && Some(&mark) < self.surface_marks.first() => return false,
            None => {
                self.heads.extend((!was_missing).then_some(mark));
                self.surface_marks.extend((actuator == Process::SURFACES).then_some(mark));
                for parent in &record.parents {
                    self.heads.remove(parent);
                    self.missing_parents.marks.extend((!self.entries.contains_key(parent)).then_some(*parent));
                }
            }
        }
        self.entries.insert(mark, Box::new(entry.clone()));
        let head_sequence = &mut self.head_sequences[get_chain_index(actuator)];
        *head_sequence = mark.sequence.max(*head_sequence);
        self.missing_outcomes.marks.remove(&mark);
        if record.get_spec().is_some() && entry.get_final_outcome().is_none() {
            self.missing_outcomes.marks.insert(mark);
        }
        if self.surface_marks.len() > MAX_SURFACE_RECORDS
            && let Some(evicted) = self.surface_marks.pop_first()
        {
            self.entries.remove(&evicted);
            self.heads.remove(&evicted);
            self.missing_outcomes.marks.remove(&evicted);
        }
        true
    }

    pub fn lacks_parents(&self) -> bool {
        !self.missing_parents.marks.is_empty()
    }

    /// Answers a `message` of the gateway.
    pub fn answer_request(&self, message: Message, context: &mut Context) {
        let entries = match message {
            Message::HeadRequest { nonce, below } => {
                let heads = Message::Heads { nonce, marks: list_marks_below(&self.heads, below) };
                return context.send_message([Process::GATEWAY], &heads);
            }
            Message::RecordRequest(request) => {
                let find_entry = |mark| Ok::<_, Infallible>(self.entries.get(&mark).map(|entry| (**entry).clone()));
                let Ok(entries) = request.list_entries(find_entry);
                if entries.is_empty() {
                    return context.send_message([Process::GATEWAY], &Message::Records(Box::default()));
                }
                entries
            }
            Message::Inquiry { command, .. } => match self.find_verdict(&command) {
                verdict if command.is_probe() && verdict.and_then(ChainEntry::get_final_outcome).is_none() => {
                    return context.send_message([Process::GATEWAY], &Message::Denial(command));
                }
                verdict => Vec::from_iter(verdict.cloned()),
            },
            _ => return,
        };
        Message::iter_record_pages(&entries).for_each(|page| context.send_message([Process::GATEWAY], &page));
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
        for (backlog, interval_ns, with_ancestors) in [
            (&mut self.missing_parents, PARENT_REQUEST_INTERVAL_NS, true),
            (&mut self.missing_outcomes, OUTCOME_REQUEST_INTERVAL_NS, false),
        ] {
            // What is missing for less than an interval is normally in flight.
            if backlog.marks.is_empty() {
                backlog.next_request_ns = Some(context.get_now_ns() + interval_ns);
            } else if context.poll_interval(&mut backlog.next_request_ns, interval_ns)
                && let Some(request) = RecordRequest::from_marks(&backlog.marks, &mut backlog.cursor, with_ancestors)
            {
                context.send_message([Process::GATEWAY], &Message::RecordRequest(request));
            }
        }
    }
}

/// Leaves out the timers, so that a model checker takes logs with equal entries for one state.
impl Hash for CommandLog {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.entries.hash(hasher);
    }
}

#[cfg(test)]
mod tests;

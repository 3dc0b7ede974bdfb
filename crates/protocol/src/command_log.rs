//! The command log that both controllers and each discrete actuator keep on disk, and how another process copies it.
//!
//! A gap can be anywhere in a log, so a copy can't resume at a sequence number. Each boot numbers the changes of its log
//! instead, and a reader follows those numbers. A reader that meets another boot starts again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::ops::Bound::{Excluded, Unbounded};

use gerrow_record::{CommandId, Note, Process, Sequence};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::{LOG_PAGE_ENTRIES, LogCoverage, LogEntry, LogPage, LogPosition, LogRequest, Message};
use crate::node::{Action, Outbox};
use crate::v1::LogEntryV1;

/// A log holds every non-repeatable command, and this many of the newest commands of each setpoint.
const MAX_SETPOINT_ENTRIES: usize = 4096;
/// A discrete actuator holds this many of each, in memory only.
const MAX_CACHED_SETPOINT_ENTRIES: usize = 64;
/// A file is compacted once it has this many entries more than twice the live ones.
const COMPACTION_SLACK_ENTRIES: usize = 16_384;
/// How many entries a compaction encodes with each write. Encoding a long log at once would take several frames.
const COMPACTION_STEP_ENTRIES: usize = 64;

/// One entry of a process's file. The variant index is the format version: a new layout gets a new variant.
#[derive(Serialize, Deserialize)]
enum Stored {
    #[serde(skip_serializing)]
    CommandV1(LogEntryV1),
    /// Only in the file of `actuator:surfaces`, which holds no command log any more.
    ConfirmationV1,
    CommandV2 {
        entry: LogEntry,
        journal_through: Sequence,
    },
    /// The `journal_end` of a partial copy, or `None` once the copy is complete.
    CoverageV2(Option<Sequence>),
}

impl Stored {
    fn encode_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding to a vector can't fail")
    }
}

/// Decodes an entry of any version, with the log's `journal_through` at the time of its write.
pub fn decode_stored_entry(bytes: &[u8]) -> Option<(LogEntry, Sequence)> {
    match postcard::from_bytes(bytes).ok()? {
        Stored::CommandV1(entry) => Some((entry.into(), Sequence(0))),
        Stored::ConfirmationV1 | Stored::CoverageV2(_) => None,
        Stored::CommandV2 { entry, journal_through } => Some((entry, journal_through)),
    }
}

/// The replacement of the file, which has the changes up to `change_number`.
#[derive(Clone, Debug, Default)]
struct Compaction {
    change_number: u64,
    encoded_entries: Vec<Vec<u8>>,
}

#[derive(Clone, Debug, Default)]
pub struct CommandLog {
    /// Each entry with the number of its latest change.
    entries: BTreeMap<Sequence, (u64, Box<LogEntry>)>,
    changes: BTreeMap<u64, Sequence>,
    last_change_number: u64,
    sequences_by_id: BTreeSet<(CommandId, Sequence)>,
    setpoint_sequences: BTreeMap<usize, BTreeSet<Sequence>>,
    /// A controller only: the gateway has sent its journal's records up to this sequence number.
    pub journal_through: Sequence,
    coverage: LogCoverage,
    /// Stored entries that this build can't decode. They stay in the file, for a build that can.
    undecodable_entries: Vec<Vec<u8>>,
    /// When the process began to fill the log.
    started_ns: Option<i64>,
    compaction: Option<Compaction>,
    file_entry_count: usize,
    write_count: u64,
}

impl CommandLog {
    pub fn load_entries(stored_entries: &[Vec<u8>]) -> Self {
        let mut log = Self { file_entry_count: stored_entries.len(), ..Self::default() };
        for bytes in stored_entries {
            if let Some((entry, journal_through)) = decode_stored_entry(bytes) {
                log.journal_through = journal_through;
                log.insert_entry(entry);
            } else if let Ok(Stored::CoverageV2(journal_end)) = postcard::from_bytes(bytes) {
                log.coverage =
                    journal_end.map_or(LogCoverage::Unverified, |journal_end| LogCoverage::Partial { journal_end });
            } else {
                log.undecodable_entries.push(bytes.clone());
            }
        }
        if !log.undecodable_entries.is_empty() {
            log.journal_through = Sequence(0);
        }
        log
    }

    /// On its first call, notes the time and records each stored entry that could not be decoded.
    pub fn record_start(&mut self, context: &mut Context) {
        if self.started_ns.is_none() {
            self.started_ns = Some(context.get_now_ns());
            self.undecodable_entries.iter().for_each(|_| context.record_note(Note::LogEntryUndecodable));
        }
    }

    pub fn get_entry(&self, sequence: Sequence) -> Option<&LogEntry> {
        self.entries.get(&sequence).map(|(_, entry)| &**entry)
    }

    pub fn iter_entries_with_id(&self, id: &CommandId) -> impl Iterator<Item = &LogEntry> {
        let keys = self.sequences_by_id.range((id.clone(), Sequence(0))..=(id.clone(), Sequence(u64::MAX)));
        keys.filter_map(|&(_, sequence)| self.get_entry(sequence))
    }

    pub fn iter_entries(&self) -> impl DoubleEndedIterator<Item = &LogEntry> {
        self.entries.values().map(|(_, entry)| &**entry)
    }

    pub fn is_new(&self, entry: &LogEntry) -> bool {
        let sequence = entry.get_sequence();
        let retained =
            entry.command.body.spec.action.get_setpoint_index().and_then(|index| self.setpoint_sequences.get(&index));
        let is_evicted = retained
            .is_some_and(|retained| retained.len() == MAX_SETPOINT_ENTRIES && Some(&sequence) < retained.first());
        self.get_entry(sequence).map_or(!is_evicted, |known| entry.supersedes(known))
    }

    /// Stores `entry`, and returns the write count at which it is durable.
    pub fn append_entry(&mut self, entry: LogEntry, outbox: &mut Outbox) -> u64 {
        let encoded = self.encode_entry(&entry);
        self.insert_entry(entry);
        self.write_bytes(encoded, outbox)
    }

    pub fn get_coverage(&self) -> LogCoverage {
        self.coverage
    }

    pub fn raise_coverage(&mut self, coverage: LogCoverage, outbox: &mut Outbox) {
        let stored_end = self.coverage.get_journal_end();
        self.coverage = self.coverage.max(coverage);
        if self.coverage.get_journal_end() != stored_end {
            self.write_bytes(self.encode_coverage(), outbox);
        }
    }

    fn encode_coverage(&self) -> Vec<u8> {
        Stored::CoverageV2(self.coverage.get_journal_end()).encode_bytes()
    }

    fn write_bytes(&mut self, encoded: Vec<u8>, outbox: &mut Outbox) -> u64 {
        self.file_entry_count += 1;
        outbox.actions.push(self.advance_compaction().map_or(Action::Append(encoded), Action::Rewrite));
        self.write_count += 1;
        self.write_count
    }

    /// Returns the write count at which the logged `entry` is durable. An earlier boot may have left it unsynced.
    pub fn sync_entry(&mut self, entry: LogEntry, outbox: &mut Outbox) -> u64 {
        if self.write_count == 0 {
            self.append_entry(entry, outbox);
        }
        outbox.actions.push(Action::Sync);
        self.write_count
    }

    /// Holds a setpoint's `entry` without a write, which would delay the fsync of a non-repeatable command.
    pub fn cache_setpoint(&mut self, entry: LogEntry) {
        let Some(index) = entry.command.body.spec.action.get_setpoint_index() else { return };
        self.insert_entry(entry);
        if let Some(&evicted) = self.setpoint_sequences[&index].iter().nth_back(MAX_CACHED_SETPOINT_ENTRIES) {
            self.remove_entry(evicted);
        }
    }

    fn encode_entry(&self, entry: &LogEntry) -> Vec<u8> {
        Stored::CommandV2 { entry: entry.clone(), journal_through: self.journal_through }.encode_bytes()
    }

    fn insert_entry(&mut self, entry: LogEntry) {
        let (sequence, spec) = (entry.get_sequence(), &entry.command.body.spec);
        self.remove_entry(sequence);
        self.last_change_number += 1;
        self.changes.insert(self.last_change_number, sequence);
        self.sequences_by_id.insert((spec.id.clone(), sequence));
        let evicted = spec.action.get_setpoint_index().and_then(|index| {
            let retained = self.setpoint_sequences.entry(index).or_default();
            retained.insert(sequence);
            retained.first().copied().filter(|_| retained.len() > MAX_SETPOINT_ENTRIES)
        });
        self.entries.insert(sequence, (self.last_change_number, Box::new(entry)));
        if let Some(evicted) = evicted {
            self.remove_entry(evicted);
        }
    }

    fn remove_entry(&mut self, sequence: Sequence) {
        let Some((change_number, entry)) = self.entries.remove(&sequence) else { return };
        self.changes.remove(&change_number);
        self.sequences_by_id.remove(&(entry.command.body.spec.id, sequence));
        self.setpoint_sequences.values_mut().for_each(|retained| _ = retained.remove(&sequence));
    }

    /// Returns the entries of the compacted file, once they include the latest change.
    fn advance_compaction(&mut self) -> Option<Vec<Vec<u8>>> {
        let is_due =
            self.file_entry_count > 2 * self.entries.len() + self.undecodable_entries.len() + COMPACTION_SLACK_ENTRIES;
        let mut compaction = self.compaction.take().or_else(|| is_due.then(Compaction::default))?;
        for (&number, sequence) in self.changes.range(compaction.change_number + 1..).take(COMPACTION_STEP_ENTRIES) {
            compaction.change_number = number;
            compaction.encoded_entries.push(self.encode_entry(&self.entries[sequence].1));
        }
        if compaction.change_number < self.changes.last_key_value().map_or(0, |(&number, _)| number) {
            self.compaction = Some(compaction);
            return None;
        }
        compaction.encoded_entries.extend_from_slice(&self.undecodable_entries);
        compaction.encoded_entries.extend(self.coverage.get_journal_end().map(|_| self.encode_coverage()));
        self.file_entry_count = compaction.encoded_entries.len();
        Some(compaction.encoded_entries)
    }

    /// Answers a request with consecutive pages.
    pub fn send_pages(&self, receiver: Process, request: LogRequest, context: &mut Context) {
        let boot = context.endpoint.boot;
        // A computer could use `above` to make this process search its whole log.
        let above = request.above.filter(|_| receiver == Process::GATEWAY);
        let start = match above {
            _ if request.after.boot == boot => request.after.change_number,
            None => 0,
            Some(above) => {
                let newer = self.entries.range((Excluded(above), Unbounded));
                newer.map(|(_, (number, _))| number - 1).min().unwrap_or(self.last_change_number)
            }
        };
        let changes = self.changes.range((Excluded(start), Unbounded));
        let mut remaining = changes.filter(|&(_, &sequence)| Some(sequence) > above).peekable();
        let mut after = request.after;
        let uptime_ns = self.started_ns.map_or(0, |started_ns| context.get_now_ns() - started_ns);
        for _ in 0..get_burst_page_count(receiver) {
            if !context.admit_costly_operation(receiver) {
                break;
            }
            let entries = remaining
                .by_ref()
                .take(LOG_PAGE_ENTRIES)
                .filter_map(|(_, &sequence)| self.get_entry(sequence).cloned())
                .collect();
            let next_number = remaining.peek().map(|&(&number, _)| number);
            let end =
                LogPosition { boot, change_number: next_number.map_or(self.last_change_number, |number| number - 1) };
            let is_last = next_number.is_none();
            let page = LogPage {
                nonce: request.nonce,
                after,
                end,
                entries: Box::new(entries),
                is_last,
                uptime_ns,
                coverage: self.coverage,
            };
            context.send_message([receiver], &Message::LogPage(page));
            after = end;
            if is_last {
                break;
            }
        }
    }
}

/// Leaves out the order of the changes, so that a model checker takes logs with equal entries for one state.
impl Hash for CommandLog {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter_entries().for_each(|entry| entry.hash(hasher));
        (self.write_count, self.coverage).hash(hasher);
    }
}

/// Returns how many pages answer one request. The gateway's link may be slow. A controller checks each entry's
/// signature, which takes 1.5 ms for 8 pages.
fn get_burst_page_count(reader: Process) -> usize {
    if reader == Process::GATEWAY { 16 } else { 8 }
}

/// How far a copy of another process's log has come.
#[derive(Clone, Debug, Hash)]
pub struct LogCursor {
    request: LogRequest,
    burst_page_count: usize,
    /// How many more pages may answer the latest request.
    expected_page_count: usize,
    /// Pages that may have overtaken the next one.
    received_pages: Vec<LogPage>,
    /// The coverage of the log, if the latest page was its last.
    end_coverage: Option<LogCoverage>,
}

impl LogCursor {
    pub fn new(reader: Process, nonce: u64, above: Option<Sequence>) -> Self {
        Self {
            request: LogRequest { nonce, after: LogPosition::default(), above },
            burst_page_count: get_burst_page_count(reader),
            expected_page_count: 0,
            received_pages: Vec::new(),
            end_coverage: None,
        }
    }

    /// Returns whether the latest page was the log's last.
    pub fn is_at_end(&self) -> bool {
        self.end_coverage.is_some()
    }

    /// Returns the coverage that the entries read so far are known to have.
    pub fn get_coverage(&self) -> LogCoverage {
        self.end_coverage.unwrap_or_default()
    }

    pub fn is_burst_over(&self) -> bool {
        self.expected_page_count == 0
    }

    /// Ignores the answers to all earlier requests, so that the next end of the log is one from after this call.
    pub fn invalidate_requests(&mut self) {
        (self.request.nonce, self.end_coverage) = (self.request.nonce.wrapping_add(1), None);
        self.received_pages.clear();
    }

    pub fn create_request(&mut self) -> Message {
        self.expected_page_count = self.burst_page_count;
        Message::LogRequest(self.request)
    }

    /// Moves past each consecutive page for all of whose entries `accept_entry` returns true. Returns whether any had
    /// an entry.
    pub fn handle_page(&mut self, page: LogPage, mut accept_entry: impl FnMut(LogEntry) -> bool) -> bool {
        if page.nonce == self.request.nonce {
            self.received_pages.truncate(self.burst_page_count);
            self.received_pages.insert(0, page);
        }
        let mut has_entries = false;
        while !self.is_burst_over()
            && let Some(index) = self.received_pages.iter().position(|page| page.after == self.request.after)
        {
            let page = self.received_pages.remove(index);
            let is_empty = page.entries.is_empty();
            if !(*page.entries).into_iter().all(&mut accept_entry) {
                self.expected_page_count = 0;
                break;
            }
            has_entries |= !is_empty;
            (self.request.after, self.end_coverage) = (page.end, page.is_last.then_some(page.coverage));
            self.expected_page_count -= 1;
        }
        has_entries
    }
}

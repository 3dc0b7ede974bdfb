//! The command log that both controllers and each actuator keep on disk, and how another process copies it.

use std::collections::BTreeMap;
use std::ops::Bound;

use gerrow_record::{CommandId, Process, Sequence};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::{LOG_PAGE_ENTRIES, LogEntry, LogPage, LogRequest, Message};
use crate::node::{Action, Outbox};

/// A log holds this many of its newest commands.
pub const MAX_LOG_ENTRIES: usize = 4096;

/// One entry of a process's file. The variant index is the format version: a new layout gets a new variant.
#[derive(Serialize, Deserialize)]
enum Stored {
    CommandV1(LogEntry),
}

impl Stored {
    fn encode_entry(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("encoding to a vector can't fail")
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct CommandLog {
    entries: BTreeMap<Sequence, LogEntry>,
    file_entry_count: usize,
    write_count: u64,
}

impl CommandLog {
    pub fn load_entries(stored_entries: &[Vec<u8>]) -> Self {
        let mut log = Self { file_entry_count: stored_entries.len(), ..Self::default() };
        for stored in stored_entries.iter().filter_map(|bytes| postcard::from_bytes(bytes).ok()) {
            match stored {
                Stored::CommandV1(entry) => log.insert_entry(entry),
            }
        }
        log
    }

    pub fn get_entry(&self, sequence: Sequence) -> Option<&LogEntry> {
        self.entries.get(&sequence)
    }

    pub fn iter_entries_with_id(&self, id: &CommandId) -> impl Iterator<Item = &LogEntry> {
        self.iter_entries().filter(move |entry| entry.command.body.order.id == *id)
    }

    pub fn iter_entries(&self) -> impl DoubleEndedIterator<Item = &LogEntry> {
        self.entries.values()
    }

    /// Returns whether an entry for `sequence` may have been evicted.
    pub fn is_evicted(&self, sequence: Sequence) -> bool {
        self.entries.len() == MAX_LOG_ENTRIES && self.entries.keys().next().is_some_and(|&first| sequence < first)
    }

    pub fn is_new(&self, entry: &LogEntry) -> bool {
        let sequence = entry.get_sequence();
        self.get_entry(sequence).map_or(!self.is_evicted(sequence), |known| entry.supersedes(known))
    }

    /// Stores `entry`, and returns the write count at which it is durable.
    pub fn append_entry(&mut self, entry: LogEntry, outbox: &mut Outbox) -> u64 {
        self.insert_entry(entry.clone());
        self.write_entry(&Stored::CommandV1(entry), outbox)
    }

    fn insert_entry(&mut self, entry: LogEntry) {
        self.entries.insert(entry.get_sequence(), entry);
        if self.entries.len() > MAX_LOG_ENTRIES {
            self.entries.pop_first();
        }
    }

    fn write_entry(&mut self, stored: &Stored, outbox: &mut Outbox) -> u64 {
        self.file_entry_count += 1;
        if self.file_entry_count <= 4 * MAX_LOG_ENTRIES {
            outbox.actions.push(Action::Append(stored.encode_entry()));
        } else {
            let commands = self.entries.values().cloned().map(Stored::CommandV1);
            let encoded: Vec<_> = commands.map(|stored| stored.encode_entry()).collect();
            self.file_entry_count = encoded.len();
            outbox.actions.push(Action::Rewrite(encoded));
        }
        self.write_count += 1;
        self.write_count
    }

    /// Answers a request with consecutive pages. The gateway gets many at once, since its link may be slow.
    pub fn send_pages(&self, receiver: Process, request: LogRequest, context: &mut Context) {
        if !context.admit_costly_operation(receiver) {
            return;
        }
        let mut after = request.after;
        let mut remaining = self.entries.range((Bound::Excluded(after), Bound::Unbounded)).peekable();
        for _ in 0..if receiver == Process::GATEWAY { PAGES_PER_GATEWAY_REQUEST } else { 1 } {
            let entries = remaining.by_ref().take(LOG_PAGE_ENTRIES).map(|(_, entry)| entry.clone()).collect();
            let is_last = remaining.peek().is_none();
            let page = LogPage { nonce: request.nonce, after, entries: Box::new(entries), is_last };
            after = page.entries.last().map_or(after, LogEntry::get_sequence);
            context.send_message([receiver], &Message::LogPage(page));
            if is_last {
                break;
            }
        }
    }
}

pub const PAGES_PER_GATEWAY_REQUEST: u32 = 16;

/// How far a copy of another process's log has come.
#[derive(Clone, Debug, Hash)]
pub struct LogCursor {
    pub request: LogRequest,
    pub is_complete: bool,
    pub next_request_ns: i64,
}

impl LogCursor {
    pub fn new(request: LogRequest) -> Self {
        Self { request, is_complete: false, next_request_ns: i64::MIN }
    }

    /// Moves past `page` and returns true, if it is the next page.
    pub fn accept_page(&mut self, page: &LogPage) -> bool {
        let end = page.entries.last().map_or(page.after, LogEntry::get_sequence);
        let is_next = !self.is_complete && (page.nonce, page.after) == (self.request.nonce, self.request.after);
        let is_accepted = is_next && (end > page.after || page.is_last);
        if is_accepted {
            (self.request.after, self.is_complete) = (end, page.is_last);
        }
        is_accepted
    }
}

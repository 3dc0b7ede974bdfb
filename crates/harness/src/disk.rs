//! One process's disk, as the list of all writes to it. A crash, a stale copy and an empty disk are prefixes of it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::rc::Rc;

use gerrow_law::driver::Mark;
use gerrow_protocol::decode_stored_entry;
use gerrow_protocol::message::{ChainEntry, RecordRequest};
use gerrow_protocol::node::LogReply;
use gerrow_uplink::ChainWrite;

#[derive(Hash)]
pub(super) enum Write {
    Append(Vec<u8>),
    Rewrite(Vec<Vec<u8>>),
    /// One transaction.
    Journal(Vec<ChainWrite>),
}

impl Write {
    fn get_entries(&self) -> &[Vec<u8>] {
        match self {
            Self::Append(entry) => std::slice::from_ref(entry),
            Self::Rewrite(entries) => entries,
            Self::Journal(_) => &[],
        }
    }
}

/// An fsync of the writes with indexes in `writes`.
#[derive(Clone, Hash)]
pub(super) struct Fsync {
    pub writes: Range<usize>,
    pub start_ns: i64,
    pub end_ns: i64,
}

/// The best entry of each record in the first `write_count` writes of a controller.
#[derive(Clone, Default)]
struct LogIndex {
    write_count: usize,
    entries: BTreeMap<Mark, ChainEntry>,
}

/// It follows from the writes.
impl Hash for LogIndex {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[derive(Clone, Default, Hash)]
pub struct Disk {
    writes: Vec<Rc<Write>>,
    durable_count: usize,
    /// How often it has lost a durable write, or the proof that it has lost none.
    pub loss_count: u64,
    fsync: Option<Fsync>,
    log_index: Rc<LogIndex>,
    /// Each with the number of writes that must be durable before the process gets it.
    log_replies: Vec<(usize, LogReply)>,
}

impl Disk {
    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    /// Returns how many writes a power loss at `now_ns` can't take away.
    pub fn count_durable_writes(&self, now_ns: i64) -> usize {
        self.fsync.as_ref().filter(|fsync| fsync.end_ns <= now_ns).map_or(self.durable_count, |fsync| fsync.writes.end)
    }

    pub fn get_fsync_end_ns(&self) -> Option<i64> {
        self.fsync.as_ref().map(|fsync| fsync.end_ns)
    }

    pub fn delay_fsync(&mut self, delay_ns: i64) {
        self.fsync.iter_mut().for_each(|fsync| fsync.end_ns += delay_ns);
    }

    /// Leaves only the first `write_count` writes to the next boot.
    pub fn keep_prefix(&mut self, write_count: usize) {
        self.loss_count += u64::from(write_count < self.durable_count);
        self.writes.truncate(write_count);
        (self.durable_count, self.fsync) = (self.writes.len(), None);
        (self.log_index, self.log_replies) = Default::default();
    }

    /// Replaces the file of an onboard process that is not running.
    pub fn replace_entries(&mut self, entries: Vec<Vec<u8>>) {
        self.replace_writes(entries.into_iter().map(Write::Append));
    }

    /// Replaces the journal of a gateway that is not running.
    pub fn replace_journal(&mut self, writes: Vec<ChainWrite>) {
        self.replace_writes(writes.into_iter().map(|write| Write::Journal(vec![write])));
    }

    fn replace_writes(&mut self, writes: impl Iterator<Item = Write>) {
        (self.writes, self.loss_count) = (writes.map(Rc::new).collect(), self.loss_count + 1);
        self.keep_prefix(self.writes.len());
    }

    /// Returns the entries of an onboard process's file.
    pub fn read_entries(&self) -> Vec<Vec<u8>> {
        let first_index = self.writes.iter().rposition(|write| matches!(**write, Write::Rewrite(_))).unwrap_or(0);
        self.writes[first_index..].iter().flat_map(|write| write.get_entries()).cloned().collect()
    }

    /// Returns the entries of a controller's file and of its earlier segments.
    pub fn iter_log_entries(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.writes.iter().flat_map(|write| write.get_entries())
    }

    pub(super) fn read_log(&mut self, id: u64, request: &RecordRequest) {
        let index = Rc::make_mut(&mut self.log_index);
        let new_writes = &self.writes[std::mem::replace(&mut index.write_count, self.writes.len())..];
        for entry in
            new_writes.iter().flat_map(|write| write.get_entries()).filter_map(|bytes| decode_stored_entry(bytes))
        {
            let mark = entry.to_record().compute_mark();
            if index.entries.get(&mark).is_none_or(|known| entry.supersedes(known)) {
                index.entries.insert(mark, entry);
            }
        }
        let Ok(entries) = request.list_entries(|mark| Ok::<_, Infallible>(index.entries.get(&mark).cloned()));
        self.log_replies.push((0, LogReply { id, entries }));
    }

    pub(super) fn sync_log(&mut self, id: u64) {
        self.log_replies.push((self.writes.len(), LogReply { id, entries: Vec::new() }));
    }

    pub(super) fn has_log_reply(&self) -> bool {
        self.log_replies.iter().any(|&(write_count, _)| write_count <= self.durable_count)
    }

    pub(super) fn take_log_replies(&mut self) -> impl Iterator<Item = LogReply> {
        let durable_count = self.durable_count;
        self.log_replies.extract_if(.., move |(write_count, _)| *write_count <= durable_count).map(|(_, reply)| reply)
    }

    /// Returns the journal's writes among those with these `indexes`.
    pub fn iter_journal_writes(&self, indexes: Range<usize>) -> impl Iterator<Item = &ChainWrite> {
        self.writes[indexes].iter().flat_map(|write| match &**write {
            Write::Journal(writes) => &writes[..],
            _ => &[],
        })
    }

    pub(super) fn push_write(&mut self, write: Write) {
        self.writes.push(Rc::new(write));
    }

    fn has_unsynced_writes(&self) -> bool {
        self.durable_count < self.writes.len()
    }

    /// Starts one fsync for all waiting writes, unless one is in progress.
    pub(super) fn start_fsync(&mut self, now_ns: i64, draw_duration_ns: impl FnOnce() -> i64) {
        if self.fsync.is_none() && self.has_unsynced_writes() {
            let writes = self.durable_count..self.writes.len();
            self.fsync = Some(Fsync { writes, start_ns: now_ns, end_ns: now_ns + draw_duration_ns() });
        }
    }

    /// Returns the fsync that has ended by `now_ns`, if any.
    pub(super) fn finish_fsync(&mut self, now_ns: i64) -> Option<Fsync> {
        let fsync = self.fsync.take_if(|fsync| fsync.end_ns <= now_ns)?;
        self.durable_count = fsync.writes.end;
        Some(fsync)
    }
}

//! The Raft log in memory. The journal holds the same entries on disk, and reads them only at a start.

use std::collections::VecDeque;

use raft::eraftpb::{ConfState, Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::{LogPosition, StoredLog};

pub struct MemoryLog {
    initial_state: RaftState,
    /// The last entry that has been compacted.
    base: LogPosition,
    entries: VecDeque<Entry>,
    byte_count: usize,
}

fn count_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

impl MemoryLog {
    pub fn new(stored: StoredLog, replica_count: usize) -> Self {
        let hard_state = HardState { term: stored.term, commit: stored.applied.index, ..HardState::default() };
        let initial_state = RaftState::new(hard_state, ConfState::from((1..=replica_count as u64, [])));
        let mut log = Self { initial_state, base: stored.base, entries: VecDeque::new(), byte_count: 0 };
        log.append_entries(&stored.entries);
        log
    }

    /// Replaces everything from the index of the first of `entries` on.
    pub fn append_entries(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let replaced = self.entries.drain(self.get_offset(first.index)..);
        self.byte_count -= replaced.map(|entry| count_bytes(&entry)).sum::<usize>();
        self.byte_count += entries.iter().map(count_bytes).sum::<usize>();
        self.entries.extend(entries.iter().cloned());
    }

    /// Drops the oldest entries up to `applied_index` until `max_bytes` remain, and returns the base.
    pub fn compact_entries(&mut self, applied_index: u64, max_bytes: usize) -> LogPosition {
        while self.byte_count > max_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= applied_index)
        {
            self.byte_count -= count_bytes(&entry);
            self.base = LogPosition::from(&entry);
        }
        self.base
    }

    pub fn has_position(&self, position: LogPosition) -> bool {
        self.term(position.index) == Ok(position.term)
    }

    fn get_offset(&self, index: u64) -> usize {
        (index - self.base.index - 1) as usize
    }
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut byte_count) = (max_size.into().unwrap_or(u64::MAX), 0);
        let is_within_limit = |entry: &&Entry| {
            byte_count += count_bytes(entry) as u64;
            entry.index == low || byte_count <= max_bytes
        };
        Ok(self
            .entries
            .range(self.get_offset(low)..self.get_offset(high))
            .take_while(is_within_limit)
            .cloned()
            .collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.term),
            Some(_) => Ok(self.entries.get(self.get_offset(index)).ok_or(StorageError::Unavailable)?.term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    /// The library would put the whole journal in one message. A follower downloads it as a stream instead.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

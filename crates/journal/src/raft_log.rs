//! The Raft log and the replica's state on disk. They share the journal's file, so they are as stale as it is.

use anyhow::{Result, ensure};
use raft::eraftpb::Entry as LogEntry;
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};

use super::checksum::{Damage, encode_row};
use super::identity::find_identity;
use super::replication::get_epoch;
use super::{JournalWriter, query_rows};

/// A log is more advanced than another if its last position is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

impl From<&LogEntry> for LogPosition {
    fn from(entry: &LogEntry) -> Self {
        Self { term: entry.term, index: entry.index }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReplicaState {
    pub term: u64,
    /// The position before the first stored entry.
    pub base: LogPosition,
    pub applied: LogPosition,
    pub last_event_id: u64,
}

#[derive(Clone, Default)]
pub struct StoredLog {
    pub term: u64,
    pub base: LogPosition,
    pub applied: LogPosition,
    pub entries: Vec<LogEntry>,
    /// See [`JournalWriter::is_witnessed`].
    pub is_witnessed: bool,
}

/// What one step of Raft changes on disk.
#[derive(Default)]
pub struct LogWrite {
    pub number: u64,
    pub term: u64,
    pub base: LogPosition,
    /// They replace everything from the index of the first on.
    pub entries: Vec<LogEntry>,
    /// The entries to apply.
    pub committed: Vec<LogEntry>,
    /// Whether the replica has caught up since its start.
    pub is_member: bool,
}

pub fn read_state(connection: &Connection) -> Result<ReplicaState> {
    let state = query_rows(connection, "SELECT entry FROM replica_state WHERE number = 1", [])?.pop();
    Ok(state.ok_or_else(|| Damage("the replica's state is missing".into()))?)
}

pub fn store_state(connection: &Connection, state: &ReplicaState) -> Result<()> {
    connection.prepare_cached("REPLACE INTO replica_state VALUES (1, ?)")?.execute([encode_row(state)?])?;
    Ok(())
}

pub fn read_last_position(connection: &Connection) -> Result<LogPosition> {
    // A row starts with its position.
    let last = query_rows(connection, "SELECT entry FROM raft_log ORDER BY number DESC LIMIT 1", [])?.pop();
    last.map_or_else(|| Ok(read_state(connection)?.base), Ok)
}

pub fn read_log(connection: &Connection) -> Result<StoredLog> {
    let ReplicaState { term, base, applied, .. } = read_state(connection)?;
    let sql = "SELECT entry FROM raft_log WHERE number > ?1 AND number <= ?1 + (SELECT count(*) FROM raft_log)";
    let rows: Vec<(LogPosition, Vec<u8>)> = query_rows(connection, sql, [base.index as i64])?;
    let row_count: i64 = connection.query_one("SELECT count(*) FROM raft_log", [], |row| row.get(0))?;
    let expected_indexes = base.index + 1..=applied.index.max(base.index + row_count as u64);
    ensure!(rows.iter().map(|(position, _)| position.index).eq(expected_indexes), Damage("its log has a gap".into()));
    let convert_row = |(LogPosition { term, index }, data): (_, Vec<u8>)| LogEntry {
        term,
        index,
        data: data.into(),
        ..LogEntry::default()
    };
    Ok(StoredLog { term, base, applied, entries: rows.into_iter().map(convert_row).collect(), is_witnessed: false })
}

impl JournalWriter {
    pub fn read_log(&self) -> Result<StoredLog> {
        Ok(StoredLog { is_witnessed: self.is_witnessed(), ..read_log(&self.connection)? })
    }

    /// Returns whether the journal is proven to hold every entry that this replica has acknowledged in its lineage.
    pub fn is_witnessed(&self) -> bool {
        self.witness.is_valid
    }

    pub fn get_applied_index(&self) -> u64 {
        self.state.applied.index
    }

    /// Makes the entries and the term of `writes` durable, with one fsync.
    pub fn append_entries(&mut self, writes: &[LogWrite]) -> Result<()> {
        let is_needed = writes.iter().any(|write| !write.entries.is_empty() || write.term != self.state.term);
        let Some(last) = writes.last().filter(|_| is_needed) else { return Ok(()) };
        let mut epoch = get_epoch(read_last_position(&self.connection)?.term);
        for entry_epoch in writes.iter().flat_map(|write| &write.entries).map(|entry| get_epoch(entry.term)) {
            // P2: an epoch that ended before it had an identity may have lost commits, without ending their lineage.
            if entry_epoch > epoch && find_identity(&self.connection)?.and_then(|stored| stored.epoch) != Some(epoch) {
                self.witness.revoke_proof();
            }
            epoch = entry_epoch;
        }
        self.run_transaction(true, |connection, state| {
            for entry in writes.iter().flat_map(|write| &write.entries) {
                let (number, row) = (
                    entry.index as i64,
                    encode_row(&(LogPosition::from(entry), serde_bytes::Bytes::new(&entry.data)))?,
                );
                connection.prepare_cached("DELETE FROM raft_log WHERE number >= ?")?.execute([number])?;
                connection.prepare_cached("INSERT INTO raft_log VALUES (?, ?)")?.execute(params![number, row])?;
            }
            connection.prepare_cached("DELETE FROM raft_log WHERE number <= ?")?.execute([last.base.index as i64])?;
            (state.term, state.base) = (last.term, last.base);
            store_state(connection, state)
        })?;
        self.witness.observe_commit(&self.connection, last.is_member.then_some(last.term));
        Ok(())
    }
}

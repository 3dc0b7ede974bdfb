//! The whole journal as a stream of rows, for a replica that the Raft log can't bring up to date.

use anyhow::Result;
use rusqlite::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chains::{ChainRow, insert_record};
use super::checksum::decode_row;
use super::events::insert_event;
use super::owner::{find_fleet_id, store_fleet_id};
use super::raft_log::{ReplicaState, read_state, store_state};
use super::schema::{INDEXES, TABLE_NAMES, TABLES};
use super::transaction::store_entry;
use super::values::insert_value;
use super::{Entry, JournalReader, JournalWriter, LogPosition, StoredValue};
use crate::api::AircraftEvent;

pub const CHUNK_ROW_COUNT: usize = 2048;

/// The contents of a journal, in memory.
#[derive(Default)]
pub struct Rows {
    pub entries: Vec<Entry>,
    pub chain_rows: Vec<ChainRow>,
    pub values: Vec<StoredValue>,
    pub events: Vec<AircraftEvent>,
}

#[derive(Serialize, Deserialize)]
pub enum SnapshotChunk {
    /// In the order of acceptance.
    Commands(Vec<Entry>),
    ChainRecords(Vec<ChainRow>),
    Values(Vec<StoredValue>),
    Events(Vec<AircraftEvent>),
    End {
        applied: LogPosition,
        last_event_id: u64,
    },
}

/// Replaces everything in `connection`, inside the caller's transaction, and returns the number of rows.
pub fn load_chunks(
    connection: &Connection,
    state: &mut ReplicaState,
    mut read_chunk: impl FnMut() -> Result<SnapshotChunk>,
) -> Result<u64> {
    // A new file has no tables yet.
    let fleet_id = find_fleet_id(connection).ok().flatten();
    TABLE_NAMES.iter().try_for_each(|name| connection.execute_batch(&format!("DROP TABLE IF EXISTS {name}")))?;
    connection.execute_batch(TABLES)?;
    let earlier_change_count = connection.total_changes();
    loop {
        match read_chunk()? {
            SnapshotChunk::Commands(entries) => {
                entries.iter().try_for_each(|entry| store_entry(connection, entry, false))?
            }
            SnapshotChunk::ChainRecords(rows) => rows.iter().try_for_each(|row| insert_record(connection, row))?,
            SnapshotChunk::Values(values) => values.iter().try_for_each(|value| insert_value(connection, value))?,
            SnapshotChunk::Events(events) => events.iter().try_for_each(|event| insert_event(connection, event))?,
            SnapshotChunk::End { applied, last_event_id } => {
                let row_count = connection.total_changes() - earlier_change_count;
                // Sorting each index once is faster than inserting into it in random order.
                connection.execute_batch(INDEXES)?;
                *state = ReplicaState { term: state.term.max(applied.term), base: applied, applied, last_event_id };
                store_state(connection, state)?;
                fleet_id.map(|id| store_fleet_id(connection, id)).transpose()?;
                return Ok(row_count);
            }
        }
    }
}

impl JournalReader {
    /// Passes one consistent state to `send_chunk`, until that returns false.
    pub fn export_snapshot(&self, mut send_chunk: impl FnMut(SnapshotChunk) -> bool) -> Result<()> {
        let transaction = self.begin_read()?.connection;
        let ReplicaState { applied, last_event_id, .. } = read_state(&transaction)?;
        if export_table(&transaction, "commands", |rows| send_chunk(SnapshotChunk::Commands(rows)))?
            && export_table(&transaction, "chain_records", |rows| send_chunk(SnapshotChunk::ChainRecords(rows)))?
            && export_table(&transaction, "stored_values", |rows| send_chunk(SnapshotChunk::Values(rows)))?
            && export_table(&transaction, "events", |rows| send_chunk(SnapshotChunk::Events(rows)))?
        {
            send_chunk(SnapshotChunk::End { applied, last_event_id });
        }
        Ok(())
    }
}

/// Returns whether `send_rows` took every row.
fn export_table<T: DeserializeOwned>(
    connection: &Connection,
    table: &str,
    mut send_rows: impl FnMut(Vec<T>) -> bool,
) -> Result<bool> {
    let mut statement = connection.prepare(&format!("SELECT entry FROM {table} ORDER BY number"))?;
    let mut rows = statement.query_and_then([], decode_row)?.peekable();
    while rows.peek().is_some() {
        if !send_rows(rows.by_ref().take(CHUNK_ROW_COUNT).collect::<Result<_>>()?) {
            return Ok(false);
        }
    }
    Ok(true)
}

impl JournalWriter {
    /// Replaces the journal in one transaction, and returns the number of rows.
    pub fn import_snapshot(&mut self, read_chunk: impl FnMut() -> Result<SnapshotChunk>) -> Result<u64> {
        self.run_transaction(true, |connection, state| load_chunks(connection, state, read_chunk))
    }
}

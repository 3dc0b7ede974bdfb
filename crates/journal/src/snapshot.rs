//! The whole journal as a stream of files and rows, for a replica that the Raft log can't bring up to date.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use gerrow_api::AircraftEvent;
use rusqlite::Connection;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chains::{ChainRow, insert_record};
use super::checksum::decode_row;
use super::events::insert_event;
use super::owner::{find_fleet_id, store_fleet_id};
use super::raft_log::{ReplicaState, read_state, store_state};
use super::schema::{INDEXES, TABLE_NAMES, TABLES};
use super::segments::{
    FileChunk, FileName, FileReceiver, SegmentInfo, append_segment, find_directory, list_segments, send_files,
};
use super::transaction::store_entry;
use super::values::insert_value;
use super::{Entry, JournalReader, JournalWriter, LogPosition, StoredValue};

pub const CHUNK_ROW_COUNT: usize = 2048;

#[derive(Serialize, Deserialize)]
pub enum SnapshotChunk {
    /// In the order of acceptance.
    Commands(Vec<Entry>),
    ChainRecords(Vec<ChainRow>),
    Values(Vec<StoredValue>),
    Events(Vec<AircraftEvent>),
    File(FileChunk),
    /// It follows those of their files that the receiver lacks.
    Segments(Vec<SegmentInfo>),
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
    let mut file_receiver = None;
    loop {
        match read_chunk()? {
            SnapshotChunk::Commands(entries) => {
                entries.iter().try_for_each(|entry| store_entry(connection, entry, false))?
            }
            SnapshotChunk::ChainRecords(rows) => rows.iter().try_for_each(|row| insert_record(connection, row))?,
            SnapshotChunk::Values(values) => values.iter().try_for_each(|value| insert_value(connection, value))?,
            SnapshotChunk::Events(events) => events.iter().try_for_each(|event| insert_event(connection, event))?,
            SnapshotChunk::File(chunk) => {
                file_receiver.get_or_insert(FileReceiver::new(find_directory(connection)?)).handle_chunk(chunk)?
            }
            SnapshotChunk::Segments(segments) => {
                segments.iter().try_for_each(|segment| append_segment(connection, segment))?
            }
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
    /// Passes one consistent state to `send_chunk`, until that returns false. It leaves out the files of the segments.
    pub fn export_snapshot(&self, mut send_chunk: impl FnMut(SnapshotChunk) -> bool) -> Result<()> {
        let transaction = self.begin_read()?.connection;
        let (ReplicaState { applied, last_event_id, .. }, segments) =
            (read_state(&transaction)?, list_segments(&transaction)?);
        let is_complete = export_table(&transaction, "commands", |rows| send_chunk(SnapshotChunk::Commands(rows)))?
            && export_table(&transaction, "chain_records", |rows| send_chunk(SnapshotChunk::ChainRecords(rows)))?
            && export_table(&transaction, "stored_values", |rows| send_chunk(SnapshotChunk::Values(rows)))?
            && export_table(&transaction, "events", |rows| send_chunk(SnapshotChunk::Events(rows)))?;
        drop(transaction);
        if is_complete && (segments.is_empty() || send_chunk(SnapshotChunk::Segments(segments))) {
            send_chunk(SnapshotChunk::End { applied, last_event_id });
        }
        Ok(())
    }

    /// As [`Self::export_snapshot`], with each file that is not among `held_names`. The files go first and outside any
    /// transaction, so that neither the write-ahead log nor the Raft log has to cover their copy.
    pub fn export_journal(
        &self,
        held_names: Vec<FileName>,
        mut send_chunk: impl FnMut(SnapshotChunk) -> bool,
    ) -> Result<()> {
        let mut held_names = HashSet::from_iter(held_names);
        let mut send_lacking_files = |segments: &[SegmentInfo], send_chunk: &mut dyn FnMut(SnapshotChunk) -> bool| {
            let send_file_chunk = |chunk| {
                ensure!(send_chunk(SnapshotChunk::File(chunk)), "the receiver has gone");
                Ok(())
            };
            if segments.is_empty() {
                return Ok(false);
            }
            let directory = find_directory(&self.begin_read()?.connection)?;
            send_files(&directory, segments, &mut held_names, send_file_chunk)
        };
        let list_current_segments = || list_segments(&self.begin_read()?.connection);
        while send_lacking_files(&list_current_segments()?, &mut send_chunk)? {}
        let mut result = Ok(false);
        self.export_snapshot(|chunk| {
            if let SnapshotChunk::Segments(segments) = &chunk {
                result = send_lacking_files(segments, &mut send_chunk);
            }
            result.is_ok() && send_chunk(chunk)
        })?;
        result.map(drop)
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
        self.witness.revoke_proof();
        self.sealer.cancel_seal();
        self.run_transaction(true, |connection, state| load_chunks(connection, state, read_chunk))
    }
}

//! One aircraft's rows on their way to the journal of another gateway (journal/decisions/aircraft-transfer.md).
//!
//! An import can be repeated, and never takes back an outcome.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use gerrow_api::AircraftEvent;
use gerrow_law::driver::Mark;
use gerrow_record::CommandId;
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};

use crate::chains::{ChainRow, find_chain_row, insert_record};
use crate::events::append_event;
use crate::history_order::order_as_fetched;
use crate::segments::Catalog;
use crate::transaction::{find_entry, find_unsealed_entry, store_entry};
use crate::{Entry, JournalView, StoredValue, query_rows};

/// About 200 KiB, so that a chunk's commit delays no command for long.
const CHUNK_ROW_COUNT: usize = 512;

#[derive(Serialize, Deserialize)]
enum Chunk {
    Commands(Vec<Entry>),
    ChainRecords(Vec<ChainRow>),
    Events(Vec<AircraftEvent>),
}

/// Returns the aircraft to which the replicated value `key` belongs. Such keys have its number as a segment.
fn parse_key_aircraft(key: &str) -> Option<u32> {
    key.split('/').find_map(|segment| segment.parse().ok())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExportScope {
    /// The receiver would answer with a command that is still open here, so those stay back.
    FinalCommands,
    AllCommands,
}

/// Remembers what it has exported, so that each pass has only what is new.
pub struct AircraftExport {
    aircraft: u32,
    scanned_segment_count: usize,
    /// By ID, the event ID of the exported row.
    commands: HashMap<CommandId, u64>,
    marks: HashSet<Mark>,
    /// The records whose commands have not been exported. A journal with such a record counts as damaged.
    deferred_records: Vec<ChainRow>,
    last_event_id: u64,
}

impl AircraftExport {
    pub fn new(aircraft: u32) -> Self {
        let (commands, marks) = Default::default();
        Self { aircraft, scanned_segment_count: 0, commands, marks, deferred_records: Vec::new(), last_event_id: 0 }
    }

    /// Returns the new rows as arguments of [`crate::ValueEdit::ImportRows`], which must be committed in their order.
    pub fn read_chunks(&mut self, view: &JournalView, scope: ExportScope) -> Result<Vec<Vec<u8>>> {
        let (connection, aircraft, catalog) = (&*view.connection, self.aircraft, Catalog::load(&view.connection)?);
        let sql = "SELECT entry FROM commands INDEXED BY by_aircraft WHERE aircraft = ?";
        let mut entries: Vec<Entry> = query_rows(connection, sql, [aircraft])?;
        let mut records = std::mem::take(&mut self.deferred_records);
        records.extend(query_rows(connection, "SELECT entry FROM chain_records WHERE aircraft = ?", [aircraft])?);
        for segment in catalog.segments.iter().skip(self.scanned_segment_count) {
            let (sealed_entries, sealed_records) = catalog.read_rows(segment)?;
            entries.extend(sealed_entries.into_iter().filter(|entry| entry.aircraft == aircraft));
            records.extend(sealed_records.into_iter().filter(|row| row.aircraft == aircraft));
        }
        self.scanned_segment_count = catalog.segments.len();
        entries.sort_by_key(|entry| (entry.order.key, entry.event_id));
        entries.retain(|entry| {
            let is_due = (scope == ExportScope::AllCommands || entry.record.state.is_final())
                && self.commands.get(&entry.record.spec.id) < Some(&entry.event_id);
            self.commands.extend(is_due.then(|| (entry.record.spec.id.clone(), entry.event_id)));
            is_due
        });
        let lacks_command =
            |row: &mut ChainRow| row.record.get_spec().is_some_and(|spec| !self.commands.contains_key(&spec.id));
        self.deferred_records = records.extract_if(.., lacks_command).collect();
        records.retain(|row| self.marks.insert(row.record.compute_mark()));
        let sql = "SELECT entry FROM events INDEXED BY events_by_aircraft WHERE aircraft = ? AND event_id > ?";
        let events: Vec<AircraftEvent> = query_rows(connection, sql, params![aircraft, self.last_event_id as i64])?;
        let events = Vec::from_iter(events.into_iter().filter(|event| !event.is_about_gateway()));
        self.last_event_id = view.get_last_event_id()?;
        let chunks = (entries.chunks(CHUNK_ROW_COUNT).map(|rows| Chunk::Commands(rows.to_vec())))
            .chain(records.chunks(CHUNK_ROW_COUNT).map(|rows| Chunk::ChainRecords(rows.to_vec())))
            .chain(events.chunks(CHUNK_ROW_COUNT).map(|rows| Chunk::Events(rows.to_vec())));
        chunks.map(|chunk| Ok(postcard::to_stdvec(&chunk)?)).collect()
    }

    /// Returns the aircraft's replicated values, such as the states of its chains and its alert.
    pub fn read_values(&self, view: &JournalView) -> Result<Vec<StoredValue>> {
        let sql = "SELECT entry FROM stored_values WHERE key || '/' GLOB '*/' || ? || '/*'";
        let mut values: Vec<StoredValue> = query_rows(&view.connection, sql, [self.aircraft])?;
        values.retain(|value| parse_key_aircraft(&value.key) == Some(self.aircraft));
        Ok(values)
    }
}

/// Returns false, with no effect, if `bytes` is no chunk.
pub(crate) fn import_chunk(connection: &Connection, bytes: &[u8], last_event_id: &mut u64) -> Result<bool> {
    let Ok(chunk) = postcard::from_bytes(bytes) else { return Ok(false) };
    let mut take_event_id = || {
        *last_event_id += 1;
        *last_event_id
    };
    match chunk {
        Chunk::Commands(entries) => {
            for mut entry in entries {
                let (aircraft, id, order) = (entry.aircraft, entry.record.spec.id.clone(), entry.order);
                match find_entry(connection, aircraft, &id)? {
                    Some(own) if !entry.record.supersedes(&own.record) || entry.stages == own.stages => continue,
                    Some(own) => (entry.order, entry.position) = (own.order, own.position),
                    None => {
                        order_as_fetched(connection, &mut entry, order.key as u64)?;
                        entry.order.is_fetched = order.is_fetched;
                    }
                }
                entry.event_id = take_event_id();
                store_entry(connection, &entry, find_unsealed_entry(connection, aircraft, &id)?.is_some())?;
            }
        }
        Chunk::ChainRecords(rows) => {
            for row in rows {
                let (actuator, mark) = (row.record.get_actuator(), row.record.compute_mark());
                if find_chain_row(connection, row.aircraft, &[actuator], mark)?.is_none() {
                    insert_record(connection, &row)?;
                }
            }
        }
        Chunk::Events(events) => {
            let sql = "SELECT 1 FROM events WHERE aircraft = ? AND time_unix_us = ? AND kind = ?";
            for mut event in events {
                let parameters = params![event.aircraft, event.time_unix_us as i64, event.kind as i64];
                if !connection.prepare_cached(sql)?.exists(parameters)? {
                    event.event_id = take_event_id();
                    append_event(connection, &mut event)?;
                }
            }
        }
    }
    Ok(true)
}

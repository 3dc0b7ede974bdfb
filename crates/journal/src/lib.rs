//! One replica's durable state: a SQLite file with the Raft log, one row for each command, chain record and
//! event, and small values. Old commands move into the files of `segments`.
//!
//! A transaction changes the rows only after a majority has it in its log on disk, so a reader sees nothing that the
//! loss of a machine could take back.

#![forbid(unsafe_code)]

mod aircraft_rows;
mod backup;
mod chains;
mod checkpoint;
mod checksum;
mod counts;
mod diverged;
mod events;
mod fleet_record;
mod history;
mod history_order;
mod identity;
pub mod inbox;
mod migration;
mod old_rows;
mod owner;
mod raft_log;
mod reader;
mod rebuild;
pub mod replication;
mod salvage;
mod schema;
mod segments;
mod snapshot;
mod start;
pub mod telemetry;
mod telemetry_backup;
mod telemetry_columns;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
#[cfg(test)]
mod tests;
mod transaction;
mod values;
mod verification;
mod witness;
mod write_ahead_log;
mod writer;

use std::path::Path;
use std::time::Duration;

pub use aircraft_rows::{AircraftExport, ExportScope};
use anyhow::Result;
pub use backup::{BackupLocation, BackupOrigin, BackupSummary, back_up_journal, read_backup_origin, restore_journal};
pub use checksum::is_damage;
pub use counts::StageCounts;
pub use fleet_record::{FLEET_RECORD_KEY, MERGED_TOKENS_KEY, is_upgrade_due};
use gerrow_api::{Command, CommandKeys, Stage, get_state_name};
pub use gerrow_gateway_core::journal::{
    Applied, ChainChange, Change, Committed, StoredValue, Transaction, ValueEdit, Write,
};
use gerrow_uplink::CommandRecord;
pub use owner::{FleetId, adopt_journal, verify_journal_owner, verify_owner};
pub use raft_log::{LogPosition, LogWrite, StoredLog};
pub use reader::{JournalReader, JournalView};
pub use rebuild::mark_as_damaged;
use rusqlite::{Connection, OpenFlags, Params};
pub use schema::VERSION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use snapshot::SnapshotChunk;
pub use start::open_for_gateway;
pub use values::CONFIRMED_CHANGES_KEY;
pub use writer::JournalWriter;

const FILE_NAME: &str = "journal.sqlite";

/// Everything that the journal holds about one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub aircraft: u32,
    pub record: CommandRecord,
    position: Option<u64>,
    operator: Option<String>,
    stages: Vec<Stage>,
    event_id: u64,
    order: HistoryOrder,
}

/// Where a command stands in the history.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct HistoryOrder {
    /// Unique, and near the Unix time of its acceptance in microseconds. 0 until a migration has assigned it.
    key: i64,
    /// Whether the row was created from a record of the aircraft, so that no client's request led to it here.
    is_fetched: bool,
}

impl Entry {
    /// Puts the command after the one with `previous_key`, even if the clock has gone back.
    fn order_after(&mut self, previous_key: i64) {
        let time_us = self.stages.first().map_or(0, |stage| stage.time_unix_us);
        self.order.key = (time_us as i64).max(previous_key + 1);
    }
}

impl From<Entry> for Command {
    fn from(entry: Entry) -> Self {
        let Entry { aircraft, record, position, operator, stages, event_id, order } = entry;
        Self {
            position,
            operator,
            stages,
            event_id,
            is_fetched: order.is_fetched,
            ..Self::from_record(aircraft, record)
        }
    }
}

pub fn read_unix_time_ms() -> u64 {
    crate::replication::read_common_time_ns() / 1_000_000
}

pub fn read_unix_time_us() -> u64 {
    crate::replication::read_common_time_ns() / 1000
}

fn open_connection(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, start::get_vfs_name())?;
    connection.busy_timeout(Duration::from_secs(5))?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// Runs `sql`, whose first column is `entry`.
fn query_rows<T: DeserializeOwned>(connection: &Connection, sql: &str, parameters: impl Params) -> Result<Vec<T>> {
    connection.prepare_cached(sql)?.query_and_then(parameters, checksum::decode_row)?.collect()
}

/// An error in the user's settings, which no restart fixes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidSettings(pub String);

//! One replica's durable state: a SQLite file with the Raft log, one row for each command, chain record and
//! event, and small values.
//!
//! A transaction changes the rows only after a majority has it in its log on disk, so a reader sees nothing that the
//! loss of a machine could take back.

mod backup;
mod chains;
mod checkpoint;
mod checksum;
mod counts;
mod diverged;
mod events;
mod history;
mod merge;
mod migration;
mod old_rows;
mod owner;
mod positions;
mod raft_log;
mod reader;
mod rebuild;
mod salvage;
mod schema;
mod snapshot;
mod start;
#[cfg(test)]
pub mod tests;
mod transaction;
mod values;
mod verification;
mod write_ahead_log;
mod writer;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use gerrow_law::driver::UNKNOWN_EXECUTED_FRAME;
use gerrow_protocol::uplink::CommandRecord;
use gerrow_record::{CommandId, CommandState};
use rusqlite::{Connection, OpenFlags, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::api::{Command, Stage};
pub use backup::{BackupOrigin, BackupSummary, back_up_journal, read_backup_origin, restore_journal};
pub use chains::ChainChange;
pub use checksum::is_damage;
pub use counts::StageCounts;
pub use merge::{apply_stored_entries, merge_journals};
pub use owner::{FleetId, adopt_journal, count_journal_commands, verify_journal_owner, verify_owner};
pub use raft_log::{LogPosition, LogWrite, StoredLog};
pub use reader::{JournalReader, JournalView};
pub use rebuild::mark_as_damaged;
pub use schema::VERSION;
pub use snapshot::SnapshotChunk;
pub use start::open_for_gateway;
pub use transaction::{Applied, Change, Committed, Transaction, ValueEdit, Write};
pub use values::StoredValue;
pub use writer::JournalWriter;

const FILE_NAME: &str = "journal.sqlite";

/// Each command's aircraft and ID.
pub type CommandKeys = BTreeSet<(u32, CommandId)>;

/// Everything that the journal holds about one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub aircraft: u32,
    pub record: CommandRecord,
    position: Option<u64>,
    operator: Option<String>,
    cancelled_by: Option<String>,
    stages: Vec<Stage>,
    event_id: u64,
    /// The rows of version 3 end before this field.
    #[serde(deserialize_with = "decode_or_default")]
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

fn decode_or_default<'de, D: Deserializer<'de>>(deserializer: D) -> Result<HistoryOrder, D::Error> {
    Ok(HistoryOrder::deserialize(deserializer).unwrap_or_default())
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
        let Entry { aircraft, record, position, operator, cancelled_by, stages, event_id, order } = entry;
        Self {
            id: record.spec.id,
            aircraft,
            action: record.spec.action,
            value: record.spec.value,
            ttl_ms: record.ttl_ms,
            state: record.state,
            bound_frame: record.bound_frame.map(|frame| frame.0),
            first_bound_frame: record.first_bound_frame.map(|frame| frame.0),
            executed_frame: record.executed_frame.filter(|&frame| frame != UNKNOWN_EXECUTED_FRAME).map(|frame| frame.0),
            reason: record.reason,
            position,
            operator,
            cancel_requested: record.cancel_requested,
            cancelled_by,
            restores: record.restores,
            stages,
            event_id,
            is_fetched: order.is_fetched,
        }
    }
}

/// Returns the name that the API, the metrics and the `state` column use.
pub fn get_state_name(state: CommandState) -> &'static str {
    match state {
        CommandState::Queued => "queued",
        CommandState::Sent => "sent",
        CommandState::Bound => "bound",
        CommandState::Executed => "executed",
        CommandState::Refused => "refused",
        CommandState::Lost => "lost",
        CommandState::Failed => "failed",
        CommandState::Unknown => "unknown",
    }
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

//! The gateway's durable state: one SQLite row for each command.
//!
//! A row holds its [`Entry`] in postcard, and repeats in columns what the indexes need. In WAL mode with
//! `synchronous=FULL` a transaction becomes visible only after its fsync, so a reader sees nothing that a power loss
//! could take back.

mod checkpoint;
mod history;
mod reader;
#[cfg(test)]
pub mod tests;
mod writer;

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use gerrow_protocol::uplink::CommandRecord;
use gerrow_record::CommandState;
use rusqlite::{Connection, Params};
use serde::{Deserialize, Serialize};

use crate::api::{Command, Stage};
pub use reader::JournalReader;
pub use writer::{Change, Committed, JournalWriter, Write};

const FILE_NAME: &str = "journal.sqlite";

/// Covers the schema and the encoding of [`Entry`].
const VERSION: u32 = 1;

/// `number` is the order of acceptance, and ends every index implicitly. An ID repeats only when an aircraft's log
/// holds one that a gateway with a lost disk has since accepted for another aircraft.
const SCHEMA: &str = "
    CREATE TABLE commands (
        number INTEGER PRIMARY KEY,
        id TEXT NOT NULL,
        aircraft INTEGER NOT NULL,
        action TEXT NOT NULL,
        operator TEXT,
        state TEXT NOT NULL,
        sequence INTEGER,
        event_id INTEGER NOT NULL,
        entry BLOB NOT NULL
    ) STRICT;
    CREATE UNIQUE INDEX by_id ON commands (id, aircraft);
    CREATE INDEX by_aircraft ON commands (aircraft);
    CREATE INDEX by_action ON commands (action);
    CREATE INDEX by_operator ON commands (operator);
    CREATE INDEX by_state ON commands (state);
    CREATE INDEX by_event ON commands (event_id);
    CREATE INDEX by_sequence ON commands (aircraft, action, sequence);
";

/// Everything that the journal holds about one command.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    aircraft: u32,
    record: CommandRecord,
    position: Option<u64>,
    operator: Option<String>,
    cancelled_by: Option<String>,
    stages: Vec<Stage>,
    event_id: u64,
}

impl From<Entry> for Command {
    fn from(entry: Entry) -> Self {
        let Entry { aircraft, record, position, operator, cancelled_by, stages, event_id } = entry;
        Self {
            id: record.order.id,
            aircraft,
            action: record.order.action,
            value: record.order.value,
            ttl_ms: record.ttl_ms,
            state: record.state,
            bound_frame: record.bound_frame.map(|frame| frame.0),
            executed_frame: record.executed_frame.map(|frame| frame.0),
            reason: record.reason,
            position,
            operator,
            cancel_requested: record.cancel_requested,
            cancelled_by,
            restores: record.restores,
            stages,
            event_id,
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
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as u64)
}

fn open_connection(data_directory: &Path) -> Result<Connection> {
    let connection = Connection::open(data_directory.join(FILE_NAME))?;
    connection.busy_timeout(Duration::from_secs(5))?;
    connection.pragma_update(None, "synchronous", "FULL")?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// Runs `sql`, whose first column is `entry`.
fn query_entries(connection: &Connection, sql: &str, parameters: impl Params) -> Result<Vec<Entry>> {
    let mut statement = connection.prepare_cached(sql)?;
    statement.query_and_then(parameters, |row| Ok(postcard::from_bytes(row.get_ref(0)?.as_blob()?)?))?.collect()
}

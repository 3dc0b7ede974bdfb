//! The journal's tables. Each `entry` is a checksummed row, and other columns repeat what the indexes need.

use anyhow::{Result, bail};
use rusqlite::Connection;

use super::checksum::Damage;

/// Covers the schema, the encoding of the rows, and the messages between replicas.
pub const VERSION: u32 = 5;

/// `application_id` is this plus the version, which tells a damaged version number from a newer one.
const APPLICATION_ID_BASE: u32 = u32::from_be_bytes(*b"GRW\0");

pub const TABLE_NAMES: [&str; 7] =
    ["commands", "chain_records", "events", "stored_values", "raft_log", "replica_state", "segments"];

/// A command's `number` is the order of insertion, and its `order_key` that of acceptance. They differ after a fetch.
pub const TABLES: &str = "
    CREATE TABLE commands (
        number INTEGER PRIMARY KEY,
        id TEXT NOT NULL,
        aircraft INTEGER NOT NULL,
        action TEXT NOT NULL,
        operator TEXT,
        position INTEGER,
        state TEXT NOT NULL,
        sequence INTEGER,
        event_id INTEGER NOT NULL,
        setpoint_time_ms INTEGER,
        order_key INTEGER NOT NULL,
        entry BLOB NOT NULL
    ) STRICT;
    CREATE TABLE chain_records (
        number INTEGER PRIMARY KEY,
        aircraft INTEGER NOT NULL,
        actuator TEXT NOT NULL,
        sequence INTEGER NOT NULL,
        digest BLOB NOT NULL,
        entry BLOB NOT NULL
    ) STRICT;
    CREATE TABLE events (
        number INTEGER PRIMARY KEY,
        time_unix_us INTEGER NOT NULL,
        aircraft INTEGER NOT NULL,
        kind INTEGER NOT NULL,
        event_id INTEGER NOT NULL,
        entry BLOB NOT NULL
    ) STRICT;
    CREATE TABLE stored_values (number INTEGER PRIMARY KEY, key TEXT NOT NULL, entry BLOB NOT NULL) STRICT;
    CREATE TABLE raft_log (number INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE replica_state (number INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
    CREATE TABLE segments (number INTEGER PRIMARY KEY, entry BLOB NOT NULL) STRICT;
";

/// An ID repeats only when an aircraft's log holds one that a gateway with a lost disk has since accepted for another
/// aircraft.
pub const INDEXES: &str = "
    CREATE UNIQUE INDEX by_id ON commands (id, aircraft);
    CREATE INDEX by_folded_id ON commands (id COLLATE NOCASE);
    CREATE INDEX by_order ON commands (order_key);
    CREATE INDEX by_position ON commands (aircraft, position);
    CREATE INDEX by_aircraft ON commands (aircraft, order_key);
    CREATE INDEX by_action ON commands (action, order_key);
    CREATE INDEX by_operator ON commands (operator COLLATE NOCASE, order_key);
    CREATE INDEX by_state ON commands (state, order_key);
    CREATE INDEX by_event ON commands (event_id);
    CREATE INDEX by_sequence ON commands (aircraft, action, sequence);
    CREATE INDEX by_setpoint_time ON commands (aircraft, action, setpoint_time_ms);
    CREATE UNIQUE INDEX by_mark ON chain_records (aircraft, actuator, sequence, digest);
    CREATE INDEX events_by_time ON events (time_unix_us);
    CREATE INDEX events_by_aircraft ON events (aircraft, time_unix_us, kind);
    CREATE INDEX events_by_kind ON events (kind, time_unix_us);
    CREATE INDEX events_by_id ON events (event_id);
    CREATE UNIQUE INDEX by_key ON stored_values (key);
";

pub fn store_version(connection: &Connection, version: u32) -> Result<()> {
    connection.pragma_update(None, "user_version", version)?;
    Ok(connection.pragma_update(None, "application_id", APPLICATION_ID_BASE + version)?)
}

pub fn read_version(connection: &Connection) -> Result<u32> {
    let read_field = |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
    match (read_field("user_version")?, read_field("application_id")?) {
        (1, 0) => Ok(1),
        (version, id) if id != APPLICATION_ID_BASE + version => bail!(Damage("its header has no valid version".into())),
        (version @ 2..=VERSION, _) => Ok(version),
        (version, _) => bail!("its version is {version}; this build reads versions 1 to {VERSION}"),
    }
}

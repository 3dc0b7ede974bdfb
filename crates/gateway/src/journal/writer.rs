//! The journal's only writer.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Result, bail};
use gerrow_protocol::uplink::CommandRecord;
use gerrow_record::{CommandId, CommandSpec};
use rusqlite::{Connection, TransactionBehavior, params};

use super::checkpoint::Checkpointer;
use super::{Entry, SCHEMA, VERSION, get_state_name, open_connection, query_entries, read_unix_time_us};
use crate::api::{Command, Stage};

/// One change of the command `id` of `aircraft`.
#[derive(Clone, Debug)]
pub struct Write {
    pub aircraft: u32,
    pub id: CommandId,
    pub time_unix_us: u64,
    pub change: Change,
}

#[derive(Clone, Debug)]
pub enum Change {
    /// A client submitted an ID that the journal does not hold.
    Submitted {
        order: CommandSpec,
        ttl_ms: u32,
        operator: String,
    },
    /// The state machine's `Action::Journal`.
    Record(Box<CommandRecord>),
    Cancelled {
        operator: String,
    },
}

/// A command after a transaction.
#[derive(Debug)]
pub struct Committed {
    pub command: Command,
    /// The index of the first stage that the transaction added.
    pub first_new_stage: usize,
}

pub struct JournalWriter {
    checkpointer: Checkpointer,
    pub(super) connection: Connection,
    last_event_id: u64,
    /// Two gateways on one journal would both sign for its aircraft.
    _directory_lock: File,
}

impl JournalWriter {
    /// Opens the journal, or creates it.
    pub fn open_journal(data_directory: &Path) -> Result<Self> {
        let new_directory_count = data_directory.ancestors().take_while(|path| !path.exists()).count();
        fs::create_dir_all(data_directory)?;
        // SQLite syncs the entries of its own directory only.
        for parent in data_directory.canonicalize()?.ancestors().skip(1).take(new_directory_count) {
            File::open(parent)?.sync_all()?;
        }
        let directory = File::open(data_directory)?;
        match directory.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another gateway is using it"),
            result => result?,
        }
        let connection = open_connection(data_directory)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.pragma_update(None, "cache_size", -32 * 1024)?;
        match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => connection.execute_batch(&format!("BEGIN; {SCHEMA} PRAGMA user_version = {VERSION}; COMMIT;"))?,
            VERSION => {}
            version => bail!("its version is {version}; this build reads version {VERSION}"),
        }
        let newest = query_entries(&connection, "SELECT entry FROM commands ORDER BY event_id DESC LIMIT 1", [])?;
        let last_event_id = newest.first().map_or(0, |entry| entry.event_id);
        let checkpointer = Checkpointer::new(data_directory, &connection)?;
        Ok(Self { checkpointer, connection, last_event_id, _directory_lock: directory })
    }

    /// Applies `writes` in one durable transaction, and returns the changed commands in the order of their event IDs.
    pub fn commit_writes(&mut self, writes: &[Write]) -> Result<Vec<Committed>> {
        let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        // Event IDs follow the wall clock, so that a gateway with a stale disk does not reuse one that a client holds.
        // Those of one transaction are consecutive, and a gap separates them from the previous transaction's.
        let mut event_id = (self.last_event_id + 1).max(read_unix_time_us());
        let mut committed = Vec::new();
        for writes in group_by_command(writes) {
            let key = params![writes[0].id.as_str(), writes[0].aircraft];
            let sql = "SELECT entry FROM commands WHERE id = ? AND aircraft = ?";
            let mut entry = query_entries(&transaction, sql, key)?.pop();
            let is_stored = entry.is_some();
            let first_new_stage = entry.as_ref().map_or(0, |entry| entry.stages.len());
            let mut is_changed = false;
            for write in writes {
                is_changed |= apply_write(&transaction, &mut entry, write)?;
            }
            if let Some(mut entry) = entry.filter(|_| is_changed) {
                event_id += 1;
                entry.event_id = event_id;
                store_entry(&transaction, &entry, is_stored)?;
                committed.push(Committed { command: entry.into(), first_new_stage });
            }
        }
        transaction.commit()?;
        self.last_event_id = event_id;
        Ok(committed)
    }

    /// Call it after each transaction's result has been passed on. A failed checkpoint loses nothing, and is repeated.
    pub fn advance_checkpoint(&mut self) {
        let _ = self.checkpointer.advance_checkpoint(&self.connection);
    }
}

/// Groups the writes of each command, so that its row is stored once. Groups keep the order of their first writes.
fn group_by_command(writes: &[Write]) -> Vec<Vec<&Write>> {
    let mut groups: Vec<Vec<&Write>> = Vec::new();
    let mut group_indexes = HashMap::new();
    for write in writes {
        let index = *group_indexes.entry((write.aircraft, &write.id)).or_insert(groups.len());
        groups.resize_with(groups.len().max(index + 1), Vec::new);
        groups[index].push(write);
    }
    groups
}

/// Returns whether `write` changed `slot`.
fn apply_write(connection: &Connection, slot: &mut Option<Entry>, write: &Write) -> Result<bool> {
    let Write { aircraft, time_unix_us, .. } = *write;
    let create_entry = |record: CommandRecord, position, operator| {
        let stages = vec![Stage { state: record.state, time_unix_us }];
        Some(Entry { aircraft, record, position, operator, cancelled_by: None, stages, event_id: 0 })
    };
    match (&write.change, slot.as_mut()) {
        (Change::Submitted { order, ttl_ms, operator }, None) => {
            let sql = "SELECT entry FROM commands INDEXED BY by_aircraft
                       WHERE aircraft = ? AND operator IS NOT NULL ORDER BY number DESC LIMIT 1";
            let previous = query_entries(connection, sql, [aircraft])?.pop().and_then(|entry| entry.position);
            let record = CommandRecord::new(order.clone(), Some(*ttl_ms));
            *slot = create_entry(record, Some(previous.unwrap_or(0) + 1), Some(operator.clone()));
        }
        (Change::Record(record), None) => *slot = create_entry((**record).clone(), None, None),
        (Change::Record(record), Some(entry)) if record.supersedes(&entry.record) => {
            if record.state != entry.record.state {
                entry.stages.push(Stage { state: record.state, time_unix_us });
            }
            // A record from the aircraft's logs has no time to live, and a resubmission is compared with the client's.
            entry.record = CommandRecord { ttl_ms: entry.record.ttl_ms.or(record.ttl_ms), ..(**record).clone() };
        }
        (Change::Cancelled { operator }, Some(entry)) if entry.cancelled_by.is_none() => {
            entry.cancelled_by = Some(operator.clone());
        }
        _ => return Ok(false),
    }
    Ok(true)
}

fn store_entry(connection: &Connection, entry: &Entry, is_stored: bool) -> Result<()> {
    // The update leaves `action` and `operator` out of its assignments, so that SQLite skips their indexes.
    let sql = if is_stored {
        "UPDATE commands SET state = ?5, sequence = ?6, event_id = ?7, entry = ?8
         WHERE id = ?1 AND aircraft = ?2"
    } else {
        "INSERT INTO commands VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)"
    };
    let record = &entry.record;
    connection.prepare_cached(sql)?.execute(params![
        record.order.id.as_str(),
        entry.aircraft,
        record.order.action.get_name(),
        entry.operator,
        get_state_name(record.state),
        record.get_sequence().map(|sequence| encode_sequence(sequence.0)),
        entry.event_id as i64,
        postcard::to_stdvec(entry)?,
    ])?;
    Ok(())
}

/// Maps all of `u64` to SQLite's signed integers, in order.
fn encode_sequence(sequence: u64) -> i64 {
    i64::MIN.wrapping_add_unsigned(sequence)
}

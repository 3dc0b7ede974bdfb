//! Reads the earlier versions of the journal, whose layouts are frozen. Versions 1 and 2 had no chains
//! (journal/decisions/journal-version-3.md), and version 3 had no order of the history.

use anyhow::{Result, ensure};
use gerrow_api::{AircraftEvent, Alert, Stage};
use gerrow_protocol::migration::CommandRecordV4;
use gerrow_record::CommandId;
use gerrow_uplink::CommandRecord;
use rusqlite::{Connection, Row};
use serde::Deserialize;

use super::chains::{ChainRow, insert_record, verify_chains};
use super::checksum::{Damage, decode_row};
use super::old_rows::{CommandRecordV1, CommandRecordV2, chain_migrated_records};
use super::raft_log::{ReplicaState, read_state, store_state};
use super::rebuild::{LogEnd, load_rows};
use super::schema::{VERSION, read_version};
use super::snapshot::{CHUNK_ROW_COUNT, SnapshotChunk};
use super::transaction::{apply_transaction, store_entry};
use super::values::delete_values;
use super::verification::verify_pages;
use super::{ChainChange, Change, Entry, LogPosition, Transaction, ValueEdit, Write, query_rows};

#[derive(Deserialize)]
struct OldEntry<R> {
    aircraft: u32,
    record: R,
    position: Option<u64>,
    operator: Option<String>,
    cancelled_by: Option<String>,
    stages: Vec<Stage>,
    event_id: u64,
}

#[derive(Deserialize)]
enum OldChange<R> {
    Submitted {
        record: R,
        operator: String,
    },
    Record(R),
    Cancelled {
        operator: String,
    },
    /// Only in version 2.
    Merged(OldEntry<R>),
}

/// `C` is the list of changes of the chains, or in version 2 an empty array, which takes no bytes.
#[derive(Deserialize)]
struct OldTransaction<R, C> {
    time_unix_us: u64,
    recorded_event_id: u64,
    /// Each with its aircraft, its ID and its time.
    writes: Vec<(u32, CommandId, u64, OldChange<R>)>,
    chain_changes: C,
    edits: Vec<ValueEdit>,
    events: Vec<AircraftEvent>,
    alerts: Vec<Alert>,
}

impl<R> OldEntry<R> {
    fn migrate_entry(self, migrate_record: impl FnOnce(R, Option<u64>) -> CommandRecord) -> Entry {
        let Self { aircraft, record, position, operator, cancelled_by, stages, event_id } = self;
        let record = CommandRecord { cancelled_by, ..migrate_record(record, position) };
        Entry { aircraft, record, position, operator, stages, event_id, order: Default::default() }
    }
}

impl<R, C: Into<Vec<ChainChange>>> OldTransaction<R, C> {
    fn migrate_transaction(self, migrate_record: fn(R) -> CommandRecord) -> Transaction {
        let Self { time_unix_us, recorded_event_id, writes, chain_changes, edits, events, alerts } = self;
        let migrate_write = |(aircraft, id, time_unix_us, change)| {
            let change = match change {
                OldChange::Submitted { record, operator } => {
                    Change::Submitted { record: Box::new(migrate_record(record)), operator }
                }
                OldChange::Record(record) | OldChange::Merged(OldEntry { record, .. }) => {
                    Change::Record(Box::new(migrate_record(record)))
                }
                OldChange::Cancelled { operator } => Change::Cancelled { operator },
            };
            Write { aircraft, id, time_unix_us, change }
        };
        let (writes, chain_changes) = (writes.into_iter().map(migrate_write).collect(), chain_changes.into());
        Transaction { time_unix_us, recorded_event_id, writes, chain_changes, edits, events, alerts }
    }
}

/// Decodes the `data` of a Raft log entry in a file of `version`.
pub fn decode_transaction(data: &[u8], version: u32) -> Result<Transaction> {
    Ok(match version {
        ..=2 => postcard::from_bytes::<OldTransaction<_, [ChainChange; 0]>>(data)?
            .migrate_transaction(CommandRecordV2::migrate_record),
        3 | 4 => postcard::from_bytes::<OldTransaction<CommandRecordV4, Vec<ChainChange>>>(data)?
            .migrate_transaction(CommandRecord::from),
        _ => postcard::from_bytes(data)?,
    })
}

fn decode_version_1_row(row: &Row) -> Result<Entry> {
    let entry: OldEntry<CommandRecordV1> = postcard::from_bytes(&row.get::<_, Vec<u8>>(0)?)
        .map_err(|error| Damage(format!("a row can't be decoded: {error}")))?;
    Ok(entry.migrate_entry(CommandRecordV1::migrate_record))
}

fn decode_version_2_row(row: &Row) -> Result<Entry> {
    Ok(decode_row::<OldEntry<CommandRecordV2>>(row)?.migrate_entry(|record, _| record.migrate_record()))
}

fn decode_version_3_row(row: &Row) -> Result<Entry> {
    Ok(decode_row::<OldEntry<CommandRecordV4>>(row)?.migrate_entry(|record, _| record.into()))
}

fn decode_version_4_row(row: &Row) -> Result<Entry> {
    let (entry, order): (OldEntry<CommandRecordV4>, _) = decode_row(row)?;
    Ok(Entry { order, ..entry.migrate_entry(|record, _| record.into()) })
}

/// Returns the decoder of the table `commands` in a file of `version`.
pub fn get_entry_decoder(version: u32) -> fn(&Row) -> Result<Entry> {
    match version {
        1 => decode_version_1_row,
        2 => decode_version_2_row,
        3 => decode_version_3_row,
        4 => decode_version_4_row,
        _ => decode_row,
    }
}

/// Returns the version of the rows in a file whose first page may be damaged, or replaced by that of a new journal.
pub fn find_row_version(connection: &Connection) -> u32 {
    let lacks_table = |name| connection.table_exists(None, name) == Ok(false);
    let decodes_a_row = |&version: &u32| {
        let has_event_id =
            |row: &Row| anyhow::Ok(get_entry_decoder(version)(row)?.event_id as i64 == row.get::<_, i64>(1)?);
        ["ASC", "DESC"].into_iter().any(|direction| {
            let sql =
                format!("SELECT entry, event_id FROM commands ORDER BY number {direction} LIMIT {CHUNK_ROW_COUNT}");
            let Ok(mut statement) = connection.prepare(&sql) else { return false };
            statement.query_and_then([], has_event_id).into_iter().flatten().flatten().any(|is_match| is_match)
        })
    };
    match read_version(connection) {
        Ok(version @ (1 | 2)) => version,
        Err(_) if lacks_table("events") => 1,
        Err(_) if lacks_table("chain_records") => 2,
        header_version => (3..=VERSION).rev().find(decodes_a_row).or(header_version.ok()).unwrap_or(VERSION),
    }
}

/// Returns the rows of `table` in their order, a chunk at a time.
fn iter_table_chunks<T>(
    connection: &Connection,
    table: &str,
    decode: fn(&Row) -> Result<T>,
) -> impl Iterator<Item = Result<Vec<T>>> {
    let sql = format!("SELECT entry, number FROM {table} WHERE number > ? ORDER BY number LIMIT {CHUNK_ROW_COUNT}");
    let mut last_number = i64::MIN;
    let mut read_chunk = move || -> Result<Vec<T>> {
        let mut statement = connection.prepare_cached(&sql)?;
        let rows = statement.query_and_then([last_number], |row| {
            last_number = row.get(1)?;
            decode(row)
        });
        rows?.collect()
    };
    std::iter::from_fn(move || Some(read_chunk()).filter(|chunk| !chunk.as_ref().is_ok_and(Vec::is_empty)))
}

/// Returns all rows of an intact file of an earlier version. Stop at the first error.
fn iter_old_chunks(connection: &Connection, version: u32) -> impl Iterator<Item = Result<SnapshotChunk>> {
    let (decode_entry, mut previous_key) = (get_entry_decoder(version), 0);
    let commands = iter_table_chunks(connection, "commands", decode_entry).map(move |chunk| {
        let mut entries = chunk?;
        for entry in entries.iter_mut().filter(|_| version < 4) {
            entry.order_after(previous_key);
            previous_key = entry.order.key;
        }
        Ok(SnapshotChunk::Commands(entries))
    });
    let records =
        iter_table_chunks(connection, "chain_records", decode_row).map(|chunk| chunk.map(SnapshotChunk::ChainRecords));
    let values =
        iter_table_chunks(connection, "stored_values", decode_row).map(|chunk| chunk.map(SnapshotChunk::Values));
    let events = iter_table_chunks(connection, "events", decode_row).map(|chunk| chunk.map(SnapshotChunk::Events));
    let (records, others) = ((version > 2).then_some(records), (version > 1).then_some(values.chain(events)));
    commands.chain(records.into_iter().flatten()).chain(others.into_iter().flatten())
}

/// Checks a file of an earlier version as its migration does.
pub fn verify_old_file(connection: &Connection, version: u32) -> Result<()> {
    verify_old_structure(connection, version)?;
    iter_old_chunks(connection, version).try_for_each(|chunk| chunk.map(drop))?;
    read_old_log(connection, version).map(drop)
}

fn verify_old_structure(connection: &Connection, version: u32) -> Result<()> {
    verify_pages(connection)?;
    if version > 2 { verify_chains(connection, version, u32::MAX) } else { Ok(()) }
}

/// Fills the empty database `target` from `source`, which has the earlier `version`. It fails on any damage.
pub fn migrate_file(source: &Connection, version: u32, target: &Connection) -> Result<()> {
    verify_old_structure(source, version)?;
    let (log_end, transactions) = read_old_log(source, version)?;
    let mut state = load_rows(target, iter_old_chunks(source, version), log_end)?;
    finish_migration(target, &transactions, &mut state.last_event_id)?;
    store_state(target, &state)
}

/// Returns the end of the Raft log, if `version` has one, and the transactions that it holds beyond the rows.
fn read_old_log(connection: &Connection, version: u32) -> Result<(Option<LogEnd>, Vec<Transaction>)> {
    if version == 1 {
        return Ok((None, Vec::new()));
    }
    // Applying an entry needs no fsync, so a client may have seen any of them. A replica whose last one was never
    // committed is behind the group's log, and is replaced like any other.
    let ReplicaState { term, applied, .. } = read_state(connection)?;
    let sql = "SELECT entry FROM raft_log WHERE number > ? ORDER BY number";
    let unapplied: Vec<(LogPosition, Vec<u8>)> = query_rows(connection, sql, [applied.index as i64])?;
    let indexes = unapplied.iter().map(|(position, _)| position.index);
    ensure!(indexes.eq((applied.index + 1..).take(unapplied.len())), Damage("its log has a gap".into()));
    let log_end = Some((term, unapplied.last().map_or(applied, |&(position, _)| position)));
    let payloads = unapplied.iter().map(|(_, data)| data).filter(|data| !data.is_empty());
    let transactions = payloads.map(|data| decode_transaction(data, version));
    Ok((log_end, transactions.collect::<Result<_>>()?))
}

/// Applies `transactions` to the migrated rows in `connection`, and then creates the chains, if it has none.
///
/// The result depends only on the log, so replicas with the same last entry need no copy from each other.
pub fn finish_migration(connection: &Connection, transactions: &[Transaction], last_event_id: &mut u64) -> Result<()> {
    for transaction in transactions {
        apply_transaction(connection, transaction, last_event_id)?;
    }
    if connection.prepare("SELECT 1 FROM chain_records")?.exists([])? {
        return Ok(());
    }
    delete_values(connection, &("epoch/".into().."epoch0".into()))?;
    let mut statement = connection.prepare("SELECT DISTINCT aircraft FROM commands ORDER BY aircraft")?;
    for aircraft in statement.query_map([], |row| row.get(0))?.collect::<Result<Vec<u32>, _>>()? {
        let sql = "SELECT entry FROM commands WHERE aircraft = ? ORDER BY number";
        let mut entries: Vec<Entry> = query_rows(connection, sql, [aircraft])?;
        let marks: Vec<_> = entries.iter().map(|entry| entry.record.mark).collect();
        for record in chain_migrated_records(&mut Vec::from_iter(entries.iter_mut().map(|entry| &mut entry.record))) {
            insert_record(connection, &ChainRow { aircraft, record })?;
        }
        for (entry, _) in entries.iter().zip(marks).filter(|(entry, mark)| entry.record.mark != *mark) {
            store_entry(connection, entry, true)?;
        }
    }
    Ok(())
}

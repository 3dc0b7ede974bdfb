//! Copies the intact rows of a damaged journal into a new one, a row at a time.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use gerrow_api::AircraftEvent;
use rusqlite::{Connection, OpenFlags, Row};
use tempfile::TempDir;

use super::chains::{ChainRow, insert_record, repair_chains};
use super::checksum::decode_row;
use super::events::insert_event;
use super::migration::{decode_transaction, find_row_version, finish_migration, get_entry_decoder};
use super::raft_log::{ReplicaState, read_state, store_state};
use super::rebuild::{add_suffix, build_file, create_log_position, load_rows};
use super::segments::{count_commands, salvage_segments};
use super::transaction::{apply_transaction, find_entry, order_as_newest, store_entry};
use super::values::insert_value;
use super::{Entry, FILE_NAME, LogPosition, StoredValue, query_rows};
use gerrow_page_checksums::PAGE_BYTES;

const TABLE_NAMES: [&str; 4] = ["commands", "chain_records", "stored_values", "events"];
/// The file's header, which <https://www.sqlite.org/fileformat2.html#the_database_header> describes, and the type of the schema's root page.
const HEADER_BYTES: usize = 101;
const PAGE_COUNT_FIELD: std::ops::Range<usize> = 28..32;
/// `user_version`, an unused field and `application_id`.
const VERSION_FIELDS: std::ops::Range<usize> = 60..72;

/// Calls `handle_row` for each row of `table` that `decode` accepts, and fails only if that call does. After a page that
/// can't be read, the scan starts again further on, in growing steps.
fn scan_table<T>(
    connection: &Connection,
    table: &str,
    decode: fn(&Row) -> Result<T>,
    mut handle_row: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let Ok(mut statement) = connection.prepare(&format!("SELECT entry, number FROM {table} WHERE number > ?")) else {
        return Ok(());
    };
    let (mut last_number, mut step, mut previous_stored_number) = (0_i64, 1, 0);
    while step < i64::from(u32::MAX) {
        let (start_number, mut rows) = (last_number, statement.query([last_number])?);
        while let Ok(row) = rows.next() {
            let Some(row) = row else { return Ok(()) };
            // Retention and sealing delete rows. A number may be damaged, so it counts only if its predecessor confirms it.
            let stored_number = row.get::<_, i64>(1).unwrap_or(0);
            let is_confirmed =
                stored_number.checked_sub(std::mem::replace(&mut previous_stored_number, stored_number)) == Some(1);
            last_number = if is_confirmed { stored_number.max(last_number + 1) } else { last_number + 1 };
            decode(row).map_or(Ok(()), &mut handle_row)?;
        }
        step = if last_number == start_number { step + 1 + step / 8 } else { 1 };
        last_number += step;
    }
    Ok(())
}

/// Returns the intact rows of `table`.
pub fn salvage_table<T>(connection: &Connection, table: &str, decode: fn(&Row) -> Result<T>) -> Vec<T> {
    let mut rows = Vec::new();
    let _ = scan_table(connection, table, decode, |row| {
        rows.push(row);
        Ok(())
    });
    rows
}

fn open_damaged_file(path: &Path) -> Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    // With this setting SQLite tolerates a truncated file and a damaged schema.
    connection.pragma_update(None, "writable_schema", true)?;
    Ok(connection)
}

fn count_intact_rows(path: &Path) -> u64 {
    let (Ok(connection), mut row_count) = (open_damaged_file(path), 0) else { return 0 };
    let mut count_row = || {
        row_count += 1;
        Ok(())
    };
    let decode_entry = get_entry_decoder(find_row_version(&connection));
    let _ = scan_table(&connection, TABLE_NAMES[0], decode_entry, |_| count_row());
    // The unit type decodes any row that has its checksum.
    TABLE_NAMES[1..].iter().for_each(|table| _ = scan_table(&connection, table, decode_row::<()>, |()| count_row()));
    row_count
}

/// SQLite reaches every row through the first page. Returns a directory with a copy of the database at `path` that has
/// the header or the whole first page of a new journal, if more rows are intact that way.
///
/// A new journal's page also has the roots of the tables, which move only when a replica downloads its leader's journal.
fn repair_first_page(path: &Path) -> Result<Option<TempDir>> {
    let directory_path = path.with_added_extension("salvage");
    let _ = fs::remove_dir_all(&directory_path);
    let (parent, name) = (directory_path.parent().unwrap_or(path), directory_path.file_name().unwrap_or_default());
    let directory = tempfile::Builder::new().prefix(name).rand_bytes(0).tempdir_in(parent)?;
    let copy_path = directory.path().join(FILE_NAME);
    build_file(&copy_path, |connection| load_rows(connection, [], None).map(drop))?;
    let mut new_page = fs::read(&copy_path)?[..PAGE_BYTES].to_vec();
    // SQLite then takes the file's size.
    new_page[PAGE_COUNT_FIELD].fill(0);

    for suffix in ["", "-wal"].into_iter().filter(|suffix| add_suffix(path, suffix).is_file()) {
        fs::copy(add_suffix(path, suffix), add_suffix(&copy_path, suffix))?;
    }
    let (copy, mut old_page) = (File::options().read(true).write(true).open(&copy_path)?, [0; PAGE_BYTES]);
    copy.read_exact_at(&mut old_page, 0)?;
    let mut page_with_new_header = [&new_page[..HEADER_BYTES], &old_page[HEADER_BYTES..]].concat();
    page_with_new_header[VERSION_FIELDS].copy_from_slice(&old_page[VERSION_FIELDS]);
    let (mut max_row_count, mut best_page) = (count_intact_rows(path), None);
    for page in [page_with_new_header, new_page] {
        copy.write_all_at(&page, 0)?;
        let row_count = count_intact_rows(&copy_path);
        if row_count > max_row_count {
            (max_row_count, best_page) = (row_count, Some(page));
        }
    }
    Ok(best_page.map(|page| copy.write_all_at(&page, 0)).transpose()?.map(|()| directory))
}

/// Applying an entry needs no fsync, so a client may have seen any entry of the log. Rows that are newer than the
/// replica's state show that this state is outdated.
fn apply_remaining_entries(
    source: &Connection,
    version: u32,
    target: &Connection,
    last_event_id: &mut u64,
) -> Result<()> {
    let Some(state) = read_state(source).ok().filter(|state| state.last_event_id >= *last_event_id) else {
        return Ok(());
    };
    *last_event_id = state.last_event_id;
    for index in state.applied.index + 1.. {
        let rows =
            query_rows::<(LogPosition, Vec<u8>)>(source, "SELECT entry FROM raft_log WHERE number = ?", [index as i64]);
        let Some((_, data)) = rows.unwrap_or_default().pop().filter(|(position, _)| position.index == index) else {
            break;
        };
        // Each leader starts its term with an empty entry.
        if let Ok(transaction) = decode_transaction(&data, version) {
            apply_transaction(target, &transaction, last_event_id)?;
        }
    }
    Ok(())
}

/// Returns the last event ID.
fn copy_rows(source: &Connection, target: &Connection) -> Result<u64> {
    let (version, mut last_event_id) = (find_row_version(source), 0);
    // A page that has lost a write can hold an earlier version of a row.
    scan_table(source, "commands", get_entry_decoder(version), |mut entry: Entry| {
        if entry.order.key == 0 {
            order_as_newest(target, &mut entry)?;
        }
        last_event_id = last_event_id.max(entry.event_id);
        match find_entry(target, entry.aircraft, &entry.record.spec.id)? {
            Some(stored) if stored.event_id >= entry.event_id => Ok(()),
            Some(stored) => store_entry(target, &Entry { order: stored.order, ..entry }, true),
            None => store_entry(target, &entry, false),
        }
    })?;
    scan_table(source, "stored_values", decode_row, |value: StoredValue| insert_value(target, &value))?;
    scan_table(source, "events", decode_row, |event: AircraftEvent| {
        last_event_id = last_event_id.max(event.event_id);
        let is_stored =
            target.prepare_cached("SELECT 1 FROM events WHERE event_id = ?")?.exists([event.event_id as i64])?;
        if is_stored { Ok(()) } else { insert_event(target, &event) }
    })?;
    if version > 2 {
        scan_table(source, "chain_records", decode_row, |row: ChainRow| insert_record(target, &row))?;
    }
    // A file without any tables counts as version 1.
    let (sealed_event_id, sealed_missing) = salvage_segments(source, target)?;
    last_event_id = last_event_id.max(sealed_event_id);
    if version <= 2 && sealed_event_id == 0 {
        finish_migration(target, &[], &mut last_event_id)?;
    } else {
        apply_remaining_entries(source, version, target, &mut last_event_id)?;
        repair_chains(target, &sealed_missing)?;
        super::identity::end_lineage(target)?;
    }
    Ok(last_event_id)
}

/// Fills the empty database `target` from the damaged one at `path`, and returns the number of commands.
pub fn salvage_journal(path: &Path, target: &Connection) -> Result<u64> {
    load_rows(target, [], None)?;
    // On a disk without space for the copy, the file is read as it is.
    let repaired_directory = repair_first_page(path).unwrap_or(None);
    let source_path = repaired_directory.as_ref().map_or(path.to_owned(), |directory| directory.path().join(FILE_NAME));
    let last_event_id = copy_rows(&open_damaged_file(&source_path).or_else(|_| Connection::open_in_memory())?, target)?;
    let count_rows = |table| {
        anyhow::Ok(target.query_one(&format!("SELECT count(*) FROM {table}"), [], |row| row.get::<_, i64>(0))? as u64)
    };
    let (command_count, value_count) = (count_commands(target)?, count_rows("stored_values")?);
    let applied = create_log_position(last_event_id.max(value_count), command_count + count_rows("chain_records")?)?;
    store_state(target, &ReplicaState { term: applied.term, base: applied, applied, last_event_id: applied.term })?;
    Ok(command_count)
}

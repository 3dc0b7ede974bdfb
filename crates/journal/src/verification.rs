//! The check of the whole file. Besides checksums, it finds an intact page that has lost a write.
//!
//! An open read transaction keeps the write-ahead log from being reused, and in the end stops all writes. So no
//! transaction of a running gateway's check grows with the journal.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use rusqlite::Connection;
use rusqlite::types::{Value, ValueRef};
use serde::de::DeserializeOwned;

use super::checksum::{Damage, decode_row};
use super::raft_log::read_log;
use super::schema::{INDEXES, TABLES, VERSION};
use super::segments::{Catalog, list_segments};
use super::transaction::{COLUMN_NAMES, list_columns};
use super::{StoredValue, chains, events, open_connection, read_unix_time_ms};

pub const ROWS_PER_TRANSACTION: u32 = 1024;
/// 32 MiB. SQLite's own check of the pages' structure needs one transaction for the whole file.
const MAX_STRUCTURE_CHECK_PAGES: u32 = 8192;

/// Checks the structure of every page, and that each index matches its table, in one transaction.
pub fn verify_pages(connection: &Connection) -> Result<()> {
    let result: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(result == "ok", Damage(result.replace('\n', " ")));
    Ok(())
}

/// Checks a journal that a gateway may be writing.
pub fn verify_journal(path: &Path) -> Result<()> {
    let connection = open_connection(path)?;
    verify_in_steps(&connection, &mut || {})?;
    let catalog = Catalog::load(&*connection.unchecked_transaction()?)?;
    catalog.verify_files(read_unix_time_ms())
}

/// Checks the tables of a copy that nothing writes, and whose segments are in `segment_directory`.
pub fn verify_copied_tables(connection: &Connection, segment_directory: &Path) -> Result<()> {
    let catalog = Arc::new(Catalog::open(segment_directory.to_owned(), list_segments(connection)?)?);
    verify_tables(connection, &|| Ok(catalog.clone()), &mut || {})
}

/// Calls `handle_step` between two transactions.
pub fn verify_in_steps(connection: &Connection, handle_step: &mut dyn FnMut()) -> Result<()> {
    verify_tables(connection, &|| Catalog::load(connection), handle_step)
}

fn verify_tables(
    connection: &Connection,
    load_catalog: &dyn Fn() -> Result<Arc<Catalog>>,
    handle_step: &mut dyn FnMut(),
) -> Result<()> {
    let expected = Connection::open_in_memory()?;
    expected.execute_batch(&[TABLES, INDEXES].concat())?;
    ensure!(read_schema(connection)? == read_schema(&expected)?, Damage("its schema has changed".into()));
    ensure!(!connection.is_readonly(rusqlite::MAIN_DB)?, Damage("its header forbids writing".into()));
    read_log(&*connection.unchecked_transaction()?)?;
    list_segments(&*connection.unchecked_transaction()?)?;
    let mut check = TableCheck { connection, handle_step };
    check.verify_table("commands", COLUMN_NAMES, |entry| Ok(list_columns(entry)))?;
    check.verify_table("chain_records", chains::COLUMN_NAMES, |row| {
        chains::verify_command_row((connection, &*load_catalog()?), VERSION, row).map(|()| chains::list_columns(row))
    })?;
    check.verify_table("stored_values", "key", |value: &StoredValue| Ok([value.key.clone().into()]))?;
    check.verify_table("events", events::COLUMN_NAMES, |event| Ok(events::list_columns(event)))?;
    let page_count: u32 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    if page_count <= MAX_STRUCTURE_CHECK_PAGES { verify_pages(connection) } else { Ok(()) }
}

struct TableCheck<'a> {
    connection: &'a Connection,
    handle_step: &'a mut dyn FnMut(),
}

impl TableCheck<'_> {
    /// Checks that each row of `table` has its checksum, has the values of `list_columns`, and is in every index.
    fn verify_table<T: DeserializeOwned, const N: usize>(
        &mut self,
        table: &str,
        column_names: &str,
        list_columns: impl Fn(&T) -> Result<[Value; N]>,
    ) -> Result<()> {
        let selection = format!(
            "SELECT entry, number, {column_names} FROM {table} WHERE number > ? ORDER BY number \
             LIMIT {ROWS_PER_TRANSACTION}"
        );
        let (index_queries, mut last_number) = (self.list_index_queries(table)?, i64::MIN);
        loop {
            let (transaction, previous_number) = (self.connection.unchecked_transaction()?, last_number);
            let mut statement = self.connection.prepare_cached(&selection)?;
            let (mut rows, mut row_count) = (statement.query([previous_number])?, 0);
            while let Some(row) = rows.next()? {
                let columns = list_columns(&decode_row(row)?)?;
                ensure!(
                    columns.iter().zip(2..).all(|(expected, index)| row.get_ref(index) == Ok(ValueRef::from(expected))),
                    Damage("a row's columns differ from its entry".into())
                );
                let number = row.get(1)?;
                ensure!(number > last_number, Damage(format!("the rows of the table {table} are out of order")));
                (last_number, row_count) = (number, row_count + 1);
            }
            for (index, sql) in &index_queries {
                let lacks_row = self.connection.prepare_cached(sql)?.exists([previous_number, last_number])?;
                ensure!(!lacks_row, Damage(format!("the index {index} lacks a row of the table {table}")));
            }
            transaction.finish()?;
            (self.handle_step)();
            if row_count < ROWS_PER_TRANSACTION {
                return Ok(());
            }
        }
    }

    /// Returns the name of each index of `table`, with the query for the rows after `?1` and up to `?2` that it lacks.
    fn list_index_queries(&self, table: &str) -> Result<Vec<(String, String)>> {
        let sql = "SELECT list.name, group_concat(format('found.%s COLLATE %s IS expected.%s', key.name, coll, key.name), ' AND ')
                   FROM pragma_index_list(?) AS list, pragma_index_xinfo(list.name) AS key
                   WHERE key.key GROUP BY list.name";
        let mut statement = self.connection.prepare(sql)?;
        let queries = statement.query_and_then([table], |row| {
            let (index, condition): (String, String) = row.try_into()?;
            let sql = format!(
                "SELECT 1 FROM {table} AS expected NOT INDEXED WHERE number > ?1 AND number <= ?2 AND NOT EXISTS \
                 (SELECT 1 FROM {table} AS found INDEXED BY {index} WHERE {condition} AND found.number = expected.number)"
            );
            Ok((index, sql))
        });
        queries?.collect()
    }
}

fn read_schema(connection: &Connection) -> Result<Vec<[String; 4]>> {
    let mut statement = connection.prepare("SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name")?;
    statement.query_and_then([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?]))?.collect()
}

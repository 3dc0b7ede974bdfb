//! The checks of the whole file and of one search. A row's checksum covers its contents, but not the pages that lead to it.

use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, params_from_iter};
use serde::de::DeserializeOwned;

use super::checksum::{Damage, decode_row};
use super::raft_log::read_log;
use super::schema::{INDEXES, TABLES};
use super::transaction::{COLUMN_NAMES, list_columns};
use super::{JournalView, StoredValue, chains, events, open_connection};

/// Checks the structure of every page, and that each index matches its table.
pub fn verify_pages(connection: &Connection) -> Result<()> {
    let result: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    ensure!(result == "ok", Damage(result.replace('\n', " ")));
    Ok(())
}

pub fn verify_journal(path: &Path) -> Result<()> {
    let mut connection = open_connection(path)?;
    let transaction = connection.transaction()?;
    let expected = Connection::open_in_memory()?;
    expected.execute_batch(&[TABLES, INDEXES].concat())?;
    ensure!(read_schema(&transaction)? == read_schema(&expected)?, Damage("its schema has changed".into()));
    ensure!(!transaction.is_readonly(rusqlite::MAIN_DB)?, Damage("its header forbids writing".into()));
    read_log(&transaction)?;
    verify_columns(&transaction, "commands", COLUMN_NAMES, list_columns)?;
    verify_columns(&transaction, "chain_records", chains::COLUMN_NAMES, chains::list_columns)?;
    verify_columns(&transaction, "stored_values", "key", |value: &StoredValue| [value.key.clone().into()])?;
    verify_columns(&transaction, "events", events::COLUMN_NAMES, events::list_columns)?;
    chains::verify_chains(&transaction, u32::MAX)?;
    verify_pages(&transaction)
}

impl JournalView<'_> {
    /// Makes each later search of this view scan its table, in a time that grows with the journal.
    pub fn enable_index_verification(&self) {
        self.verifies_indexes.set(true);
    }

    /// If enabled, checks that `filter` selects the same rows through each of `indexes` as in a scan of `table`.
    pub(super) fn verify_indexes(&self, table: &str, indexes: &[&str], filter: &str, values: &[Value]) -> Result<()> {
        if !self.verifies_indexes.get() {
            return Ok(());
        }
        let list_row_numbers = |access_path: &str| -> Result<Vec<i64>> {
            let mut statement =
                self.connection.prepare(&format!("SELECT number FROM {table} {access_path} WHERE {filter}"))?;
            let rows = statement.query_map(params_from_iter(values), |row| row.get(0))?;
            let mut row_numbers = rows.collect::<Result<Vec<_>, _>>()?;
            row_numbers.sort_unstable();
            Ok(row_numbers)
        };
        let expected = list_row_numbers("NOT INDEXED")?;
        for index in indexes {
            let is_consistent = list_row_numbers(&format!("INDEXED BY {index}"))? == expected;
            ensure!(is_consistent, Damage(format!("the index {index} differs from the table {table}")));
        }
        Ok(())
    }
}

fn verify_columns<T: DeserializeOwned, const N: usize>(
    connection: &Connection,
    table: &str,
    column_names: &str,
    list_columns: fn(&T) -> [Value; N],
) -> Result<()> {
    let mut statement = connection.prepare(&format!("SELECT entry, {column_names} FROM {table}"))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let columns = list_columns(&decode_row(row)?);
        ensure!(
            columns.iter().zip(1..).all(|(expected, index)| row.get_ref(index) == Ok(ValueRef::from(expected))),
            Damage("a row's columns differ from its entry".into())
        );
    }
    Ok(())
}

fn read_schema(connection: &Connection) -> Result<Vec<[String; 4]>> {
    let mut statement = connection.prepare("SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name")?;
    statement.query_and_then([], |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?]))?.collect()
}

//! The table in which a backup carries the telemetry. No live journal has it.

use std::path::Path;

use anyhow::Result;
use rusqlite::Connection;

use crate::checksum::{decode_row, encode_row};
use crate::telemetry::{Columns, ReadErrorPolicy, Row, Writer, visit_rows};

pub fn add_telemetry(backup: &mut Connection, data_directory: &Path) -> Result<()> {
    let transaction = backup.transaction()?;
    transaction.execute("CREATE TABLE telemetry_rows (entry BLOB NOT NULL) STRICT", [])?;
    visit_rows(data_directory, |row| {
        transaction.prepare_cached("INSERT INTO telemetry_rows VALUES (?)")?.execute([encode_row(row)?])?;
        Ok(())
    })?;
    Ok(transaction.commit()?)
}

/// Writes the telemetry of `backup` to `data_directory`. Those of earlier releases have none, or rows without their columns.
pub fn extract_telemetry(backup: &Connection, data_directory: &Path) -> Result<()> {
    let mut writer = Writer::new(data_directory.to_owned(), ReadErrorPolicy::Fail);
    if backup.table_exists(None, "telemetry")? {
        for row in backup.prepare("SELECT entry FROM telemetry ORDER BY rowid")?.query_and_then([], decode_row)? {
            let (second, aircraft, bytes) = row?;
            writer.write_row(&Row { second, aircraft, bytes, columns: Columns::from_version_2() })?;
        }
    }
    if backup.table_exists(None, "telemetry_rows")? {
        for row in backup.prepare("SELECT entry FROM telemetry_rows ORDER BY rowid")?.query_and_then([], decode_row)? {
            writer.write_row(&row?)?;
        }
    }
    Ok(())
}

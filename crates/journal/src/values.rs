//! Small replicated values beside the commands, as JSON under text keys.

use std::ops::Range;

use anyhow::Result;
use rusqlite::{Connection, params};
use serde::de::DeserializeOwned;

use super::checksum::encode_row;
use super::{JournalView, StoredValue, query_rows};

/// Each write of the fleet's changes includes it, and a restore deletes it.
pub const CONFIRMED_CHANGES_KEY: &str = "changes/confirmed";

pub fn find_value(connection: &Connection, key: &str) -> Result<Option<String>> {
    let mut values = query_rows::<StoredValue>(connection, "SELECT entry FROM stored_values WHERE key = ?", [key])?;
    Ok(values.pop().map(|value| value.json))
}

pub fn insert_value(connection: &Connection, value: &StoredValue) -> Result<()> {
    connection
        .prepare_cached("REPLACE INTO stored_values VALUES (NULL, ?, ?)")?
        .execute(params![value.key, encode_row(value)?])?;
    Ok(())
}

pub fn delete_values(connection: &Connection, keys: &Range<String>) -> Result<()> {
    connection
        .prepare_cached("DELETE FROM stored_values WHERE key >= ? AND key < ?")?
        .execute([&keys.start, &keys.end])?;
    Ok(())
}

impl JournalView<'_> {
    pub fn find_value(&self, key: &str) -> Result<Option<String>> {
        find_value(&self.connection, key)
    }

    pub fn decode_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        Ok(self.find_value(key)?.map(|json| serde_json::from_str(&json)).transpose()?)
    }

    pub fn list_values(&self, keys: &Range<String>, is_descending: bool, limit: u32) -> Result<Vec<StoredValue>> {
        let direction = if is_descending { "DESC" } else { "ASC" };
        let sql =
            format!("SELECT entry FROM stored_values WHERE key >= ? AND key < ? ORDER BY key {direction} LIMIT ?");
        query_rows(&self.connection, &sql, params![keys.start, keys.end, limit])
    }
}

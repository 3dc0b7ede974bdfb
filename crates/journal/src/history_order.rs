//! Where a fetched command stands in the history.
//!
//! Its record has the time of its request's arrival, which can precede its acceptance by seconds. So that time orders it
//! only roughly among other aircraft's commands, and its position among its own aircraft's.

use anyhow::Result;
use rusqlite::{Connection, params};

use crate::checksum::encode_row;
use crate::{Entry, HistoryOrder, query_rows};

const PREDECESSOR: &str = "position < ? ORDER BY position DESC";
const SUCCESSOR: &str = "position > ? ORDER BY position";

fn find_neighbour(connection: &Connection, entry: &Entry, condition: &str) -> Result<Option<Entry>> {
    let sql = format!("SELECT entry FROM commands INDEXED BY by_position WHERE aircraft = ? AND {condition} LIMIT 1");
    Ok(query_rows(connection, &sql, params![entry.aircraft, entry.position.map(|position| position as i64)])?.pop())
}

fn find_unused_key(connection: &Connection, mut key: i64) -> Result<i64> {
    while connection.prepare_cached("SELECT 1 FROM commands WHERE order_key = ?")?.exists([key])? {
        key += 1;
    }
    Ok(key)
}

/// Gives the fetched `entry` an unused key from `first_key` on. It raises that key and those of its aircraft's later
/// commands until they ascend with the positions.
pub fn order_as_fetched(connection: &Connection, entry: &mut Entry, first_key: u64) -> Result<()> {
    let min_key = find_neighbour(connection, entry, PREDECESSOR)?.map_or(0, |predecessor| predecessor.order.key + 1);
    let mut key = find_unused_key(connection, min_key.max(first_key as i64))?;
    entry.order = HistoryOrder { key, is_fetched: true };
    let mut successor = find_neighbour(connection, entry, SUCCESSOR)?;
    while let Some(mut later) = successor.filter(|later| later.order.key <= key) {
        key = find_unused_key(connection, key + 1)?;
        later.order.key = key;
        let sql = "UPDATE commands SET order_key = ?, entry = ? WHERE id = ? AND aircraft = ?";
        let parameters = params![key, encode_row(&later)?, later.record.spec.id.as_str(), later.aircraft];
        connection.prepare_cached(sql)?.execute(parameters)?;
        successor = find_neighbour(connection, &later, SUCCESSOR)?;
    }
    Ok(())
}

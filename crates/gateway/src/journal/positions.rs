//! The position of a fetched command, and its index in the history.
//!
//! A gateway on a stale journal assigns positions that lost commands may have. The earlier command keeps such a position.
//! A record has the time of its request's arrival, which can precede its acceptance by seconds, so the positions order
//! one aircraft's history.

use anyhow::Result;
use gerrow_protocol::uplink::CommandRecord;
use rusqlite::{Connection, params};

use super::checksum::encode_row;
use super::{Entry, HistoryOrder, query_rows};

/// Concurrent requests can be accepted in another order than they were received.
const MAX_ACCEPTANCE_INVERSION_MS: u64 = 100;

fn find_predecessor(connection: &Connection, aircraft: u32, position: u64) -> Result<Option<(u64, Entry)>> {
    find_neighbour(connection, aircraft, position, "< ? ORDER BY position DESC")
}

fn find_successor(connection: &Connection, aircraft: u32, position: u64) -> Result<Option<(u64, Entry)>> {
    find_neighbour(connection, aircraft, position, "> ? ORDER BY position")
}

fn find_neighbour(
    connection: &Connection,
    aircraft: u32,
    position: u64,
    condition: &str,
) -> Result<Option<(u64, Entry)>> {
    let sql = format!(
        "SELECT entry FROM commands INDEXED BY by_position WHERE aircraft = ? AND position {condition} LIMIT 1"
    );
    let entry = query_rows::<Entry>(connection, &sql, params![aircraft, position as i64])?.pop();
    Ok(entry.and_then(|entry| Some((entry.position?, entry))))
}

fn get_arrival_time_ms(record: &CommandRecord) -> Option<u64> {
    record.get_origin().map(|origin| origin.received_at_ms)
}

/// Returns whether `lower` was accepted after `higher`, although its position is lower. One that passed a request which
/// waited for a slot was also received later, but it was signed first.
fn is_inverted(lower: &CommandRecord, higher: &CommandRecord) -> bool {
    let times_ms = get_arrival_time_ms(lower).zip(get_arrival_time_ms(higher));
    times_ms.is_some_and(|(lower_ms, higher_ms)| lower_ms.saturating_sub(higher_ms) > MAX_ACCEPTANCE_INVERSION_MS)
        && lower.get_sequence().zip(higher.get_sequence()).is_none_or(|(lower, higher)| lower > higher)
}

/// Gives the fetched `entry` the position of its origin, and returns the later commands that must give up theirs for it.
/// It gets none if an earlier command contradicts it, or one that this journal has accepted and shown as final.
pub fn restore_position(connection: &Connection, entry: &mut Entry) -> Result<Vec<Entry>> {
    let Some(position) = entry.record.get_origin().and_then(|origin| origin.position) else { return Ok(Vec::new()) };
    let successor = find_successor(connection, entry.aircraft, position)?;
    if successor.is_some_and(|(_, successor)| is_inverted(&entry.record, &successor.record)) {
        return Ok(Vec::new());
    }
    let (mut displaced, mut end_position) = (Vec::new(), position + 1);
    while let Some((other_position, other)) = find_predecessor(connection, entry.aircraft, end_position)? {
        if other_position < position && !is_inverted(&other.record, &entry.record) {
            break;
        }
        let is_later = get_arrival_time_ms(&other.record) > get_arrival_time_ms(&entry.record);
        if !is_later || other.record.state.is_final() && !other.order.is_fetched {
            return Ok(Vec::new());
        }
        displaced.push(Entry { position: None, ..other });
        // The bound falls even if the index is damaged.
        end_position = other_position.min(end_position - 1);
    }
    entry.position = Some(position);
    Ok(displaced)
}

fn find_unused_key(connection: &Connection, mut key: i64) -> Result<i64> {
    while connection.prepare_cached("SELECT 1 FROM commands WHERE order_key = ?")?.exists([key])? {
        key += 1;
    }
    Ok(key)
}

/// Gives the fetched `entry` an unused key from `first_key` on. It raises that key and those of its aircraft's later
/// commands until they ascend with the positions, and leaves a key for each position in between.
pub fn order_as_fetched(connection: &Connection, entry: &mut Entry, first_key: u64) -> Result<()> {
    let mut key = first_key as i64;
    if let Some(position) = entry.position
        && let Some((other_position, other)) = find_predecessor(connection, entry.aircraft, position)?
    {
        key = key.max(other.order.key + position.abs_diff(other_position) as i64);
    }
    key = find_unused_key(connection, key)?;
    entry.order = HistoryOrder { key, is_fetched: true };
    let Some(mut position) = entry.position else { return Ok(()) };
    while let Some((other_position, mut other)) = find_successor(connection, entry.aircraft, position)?
        && other.order.key <= key
        && other_position > position
    {
        key = find_unused_key(connection, key + (other_position - position) as i64)?;
        (other.order.key, position) = (key, other_position);
        store_order(connection, &other)?;
    }
    Ok(())
}

/// Stores a change of the position or the key of `entry`.
pub fn store_order(connection: &Connection, entry: &Entry) -> Result<()> {
    let sql = "UPDATE commands SET position = ?, order_key = ?, event_id = ?, entry = ? WHERE id = ? AND aircraft = ?";
    let (position, id) = (entry.position.map(|position| position as i64), entry.record.spec.id.as_str());
    let parameters = params![position, entry.order.key, entry.event_id as i64, encode_row(entry)?, id, entry.aircraft];
    connection.prepare_cached(sql)?.execute(parameters)?;
    Ok(())
}

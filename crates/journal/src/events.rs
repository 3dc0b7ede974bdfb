//! The aircraft's stored events, and each one's latest alert.

use anyhow::Result;
use gerrow_api::{AircraftEvent, Alert, EventPage, EventQuery};
use rusqlite::types::Value;
use rusqlite::{Connection, params, params_from_iter};

use super::checksum::encode_row;
use super::values::insert_value;
use super::{JournalView, StoredValue, query_rows};

const RETAINED_EVENTS: i64 = 2_000_000;
pub const COLUMN_NAMES: &str = "time_unix_us, aircraft, kind, event_id";

/// Returns the values of [`COLUMN_NAMES`].
pub fn list_columns(event: &AircraftEvent) -> [Value; 4] {
    [event.time_unix_us as i64, event.aircraft.into(), event.kind as i64, event.event_id as i64].map(Value::from)
}

pub fn insert_event(connection: &Connection, event: &AircraftEvent) -> Result<()> {
    let values = list_columns(event).into_iter().chain([encode_row(event)?.into()]);
    connection.prepare_cached("INSERT INTO events VALUES (NULL, ?, ?, ?, ?, ?)")?.execute(params_from_iter(values))?;
    Ok(())
}

/// Stores a new event at the first unused microsecond from its time on, so that a time can be a page's cursor.
pub fn append_event(connection: &Connection, event: &mut AircraftEvent) -> Result<()> {
    let mut find_time = connection.prepare_cached("SELECT 1 FROM events WHERE time_unix_us = ?")?;
    while find_time.exists([event.time_unix_us as i64])? {
        event.time_unix_us += 1;
    }
    insert_event(connection, event)?;
    let last_expired = connection.last_insert_rowid() - RETAINED_EVENTS;
    connection.prepare_cached("DELETE FROM events WHERE number <= ?")?.execute([last_expired])?;
    Ok(())
}

fn format_alert_key(aircraft: u32) -> String {
    format!("alerts/{aircraft}")
}

pub fn store_alert(connection: &Connection, alert: &Alert) -> Result<()> {
    insert_value(
        connection,
        &StoredValue { key: format_alert_key(alert.aircraft), json: serde_json::to_string(alert)? },
    )
}

pub fn clamp_integer(value: u64) -> i64 {
    i64::try_from(value).unwrap_or(i64::MAX)
}

impl JournalView<'_> {
    /// Returns up to `limit` matching events, newest first.
    pub fn search_events(&self, query: &EventQuery, limit: u32) -> Result<EventPage> {
        let first_us = query.since_ms.unwrap_or(0).saturating_mul(1000);
        let end_us = query.until_ms.map_or(u64::MAX, |until_ms| until_ms.saturating_add(1).saturating_mul(1000));
        let end_us = query.before.map_or(end_us, |before| before.min(end_us));
        let (index, condition) = match (query.aircraft, query.kind) {
            (Some(_), _) => ("events_by_aircraft", "aircraft = ?3 AND (?4 ISNULL OR kind = ?4)"),
            (None, Some(_)) => ("events_by_kind", "kind = ?4"),
            (None, None) => ("events_by_time", "?4 ISNULL"),
        };
        let filter = format!("time_unix_us >= ?1 AND time_unix_us < ?2 AND {condition} ORDER BY time_unix_us DESC");
        let sql = format!("SELECT entry FROM events INDEXED BY {index} WHERE {filter} LIMIT ?5");
        let kind = query.kind.map(|kind| kind as i64);
        let parameters = params![clamp_integer(first_us), clamp_integer(end_us), query.aircraft, kind, limit + 1];
        let mut events: Vec<AircraftEvent> = query_rows(&self.connection, &sql, parameters)?;
        let next = (events.len() > limit as usize).then(|| events[limit as usize - 1].time_unix_us);
        events.truncate(limit as usize);
        Ok(EventPage { events, next })
    }

    /// Returns the first `limit` events that were stored after `event_id`, in that order.
    pub fn list_events(&self, event_id: u64, limit: u32) -> Result<Vec<AircraftEvent>> {
        let sql = "SELECT entry FROM events WHERE event_id > ? ORDER BY event_id LIMIT ?";
        query_rows(&self.connection, sql, params![clamp_integer(event_id), limit])
    }

    pub fn find_alert(&self, aircraft: u32) -> Result<Option<Alert>> {
        self.decode_value(&format_alert_key(aircraft))
    }
}

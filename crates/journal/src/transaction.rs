//! The contents of a Raft log entry, and their effect, which is the same on every replica.

use std::collections::HashMap;

use anyhow::Result;
use gerrow_api::Stage;
use gerrow_law::driver::Mark;
use gerrow_protocol::message::Origin;
use gerrow_record::{CommandId, CommandState, Digest, Sequence};
use gerrow_uplink::{CommandRecord, estimate_signing_time_ns};
use rusqlite::types::Value;
use rusqlite::{Connection, params, params_from_iter};

use super::chains::apply_changes;
use super::checksum::encode_row;
use super::events::{append_event, store_alert};
use super::history_order::order_as_fetched;
use super::identity::find_identity;
use super::segments::Catalog;
use super::values::{delete_values, find_value, insert_value};
use super::{
    Applied, Change, Committed, Entry, StoredValue, Transaction, ValueEdit, Write, get_state_name, query_rows,
};

pub const RECORDED_EVENT_KEY: &str = "record/last-event-id";
pub const COLUMN_NAMES: &str =
    "id, aircraft, action, operator, position, state, sequence, event_id, setpoint_time_ms, order_key";

pub fn apply_transaction(
    connection: &Connection,
    transaction: &Transaction,
    last_event_id: &mut u64,
) -> Result<Applied> {
    // Event IDs follow the leader's clock, which ranks rebuilt journals by their age.
    *last_event_id = transaction.time_unix_us.max(*last_event_id);
    let previous_event_id = *last_event_id;
    let edit_results =
        transaction.edits.iter().map(|edit| apply_edit(connection, edit, last_event_id)).collect::<Result<_>>()?;
    let (mut commands, identity) = (Vec::new(), find_identity(connection)?.map(|stored| stored.identity));
    for writes in group_by_command(&transaction.writes) {
        let Write { aircraft, ref id, ref change, .. } = *writes[0];
        let mut entry = find_unsealed_entry(connection, aircraft, id)?;
        let (is_stored, stored_sequence) =
            (entry.is_some(), entry.as_ref().and_then(|entry| entry.record.get_sequence()));
        // The leader has just searched the segments for a submission's ID.
        if !is_stored && !matches!(change, Change::Submitted { .. }) {
            entry = Catalog::load(connection)?.find_entry(aircraft, id)?;
        }
        let first_new_stage = entry.as_ref().map_or(0, |entry| entry.stages.len());
        let mut is_changed = false;
        for write in &writes {
            is_changed |= apply_write(connection, &mut entry, write)?;
        }
        let Some(mut entry) = entry.filter(|_| is_changed) else { continue };
        *last_event_id += 1;
        entry.event_id = *last_event_id;
        match stored_sequence.is_some() && stored_sequence == entry.record.get_sequence() {
            true => store_state_change(connection, &entry)?,
            false => store_entry(connection, &entry, is_stored)?,
        }
        let is_current = entry.record.accepted_by.is_some() && entry.record.accepted_by == identity;
        commands.push(Committed { is_current, command: entry.into(), first_new_stage });
    }
    apply_changes(connection, &transaction.chain_changes)?;
    super::counts::count_stages(connection, identity, previous_event_id, &commands)?;
    insert_value(
        connection,
        &StoredValue { key: RECORDED_EVENT_KEY.into(), json: transaction.recorded_event_id.to_string() },
    )?;
    let mut events = transaction.events.clone();
    for event in &mut events {
        *last_event_id += 1;
        event.event_id = *last_event_id;
        append_event(connection, event)?;
    }
    transaction.alerts.iter().try_for_each(|alert| store_alert(connection, alert))?;
    Ok(Applied { commands, edit_results, events, alerts: transaction.alerts.clone() })
}

pub fn find_entry(connection: &Connection, aircraft: u32, id: &CommandId) -> Result<Option<Entry>> {
    match find_unsealed_entry(connection, aircraft, id)? {
        None => Catalog::load(connection)?.find_entry(aircraft, id),
        entry => Ok(entry),
    }
}

pub fn find_unsealed_entry(connection: &Connection, aircraft: u32, id: &CommandId) -> Result<Option<Entry>> {
    let sql = "SELECT entry FROM commands WHERE id = ? AND aircraft = ?";
    Ok(query_rows(connection, sql, params![id.as_str(), aircraft])?.pop())
}

pub fn find_last_position(connection: &Connection, aircraft: u32) -> Result<u64> {
    let sql = "SELECT entry FROM commands INDEXED BY by_position WHERE aircraft = ? ORDER BY position DESC LIMIT 1";
    Ok(query_rows::<Entry>(connection, sql, [aircraft])?.pop().and_then(|entry| entry.position).unwrap_or(0))
}

/// Makes `entry` the newest command of the history.
pub fn order_as_newest(connection: &Connection, entry: &mut Entry) -> Result<()> {
    let mut statement = connection.prepare_cached("SELECT coalesce(max(order_key), 0) FROM commands")?;
    entry.order_after(statement.query_one([], |row| row.get(0))?);
    Ok(())
}

/// Returns the history's key for a fetched command. The positions order one aircraft's commands of one millisecond, which a
/// fetch reads backwards.
fn compute_origin_key(origin: &Origin) -> u64 {
    origin.received_at_ms.saturating_mul(1000) + origin.position.unwrap_or(0) % 1000
}

/// Like [`compute_origin_key`], for a command of a release without origins. Frame time follows the Unix time.
fn estimate_record_key(record: &CommandRecord, mark: Mark) -> u64 {
    // Before the chains, only a boot's first sequence number followed the frame.
    let bound_frame = record.bound_frame.filter(|_| mark.digest == Digest::GENESIS);
    let bound_ns = bound_frame.map_or(0, |frame| frame.get_start_ns() as u64);
    estimate_signing_time_ns(mark.sequence).max(bound_ns) / 1000
}

fn apply_edit(connection: &Connection, edit: &ValueEdit, last_event_id: &mut u64) -> Result<bool> {
    match edit {
        ValueEdit::Put(values) => values.iter().try_for_each(|value| insert_value(connection, value))?,
        ValueEdit::Delete(keys) => delete_values(connection, keys)?,
        ValueEdit::CompareAndSwap { expected_json, value } if find_value(connection, &value.key)? == *expected_json => {
            insert_value(connection, value)?;
        }
        ValueEdit::CompareAndSwap { .. } => return Ok(false),
        ValueEdit::ImportRows(bytes) => return super::aircraft_rows::import_chunk(connection, bytes, last_event_id),
    }
    Ok(true)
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
        Entry { aircraft, record, position, operator, stages, event_id: 0, order: Default::default() }
    };
    match (&write.change, slot.as_mut()) {
        (Change::Submitted { record, operator }, None) => {
            // The transactions of version 3 have no origins.
            let position = record.get_origin().and_then(|origin| origin.position);
            let position =
                position.map_or_else(|| find_last_position(connection, aircraft).map(|last| last + 1), Ok)?;
            let entry = create_entry((**record).clone(), Some(position), Some(operator.clone()));
            order_as_newest(connection, slot.insert(entry))?;
        }
        (Change::Record(record), None) => {
            let origin = record.get_origin();
            let operator = origin.and_then(Origin::get_operator);
            let entry = slot.insert(create_entry(
                (**record).clone(),
                origin.and_then(|origin| origin.position),
                operator.map(str::to_owned),
            ));
            // The command is from the aircraft's logs, and its record has the time of its acceptance.
            if let Some(origin) = origin.filter(|_| record.restores.is_none()) {
                entry.stages.retain(|stage| stage.state != CommandState::Queued);
                let time_unix_us = origin.received_at_ms.saturating_mul(1000);
                entry.stages.insert(0, Stage { state: CommandState::Queued, time_unix_us });
            }
            match (origin, record.mark) {
                // A restoration that this gateway has just begun has no outcome and no rejection.
                (Some(origin), _)
                    if origin.position.is_some() || record.rejection_cause.is_some() || record.state.is_final() =>
                {
                    order_as_fetched(connection, entry, compute_origin_key(origin))?
                }
                (None, Some(mark)) => {
                    order_as_fetched(connection, entry, estimate_record_key(record, mark).min(time_unix_us))?
                }
                _ => order_as_newest(connection, entry)?,
            }
        }
        (Change::Record(record), Some(entry)) if record.supersedes(&entry.record) => {
            if record.state != entry.record.state {
                entry.stages.push(Stage { state: record.state, time_unix_us });
            }
            // A record from the aircraft's logs may be of another acceptance, and a resubmission is compared with this one.
            let CommandRecord { ttl_ms, acceptance, restores, cancelled_by, .. } = entry.record.clone();
            let cancelled_by = cancelled_by.or(record.cancelled_by.clone());
            entry.record = CommandRecord {
                ttl_ms: ttl_ms.or(record.ttl_ms),
                acceptance,
                restores,
                cancelled_by,
                ..(**record).clone()
            };
        }
        (Change::Cancelled { operator }, Some(entry)) if entry.record.cancelled_by.is_none() => {
            entry.record.cancelled_by = Some(operator.clone());
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// Returns the values of [`COLUMN_NAMES`].
pub fn list_columns(entry: &Entry) -> [Value; 10] {
    let record = &entry.record;
    [
        record.spec.id.as_str().to_owned().into(),
        entry.aircraft.into(),
        record.spec.action.get_name().to_owned().into(),
        entry.operator.clone().into(),
        entry.position.map(|position| position as i64).into(),
        get_state_name(record.state).to_owned().into(),
        record.get_sequence().map(encode_sequence).into(),
        (entry.event_id as i64).into(),
        record.get_setpoint_time_ms().map(|time_ms| time_ms as i64).into(),
        entry.order.key.into(),
    ]
}

pub fn store_entry(connection: &Connection, entry: &Entry, is_stored: bool) -> Result<()> {
    // The update leaves out the columns that never change, so that SQLite skips their indexes.
    let sql = if is_stored {
        "UPDATE commands SET state = ?6, sequence = ?7, event_id = ?8, entry = ?11 WHERE id = ?1 AND aircraft = ?2"
    } else {
        "INSERT INTO commands VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11)"
    };
    let values = list_columns(entry).into_iter().chain([encode_row(entry)?.into()]);
    connection.prepare_cached(sql)?.execute(params_from_iter(values))?;
    Ok(())
}

/// As [`store_entry`], for a row that keeps its sequence number. That saves a write of a random page of `by_sequence`.
fn store_state_change(connection: &Connection, entry: &Entry) -> Result<()> {
    let (state, id) = (get_state_name(entry.record.state), entry.record.spec.id.as_str());
    let sql = "UPDATE commands SET state = ?, event_id = ?, entry = ? WHERE id = ? AND aircraft = ?";
    connection.prepare_cached(sql)?.execute(params![
        state,
        entry.event_id as i64,
        encode_row(entry)?,
        id,
        entry.aircraft
    ])?;
    Ok(())
}

/// Maps all of `u64` to SQLite's signed integers, in order.
pub fn encode_sequence(sequence: Sequence) -> i64 {
    i64::MIN.wrapping_add_unsigned(sequence.0)
}

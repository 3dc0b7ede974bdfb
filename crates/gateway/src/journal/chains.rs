//! P2: each actuator's hash chain. Its records are never changed or deleted, and its state is a replicated value.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use gerrow_law::driver::Mark;
use gerrow_protocol::message::ChainRecord;
use gerrow_protocol::uplink::{ChainState, StoredChain, StoredRecord};
use gerrow_record::Process;
use rusqlite::types::Value;
use rusqlite::{Connection, params, params_from_iter};
use serde::{Deserialize, Serialize};

use super::checksum::{Damage, encode_row};
use super::transaction::{encode_sequence, find_entry};
use super::values::insert_value;
use super::{Entry, JournalView, StoredValue, query_rows};

pub const COLUMN_NAMES: &str = "aircraft, actuator, sequence, digest";
const STATE_KEY_PREFIX: &str = "chains/";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainRow {
    pub aircraft: u32,
    pub record: ChainRecord,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainChange {
    pub aircraft: u32,
    pub actuator: Process,
    pub record: Option<ChainRecord>,
    pub state: Option<ChainState>,
}

/// Returns the values of [`COLUMN_NAMES`].
pub fn list_columns(ChainRow { aircraft, record }: &ChainRow) -> [Value; 4] {
    let (Mark { sequence, digest }, actuator) = (record.compute_mark(), record.get_actuator().get_name());
    [(*aircraft).into(), actuator.to_owned().into(), encode_sequence(sequence).into(), digest.0.to_vec().into()]
}

/// Has no effect if the journal holds the record.
pub fn insert_record(connection: &Connection, row: &ChainRow) -> Result<()> {
    let values = list_columns(row).into_iter().chain([encode_row(row)?.into()]);
    let sql = "INSERT OR IGNORE INTO chain_records VALUES (NULL, ?, ?, ?, ?, ?)";
    connection.prepare_cached(sql)?.execute(params_from_iter(values))?;
    Ok(())
}

fn format_state_key(aircraft: u32, actuator: Process) -> String {
    format!("{STATE_KEY_PREFIX}{aircraft}/{actuator}")
}

pub fn apply_changes(connection: &Connection, changes: &[ChainChange]) -> Result<()> {
    let mut last_states = BTreeMap::new();
    for &ChainChange { aircraft, actuator, ref record, ref state } in changes {
        record.clone().map(|record| insert_record(connection, &ChainRow { aircraft, record })).transpose()?;
        last_states.extend(state.as_ref().map(|state| (format_state_key(aircraft, actuator), state)));
    }
    last_states.into_iter().try_for_each(|(key, state)| insert_value(connection, &StoredValue::encode_json(key, state)))
}

/// Makes the intact rows of a damaged journal consistent, so that every lost command is missing from its chain.
pub fn repair_chains(entries: &[Entry], rows: &mut Vec<ChainRow>, values: &mut Vec<StoredValue>) {
    // An open command is settled only through its record.
    for Entry { aircraft, record, .. } in entries.iter().filter(|entry| !entry.record.state.is_final()) {
        let versions = record.signed.iter().chain(&record.unsettled);
        rows.extend(versions.map(|version| ChainRow { aircraft: *aircraft, record: version.body.to_record() }));
    }
    let ids: HashSet<_> = entries.iter().map(|entry| (entry.aircraft, &entry.record.spec.id)).collect();
    let mut marks = HashSet::new();
    rows.retain(|&ChainRow { aircraft, ref record }| {
        record.get_spec().is_none_or(|spec| ids.contains(&(aircraft, &spec.id)))
            && marks.insert((aircraft, record.compute_mark()))
    });
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    for ChainRow { aircraft, record } in rows.iter() {
        chains.entry(format_state_key(*aircraft, record.get_actuator())).or_default().push(record);
    }
    values.retain(|value| !value.key.starts_with(STATE_KEY_PREFIX));
    for (key, records) in chains {
        values.push(StoredValue::encode_json(key, &compute_chain_state(&records)));
    }
}

/// Returns the state of a chain of which a damaged journal has kept only `records`.
pub(super) fn compute_chain_state(records: &[&ChainRecord]) -> ChainState {
    let held: HashSet<_> = records.iter().map(|record| record.compute_mark()).collect();
    let missing = records.iter().flat_map(|record| &record.parents).filter(|parent| !held.contains(parent));
    ChainState { missing: missing.copied().collect(), verified_generation: None }
}

impl JournalView<'_> {
    pub fn find_record(&self, aircraft: u32, mark: Mark) -> Result<Option<StoredRecord>> {
        let sql = "SELECT entry FROM chain_records WHERE aircraft = ? AND actuator = ? AND sequence = ? AND digest = ?";
        for actuator in Process::ACTUATORS {
            let parameters = params![aircraft, actuator.get_name(), encode_sequence(mark.sequence), mark.digest.0];
            let Some(ChainRow { record, .. }) = query_rows(&self.connection, sql, parameters)?.pop() else { continue };
            ensure!(record.compute_mark() == mark, Damage("the index of marks is wrong".into()));
            let entry = record.get_spec().map(|spec| find_entry(&self.connection, aircraft, &spec.id)).transpose()?;
            return Ok(Some(StoredRecord { record, command: entry.flatten().map(|entry| entry.record) }));
        }
        Ok(None)
    }

    pub fn read_chain(&self, aircraft: u32, actuator: Process) -> Result<StoredChain> {
        let sql = "SELECT entry FROM chain_records WHERE aircraft = ? AND actuator = ?
                   ORDER BY sequence DESC, digest DESC LIMIT 1";
        let head = query_rows::<ChainRow>(&self.connection, sql, params![aircraft, actuator.get_name()])?.pop();
        let state = self.decode_value(&format_state_key(aircraft, actuator))?.unwrap_or_default();
        Ok(StoredChain { head: head.map(|row| row.record.compute_mark()), state })
    }
}

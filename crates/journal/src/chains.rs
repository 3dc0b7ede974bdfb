//! P2: each actuator's hash chain. Its records are never changed or lost, and its state is a replicated value.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use gerrow_law::driver::Mark;
use gerrow_protocol::message::ChainRecord;
use gerrow_record::Process;
use gerrow_uplink::{ChainState, CommandRecord, StoredChain, StoredRecord};
use rusqlite::types::Value;
use rusqlite::{Connection, Row, params, params_from_iter};
use serde::{Deserialize, Serialize};

use super::checksum::{Damage, decode_row, encode_row};
use super::migration::get_entry_decoder;
use super::segments::Catalog;
use super::transaction::{encode_sequence, find_entry};
use super::values::insert_value;
use super::{ChainChange, Entry, JournalView, StoredValue, VERSION, query_rows};

pub const COLUMN_NAMES: &str = "aircraft, actuator, sequence, digest";
const STATE_KEY_PREFIX: &str = "chains/";

/// An aircraft, an actuator, and a record that their chain lacks.
pub type MissingMark = (u32, Process, Mark);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainRow {
    pub aircraft: u32,
    pub record: ChainRecord,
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

/// Returns whether the row that has the ID of the command in `row` is absent, or is open and fails `is_current`.
fn is_row_outdated(
    (connection, catalog): (&Connection, &Catalog),
    row: &ChainRow,
    version: u32,
    is_current: impl Fn(&CommandRecord) -> bool,
) -> Result<bool> {
    let Some(spec) = row.record.get_spec() else { return Ok(false) };
    let mut statement = connection.prepare_cached("SELECT entry FROM commands WHERE id = ? AND aircraft = ?")?;
    let entry = statement.query_and_then(params![spec.id.as_str(), row.aircraft], get_entry_decoder(version))?.next();
    let entry = match entry.transpose()? {
        None => catalog.find_entry(row.aircraft, &spec.id)?,
        entry => entry,
    };
    let command = entry.map(|entry| entry.record);
    Ok(command.is_none_or(|command| !command.state.is_final() && command.spec == *spec && !is_current(&command)))
}

/// P2: checks that none of the newest `limit` records is newer than its command's row, which a start would sign again.
///
/// A record and its row change in one transaction, but a lost write or a damaged write-ahead log can take back one page.
pub fn verify_chains(connection: &Connection, version: u32, limit: u32) -> Result<()> {
    let mut statement = connection.prepare("SELECT entry FROM chain_records ORDER BY number DESC LIMIT ?")?;
    let journal = (connection, &*Catalog::load(connection)?);
    statement.query_and_then([limit], decode_row)?.try_for_each(|row| verify_command_row(journal, version, &row?))
}

/// As [`verify_chains`], for the record of `row`.
pub fn verify_command_row(journal: (&Connection, &Catalog), version: u32, row: &ChainRow) -> Result<()> {
    let is_outdated = is_row_outdated(journal, row, version, |command| command.mark.is_some())?;
    ensure!(!is_outdated, Damage("a command's row is older than its record on the chain".into()));
    Ok(())
}

/// Makes the intact rows of a damaged journal consistent, so that every command whose row is lost or outdated is missing
/// from its chain. `sealed_missing` are the marks that the segments show to be missing.
pub fn repair_chains(connection: &Connection, sealed_missing: &[MissingMark]) -> Result<()> {
    let journal = (connection, &*Catalog::load(connection)?);
    let list_versions = |command: &CommandRecord| {
        Vec::from_iter(command.signed.iter().chain(&command.unsettled).map(|version| version.body.to_record()))
    };
    // An open command is settled only through its record.
    for entry in connection.prepare("SELECT entry FROM commands")?.query_and_then([], decode_row::<Entry>)? {
        let Entry { aircraft, record: command, .. } = entry?;
        let versions = if command.state.is_final() { Vec::new() } else { list_versions(&command) };
        versions.into_iter().try_for_each(|record| insert_record(connection, &ChainRow { aircraft, record }))?;
    }
    let mut scan = connection.prepare("SELECT entry, number FROM chain_records")?;
    let decode_numbered_row = |row: &Row| anyhow::Ok((decode_row::<ChainRow>(row)?, row.get::<_, i64>(1)?));
    let mut outdated_numbers = Vec::new();
    for result in scan.query_and_then([], decode_numbered_row)? {
        let (row, number) = result?;
        let has_record = |command: &CommandRecord| {
            command.mark == Some(row.record.compute_mark()) || list_versions(command).contains(&row.record)
        };
        outdated_numbers.extend(is_row_outdated(journal, &row, VERSION, has_record)?.then_some(number));
    }
    for number in outdated_numbers {
        connection.execute("DELETE FROM chain_records WHERE number = ?", [number])?;
    }
    let mut states = BTreeMap::<_, ChainState>::new();
    for &(aircraft, actuator, mark) in sealed_missing {
        if find_chain_row(connection, aircraft, &[actuator], mark)?.is_none() {
            states.entry(format_state_key(aircraft, actuator)).or_default().missing.insert(mark);
        }
    }
    for result in scan.query_and_then([], decode_numbered_row)? {
        let (ChainRow { aircraft, record }, _) = result?;
        let state = states.entry(format_state_key(aircraft, record.get_actuator())).or_default();
        for &parent in &record.parents {
            let is_missing = find_chain_row(connection, aircraft, &[record.get_actuator()], parent)?.is_none();
            state.missing.extend(is_missing.then_some(parent));
        }
    }
    connection.execute("DELETE FROM stored_values WHERE key GLOB ? || '*'", [STATE_KEY_PREFIX])?;
    states.into_iter().try_for_each(|(key, state)| insert_value(connection, &StoredValue::encode_json(key, &state)))
}

/// P2: a sealed record whose command's row is lost counts as lost too, so that both are fetched.
pub fn find_chain_row(
    connection: &Connection,
    aircraft: u32,
    actuators: &[Process],
    mark: Mark,
) -> Result<Option<ChainRow>> {
    for actuator in actuators {
        let sql = "SELECT entry FROM chain_records WHERE aircraft = ? AND actuator = ? AND sequence = ? AND digest = ?";
        let parameters = params![aircraft, actuator.get_name(), encode_sequence(mark.sequence), mark.digest.0];
        if let Some(row) = query_rows(connection, sql, parameters)?.pop() {
            return Ok(Some(row));
        }
    }
    let sealed = Catalog::load(connection)?.find_chain_row(aircraft, mark)?;
    match sealed.as_ref().and_then(|row| row.record.get_spec()) {
        Some(spec) if find_entry(connection, aircraft, &spec.id)?.is_none() => Ok(None),
        _ => Ok(sealed),
    }
}

impl JournalView<'_> {
    pub fn find_record(&self, aircraft: u32, mark: Mark) -> Result<Option<StoredRecord>> {
        let Some(ChainRow { record, .. }) = find_chain_row(&self.connection, aircraft, &Process::ACTUATORS, mark)?
        else {
            return Ok(None);
        };
        ensure!(record.compute_mark() == mark, Damage("the index of marks is wrong".into()));
        let entry = record.get_spec().map(|spec| find_entry(&self.connection, aircraft, &spec.id)).transpose()?;
        Ok(Some(StoredRecord { record, command: entry.flatten().map(|entry| entry.record) }))
    }

    pub fn read_chain(&self, aircraft: u32, actuator: Process) -> Result<StoredChain> {
        let sql = "SELECT entry FROM chain_records WHERE aircraft = ? AND actuator = ?
                   ORDER BY sequence DESC, digest DESC LIMIT 1";
        let head = query_rows::<ChainRow>(&self.connection, sql, params![aircraft, actuator.get_name()])?.pop();
        let state = self.decode_value(&format_state_key(aircraft, actuator))?.unwrap_or_default();
        Ok(StoredChain { head: head.map(|row| row.record.compute_mark()), state })
    }
}

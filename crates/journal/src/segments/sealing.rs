//! Moves the oldest final rows into a segment while commits go on.
//!
//! A thread writes the files, and selects the rows to delete. The writer then lists the segment, and deletes those rows a few
//! at a time. A crash in between leaves rows in both places, and the next seal deletes them.

use std::collections::HashSet;
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_runtime::print_warning;
use rusqlite::{Connection, OptionalExtension, Row, params};
use serde::de::DeserializeOwned;

use super::pins::{Heads, Pins};
use super::segment::{Contents, write_segment};
use super::{Catalog, SegmentInfo, append_segment, find_directory};
use crate::chains::ChainRow;
use crate::checksum::decode_row;
use crate::transaction::encode_sequence;
use crate::{Entry, JournalReader, JournalWriter, is_damage, read_unix_time_ms};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// Between two transactions that delete rows.
const STEP_INTERVAL: Duration = Duration::from_millis(40);
/// About 20 ms of the writer's time. Fewer would write each page of the indexes more often.
const STEP_ROWS: usize = 1024;
/// The records of this many of a segment's last commands determine which chain records it takes.
const BOUNDARY_COMMANDS: usize = 64;

#[derive(Clone, Copy)]
pub struct SealLimits {
    pub min_segment_rows: usize,
    /// After the minimum, a segment ends at one in this many event IDs. So replicas agree again after one differing segment.
    pub boundary_period: u64,
    /// How many later changes must exist. A final row may still change soon after its outcome.
    pub retained_rows: usize,
}

impl Default for SealLimits {
    fn default() -> Self {
        Self { min_segment_rows: 32_768, boundary_period: 1024, retained_rows: 16_384 }
    }
}

impl SealLimits {
    fn get_max_segment_rows(self) -> usize {
        self.min_segment_rows + 8 * self.boundary_period as usize
    }
}

struct Plan {
    /// `None` once it is listed.
    segment: Option<SegmentInfo>,
    /// The number and the event ID of each row to delete.
    command_keys: Vec<(i64, i64)>,
    record_numbers: Vec<i64>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Waiting,
    Writing(JoinHandle<Result<Option<Plan>>>),
    Deleting(Box<Plan>),
}

#[derive(Default)]
pub struct Sealer {
    pub limits: SealLimits,
    phase: Phase,
    next_step_time: Option<Instant>,
    /// The journal's last event ID when no segment was due.
    checked_event_id: Option<u64>,
}

impl Sealer {
    /// Drops the plan, whose row numbers a new journal doesn't have.
    pub fn cancel_seal(&mut self) {
        (self.phase, self.checked_event_id) = (Phase::Waiting, None);
    }

    /// Returns how long [`JournalWriter::advance_seal`] has nothing to do.
    pub fn get_delay(&self) -> Duration {
        self.next_step_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }
}

/// Runs `sql`, which selects `entry` and `number`.
fn query_numbered_rows<T: DeserializeOwned>(
    connection: &Connection,
    sql: &str,
    parameters: [i64; 2],
) -> Result<Vec<(T, i64)>> {
    let decode_numbered_row = |row: &Row| Ok((decode_row(row)?, row.get(1)?));
    connection.prepare_cached(sql)?.query_and_then(parameters, decode_numbered_row)?.collect()
}

fn has_rows_after(connection: &Connection, event_id: u64, row_count: usize) -> Result<bool> {
    let sql = "SELECT 1 FROM commands INDEXED BY by_event WHERE event_id > ? LIMIT 1 OFFSET ?";
    Ok(connection.prepare_cached(sql)?.exists([event_id as i64, row_count as i64 - 1])?)
}

fn select_entries(connection: &Connection, previous_event_id: u64, limits: SealLimits) -> Result<Option<Vec<Entry>>> {
    let sql = "SELECT entry FROM commands INDEXED BY by_event WHERE event_id > ? ORDER BY event_id";
    let (mut statement, mut entries) = (connection.prepare(sql)?, Vec::new());
    for entry in statement.query_and_then([previous_event_id as i64], decode_row::<Entry>)? {
        let entry = entry?;
        let event_id = entry.event_id;
        if !entry.record.state.is_final() {
            continue;
        }
        entries.push(entry);
        let is_boundary = (event_id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(limits.boundary_period);
        if entries.len() >= limits.min_segment_rows && is_boundary || entries.len() >= limits.get_max_segment_rows() {
            return Ok(has_rows_after(connection, event_id, limits.retained_rows)?.then_some(entries));
        }
    }
    Ok(None)
}

/// Returns the chain records up to those of the last of `entries`, without each chain's newest.
fn select_chain_rows(connection: &Connection, entries: &[Entry], limits: SealLimits) -> Result<Vec<(ChainRow, i64)>> {
    let mut last_number = 0;
    for Entry { aircraft, record, .. } in entries.iter().rev().take(BOUNDARY_COMMANDS) {
        let Some(mark) = record.mark else { continue };
        let sql =
            "SELECT number FROM chain_records WHERE aircraft = ? AND actuator = ? AND sequence = ? AND digest = ?";
        let actuator = record.spec.action.get_actuator().get_name();
        let parameters = params![aircraft, actuator, encode_sequence(mark.sequence), mark.digest.0];
        let number = connection.prepare_cached(sql)?.query_one(parameters, |row| row.get(0)).optional()?;
        last_number = last_number.max(number.unwrap_or(0));
    }
    let sql = "SELECT entry, number FROM chain_records WHERE number <= ? ORDER BY number LIMIT ?";
    let mut rows = query_numbered_rows(connection, sql, [last_number, 16 * limits.get_max_segment_rows() as i64])?;
    let mut heads = Heads::default();
    rows.iter().for_each(|(row, _)| heads.observe_row(row));
    rows.retain(|(row, _)| !heads.contains_row(row));
    Ok(rows)
}

/// Writes the files of the next segment, if one is due.
fn plan_seal(path: &Path, limits: SealLimits) -> Result<Option<Plan>> {
    let reader = JournalReader::open_file(path)?;
    let connection = reader.begin_read()?.connection;
    let (catalog, directory) = (Catalog::load(&connection)?, find_directory(&connection)?);
    let Some(entries) = select_entries(&connection, catalog.get_last_event_id(), limits)? else { return Ok(None) };
    let (chain_rows, record_numbers) = select_chain_rows(&connection, &entries, limits)?.into_iter().unzip();
    let sql = "SELECT entry, number FROM commands INDEXED BY by_event WHERE event_id BETWEEN ? AND ?";
    let mut rows = query_numbered_rows::<Entry>(&connection, sql, [0, entries[entries.len() - 1].event_id as i64])?;
    drop(connection);

    let segment = Some(write_segment(&directory, &catalog.segments, &Contents { entries, chain_rows })?);
    rows.retain(|(entry, _)| entry.record.state.is_final());
    let mut pins = Pins::new(read_unix_time_ms());
    rows.iter().for_each(|(entry, _)| pins.observe_entry(entry));
    let pinned_event_ids = HashSet::<u64>::from_iter(pins.into_entries().map(|entry| entry.event_id));
    // Most indexes start with the aircraft, so each step then changes few of their pages.
    rows.sort_by_key(|(entry, number)| (entry.aircraft, *number));
    let mut command_keys = Vec::new();
    for (entry, number) in rows.iter().filter(|(entry, _)| !pinned_event_ids.contains(&entry.event_id)) {
        // An earlier segment may have lost its copy to damage.
        if entry.event_id > catalog.get_last_event_id() || !catalog.locate_id(&entry.record.spec.id)?.is_empty() {
            command_keys.push((*number, entry.event_id as i64));
        }
    }
    Ok(Some(Plan { segment, command_keys, record_numbers }))
}

impl Plan {
    fn perform_step(&self, connection: &Connection) -> Result<()> {
        self.segment.iter().try_for_each(|segment| append_segment(connection, segment))?;
        let mut statement = connection.prepare_cached("DELETE FROM commands WHERE number = ? AND event_id = ?")?;
        self.command_keys.iter().rev().take(STEP_ROWS).try_for_each(|&key| statement.execute(key).map(drop))?;
        let mut statement = connection.prepare_cached("DELETE FROM chain_records WHERE number = ?")?;
        let mut numbers = self.record_numbers.iter().rev().take(STEP_ROWS);
        Ok(numbers.try_for_each(|number| statement.execute([number]).map(drop))?)
    }

    /// Returns whether any work is left.
    fn finish_step(&mut self) -> bool {
        self.segment = None;
        self.command_keys.truncate(self.command_keys.len().saturating_sub(STEP_ROWS));
        self.record_numbers.truncate(self.record_numbers.len().saturating_sub(STEP_ROWS));
        !self.command_keys.is_empty() || !self.record_numbers.is_empty()
    }
}

impl JournalWriter {
    /// Takes the next step of sealing, if one is due. It fails only if the journal is damaged.
    pub fn advance_seal(&mut self) -> Result<()> {
        if !self.sealer.get_delay().is_zero() {
            return Ok(());
        }
        let delay = match self.take_seal_step() {
            Ok(true) => STEP_INTERVAL,
            Ok(false) => CHECK_INTERVAL,
            Err(error) if is_damage(&error) => return Err(error),
            Err(error) => {
                let path = self.get_path();
                print_warning!(
                    "gateway: cannot seal the old commands of {}, which keeps them: {error:#}",
                    path.display()
                );
                RETRY_INTERVAL
            }
        };
        self.sealer.next_step_time = Some(Instant::now() + delay);
        Ok(())
    }

    /// Returns whether a seal may be in progress.
    pub(crate) fn take_seal_step(&mut self) -> Result<bool> {
        let (limits, last_event_id) = (self.sealer.limits, Some(self.state.last_event_id));
        self.sealer.phase = match std::mem::take(&mut self.sealer.phase) {
            Phase::Waiting if self.sealer.checked_event_id == last_event_id => return Ok(false),
            Phase::Waiting => {
                let sealed_event_id = Catalog::load(&self.connection)?.get_last_event_id();
                if !has_rows_after(&self.connection, sealed_event_id, limits.min_segment_rows + limits.retained_rows)? {
                    self.sealer.checked_event_id = last_event_id;
                    return Ok(false);
                }
                let path = self.get_path();
                Phase::Writing(thread::Builder::new().name("sealing".into()).spawn(move || plan_seal(&path, limits))?)
            }
            Phase::Writing(thread) if !thread.is_finished() => Phase::Writing(thread),
            Phase::Writing(thread) => match thread.join().expect("sealing does not panic")? {
                Some(plan) => Phase::Deleting(Box::new(plan)),
                None => {
                    self.sealer.checked_event_id = last_event_id;
                    return Ok(false);
                }
            },
            Phase::Deleting(mut plan) => {
                self.run_transaction(false, |connection, _| plan.perform_step(connection))?;
                self.advance_checkpoint();
                if plan.finish_step() { Phase::Deleting(plan) } else { Phase::Waiting }
            }
        };
        Ok(true)
    }
}

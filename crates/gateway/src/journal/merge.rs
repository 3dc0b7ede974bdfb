//! Builds one gateway's journal from those that served its aircraft under an earlier fleet file.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use anyhow::Result;

use super::snapshot::Rows;
use super::{FleetId, JournalReader, JournalWriter, LogPosition, SnapshotChunk};

/// Returns the aircraft to which the replicated value `key` belongs. Such keys have its number as a segment.
fn parse_key_aircraft(key: &str) -> Option<u32> {
    key.split('/').find_map(|segment| segment.parse().ok())
}

/// Applies the rest of the journal's log. A power cut takes back entries' application, whose result a client may have seen.
pub fn apply_stored_entries(data_directory: &Path) -> Result<()> {
    let (mut writer, _) = JournalWriter::open_journal(data_directory)?;
    let log = writer.read_log()?;
    writer.apply_entries(&Vec::from_iter(log.entries.iter().filter(|entry| entry.index > log.applied.index)))?;
    Ok(())
}

/// Returns the rows of `aircraft`.
fn read_rows(
    data_directory: &Path,
    aircraft: &BTreeSet<u32>,
    has_shared_values: bool,
) -> Result<(Rows, LogPosition, u64)> {
    let (writer, _) = JournalWriter::open_journal(data_directory)?;
    let mut rows = Rows::default();
    JournalReader::open_journal(data_directory)?.export_snapshot(|chunk| {
        match chunk {
            SnapshotChunk::Commands(all) => {
                rows.entries.extend(all.into_iter().filter(|row| aircraft.contains(&row.aircraft)))
            }
            SnapshotChunk::ChainRecords(all) => {
                rows.chain_rows.extend(all.into_iter().filter(|row| aircraft.contains(&row.aircraft)))
            }
            SnapshotChunk::Events(all) => {
                rows.events.extend(all.into_iter().filter(|row| aircraft.contains(&row.aircraft)))
            }
            SnapshotChunk::Values(all) => rows.values.extend(all.into_iter().filter(|value| {
                parse_key_aircraft(&value.key).map_or(has_shared_values, |number| aircraft.contains(&number))
            })),
            SnapshotChunk::End { .. } => {}
        }
        true
    })?;
    Ok((rows, LogPosition { term: writer.state.term, index: writer.state.applied.index }, writer.state.last_event_id))
}

/// Merges `lists` by time, and keeps the order within each even where its clock went back.
fn merge_by_time<T>(lists: Vec<Vec<T>>, get_time_us: impl Fn(&T) -> u64) -> Vec<T> {
    let mut rows = Vec::new();
    for list in lists {
        let mut latest_us = 0;
        for row in list {
            latest_us = latest_us.max(get_time_us(&row));
            rows.push((latest_us, row));
        }
    }
    rows.sort_by_key(|(time_us, _)| *time_us);
    rows.into_iter().map(|(_, row)| row).collect()
}

/// Creates a journal in `output_directory` from the given aircraft's rows in each of `sources`, on which
/// [`apply_stored_entries`] has run. Values that belong to no aircraft, such as the tokens, come from the first.
pub fn merge_journals(sources: &[(&Path, &BTreeSet<u32>)], fleet_id: FleetId, output_directory: &Path) -> Result<()> {
    let (mut entry_lists, mut event_lists, mut chain_rows, mut values) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let (mut applied, mut last_event_id) = (LogPosition::default(), 0);
    for (index, (directory, aircraft)) in sources.iter().enumerate() {
        let (rows, position, event_id) = read_rows(directory, aircraft, index == 0)?;
        // P2: the next epoch must differ from each in which a source verified its chains.
        applied = LogPosition { term: applied.term.max(position.term), index: applied.index.max(position.index + 1) };
        last_event_id = last_event_id.max(event_id);
        entry_lists.push(rows.entries);
        event_lists.push(rows.events);
        chain_rows.extend(rows.chain_rows);
        values.extend(rows.values);
    }
    let mut entries = merge_by_time(entry_lists, |entry| entry.stages.first().map_or(0, |stage| stage.time_unix_us));
    let mut events = merge_by_time(event_lists, |event| event.time_unix_us);
    // Event IDs and the events' times are cursors, so each must be unique.
    let (mut event_ids, mut times_us) = (HashSet::new(), HashSet::new());
    for event_id in
        entries.iter_mut().map(|entry| &mut entry.event_id).chain(events.iter_mut().map(|event| &mut event.event_id))
    {
        if !event_ids.insert(*event_id) {
            last_event_id += 1;
            *event_id = last_event_id;
        }
    }
    for event in &mut events {
        while !times_us.insert(event.time_unix_us) {
            event.time_unix_us += 1;
        }
    }
    let mut chunks = [
        SnapshotChunk::Commands(entries),
        SnapshotChunk::ChainRecords(chain_rows),
        SnapshotChunk::Values(values),
        SnapshotChunk::Events(events),
    ]
    .into_iter();
    let (mut writer, _) = JournalWriter::open_journal(output_directory)?;
    writer.set_fleet_id(fleet_id)?;
    writer.import_snapshot(|| Ok(chunks.next().unwrap_or(SnapshotChunk::End { applied, last_event_id })))?;
    // The result is copied as a file, so nothing may be left for the writer's threads to move.
    Ok(writer.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
}

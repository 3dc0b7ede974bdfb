//! Keeps a replica's earlier journal if it holds anything that its group has lost.
//!
//! That happens when the other two replicas started an epoch without this one, on stale or empty disks. Nothing is
//! merged: the group fetches the commands from the aircraft, and an operator can restore the kept file.

use std::fs::{self, File};
use std::path::Path;
use std::thread;

use anyhow::Result;
use gerrow_api::AircraftEvent;
use gerrow_runtime::print_warning;

use super::backup::copy_database;
use super::checksum::decode_row;
use super::segments::Catalog;
use super::transaction::{find_entry, find_unsealed_entry};
use super::{Entry, JournalReader, JournalWriter, LogPosition};

const EXTENSION: &str = "diverged";

impl JournalWriter {
    /// Runs `replace_journal`. The earlier contents stay in a file of their own until they prove redundant.
    pub fn keep_diverged_copy<T>(&mut self, replace_journal: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let LogPosition { term, index } = self.state.applied;
        let (path, copy_path) =
            (self.get_path(), self.get_path().with_added_extension(format!("{term}-{index}.{EXTENSION}")));
        copy_database(&self.connection, self.get_directory())?.persist(&copy_path)?;
        File::open(self.get_directory())?.sync_all()?;
        let result = replace_journal(self)?;
        // The comparison reads every row, which must not delay this replica's writes.
        thread::Builder::new().name("comparison".into()).spawn(move || match count_lost_rows(&copy_path, &path) {
            Ok((0, 0)) => drop(fs::remove_file(copy_path)),
            Ok((command_count, event_count)) => print_warning!(
                "gateway: this replica's earlier journal has {command_count} commands and {event_count} events that the \
                 group's lacks, in whole or in part. It is kept as {}; `gerrow restore` can put it back.",
                copy_path.display()
            ),
            Err(error) => print_warning!("gateway: cannot read {}, which is kept: {error:#}", copy_path.display()),
        })?;
        Ok(result)
    }
}

/// Returns how many commands and how many events of the journal at `copy_path` the one at `path` lacks.
pub fn count_lost_rows(copy_path: &Path, path: &Path) -> Result<(usize, usize)> {
    let (copy, current) = (JournalReader::open_file(copy_path)?, JournalReader::open_file(path)?);
    let (copy, mut command_count, mut event_count) = (copy.begin_read()?, 0, 0);
    let mut compare_entry = |Entry { aircraft, record, stages, .. }| {
        let counterpart = find_entry(&current.begin_read()?.connection, aircraft, &record.spec.id)?;
        command_count += usize::from(counterpart.is_none_or(|counterpart| !counterpart.stages.starts_with(&stages)));
        anyhow::Ok(())
    };
    for entry in copy.connection.prepare("SELECT entry FROM commands")?.query_and_then([], decode_row::<Entry>)? {
        compare_entry(entry?)?;
    }
    let (catalog, current_catalog) =
        (Catalog::load(&copy.connection)?, Catalog::load(&current.begin_read()?.connection)?);
    for segment in catalog.segments.iter().filter(|segment| !current_catalog.has_file(segment)) {
        for entry in catalog.read_rows(segment)?.0 {
            if find_unsealed_entry(&copy.connection, entry.aircraft, &entry.record.spec.id)?.is_none() {
                compare_entry(entry)?;
            }
        }
    }
    for event in copy.connection.prepare("SELECT entry FROM events")?.query_and_then([], decode_row::<AircraftEvent>)? {
        let event = event?;
        event_count += usize::from(current.begin_read()?.list_events(event.event_id - 1, 1)? != [event]);
    }
    Ok((command_count, event_count))
}

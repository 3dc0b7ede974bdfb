//! What a start of the journal means for the fleet record, which the gateway keeps among its values.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;

use crate::owner::query_unless_damaged;
use crate::raft_log::store_state;
use crate::rebuild::create_log_position;
use crate::schema::{VERSION, read_version};
use crate::{CONFIRMED_CHANGES_KEY, FILE_NAME, JournalWriter};

pub const FLEET_RECORD_KEY: &str = "fleet/record";
/// Up to version 4, replicas merged their token files in this value.
pub const MERGED_TOKENS_KEY: &str = "operators/tokens";
/// An empty file, which exists from a restore until the next start.
const RESTORE_MARKER_NAME: &str = "restored-backup";

/// Returns whether the journal in `data_directory` is an earlier release's, and not a restored backup.
pub fn is_upgrade_due(data_directory: &Path) -> Result<bool> {
    // A journal that stays unreadable is rebuilt, and may be older than a revocation.
    let version = query_unless_damaged(&data_directory.join(FILE_NAME), read_version).unwrap_or(None);
    Ok(version.is_some_and(|version| version < VERSION) && !data_directory.join(RESTORE_MARKER_NAME).try_exists()?)
}

/// Call it before the backup replaces the journal.
pub fn mark_as_restored(data_directory: &Path) -> Result<()> {
    File::create(data_directory.join(RESTORE_MARKER_NAME))?;
    Ok(File::open(data_directory)?.sync_all()?)
}

impl JournalWriter {
    /// Deletes the operators of a restored backup, which lacks the later revocations, and marks its changes as unconfirmed.
    pub(crate) fn discard_restored_operators(&mut self) -> Result<()> {
        let marker_path = self.get_directory().join(RESTORE_MARKER_NAME);
        if !marker_path.try_exists()? {
            return Ok(());
        }
        let log = self.read_log()?;
        self.apply_entries(&Vec::from_iter(log.entries.iter().filter(|entry| entry.index > log.applied.index)))?;
        self.run_transaction(true, |connection, state| {
            let keys = [FLEET_RECORD_KEY, MERGED_TOKENS_KEY, CONFIRMED_CHANGES_KEY];
            connection.execute("DELETE FROM stored_values WHERE key IN (?, ?, ?)", keys)?;
            // The rows no longer follow from the log, so other replicas must copy them instead of replaying it.
            connection.execute("DELETE FROM raft_log", [])?;
            state.applied = create_log_position(state.last_event_id.max(1), 0)?;
            state.base = state.applied;
            state.term = state.term.max(state.applied.term);
            store_state(connection, state)
        })?;
        fs::remove_file(marker_path)?;
        Ok(File::open(self.get_directory())?.sync_all()?)
    }
}

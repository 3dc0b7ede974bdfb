//! The journal's only writer.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::{Result, bail};
use gerrow_runtime::files::create_directory_durably;
use raft::eraftpb::Entry as LogEntry;
use rusqlite::{Connection, TransactionBehavior};

use super::checkpoint::Checkpointer;
use super::raft_log::{ReplicaState, read_last_position, read_state, store_state};
use super::rebuild::prepare_file;
use super::segments::{Sealer, get_segment_directory, remove_partial_files};
use super::transaction::apply_transaction;
use super::witness::Witness;
use super::{Applied, FILE_NAME, LogPosition, open_connection};

/// A download passes through the write-ahead log, which is cut to this size afterwards.
const MAX_IDLE_LOG_BYTES: i64 = 256 << 20;

pub struct JournalWriter {
    pub(super) checkpointer: Checkpointer,
    pub(super) connection: Connection,
    pub(super) state: ReplicaState,
    pub(crate) witness: Witness,
    pub(crate) sealer: Sealer,
    data_directory: PathBuf,
    /// Two gateways on one journal would both sign for its aircraft.
    _directory_lock: File,
}

/// Creates `data_directory`, and keeps other writers out of it until the result is dropped.
pub fn lock_directory(data_directory: &Path) -> Result<File> {
    create_directory_durably(data_directory)?;
    let directory = File::open(data_directory)?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another gateway is using it"),
        result => Ok(result.map(|()| directory)?),
    }
}

impl JournalWriter {
    /// Opens the journal after creating, migrating or rebuilding it. Also returns the results of its periodic check.
    pub fn open_journal(data_directory: &Path) -> Result<(Self, Receiver<Result<()>>)> {
        let directory = lock_directory(data_directory)?;
        let verification_results = prepare_file(data_directory)?;
        let path = data_directory.join(FILE_NAME);
        remove_partial_files(&get_segment_directory(&path));
        let connection = open_connection(&path)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.pragma_update(None, "journal_size_limit", MAX_IDLE_LOG_BYTES)?;
        connection.pragma_update(None, "cache_size", -32 * 1024)?;
        let (checkpointer, state) = (Checkpointer::new(path, &connection)?, read_state(&connection)?);
        let (witness, data_directory) =
            (Witness::verify_journal(data_directory, &connection)?, data_directory.to_owned());
        Ok((
            Self {
                checkpointer,
                connection,
                state,
                witness,
                sealer: Sealer::default(),
                data_directory,
                _directory_lock: directory,
            },
            verification_results,
        ))
    }

    pub fn get_directory(&self) -> &Path {
        &self.data_directory
    }

    pub fn get_path(&self) -> PathBuf {
        self.data_directory.join(FILE_NAME)
    }

    /// Applies committed entries. That needs no fsync, since a start applies them again from the log.
    pub fn apply_entries(&mut self, entries: &[&LogEntry]) -> Result<Vec<Applied>> {
        let Some(&last) = entries.last() else { return Ok(Vec::new()) };
        let results = self.run_transaction(false, |connection, state| {
            let mut results = Vec::new();
            // Each leader starts its term with an empty entry.
            for entry in entries.iter().filter(|entry| !entry.data.is_empty()) {
                results.push(apply_transaction(
                    connection,
                    &postcard::from_bytes(&entry.data)?,
                    &mut state.last_event_id,
                )?);
            }
            state.applied = LogPosition::from(last);
            store_state(connection, state)?;
            Ok(results)
        })?;
        // An edit may have changed the journal ID.
        if results.iter().any(|applied| !applied.edit_results.is_empty()) {
            self.witness.observe_commit(&self.connection, None);
        }
        Ok(results)
    }

    /// Call it after each transaction's result has been passed on. The next transaction repairs a failure.
    pub fn advance_checkpoint(&mut self) {
        let _ = self.checkpointer.advance_checkpoint(&self.connection);
    }

    /// Call it at an orderly stop, so that the database file alone has every commit, also while another thread has an idle
    /// connection. After a failure, or beside an open read transaction, the log keeps them.
    pub fn empty_log(&mut self) {
        let _ = self.connection.busy_timeout(std::time::Duration::from_millis(100));
        let _ = self.checkpointer.run_writer_checkpoint(&self.connection, "TRUNCATE");
    }

    /// Keeps the changes that `write` makes to the database and to the state only if the transaction commits.
    pub(super) fn run_transaction<T>(
        &mut self,
        is_synced: bool,
        write: impl FnOnce(&Connection, &mut ReplicaState) -> Result<T>,
    ) -> Result<T> {
        self.checkpointer.prepare_transaction(&self.connection)?;
        let commit_changes = || {
            self.connection.pragma_update(None, "synchronous", if is_synced { "FULL" } else { "NORMAL" })?;
            let transaction = self.connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let mut state = self.state;
            let result = write(&transaction, &mut state)?;
            transaction.commit()?;
            self.state = state;
            Ok(result)
        };
        self.checkpointer.observe_result(commit_changes())
    }
}

impl Drop for JournalWriter {
    /// The last connection to close copies the rest of the log and deletes it. While the log is the only durable copy of
    /// some pages, this one therefore stays open until the process ends.
    fn drop(&mut self) {
        // Only open commands need the witness, which would otherwise stay until the machine's next boot.
        let sql = "SELECT 1 FROM commands INDEXED BY by_state WHERE state IN ('queued', 'sent', 'bound', 'unknown')";
        if self.connection.prepare(sql).and_then(|mut statement| statement.exists([])) == Ok(false)
            && read_last_position(&self.connection).is_ok_and(|last| last == self.state.applied)
        {
            self.witness.revoke_proof();
        }
        self.checkpointer.join_thread();
        if self.checkpointer.rewrite_if_due(&self.connection).is_err()
            && let Ok(replacement) = Connection::open_in_memory()
        {
            std::mem::forget(std::mem::replace(&mut self.connection, replacement));
        }
    }
}

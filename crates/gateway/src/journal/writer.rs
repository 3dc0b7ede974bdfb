//! The journal's only writer.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::mpsc::Receiver;

use anyhow::{Result, bail};
use gerrow_runtime::files::create_directory_durably;
use raft::eraftpb::Entry as LogEntry;
use rusqlite::{Connection, TransactionBehavior};

use super::checkpoint::Checkpointer;
use super::raft_log::{ReplicaState, read_state, store_state};
use super::rebuild::prepare_file;
use super::transaction::apply_transaction;
use super::{Applied, FILE_NAME, LogPosition, open_connection};

/// A download passes through the write-ahead log, which is cut to this size afterwards.
const MAX_IDLE_LOG_BYTES: i64 = 256 << 20;

pub struct JournalWriter {
    pub(super) checkpointer: Checkpointer,
    pub(super) connection: Connection,
    pub(super) state: ReplicaState,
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
        let connection = open_connection(&path)?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.pragma_update(None, "journal_size_limit", MAX_IDLE_LOG_BYTES)?;
        connection.pragma_update(None, "cache_size", -32 * 1024)?;
        let (checkpointer, state) = (Checkpointer::new(path, &connection)?, read_state(&connection)?);
        let data_directory = data_directory.to_owned();
        Ok((Self { checkpointer, connection, state, data_directory, _directory_lock: directory }, verification_results))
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
        self.run_transaction(false, |connection, state| {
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
        })
    }

    /// Call it after each transaction's result has been passed on. The next transaction repairs a failure.
    pub fn advance_checkpoint(&mut self) {
        let _ = self.checkpointer.advance_checkpoint(&self.connection);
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
        self.checkpointer.join_thread();
        if self.checkpointer.rewrite_if_due(&self.connection).is_err()
            && let Ok(replacement) = Connection::open_in_memory()
        {
            std::mem::forget(std::mem::replace(&mut self.connection, replacement));
        }
    }
}

//! Creates the journal's file: empty, from a file of an earlier version, or from the intact rows of a damaged one.
//!
//! A rebuilt journal has a log position below that of any group, so a replica's peers then replace it with theirs. A
//! single gateway fills its gaps from the aircraft. The old file is kept.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use gerrow_runtime::files::{describe_denied_access, find_quarantine_path, find_unused_path, ignore_absence};
use gerrow_runtime::print_warning;
use rusqlite::Connection;
use rustix::io::Errno;

use super::chains::verify_chains;
use super::checksum::{Damage, is_damage};
use super::migration::migrate_file;
use super::raft_log::ReplicaState;
use super::salvage::salvage_journal;
use super::schema::{VERSION, read_version, store_version};
use super::snapshot::{SnapshotChunk, load_chunks};
use super::verification::{verify_journal, verify_pages};
use super::{FILE_NAME, LogPosition, open_connection, write_ahead_log};
use crate::InvalidSettings;
use gerrow_page_checksums::reserve_trailers;
use gerrow_page_checksums::store_all_checksums;

/// A start waits this long for the check of the whole file, which then goes on beside the gateway.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(1);
/// It checks this many of the newest chain records in any case. Only recent pages can have lost a write unnoticed.
const START_CHECK_RECORDS: u32 = 10_000;
/// A salvage inserts into the indexes in random order.
const BUILD_CACHE_KIB: i64 = 64 * 1024;
const VERIFICATION_INTERVAL: Duration = Duration::from_hours(24);
pub const MARKER_FILE_NAME: &str = "journal-damage.txt";
const FILE_SUFFIXES: [&str; 3] = ["-wal", "-shm", ""];

/// Makes the next start rebuild the journal.
pub fn mark_as_damaged(data_directory: &Path, cause: &anyhow::Error) -> Result<()> {
    Ok(fs::write(data_directory.join(MARKER_FILE_NAME), format!("{cause:#}"))?)
}

/// Leaves a journal of the current version in `data_directory`, and returns the results of its checks. A new
/// file counts as checked.
pub fn prepare_file(data_directory: &Path) -> Result<Receiver<Result<()>>> {
    let (path, marker_path) = (data_directory.join(FILE_NAME), data_directory.join(MARKER_FILE_NAME));
    let new_path = path.with_added_extension("new");
    if path.try_exists()? {
        let is_log_damaged = write_ahead_log::keep_if_damaged(&add_suffix(&path, "-wal"));
        let kept_path = match inspect_file(&path, &marker_path, &new_path, is_log_damaged) {
            Ok(Inspection::Current(results)) => {
                // An interrupted restore must not take effect at a later start.
                let _ = fs::remove_file(new_path);
                return Ok(results);
            }
            Ok(Inspection::Migrated { version }) => find_unused_path(|number| match number {
                1 => path.with_added_extension(format!("version-{version}")),
                _ => path.with_added_extension(format!("version-{version}.{number}")),
            }),
            Err(error) if is_damage(&error) => {
                let command_count = build_file(&new_path, |connection| salvage_journal(&path, connection))?;
                let kept_path = find_quarantine_path(&path);
                print_warning!(
                    "gateway: {} is damaged ({error:#}). It is kept as {}. A new journal has its {command_count} intact \
                     commands, and gets the rest from the other replicas or the aircraft. Check the disk.",
                    path.display(),
                    kept_path.display()
                );
                kept_path
            }
            Err(error) => return Err(error),
        };
        move_database(&path, &kept_path)?;
    } else if !new_path.try_exists()? {
        build_file(&new_path, |connection| load_rows(connection, [], None))?;
    }
    // SQLite too discards a write-ahead log that has no database.
    for obsolete_path in [marker_path, add_suffix(&path, "-wal")] {
        ignore_absence(fs::remove_file(obsolete_path))?;
    }
    fs::rename(new_path, &path)?;
    File::open(data_directory)?.sync_all()?;
    let (sender, results) = mpsc::channel();
    sender.send(Ok(()))?;
    start_verification(path, VERIFICATION_INTERVAL, sender)?;
    Ok(results)
}

/// The write-ahead log has both names while the database is renamed, so no interruption separates the two.
pub fn move_database(path: &Path, kept_path: &Path) -> Result<()> {
    let directory = File::open(path.parent().context("the database has no directory")?)?;
    let [log_path, kept_log_path] = [path, kept_path].map(|path| add_suffix(path, "-wal"));
    if path.try_exists()? {
        // An interrupted move may have left this link.
        ignore_absence(fs::remove_file(&kept_log_path))?;
        match ignore_absence(fs::metadata(&log_path))? {
            Some(log) if log.is_dir() => fs::rename(&log_path, kept_log_path)?,
            Some(_) => fs::hard_link(&log_path, kept_log_path)?,
            None => {}
        }
        directory.sync_all()?;
        fs::rename(path, kept_path)?;
        directory.sync_all()?;
    }
    let index_path = add_suffix(path, "-shm");
    if index_path.try_exists()? {
        fs::rename(index_path, add_suffix(kept_path, "-shm"))?;
    }
    ignore_absence(fs::remove_file(log_path))?;
    Ok(directory.sync_all()?)
}

enum Inspection {
    Current(Receiver<Result<()>>),
    /// The new file has been built from this earlier version.
    Migrated {
        version: u32,
    },
}

fn inspect_file(path: &Path, marker_path: &Path, new_path: &Path, is_log_damaged: bool) -> Result<Inspection> {
    if let Some(message) = FILE_SUFFIXES.iter().find_map(|suffix| describe_denied_access(&add_suffix(path, suffix))) {
        bail!(InvalidSettings(message));
    }
    if marker_path.try_exists()? {
        bail!(Damage(fs::read_to_string(marker_path)?));
    }
    for path in FILE_SUFFIXES.map(|suffix| add_suffix(path, suffix)) {
        if let Err(error) = File::options().read(true).write(true).open(&path)
            && error.kind() != ErrorKind::NotFound
        {
            let message = format!("cannot open {}: {error}", path.display());
            // A lack of resources says nothing about the file.
            let is_exhausted = matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM));
            return Err(if is_exhausted { anyhow!(message) } else { Damage(message).into() });
        }
    }
    let connection = open_connection(path)?;
    if let version @ ..VERSION = read_version(&connection)? {
        build_file(new_path, |target| migrate_file(&connection, version, target))?;
        return Ok(Inspection::Migrated { version });
    }
    // A backup is in rollback mode, which can't be left while the check reads it.
    connection.pragma_update(None, "journal_mode", "WAL")?;
    verify_chains(&connection, VERSION, if is_log_damaged { u32::MAX } else { START_CHECK_RECORDS })?;
    if is_log_damaged {
        // A checkpoint may have copied pages of the commits that the log has lost, so any page may be inconsistent.
        verify_pages(&connection)?;
    }
    let (sender, results) = mpsc::channel();
    start_verification(path.to_owned(), Duration::ZERO, sender.clone())?;
    if let Ok(result) = results.recv_timeout(VERIFICATION_TIMEOUT) {
        result?;
        sender.send(Ok(()))?;
    }
    Ok(Inspection::Current(results))
}

fn start_verification(path: PathBuf, first_delay: Duration, sender: Sender<Result<()>>) -> Result<()> {
    thread::Builder::new().name("verification".into()).spawn(move || {
        thread::sleep(first_delay);
        loop {
            let result = verify_journal(&path);
            if result.as_ref().is_err_and(is_damage) | sender.send(result).is_err() {
                return;
            }
            thread::sleep(VERIFICATION_INTERVAL);
        }
    })?;
    Ok(())
}

/// Returns the position of a journal that no Raft log has led to.
pub fn create_log_position(last_event_id: u64, row_count: u64) -> Result<LogPosition> {
    // P2: Raft takes equal positions for equal contents, and two replicas that salvage one journal lose different rows.
    let index = if last_event_id > 0 { (row_count + 1) << u32::BITS | u64::from(getrandom::u32()?) } else { 0 };
    // Event IDs follow the clock, so of several rebuilt journals the newest is the most advanced.
    Ok(LogPosition { term: last_event_id, index })
}

/// The term and the last position of a Raft log.
pub type LogEnd = (u64, LogPosition);

/// Creates the tables with the rows of `chunks`, and returns the state that it has stored. `log_end` is given if the rows
/// are all that a log has held.
pub fn load_rows(
    connection: &Connection,
    chunks: impl IntoIterator<Item = Result<SnapshotChunk>>,
    log_end: Option<LogEnd>,
) -> Result<ReplicaState> {
    let (mut chunks, mut last_event_id, mut row_count) = (chunks.into_iter(), 0, 0);
    let mut state = ReplicaState { term: log_end.map_or(0, |(term, _)| term), ..ReplicaState::default() };
    load_chunks(connection, &mut state, || {
        let Some(chunk) = chunks.next().transpose()? else {
            let applied =
                log_end.map_or_else(|| create_log_position(last_event_id, row_count), |(_, last)| Ok(last))?;
            return Ok(SnapshotChunk::End { applied, last_event_id });
        };
        match &chunk {
            SnapshotChunk::Commands(entries) => {
                last_event_id = entries.iter().map(|entry| entry.event_id).fold(last_event_id, u64::max);
                row_count += entries.len() as u64;
            }
            SnapshotChunk::Events(events) => {
                last_event_id = events.iter().map(|event| event.event_id).fold(last_event_id, u64::max);
            }
            _ => {}
        }
        Ok(chunk)
    })?;
    Ok(state)
}

/// Calls `fill_database` in one transaction on an empty database. `path` appears only when it is complete.
pub fn build_file<T>(path: &Path, fill_database: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
    let partial_path = path.with_extension("partial");
    // After `ENOSPC`, the partial file holds the free space that the record and the logs need.
    let result = write_database(&partial_path, fill_database).inspect_err(|_| drop(fs::remove_file(&partial_path)))?;
    fs::rename(partial_path, path)?;
    Ok(result)
}

fn write_database<T>(path: &Path, fill_database: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
    let file = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
    let mut connection = Connection::open(path)?;
    reserve_trailers(&connection)?;
    connection.pragma_update(None, "journal_mode", "OFF")?;
    connection.pragma_update(None, "synchronous", "OFF")?;
    connection.pragma_update(None, "cache_size", -BUILD_CACHE_KIB)?;
    let transaction = connection.transaction()?;
    let result = fill_database(&transaction)?;
    store_version(&transaction, VERSION)?;
    transaction.commit()?;
    connection.pragma_update(None, "journal_mode", "WAL")?;
    drop(connection);
    store_all_checksums(&file)?;
    file.sync_all()?;
    Ok(result)
}

pub fn add_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}

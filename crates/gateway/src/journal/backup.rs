//! Copies of the journal, for `gerrow backup` and `gerrow restore` (journal/journal-bounds.md).

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rusqlite::Connection;
use tempfile::NamedTempFile;

use super::owner::{find_fleet_id, open_without_writing};
use super::rebuild::{MARKER_FILE_NAME, move_database};
use super::schema::{VERSION, read_version};
use super::verification::{verify_journal, verify_pages};
use super::writer::lock_directory;
use super::{FILE_NAME, FleetId, open_connection};

pub struct BackupSummary {
    /// `None` for a journal that is older than fleet IDs.
    pub fleet_id: Option<FleetId>,
    pub command_count: u64,
}

/// Copies one commit's state into a synced temporary file. Unlike SQLite's backup API, it does not restart at each commit.
pub fn copy_database(connection: &Connection, output_directory: &Path) -> Result<NamedTempFile> {
    let copy = NamedTempFile::new_in(output_directory)?;
    connection.execute("VACUUM INTO ?", [copy.path().to_str().context("the directory's path is not UTF-8")?])?;
    copy.as_file().sync_all()?;
    Ok(copy)
}

fn verify_copy(path: &Path) -> Result<BackupSummary> {
    let connection = open_connection(path)?;
    // A gateway checks the rows of an older version when it migrates them.
    if read_version(&connection)? == VERSION { verify_journal(path) } else { verify_pages(&connection) }?;
    let command_count: i64 = connection.query_one("SELECT count(*) FROM commands", [], |row| row.get(0))?;
    Ok(BackupSummary { fleet_id: find_fleet_id(&connection).ok().flatten(), command_count: command_count as u64 })
}

/// Writes a verified copy of the journal to the new file `backup_path`. The gateway may be running.
pub fn back_up_journal(data_directory: &Path, backup_path: &Path) -> Result<BackupSummary> {
    ensure!(!backup_path.try_exists()?, "the output file exists; choose another name");
    let backup_path = std::path::absolute(backup_path)?;
    let output_directory = backup_path.parent().context("the output path names no file")?;
    let copy = copy_database(&open_connection(&data_directory.join(FILE_NAME))?, output_directory)?;
    let summary = verify_copy(copy.path()).context("the journal is damaged")?;
    copy.persist_noclobber(&backup_path)?;
    File::open(output_directory)?.sync_all()?;
    Ok(summary)
}

/// Installs a backup in the directory of a stopped gateway, and returns where the replaced journal is kept, if any.
///
/// P2: nothing marks the result as stale, since no start trusts its disk.
pub fn restore_journal(backup_path: &Path, data_directory: &Path) -> Result<(BackupSummary, Option<PathBuf>)> {
    File::open(backup_path)?;
    let directory = lock_directory(data_directory)?;
    let read_backup = || {
        let copy = copy_database(&open_without_writing(backup_path)?, data_directory)?;
        anyhow::Ok((verify_copy(copy.path())?, copy))
    };
    let (summary, copy) = read_backup().context("the file is not an intact journal")?;
    let path = data_directory.join(FILE_NAME);
    let stored_id = open_without_writing(&path).and_then(|connection| find_fleet_id(&connection)).ok().flatten();
    if let Some((backup_id, stored_id)) = summary.fleet_id.zip(stored_id) {
        ensure!(backup_id == stored_id, "the file belongs to fleet {backup_id}; expected {stored_id}");
    }
    // After a crash between the renames, the next start completes the restore from this name.
    let new_path = path.with_added_extension("new");
    copy.persist(&new_path)?;
    let mut kept_paths = (1..).map(|number| path.with_added_extension(format!("replaced-{number}")));
    let kept_path = kept_paths.find(|path| !path.exists()).expect("the numbers don't end");
    let has_journal = path.try_exists()?;
    move_database(&path, &kept_path)?;
    let marker_path = data_directory.join(MARKER_FILE_NAME);
    if marker_path.try_exists()? {
        fs::remove_file(marker_path)?;
    }
    fs::rename(new_path, path)?;
    directory.sync_all()?;
    Ok((summary, has_journal.then_some(kept_path)))
}

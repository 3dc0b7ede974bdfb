//! Copies of the journal, for `gerrow backup` and `gerrow restore` (journal/decisions/journal-bounds.md).

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use gerrow_runtime::files::{create_inherited_directory, find_unused_path, inherit_owner};
use rusqlite::config::DbConfig;
use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags, OptionalExtension, params_from_iter};
use tempfile::NamedTempFile;

use super::checksum::encode_row;
use super::migration::{get_entry_decoder, verify_old_file};
use super::owner::{
    find_fleet_id_of_any_version, has_table, is_io_failure, open_without_writing, query_unless_damaged, read_fleet_id,
};
use super::rebuild::{MARKER_FILE_NAME, add_suffix, move_database};
use super::schema::{VERSION, read_version};
use super::segments::{
    copy_files, count_commands, embed_files, extract_files, get_segment_directory, lacks_embedded_files,
};
use super::telemetry_backup::{add_telemetry, extract_telemetry};
use super::verification::verify_copied_tables;
use super::write_ahead_log::find_damage;
use super::writer::lock_directory;
use super::{FILE_NAME, FleetId, open_connection, query_rows};
use gerrow_page_checksums::store_all_checksums;

/// The row of `replica_state` in which a backup names its gateway's index and its layout's generation. No live journal has it.
const GATEWAY_INDEX_ROW: i64 = 3;

/// Of the temporary copies of every release.
const TEMPORARY_PREFIX: &str = ".tmp";
const COPY_PREFIX: &str = ".tmp-gerrow-";
const DAMAGED_BACKUP_MESSAGE: &str = "the file is not an intact journal";

#[derive(Clone, Copy)]
pub struct BackupLocation<'a> {
    pub path: &'a Path,
    /// Where the segments are, if not in the file. Any number of backups can share it.
    pub segment_directory: Option<&'a Path>,
}

impl<'a, P: AsRef<Path> + ?Sized> From<&'a P> for BackupLocation<'a> {
    fn from(path: &'a P) -> Self {
        Self { path: path.as_ref(), segment_directory: None }
    }
}

pub struct BackupSummary {
    /// `None` for a journal that is older than fleet IDs.
    pub fleet_id: Option<FleetId>,
    pub command_count: u64,
}

/// Copies one commit's state into a synced temporary file. Unlike SQLite's backup API, it does not restart at each commit.
pub fn copy_database(connection: &Connection, output_directory: &Path) -> Result<NamedTempFile> {
    let copy = copy_without_checksums(connection, output_directory)?;
    store_all_checksums(copy.as_file())?;
    copy.as_file().sync_all()?;
    Ok(copy)
}

/// The copy is synced only if `connection` syncs its own writes.
fn copy_without_checksums(connection: &Connection, output_directory: &Path) -> Result<NamedTempFile> {
    let copy = NamedTempFile::with_prefix_in(COPY_PREFIX, output_directory)?;
    // On a file system without locks, `remove_abandoned_copies` removes nothing.
    let _ = copy.as_file().lock_shared();
    connection.execute("VACUUM INTO ?", [copy.path().to_str().context("the directory's path is not UTF-8")?])?;
    Ok(copy)
}

/// Copies the journal in `backup`, without the telemetry and the segments. Those can be far larger than the rest, so the
/// intermediate copy that still has them is neither checksummed nor synced.
fn extract_journal(backup: &Connection, output_directory: &Path) -> Result<NamedTempFile> {
    backup.pragma_update(None, "synchronous", "OFF")?;
    let intermediate = copy_without_checksums(backup, output_directory)?;
    let connection = Connection::open_with_flags(intermediate.path(), OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.pragma_update(None, "synchronous", "OFF")?;
    connection.execute_batch(
        "DROP TABLE IF EXISTS telemetry; DROP TABLE IF EXISTS telemetry_rows; DROP TABLE IF EXISTS segment_files",
    )?;
    store_origin(&connection, None)?;
    copy_database(&connection, output_directory)
}

/// Deletes the copies that interrupted backups have left. A running backup locks its own before it writes to it.
fn remove_abandoned_copies(output_directory: &Path) {
    let is_copy = |path: &PathBuf| {
        let suffix = path.file_name().and_then(|name| name.to_str()?.strip_prefix(COPY_PREFIX));
        suffix.is_some_and(|suffix| suffix.chars().all(|character| character.is_ascii_alphanumeric()))
    };
    // A copy that stays only takes space.
    for path in fs::read_dir(output_directory).into_iter().flatten().flatten().map(|file| file.path()).filter(is_copy) {
        let is_abandoned = |file: File| file.metadata().is_ok_and(|file| file.len() > 0) && file.try_lock().is_ok();
        if File::open(&path).is_ok_and(is_abandoned) {
            let _ = ["-journal", ""].map(|suffix| fs::remove_file(add_suffix(&path, suffix)));
        }
    }
}

fn verify_copy(path: &Path, segment_directory: &Path) -> Result<BackupSummary> {
    let connection = open_connection(path)?;
    let command_count = match read_version(&connection)? {
        VERSION => verify_copied_tables(&connection, segment_directory).and_then(|()| count_commands(&connection))?,
        version => {
            verify_old_file(&connection, version)?;
            connection.query_one("SELECT count(*) FROM commands", [], |row| row.get::<_, i64>(0))? as u64
        }
    };
    let fleet_id = find_fleet_id_of_any_version(&connection)?;
    Ok(BackupSummary { fleet_id, command_count })
}

/// Opens a database that no process has open, and creates or changes no file beside it.
fn open_closed_database(path: &Path) -> Result<Connection> {
    let log_path = add_suffix(path, "-wal");
    let damage_offset = match File::open(&log_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        result => find_damage(result.with_context(|| format!("cannot read {}", log_path.display()))?)?,
    };
    if let Some(offset) = damage_offset {
        bail!(
            "{} is incomplete or damaged at byte {offset}, so a copy could lack commands. It was not changed. Back up \
             another replica, or start this gateway first, which keeps the file and recovers the commands",
            log_path.display()
        );
    }
    open_without_writing(path)
}

/// Copies the journal of a gateway that may start or stop at any time.
fn copy_journal(data_directory: &Path, output_directory: &Path) -> Result<NamedTempFile> {
    let path = data_directory.join(FILE_NAME);
    File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let read_file_versions = || {
        let paths = [path.clone(), add_suffix(&path, "-wal")];
        paths.map(|path| fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.mtime(), file.mtime_nsec())))
    };
    loop {
        let file_versions = read_file_versions();
        // The lock is released at once, since holding it would keep the gateway from starting.
        let is_locked = matches!(File::open(data_directory)?.try_lock_shared(), Err(TryLockError::WouldBlock));
        if is_locked {
            let connection = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            return copy_database(&connection, output_directory);
        }
        let result = open_closed_database(&path).and_then(|connection| copy_database(&connection, output_directory));
        if read_file_versions() == file_versions {
            return result;
        }
    }
}

/// Version 1 has no table for it.
fn store_origin(connection: &Connection, gateway_index: Option<usize>) -> Result<()> {
    if connection.table_exists(None, "replica_state")? {
        connection.execute("DELETE FROM replica_state WHERE number = ?", [GATEWAY_INDEX_ROW])?;
        if let Some(origin) = gateway_index.map(|index| -> OriginRow { (index, None) }) {
            connection.execute("INSERT INTO replica_state VALUES (?, ?)", (GATEWAY_INDEX_ROW, encode_row(&origin)?))?;
        }
    }
    Ok(())
}

/// The index of the gateway, and a name of the layout that only b92710e wrote.
type OriginRow = (usize, Option<String>);

/// What a backup says about the gateway that wrote it.
#[derive(Debug, PartialEq, Eq)]
pub enum BackupOrigin {
    /// The index of its gateway.
    Gateway(usize),
    /// It names no gateway, and is not from gateway 0, since its chains begin at a later aircraft.
    LaterGateway,
    Unknown,
}

/// Older versions lack the tables that tell it.
pub fn read_backup_origin(backup_path: &Path) -> Result<BackupOrigin> {
    File::open(backup_path)?;
    let read_origin = || {
        let connection = open_without_writing(backup_path)?;
        let selection = "SELECT entry FROM replica_state WHERE number = ?";
        if has_table(&connection, "replica_state")?
            && let Some((index, _)) = query_rows::<OriginRow>(&connection, selection, [GATEWAY_INDEX_ROW])?.pop()
        {
            return Ok(BackupOrigin::Gateway(index));
        }
        let is_later = has_table(&connection, "chain_records")?
            && connection.query_one("SELECT ifnull(min(aircraft), 0) > 0 FROM chain_records", [], |row| row.get(0))?;
        Ok(if is_later { BackupOrigin::LaterGateway } else { BackupOrigin::Unknown })
    };
    read_origin().map_err(|error| describe_damage(error, DAMAGED_BACKUP_MESSAGE))
}

/// Adds `message` to `error`, unless that is from a failed system call.
fn describe_damage(error: anyhow::Error, message: &'static str) -> anyhow::Error {
    if is_io_failure(&error) { error } else { error.context(message) }
}

/// Writes a verified copy of the journal to a new file.  The gateway may be running.
pub fn back_up_journal<'a>(
    data_directory: &Path,
    gateway_index: usize,
    location: impl Into<BackupLocation<'a>>,
) -> Result<BackupSummary> {
    let BackupLocation { path: backup_path, segment_directory } = location.into();
    ensure!(!backup_path.try_exists()?, "the output file exists; choose another name");
    let backup_path = std::path::absolute(backup_path)?;
    let output_directory = backup_path.parent().context("the output path names no file")?;
    remove_abandoned_copies(output_directory);
    let copy = copy_journal(data_directory, output_directory)?;
    store_origin(&open_connection(copy.path())?, Some(gateway_index))?;
    let source_directory = get_segment_directory(&data_directory.join(FILE_NAME));
    let complete_copy = || {
        let (summary, mut connection) = (verify_copy(copy.path(), &source_directory)?, open_connection(copy.path())?);
        match segment_directory {
            _ if read_version(&connection)? < VERSION => {}
            // One thread leaves the cores and the disk to a running gateway.
            Some(output_directory) => copy_files(&connection, &source_directory, output_directory, 1)?,
            None => embed_files(&mut connection, &source_directory)?,
        }
        Ok(summary)
    };
    let summary = complete_copy().map_err(|error| describe_damage(error, "the journal is damaged"))?;
    add_telemetry(&mut open_connection(copy.path())?, data_directory)?;
    copy.persist_noclobber(&backup_path)?;
    File::open(output_directory)?.sync_all()?;
    Ok(summary)
}

fn describe_unreadable_journal(path: &Path) -> String {
    format!("cannot read {}; if that persists, move it and its -wal file away", path.display())
}

/// P2: version 1 stored a refusal that it had never signed in the journal alone. If the backup at `copy_path` has that version
/// and is an earlier state of the journal at `replaced_path`, this adds that journal's readable refusals to it.
fn copy_unsent_refusals(replaced_path: &Path, copy_path: &Path) -> Result<()> {
    const COLUMNS: &str = "entry, id, aircraft, action, operator, state, sequence, event_id";
    let mut copy = open_connection(copy_path)?;
    if read_version(&copy)? != 1 {
        return Ok(());
    }
    // Version 1 has no fleet ID.
    let read_first_id = |connection: &Connection| {
        let sql = "SELECT id FROM commands ORDER BY number LIMIT 1";
        connection.query_one(sql, [], |row| row.get::<_, String>(0)).optional()
    };
    let (first_id, mut refusals) = (read_first_id(&copy)?, Vec::new());
    // The rows before a damaged page stay in `refusals`. Inserting one twice has no effect.
    let read_refusals = |replaced: &Connection| {
        if read_version(replaced)? != 1 || first_id.is_some() && first_id != read_first_id(replaced)? {
            return Ok(());
        }
        let selection =
            format!("SELECT {COLUMNS} FROM commands WHERE state = 'refused' AND sequence IS NULL ORDER BY number");
        let mut statement = replaced.prepare(&selection)?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            if get_entry_decoder(1)(row).is_ok() {
                let columns = (0..COLUMNS.split(',').count()).map(|index| row.get(index));
                refusals.push(columns.collect::<Result<Vec<Value>, _>>()?);
            }
        }
        Ok(())
    };
    query_unless_damaged(replaced_path, read_refusals).with_context(|| describe_unreadable_journal(replaced_path))?;
    let insertion = format!(
        "INSERT INTO commands ({COLUMNS}) VALUES (?, ?, ?, ?, ?, ?, ?, ?) ON CONFLICT (id, aircraft) DO UPDATE \
         SET entry = excluded.entry, state = excluded.state, event_id = excluded.event_id WHERE sequence IS NULL"
    );
    let transaction = copy.transaction()?;
    for columns in refusals {
        transaction.prepare_cached(&insertion)?.execute(params_from_iter(columns))?;
    }
    Ok(transaction.commit()?)
}

/// Installs a backup in the directory of a stopped gateway, and returns where the replaced journal is kept, if any.
///
/// P2: nothing marks the result as stale, since no start trusts its disk.
pub fn restore_journal<'a>(
    location: impl Into<BackupLocation<'a>>,
    data_directory: &Path,
) -> Result<(BackupSummary, Option<PathBuf>)> {
    let BackupLocation { path: backup_path, segment_directory } = location.into();
    File::open(backup_path)?;
    create_inherited_directory(data_directory)?;
    let directory = lock_directory(data_directory)?;
    // A killed run has left its temporary copy.
    for file in fs::read_dir(data_directory)?
        .flatten()
        .filter(|file| file.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX))
    {
        let _ = fs::remove_file(file.path());
    }
    let path = data_directory.join(FILE_NAME);
    // This check precedes the copy of the segments, since a rebuild can take any that it finds.
    let inspect_backup = || {
        let backup = open_without_writing(backup_path)?;
        Ok((find_fleet_id_of_any_version(&backup)?, lacks_embedded_files(&backup)?))
    };
    let (backup_id, lacks_files) = inspect_backup().map_err(|error| describe_damage(error, DAMAGED_BACKUP_MESSAGE))?;
    let stored_id = read_fleet_id(&path).with_context(|| describe_unreadable_journal(&path))?;
    if let Some((backup_id, stored_id)) = backup_id.zip(stored_id) {
        ensure!(backup_id == stored_id, "the file belongs to fleet {backup_id}; expected {stored_id}");
    }
    let read_backup = || {
        let (backup, output_directory) = (open_closed_database(backup_path)?, get_segment_directory(&path));
        let copy = extract_journal(&backup, data_directory)?;
        extract_files(&backup, segment_directory, &output_directory)?;
        anyhow::Ok((verify_copy(copy.path(), &output_directory)?, copy))
    };
    ensure!(
        segment_directory.is_some() || !lacks_files,
        "its old commands are in a separate directory; name that with --segment-directory"
    );
    let (summary, copy) = read_backup().map_err(|error| describe_damage(error, DAMAGED_BACKUP_MESSAGE))?;
    // A start may have migrated the journal, and ended before the aircraft had its refusals.
    for replaced_path in [&path, &path.with_added_extension("version-1")] {
        copy_unsent_refusals(replaced_path, copy.path())?;
    }
    extract_telemetry(&open_without_writing(backup_path)?, data_directory)?;
    inherit_owner(copy.path())?;
    crate::fleet_record::mark_as_restored(data_directory)?;
    // After a crash between the renames, the next start completes the restore from this name.
    let new_path = path.with_added_extension("new");
    copy.persist(&new_path)?.sync_all()?;
    let kept_path = find_unused_path(|number| path.with_added_extension(format!("replaced-{number}")));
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

//! The fleet that a journal belongs to. See `journal/decisions/fleet-identity.md`.

use std::io::ErrorKind::NotFound;
use std::path::Path;
use std::{fmt, fs, io};

use anyhow::{Result, bail, ensure};
use gerrow_protocol::keys::{KeyRing, SignatureBytes};
use gerrow_protocol::message::SignedCommand;
use gerrow_runtime::files::{ignore_absence, inherit_owner};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags};
use serde::{Deserialize, Serialize};

use super::checksum::encode_row;
use super::migration::{find_row_version, get_entry_decoder};
use super::rebuild::add_suffix;
use super::salvage::salvage_table;
use super::{Entry, FILE_NAME, JournalWriter, query_rows};
use crate::InvalidSettings;

/// Bounds the time of a refusal. One valid signature is proof, since no other fleet can produce it.
const MAX_CHECKED_SIGNATURES: usize = 100;

/// Identifies a fleet across changes of its keys and hosts. It is not secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FleetId(pub u128);

impl fmt::Display for FleetId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Fails if the data at `path` belongs to another fleet.
///
/// Without both IDs, the stored `commands` decide. They come newest first, each with the keys of its aircraft if this
/// host has them.
pub fn verify_owner<'a>(
    path: &Path,
    stored_id: Option<FleetId>,
    own_id: Option<FleetId>,
    commands: impl Iterator<Item = (Option<&'a KeyRing>, SignedCommand)>,
) -> Result<()> {
    let describe_refusal = |cause: &str| {
        InvalidSettings(format!(
            "{} {cause}. It was not changed. Move it away, or use its fleet's key file. If this fleet wrote it under \
             an earlier secret, run this command once with --adopt-data",
            path.display()
        ))
    };
    if let Some((stored_id, own_id)) = stored_id.zip(own_id) {
        ensure!(
            stored_id == own_id,
            describe_refusal(&format!("belongs to another fleet: its fleet ID is {stored_id}; expected {own_id}"))
        );
        return Ok(());
    }
    let signed = commands.filter(|(_, command)| command.signature != SignatureBytes(Default::default()));
    let mut signed = signed.take(MAX_CHECKED_SIGNATURES).peekable();
    if signed.peek().is_some() && !signed.any(|(keys, command)| keys.is_some_and(|keys| command.verify_signature(keys)))
    {
        bail!(describe_refusal("belongs to another fleet: its commands were not signed with this fleet's keys"));
    }
    Ok(())
}

/// Fails if `data_directory` holds another fleet's journal. It writes nothing. `find_keys` takes an aircraft.
pub fn verify_journal_owner<'a>(
    data_directory: &Path,
    own_id: Option<FleetId>,
    find_keys: impl Fn(u32) -> Option<&'a KeyRing>,
) -> Result<()> {
    let path = data_directory.join(FILE_NAME);
    // A file that stays unreadable names no owner, and the start rebuilds it.
    let stored_id = read_fleet_id(&path).unwrap_or(None);
    let Ok(connection) = open_without_writing(&path) else {
        return verify_owner(&path, stored_id, own_id, [].into_iter());
    };
    let entries = std::iter::once_with(|| list_newest_signed_entries(&connection)).flatten();
    let commands = entries.filter_map(|entry| Some((find_keys(entry.aircraft), entry.record.signed?)));
    verify_owner(&path, stored_id, own_id, commands)
}

/// Makes the journal in `data_directory`, if there is one, that of fleet `id`.
pub fn adopt_journal(data_directory: &Path, id: FleetId) -> Result<()> {
    if data_directory.join(FILE_NAME).try_exists()? {
        let result = JournalWriter::open_journal(data_directory).and_then(|(mut writer, _)| writer.set_fleet_id(id));
        // Opening may have migrated or rebuilt the journal. The check at the start may still remove the write-ahead log.
        for file in fs::read_dir(data_directory)? {
            inherit_owner(&file?.path()).or_else(|error| if error.kind() == NotFound { Ok(()) } else { Err(error) })?;
        }
        result?;
    }
    Ok(())
}

pub(super) fn has_table(connection: &Connection, name: &str) -> Result<bool> {
    Ok(connection.prepare("SELECT 1 FROM sqlite_schema WHERE name = ?")?.exists([name])?)
}

/// Returns whether `error` is from a failed system call, and so says nothing about a file's contents.
pub(super) fn is_io_failure(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code);
    error.is::<std::io::Error>()
        || matches!(code, Some(ErrorCode::DiskFull | ErrorCode::SystemIoFailure | ErrorCode::CannotOpen))
}

/// An ordinary read-only connection creates the `-wal` file and writes the `-shm` file.
pub fn open_without_writing(path: &Path) -> Result<Connection> {
    let mut name = path.as_os_str().to_owned();
    name.push("-wal");
    // `immutable` ignores a write-ahead log. In exclusive mode the log's index is in memory, and `unix-none` lets a
    // read-only file have that mode.
    let has_log = ignore_absence(fs::metadata(&name))?.is_some_and(|log| log.is_file());
    let parameter = if has_log { "vfs=unix-none" } else { "immutable=1" };
    let escaped_path: String = path.as_os_str().as_encoded_bytes().iter().map(|byte| format!("%{byte:02x}")).collect();
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(format!("file:{escaped_path}?{parameter}"), flags)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // As for a rebuild, whose rows this connection must see.
    connection.pragma_update(None, "writable_schema", true)?;
    connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
    Ok(connection)
}

/// Runs `query` on the database at `path`, which may be absent or damaged. The result is then `None`.
///
/// SQLite reports `EIO` as corruption. A failure therefore counts as damage only if every byte is readable and it repeats.
pub(super) fn query_unless_damaged<T>(
    path: &Path,
    mut query: impl FnMut(&Connection) -> Result<T>,
) -> Result<Option<T>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let mut run_query = || query(&open_without_writing(path)?);
    if let Ok(value) = run_query() {
        return Ok(Some(value));
    }
    for path in [path.to_owned(), add_suffix(path, "-wal")] {
        ignore_absence(fs::File::open(&path).and_then(|mut file| io::copy(&mut file, &mut io::sink())))?;
    }
    run_query().map(Some).or_else(|error| if is_io_failure(&error) { Err(error) } else { Ok(None) })
}

/// Returns `None` if the journal at `path` is absent, damaged or older than fleet IDs.
pub(super) fn read_fleet_id(path: &Path) -> Result<Option<FleetId>> {
    Ok(query_unless_damaged(path, find_fleet_id_of_any_version)?.flatten())
}

pub(super) fn find_fleet_id_of_any_version(connection: &Connection) -> Result<Option<FleetId>> {
    if has_table(connection, "replica_state")? { find_fleet_id(connection) } else { Ok(None) }
}

fn list_newest_signed_entries(connection: &Connection) -> Vec<Entry> {
    let decode_entry = get_entry_decoder(find_row_version(connection));
    let query_entries = || -> Result<Vec<Entry>> {
        let mut statement = connection.prepare("SELECT entry FROM commands ORDER BY number DESC")?;
        let is_unsigned = |entry: &Entry| entry.record.signed.is_none();
        let entries = statement.query_and_then([], decode_entry)?;
        entries.filter(|entry| !entry.as_ref().is_ok_and(is_unsigned)).take(MAX_CHECKED_SIGNATURES).collect()
    };
    query_entries().unwrap_or_else(|_| salvage_table(connection, "commands", decode_entry).into_iter().rev().collect())
}

/// The ID is no replicated value, since a replica has it before it joins a group.
pub fn find_fleet_id(connection: &Connection) -> Result<Option<FleetId>> {
    Ok(query_rows(connection, "SELECT entry FROM replica_state WHERE number = 2", [])?.pop())
}

pub fn store_fleet_id(connection: &Connection, id: FleetId) -> Result<()> {
    connection.execute("REPLACE INTO replica_state VALUES (2, ?)", [encode_row(&id)?])?;
    Ok(())
}

impl JournalWriter {
    pub fn set_fleet_id(&mut self, id: FleetId) -> Result<()> {
        if find_fleet_id(&self.connection).ok().flatten() == Some(id) {
            return Ok(());
        }
        self.run_transaction(true, |connection, _| store_fleet_id(connection, id))
    }
}

//! The witness: a file in memory that names the last entry which this replica has synced.
//!
//! It outlasts the gateway's process, but neither its machine's boot nor any copy of its disk. So a journal that holds
//! that entry has lost nothing. Without that proof a start gives up the open commands, and loses no outcome.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use gerrow_uplink::JournalId;
use rusqlite::Connection;
use rustix::fs::OFlags;

use crate::LogPosition;
use crate::identity::find_identity;
use crate::raft_log::read_last_position;
use crate::replication::get_epoch;

/// The journal ID, and the term and index of the last entry.
type Contents = [[u8; 8]; 3];

pub struct Witness {
    path: PathBuf,
    /// Whether the journal holds every entry that this replica has acknowledged in the journal's lineage.
    pub is_valid: bool,
}

/// Returns the path of the witness for the journal in the existing `data_directory`.
pub fn find_witness_path(data_directory: &Path) -> io::Result<PathBuf> {
    let directory_hash = blake3::hash(fs::canonicalize(data_directory)?.as_os_str().as_encoded_bytes());
    Ok(format!("/dev/shm/gerrow-journal-{:.16}", directory_hash.to_hex()).into())
}

impl Witness {
    /// Compares the journal of `connection` with the witness of `data_directory`.
    pub fn verify_journal(data_directory: &Path, connection: &Connection) -> Result<Self> {
        let mut witness = Self { path: find_witness_path(data_directory)?, is_valid: true };
        let journal_id = find_identity(connection)?.map(|stored| stored.identity.journal_id);
        let last_position = read_last_position(connection)?;
        if !witness.read_file().is_ok_and(|(id, position)| Some(id) == journal_id && position <= last_position) {
            witness.revoke_proof();
        }
        Ok(witness)
    }

    /// Call it after each transaction, before its result is passed on. `member_term` is the term of a replica that has
    /// caught up. That one has all of the lineage once it has its epoch's identity.
    pub fn observe_commit(&mut self, connection: &Connection, member_term: Option<u64>) {
        let mut update_file = || -> Result<()> {
            let Some(stored) = find_identity(connection)? else { return Ok(()) };
            self.is_valid |= member_term.is_some_and(|term| stored.epoch == Some(get_epoch(term)));
            if self.is_valid {
                let LogPosition { term, index } = read_last_position(connection)?;
                let contents: Contents = [stored.identity.journal_id.0, term, index].map(u64::to_le_bytes);
                // Opening it each time recreates a file that was deleted.
                self.open_file(true)?.write_all_at(contents.as_flattened(), 0)?;
            }
            Ok(())
        };
        // An outdated witness would prove an outdated backup.
        if update_file().is_err() {
            self.revoke_proof();
        }
    }

    pub fn revoke_proof(&mut self) {
        self.is_valid = false;
        // Only another user's file can't be removed, and that one proves nothing.
        let _ = fs::remove_file(&self.path);
    }

    fn read_file(&self) -> io::Result<(JournalId, LogPosition)> {
        let mut contents = Contents::default();
        self.open_file(false)?.read_exact(contents.as_flattened_mut())?;
        let [journal_id, term, index] = contents.map(u64::from_le_bytes);
        Ok((JournalId(journal_id), LogPosition { term, index }))
    }

    /// Every user can create files in the directory.
    fn open_file(&self, may_create: bool) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(may_create).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(&self.path)?;
        let is_own = file.metadata()?.uid() == rustix::process::geteuid().as_raw();
        if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }
}

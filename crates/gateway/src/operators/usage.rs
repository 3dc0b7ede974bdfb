//! `tokens.json.used`: the hashes that a host's gateways have read from their token files or written to them.
//!
//! A gateway adds a hash before it accepts or stores the token, so a token file without any of them is from none of those
//! gateways. The file is rewritten in place: an interrupted write leaves an invalid file, and not an incomplete set.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;

use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use super::{TokenFile, TokenHash};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct UsedTokens {
    version: u32,
    hashes: BTreeSet<TokenHash>,
}

impl UsedTokens {
    pub fn get_path(token_path: &Path) -> PathBuf {
        token_path.with_added_extension("used")
    }

    /// Returns `None` for an absent, unreadable or invalid file, with which any token may have been used.
    pub fn read_file(path: &Path) -> Option<Self> {
        Self::parse_bytes(&fs::read(path).ok()?)
    }

    fn parse_bytes(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok().filter(|used: &Self| used.version == VERSION)
    }

    /// Returns whether `tokens` has no used hash, among its revocations either.
    pub fn is_disjoint(&self, tokens: &TokenFile) -> bool {
        tokens.iter_hashes().all(|hash| !self.hashes.contains(&hash))
    }

    /// Adds the hashes of `tokens` to the file `path`, which starts empty if it is absent or invalid.
    pub fn create_or_extend_file(path: &Path, tokens: &TokenFile) -> io::Result<()> {
        Self::write_hashes(path, tokens, true)?.map_or(Ok(()), |file| file.sync_all())
    }

    /// Adds the hashes of `tokens` to the file `path`, unless it is absent or invalid. Requests wait for this call, so
    /// another thread syncs the file.
    pub(super) fn extend_file(path: &Path, tokens: &TokenFile) {
        let start_sync =
            |file: File| thread::Builder::new().spawn(move || file.sync_all().or_else(|_| file.set_len(0)));
        let written = ignore_absence(Self::write_hashes(path, tokens, false));
        if let Err(error) = written.and_then(|file| file.flatten().map(start_sync).transpose()) {
            print_warning!("gateway: cannot write {}: {error}", path.display());
        }
    }

    /// Returns the file if it has changed. Deletes it after a failure, since it may lack a hash.
    fn write_hashes(path: &Path, tokens: &TokenFile, may_create: bool) -> io::Result<Option<File>> {
        let write_file = || {
            let mut file = File::options().read(true).write(true).create(may_create).mode(0o600).open(path)?;
            let mut bytes = Vec::new();
            // The gateways of one host share the file.
            file.lock().and_then(|()| file.read_to_end(&mut bytes))?;
            let mut hashes = BTreeSet::from_iter(tokens.iter_hashes());
            match Self::parse_bytes(&bytes) {
                Some(stored) if !stored.hashes.is_superset(&hashes) => hashes.extend(stored.hashes),
                None if may_create => {}
                _ => return Ok(None),
            }
            file.set_len(0)?;
            file.write_all_at(&serde_json::to_vec(&Self { version: VERSION, hashes })?, 0)?;
            file.unlock().map(|()| Some(file))
        };
        write_file().inspect_err(|_| _ = fs::remove_file(path))
    }
}

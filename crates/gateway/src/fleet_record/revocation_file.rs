//! The file beside the journal with every revocation that a replica has seen: one hash a line, in hexadecimal.
//!
//! A file that can't be read may hold the only copy of a revocation. It is never overwritten, but renamed, and it still counts.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use gerrow_runtime::files::{find_quarantine_path, ignore_absence, replace_file};

use crate::operators::TokenHash;

const FILE_NAME: &str = "revoked-tokens";

#[derive(Default)]
pub struct StoredRevocations {
    pub hashes: BTreeSet<TokenHash>,
    /// The number of `hashes` that the current file has.
    pub current_count: usize,
    /// Why `hashes` may be incomplete.
    pub error: Option<anyhow::Error>,
}

impl StoredRevocations {
    /// Reads the current file, and then the renamed ones, so a concurrent [`write_revocations`] hides nothing.
    pub fn read_files(directory: &Path) -> Self {
        let mut stored = Self::default();
        stored.add_file(&directory.join(FILE_NAME));
        stored.current_count = stored.hashes.len();
        let prefix = format!("{FILE_NAME}.damaged-");
        match fs::read_dir(directory).and_then(|entries| entries.collect::<io::Result<Vec<_>>>()) {
            Ok(entries) => (entries.iter())
                .filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix))
                .for_each(|entry| stored.add_file(&entry.path())),
            Err(error) => {
                stored.error = Some(anyhow::Error::new(error).context(format!("cannot list {}", directory.display())));
            }
        }
        stored
    }

    fn add_file(&mut self, path: &Path) {
        match read_hashes(path) {
            Ok(hashes) => self.hashes.extend(hashes),
            Err(error) => self.error = Some(error),
        }
    }
}

fn read_hashes(path: &Path) -> Result<BTreeSet<TokenHash>> {
    let bytes = ignore_absence(fs::read(path)).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(String::from_utf8_lossy(&bytes.unwrap_or_default()).lines().filter_map(|line| line.parse().ok()).collect())
}

/// Adds `revoked` to the current file.
pub fn write_revocations(directory: &Path, revoked: &BTreeSet<TokenHash>) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let stored = read_hashes(&path).or_else(|error| {
        let renaming = ignore_absence(fs::rename(&path, find_quarantine_path(&path)));
        renaming.map(|_| BTreeSet::new()).with_context(|| format!("{error:#}, nor rename it"))
    })?;
    replace_file(&path, String::from_iter(stored.union(revoked).map(|hash| format!("{hash}\n"))).as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 946. A symbolic link to a directory fails each read, also for root.
    #[test]
    fn unreadable_file_is_reported_and_kept_and_counts_once_it_is_readable() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = temporary_directory.path();
        let [earlier, later, last] = ["earlier", "later", "last"].map(TokenHash::hash_token);
        assert!(StoredRevocations::read_files(directory).error.is_none());

        let target = directory.join("target");
        fs::create_dir(&target).unwrap();
        std::os::unix::fs::symlink(&target, directory.join(FILE_NAME)).unwrap();
        assert!(StoredRevocations::read_files(directory).error.is_some());
        write_revocations(directory, &[later].into()).unwrap();
        let stored = StoredRevocations::read_files(directory);
        assert_eq!((stored.hashes, stored.error.is_some()), ([later].into(), true));

        fs::remove_dir(&target).unwrap();
        fs::write(&target, format!("{earlier}\n")).unwrap();
        write_revocations(directory, &[last].into()).unwrap();
        let StoredRevocations { hashes, current_count, error } = StoredRevocations::read_files(directory);
        assert_eq!((hashes, current_count, error.is_some()), ([earlier, later, last].into(), 2, false));
    }
}

//! Stale and empty disks. A process's data directory is flat, and its earlier copy lies beside it.

use std::ffi::OsString;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use rand::seq::IndexedMutRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::scenario::RestartDisk;

const MAX_SNAPSHOT_ATTEMPT_COUNT: usize = 8;

/// Copies the data directory of a running process. A copy during which a file changed may pair a database with the
/// wrong write-ahead log, which no disk ever held, so it is repeated.
pub fn take_snapshot(data_directory: &Path) -> anyhow::Result<()> {
    let snapshot = get_snapshot_path(data_directory);
    for _ in 0..MAX_SNAPSHOT_ATTEMPT_COUNT {
        let versions = list_file_versions(data_directory);
        replace_directory(data_directory, &snapshot)?;
        if versions == list_file_versions(data_directory) {
            break;
        }
    }
    Ok(())
}

/// Changes the data directory of a process that has exited.
pub fn prepare_restart_disk(data_directory: &Path, restart_disk: RestartDisk) -> anyhow::Result<()> {
    match restart_disk {
        RestartDisk::Keep => Ok(()),
        RestartDisk::Stale => replace_directory(&get_snapshot_path(data_directory), data_directory),
        RestartDisk::Damaged => damage_files(data_directory),
        RestartDisk::Empty => remove_directory(data_directory),
    }
}

/// Flips one bit of each file. The file's hash selects the bit.
fn damage_files(data_directory: &Path) -> anyhow::Result<()> {
    for (name, ..) in list_file_versions(data_directory) {
        let path = data_directory.join(name);
        let mut bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut random = Xoshiro256PlusPlus::from_seed(blake3::hash(&bytes).into());
        if let Some(byte) = bytes.choose_mut(&mut random) {
            *byte ^= 1 << random.random_range(0..8);
        }
        fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}

pub fn remove_directory(path: &Path) -> anyhow::Result<()> {
    ignore_absence(fs::remove_dir_all(path)).with_context(|| format!("cannot remove {}", path.display()))
}

fn get_snapshot_path(data_directory: &Path) -> PathBuf {
    data_directory.with_extension("stale")
}

fn replace_directory(source: &Path, destination: &Path) -> anyhow::Result<()> {
    remove_directory(destination)?;
    let copy_files = || {
        fs::create_dir_all(destination)?;
        let copy_file = |name: &OsString| fs::copy(source.join(name), destination.join(name)).map(drop);
        list_file_versions(source).iter().try_for_each(|(name, ..)| ignore_absence(copy_file(name)))
    };
    copy_files().with_context(|| format!("cannot copy {} to {}", source.display(), destination.display()))
}

/// Returns each file's name, size and modification time, by name. A missing directory has no files.
fn list_file_versions(directory: &Path) -> Vec<(OsString, u64, SystemTime)> {
    let get_version = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        Some((entry.file_name(), metadata.len(), metadata.modified().ok()?))
    };
    let mut versions: Vec<_> =
        fs::read_dir(directory).into_iter().flatten().flatten().filter_map(get_version).collect();
    versions.sort_unstable();
    versions
}

fn ignore_absence(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fate_leaves_its_own_files() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("actuator-cargo");
        let read_files = || ["log", "newer"].map(|name| fs::read_to_string(directory.join(name)).unwrap_or_default());
        fs::create_dir(&directory).unwrap();
        fs::write(directory.join("log"), "a").unwrap();
        take_snapshot(&directory).unwrap();
        fs::write(directory.join("log"), "ab").unwrap();
        fs::write(directory.join("newer"), "c").unwrap();
        for (restart_disk, expected) in
            [(RestartDisk::Keep, ["ab", "c"]), (RestartDisk::Stale, ["a", ""]), (RestartDisk::Empty, ["", ""])]
        {
            prepare_restart_disk(&directory, restart_disk).unwrap();
            assert_eq!(read_files(), expected);
        }
    }
}

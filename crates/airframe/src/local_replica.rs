//! A copy of an airframe's checkpoint in the kernel's memory.
//!
//! It outlives a killed supervisor, and no restore of a disk takes it back. So it has the writes that were still queued
//! or have failed, and proves them current. A reboot erases it, and the sync of a final checkpoint removes it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use gerrow_device_store::Snapshot;
use gerrow_runtime::{SharedMemory, print_warning};
use rustix::fs::OFlags;
use rustix::process::geteuid;

use crate::checkpoint::{CheckpointOwner, FORMAT_VERSION};
use crate::link::CheckpointMemory;

const FILE_BYTES: usize = 8 * CheckpointMemory::WORD_COUNT;

pub(crate) struct LocalReplica {
    path: PathBuf,
    /// With the file's inode. `None` while the file can't be opened.
    mapping: Option<(SharedMemory, u64)>,
}

impl LocalReplica {
    /// Opens or creates the replica of the airframe that stores its checkpoint in `data_directory`.
    pub fn open_file(data_directory: &Path, owner: CheckpointOwner) -> anyhow::Result<Self> {
        let directory = std::path::absolute(data_directory)?;
        let directory_hash = blake3::hash(directory.as_os_str().as_encoded_bytes()).to_hex();
        let fleet_id = owner.fleet_id.unwrap_or(0) as u64;
        let path = PathBuf::from(format!("/dev/shm/gerrow-{FORMAT_VERSION}-{directory_hash:.16}-{fleet_id:x}"));
        let mapping = map_file(&path).inspect_err(|error| warn_of_failure(&path, error)).ok();
        Ok(Self { path, mapping })
    }

    pub fn get_memory(&self) -> Option<CheckpointMemory<'_>> {
        self.mapping.as_ref().map(|(memory, _)| CheckpointMemory(memory))
    }

    /// First creates the file again if it was deleted, as systemd-logind does at the logout of the file's user.
    pub fn write_snapshot(&mut self, snapshot: &Snapshot) {
        let linked_inode = fs::symlink_metadata(&self.path).ok().map(|metadata| metadata.ino());
        if self.mapping.as_ref().is_none_or(|&(_, inode)| Some(inode) != linked_inode) {
            let result = map_file(&self.path);
            match (&self.mapping, &result) {
                (Some(_), Ok(_)) => print_warning!(
                    "warning: {} was deleted, and has been created again; run gerrow as a system user, or set RemoveIPC=no in \
                     logind.conf",
                    self.path.display()
                ),
                (Some(_), Err(error)) => warn_of_failure(&self.path, error),
                (None, _) => {}
            }
            self.mapping = result.ok();
        }
        self.get_memory().into_iter().for_each(|memory| memory.write_snapshot(snapshot));
    }

    pub fn remove_file(self) {
        let _ = fs::remove_file(self.path);
    }
}

fn warn_of_failure(path: &Path, error: &anyhow::Error) {
    print_warning!(
        "warning: cannot open {}: {error:#}; a kill of this host can leave commands unknown",
        path.display()
    );
}

fn map_file(path: &Path) -> anyhow::Result<(SharedMemory, u64)> {
    let open_and_map = || {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
        let file = options.open(path)?;
        let metadata = file.metadata()?;
        ensure!(metadata.uid() == geteuid().as_raw(), "it belongs to user {}", metadata.uid());
        if metadata.len() != FILE_BYTES as u64 {
            // A page that is not allocated now would raise SIGBUS once the file system is full.
            file.write_all_at(&[0; FILE_BYTES], 0)?;
        }
        Ok((SharedMemory::map_file(&file, 0..FILE_BYTES)?, metadata.ino()))
    };
    // A file that misses this start's checkpoints must not prove an older one current.
    open_and_map().inspect_err(|_| _ = fs::remove_file(path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::tests::create_snapshot;

    #[test]
    fn p2_replica_outlives_its_process_and_its_deletion_and_belongs_to_one_fleet() {
        let directory = tempfile::tempdir().unwrap();
        let open_replica = |fleet_id| {
            LocalReplica::open_file(directory.path(), CheckpointOwner { fleet_id: Some(fleet_id), aircraft: 0 })
                .unwrap()
        };
        let take_number = |fleet_id| {
            let replica = open_replica(fleet_id);
            let snapshot = replica.get_memory().unwrap().read_snapshot();
            replica.remove_file();
            snapshot.map(|snapshot| snapshot.version.number)
        };
        let mut replica = open_replica(1);
        replica.write_snapshot(&create_snapshot(5));
        assert_eq!([2, 1, 1].map(take_number), [None, Some(5), None]);
        replica.write_snapshot(&create_snapshot(6));
        assert_eq!(take_number(1), Some(6));
    }
}

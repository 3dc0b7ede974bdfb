//! A copy of an airframe's checkpoint in the kernel's memory.
//!
//! It outlives a killed supervisor, and no restore of a disk takes it back. So it proves that the disk was kept, and has
//! the writes that were still queued or have failed. A reboot erases it, and the sync of a final checkpoint removes it.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, ensure};
use gerrow_runtime::SharedMemory;
use rustix::fs::OFlags;
use rustix::process::geteuid;

use crate::checkpoint::Checkpoint;
use crate::last_output::LastOutput;
use crate::link::CheckpointMemory;
use crate::real_time::UNSAVED_STEP_COUNT;

/// The version of the checkpoint file in which the encoding of [`Checkpoint`] last changed.
const FORMAT_VERSION: u8 = 6;
/// The word with 1 plus the step that the disk is known to have. An earlier release's file ends before it, which reads as 0.
const SYNCED_STEP_INDEX: usize = CheckpointMemory::WORD_COUNT;
const FILE_BYTES: usize = 8 * (SYNCED_STEP_INDEX + 1);

pub(crate) struct LocalReplica {
    pub session: u32,
    path: PathBuf,
    memory: SharedMemory,
}

impl LocalReplica {
    /// Opens or creates the replica of the airframe that has `session` and stores its checkpoint in `data_directory`.
    pub fn open_file(data_directory: &Path, session: u32) -> anyhow::Result<Self> {
        let directory_hash = blake3::hash(std::path::absolute(data_directory)?.as_os_str().as_encoded_bytes());
        let path = PathBuf::from(format!("/dev/shm/gerrow-{FORMAT_VERSION}-{:.16}-{session}", directory_hash.to_hex()));
        let memory = map_file(&path).with_context(|| format!("cannot open {}", path.display()));
        // A file that misses this start's checkpoints must not prove an older one current.
        Ok(Self { memory: memory.inspect_err(|_| _ = fs::remove_file(&path))?, path, session })
    }

    /// Returns the last checkpoint of the previous start, if `stored` lacks only writes that were never synced, or that a
    /// kill can drop.
    pub fn read_successor(&self, stored: &Checkpoint) -> Option<Checkpoint> {
        let has_synced_step = self.read_synced_step().is_some_and(|synced_step| synced_step <= stored.step);
        CheckpointMemory(&self.memory)
            .read_checkpoint()
            .filter(|last| last.get_rank() >= stored.get_rank())
            .filter(|last| has_synced_step || last.step <= stored.step + UNSAVED_STEP_COUNT)
    }

    fn read_synced_step(&self) -> Option<u64> {
        self.memory[SYNCED_STEP_INDEX].load(Relaxed).checked_sub(1)
    }

    /// `stored_step` may be that of a restored backup. It may also be only in the page cache, so it raises nothing.
    pub fn limit_synced_step(&self, stored_step: u64) {
        self.write_synced_step(self.read_synced_step().map_or(stored_step, |step| step.min(stored_step)));
    }

    pub fn write_synced_step(&self, step: u64) {
        self.memory[SYNCED_STEP_INDEX].store(step.wrapping_add(1), Relaxed);
    }

    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) {
        CheckpointMemory(&self.memory).write_checkpoint(checkpoint);
    }

    pub fn write_last_output(&self, output: &LastOutput) {
        CheckpointMemory(&self.memory).write_last_output(output);
    }

    pub fn remove_file(self) {
        let _ = fs::remove_file(self.path);
    }
}

fn map_file(path: &Path) -> anyhow::Result<SharedMemory> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    let file = options.open(path)?;
    let metadata = file.metadata()?;
    ensure!(metadata.uid() == geteuid().as_raw(), "it belongs to user {}", metadata.uid());
    if metadata.len() != FILE_BYTES as u64 {
        let offset = if metadata.len() == 8 * SYNCED_STEP_INDEX as u64 { metadata.len() } else { 0 };
        // A page that is not allocated now would raise SIGBUS once the file system is full.
        file.write_all_at(&[0; FILE_BYTES][offset as usize..], offset)?;
    }
    Ok(SharedMemory::map_file(&file, 0..FILE_BYTES)?)
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;

    use super::*;

    /// P2
    #[test]
    fn replica_continues_a_kept_disk_but_no_older_or_newer_one() {
        let directory = tempfile::tempdir().unwrap();
        let initial = Checkpoint::create_initial(create_reference_law().get_description(), 1, 0);
        let open_replica = || LocalReplica::open_file(directory.path(), initial.session).unwrap();
        let read_step = |step| Some(open_replica().read_successor(&Checkpoint { step, ..initial.clone() })?.step);
        open_replica().write_checkpoint(&Checkpoint { step: 100, ..initial.clone() });
        assert_eq!([35, 36, 100, 101].map(read_step), [None, Some(100), Some(100), None]);
        open_replica().remove_file();
        assert_eq!(read_step(100), None);
        open_replica().remove_file();
    }

    #[test]
    fn p2_replica_continues_a_disk_of_any_age_that_has_the_last_synced_step() {
        let directory = tempfile::tempdir().unwrap();
        let initial = Checkpoint::create_initial(create_reference_law().get_description(), 1, 0);
        let replica = LocalReplica::open_file(directory.path(), initial.session).unwrap();
        replica.write_checkpoint(&Checkpoint { step: 9000, ..initial.clone() });
        replica.write_synced_step(10);
        let read_step = |step| Some(replica.read_successor(&Checkpoint { step, ..initial.clone() })?.step);
        assert_eq!([9, 10, 11, 9001].map(read_step), [None, Some(9000), Some(9000), None]);
        [5, 20].into_iter().for_each(|stored_step| replica.limit_synced_step(stored_step));
        assert_eq!([4, 5].map(read_step), [None, Some(9000)]);
        replica.remove_file();
    }

    #[test]
    fn file_of_an_earlier_release_keeps_its_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let initial = Checkpoint::create_initial(create_reference_law().get_description(), 1, 0);
        let earlier = LocalReplica::open_file(directory.path(), initial.session).unwrap();
        earlier.write_checkpoint(&Checkpoint { step: 5, ..initial.clone() });
        let file = File::options().write(true).open(&earlier.path).unwrap();
        file.set_len(8 * CheckpointMemory::WORD_COUNT as u64).unwrap();
        let replica = LocalReplica::open_file(directory.path(), initial.session).unwrap();
        assert_eq!(replica.read_successor(&initial).map(|last| last.step), Some(5));
        replica.remove_file();
    }
}

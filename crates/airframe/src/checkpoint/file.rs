//! The file of an airframe's checkpoint.
//!
//! It has a header and then each [`Slot`], which is overwritten in place and has a checksum. The two synced slots are
//! used in turn, so a power loss during a write never destroys the last synced checkpoint. The header has the form of an
//! earlier release's slot, so such a release refuses the file by its version.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use gerrow_device_store::Snapshot;
use gerrow_runtime::files::{find_quarantine_path, inherit_owner};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use super::migration::migrate_page;

pub(crate) const FORMAT_VERSION: u8 = 7;
const FILE_NAME: &str = "checkpoint";
/// Also the size of an earlier release's slots, of which its file has at most four.
const HEADER_BYTES: usize = 4096;
const MAX_EARLIER_FILE_BYTES: usize = 4 * HEADER_BYTES;
pub(crate) const SLOT_BYTES: usize = 5 * 4096;
const FILE_BYTES: usize = HEADER_BYTES + 3 * SLOT_BYTES;

/// Returns the owner of the checkpoint in `data_directory`, unless it has none or is older than version 6. The file is not
/// changed.
pub fn read_checkpoint_owner(data_directory: &Path) -> anyhow::Result<Option<CheckpointOwner>> {
    let (page, _) = read_slots(&data_directory.join(FILE_NAME))?;
    Ok(page.and_then(|page| page.owner))
}

/// Gives the checkpoint in `data_directory` to `owner`, if it names another. The file is replaced atomically.
pub fn adopt_checkpoint(data_directory: &Path, owner: CheckpointOwner) -> anyhow::Result<()> {
    let path = data_directory.join(FILE_NAME);
    let (page, _) = read_slots(&path)?;
    let Some(page) = page.filter(|page| page.owner.is_some_and(|stored| stored != owner)) else { return Ok(()) };
    Ok(CheckpointFile::new(data_directory, owner).replace_file(Slot::FirstSynced, &page.snapshot).map(drop)?)
}

/// The aircraft whose state a checkpoint file holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointOwner {
    /// `None` if the host's key file has no fleet ID.
    pub fleet_id: Option<u128>,
    pub aircraft: u32,
}

/// The contents of a valid slot.
struct Page {
    /// `None` before version 6.
    owner: Option<CheckpointOwner>,
    snapshot: Snapshot,
}

/// Returns the newest valid slot, and whether the file is damaged.
fn read_slots(path: &Path) -> anyhow::Result<(Option<Page>, bool)> {
    let describe_failure = || format!("cannot read {}", path.display());
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok((None, false)),
        result => result.with_context(describe_failure)?,
    };
    let is_earlier = is_earlier_file(bytes.len() as u64);
    let (header, slots) = bytes.split_at(bytes.len().min(HEADER_BYTES));
    let slots = [header].into_iter().chain(slots.chunks(if is_earlier { HEADER_BYTES } else { SLOT_BYTES }));
    let (mut pages, mut is_damaged, mut is_complete) = (Vec::new(), false, bytes.len() == FILE_BYTES);
    for slot in slots.filter(|slot| slot.iter().any(|&byte| byte != 0)) {
        match open_entry(slot).and_then(<[u8]>::split_first) {
            None => is_damaged = true,
            Some((&FORMAT_VERSION, [])) => {}
            Some((&FORMAT_VERSION, body)) => {
                let (owner, snapshot) = postcard::from_bytes(body).with_context(describe_failure)?;
                pages.push(Page { owner: Some(owner), snapshot });
            }
            Some((&version, body)) => {
                let (owner, snapshot) = migrate_page(version, body).with_context(describe_failure)?;
                pages.push(Page { owner, snapshot });
                // Version 1 ends after its last used slot.
                is_complete =
                    bytes.len().is_multiple_of(if version == 1 { HEADER_BYTES } else { MAX_EARLIER_FILE_BYTES });
            }
        }
    }
    Ok((pages.into_iter().max_by_key(|page| page.snapshot.version), is_damaged || !is_complete))
}

fn is_earlier_file(byte_count: u64) -> bool {
    (1..=MAX_EARLIER_FILE_BYTES as u64).contains(&byte_count)
}

/// Returns the payload at the start of `slot`, unless its checksum is wrong.
fn open_entry(slot: &[u8]) -> Option<&[u8]> {
    let (checksum, payload) = postcard::from_bytes::<([u8; 32], &[u8])>(slot).ok()?;
    (blake3::hash(payload) == checksum).then_some(payload)
}

fn write_entry(file: &File, offset: usize, contents: &impl Serialize) -> io::Result<()> {
    let (payload, mut slot) = (postcard::to_stdvec(contents).map_err(io::Error::other)?, [0; SLOT_BYTES]);
    let entry =
        postcard::to_slice(&(blake3::hash(&payload).as_bytes(), &payload), &mut slot).map_err(io::Error::other)?;
    // Whole pages, so that the kernel reads none from the disk.
    let byte_count = entry.len().next_multiple_of(HEADER_BYTES);
    file.write_all_at(&slot[..byte_count], offset as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Slot {
    FirstSynced,
    SecondSynced,
    Unsynced,
}

#[derive(Clone, Debug)]
pub(crate) struct CheckpointFile {
    pub path: PathBuf,
    /// Stored with each checkpoint. The supervisor has compared it with the file's before the start.
    owner: CheckpointOwner,
}

impl CheckpointFile {
    pub fn new(data_directory: &Path, owner: CheckpointOwner) -> Self {
        Self { path: data_directory.join(FILE_NAME), owner }
    }

    /// Returns the newest valid slot, and renames a damaged file. Fails only for a file of an unknown format version, or
    /// without read permission.
    pub fn read_snapshot(&self) -> anyhow::Result<Option<Snapshot>> {
        let is_disk_failure = |error: &io::Error| error.kind() != ErrorKind::PermissionDenied;
        let (page, is_damaged) = match read_slots(&self.path) {
            Err(error) if error.downcast_ref().is_some_and(is_disk_failure) => (None, true),
            result => result?,
        };
        if is_damaged {
            let (path, quarantine_path) = (self.path.display(), find_quarantine_path(&self.path));
            match fs::rename(&self.path, &quarantine_path) {
                Ok(()) => print_warning!(
                    "warning: {path} is damaged; it is kept as {}; check the disk",
                    quarantine_path.display()
                ),
                Err(error) => print_warning!("warning: {path} is damaged, and cannot be renamed: {error}"),
            }
        }
        Ok(page.map(|page| page.snapshot))
    }

    /// It replaces an earlier release's file, whose slots overlap this one's.
    pub fn write_slot(&self, slot: Slot, snapshot: &Snapshot) -> io::Result<File> {
        let open_file = || File::options().create(true).truncate(false).write(true).open(&self.path);
        let file = open_file().or_else(|_| self.path.parent().map_or(Ok(()), fs::create_dir_all).and(open_file()))?;
        let byte_count = file.metadata()?.len();
        if is_earlier_file(byte_count) {
            return self.replace_file(slot, snapshot);
        } else if byte_count != FILE_BYTES as u64 {
            file.set_len(FILE_BYTES as u64)?;
            write_entry(&file, 0, &FORMAT_VERSION)?;
        }
        write_entry(&file, HEADER_BYTES + slot as usize * SLOT_BYTES, &(FORMAT_VERSION, self.owner, snapshot))?;
        Ok(file)
    }

    /// Atomically and durably replaces the file with one that has only `snapshot`. It is also in a slot that the next
    /// write spares.
    fn replace_file(&self, slot: Slot, snapshot: &Snapshot) -> io::Result<File> {
        let new_file = Self { path: self.path.with_added_extension("new"), owner: self.owner };
        File::create(&new_file.path)?.set_permissions(fs::metadata(&self.path)?.permissions())?;
        inherit_owner(&new_file.path)?;
        new_file.write_slot(Slot::SecondSynced, snapshot)?;
        let handle = new_file.write_slot(slot, snapshot)?;
        handle.sync_all()?;
        fs::rename(&new_file.path, &self.path)?;
        File::open(self.path.parent().expect("the path ends in FILE_NAME"))?.sync_all()?;
        Ok(handle)
    }

    pub fn find_older_synced_slot(&self) -> Slot {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let [first_version, second_version] = [Slot::FirstSynced, Slot::SecondSynced].map(|slot| {
            let payload = open_entry(bytes.get(HEADER_BYTES + slot as usize * SLOT_BYTES..)?)?;
            Some(postcard::from_bytes::<(u8, CheckpointOwner, Snapshot)>(payload).ok()?.2.version)
        });
        if first_version <= second_version { Slot::FirstSynced } else { Slot::SecondSynced }
    }
}

//! An airframe's persistent state, and its file.
//!
//! The file has a page for each [`Slot`], which is overwritten in place and has a checksum. The two synced slots are
//! used in turn, so a power loss during a write never destroys the last synced checkpoint.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use anyhow::{Context, ensure};
use gerrow_law::surface::SurfaceMemory;
use gerrow_record::ProcessSet;
use gerrow_runtime::files::{create_directory_durably, find_quarantine_path, inherit_owner};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};

use crate::discrete::{AdoptedEffects, DeviceMemoryV1, DeviceMemoryV2, DiscreteMemory, EarlierDiscreteMemory};
use crate::model::Model;

const FORMAT_VERSION: u8 = 6;
/// The encoded defaults of `stale_step` and `adopted_effects`, for a page that ends before or inside them.
const DEFAULT_SUFFIX: [u8; 4] = [0; 4];
const FILE_NAME: &str = "checkpoint";
pub(crate) const SLOT_BYTES: usize = 4096;
/// Only earlier releases wrote the fourth page.
const FILE_BYTES: usize = 4 * SLOT_BYTES;

/// The syncs of different aircraft overlap, so one slow call doesn't delay every command of the host.
const WRITER_THREAD_COUNT: usize = 8;
const MAX_QUEUED_WRITE_COUNT: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub session: u32,
    pub step: u64,
    /// Whether the airframe stopped in this state.
    pub is_final: bool,
    /// Stays in its initial state with external physics.
    pub model: Model,
    pub devices: DiscreteMemory,
    /// The step of the request that is about to carry the unconfirmed effect to external physics.
    pub unsent_step: Option<u64>,
    /// `None` until a surface has started on it.
    pub surface: Option<SurfaceMemory>,
    /// The discrete actuators that stopped with this copy's host, when no later boot of the airframe had served them. So
    /// the final checkpoint of `version.boot` has every execution by their boots in `devices`, however stale it is.
    pub stopped_actuators: ProcessSet,
    pub version: Version,
    /// Whether `session` began on empty disks, and a replica that may hold an earlier one is still unread.
    pub is_session_provisional: bool,
    /// Whether `surface` has a setpoint that waits at its barrier. It may be taken back, so this checkpoint is not made durable.
    pub is_tentative: bool,
    /// The Unix time minus the host's monotonic time, which holds until the host reboots.
    pub wall_clock_offset_us: Option<i64>,
    /// From a start without proof until external physics replies: the step after which that may have effects that
    /// `devices` lacks.
    pub stale_step: Option<u64>,
    pub adopted_effects: AdoptedEffects,
}

/// Orders the checkpoints of one airframe. Those of earlier releases have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    /// Above that of every checkpoint that the boot has read.
    pub generation: u64,
    /// Counts the checkpoints of the boot, from 1.
    pub number: u64,
    pub boot: u64,
}

type Rank = (Version, u64, u64, u64, bool, u32);

/// The fields that every version starts with: `session`, `step`, `is_final`, `model`, `devices` and `unsent_step`.
type CommonFields<Devices> = (u32, u64, bool, Model, Devices, Option<u64>);

impl Checkpoint {
    /// Returns the key by which the later of two checkpoints is the greater.
    pub fn get_rank(&self) -> Rank {
        let surface_revision = self.surface.as_ref().map_or(0, |surface| surface.revision);
        (
            self.version,
            self.devices.revision,
            surface_revision,
            self.step,
            self.is_final,
            self.stopped_actuators.count_members(),
        )
    }

    /// Returns whether this checkpoint's session began only because `other` was unread, and must yield to that one's.
    pub fn must_yield_session(&self, other: &Self) -> bool {
        let is_earlier = !other.is_session_provisional || other.step > self.step;
        self.is_session_provisional && self.session != other.session && is_earlier
    }

    /// P2: a later checkpoint may have taken the setpoint back. A lane's seed, or the gateway, brings the others again.
    pub fn drop_tentative_setpoint(&mut self) {
        if let Some(surface) = self.surface.as_mut().filter(|_| self.is_tentative) {
            (surface.summary, surface.executions) = <_>::default();
        }
    }

    /// Gives `devices`, which continue this final checkpoint, those of its boots that `witness` shows to have ended with it.
    pub fn restore_ended_boots(&self, witness: &Self, devices: &mut DiscreteMemory) {
        if self.is_final && witness.version.boot == self.version.boot {
            devices.restore_boots(&self.devices, &witness.devices, witness.stopped_actuators);
        }
    }

    /// Takes the confirmed effects of `copy` that this checkpoint lacks, and its session if this one must yield.
    pub fn merge_copy(&mut self, copy: &Self) {
        if self.lacks_effects(copy) {
            self.unsent_step = None;
            self.devices.forget_effect();
            self.devices.merge_effects(&mut self.adopted_effects, &copy.devices, copy.adopted_effects);
        }
        if self.must_yield_session(copy) {
            (self.session, self.step, self.model, self.stale_step) =
                (copy.session, copy.step, copy.model, copy.stale_step);
        }
    }

    /// Returns whether `other` has confirmed effects of the same flight that this checkpoint lacks.
    pub fn lacks_effects(&self, other: &Self) -> bool {
        let is_same_flight =
            self.session == other.session || self.is_session_provisional || other.is_session_provisional;
        is_same_flight && self.devices.lacks_effects(&other.devices, other.adopted_effects)
    }
}

/// Returns a key for the checkpoint in `data_directory`, if it has one. A starting airframe prefers the greatest.
/// The file is not changed.
pub fn read_checkpoint_rank(data_directory: &Path) -> anyhow::Result<Option<impl Ord + use<>>> {
    let (page, _) = read_slots(&data_directory.join(FILE_NAME))?;
    Ok(page.map(|page| page.checkpoint.get_rank()))
}

/// Returns the owner of the checkpoint in `data_directory`, unless it has none or is older than version 5. The file is not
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
    replace_checkpoint(data_directory, owner, &page.checkpoint)
}

/// Adds to the checkpoint in `data_directory` what a start would take from those in `source_directories`, which are only
/// read. `default_owner` is used if it names none.
pub fn merge_checkpoints(
    data_directory: &Path,
    source_directories: &[PathBuf],
    default_owner: CheckpointOwner,
) -> anyhow::Result<()> {
    let (Some(Page { owner, checkpoint: newest }), _) = read_slots(&data_directory.join(FILE_NAME))? else {
        return Ok(());
    };
    let mut copies = vec![newest.clone()];
    for directory in source_directories {
        copies.extend(read_slots(&directory.join(FILE_NAME))?.0.map(|page| page.checkpoint));
    }
    let mut merged = newest.clone();
    for copy in &copies {
        merged.merge_copy(copy);
        if newest.is_final && copy.version.boot == newest.version.boot {
            merged.stopped_actuators = merged.stopped_actuators | copy.stopped_actuators;
        }
    }
    if merged.stopped_actuators != newest.stopped_actuators {
        // P2: a copy's `stopped_actuators` covers only the boots that it lists.
        merged.devices.forget_boots();
        copies.iter().for_each(|witness| newest.restore_ended_boots(witness, &mut merged.devices));
    }
    if (merged.get_rank(), merged.session) == (newest.get_rank(), newest.session) {
        return Ok(());
    }
    replace_checkpoint(data_directory, owner.unwrap_or(default_owner), &merged)
}

fn replace_checkpoint(data_directory: &Path, owner: CheckpointOwner, checkpoint: &Checkpoint) -> anyhow::Result<()> {
    let path = data_directory.join(FILE_NAME);
    let new_file = CheckpointFile { path: path.with_added_extension("new"), owner };
    File::create(&new_file.path)?.set_permissions(fs::metadata(&path)?.permissions())?;
    inherit_owner(&new_file.path)?;
    new_file.write_slot(Slot::FirstSynced, checkpoint)?.sync_all()?;
    fs::rename(&new_file.path, &path)?;
    Ok(File::open(data_directory)?.sync_all()?)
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
    /// `None` before version 5.
    owner: Option<CheckpointOwner>,
    checkpoint: Checkpoint,
}

/// Returns the newest valid slot, and whether the file is damaged.
fn read_slots(path: &Path) -> anyhow::Result<(Option<Page>, bool)> {
    let describe_failure = || format!("cannot read {}", path.display());
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok((None, false)),
        result => result.with_context(describe_failure)?,
    };
    let (mut pages, mut is_damaged) = (Vec::new(), false);
    for page in bytes.chunks(SLOT_BYTES).filter(|page| page.iter().any(|&byte| byte != 0)) {
        let page = decode_page(page).with_context(describe_failure)?;
        is_damaged |= page.is_none();
        pages.extend(page);
    }
    // Version 1 ends after its last used slot.
    let is_version_1 = pages.first().is_some_and(|page| page.checkpoint.surface.is_none());
    is_damaged |= bytes.len() != FILE_BYTES && !(is_version_1 && bytes.len().is_multiple_of(SLOT_BYTES));
    Ok((pages.into_iter().max_by_key(|page| page.checkpoint.get_rank()), is_damaged))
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
    pub fn read_checkpoint(&self) -> anyhow::Result<Option<Checkpoint>> {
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
        Ok(page.map(|page| page.checkpoint))
    }

    pub fn write_slot(&self, slot: Slot, checkpoint: &Checkpoint) -> io::Result<File> {
        let open_file = || File::options().create(true).truncate(false).write(true).open(&self.path);
        let file = open_file().or_else(|_| self.path.parent().map_or(Ok(()), fs::create_dir_all).and(open_file()))?;
        let payload = postcard::to_stdvec(&(FORMAT_VERSION, self.owner, checkpoint)).map_err(io::Error::other)?;
        let mut page = [0; SLOT_BYTES];
        postcard::to_slice(&(blake3::hash(&payload).as_bytes(), &payload), &mut page).map_err(io::Error::other)?;
        if file.metadata()?.len() != FILE_BYTES as u64 {
            file.set_len(FILE_BYTES as u64)?;
        }
        file.write_all_at(&page, (slot as usize * SLOT_BYTES) as u64)?;
        Ok(file)
    }

    fn find_older_synced_slot(&self) -> Slot {
        let bytes = fs::read(&self.path).unwrap_or_default();
        let [first_rank, second_rank] = [Slot::FirstSynced, Slot::SecondSynced]
            .map(|slot| Some(decode_page(bytes.chunks(SLOT_BYTES).nth(slot as usize)?).ok()??.checkpoint.get_rank()));
        if first_rank <= second_rank { Slot::FirstSynced } else { Slot::SecondSynced }
    }
}

/// What a writer knows about one file. After a failed sync, reading the file would show pages that the disk lacks.
#[derive(Default)]
struct SyncState {
    /// The slot that doesn't hold the last synced checkpoint.
    free_slot: Option<Slot>,
    /// The inode whose directory entry has been synced.
    linked_inode: Option<u64>,
}

impl SyncState {
    /// `sync_file` makes a file or a directory durable.
    fn write_synced(
        &mut self,
        CheckpointWrite { file, checkpoint, .. }: &CheckpointWrite,
        mut sync_file: impl FnMut(&File) -> io::Result<()>,
    ) -> io::Result<()> {
        let slot = *self.free_slot.get_or_insert_with(|| file.find_older_synced_slot());
        let handle = file.write_slot(slot, checkpoint)?;
        sync_file(&handle)?;
        let inode = Some(handle.metadata()?.ino());
        if let Some(directory) = file.path.parent().filter(|_| self.linked_inode != inode) {
            create_directory_durably(directory)?;
            sync_file(&File::open(directory)?)?;
        }
        self.free_slot = Some(if slot == Slot::FirstSynced { Slot::SecondSynced } else { Slot::FirstSynced });
        self.linked_inode = inode;
        Ok(())
    }
}

/// Returns `None` if the checksum is wrong.
fn decode_page(page: &[u8]) -> anyhow::Result<Option<Page>> {
    let entry = postcard::from_bytes::<([u8; 32], &[u8])>(page).ok();
    let Some((_, payload)) = entry.filter(|(checksum, payload)| blake3::hash(payload) == *checksum) else {
        return Ok(None);
    };
    let (version, bytes) = postcard::take_from_bytes::<u8>(payload)?;
    if !(5..=FORMAT_VERSION).contains(&version) {
        return Ok(Some(Page { owner: None, checkpoint: decode_earlier_checkpoint(version, bytes)? }));
    }
    let (owner, checkpoint) = postcard::from_bytes(&[bytes, &DEFAULT_SUFFIX].concat())?;
    Ok(Some(Page { owner: Some(owner), checkpoint }))
}

fn decode_earlier_checkpoint(version: u8, bytes: &[u8]) -> anyhow::Result<Checkpoint> {
    if version == 1 {
        return Ok(migrate_checkpoint::<EarlierDiscreteMemory<DeviceMemoryV1>>(postcard::from_bytes(bytes)?));
    }
    if let (2 | 3, Some((have_actuators_stopped, head))) = (version, bytes.split_last()) {
        // Version 2 lacks the last field of `surface`, whose default is two zeros. Version 3 ends before them.
        let (fields, surface) = postcard::from_bytes(&[head, &[0, 0]].concat())?;
        let checkpoint = migrate_checkpoint::<EarlierDiscreteMemory<DeviceMemoryV2>>(fields);
        let stopped_actuators = if *have_actuators_stopped != 0 { ProcessSet::ACTUATORS } else { <_>::default() };
        return Ok(Checkpoint { surface, stopped_actuators, ..checkpoint });
    }
    ensure!(version == 4, "its format version is {version}; expected 1 to {FORMAT_VERSION}");
    Ok(postcard::from_bytes(&[bytes, &DEFAULT_SUFFIX].concat())?)
}

fn migrate_checkpoint<Devices: Into<DiscreteMemory>>(fields: CommonFields<Devices>) -> Checkpoint {
    let (session, step, is_final, model, devices, unsent_step) = fields;
    Checkpoint {
        session,
        step,
        is_final,
        model,
        devices: devices.into(),
        unsent_step,
        surface: None,
        stopped_actuators: ProcessSet::default(),
        version: Version::default(),
        is_session_provisional: false,
        is_tentative: false,
        wall_clock_offset_us: None,
        stale_step: None,
        adopted_effects: AdoptedEffects::default(),
    }
}

pub(crate) struct CheckpointWrite {
    pub aircraft: u32,
    pub file: CheckpointFile,
    pub checkpoint: Box<Checkpoint>,
    pub is_synced: bool,
}

/// Yields the writes in their order. Those of one aircraft that wait together become one, so a slow disk builds no backlog.
fn iter_newest_writes(writes: &Receiver<CheckpointWrite>) -> impl Iterator<Item = CheckpointWrite> {
    let mut waiting = VecDeque::<CheckpointWrite>::new();
    std::iter::from_fn(move || {
        let first = if waiting.is_empty() { Some(writes.recv().ok()?) } else { None };
        for write in first.into_iter().chain(writes.try_iter()) {
            match waiting.iter_mut().find(|earlier| earlier.aircraft == write.aircraft) {
                Some(earlier) => {
                    *earlier = CheckpointWrite { is_synced: earlier.is_synced || write.is_synced, ..write }
                }
                None => waiting.push_back(write),
            }
        }
        waiting.pop_front()
    })
}

/// Writes checkpoints on other threads, so that the sensors' quantities never wait for a disk.
pub(crate) struct CheckpointWriter {
    threads: Vec<(SyncSender<CheckpointWrite>, JoinHandle<()>)>,
    pub results: Receiver<(CheckpointWrite, io::Result<()>)>,
}

impl CheckpointWriter {
    /// `wake_reader` is called after each synced write and each failed one.
    pub fn start_threads(aircraft_count: usize, wake_reader: impl Fn() + Clone + Send + 'static) -> io::Result<Self> {
        let (result_sender, results) = mpsc::channel();
        let start_thread = |_| {
            let (sender, writes) = mpsc::sync_channel::<CheckpointWrite>(MAX_QUEUED_WRITE_COUNT);
            let (result_sender, wake_reader) = (result_sender.clone(), wake_reader.clone());
            let mut states = BTreeMap::<u32, SyncState>::new();
            let perform_write = move |write: CheckpointWrite| {
                let result = match write.is_synced {
                    true => states.entry(write.aircraft).or_default().write_synced(&write, File::sync_data),
                    false => write.file.write_slot(Slot::Unsynced, &write.checkpoint).map(drop),
                };
                let is_urgent = write.is_synced || result.is_err();
                if result_sender.send((write, result)).is_ok() && is_urgent {
                    wake_reader();
                }
            };
            let builder = thread::Builder::new().name("checkpoint".into());
            Ok((sender, builder.spawn(move || iter_newest_writes(&writes).for_each(perform_write))?))
        };
        let threads = (0..aircraft_count.clamp(1, WRITER_THREAD_COUNT)).map(start_thread);
        Ok(Self { threads: threads.collect::<io::Result<_>>()?, results })
    }

    /// A full queue drops the write, and the airframe's next periodic checkpoint replaces it.
    pub fn queue_write(&self, write: CheckpointWrite) {
        let _ = self.threads[write.aircraft as usize % self.threads.len()].0.try_send(write);
    }

    /// Returns the aircraft whose final checkpoint has been synced.
    pub fn finish_writes(self) -> BTreeSet<u32> {
        for (sender, thread) in self.threads {
            drop(sender);
            let _ = thread.join();
        }
        let final_results =
            self.results.try_iter().filter(|(write, result)| write.checkpoint.is_final && result.is_ok());
        final_results.map(|(write, _)| write.aircraft).collect()
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;

    use super::*;
    use crate::link::tests::create_largest_memory;

    const OWNER: CheckpointOwner = CheckpointOwner { fleet_id: Some(u128::MAX), aircraft: u32::MAX };

    fn create_checkpoint(step: u64) -> Checkpoint {
        let initial = Checkpoint::create_initial(create_reference_law().get_description(), 1, 0);
        Checkpoint { step, surface: Some(create_largest_memory()), ..initial }
    }

    #[test]
    fn largest_checkpoint_fits_its_slot() {
        let directory = tempfile::tempdir().unwrap();
        let checkpoint = Checkpoint {
            session: u32::MAX,
            devices: crate::discrete::tests::create_largest_devices(),
            unsent_step: Some(u64::MAX),
            stopped_actuators: ProcessSet::ACTUATORS,
            version: Version { generation: u64::MAX, number: u64::MAX, boot: u64::MAX },
            wall_clock_offset_us: Some(i64::MIN),
            stale_step: Some(u64::MAX),
            adopted_effects: AdoptedEffects {
                release_count: u64::MAX,
                valve_effect_count: u64::MAX,
                later_release: Some(gerrow_record::Sequence(u64::MAX)),
            },
            ..create_checkpoint(u64::MAX)
        };
        let file = CheckpointFile::new(directory.path(), OWNER);
        file.write_slot(Slot::Unsynced, &checkpoint).unwrap();
        assert_eq!(file.read_checkpoint().unwrap().unwrap().devices, checkpoint.devices);
    }

    #[test]
    fn file_that_is_truncated_at_a_page_boundary_is_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let file = CheckpointFile::new(directory.path(), OWNER);
        for (page_count, is_damaged) in [(4, false), (1, true)] {
            file.write_slot(Slot::FirstSynced, &create_checkpoint(0)).unwrap().set_len(page_count * 4096).unwrap();
            assert_eq!(file.read_checkpoint().unwrap().unwrap().surface, Some(create_largest_memory()));
            assert_eq!(file.path.with_extension("damaged-1").exists(), is_damaged);
        }
    }

    /// The fixture is a page that commit 13d1683 wrote at a clean stop, without its trailing zeros.
    #[test]
    fn page_of_version_2_keeps_the_fields_around_the_new_one() {
        let checkpoint =
            decode_page(include_bytes!("../tests/fixtures/checkpoint-version-2")).unwrap().unwrap().checkpoint;
        let surface = checkpoint.surface.unwrap();
        assert_eq!(checkpoint.stopped_actuators, ProcessSet::ACTUATORS);
        assert!(surface.missed_count > 0 && !surface.executions.is_empty());
        assert_eq!(surface.frame_floor, <_>::default());
    }

    /// The fixture is a page that commit 829db40 wrote at a clean stop, after a release, a fuel cut and a setpoint.
    #[test]
    fn page_of_version_3_keeps_its_effects_and_ranks_below_any_later_one() {
        let checkpoint =
            decode_page(include_bytes!("../tests/fixtures/checkpoint-version-3")).unwrap().unwrap().checkpoint;
        let effects = checkpoint.devices.effects;
        assert_eq!(checkpoint.stopped_actuators, ProcessSet::ACTUATORS);
        assert!(effects.is_fuel_cut && effects.release_count == 1);
        assert_eq!(checkpoint.surface.as_ref().unwrap().executions.len(), 1);
        let later = Checkpoint { version: Version { generation: 1, number: 1, boot: 0 }, ..create_checkpoint(0) };
        assert!(checkpoint.get_rank() < later.get_rank());
    }

    /// The fixture is a page that commit f09077b wrote at a clean stop, after a release, a fuel cut and a setpoint.
    #[test]
    fn page_of_version_4_keeps_its_effects_and_has_no_owner() {
        let Page { owner, checkpoint } =
            decode_page(include_bytes!("../tests/fixtures/checkpoint-version-4")).unwrap().unwrap();
        let effects = checkpoint.devices.effects;
        assert!(owner.is_none() && checkpoint.is_final && effects.is_fuel_cut && effects.release_count == 1);
        assert_eq!((checkpoint.version.generation, checkpoint.surface.unwrap().executions.len()), (1, 1));
    }

    /// The fixture is a page that commit e265c804 wrote at a clean stop, after a release, a fuel cut and a setpoint.
    #[test]
    fn page_of_version_5_keeps_its_effects_and_its_owner() {
        let Page { owner, checkpoint } =
            decode_page(include_bytes!("../tests/fixtures/checkpoint-version-5")).unwrap().unwrap();
        let effects = checkpoint.devices.effects;
        assert!(owner.is_some() && checkpoint.is_final && effects.is_fuel_cut && effects.release_count == 1);
        assert_eq!((checkpoint.adopted_effects.later_release, checkpoint.surface.unwrap().executions.len()), (None, 1));
    }

    #[test]
    fn adoption_changes_the_owner_and_keeps_the_newest_checkpoint() {
        let directory = tempfile::tempdir().unwrap();
        let (file, new_owner) = (CheckpointFile::new(directory.path(), OWNER), CheckpointOwner::default());
        for (slot, step) in [(Slot::FirstSynced, 1), (Slot::SecondSynced, 3), (Slot::Unsynced, 2)] {
            file.write_slot(slot, &create_checkpoint(step)).unwrap();
        }
        assert_eq!(read_checkpoint_owner(directory.path()).unwrap(), Some(OWNER));
        adopt_checkpoint(directory.path(), new_owner).unwrap();
        assert_eq!(read_checkpoint_owner(directory.path()).unwrap(), Some(new_owner));
        assert_eq!(file.read_checkpoint().unwrap().unwrap().step, 3);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn write_after_a_failed_sync_spares_the_last_synced_slot_and_syncs_the_directory() {
        let (directory, mut state) = (tempfile::tempdir().unwrap(), SyncState::default());
        let file = CheckpointFile::new(directory.path(), OWNER);
        // Returns whether the directory was synced.
        let mut write_step = |step: u64, has_failure: bool| {
            let (file, checkpoint, mut is_linked) = (file.clone(), Box::new(create_checkpoint(step)), false);
            let result =
                state.write_synced(&CheckpointWrite { aircraft: 0, file, checkpoint, is_synced: true }, |file| {
                    is_linked |= file.metadata()?.is_dir();
                    if has_failure { Err(ErrorKind::Other.into()) } else { Ok(()) }
                });
            assert_eq!(result.is_err(), has_failure);
            is_linked
        };
        assert_eq!([write_step(1, true), write_step(2, false), write_step(3, true)], [false, true, false]);
        write_step(4, true);
        let bytes = fs::read(&file.path).unwrap();
        let steps = bytes.chunks(SLOT_BYTES).take(2).map(|page| decode_page(page).unwrap().unwrap().checkpoint.step);
        assert_eq!(steps.collect::<Vec<_>>(), [2, 4]);
    }

    #[test]
    fn waiting_writes_of_one_aircraft_become_one_that_is_synced_if_any_was() {
        let (sender, receiver) = mpsc::channel();
        for (aircraft, step, is_synced) in [(0, 1, true), (1, 2, false), (0, 3, false)] {
            let (file, checkpoint) = (CheckpointFile::new(Path::new(""), OWNER), Box::new(create_checkpoint(step)));
            sender.send(CheckpointWrite { aircraft, file, checkpoint, is_synced }).unwrap();
        }
        drop(sender);
        let writes = iter_newest_writes(&receiver).map(|write| (write.checkpoint.step, write.is_synced));
        assert_eq!(writes.collect::<Vec<_>>(), [(3, true), (2, false)]);
    }
}

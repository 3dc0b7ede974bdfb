//! `FLEET_FILE.layouts`: every layout for which `gerrow keygen` has written keys.
//!
//! `keygen` can't know which of them have flown, so it compares each with the current one, and leaves the rest to the hosts.

use std::collections::BTreeSet;
use std::fs::{self, File, FileTimes};
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use gerrow_record::Topology;
use serde::{Deserialize, Serialize};

use super::generation::{DroppedHosts, LayoutSummary};
use super::{Generation, Memory, find_journal_index};
use crate::keys::replace_file;
use crate::{ApiAddress, DEFAULT_BASE_PORT, Fleet, GatewaySettings};

/// In version 1, consecutive layouts could share a generation, and the data of removed aircraft had no fixed hosts.
/// Version 2 lacks `has_one_dropped_host`.
const VERSION: u32 = 3;

/// The values of a fleet file that decide where data is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Layout {
    aircraft_count: u32,
    /// In lower case.
    hosts: Vec<String>,
    onboard_host_count: usize,
    airframe_host_indexes: Vec<usize>,
    surface_lanes: Topology,
    gateway_host_indexes: Vec<Vec<usize>>,
}

impl Layout {
    fn new(fleet: &Fleet) -> Self {
        Self {
            aircraft_count: fleet.aircraft_count,
            hosts: fleet.hosts.iter().map(|host| host.to_ascii_lowercase()).collect(),
            onboard_host_count: fleet.onboard_host_count,
            airframe_host_indexes: fleet.airframe_host_indexes.clone(),
            surface_lanes: fleet.topology,
            gateway_host_indexes: fleet.gateways.iter().map(|gateway| gateway.host_indexes.clone()).collect(),
        }
    }

    fn to_fleet(&self) -> Fleet {
        let create_gateway = |hosts: &Vec<usize>| GatewaySettings::new(hosts.clone(), ApiAddress::LoopbackPort(0));
        Fleet {
            aircraft_count: self.aircraft_count,
            hosts: self.hosts.clone(),
            onboard_host_count: self.onboard_host_count,
            airframe_host_indexes: self.airframe_host_indexes.clone(),
            topology: self.surface_lanes,
            base_port: DEFAULT_BASE_PORT,
            gateways: self.gateway_host_indexes.iter().map(create_gateway).collect(),
            tuning: Default::default(),
        }
    }

    /// Returns the indexes in `hosts` of the machines that stored a log or a journal under this layout. Only those can tell
    /// that it never flew.
    fn list_witnesses(&self, hosts: &[String]) -> Vec<usize> {
        let (fleet, mut holders) = (self.to_fleet(), BTreeSet::new());
        for aircraft in 0..self.aircraft_count {
            holders
                .extend([Memory::Log, Memory::Journal].iter().flat_map(|memory| memory.list_hosts(&fleet, aircraft)));
        }
        let names = BTreeSet::from_iter(holders.into_iter().map(|index| &self.hosts[index]));
        (0..hosts.len()).filter(|&index| names.contains(&hosts[index])).collect()
    }

    /// Returns whether the values are those of a fleet, which an edit of the file may have changed.
    fn is_valid(&self) -> bool {
        let mut indexes = self.gateway_host_indexes.iter().flatten().chain(&self.airframe_host_indexes);
        indexes.all(|&index| index < self.hosts.len())
            && Fleet { base_port: 1, ..self.to_fleet() }.validate_ranges().is_ok()
    }
}

#[derive(Serialize, Deserialize)]
struct Entry {
    generation: String,
    /// Each `--output-directory` of this layout, repeated for each later run that has written to it.
    key_directories: Vec<PathBuf>,
    /// Whether the data of removed aircraft may be on other hosts than this layout gives it.
    #[serde(default)]
    has_displaced_data: bool,
    #[serde(flatten)]
    layout: Layout,
}

impl Entry {
    fn compute_id(&self) -> String {
        let bytes = postcard::to_stdvec(&(&self.generation, &self.layout)).expect("a vector can't be full");
        hex::encode(&blake3::hash(&bytes).as_bytes()[..8])
    }

    /// Returns whether every key file still has the access time that [`LayoutHistory::record_keys`] gave it. In a directory
    /// that was used again, an unread file may have replaced one that has flown.
    fn has_only_unread_keys(&self) -> bool {
        let fleet = self.layout.to_fleet();
        let is_unread = |path: PathBuf| fs::metadata(path).is_ok_and(|file| file.atime() == 0 && file.nlink() == 1);
        let has_unread_keys = |directory: &PathBuf| {
            self.key_directories.iter().filter(|&other| other == directory).count() == 1
                && list_key_files(directory).is_ok_and(|paths| {
                    paths.len() == self.layout.hosts.len()
                        && paths.iter().all(|path| has_host(&fleet, path))
                        && paths.into_iter().all(is_unread)
                })
                && updates_access_times(directory).unwrap_or(false)
        };
        !self.key_directories.is_empty() && self.key_directories.iter().all(has_unread_keys)
    }
}

fn list_key_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(directory)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "keys"));
    Ok(paths)
}

/// Returns whether `fleet` has the host after which the key file `path` is named.
fn has_host(fleet: &Fleet, path: &Path) -> bool {
    path.file_stem().is_some_and(|host| fleet.find_host(&host.to_string_lossy()).is_some())
}

fn clear_access_time(file: &File) -> std::io::Result<()> {
    file.set_times(FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH))
}

/// Returns false on a file system that is mounted with `noatime`.
fn updates_access_times(directory: &Path) -> Result<bool> {
    let mut file = tempfile::tempfile_in(directory)?;
    file.write_all(&[0]).and_then(|()| file.rewind()).and_then(|()| clear_access_time(&file))?;
    file.read_exact(&mut [0])?;
    Ok(file.metadata()?.atime() != 0)
}

#[derive(Serialize, Deserialize)]
pub struct LayoutHistory {
    version: u32,
    /// Whether the fleet had keys before this file existed.
    has_unknown_predecessor: bool,
    /// Whether those keys may have been for a host that the first entry lacks.
    #[serde(default, alias = "has_dropped_hosts")]
    may_have_dropped_hosts: bool,
    /// See [`DroppedHosts::One`].
    #[serde(default)]
    has_one_dropped_host: bool,
    /// Oldest first.
    #[serde(default, rename = "layout")]
    entries: Vec<Entry>,
}

impl LayoutHistory {
    pub fn new(has_unknown_predecessor: bool) -> Self {
        Self {
            version: VERSION,
            has_unknown_predecessor,
            may_have_dropped_hosts: false,
            has_one_dropped_host: false,
            entries: Vec::new(),
        }
    }

    /// Returns the history of a fleet whose earlier layouts are unknown. The key files that are still in `key_directory`
    /// show at least its hosts.
    pub fn from_key_directory(key_directory: Option<&Path>, fleet: &Fleet) -> Self {
        let paths = key_directory.and_then(|directory| list_key_files(directory).ok()).unwrap_or_default();
        let dropped_count = paths.iter().filter(|path| !has_host(fleet, path)).count();
        Self {
            may_have_dropped_hosts: paths.is_empty() || dropped_count > 0,
            has_one_dropped_host: dropped_count == 1 && paths.len() >= 3,
            ..Self::new(true)
        }
    }

    pub fn get_path(fleet_file: &Path) -> PathBuf {
        fleet_file.with_added_extension("layouts")
    }

    /// Returns `None` if the file does not exist.
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        let parse_file = || {
            let text = match fs::read_to_string(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mut history: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!(
                (1..=VERSION).contains(&history.version),
                "its version is {}; this build reads 1 to {VERSION}",
                history.version
            );
            ensure!(
                history.entries.iter().all(|entry| entry.layout.is_valid()),
                "a [[layout]] describes no valid fleet"
            );
            if history.version == 1 {
                history.migrate_version_1();
            }
            Ok(Some(Self { version: VERSION, ..history }))
        };
        parse_file().with_context(|| format!("cannot read {}; restore it, or move it away", path.display()))
    }

    fn migrate_version_1(&mut self) {
        for index in 0..self.entries.len() {
            let layout = &self.entries[index].layout;
            let has_other_hosts = |earlier: &Entry| {
                earlier.layout.aircraft_count > layout.aircraft_count
                    && Layout { aircraft_count: layout.aircraft_count, ..earlier.layout.clone() } != *layout
            };
            self.entries[index].has_displaced_data = self.entries[..index].iter().any(has_other_hosts);
        }
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        replace_file(path, toml::to_string(self)?.as_bytes())
    }

    /// Makes the layout of `fleet` the current one. Returns whether data must move if the previous one has flown.
    pub fn add_layout(&mut self, fleet: &Fleet) -> Result<bool> {
        let layout = Layout::new(fleet);
        if let Some(last) = self.entries.last().filter(|last| last.layout == layout) {
            // A run that failed before it had written the keys has reported no move.
            return Ok(last.key_directories.is_empty() && self.needs_move());
        }
        // Without a witness, no machine can say that a layout never flew. Keys that nobody has read show it too.
        self.entries
            .retain(|entry| !entry.layout.list_witnesses(&layout.hosts).is_empty() || !entry.has_only_unread_keys());
        let previous_id = self.entries.last().map(|last| &last.generation);
        let generation = hex::encode(&blake3::hash(&postcard::to_stdvec(&(previous_id, &layout))?).as_bytes()[..8]);
        self.entries.push(Entry { generation, key_directories: Vec::new(), has_displaced_data: false, layout });
        Ok(self.needs_move())
    }

    fn needs_move(&self) -> bool {
        self.entries.len().checked_sub(2).is_some_and(|previous_index| !self.survives_change(previous_index))
    }

    /// Returns the number of aircraft that can have data under the entry `index`, the removed ones included.
    fn count_stored_aircraft(&self, index: usize) -> u32 {
        self.entries[..=index].iter().map(|entry| entry.layout.aircraft_count).max().unwrap_or(0)
    }

    /// Returns whether every memory survives the change from the entry `index` to the current one.
    fn survives_change(&self, index: usize) -> bool {
        let (old_fleet, new_fleet) = (self.get_fleet(index), self.get_fleet(self.entries.len() - 1));
        let survives_change = |aircraft, memory: Memory| {
            let list_holders = |fleet: &Fleet, is_onboard_only: bool| {
                let gateway_index = (memory == Memory::Journal).then(|| find_journal_index(fleet, aircraft));
                let hosts = memory.list_hosts(fleet, aircraft).into_iter();
                let hosts = hosts.filter(|&index| !is_onboard_only || index < fleet.onboard_host_count);
                BTreeSet::from_iter(hosts.map(|index| (fleet.hosts[index].clone(), gateway_index)))
            };
            // No process of a removed aircraft fills a new host's copy, or one whose disk was lost, so none may be dropped.
            let is_removed = |fleet: &Fleet| aircraft >= fleet.aircraft_count && memory != Memory::Journal;
            let is_repaired = !is_removed(&old_fleet) && !is_removed(&new_fleet);
            (is_repaired || list_holders(&old_fleet, true) == list_holders(&new_fleet, true))
                && (is_removed(&new_fleet)
                    || memory.survives_change(&list_holders(&old_fleet, false), &list_holders(&new_fleet, false)))
        };
        index + 1 == self.entries.len()
            || !self.entries[index].has_displaced_data
                && (0..self.count_stored_aircraft(index))
                    .all(|aircraft| Memory::ALL.into_iter().all(|memory| survives_change(aircraft, memory)))
    }

    /// Notes that `directory` has the new key files of the current layout.
    pub fn record_keys(&mut self, directory: &Path) -> Result<()> {
        for path in list_key_files(directory)? {
            // A file that keeps its time counts as read.
            let _ = File::open(path).and_then(|file| clear_access_time(&file));
        }
        let directory = PathBuf::from(String::from(fs::canonicalize(directory)?.to_string_lossy()));
        let (current, earlier) = self.entries.split_last_mut().context("no layout was added")?;
        for entry in earlier.iter_mut().filter(|entry| entry.key_directories.contains(&directory)).chain([current]) {
            entry.key_directories.push(directory.clone());
        }
        Ok(())
    }

    /// Returns the placement of the entry `index`, with the hosts' names in lower case.
    pub(super) fn get_fleet(&self, index: usize) -> Fleet {
        self.entries[index].layout.to_fleet()
    }

    pub(super) fn count_layouts(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn is_current(&self, fleet: &Fleet) -> bool {
        self.entries.last().is_some_and(|last| last.layout == Layout::new(fleet))
    }

    /// Panics unless [`Self::add_layout`] was called.
    pub fn compute_generation(&self) -> Generation {
        let current @ Layout { hosts, .. } = &self.entries.last().expect("a layout has been added").layout;
        let summarize_entry = |(index, entry): (usize, &Entry)| LayoutSummary {
            generation: entry.generation.clone(),
            layout_id: entry.compute_id(),
            survives_change: self.survives_change(index),
            has_same_placement: !entry.has_displaced_data
                && entry.layout.hosts.len() == hosts.len()
                && Layout { hosts: hosts.clone(), ..entry.layout.clone() } == *current,
            stored_aircraft_count: self.count_stored_aircraft(index),
            witness_indexes: entry.layout.list_witnesses(hosts),
        };
        Generation {
            layouts: self.entries.iter().enumerate().map(summarize_entry).collect(),
            has_unknown_predecessor: self.has_unknown_predecessor,
            dropped_hosts: match (self.may_have_dropped_hosts, self.has_one_dropped_host) {
                (false, _) => DroppedHosts::Zero,
                (true, true) => DroppedHosts::One,
                (true, false) => DroppedHosts::AnyNumber,
            },
        }
    }
}

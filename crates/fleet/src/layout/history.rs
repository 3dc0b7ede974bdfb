//! `FLEET_FILE.layouts`: every layout for which `gerrow keygen` has written keys.
//!
//! Consecutive layouts form one *generation* as long as every memory survives the change from each of them. `keygen` can't know
//! which of them have flown, so it only tells each host whom to ask.

use std::collections::BTreeSet;
use std::fs::{self, File, FileTimes};
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use gerrow_record::Topology;
use serde::{Deserialize, Serialize};

use super::Memory;
use crate::keys::replace_file;
use crate::{ApiAddress, DEFAULT_BASE_PORT, Fleet, GatewaySettings};

const VERSION: u32 = 1;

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
    /// Each `--output-directory` of this layout.
    key_directories: Vec<PathBuf>,
    #[serde(flatten)]
    layout: Layout,
}

impl Entry {
    fn compute_id(&self) -> String {
        let bytes = postcard::to_stdvec(&(&self.generation, &self.layout)).expect("a vector can't be full");
        hex::encode(&blake3::hash(&bytes).as_bytes()[..8])
    }

    /// Returns whether every key file still has the access time that [`LayoutHistory::record_keys`] gave it.
    fn has_only_unread_keys(&self) -> bool {
        let is_unread = |path: PathBuf| fs::metadata(path).is_ok_and(|file| file.atime() == 0 && file.nlink() == 1);
        let has_unread_keys = |directory: &PathBuf| {
            list_key_files(directory)
                .is_ok_and(|paths| paths.len() == self.layout.hosts.len() && paths.into_iter().all(is_unread))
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

/// What a host's key file says about the fleet's layouts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub(crate) id: String,
    /// For each layout of an earlier generation, the current indexes of the remaining hosts that stored its logs and journals.
    pub(crate) earlier_host_indexes: Vec<Vec<usize>>,
    pub(crate) has_unknown_predecessor: bool,
    /// The generations after which the fleet may have flown without this host.
    pub(crate) outdated_ids: Vec<String>,
    /// Those of them for which no other host can show that it has not.
    pub(crate) abandoned_ids: Vec<String>,
    pub(crate) layout_id: String,
    /// The latest layouts, from each of which every memory survives the change to this one.
    pub(crate) surviving_layout_ids: Vec<String>,
}

impl Generation {
    /// Returns whether data may exist that has to move.
    pub(crate) fn has_predecessor(&self) -> bool {
        self.has_unknown_predecessor || !self.earlier_host_indexes.is_empty()
    }
}

#[derive(Serialize, Deserialize)]
pub struct LayoutHistory {
    version: u32,
    /// Whether the fleet had keys before this file existed.
    has_unknown_predecessor: bool,
    /// Whether those keys were for machines of which the fleet has lost more than the protocol tolerates.
    #[serde(default)]
    has_dropped_hosts: bool,
    /// Oldest first.
    #[serde(default, rename = "layout")]
    entries: Vec<Entry>,
}

impl LayoutHistory {
    pub fn new(has_unknown_predecessor: bool) -> Self {
        Self { version: VERSION, has_unknown_predecessor, has_dropped_hosts: false, entries: Vec::new() }
    }

    /// Returns the history of a fleet whose earlier layouts are unknown. The key files that are still in `key_directory`
    /// show at least its hosts.
    pub fn from_key_directory(key_directory: Option<&Path>, fleet: &Fleet) -> Self {
        let paths = key_directory.and_then(|directory| list_key_files(directory).ok()).unwrap_or_default();
        let is_dropped =
            |path: &&PathBuf| path.file_stem().is_some_and(|host| fleet.find_host(&host.to_string_lossy()).is_none());
        let dropped_count = paths.iter().filter(is_dropped).count();
        Self { has_dropped_hosts: dropped_count > 1 || (dropped_count, paths.len()) == (1, 1), ..Self::new(true) }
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
            let history: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!(
                history.version == VERSION,
                "its version is {}; this build reads version {VERSION}",
                history.version
            );
            ensure!(
                history.entries.iter().all(|entry| entry.layout.is_valid()),
                "a [[layout]] describes no valid fleet"
            );
            Ok(Some(history))
        };
        parse_file().with_context(|| format!("cannot read {}; restore it, or move it away", path.display()))
    }

    pub fn write_file(&self, path: &Path) -> Result<()> {
        replace_file(path, toml::to_string(self)?.as_bytes())
    }

    /// Makes the layout of `fleet` the current one. Returns whether data must move if the previous one has flown.
    pub fn add_layout(&mut self, fleet: &Fleet) -> Result<bool> {
        let layout = Layout::new(fleet);
        if self.entries.last().is_some_and(|last| last.layout == layout) {
            return Ok(false);
        }
        // Without a witness, no machine can say that a layout never flew. Keys that nobody has read show it too.
        self.entries
            .retain(|entry| !entry.layout.list_witnesses(&layout.hosts).is_empty() || !entry.has_only_unread_keys());
        let previous_id = self.entries.last().map(|last| last.generation.clone());
        let surviving_count = self.count_surviving_entries(&layout);
        let last_lost = self.entries.iter().rev().nth(surviving_count);
        let is_new_generation = last_lost.is_some_and(|entry| Some(&entry.generation) == previous_id.as_ref());
        let is_move = surviving_count == 0 && is_new_generation || self.has_returning_aircraft(&layout);
        let generation = match previous_id {
            Some(id) if !is_new_generation && !is_move => id,
            _ => hex::encode(&blake3::hash(&postcard::to_stdvec(&(previous_id, &layout))?).as_bytes()[..8]),
        };
        self.entries.push(Entry { generation, key_directories: Vec::new(), layout });
        Ok(is_move)
    }

    /// Returns for how many of the latest entries every memory survives the change to `layout`.
    fn count_surviving_entries(&self, layout: &Layout) -> usize {
        let list_holders = |fleet: &Fleet, memory: Memory, aircraft| {
            let gateway_index = (memory == Memory::Journal).then(|| fleet.get_gateway_index(aircraft));
            let hosts = memory.list_hosts(fleet, aircraft).into_iter();
            BTreeSet::from_iter(hosts.map(|index| (fleet.hosts[index].clone(), gateway_index)))
        };
        let new_fleet = layout.to_fleet();
        let survives_change = |entry: &&Entry| {
            let old_fleet = entry.layout.to_fleet();
            (0..old_fleet.aircraft_count.min(layout.aircraft_count)).all(|aircraft| {
                Memory::ALL.into_iter().all(|memory| {
                    let [old, new] = [&old_fleet, &new_fleet].map(|fleet| list_holders(fleet, memory, aircraft));
                    memory.survives_change(&old, &new)
                })
            })
        };
        self.entries.iter().rev().take_while(survives_change).count()
    }

    /// Returns whether `layout` has an aircraft that only earlier generations had. `gerrow move-data` has not kept its data on
    /// its hosts.
    fn has_returning_aircraft(&self, layout: &Layout) -> bool {
        let get_count = |entry: &Entry| entry.layout.aircraft_count.min(layout.aircraft_count);
        let current_entries = self.entries.iter().filter(|entry| entry.generation == self.get_current().generation);
        self.entries.iter().map(get_count).max() > current_entries.map(get_count).max()
    }

    /// Notes that `directory` has the new key files of the current layout.
    pub fn record_keys(&mut self, directory: &Path) -> Result<()> {
        for path in list_key_files(directory)? {
            // A file that keeps its time counts as read.
            let _ = File::open(path).and_then(|file| clear_access_time(&file));
        }
        let entry = self.entries.last_mut().context("no layout was added")?;
        entry.key_directories.push(String::from(fs::canonicalize(directory)?.to_string_lossy()).into());
        Ok(())
    }

    fn get_current(&self) -> &Entry {
        self.entries.last().expect("a layout has been added")
    }

    fn iter_earlier_entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.generation != self.get_current().generation)
    }

    pub(super) fn is_current(&self, fleet: &Fleet) -> bool {
        self.entries.last().is_some_and(|last| last.layout == Layout::new(fleet))
    }

    /// Returns the hosts of the last layout before the current generation.
    pub(super) fn list_previous_hosts(&self) -> &[String] {
        self.iter_earlier_entries().next_back().map_or(&[], |entry| &entry.layout.hosts)
    }

    /// Panics unless [`Self::add_layout`] was called.
    pub fn get_generation(&self, host_index: usize) -> Generation {
        let current @ Entry { generation, layout, .. } = self.get_current();
        let hosts = &layout.hosts;
        let list_ids_before = |is_later: &dyn Fn(&Layout) -> bool| {
            let entries = &self.entries[..self.entries.iter().rposition(|entry| is_later(&entry.layout)).unwrap_or(0)];
            entries.iter().map(|entry| entry.generation.clone()).filter(|id| id != generation).collect()
        };
        let lacks_host = |layout: &Layout| !layout.hosts.contains(&hosts[host_index]);
        let surviving_entries = self.entries.iter().rev().take(self.count_surviving_entries(layout));
        let surviving_entries = surviving_entries.filter(|entry| entry.layout.aircraft_count >= layout.aircraft_count);
        Generation {
            id: generation.clone(),
            earlier_host_indexes: self
                .iter_earlier_entries()
                .map(|entry| entry.layout.list_witnesses(hosts))
                .chain(self.has_dropped_hosts.then(Vec::new))
                .collect(),
            has_unknown_predecessor: self.has_unknown_predecessor,
            outdated_ids: list_ids_before(&lacks_host),
            abandoned_ids: list_ids_before(&|layout| lacks_host(layout) && layout.list_witnesses(hosts).is_empty()),
            layout_id: current.compute_id(),
            surviving_layout_ids: surviving_entries.map(Entry::compute_id).collect(),
        }
    }
}

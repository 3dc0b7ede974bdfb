//! P2: which hosts store each aircraft's memories, and what a change of the fleet file does to them.
//!
//! Placement is arithmetic on the fleet file, so an edit can move an aircraft's logs, checkpoint and journal at once. Three
//! blank memories look like a first flight: every old ID would be new, and the hold full. See
//! `journal/bug-039-changed-layout-starts-blank.md`.

mod gateway_transfer;
mod generation;
mod history;
mod marker;
mod transfer;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use gerrow_record::{Manifest, Process, Topology};
use gerrow_runtime::files::ignore_absence;

pub use self::generation::Generation;
pub(crate) use self::generation::{GenerationV4, Status};
pub use self::history::LayoutHistory;
pub(crate) use self::marker::{Marker, TokenOrigin, UnmovedTokens};
pub use self::marker::{read_completed_generation, restore_completed_generation};
pub use self::transfer::transfer_data;
use crate::supervisor::{
    get_data_root, get_gateway_directory, get_process_directory, list_aircraft_numbers, list_gateway_numbers,
};
use crate::{Fleet, ProcessId};

/// What an aircraft stores. Each kind has copies on several hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Memory {
    Log,
    Checkpoint,
    Journal,
}

impl Memory {
    pub const ALL: [Self; 3] = [Self::Log, Self::Checkpoint, Self::Journal];

    /// Returns whether enough copies stay on their hosts that the others catch up, as after the loss of one disk.
    pub fn survives_change<Host: Ord>(self, old_hosts: &BTreeSet<Host>, new_hosts: &BTreeSet<Host>) -> bool {
        let required_count = match self {
            Self::Log => 1,
            Self::Checkpoint => new_hosts.len() / 2 + 1,
            // Only a majority has every confirmed change. Two empty replicas wait for the third.
            Self::Journal => old_hosts.len() / 2 + 1,
        };
        old_hosts.intersection(new_hosts).count() >= required_count
    }

    /// Returns the processes whose hosts store a copy.
    fn list_processes(self, topology: Topology) -> Vec<Process> {
        match self {
            Self::Log => Process::CONTROLLERS.to_vec(),
            Self::Checkpoint => [&[Process::AIRFRAME], &Process::CHANNELS[..], topology.get_lanes()].concat(),
            Self::Journal => vec![Process::GATEWAY],
        }
    }

    /// Returns the indexes of the hosts that store a copy. A removed aircraft's rows are in the last gateway's journal, and its
    /// checkpoint only with its replicas.
    pub fn list_hosts(self, fleet: &Fleet, aircraft: u32) -> BTreeSet<usize> {
        if self == Self::Journal {
            return fleet.gateways[find_journal_index(fleet, aircraft)].host_indexes.iter().copied().collect();
        }
        let has_airframe = aircraft < fleet.aircraft_count;
        let processes = self.list_processes(fleet.topology).into_iter();
        let processes = processes.filter(|&process| has_airframe || process != Process::AIRFRAME);
        processes.map(|process| fleet.get_host(ProcessId { aircraft, process })).collect()
    }

    /// As [`Self::list_hosts`], for the flight that `manifest` describes. It is empty for an aircraft that did not fly.
    pub fn list_recorded_hosts(self, manifest: &Manifest, aircraft: u32) -> BTreeSet<usize> {
        let hosts = match manifest.gateway_hosts.get(aircraft as usize) {
            _ if aircraft >= manifest.aircraft_count => Vec::new(),
            Some(hosts) if self == Self::Journal => hosts.clone(),
            _ => Vec::from_iter(
                self.list_processes(manifest.surface_lanes)
                    .into_iter()
                    .map(|process| manifest.get_host(aircraft, process)),
            ),
        };
        hosts.into_iter().map(|host| host as usize).collect()
    }
}

/// Returns the index of the gateway whose journal has the rows of `aircraft`, which may have been removed.
fn find_journal_index(fleet: &Fleet, aircraft: u32) -> usize {
    fleet.get_gateway_index(aircraft.min(fleet.aircraft_count - 1))
}

/// One copy of a memory, in a host's directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Store {
    /// A controller's log, or the checkpoint under `Process::AIRFRAME`.
    Aircraft(ProcessId),
    Gateway(usize),
}

impl Store {
    pub fn get_path(self, directory: &Path) -> PathBuf {
        match self {
            Self::Aircraft(id) => get_process_directory(directory, id),
            Self::Gateway(index) => get_gateway_directory(directory, index),
        }
    }

    /// `retired_root` is a result of [`get_retired_root`].
    pub fn get_retired_path(self, retired_root: &Path) -> PathBuf {
        // The first component is the data root.
        retired_root.join(PathBuf::from_iter(self.get_path(Path::new("")).iter().skip(1)))
    }

    pub fn has_files(self, directory: &Path) -> io::Result<bool> {
        let path = self.get_path(directory);
        let first_file = ignore_absence(fs::read_dir(&path).and_then(|mut files| files.next().transpose()));
        Ok(first_file.map_err(|error| add_path(error, &path))?.flatten().is_some())
    }

    pub fn get_memory(self) -> Memory {
        match self {
            Self::Aircraft(id) if id.process == Process::AIRFRAME => Memory::Checkpoint,
            Self::Aircraft(_) => Memory::Log,
            Self::Gateway(_) => Memory::Journal,
        }
    }

    /// Returns the indexes of the hosts that use this path: none for a gateway that `fleet` lacks.
    pub fn list_hosts(self, fleet: &Fleet) -> BTreeSet<usize> {
        match self {
            Self::Aircraft(id) if id.process == Process::AIRFRAME => Memory::Checkpoint.list_hosts(fleet, id.aircraft),
            Self::Aircraft(id) => [fleet.get_host(id)].into(),
            Self::Gateway(index) => {
                fleet.gateways.get(index).into_iter().flat_map(|gateway| gateway.host_indexes.clone()).collect()
            }
        }
    }

    pub fn list_for_aircraft(aircraft: u32) -> [Self; 3] {
        let [first, second] = Process::CONTROLLERS;
        [first, second, Process::AIRFRAME].map(|process| Self::Aircraft(ProcessId { aircraft, process }))
    }

    /// Yields each copy that the host's `directory` holds, or the error of listing it.
    fn iter_present(directory: &Path) -> io::Result<impl Iterator<Item = io::Result<Self>>> {
        let aircraft = ignore_absence(list_aircraft_numbers(directory))?.unwrap_or_default();
        let gateways = ignore_absence(list_gateway_numbers(directory))?.unwrap_or_default();
        let stores =
            aircraft.into_iter().flat_map(Self::list_for_aircraft).chain(gateways.into_iter().map(Self::Gateway));
        Ok(stores
            .filter_map(|store| store.has_files(directory).map(|has_files| has_files.then_some(store)).transpose()))
    }

    /// Returns the copies that the host's `directory` holds.
    pub fn list_present(directory: &Path) -> io::Result<Vec<Self>> {
        Self::iter_present(directory)?.collect()
    }

    /// As [`Self::list_present`], for a starting host, which flies without an unreadable copy as it does without a lost one.
    pub fn list_readable(directory: &Path) -> Vec<Self> {
        Self::iter_present(directory).into_iter().flatten().flatten().collect()
    }
}

fn add_path(error: io::Error, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// Returns where the host in `directory` keeps the copies that its `number`th change of the layout has made redundant.
pub(crate) fn get_retired_root(directory: &Path, number: u64) -> PathBuf {
    get_data_root(directory).join(format!("retired-{number}"))
}

/// Returns the first few of `items` for a message.
pub(crate) fn format_list(items: &[String]) -> String {
    const MAX_ITEM_COUNT: usize = 6;
    match items.split_at_checked(MAX_ITEM_COUNT) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => items.join(", "),
    }
}

#[cfg(test)]
mod sequence_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod token_tests;

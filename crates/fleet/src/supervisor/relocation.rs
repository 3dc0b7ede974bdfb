//! P2: keeps a host from starting blank while its aircraft's data is on other hosts, or is its own and unused.
//!
//! A host that has flown sees the change itself, and refuses to start. A blank one can't tell a change from a first flight or
//! a replaced disk, so it [asks the others](super::readiness).

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use gerrow_gateway::count_journal_commands;
use gerrow_record::{Manifest, Process};
use gerrow_runtime::files::{create_directory_durably, find_unused_path};

use super::log::log_warning;
use super::readiness::{Readiness, Status};
use super::{SupervisorConfig, get_data_root};
use crate::layout::{Marker, Memory, Store, format_list, get_retired_root};
use crate::{AddressBook, Fleet, ProcessId};

pub(super) const MOVE_ADVICE: &str =
    "Stop the fleet and move its data with `gerrow move-data` (docs/deployment.md, \"Changing the fleet\")";

/// A host's directory, judged under the current fleet file.
pub(crate) struct Inspection {
    stored_marker: Option<Marker>,
    pub marker: Marker,
    /// The copies that the host no longer uses, and whose memories survive without them.
    surplus: Vec<Store>,
    /// Whether the host has all that it should store.
    pub is_ready: bool,
    /// Whether the fleet may have flown without this host since its last start.
    pub may_be_outdated: bool,
}

/// Returns whether the host may start, which is false only if `is_stopping` returned true during a wait.
pub fn admit_host(
    config: &SupervisorConfig,
    addresses: &AddressBook,
    is_stopping: impl FnMut() -> bool,
) -> Result<bool> {
    let inspection = inspect_directory(config)?;
    let mut marker = inspection.marker.clone();
    let status = Status {
        is_ready: inspection.is_ready,
        may_be_outdated: inspection.may_be_outdated,
        earlier_generation: marker.earlier_generation.as_ref().map(|id| blake3::hash(id.as_bytes()).into()),
        has_earlier_data: marker.has_earlier_data,
        is_complete: marker.is_complete,
    };
    let readiness = Readiness::start_server(config, addresses, status)?;
    if let Some(readiness) = readiness.as_ref().filter(|_| status.must_wait()) {
        if !readiness.wait_until_complete(is_stopping)? {
            return Ok(false);
        }
        marker.is_complete = true;
    }
    let directory = config.directory.clone();
    // A full disk must not keep the aircraft from flying; the next start checks the directory again.
    let write_marker = move |marker: &Marker| {
        marker.write_file(&directory).unwrap_or_else(|error| log_warning(format_args!("warning: {error:#}")))
    };
    if let Err(error) = inspection.retire_surplus(config) {
        log_warning(format_args!("warning: {error:#}"));
    } else if inspection.stored_marker.as_ref() != Some(&marker) {
        write_marker(&marker);
    }
    if let Some(readiness) = readiness.filter(|_| !marker.is_complete) {
        readiness.call_when_complete(move || {
            marker.is_complete = true;
            write_marker(&marker);
        })?;
    }
    Ok(true)
}

/// Fails, having written nothing, if data has to move first.
pub(crate) fn inspect_directory(config: &SupervisorConfig) -> Result<Inspection> {
    let SupervisorConfig { fleet, host_index, directory, keys, .. } = config;
    let (stored_marker, stores) = (Marker::read_file(directory), Store::list_present(directory));
    let id = keys.generation.as_ref().map(|generation| generation.id.clone());
    // `keygen` has compared the layout of the last start with this one, by the hosts' names.
    let layouts = keys.generation.as_ref().zip(stored_marker.as_ref().and_then(|marker| marker.layout_id.as_ref()));
    let has_survived =
        layouts.is_some_and(|(current, id)| *id != current.layout_id && current.surviving_layout_ids.contains(id));
    let is_current = |marker: &Marker| marker.generation == id || has_survived && marker.is_complete;
    let current_marker = stored_marker.clone().filter(is_current);
    ensure!(
        current_marker.is_some() || !stored_marker.as_ref().is_some_and(|marker| marker.is_moved_in),
        "`gerrow move-data` wrote {} for another fleet file than that of the key file. It was not changed. If this host has \
         flown since, put back the directory that it replaced. {MOVE_ADVICE}",
        get_data_root(directory).display()
    );
    let is_prepared = current_marker.is_some() && id.is_some();
    // It names hosts by their indexes, which have probably all changed if this host's has.
    let manifest = Manifest::read_file(directory).ok();
    let survives_change = |manifest: &Manifest, memory: Memory, aircraft| {
        let (old_index, mut old_hosts) = (manifest.host_index as usize, memory.list_recorded_hosts(manifest, aircraft));
        // Airframe hosts are numbered last, so each further gateway host shifts them.
        let is_shifted = fleet.airframe_host_indexes.contains(host_index)
            && old_index + fleet.hosts.len() == host_index + manifest.host_count as usize;
        if is_shifted && old_hosts.remove(&old_index) {
            old_hosts.insert(*host_index);
        }
        has_survived
            || (old_index == *host_index || is_shifted)
                && memory.survives_change(&old_hosts, &memory.list_hosts(fleet, aircraft))
    };

    let (mut surplus, mut moved) = (Vec::new(), Vec::new());
    for &store in &stores {
        let (memory, hosts) = (store.get_memory(), store.list_hosts(fleet));
        let Some(aircraft) = find_aircraft(store, fleet, directory) else { continue };
        let is_surplus = |manifest: &Manifest| {
            let was_used = memory.list_recorded_hosts(manifest, aircraft).contains(&(manifest.host_index as usize));
            // Earlier releases left such copies behind. The gateways of one host can't share a journal.
            let is_leftover = stored_marker.is_none() && !was_used;
            let is_merged =
                memory == Memory::Journal && was_used && memory.list_hosts(fleet, aircraft).contains(host_index);
            (was_used && !is_merged || is_leftover) && survives_change(manifest, memory, aircraft)
        };
        if hosts.contains(host_index) {
            continue;
        } else if manifest.as_ref().is_some_and(is_surplus) {
            surplus.push(store);
        } else {
            let hosts = if hosts.is_empty() { memory.list_hosts(fleet, aircraft) } else { hosts };
            moved.push(format!("{} (now on {})", store.get_path(directory).display(), format_hosts(fleet, hosts)));
        }
    }
    if !moved.is_empty() {
        bail!(
            "this host holds data that the fleet file places elsewhere: {}. It was not changed. {MOVE_ADVICE}",
            format_list(&moved)
        );
    }
    let has_store = |id: ProcessId| match id.process {
        Process::GATEWAY => stores.contains(&Store::Gateway(fleet.get_gateway_index(id.aircraft))),
        process if Process::CONTROLLERS.contains(&process) => {
            Store::list_for_aircraft(id.aircraft)[..2].iter().any(|log| log.has_files(directory))
        }
        Process::AIRFRAME => config.has_user_drivers || stores.contains(&Store::Aircraft(id)),
        _ => true,
    };
    let has_all_stores = fleet.iter_processes(*host_index).all(has_store);
    let mut moved = BTreeSet::new();
    if let Some(manifest) = manifest.as_ref().filter(|_| !is_prepared && !stores.is_empty()) {
        moved.extend((0..fleet.aircraft_count.min(manifest.aircraft_count)).filter(|&aircraft| {
            Memory::ALL.into_iter().any(|memory| {
                let is_involved =
                    memory.list_recorded_hosts(manifest, aircraft).contains(&(manifest.host_index as usize))
                        || memory.list_hosts(fleet, aircraft).contains(host_index);
                is_involved && !survives_change(manifest, memory, aircraft)
            })
        }));
        // With key files of version 1, the airframe's host had the only checkpoint.
        if !stored_marker.as_ref().is_some_and(|marker| marker.has_host_keys) {
            moved.extend((0..fleet.aircraft_count.min(manifest.aircraft_count)).filter(|&aircraft| {
                let id = ProcessId { aircraft, process: Process::AIRFRAME };
                manifest.get_host(aircraft, id.process) == manifest.host_index
                    && fleet.get_host(id) != *host_index
                    && stores.contains(&Store::Aircraft(id))
            }));
        }
        // The manifest can't tell two gateways on the same hosts apart.
        if fleet.gateways.len() > 1 && (manifest.aircraft_count != fleet.aircraft_count || !has_all_stores) {
            moved.extend(stores.iter().flat_map(|&store| list_unserved_aircraft(store, fleet, directory)));
        }
    }
    if !moved.is_empty() {
        bail!(
            "{} is from a flight in which the data of aircraft {} was on other hosts or gateways than the fleet file says. It \
             was not changed. {MOVE_ADVICE}",
            directory.display(),
            format_list(&Vec::from_iter(moved.iter().map(u32::to_string)))
        );
    }

    let stored_id = stored_marker.as_ref().and_then(|marker| marker.generation.as_ref());
    let earlier = keys.generation.as_ref().zip(stored_id).filter(|_| !is_prepared);
    let may_be_outdated = earlier.is_some_and(|(current, id)| current.outdated_ids.contains(id));
    let is_outdated = earlier.is_some_and(|(current, id)| current.abandoned_ids.contains(id));
    // An aircraft that is added may have flown before.
    let has_no_new_aircraft = manifest.is_some_and(|manifest| manifest.aircraft_count >= fleet.aircraft_count);
    let is_ready = is_prepared || has_all_stores && has_no_new_aircraft && !is_outdated;
    let mut marker = current_marker.unwrap_or_else(|| Marker::new(None, !stores.is_empty()));
    if marker.generation != id {
        (marker.generation, marker.earlier_generation) = (id, stored_id.cloned());
    }
    (marker.layout_id, marker.is_moved_in) = (keys.generation.as_ref().map(|current| current.layout_id.clone()), false);
    marker.is_complete |= keys.generation.as_ref().is_some_and(|current| !current.has_predecessor());
    marker.has_host_keys = keys.get_host_key(*host_index).is_some();
    let stored_digest = stored_marker.as_ref().map(|marker| &marker.key_digest);
    marker.key_digest = keys
        .compute_digest()
        .filter(|digest| stored_digest.map_or(stores.is_empty(), |stored| stored.as_ref() == Some(digest)));
    Ok(Inspection { stored_marker, marker, surplus, is_ready, may_be_outdated })
}

/// Returns an aircraft of `fleet` whose data `store` holds. A removed aircraft's data stays where it is.
fn find_aircraft(store: Store, fleet: &Fleet, directory: &Path) -> Option<u32> {
    let mut aircraft_numbers = 0..fleet.aircraft_count;
    match store {
        Store::Aircraft(id) => Some(id.aircraft).filter(|aircraft| aircraft_numbers.contains(aircraft)),
        Store::Gateway(index) => aircraft_numbers
            .find(|&aircraft| fleet.get_gateway_index(aircraft) == index)
            .or_else(|| list_unserved_aircraft(store, fleet, directory).pop()),
    }
}

/// Returns the aircraft of other gateways whose rows the journal `store` holds.
fn list_unserved_aircraft(store: Store, fleet: &Fleet, directory: &Path) -> Vec<u32> {
    let Store::Gateway(index) = store else { return Vec::new() };
    let (counts, _) = count_journal_commands(&store.get_path(directory)).unwrap_or_default();
    counts
        .into_keys()
        .filter(|&aircraft| aircraft < fleet.aircraft_count && fleet.get_gateway_index(aircraft) != index)
        .collect()
}

fn format_hosts(fleet: &Fleet, host_indexes: impl IntoIterator<Item = usize>) -> String {
    Vec::from_iter(host_indexes.into_iter().map(|index| fleet.hosts[index].as_str())).join(" ")
}

impl Inspection {
    /// Moves each surplus copy out of the way, where no later layout can take it for a current one. Both controllers' logs
    /// have the same contents, so a host whose controller has changed its number keeps using its log.
    pub fn retire_surplus(&self, config: &SupervisorConfig) -> Result<()> {
        let SupervisorConfig { fleet, host_index, directory, .. } = config;
        let retired_root = find_unused_path(|number| get_retired_root(directory, number));
        for &store in &self.surplus {
            let path = store.get_path(directory);
            let is_blank_log = |log: &Store| {
                log.get_memory() == Memory::Log
                    && log.list_hosts(fleet).contains(host_index)
                    && !log.has_files(directory)
            };
            let successor = match (store, store.get_memory()) {
                (Store::Aircraft(id), Memory::Log) => {
                    Store::list_for_aircraft(id.aircraft).into_iter().find(is_blank_log)
                }
                _ => None,
            };
            let new_path = successor.map_or(store.get_retired_path(&retired_root), |log| log.get_path(directory));
            (new_path.parent().map_or(Ok(()), create_directory_durably))
                .and_then(|()| fs::rename(&path, &new_path))
                .with_context(|| format!("cannot rename {} to {}", path.display(), new_path.display()))?;
            log_warning(format_args!(
                "The fleet file has changed, so {} is now {}.",
                path.display(),
                new_path.display()
            ));
        }
        Ok(())
    }
}

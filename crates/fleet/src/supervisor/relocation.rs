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
use super::readiness::Readiness;
use super::token_retirement::{
    find_recorded_layout, record_gateways, retire_foreign_operators, retire_unmoved_operators,
};
use super::{SupervisorConfig, get_data_root, list_gateway_indexes};
use crate::layout::{Marker, Memory, Status, Store, TokenOrigin, format_list, get_retired_root};
use crate::{AddressBook, Fleet, ProcessId};

pub(super) const MOVE_ADVICE: &str =
    "Stop the fleet and move its data with `gerrow move-data` (docs/deployment.md, \"Changing the fleet\")";

/// A host's directory, judged under the current fleet file.
pub(crate) struct Inspection {
    stored_marker: Option<Marker>,
    /// What the host stores once it starts.
    pub marker: Marker,
    /// The copies that the host no longer uses, and whose memories survive without them.
    surplus: Vec<Store>,
    /// The gateways to which the token file belongs, where the host's own record is outdated.
    token_gateway_indexes: Option<BTreeSet<usize>>,
    pub status: Status,
    /// Whether the host may start only once the change is complete.
    pub must_wait: bool,
}

/// Returns whether the host may start, which is false only if `is_stopping` returned true during a wait.
pub fn admit_host(
    config: &SupervisorConfig,
    addresses: &AddressBook,
    is_stopping: impl FnMut() -> bool,
) -> Result<bool> {
    let inspection = inspect_directory(config)?;
    if inspection.stored_marker.as_ref().is_some_and(|marker| marker.is_moved_in) {
        // The copy may be in the page cache alone, and the processes sync only what they write.
        (fs::File::open(get_data_root(&config.directory)).and_then(|root| Ok(rustix::fs::syncfs(root)?)))
            .unwrap_or_else(|error| {
                log_warning(format_args!("warning: cannot sync {}: {error}", config.directory.display()))
            });
    }
    let mut marker = inspection.marker.clone();
    let readiness = Readiness::start_server(config, addresses, inspection.status.clone())?;
    if let Some(readiness) = readiness.as_ref().filter(|_| inspection.must_wait) {
        if !readiness.wait_until_complete(is_stopping)? {
            return Ok(false);
        }
        marker.set_complete();
    }
    inspection.retire_tokens(config)?;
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
            marker.set_complete();
            write_marker(&marker);
        })?;
    }
    Ok(true)
}

/// Fails, having written nothing, if data has to move first.
pub(crate) fn inspect_directory(config: &SupervisorConfig) -> Result<Inspection> {
    let SupervisorConfig { fleet, host_index, directory, keys, .. } = config;
    let (stored_marker, stores) = (Marker::read_file(directory), Store::list_readable(directory));
    let generation = keys.generation.as_ref();
    let old_marker = stored_marker.clone().unwrap_or_else(|| Marker::new(None));
    let layouts = generation.map_or(&[][..], |generation| &generation.layouts);
    let old_index = generation.and_then(|generation| generation.find_layout(&old_marker));
    // `keygen` has compared the layout of the last start with this one, by the hosts' names.
    let is_prepared = old_index.is_some_and(|index| layouts[index].survives_change);
    // If the data has last been arranged for one of these, this host is only a stale disk.
    let passed_layouts = old_index.map_or(&[][..], |index| &layouts[index..layouts.len() - 1]);
    let has_survived = !old_marker.is_restored && passed_layouts.iter().any(|layout| layout.survives_change);
    let is_unused_copy = old_marker.is_moved_in && old_marker.layout_id.is_none();
    ensure!(
        is_prepared || has_survived || !is_unused_copy,
        "`gerrow move-data` wrote {} for another fleet file than that of the key file. It was not changed. If this host has \
         flown since, put back the directory that it replaced. {MOVE_ADVICE}",
        get_data_root(directory).display()
    );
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
        (old_index == *host_index || is_shifted)
            && memory.survives_change(&old_hosts, &memory.list_hosts(fleet, aircraft))
    };

    let (mut surplus, mut moved) = (Vec::new(), Vec::new());
    for &store in &stores {
        let (memory, hosts) = (store.get_memory(), store.list_hosts(fleet));
        let is_known = |aircraft| passed_layouts.first().is_some_and(|layout| aircraft < layout.stored_aircraft_count);
        let aircraft = match store {
            // A removed aircraft's log follows its controller's number too.
            Store::Aircraft(id) if memory == Memory::Log && has_survived && is_known(id.aircraft) => Some(id.aircraft),
            _ => find_aircraft(store, fleet, directory),
        };
        let Some(aircraft) = aircraft else { continue };
        let is_surplus = |manifest: &Manifest| {
            let was_used = memory.list_recorded_hosts(manifest, aircraft).contains(&(manifest.host_index as usize));
            // Earlier releases left such copies behind. The gateways of one host can't share a journal.
            let is_leftover = stored_marker.is_none() && !was_used;
            let is_merged =
                memory == Memory::Journal && was_used && memory.list_hosts(fleet, aircraft).contains(host_index);
            (was_used && !is_merged || is_leftover) && (has_survived || survives_change(manifest, memory, aircraft))
        };
        // The gateway of a stale disk's journal may serve only newer aircraft by now.
        let is_superseded = has_survived && (is_known(aircraft) || memory == Memory::Journal && !is_prepared);
        if hosts.contains(host_index) {
            continue;
        } else if is_superseded || manifest.as_ref().is_some_and(is_surplus) {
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
            Store::list_for_aircraft(id.aircraft)[..2].iter().any(|log| stores.contains(log))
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
    if !moved.is_empty() && !has_survived {
        bail!(
            "{} is from a flight in which the data of aircraft {} was on other hosts or gateways than the fleet file says. It \
             was not changed. {MOVE_ADVICE}",
            directory.display(),
            format_list(&Vec::from_iter(moved.iter().map(u32::to_string)))
        );
    }

    // An aircraft that is added may have flown before.
    let has_no_new_aircraft = manifest.is_some_and(|manifest| manifest.aircraft_count >= fleet.aircraft_count);
    let may_be_renamed = old_index.is_none_or(|index| layouts[index].has_same_placement) && !is_unused_copy;
    let has_own_data = has_all_stores && has_no_new_aircraft && moved.is_empty() && may_be_renamed;
    let must_wait = generation.is_some_and(|generation| match old_index {
        Some(index) => !generation.survives_from(index),
        None => generation.has_predecessor() && !has_own_data,
    });
    let mut marker = old_marker.clone();
    marker.set_layout(layouts.last());
    if !is_prepared || must_wait {
        (marker.is_complete, marker.is_moved_in) = (false, false);
    }
    if generation.is_some_and(|generation| !generation.has_predecessor()) {
        marker.set_complete();
    }
    marker.has_host_keys = keys.get_host_key(*host_index).is_some();
    let stored_digest = stored_marker.as_ref().map(|marker| &marker.key_digest);
    marker.key_digest = keys
        .compute_digest()
        .filter(|digest| stored_digest.map_or(stores.is_empty(), |stored| stored.as_ref() == Some(digest)));
    let status = Status {
        is_ready: is_prepared || has_own_data || old_marker.is_restored,
        has_data: !stores.is_empty(),
        marker: if must_wait { old_marker.clone() } else { marker.clone() },
    };
    // A move that the host has missed may have given its gateway's index to another.
    let has_missed_move = |index: usize| {
        let mut later_layouts = layouts[index..layouts.len() - 1].iter().skip(1);
        !layouts[index].survives_change
            && later_layouts.clone().any(|layout| layout.survives_change)
            && later_layouts.any(|layout| !layout.witness_indexes.contains(host_index))
    };
    let token_layout_index = old_index.or_else(|| find_recorded_layout(directory, generation?));
    let token_gateway_indexes = if !old_marker.is_restored && token_layout_index.is_some_and(has_missed_move) {
        Some(BTreeSet::new())
    } else {
        let moved_indexes =
            list_gateway_indexes(directory).ok().filter(|indexes| is_unused_copy && !indexes.is_empty());
        moved_indexes.map(BTreeSet::from_iter)
    };
    Ok(Inspection { stored_marker, marker, surplus, token_gateway_indexes, status, must_wait })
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
    /// Acts only at the first start under a layout, and not on the token file that `gerrow move-data` has written for it.
    pub fn retire_tokens(&self, config: &SupervisorConfig) -> Result<()> {
        let is_arranged = |stored: &Marker| {
            stored.layout_id.as_ref().map_or(stored.is_moved_in && stored.generation == self.marker.generation, |id| {
                Some(id) == self.marker.layout_id.as_ref()
            })
        };
        if let Some(Marker { token_origin: Some(TokenOrigin::Unmoved(unmoved)), .. }) = &self.stored_marker {
            retire_unmoved_operators(config, unmoved)?;
        }
        if !self.stored_marker.as_ref().is_some_and(is_arranged) {
            retire_foreign_operators(config, self.token_gateway_indexes.clone())?;
        }
        record_gateways(config).unwrap_or_else(|error| log_warning(format_args!("warning: {error:#}")));
        Ok(())
    }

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
                    && matches!(log.has_files(directory), Ok(false))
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

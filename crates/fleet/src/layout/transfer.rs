//! `gerrow move-data`: builds each host's `data/` for a new layout from the old hosts' directories, which it only reads.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gerrow_airframe::{CheckpointOwner, merge_checkpoints, read_checkpoint_rank};
use gerrow_gateway::FleetId;
use gerrow_gateway::operators::{TOKEN_FILE_NAME, TokenFile, mark_as_replicated};
use gerrow_protocol::decode_stored_entry;
use gerrow_record::Process;
use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::{Storage, print_warning};

use super::gateway_transfer::{build_journals, list_token_copies, list_token_successions};
use super::{
    Generation, LayoutHistory, Marker, Store, TokenOrigin, UnmovedTokens, add_path, format_list, get_retired_root,
};
use crate::identity::{read_fleet_id, write_fleet_id};
use crate::supervisor::token_retirement::{list_host_gateways, read_token_origin, record_moved_tokens};
use crate::supervisor::{get_data_root, get_id_path, list_aircraft_numbers, lock_directory};
use crate::{Fleet, ProcessId};

struct Transfer<'a> {
    fleet: &'a Fleet,
    /// The old hosts' data directories.
    sources: Vec<PathBuf>,
    /// Each directory to copy, with the index of its new host and its place there.
    copies: Vec<(PathBuf, usize, Store)>,
    /// What the sources should have had.
    missing: Vec<String>,
}

/// What an old host's directory says about its layout.
pub(super) struct SourceState<'a> {
    directory: &'a Path,
    marker: Option<Marker>,
    has_data: bool,
}

pub(super) fn read_source_states(sources: &[PathBuf]) -> Result<Vec<SourceState<'_>>> {
    let states = sources.iter().map(|directory| {
        let (marker, stores) = (Marker::try_read_file(directory)?, Store::list_present(directory)?);
        Ok(SourceState { directory, marker, has_data: !stores.is_empty() })
    });
    states.collect()
}

/// Writes `output_directory/HOST/data` for each host of `fleet_file`. Each subdirectory of `input_directory` is the data
/// directory of an old host, under that host's name.
pub fn transfer_data(
    fleet_file: &Path,
    input_directory: &Path,
    output_directory: &Path,
    allows_missing: bool,
) -> Result<()> {
    let fleet = Fleet::read_file(fleet_file)?;
    let advice = || format!("run `gerrow keygen` on {} first", fleet_file.display());
    let history = LayoutHistory::read_file(&LayoutHistory::get_path(fleet_file))?;
    let history = history.filter(|history| history.is_current(&fleet)).with_context(advice)?;
    let fleet_id = read_fleet_id(&fleet_file.with_added_extension("id"))?.with_context(advice)?;
    ensure!(
        !output_directory.try_exists()?,
        "{} exists; choose another --output-directory",
        output_directory.display()
    );

    let describe_failure = || format!("cannot read {}", input_directory.display());
    let host_directories = list_directories(input_directory).with_context(describe_failure)?;
    let sources = list_sources(&host_directories).with_context(describe_failure)?;
    let _locks = sources.iter().map(|source| lock_directory(source)).collect::<Result<Vec<_>>>()?;
    for source in &sources {
        let stored_id = read_fleet_id(&get_id_path(source))?.unwrap_or(fleet_id);
        ensure!(stored_id == fleet_id, "{} belongs to fleet {stored_id}; expected {fleet_id}", source.display());
    }
    let generation = history.compute_generation();
    let states = read_source_states(&sources).with_context(describe_failure)?;
    let outdated_sources = list_outdated_sources(&history, &generation, &states);
    ensure!(
        allows_missing || outdated_sources.is_empty(),
        "the output of an earlier move is installed on some hosts, but not in {}, so the input may lack what was to move \
         there. Install the rest of that output, or put back each replaced directory (`data.~N~`) and start again. If \
         neither is left, add --allow-missing",
        format_list(&outdated_sources)
    );
    let (old_fleet, absent_hosts) = find_old_fleet(&history, &generation, &states);
    let missing = absent_hosts.iter().map(|host| format!("{host}/data")).collect();
    let mut transfer = Transfer { fleet: &fleet, sources: sources.clone(), copies: Vec::new(), missing };
    let aircraft_numbers = transfer.sources.iter().map(|source| list_aircraft_numbers(source));
    for aircraft in BTreeSet::from_iter(aircraft_numbers.collect::<io::Result<Vec<_>>>()?.concat()) {
        transfer.plan_aircraft(aircraft)?;
    }
    let parent =
        std::path::absolute(output_directory)?.parent().context("--output-directory has no parent")?.to_owned();
    let create_directory =
        || tempfile::tempdir_in(&parent).with_context(|| format!("cannot write to {}", parent.display()));
    let (mut work_directory, output) = (create_directory()?, create_directory()?);
    let build_in_directory =
        |path: &Path| build_journals(&fleet, old_fleet.as_ref(), &transfer.sources, fleet_id, path);
    let mut journals = build_in_directory(work_directory.path())?;
    if journals.was_salvaged {
        // SQLite reports a failed read as damage. Only a source's own damage recurs in a new copy.
        print_warning!("Copying the journals again, in case only the copy was damaged.");
        work_directory = create_directory()?;
        journals = build_in_directory(work_directory.path())?;
    }
    for &store in &journals.stores {
        transfer.add_copies(&store.get_path(work_directory.path()), store);
    }
    transfer.missing.extend(journals.missing);
    ensure!(
        allows_missing || transfer.missing.is_empty(),
        "{} lacks {}. Copy every old host's directory there. If that data is lost for good, add --allow-missing; an ID that \
         only it holds can then execute again",
        input_directory.display(),
        format_list(&transfer.missing)
    );

    for (source, host_index, store) in &transfer.copies {
        let destination = store.get_path(&output.path().join(&fleet.hosts[*host_index]));
        copy_directory(source, &destination).with_context(|| format!("cannot copy {}", source.display()))?;
        if let Store::Aircraft(ProcessId { aircraft, process: Process::AIRFRAME }) = *store {
            let owner = CheckpointOwner { fleet_id: Some(fleet_id.0), aircraft };
            merge_checkpoints(&destination, &transfer.list_copies(*store)?, owner)
                .with_context(|| format!("cannot merge the checkpoints of aircraft {aircraft}"))?;
        }
    }
    for (source, host_index) in list_token_copies(&fleet, old_fleet.as_ref(), &host_directories, &journals.successions)?
    {
        if let Some(mut tokens) = TokenFile::read_file(&source.join(TOKEN_FILE_NAME))? {
            if has_left_gateway(&history, &generation, &states, source, fleet_id)? {
                print_warning!(
                    "{} has left a gateway since its last start, so only its revocations are taken.",
                    source.display()
                );
                tokens.clear_operators();
            }
            TokenFile::update_file(&output.path().join(&fleet.hosts[host_index]).join(TOKEN_FILE_NAME), |merged| {
                merged.include_tokens(tokens);
                Ok(())
            })?;
        }
    }
    let successions = list_token_successions(&fleet, old_fleet.as_ref(), &journals.successions);
    // Without a marker, `old_fleet` is only the first layout, which need not be the last to have flown.
    let flown_fleet = old_fleet.as_ref().filter(|_| find_marked_index(&generation, &states).is_some());
    for (host_index, host) in fleet.hosts.iter().enumerate() {
        let (directory, mut marker) = (output.path().join(host), create_moved_marker(&generation));
        let indexes = list_host_gateways(&fleet, host_index);
        if directory.join(TOKEN_FILE_NAME).try_exists()? {
            record_moved_tokens(&directory, indexes, fleet_id, &generation.get_current().layout_id)?;
        } else {
            marker.token_origin = Some(TokenOrigin::Unmoved(match flown_fleet {
                Some(old) => describe_unmoved_tokens(&history, old, &fleet, &successions, host_index),
                None => UnmovedTokens { predecessor_indexes: indexes, ..UnmovedTokens::default() },
            }));
        }
        marker.write_file(&directory)?;
        write_fleet_id(&get_id_path(&directory), fleet_id)?;
    }
    // The other replicas may run before this host does, so `gerrow token revoke` must not take its file for the only one.
    let replicated_gateways = fleet.gateways.iter().filter(|gateway| gateway.host_indexes.len() > 1);
    for &host_index in BTreeSet::from_iter(replicated_gateways.flat_map(|gateway| &gateway.host_indexes)) {
        let path = output.path().join(&fleet.hosts[host_index]).join(TOKEN_FILE_NAME);
        if path.try_exists()? {
            mark_as_replicated(&path).with_context(|| format!("cannot mark {} as replicated", path.display()))?;
        }
    }
    // The output appears only when it is complete.
    rustix::fs::syncfs(File::open(output.path())?)?;
    fs::rename(output.keep(), output_directory)?;
    Ok(File::open(parent)?.sync_all()?)
}

/// Returns the origin that the token file of a host of `fleet` must have, if the move from `old_fleet` writes none.
fn describe_unmoved_tokens(
    history: &LayoutHistory,
    old_fleet: &Fleet,
    fleet: &Fleet,
    successions: &BTreeSet<(usize, usize)>,
    host_index: usize,
) -> UnmovedTokens {
    let list_gateways = |layout: &Fleet, host: usize| list_source_gateways(layout, Path::new(&fleet.hosts[host]));
    let indexes = list_host_gateways(fleet, host_index);
    let earlier_count = history.count_layouts() - 1;
    // A host that has never run a gateway can only have a copy of another's file.
    let is_new_host = (0..earlier_count).all(|index| list_gateways(&history.get_fleet(index), host_index).is_empty());
    let old_indexes = list_gateways(old_fleet, host_index);
    let predecessors = successions
        .iter()
        .filter(|(old_index, index)| indexes.contains(index) && (is_new_host || old_indexes.contains(old_index)));
    let has_remaining_replica = indexes.iter().all(|&index| {
        let hosts = fleet.gateways[index].host_indexes.iter();
        hosts
            .flat_map(|&host| list_gateways(old_fleet, host))
            .any(|old_index| successions.contains(&(old_index, index)))
    });
    UnmovedTokens {
        predecessor_indexes: predecessors.map(|pair| pair.0).collect(),
        is_new_host,
        had_several_gateways: old_fleet.gateways.len() > 1,
        has_remaining_replica,
    }
}

/// Returns the sources whose data is from before a move that others have installed, and that is not known to be complete.
fn list_outdated_sources(history: &LayoutHistory, generation: &Generation, sources: &[SourceState]) -> Vec<String> {
    let find_index = |source: &SourceState, is_eligible: fn(&&Marker) -> bool| {
        generation.find_layout(source.marker.as_ref().filter(is_eligible)?)
    };
    let find_last_index = |is_eligible| sources.iter().filter_map(|source| find_index(source, is_eligible)).max();
    let moved_index = find_last_index(|marker| marker.is_moved_in);
    let is_incomplete = find_last_index(|marker| marker.is_complete) < moved_index;
    let is_outdated = |source: &&SourceState| {
        is_incomplete
            && moved_index.is_some_and(|index| find_source_host(&history.get_fleet(index), source.directory).is_some())
            && find_index(source, |marker| marker.is_moved_in) < moved_index
            && source.has_data
    };
    sources.iter().filter(is_outdated).map(|source| source.directory.display().to_string()).collect()
}

pub(super) fn create_moved_marker(generation: &Generation) -> Marker {
    let mut marker = Marker::new(Some(generation.get_current().generation.clone()));
    marker.is_moved_in = true;
    marker
}

/// Returns the index in `fleet` of the host after which `directory` is named.
pub(super) fn find_source_host(fleet: &Fleet, directory: &Path) -> Option<usize> {
    fleet.find_host(directory.file_name()?.to_str()?)
}

/// Returns the gateways that the host of `directory` runs in `fleet`.
fn list_source_gateways(fleet: &Fleet, directory: &Path) -> BTreeSet<usize> {
    find_source_host(fleet, directory).map(|host_index| list_host_gateways(fleet, host_index)).unwrap_or_default()
}

/// Returns whether the host of `directory` has left its gateways between the last use of its token file and the layout of
/// `sources`. That file then has operators that a start would have retired.
fn has_left_gateway(
    history: &LayoutHistory,
    generation: &Generation,
    sources: &[SourceState],
    directory: &Path,
    fleet_id: FleetId,
) -> Result<bool> {
    let marker = sources.iter().find(|source| source.directory == directory).and_then(|source| source.marker.as_ref());
    let origin = marker.and_then(|marker| marker.token_origin.clone());
    // An earlier release's output has a token file, but leaves the host's record as it was.
    let is_moved = origin.is_none() && marker.is_some_and(|marker| marker.is_moved_in && marker.layout_id.is_none());
    let marked_index = marker.and_then(|marker| generation.find_layout(marker));
    let recorded_index = match (read_token_origin(directory, Some(fleet_id))?.filter(|_| !is_moved), origin) {
        (Some(TokenOrigin::Unused), _) | (None, Some(TokenOrigin::Unused)) => return Ok(false),
        (Some(TokenOrigin::OtherFleet), _) => return Ok(true),
        (Some(TokenOrigin::Layout(id)), _) => generation.find_layout_by_id(&id),
        // The file may have been replaced since the restore, so the marker's origin never counts against it.
        (_, Some(TokenOrigin::Layout(id))) => generation.find_layout_by_id(&id).max(marked_index),
        (_, Some(TokenOrigin::Unmoved(unmoved))) => unmoved.predecessor_indexes.is_empty().then_some(0),
        _ => None,
    };
    let Some(old_index) = find_old_index(generation, sources) else { return Ok(false) };
    let last_start_index = recorded_index.or(marked_index).unwrap_or(0);
    let list_gateways = |index| list_source_gateways(&history.get_fleet(index), directory);
    // A start without a gateway retires no operator.
    let first_index = (0..=last_start_index).rfind(|&index| !list_gateways(index).is_empty()).unwrap_or(0);
    let memberships = Vec::from_iter((first_index..=old_index).map(list_gateways));
    Ok(memberships.windows(2).any(|pair| !pair[0].is_empty() && pair[0].is_disjoint(&pair[1])))
}

/// Returns the index of the latest layout that the data in `sources` fits, if it is known.
fn find_old_index(generation: &Generation, sources: &[SourceState]) -> Option<usize> {
    find_marked_index(generation, sources).or((generation.layouts.len() > 1).then_some(0))
}

/// As [`find_old_index`], by the markers alone.
fn find_marked_index(generation: &Generation, sources: &[SourceState]) -> Option<usize> {
    let current_index = generation.layouts.len() - 1;
    let find_index = |source: &SourceState| {
        let marker = source.marker.as_ref()?;
        // A host may have started under the current layout while others refused to.
        let is_arranged = marker.is_complete || marker.is_moved_in;
        generation.find_layout(marker).filter(|&index| index < current_index || is_arranged)
    };
    sources.iter().filter_map(find_index).max()
}

/// Returns the layout of [`find_old_index`], and the hosts whose data may be needed too.
pub(super) fn find_old_fleet(
    history: &LayoutHistory,
    generation: &Generation,
    sources: &[SourceState],
) -> (Option<Fleet>, BTreeSet<String>) {
    let current_index = generation.layouts.len() - 1;
    let Some(old_index) = find_old_index(generation, sources) else { return (None, BTreeSet::new()) };
    let used_sources = Vec::from_iter(sources.iter().filter(|source| source.has_data).map(|source| source.directory));
    // A later layout has not flown if one of its hosts still has earlier data.
    let may_have_flown = |fleet: &Fleet| used_sources.iter().all(|source| find_source_host(fleet, source).is_none());
    let later_fleets = (old_index + 1..current_index).map(|index| history.get_fleet(index)).filter(may_have_flown);
    let mut absent_hosts = BTreeSet::new();
    for fleet in later_fleets.chain([history.get_fleet(old_index)]) {
        let present =
            BTreeSet::from_iter(sources.iter().filter_map(|source| find_source_host(&fleet, source.directory)));
        let absent = (0..fleet.hosts.len()).filter(|index| !present.contains(index));
        absent_hosts.extend(absent.map(|index| fleet.hosts[index].clone()));
    }
    (Some(history.get_fleet(old_index)), absent_hosts)
}

fn list_directories(input_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = fs::read_dir(input_directory)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    select_directories(paths)
}

fn is_directory(path: &Path) -> io::Result<bool> {
    Ok(ignore_absence(fs::metadata(path)).map_err(|error| add_path(error, path))?.is_some_and(|file| file.is_dir()))
}

fn select_directories(paths: Vec<PathBuf>) -> io::Result<Vec<PathBuf>> {
    paths
        .into_iter()
        .filter_map(|path| is_directory(&path).map(|is_kept| is_kept.then_some(path)).transpose())
        .collect()
}

fn list_sources(host_directories: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
    let mut sources = Vec::new();
    for path in host_directories {
        if get_data_root(path).try_exists()? {
            // An unreadable journal would count as lost data.
            visit_files(&get_data_root(path), &mut |file| File::open(file).map(drop))?;
            sources.push(path.clone());
        }
    }
    Ok(sources)
}

fn visit_files(path: &Path, visit_file: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let add_path = |error| add_path(error, path);
    if is_directory(path)? {
        fs::read_dir(path).map_err(add_path)?.try_for_each(|entry| visit_files(&entry?.path(), visit_file))
    } else {
        visit_file(path).map_err(add_path)
    }
}

pub(super) fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    visit_files(source, &mut |file| {
        let path = PathBuf::from_iter(destination.iter().chain(file.strip_prefix(source).map_err(io::Error::other)?));
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::copy(file, path).map(drop)
    })
}

/// Returns the key by which the more complete of two controllers' logs is the greater.
fn compute_log_rank(directory: &Path) -> Result<impl Ord + use<>> {
    let entries = read_log_entries(directory)?;
    let records = Vec::from_iter(entries.filter_map(|bytes| Some(decode_stored_entry(&bytes)?.to_record())));
    let discrete_commands =
        records.iter().filter(|record| record.get_spec().is_some() && record.get_actuator() != Process::SURFACES);
    let discrete_count = BTreeSet::from_iter(discrete_commands.map(|record| record.compute_mark())).len();
    Ok((discrete_count, records.iter().map(|record| record.sequence).max()))
}

fn read_log_entries(directory: &Path) -> Result<impl Iterator<Item = Vec<u8>>> {
    Storage::iter_all_entries(directory).with_context(|| format!("cannot read the log in {}", directory.display()))
}

/// Returns `paths` in ascending order of rank. Equal ones keep their order.
fn sort_by_rank<Rank: Ord>(paths: Vec<PathBuf>, compute_rank: impl Fn(&Path) -> Result<Rank>) -> Result<Vec<PathBuf>> {
    let mut ranked = paths.into_iter().map(|path| Ok((compute_rank(&path)?, path))).collect::<Result<Vec<_>>>()?;
    ranked.sort_by(|first, second| first.0.cmp(&second.0));
    Ok(ranked.into_iter().map(|(_, path)| path).collect())
}

impl Transfer<'_> {
    fn list_copies(&self, store: Store) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for source in &self.sources {
            paths.extend(store.has_files(source)?.then(|| store.get_path(source)));
        }
        Ok(paths)
    }

    /// Includes the empty ones, and those that a host has retired at a start that other hosts refused.
    fn list_logs(&self, store: Store) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for source in &self.sources {
            for root in (1..).map(|number| get_retired_root(source, number)) {
                if !is_directory(&root)? {
                    break;
                }
                paths.push(store.get_retired_path(&root));
            }
            paths.push(store.get_path(source));
        }
        select_directories(paths)
    }

    fn add_copies(&mut self, source: &Path, store: Store) {
        let hosts = store.list_hosts(self.fleet);
        self.copies.extend(hosts.into_iter().map(|host_index| (source.to_owned(), host_index, store)));
    }

    fn plan_aircraft(&mut self, aircraft: u32) -> Result<()> {
        let [first_log, second_log, checkpoint] = Store::list_for_aircraft(aircraft);
        let logs = [self.list_logs(first_log)?, self.list_logs(second_log)?].concat();
        let logs = sort_by_rank(logs, |path| compute_log_rank(path).map(Reverse))?;
        if logs.len() < Process::CONTROLLERS.len() && aircraft < self.fleet.aircraft_count {
            self.missing.push(format!("a controller's log of aircraft {aircraft}"));
        }
        for (source, store) in logs.iter().cycle().zip([first_log, second_log]) {
            self.add_copies(source, store);
        }
        if let Some(source) = sort_by_rank(self.list_copies(checkpoint)?, read_checkpoint_rank)?.pop() {
            self.add_copies(&source, checkpoint);
        }
        // Earlier releases stored setpoints in the lanes' logs, and commands, which a controller now reads, in the others.
        for process in self.fleet.topology.iter_onboard().filter(|process| process.is_actuator()) {
            let store = Store::Aircraft(ProcessId { aircraft, process });
            let reader = if process.get_lane().is_some() { store } else { first_log };
            if let Some(source) =
                sort_by_rank(self.list_copies(store)?, |path| Ok(read_log_entries(path)?.count()))?.pop()
            {
                self.copies.push((source, reader.list_hosts(self.fleet).pop_first().unwrap_or(0), store));
            }
        }
        Ok(())
    }
}

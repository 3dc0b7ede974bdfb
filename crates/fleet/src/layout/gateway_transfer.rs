//! The part of `gerrow move-data` that concerns the gateways: their journals and their token files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gerrow_gateway::{FleetId, apply_stored_entries, back_up_journal, count_journal_commands, merge_journals};
use gerrow_runtime::files::{find_quarantine_path, ignore_absence};

use super::transfer::{copy_directory, find_source_host};
use super::{Store, find_journal_index};
use crate::Fleet;
use crate::supervisor::list_gateway_indexes;

/// Pairs of an old gateway's index and that of a new one which takes over from it.
type Successions = BTreeSet<(usize, usize)>;

#[derive(Default)]
pub(super) struct BuiltJournals {
    /// Each is under the work directory.
    pub stores: Vec<Store>,
    pub successions: Successions,
    /// What the sources should have had.
    pub missing: Vec<String>,
    /// Whether a copy of a source counted as damaged, so that rows may be lost.
    pub was_salvaged: bool,
}

/// A writable copy of an old gateway's directory, with its whole log applied.
struct Journal {
    directory: PathBuf,
    /// Exists once the copy has been salvaged.
    quarantine_path: PathBuf,
    /// The number of commands of each aircraft that it has served.
    counts: BTreeMap<u32, u32>,
}

/// Returns the last of `replicas`, which are sorted by their log positions. If that is damaged, an intact one replaces it
/// that has all committed entries: one at the same position, or the newer of a majority.
pub(super) fn select_replica<'a>(
    replicas: &[(impl PartialEq, &'a Path)],
    is_intact: impl Fn(&Path) -> bool,
) -> &'a Path {
    let ((last_position, last_path), others) = replicas.split_last().expect("a gateway has a replica");
    if others.is_empty() || is_intact(last_path) {
        return last_path;
    }
    match Vec::from_iter(others.iter().filter(|(_, path)| is_intact(path)))[..] {
        [.., _, (_, path)] => path,
        [(position, path)] if position == last_position => path,
        _ => last_path,
    }
}

/// Returns each old gateway's journal by its index. As in an election, the replica with the latest log entry has all that was
/// committed.
fn copy_newest_journals(
    sources: &[PathBuf],
    work_directory: &Path,
    missing: &mut Vec<String>,
) -> Result<BTreeMap<usize, Journal>> {
    let mut replicas = Vec::new();
    for source in sources {
        for store in Store::list_present(source)? {
            let (Store::Gateway(index), path) = (store, store.get_path(source)) else { continue };
            match count_journal_commands(&path) {
                Ok((counts, last_position)) => {
                    replicas.push((index, last_position, counts.values().sum::<u32>(), path))
                }
                Err(error) => missing.push(format!("a readable journal in {} ({error:#})", path.display())),
            }
        }
    }
    replicas.sort();
    let is_intact = |path: &Path| {
        let directory = tempfile::tempdir_in(work_directory);
        directory.is_ok_and(|directory| back_up_journal(path, (0, None), &directory.path().join("copy")).is_ok())
    };
    let newest_paths = replicas.chunk_by(|first, second| first.0 == second.0).map(|group| {
        let candidates = Vec::from_iter(group.iter().map(|(_, position, _, path)| (position, path.as_path())));
        (group[0].0, select_replica(&candidates, is_intact))
    });
    let copy_journal = |path: &Path| {
        let directory = tempfile::tempdir_in(work_directory)?.keep();
        copy_directory(path, &directory)?;
        let quarantine_path = find_quarantine_path(&directory.join("journal.sqlite"));
        apply_stored_entries(&directory)?;
        anyhow::Ok(Journal { counts: count_journal_commands(&directory)?.0, directory, quarantine_path })
    };
    let describe_failure = |path: &Path| format!("cannot copy the journal in {}", path.display());
    newest_paths.map(|(index, path)| Ok((index, copy_journal(path).with_context(|| describe_failure(path))?))).collect()
}

/// Builds the journal of each gateway of `fleet` under `work_directory`, from those in the old hosts' directories `sources`.
pub(super) fn build_journals(
    fleet: &Fleet,
    old_fleet: Option<&Fleet>,
    sources: &[PathBuf],
    fleet_id: FleetId,
    work_directory: &Path,
) -> Result<BuiltJournals> {
    let mut built = BuiltJournals::default();
    let journals = copy_newest_journals(sources, work_directory, &mut built.missing)?;
    let old_gateway_count = old_fleet.map_or(0, |old| find_journal_index(old, u32::MAX) + 1);
    let absent_indexes = (0..old_gateway_count).filter(|index| !journals.contains_key(index));
    built.missing.extend(absent_indexes.map(|index| format!("the journal of gateway {index}")));
    if journals.is_empty() && old_fleet.is_none() {
        built.missing.push("a gateway's journal".into());
    }
    // For each new gateway, the aircraft that it takes from each old one.
    let mut assignments = BTreeMap::<usize, BTreeMap<usize, BTreeSet<u32>>>::new();
    for &aircraft in BTreeSet::from_iter(journals.values().flat_map(|journal| journal.counts.keys())) {
        // A restored journal can have rows of an aircraft that another gateway has served since.
        let serving_index = old_fleet.map(|old| find_journal_index(old, aircraft));
        let rank_journal = |(&index, journal): (&usize, &Journal)| {
            let count = *journal.counts.get(&aircraft)?;
            Some((count > 0, Some(index) == serving_index, count, index))
        };
        let (.., old_index) = journals.iter().filter_map(rank_journal).max().expect("a journal has the aircraft");
        let index = find_journal_index(fleet, aircraft);
        built.successions.extend((aircraft < fleet.aircraft_count).then_some((old_index, index)));
        assignments.entry(index).or_default().entry(old_index).or_default().insert(aircraft);
    }
    for index in 0..=find_journal_index(fleet, u32::MAX) {
        let mut assignment = assignments.remove(&index).unwrap_or_default();
        // The first source gives the values that belong to no aircraft.
        let own = journals.contains_key(&index).then(|| (index, assignment.remove(&index).unwrap_or_default()));
        let assignment = Vec::from_iter(own.into_iter().chain(assignment));
        if !assignment.is_empty() {
            let sources = Vec::from_iter(
                assignment.iter().map(|(old_index, aircraft)| (&*journals[old_index].directory, aircraft)),
            );
            build_gateway_directory(&sources, fleet_id, &Store::Gateway(index).get_path(work_directory))
                .with_context(|| format!("cannot build the journal of gateway {index}"))?;
            built.stores.push(Store::Gateway(index));
        }
    }
    for journal in journals.values() {
        built.was_salvaged |= journal.quarantine_path.try_exists()?;
    }
    Ok(built)
}

fn build_gateway_directory(
    sources: &[(&Path, &BTreeSet<u32>)],
    fleet_id: FleetId,
    output_directory: &Path,
) -> Result<()> {
    fs::create_dir_all(output_directory)?;
    for (source, _) in sources.iter().rev() {
        for file in fs::read_dir(source)? {
            let (path, name) = file.map(|file| (file.path(), file.file_name()))?;
            if !name.to_string_lossy().starts_with("journal") {
                copy_directory(&path, &output_directory.join(name))?;
            }
        }
    }
    merge_journals(sources, fleet_id, output_directory)
}

/// Returns the old gateways whose tokens each gateway of `fleet` inherits.
pub(super) fn list_token_successions(
    fleet: &Fleet,
    old_fleet: Option<&Fleet>,
    row_successions: &Successions,
) -> Successions {
    let mut successions = row_successions.clone();
    if let Some(old) = old_fleet {
        let common_aircraft = 0..old.aircraft_count.min(fleet.aircraft_count);
        successions
            .extend(common_aircraft.map(|number| (old.get_gateway_index(number), fleet.get_gateway_index(number))));
    }
    let last_old_index = old_fleet.map_or(usize::MAX, |old| find_journal_index(old, u32::MAX));
    for index in 0..fleet.gateways.len() {
        // A gateway of new aircraft alone must not start without tokens either.
        if successions.iter().all(|&(_, successor)| successor != index) {
            successions.insert((index.min(last_old_index), index));
        }
    }
    successions
}

/// Returns each of `host_directories` whose token file counts, with the index of each new host that gets its operators and
/// revocations. A gateway inherits from every machine, with or without a journal, of every gateway that has served its aircraft.
/// `row_successions` is from [`build_journals`], since `old_fleet` may be unknown.
pub(super) fn list_token_copies<'a>(
    fleet: &Fleet,
    old_fleet: Option<&Fleet>,
    host_directories: &'a [PathBuf],
    row_successions: &Successions,
) -> Result<BTreeSet<(&'a PathBuf, usize)>> {
    let successions = list_token_successions(fleet, old_fleet, row_successions);
    let mut copies = BTreeSet::new();
    for directory in host_directories {
        let mut old_indexes = ignore_absence(list_gateway_indexes(directory))?.unwrap_or_default();
        if let Some((old, host)) = old_fleet.and_then(|old| Some((old, find_source_host(old, directory)?))) {
            old_indexes
                .extend((0..old.gateways.len()).filter(|&index| old.gateways[index].host_indexes.contains(&host)));
        }
        for (index, gateway) in fleet.gateways.iter().enumerate() {
            let is_predecessor = |&old_index: &usize| successions.contains(&(old_index, index));
            if old_indexes.iter().any(is_predecessor) || old_fleet.is_none() && old_indexes.is_empty() {
                copies.extend(gateway.host_indexes.iter().map(|&host_index| (directory, host_index)));
            }
        }
    }
    Ok(copies)
}

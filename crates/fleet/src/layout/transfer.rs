//! `gerrow move-data`: builds each host's `data/` for a new layout from the old hosts' directories, which it only reads.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gerrow_airframe::read_checkpoint_rank;
use gerrow_gateway::operators::{TOKEN_FILE_NAME, TokenFile};
use gerrow_gateway::{FleetId, count_journal_commands, merge_journals};
use gerrow_protocol::decode_stored_entry;
use gerrow_record::Process;
use gerrow_runtime::Storage;

use super::{LayoutHistory, Marker, Store, format_list, get_retired_root};
use crate::identity::{read_fleet_id, write_fleet_id};
use crate::supervisor::{get_data_root, get_id_path, list_aircraft_numbers, lock_directory};
use crate::{Fleet, ProcessId};

struct Transfer<'a> {
    fleet: &'a Fleet,
    /// The old hosts' data directories.
    sources: Vec<PathBuf>,
    /// Each directory to copy, with the index of its new host and its place there.
    copies: Vec<(PathBuf, usize, Store)>,
    /// Each old token file, with the index of a host that gets its operators and revocations.
    token_files: Vec<(PathBuf, usize)>,
    /// What the sources should have had.
    missing: Vec<String>,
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

    let sources =
        list_sources(input_directory).with_context(|| format!("cannot read {}", input_directory.display()))?;
    let _locks = sources.iter().map(|source| lock_directory(source)).collect::<Result<Vec<_>>>()?;
    for source in &sources {
        let stored_id = read_fleet_id(&get_id_path(source))?.unwrap_or(fleet_id);
        ensure!(stored_id == fleet_id, "{} belongs to fleet {stored_id}; expected {fleet_id}", source.display());
    }
    let has_source = |host: &&String| {
        sources.iter().any(|path| path.file_name().is_some_and(|name| name.eq_ignore_ascii_case(host)))
    };
    let absent_hosts = history.list_previous_hosts().iter().filter(|host| !has_source(host));
    let missing = absent_hosts.map(|host| format!("{host}/data")).collect();
    let mut transfer = Transfer { fleet: &fleet, sources, copies: Vec::new(), token_files: Vec::new(), missing };
    let aircraft_numbers = transfer.sources.iter().map(|source| list_aircraft_numbers(source));
    for aircraft in BTreeSet::from_iter(aircraft_numbers.collect::<io::Result<Vec<_>>>()?.concat()) {
        transfer.plan_aircraft(aircraft)?;
    }
    let parent =
        std::path::absolute(output_directory)?.parent().context("--output-directory has no parent")?.to_owned();
    let create_directory =
        || tempfile::tempdir_in(&parent).with_context(|| format!("cannot write to {}", parent.display()));
    let (work_directory, output) = (create_directory()?, create_directory()?);
    transfer.plan_journals(fleet_id, work_directory.path())?;
    ensure!(
        allows_missing || transfer.missing.is_empty(),
        "{} lacks {}. Copy every old host's directory there. If that data is lost for good, add --allow-missing; an ID that \
         only it holds can then execute again",
        input_directory.display(),
        format_list(&transfer.missing)
    );

    for (host_index, host) in fleet.hosts.iter().enumerate() {
        let directory = output.path().join(host);
        let mut marker = Marker::new(Some(history.get_generation(host_index).id), true);
        marker.is_moved_in = true;
        marker.write_file(&directory)?;
        write_fleet_id(&get_id_path(&directory), fleet_id)?;
    }
    for (source, host_index, store) in &transfer.copies {
        copy_directory(source, &store.get_path(&output.path().join(&fleet.hosts[*host_index])))
            .with_context(|| format!("cannot copy {}", source.display()))?;
    }
    for (source, host_index) in &transfer.token_files {
        if let Some(tokens) = TokenFile::read_file(source)? {
            TokenFile::update_file(&output.path().join(&fleet.hosts[*host_index]).join(TOKEN_FILE_NAME), |merged| {
                merged.include_tokens(tokens);
                Ok(())
            })?;
        }
    }
    // The output appears only when it is complete.
    rustix::fs::syncfs(File::open(output.path())?)?;
    fs::rename(output.keep(), output_directory)?;
    Ok(File::open(parent)?.sync_all()?)
}

fn list_sources(input_directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut sources = BTreeSet::new();
    for entry in fs::read_dir(input_directory)? {
        let path = entry?.path();
        if path.is_dir() && get_data_root(&path).try_exists()? {
            // The readers of the logs and the checkpoints would take an unreadable file for an empty one.
            visit_files(&get_data_root(&path), &mut |file| File::open(file).map(drop))?;
            sources.insert(path);
        }
    }
    Ok(sources.into_iter().collect())
}

fn visit_files(path: &Path, visit_file: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let add_path = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", path.display()));
    if path.is_dir() {
        fs::read_dir(path).map_err(add_path)?.try_for_each(|entry| visit_files(&entry?.path(), visit_file))
    } else {
        visit_file(path).map_err(add_path)
    }
}

fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    visit_files(source, &mut |file| {
        let path = PathBuf::from_iter(destination.iter().chain(file.strip_prefix(source).map_err(io::Error::other)?));
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::copy(file, path).map(drop)
    })
}

/// Returns the key by which the more complete of two controllers' logs is the greater.
fn compute_log_rank(directory: &Path) -> impl Ord + use<> {
    let entries = Storage::read_entries(directory);
    let records = Vec::from_iter(entries.iter().filter_map(|bytes| Some(decode_stored_entry(bytes)?.to_record())));
    let discrete_commands =
        records.iter().filter(|record| record.get_spec().is_some() && record.get_actuator() != Process::SURFACES);
    let discrete_count = BTreeSet::from_iter(discrete_commands.map(|record| record.compute_mark())).len();
    (discrete_count, records.iter().map(|record| record.sequence).max())
}

impl Transfer<'_> {
    fn list_copies(&self, store: Store) -> Vec<PathBuf> {
        self.sources.iter().filter(|source| store.has_files(source)).map(|source| store.get_path(source)).collect()
    }

    /// Includes the empty ones, and those that a host has retired at a start that other hosts refused.
    fn list_logs(&self, store: Store) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        for source in &self.sources {
            let retired_paths = (1..).map(|number| get_retired_root(source, number)).take_while(|root| root.exists());
            paths.extend(retired_paths.map(|root| store.get_retired_path(&root)).chain([store.get_path(source)]));
        }
        paths.retain(|path| path.is_dir());
        paths
    }

    /// What no host uses, such as a removed aircraft's data, is kept on the first.
    fn add_copies(&mut self, source: &Path, store: Store) {
        let hosts = Some(store.list_hosts(self.fleet)).filter(|hosts| !hosts.is_empty()).unwrap_or([0].into());
        self.copies.extend(hosts.into_iter().map(|host_index| (source.to_owned(), host_index, store)));
    }

    fn plan_aircraft(&mut self, aircraft: u32) -> Result<()> {
        let [first_log, second_log, checkpoint] = Store::list_for_aircraft(aircraft);
        let mut logs = [first_log, second_log].map(|store| self.list_logs(store)).concat();
        logs.sort_by_cached_key(|path| Reverse(compute_log_rank(path)));
        if logs.len() < Process::CONTROLLERS.len() && aircraft < self.fleet.aircraft_count {
            self.missing.push(format!("a controller's log of aircraft {aircraft}"));
        }
        for (source, store) in logs.iter().cycle().zip([first_log, second_log]) {
            self.add_copies(source, store);
        }
        let ranked = self.list_copies(checkpoint).into_iter().map(|path| Ok((read_checkpoint_rank(&path)?, path)));
        if let Some((_, source)) = ranked.collect::<Result<Vec<_>>>()?.into_iter().max() {
            self.add_copies(&source, checkpoint);
        }
        // Earlier releases stored setpoints in the lanes' logs, and commands, which a controller now reads, in the others.
        for process in self.fleet.topology.iter_onboard().filter(|process| process.is_actuator()) {
            let store = Store::Aircraft(ProcessId { aircraft, process });
            let reader = if process.get_lane().is_some() { store } else { first_log };
            let logs = self.list_copies(store).into_iter();
            if let Some(source) = logs.max_by_key(|path| Storage::read_entries(path).len()) {
                self.copies.push((source, reader.list_hosts(self.fleet).pop_first().unwrap_or(0), store));
            }
        }
        Ok(())
    }

    /// Builds each gateway's journal under `work_directory`. An aircraft's rows come from the journal that has most of them.
    fn plan_journals(&mut self, fleet_id: FleetId, work_directory: &Path) -> Result<()> {
        let mut journals = Vec::new();
        for source in &self.sources {
            for store in Store::list_present(source) {
                let (Store::Gateway(index), path) = (store, store.get_path(source)) else { continue };
                match count_journal_commands(&path) {
                    Ok((counts, applied_index)) => journals.push(Journal { index, path, counts, applied_index }),
                    Err(error) => self.missing.push(format!("a readable journal in {} ({error:#})", path.display())),
                }
            }
        }
        if journals.is_empty() {
            self.missing.push("a gateway's journal".into());
        }
        // A removed aircraft's rows stay in the last gateway's journal.
        let last_aircraft = self.fleet.aircraft_count - 1;
        let mut assignments = BTreeMap::<usize, BTreeMap<usize, BTreeSet<u32>>>::new();
        for &aircraft in BTreeSet::from_iter(journals.iter().flat_map(|journal| journal.counts.keys())) {
            let get_rank = |&number: &usize| (journals[number].counts.get(&aircraft), journals[number].applied_index);
            let number = (0..journals.len()).max_by_key(get_rank).expect("a journal has the aircraft");
            let gateway_index = self.fleet.get_gateway_index(aircraft.min(last_aircraft));
            assignments.entry(gateway_index).or_default().entry(number).or_default().insert(aircraft);
        }
        for gateway_index in 0..=self.fleet.get_gateway_index(last_aircraft) {
            let mut assignment = Vec::from_iter(assignments.remove(&gateway_index).unwrap_or_default());
            // The first source decides whose tokens and counters the gateway gets.
            let own_numbers = (0..journals.len()).filter(|&number| journals[number].index == gateway_index);
            if let Some(own) = own_numbers.max_by_key(|&number| journals[number].applied_index) {
                let position = assignment.iter().position(|&(number, _)| number == own);
                let first = position.map_or((own, BTreeSet::new()), |position| assignment.remove(position));
                assignment.insert(0, first);
            }
            if !assignment.is_empty() {
                let sources =
                    Vec::from_iter(assignment.iter().map(|(number, aircraft)| (&*journals[*number].path, aircraft)));
                let directory = Store::Gateway(gateway_index).get_path(work_directory);
                build_gateway_directory(&sources, fleet_id, work_directory, &directory)
                    .with_context(|| format!("cannot build the journal of gateway {gateway_index}"))?;
                self.add_copies(&directory, Store::Gateway(gateway_index));
                // A replica that was down lacks revocations, so the files of all count.
                let old_store = Store::Gateway(journals[assignment[0].0].index);
                for source in self.sources.iter().filter(|source| old_store.has_files(source)) {
                    let hosts = Store::Gateway(gateway_index).list_hosts(self.fleet).into_iter();
                    self.token_files.extend(hosts.map(|host_index| (source.join(TOKEN_FILE_NAME), host_index)));
                }
            }
        }
        Ok(())
    }
}

struct Journal {
    /// The index of its gateway under the earlier fleet file.
    index: usize,
    path: PathBuf,
    /// The number of commands of each aircraft that it has served.
    counts: BTreeMap<u32, u32>,
    applied_index: u64,
}

fn build_gateway_directory(
    sources: &[(&Path, &BTreeSet<u32>)],
    fleet_id: FleetId,
    work_directory: &Path,
    output_directory: &Path,
) -> Result<()> {
    let mut copies = Vec::new();
    fs::create_dir_all(output_directory)?;
    for &(source, aircraft) in sources.iter().rev() {
        // Opening a journal writes to it.
        let copy = tempfile::tempdir_in(work_directory)?.keep();
        for file in fs::read_dir(source)? {
            let (path, name) = file.map(|file| (file.path(), file.file_name()))?;
            let is_journal = name.to_string_lossy().starts_with("journal");
            copy_directory(&path, &if is_journal { &copy } else { output_directory }.join(name))?;
        }
        copies.insert(0, (copy, aircraft));
    }
    let sources = Vec::from_iter(copies.iter().map(|(copy, aircraft)| (copy.as_path(), *aircraft)));
    merge_journals(&sources, fleet_id, output_directory)?;
    Ok(copies.iter().try_for_each(|(copy, _)| fs::remove_dir_all(copy))?)
}

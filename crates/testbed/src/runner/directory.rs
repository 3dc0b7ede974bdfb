//! The output directory: replacing an earlier run, and continuing this one after the host was restarted.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gerrow_fleet::supervisor::{SupervisorConfig, lock_directory};
use gerrow_record::{
    Event, FaultEvent, FaultPhase, FlightKind, Manifest, Process, Record, RecordWriter, TimedEvent,
    get_record_directory,
};
use gerrow_runtime::clock::measure_wall_offset_ns;
use gerrow_runtime::files::find_unused_path;
use gerrow_runtime::print_warning;

/// In the data directory: the paths of the files that the last run created there, as a JSON array.
const INVENTORY_NAME: &str = "run-files.json";

/// The files under `data/` that precede a run, which are the user's.
pub struct DataInventory {
    data_directory: PathBuf,
    user_files: BTreeSet<PathBuf>,
}

impl DataInventory {
    /// Removes the files of the earlier run. One that was killed has listed none, so its whole directory is renamed.
    fn remove_run_files(data_directory: PathBuf) -> anyhow::Result<Self> {
        let inventory_path = data_directory.join(INVENTORY_NAME);
        let run_files = fs::read(&inventory_path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        if let Some(run_files) = run_files {
            list_files(&data_directory)
                .intersection(&run_files)
                .try_for_each(|path| remove_file(&data_directory, path))?;
            remove_file(&data_directory, INVENTORY_NAME.as_ref())?;
        } else if data_directory.exists() {
            let kept_path = find_unused_path(|number| data_directory.with_file_name(format!("earlier-data-{number}")));
            fs::rename(&data_directory, &kept_path)
                .with_context(|| format!("cannot rename {}", data_directory.display()))?;
            print_warning!("note: the data of an earlier run is kept in {}", kept_path.display());
        }
        Ok(Self { user_files: list_files(&data_directory), data_directory })
    }

    /// Lists the files that this run has created, after its processes have exited.
    pub fn write_file(&self) {
        let mut run_files = &list_files(&self.data_directory) - &self.user_files;
        // The user may have added files during the run. A process writes only into its own directory.
        run_files.retain(|path| {
            let path = path.strip_prefix("moved").unwrap_or(path);
            let has_prefix = |prefix| path.to_string_lossy().starts_with(prefix);
            let depth = path.iter().count();
            let is_segment =
                depth == 3 && has_prefix("gateway-") && path.iter().nth(1) == Some("journal-segments".as_ref());
            is_segment && path.extension().is_some_and(|extension| extension == "segment" || extension == "index")
                || (depth == 2 && has_prefix("gateway-") || depth == 3 && has_prefix("aircraft-"))
                    && path.file_name().and_then(OsStr::to_str).is_some_and(is_process_file_name)
                || path == Path::new("configurations")
        });
        // Without the list the next run deletes nothing.
        if let Ok(bytes) = serde_json::to_vec(&run_files) {
            let _ = fs::write(self.data_directory.join(INVENTORY_NAME), bytes);
        }
    }
}

/// Returns whether a process can have given a file this name: that of a store or of a temporary file, or one derived from a store's.
fn is_process_file_name(name: &str) -> bool {
    const STORE_NAMES: [&str; 6] =
        ["entries", "checkpoint", "journal.sqlite", "journal.partial", "journal-damage.txt", "telemetry-v"];
    const SUFFIXES: [&str; 7] = ["new", "damaged", "diverged", "version", "wal", "shm", "journal"];
    let is_checksum = |part: &str| part.len() == 8 && part.bytes().all(|byte| byte.is_ascii_hexdigit());
    let is_suffix =
        |part: &str| SUFFIXES.contains(&part) || is_checksum(part) || part.bytes().all(|byte| byte.is_ascii_digit());
    let mut remainders = STORE_NAMES.iter().filter_map(|store_name| name.strip_prefix(store_name));
    name.starts_with(".tmp") || remainders.any(|remainder| remainder.split(['.', '-']).all(is_suffix))
}

/// Returns where a coordinator keeps each host's record of the aircraft with violations.
pub fn get_excerpt_directory(output_directory: &Path) -> PathBuf {
    output_directory.join("violations")
}

/// Returns `None` if `directory` holds this host's record of the same flight, which is then continued. Otherwise an
/// earlier run's files are removed. Files that no run wrote are never touched.
pub fn prepare_output_directory(directory: &Path, manifest: &Manifest) -> anyhow::Result<Option<DataInventory>> {
    let _lock = lock_directory(directory)?;
    let previous = Manifest::read_file(directory).ok().filter(|previous| previous.kind != FlightKind::Up);
    let get_identity = |flight: &Manifest| (flight.start_time_unix_s, flight.host_index, flight.scenario.clone());
    if manifest.start_time_unix_s.is_some() && previous.as_ref().map(get_identity) == Some(get_identity(manifest)) {
        return Ok(None);
    }
    let previous_kind = previous.map(|previous| previous.kind);
    let (data_directory, record_directory) = (directory.join("data"), get_record_directory(directory));
    let ownership =
        [(&data_directory, previous_kind == Some(FlightKind::Run)), (&record_directory, previous_kind.is_some())];
    for (path, is_replaceable) in ownership {
        ensure!(
            is_replaceable || !path.exists(),
            "{} exists and is not from `gerrow run`; choose another --output-directory",
            path.display()
        );
    }
    for name in ["report.json", "report.html"]
        .into_iter()
        .filter(|name| previous_kind.is_some() && directory.join(name).exists())
    {
        remove_file(directory, name.as_ref())?;
    }
    let inventory = DataInventory::remove_run_files(data_directory)?;
    let excerpts = fs::read_dir(get_excerpt_directory(directory)).into_iter().flatten().flatten();
    let is_excerpt = |entry: &fs::DirEntry| {
        let name = entry.file_name();
        name.to_string_lossy().strip_prefix("host-").is_some_and(|index| index.parse::<usize>().is_ok())
    };
    excerpts
        .filter(|entry| previous_kind.is_some() && is_excerpt(entry) && entry.path().is_dir())
        .try_for_each(|entry| remove_record(&entry.path()))?;
    remove_record(directory)?;
    // The manifest marks the directory as a run's even if the fleet then fails to start.
    manifest.write_file(directory)?;
    Ok(Some(inventory))
}

/// Removes the files that a record's writer created in the output directory `directory`, and no others.
pub fn remove_record(directory: &Path) -> anyhow::Result<()> {
    // The manifest goes last, so that an interrupted removal leaves a directory that a run may still replace.
    Record::list_files(directory, None)?.iter().rev().try_for_each(|path| remove_file(directory, path))
}

/// Removes the file at `relative_path` in `root`, and those of its directories that become empty.
fn remove_file(root: &Path, relative_path: &Path) -> anyhow::Result<()> {
    let path = root.join(relative_path);
    fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    let _ = path.ancestors().skip(1).take_while(|&parent| parent != root).try_for_each(fs::remove_dir);
    Ok(())
}

/// Returns the relative path of each file below `root`.
fn list_files(root: &Path) -> BTreeSet<PathBuf> {
    let mut paths = BTreeSet::new();
    for entry in fs::read_dir(root).into_iter().flatten().flatten() {
        let name = PathBuf::from(entry.file_name());
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            paths.extend(list_files(&entry.path()).iter().map(|path| name.join(path)));
        } else {
            paths.insert(name);
        }
    }
    paths
}

/// Starts the record of a host that joins a flight in progress without its earlier record.
///
/// A reader reports the time between two sessions of a record as a host failure, so this writes a session that holds
/// only a clock reading, at the monotonic time `time_ns`, which must precede the launch of every host.
pub fn mark_lost_history(config: &SupervisorConfig, time_ns: i64) -> anyhow::Result<()> {
    let mut writer =
        RecordWriter::open_directory(&config.directory, config.fleet.aircraft_count, config.max_record_bytes)?;
    let event = Event::Clock { frame_time_ns: time_ns + measure_wall_offset_ns() };
    let reading = TimedEvent { process: Process::RUNNER, time_ns, event };
    for aircraft in config.fleet.list_aircraft(config.host_index) {
        writer.append_event(aircraft, &reading);
    }
    ensure!(writer.finish_record(time_ns) == 0, "cannot write the record in {}", config.directory.display());
    Ok(())
}

/// What this host's earlier runner recorded for one aircraft.
#[derive(Default)]
pub struct History {
    pub client_events: Vec<Event>,
    pub unended_faults: Vec<FaultEvent>,
}

pub fn read_history(record: &Record, aircraft: u32) -> anyhow::Result<History> {
    let mut history = History::default();
    for recorded in record.read_aircraft(aircraft) {
        let timed = recorded.timed;
        match timed.event {
            Event::Fault(fault) if fault.phase == FaultPhase::Start => history.unended_faults.push(*fault),
            Event::Fault(end) => {
                let is_its_start = |start: &FaultEvent| (start.entry, start.target) == (end.entry, end.target);
                if let Some(index) = history.unended_faults.iter().position(is_its_start) {
                    history.unended_faults.remove(index);
                }
            }
            event if timed.process == Process::CLIENT => history.client_events.push(event),
            _ => {}
        }
    }
    Ok(history)
}

//! What one host knows about a flight, besides its events.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use gerrow_law::LawDescription;
use serde::{Deserialize, Serialize};

use crate::archive::{archive_record, is_move_incomplete, list_earlier_records, list_record_entries};
use crate::layout::{SeriesDirectory, list_recorded_aircraft};
use crate::{
    FORMAT_VERSION, Process, Record, RecordError, TailNumberHistory, TailNumbers, Topology, get_record_directory,
};

/// Two copies, because no segment can be checked without one.
const FILE_NAMES: [&str; 2] = ["manifest.json", "manifest.copy.json"];
/// The last member of the JSON object is the CRC-32 of the text before it.
const CHECKSUM_KEY: &str = r#","crc32":"#;

/// The subcommand that wrote the record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FlightKind {
    Run,
    Sim,
    /// `up` or a deployed host. Faults come from outside, so the record has no `Fault` and no `Window` event.
    Up,
}

/// The injected imperfections of a link, with the meanings of the scenario's keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkQuality {
    pub loss: f64,
    pub loss_burst_ms: f64,
    pub corrupt: f64,
    pub delay_ms: f64,
    pub jitter_ms: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_kbit_s: Option<f64>,
}

/// What decides whether the three timing clauses apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub bus: LinkQuality,
    pub ground_link: LinkQuality,
    /// The longest injected fsync time; 0 if none is injected.
    pub max_fsync_ms: f64,
    /// The `ttl_ms` of the scenario's uplinks; `None` for the gateway's default.
    pub ttl_ms: Option<u32>,
}

/// One `[[fault]]` entry of the scenario, with this host's share of its occurrences.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultEntry {
    pub description: String,
    pub injected: u64,
    pub skipped: u64,
}

/// Written when a flight starts, and again with its totals when it ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u8,
    pub kind: FlightKind,
    pub law: LawDescription,
    pub aircraft_count: u32,
    pub host_index: u32,
    pub host_count: u32,
    #[serde(default)]
    pub surface_lanes: Topology,
    /// For each aircraft, the host of each bus process and of the airframe, by process index. Empty if there is one host.
    pub placement: Vec<Vec<u32>>,
    /// For each aircraft, the hosts of its gateway's replicas. Empty if `placement` names the only one.
    #[serde(default)]
    pub gateway_hosts: Vec<Vec<u32>>,
    /// The text of the scenario file.
    pub scenario: Option<String>,
    pub seed: Option<u64>,
    /// The flight's `--start-time`, which tells the hosts of different flights apart.
    pub start_time_unix_s: Option<f64>,
    pub conditions: Conditions,
    pub faults: Vec<FaultEntry>,
    /// The operating-system processes that ran at once on this host.
    pub process_count: u64,
    /// User plus system time of this host's channels and controllers in the measured interval.
    pub cpu_computers_us: u64,
    /// The same for all of this host's processes.
    pub cpu_total_us: u64,
    /// The result of [`crate::RecordWriter::finish_record`]; `None` until the flight has ended.
    pub dropped_block_count: Option<u64>,
    /// The flight began in an earlier record of the same directory.
    #[serde(default)]
    pub has_predecessor: bool,
    /// The devices were the user's own, and so recorded nothing.
    #[serde(default)]
    pub has_user_drivers: bool,
    /// By aircraft, the first segment of the host's latest run, if that continued a record. From version 4 on.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sessions: BTreeMap<u32, u64>,
    /// By aircraft, the first segment of any run after the one that has ended, or 0 if it is absent. A later run writes
    /// blocks before it has replaced the manifest, and a reader may have read the manifest before that run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_sessions: Option<BTreeMap<u32, u64>>,
    /// The aircraft whose last session on this host ended in a crash of an earlier run.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub interrupted_aircraft: Vec<u32>,
    /// The host's latest starts after a crash. That may have lost all events of an aircraft that had just come to the host.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub restart_times_unix_ns: Vec<i64>,
    /// As in the host's fleet file at its latest start.
    #[serde(default, skip_serializing_if = "TailNumbers::is_empty")]
    pub tail_numbers: TailNumbers,
    /// Those of the host's earlier fleet files, and those that the journal of a gateway on this host has or had.
    #[serde(default, skip_serializing_if = "TailNumberHistory::is_empty")]
    pub tail_number_history: TailNumberHistory,
}

const MAX_RESTART_TIME_COUNT: usize = 64;

impl Manifest {
    /// Returns the manifest of a flight on one host, with no scenario, that has not ended.
    pub fn new(kind: FlightKind, law: LawDescription, aircraft_count: u32) -> Self {
        Self {
            version: FORMAT_VERSION,
            kind,
            tail_numbers: TailNumbers::default(),
            tail_number_history: TailNumberHistory::default(),
            law,
            aircraft_count,
            host_index: 0,
            host_count: 1,
            surface_lanes: Topology::ONE_LANE,
            placement: Vec::new(),
            gateway_hosts: Vec::new(),
            scenario: None,
            seed: None,
            start_time_unix_s: None,
            conditions: Conditions::default(),
            faults: Vec::new(),
            process_count: 0,
            cpu_computers_us: 0,
            cpu_total_us: 0,
            dropped_block_count: None,
            has_predecessor: false,
            has_user_drivers: false,
            sessions: BTreeMap::new(),
            next_sessions: None,
            interrupted_aircraft: Vec::new(),
            restart_times_unix_ns: Vec::new(),
        }
    }

    /// Returns the host of `process`. The client, the runner and the probe count as being on the gateway's host.
    pub fn get_host(&self, aircraft: u32, process: Process) -> u32 {
        let lane = Process::DEVICES.iter().position(|&device| device == process);
        let process = lane.map_or(process, |lane| Process::LANES[lane]);
        let process = if process.is_onboard() || process == Process::AIRFRAME { process } else { Process::GATEWAY };
        let Some(hosts) = self.placement.get(aircraft as usize) else { return 0 };
        // Version 1 lists no airframe, which ran beside the only lane.
        hosts.get(process.get_index()).or(hosts.get(Process::SURFACES.get_index())).map_or(0, |&host| host)
    }

    pub fn has_device_events(&self) -> bool {
        self.version > 1 && !self.has_user_drivers
    }

    /// Returns the processes of `aircraft` whose events the checker needs, each with the host that records them.
    pub(crate) fn iter_recorders(&self, aircraft: u32) -> impl Iterator<Item = (Process, u32)> {
        let lane_count = self.surface_lanes.get_lanes().len();
        let devices = Process::DEVICES.into_iter().take(lane_count).chain([Process::AIRFRAME]);
        let processes = self
            .surface_lanes
            .iter_peers()
            .chain([Process::CLIENT])
            .chain(devices.filter(|_| self.has_device_events()));
        let replicas = self.gateway_hosts.get(aircraft as usize).into_iter().flatten();
        let replicas = replicas.filter(move |&&host| host != self.get_host(aircraft, Process::GATEWAY));
        // Without a runner, each replica records its own clients.
        let ground = [Process::GATEWAY].into_iter().chain((self.kind == FlightKind::Up).then_some(Process::CLIENT));
        let replicas = replicas.flat_map(move |&host| ground.clone().map(move |process| (process, host)));
        processes
            .map(move |process| (process, self.get_host(aircraft, process)))
            .chain(replicas)
            .filter(move |_| aircraft < self.aircraft_count)
    }

    /// Returns the first field that shows `other` to be of another flight.
    pub(crate) fn find_different_field(&self, other: &Self) -> Option<&'static str> {
        let comparisons = [
            ("version", self.version == other.version),
            ("drivers", self.has_user_drivers == other.has_user_drivers),
            ("kind", self.kind == other.kind),
            ("law", self.law == other.law),
            ("aircraft_count", self.aircraft_count == other.aircraft_count),
            ("host_count", self.host_count == other.host_count),
            ("surface_lanes", self.surface_lanes == other.surface_lanes),
            ("placement", self.placement == other.placement),
            ("gateway_hosts", self.gateway_hosts == other.gateway_hosts),
            ("seed", self.seed == other.seed),
            ("conditions", self.conditions == other.conditions),
            ("start_time_unix_s", self.start_time_unix_s == other.start_time_unix_s),
        ];
        comparisons.into_iter().find(|(_, is_equal)| !is_equal).map(|(field, _)| field)
    }

    /// Continues the record in the data directory `directory` if it is of the same fleet, law and format. Otherwise it
    /// moves that record to `earlier-records`. Call it before the first block is written, and then [`Self::write_file`].
    /// Returns messages for the user.
    pub fn start_record(&mut self, directory: &Path) -> Result<Vec<String>, RecordError> {
        let reason = match Self::read_copies(directory) {
            _ if is_move_incomplete(directory) => "an earlier start began to move it".to_owned(),
            _ if list_record_entries(directory)?.is_empty() => {
                self.has_predecessor = list_earlier_records(directory).is_ok_and(|records| !records.is_empty());
                return Ok(Vec::new());
            }
            // A run that began on a full disk has left only the markers of its failed writes.
            Err(_) if has_only_markers(directory)? => {
                self.has_predecessor = list_earlier_records(directory).is_ok_and(|records| !records.is_empty());
                self.sessions = list_next_sessions(directory)?;
                return Ok(Vec::new());
            }
            Err(error) => error.to_string(),
            Ok((previous, error)) => {
                match self
                    .find_different_field(&previous)
                    .or((self.host_index != previous.host_index).then_some("host_index"))
                {
                    Some(field) => format!("{field} has changed"),
                    None => {
                        self.sessions = list_next_sessions(directory)?;
                        self.interrupted_aircraft = previous.list_interrupted_aircraft(&self.sessions);
                        let now_ns = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64);
                        let restart_ns = previous.dropped_block_count.is_none().then_some(now_ns);
                        let times_ns = restart_ns.into_iter().chain(previous.restart_times_unix_ns);
                        self.restart_times_unix_ns = times_ns.take(MAX_RESTART_TIME_COUNT).collect();
                        self.has_predecessor = previous.has_predecessor;
                        self.tail_number_history.0.extend(previous.tail_number_history.0);
                        self.tail_number_history.insert_entries(&previous.tail_numbers);
                        return error.into_iter().filter_map(|error| keep_damaged_file(&error).transpose()).collect();
                    }
                }
            }
        };
        let earlier = archive_record(directory)?;
        (self.has_predecessor, self.sessions) = (true, BTreeMap::new());
        Ok(vec![format!("starting a new flight record ({reason}); the previous one is kept in {}", earlier.display())])
    }

    /// Adds the results of [`RecordWriter::list_aircraft`] and [`RecordWriter::finish_record`] at the end of a service's run.
    ///
    /// [`RecordWriter::list_aircraft`]: crate::RecordWriter::list_aircraft
    /// [`RecordWriter::finish_record`]: crate::RecordWriter::finish_record
    pub fn finish_record(&mut self, directory: &Path, recorded_aircraft: &[u32], dropped_block_count: u64) {
        self.sessions.retain(|aircraft, _| recorded_aircraft.contains(aircraft));
        self.interrupted_aircraft.retain(|aircraft| !recorded_aircraft.contains(aircraft));
        self.dropped_block_count = Some(dropped_block_count);
        self.next_sessions = list_next_sessions(directory).ok();
    }

    /// Returns whether the segment `number` of `aircraft` is of a run that began after this manifest's had ended.
    pub(crate) fn is_of_later_run(&self, aircraft: u32, number: u64) -> bool {
        self.next_sessions.as_ref().is_some_and(|sessions| number >= sessions.get(&aircraft).copied().unwrap_or(0))
    }

    /// Returns the aircraft whose last session has ended in a crash, given each one's `next_sessions` after this run.
    fn list_interrupted_aircraft(&self, next_sessions: &BTreeMap<u32, u64>) -> Vec<u32> {
        let is_interrupted = |(aircraft, next_session): &(&u32, &u64)| {
            let has_crashed = self.dropped_block_count.is_none() && self.sessions.get(aircraft) != Some(next_session);
            let has_later_run = next_session.checked_sub(1).is_some_and(|last| self.is_of_later_run(**aircraft, last));
            has_crashed || has_later_run || self.interrupted_aircraft.contains(aircraft)
        };
        next_sessions.iter().filter(is_interrupted).map(|(&aircraft, _)| aircraft).collect()
    }

    /// Replaces the manifest of the output or data directory `directory` atomically.
    pub fn write_file(&self, directory: &Path) -> Result<(), RecordError> {
        let mut members = serde_json::to_string(self).expect("a manifest has only string keys");
        members.pop();
        let text = format!("{members}{CHECKSUM_KEY}{}}}", crc32fast::hash(members.as_bytes()));
        let write_durably = |path: &Path| {
            let temporary_path = path.with_extension("tmp");
            fs::create_dir_all(get_record_directory(directory))?;
            let mut file = File::create(&temporary_path)?;
            let result = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
            result
                .and_then(|()| fs::rename(&temporary_path, path))
                .inspect_err(|_| _ = fs::remove_file(&temporary_path))
        };
        get_manifest_paths(directory)
            .iter()
            .try_for_each(|path| write_durably(path).map_err(RecordError::from_io(path)))
    }

    pub fn read_file(directory: &Path) -> Result<Self, RecordError> {
        Self::read_copies(directory).map(|(manifest, _)| manifest)
    }

    /// Returns the first intact copy, with the error of the other if that is damaged. Version 1 has only one.
    pub(crate) fn read_copies(directory: &Path) -> Result<(Self, Option<RecordError>), RecordError> {
        let paths = get_manifest_paths(directory);
        let [first, second] = paths.each_ref().map(|path| fs::read_to_string(path).map_err(RecordError::from_io(path)));
        let parse_copy = |text: Result<String, _>, path| {
            Self::parse_json(&text?).map_err(|reason| RecordError::from_reason(path, reason))
        };
        if first.as_ref().is_ok_and(|text| second.as_ref().is_ok_and(|other| text == other)) {
            return Ok((parse_copy(first, &paths[0])?, None));
        }
        match [parse_copy(first, &paths[0]), parse_copy(second, &paths[1])] {
            [Ok(manifest), _] if manifest.version == 1 => Ok((manifest, None)),
            [Ok(manifest), other] | [other, Ok(manifest)] => Ok((manifest, other.err())),
            [Err(error), Err(_)] => Err(error),
        }
    }

    pub fn parse_json(text: &str) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        let text = text.trim_start_matches('\u{feff}');
        let Versioned { version } = serde_json::from_str(text).map_err(|error| error.to_string())?;
        if !(1..=FORMAT_VERSION.into()).contains(&version) {
            return Err(format!("version is {version}; this build reads versions 1 to {FORMAT_VERSION}"));
        }
        let is_intact =
            |(members, rest): (&str, &str)| rest.trim_end() == format!("{}}}", crc32fast::hash(members.as_bytes()));
        if version > 1 && !text.rsplit_once(CHECKSUM_KEY).is_some_and(is_intact) {
            return Err("the contents don't match their crc32".to_owned());
        }
        let manifest: Self = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let Self { host_index, host_count, .. } = manifest;
        // A host that was added in flight has an index beyond those of the base layout.
        if host_index >= host_count && manifest.kind != FlightKind::Up {
            return Err(format!("host_index is {host_index}; expected less than host_count {host_count}"));
        }
        Ok(manifest)
    }
}

/// Returns whether the record has no manifest and no block.
fn has_only_markers(directory: &Path) -> Result<bool, RecordError> {
    let is_empty = |path: &PathBuf| directory.join(path).metadata().is_ok_and(|metadata| metadata.len() == 0);
    Ok(get_manifest_paths(directory).iter().all(|path| !path.exists())
        && Record::list_files(directory, None)?.iter().all(is_empty))
}

fn list_next_sessions(directory: &Path) -> Result<BTreeMap<u32, u64>, RecordError> {
    let find_session = |aircraft| (aircraft, SeriesDirectory::new(directory, aircraft).find_next_session());
    Ok(list_recorded_aircraft(directory)?.into_iter().map(find_session).collect())
}

/// Renames the manifest file of `error`, if it exists, so that the next write does not replace it. Returns a message.
fn keep_damaged_file(error: &RecordError) -> Result<Option<String>, RecordError> {
    let (RecordError::Io { path, .. } | RecordError::Invalid { path, .. }) = error;
    let mut kept_paths = (0..).map(|number| path.with_added_extension(format!("damaged-{number}")));
    let Some(kept_path) = kept_paths.find(|kept_path| !kept_path.exists()).filter(|_| path.exists()) else {
        return Ok(None);
    };
    fs::rename(path, &kept_path).map_err(RecordError::from_io(path))?;
    Ok(Some(format!("{error}; it is kept as {} and written anew", kept_path.display())))
}

pub(crate) fn get_manifest_paths(directory: &Path) -> [PathBuf; 2] {
    FILE_NAMES.map(|name| get_record_directory(directory).join(name))
}

//! What one host knows about a flight, besides its events.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use gerrow_law::LawDescription;
use serde::{Deserialize, Serialize};

use crate::{FORMAT_VERSION, Process, RecordError, get_record_directory};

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
    /// For each aircraft, the host of each bus process, by process index. Empty if there is one host.
    pub placement: Vec<Vec<u32>>,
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
    /// The result of [`RecordWriter::finish`](crate::RecordWriter::finish); `None` until the flight has ended.
    pub dropped_block_count: Option<u64>,
}

impl Manifest {
    /// Returns the manifest of a flight on one host, with no scenario, that has not ended.
    pub fn new(kind: FlightKind, law: LawDescription, aircraft_count: u32) -> Self {
        Self {
            version: FORMAT_VERSION,
            kind,
            law,
            aircraft_count,
            host_index: 0,
            host_count: 1,
            placement: Vec::new(),
            scenario: None,
            seed: None,
            start_time_unix_s: None,
            conditions: Conditions::default(),
            faults: Vec::new(),
            process_count: 0,
            cpu_computers_us: 0,
            cpu_total_us: 0,
            dropped_block_count: None,
        }
    }

    /// Returns the host of `process`. Processes off the bus count as being on the gateway's host.
    pub fn get_host(&self, aircraft: u32, process: Process) -> u32 {
        let lane = Process::DEVICES.iter().position(|&device| device == process);
        let process = lane.map_or(process, |lane| Process::LANES[lane]);
        let index = if process.is_onboard() { process } else { Process::GATEWAY }.get_index();
        self.placement.get(aircraft as usize).and_then(|hosts| hosts.get(index)).map_or(0, |&host| host)
    }

    /// Replaces the manifest of the output or data directory `directory` atomically.
    pub fn write_file(&self, directory: &Path) -> Result<(), RecordError> {
        let path = get_manifest_path(directory);
        let temporary_path = path.with_extension("tmp");
        let write_durably = || {
            fs::create_dir_all(get_record_directory(directory))?;
            let mut file = File::create(&temporary_path)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.sync_all()?;
            fs::rename(&temporary_path, &path)
        };
        write_durably().map_err(RecordError::from_io(&path))
    }

    pub fn read_file(directory: &Path) -> Result<Self, RecordError> {
        let path = get_manifest_path(directory);
        let text = fs::read_to_string(&path).map_err(RecordError::from_io(&path))?;
        Self::parse_json(&text).map_err(|reason| RecordError::from_reason(&path, reason))
    }

    pub fn parse_json(text: &str) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        let text = text.trim_start_matches('\u{feff}');
        let Versioned { version } = serde_json::from_str(text).map_err(|error| error.to_string())?;
        if version != u64::from(FORMAT_VERSION) {
            return Err(format!("version is {version}; this build reads version {FORMAT_VERSION}"));
        }
        let manifest: Self = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let Self { host_index, host_count, .. } = manifest;
        if host_index >= host_count {
            return Err(format!("host_index is {host_index}; expected less than host_count {host_count}"));
        }
        Ok(manifest)
    }
}

fn get_manifest_path(directory: &Path) -> PathBuf {
    get_record_directory(directory).join("manifest.json")
}

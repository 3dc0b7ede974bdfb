//! What a supervisor is given, and the layout of its directory.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use gerrow_law::LawDescription;
use gerrow_record::{DEFAULT_MAX_RECORD_BYTES, Process};
use gerrow_runtime::files::create_directory_durably;

use crate::{Fleet, HostKeys, ProcessId};

const DATA_DIRECTORY_NAME: &str = "data";
/// Holds the data of what has come to the host in flight.
const MOVED_DIRECTORY_NAME: &str = "moved";
const AIRCRAFT_DIRECTORY_PREFIX: &str = "aircraft-";
const GATEWAY_DIRECTORY_PREFIX: &str = "gateway-";

#[derive(Clone)]
pub struct SupervisorConfig {
    pub fleet: Fleet,
    pub host_index: usize,
    pub keys: HostKeys,
    pub law: LawDescription,
    /// Gets the flight record, and each process's data directory under `data/`.
    pub directory: PathBuf,
    /// Seeds the turbulence, the sensor noise and the injected faults.
    pub seed: u64,
    /// Set for a scenario. Without mailboxes no process can be told to misbehave, and the gateway records its
    /// clients' events.
    pub has_mailboxes: bool,
    /// The program's own drivers replace the simulated devices and airframes.
    pub has_user_drivers: bool,
    pub external_airframe: Option<SocketAddr>,
    /// Added to the wall clock, to test several hosts on one machine.
    pub wall_clock_offset_ns: i64,
    pub max_record_bytes: u64,
    pub archive_directory: Option<PathBuf>,
    pub max_archive_bytes: Option<u64>,
}

impl SupervisorConfig {
    pub fn new(fleet: Fleet, host_index: usize, keys: HostKeys, law: LawDescription, directory: PathBuf) -> Self {
        Self {
            fleet,
            host_index,
            keys,
            law,
            directory,
            seed: 0,
            has_mailboxes: false,
            has_user_drivers: false,
            external_airframe: None,
            wall_clock_offset_ns: 0,
            max_record_bytes: DEFAULT_MAX_RECORD_BYTES,
            archive_directory: None,
            max_archive_bytes: None,
        }
    }

    pub fn get_data_root(&self) -> PathBuf {
        get_data_root(&self.directory)
    }

    pub fn get_data_directory(&self, id: ProcessId) -> PathBuf {
        if id.process == Process::GATEWAY {
            get_gateway_directory(&self.directory, self.fleet.get_gateway_index(id.aircraft))
        } else if self.is_base_store(id) {
            get_process_directory(&self.directory, id)
        } else {
            self.get_data_root().join(MOVED_DIRECTORY_NAME).join(get_process_path(id))
        }
    }

    /// Returns whether the base layout has the process on this host; for an airframe, also one of its replicas.
    fn is_base_store(&self, ProcessId { aircraft, process }: ProcessId) -> bool {
        let owners = if process == Process::AIRFRAME {
            [&[process], &Process::CHANNELS[..], self.fleet.get_base_topology().get_lanes()].concat()
        } else {
            vec![process]
        };
        let is_here =
            |process| self.fleet.compute_base_slot(ProcessId { aircraft, process }).host_index == self.host_index;
        aircraft < self.fleet.aircraft_count && owners.into_iter().any(is_here)
    }
}

pub(crate) fn get_data_root(directory: &Path) -> PathBuf {
    directory.join(DATA_DIRECTORY_NAME)
}

/// Returns the file that names the fleet which owns `directory`.
pub(crate) fn get_id_path(directory: &Path) -> PathBuf {
    get_data_root(directory).join("fleet.id")
}

/// Returns the data directory of an onboard process or an airframe under the supervisor of `directory`.
fn get_process_directory(directory: &Path, id: ProcessId) -> PathBuf {
    get_data_root(directory).join(get_process_path(id))
}

fn get_process_path(ProcessId { aircraft, process }: ProcessId) -> PathBuf {
    Path::new(&format!("{AIRCRAFT_DIRECTORY_PREFIX}{aircraft}")).join(get_process_name(process))
}

/// Returns the name of the process's directory.
pub(super) fn get_process_name(process: Process) -> String {
    process.get_label().replace(':', "-")
}

/// Returns the numbers that follow `prefix` in the names under the data root of `directory`, in ascending order.
fn list_numbers<T: FromStr + Ord>(directory: &Path, prefix: &str) -> io::Result<Vec<T>> {
    let entries = fs::read_dir(get_data_root(directory))?.collect::<Result<Vec<_>, _>>()?;
    let parse_number = |name: OsString| name.to_str()?.strip_prefix(prefix)?.parse().ok();
    Ok(Vec::from_iter(BTreeSet::from_iter(entries.iter().map(fs::DirEntry::file_name).filter_map(parse_number))))
}

pub(crate) fn list_aircraft_numbers(directory: &Path) -> io::Result<Vec<u32>> {
    list_numbers(directory, AIRCRAFT_DIRECTORY_PREFIX)
}

/// Returns the data directory of the fleet file's gateway `index` under the supervisor of `directory`.
pub fn get_gateway_directory(directory: &Path, index: usize) -> PathBuf {
    directory.join(DATA_DIRECTORY_NAME).join(format!("{GATEWAY_DIRECTORY_PREFIX}{index}"))
}

/// Returns the indexes of the gateways that have run under the supervisor of `directory`, in ascending order.
/// An empty directory, which a failed `gerrow restore` leaves, is not listed.
pub fn list_gateway_indexes(directory: &Path) -> io::Result<Vec<usize>> {
    let mut indexes = Vec::new();
    for index in list_numbers(directory, GATEWAY_DIRECTORY_PREFIX)? {
        let first_file = fs::read_dir(get_gateway_directory(directory, index))?.next().transpose()?;
        indexes.extend(first_file.map(|_| index));
    }
    Ok(indexes)
}

/// Returns the data directories of the gateways that have run under the supervisor of `directory`.
pub fn list_gateway_directories(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    Ok(list_gateway_indexes(directory)?.into_iter().map(|index| get_gateway_directory(directory, index)).collect())
}

/// Creates `directory`, and keeps other supervisors out of it until the result is dropped.
pub fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let open_directory = || create_directory_durably(directory).and_then(|()| File::open(directory));
    let file = open_directory().with_context(|| format!("cannot create the directory {}", directory.display()))?;
    let is_locked = matches!(file.try_lock(), Err(fs::TryLockError::WouldBlock));
    ensure!(!is_locked, "another fleet is running in {}; stop it or choose another directory", directory.display());
    Ok(file)
}

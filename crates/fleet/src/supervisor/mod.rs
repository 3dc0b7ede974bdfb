//! Starts, signals and accounts for one host's processes, and stores their flight record.
//!
//! Nothing in the frame path waits for the supervisor. The kernel kills every child when the supervisor exits, for
//! whatever reason.

mod actuator_logs;
mod admission;
mod archiver;
mod arena;
mod cgroup;
mod changes;
mod child;
mod children;
mod collector;
mod config;
mod core_shedding;
mod devices;
mod gateway_launch;
mod gossip;
mod hang;
mod launch;
mod limits;
mod log;
mod manifest_writer;
mod options;
mod output_limiter;
mod ownership;
mod plan;
mod ports;
mod promotion;
mod record_monitor;
mod releases;
mod resolver;
mod rollouts;
mod scheduling;
mod service;
mod shedding;
mod status_port;
mod store;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::PipeWriter;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Context;
use gerrow_record::{Manifest, Process, RecordWriter};
use gerrow_runtime::Mailbox;
use gerrow_runtime::process::Executable;
use gerrow_runtime::recorder::{Progress, Ring};
use serde::Serialize;
use serde::de::DeserializeOwned;
use signal_hook::consts::SIGCHLD;

use self::changes::Changes;
pub use self::child::{Executor, FlightExecutor, GatewayProcess, OnboardProcess, run_child};
use self::children::Child;
pub use self::children::CpuTime;
pub use self::collector::EventSender;
use self::collector::{Collector, Source, Sources};
pub use self::config::{
    SupervisorConfig, get_gateway_directory, list_gateway_directories, list_gateway_indexes, lock_directory,
};
pub(crate) use self::config::{get_data_root, get_id_path, list_aircraft_numbers};
pub use self::hang::Hang;
pub use self::launch::Launch;
use self::manifest_writer::ManifestWriter;
pub use self::options::RuntimeOptions;
pub use self::ownership::{adopt_directory, verify_directory};
use self::plan::{Plan, ProcessMemory};
use self::promotion::{Promoter, ScheduledAircraft};
use self::releases::ReleaseStore;
pub use self::releases::compute_interface_hash;
pub use self::service::{INVALID_SETTINGS_EXIT_CODE, run_service};
use self::shedding::Shedder;
use self::status_port::StatusPort;
use self::store::ConfigurationStore;
use crate::{AddressBook, Fleet, ProcessId};

/// A spawn mostly waits for the child's `exec`, so a large fleet starts faster with many at once.
const SPAWNER_THREAD_COUNT: usize = 16;

/// A method that takes a [`ProcessId`] does nothing, or returns `None`, if the process is on another host. A gateway
/// may be named by any of its aircraft.
pub struct Supervisor {
    plan: Plan,
    executable: Arc<Executable>,
    children: BTreeMap<ProcessId, Child>,
    owners: BTreeMap<u32, ProcessId>,
    /// A child dies with the thread that started it, so these threads live as long as the supervisor.
    spawners: rayon::ThreadPool,
    collector: Option<Collector>,
    archiver: Option<archiver::Archiver>,
    sources: Sources,
    /// `None` with a key file that predates live changes.
    changes: Option<Changes>,
    promoter: Promoter,
    shedder: Shedder,
    /// The children's standard error, and its reader. Only `drop` removes it.
    child_output: Option<(PipeWriter, JoinHandle<()>)>,
    has_child_signal: Arc<AtomicBool>,
    last_hang_scan: Instant,
    reaped_cpu_time: CpuTime,
    _directory_lock: File,
}

impl Supervisor {
    /// Checks the machine and locks the directory. No process runs until [`Self::start_processes`].
    pub fn new(config: SupervisorConfig, mut addresses: AddressBook) -> anyhow::Result<Self> {
        let directory_lock = lock_directory(&config.directory)?;
        let generation = config.keys.gateway_keys.as_ref().map(|keys| keys.authority.get_generation());
        let open_store = |credentials| {
            let earlier_root_keys = &config.keys.earlier_root_keys;
            ConfigurationStore::open_directory(config.get_data_root(), credentials, earlier_root_keys, generation)
        };
        addresses.fleet.install_key_file(&config.keys);
        let store = config.keys.credentials.clone().map(open_store).transpose()?;
        for configuration in store.iter().flat_map(|store| store.take_arrivals()) {
            addresses.fleet.install_configuration(configuration);
        }
        let plan = Plan::new(config, addresses)?;
        let executable = Executable::open_own().context("cannot read this executable")?.into();
        let children = plan.processes.iter().map(|(&id, memory)| (id, Child::new(memory))).collect();
        Ok(Self {
            changes: store.map(|store| {
                let releases = ReleaseStore::new(&plan.config.directory, store.credentials.clone());
                Changes::new(store, releases)
            }),
            sources: Sources::default(),
            collector: None,
            archiver: None,
            promoter: Promoter::default(),
            shedder: Shedder::new(),
            plan,
            executable,
            children,
            owners: BTreeMap::new(),
            spawners: rayon::ThreadPoolBuilder::new().num_threads(SPAWNER_THREAD_COUNT).build()?,
            child_output: Some(log::forward_child_output()?),
            last_hang_scan: Instant::now(),
            has_child_signal: create_signal_flag(&[SIGCHLD])?,
            reaped_cpu_time: CpuTime::default(),
            _directory_lock: directory_lock,
        })
    }

    /// Opens the record and starts all of the host's processes.
    pub fn start_processes(&mut self) -> anyhow::Result<()> {
        self.start_status_server()?;
        self.start_recorded_processes(None)
    }

    fn start_status_server(&self) -> anyhow::Result<()> {
        let config = &self.plan.config;
        let stores = self.changes.as_ref().map(|changes| (changes.store.clone(), changes.releases.clone()));
        StatusPort::new(config).start_server(self.plan.addresses.get_host_address(config.host_index), stores)
    }

    fn add_source(&self, id: ProcessId) {
        let ProcessMemory { ring, allocation, .. } = &self.plan.processes[&id];
        let aircraft = self.plan.list_recorded_aircraft(id);
        let source = Source { aircraft, process: id.process, ring: ring.clone(), allocation: allocation.clone() };
        self.sources.lock().expect("no holder panics").push(source);
    }

    /// Without `manifest_writer`, the caller writes the manifest.
    fn start_recorded_processes(&mut self, manifest_writer: Option<ManifestWriter>) -> anyhow::Result<()> {
        self.plan.processes.keys().for_each(|&id| self.add_source(id));
        let SupervisorConfig { host_index, directory, max_record_bytes, .. } = &self.plan.config;
        let aircraft_count = self.get_fleet().list_aircraft(*host_index).len() as u32;
        let mut writer = RecordWriter::open_directory(directory, aircraft_count, *max_record_bytes)?;
        let archive_pass_count = Arc::default();
        if self.plan.config.archive_directory.is_some() {
            writer.set_archive_pass_count(Arc::clone(&archive_pass_count));
        }
        let aircraft_count = self.get_fleet().aircraft_count;
        self.collector = Some(Collector::start_threads(
            self.sources.clone(),
            writer,
            manifest_writer,
            aircraft_count,
            self.plan.get_service_priority(),
        )?);
        if let Some(archive_directory) = self.plan.config.archive_directory.clone() {
            let mirror = gerrow_record::RecordMirror {
                data_directory: directory.clone(),
                archive_directory,
                name_prefix: format!("host-{host_index}-"),
                max_bytes: self.plan.config.max_archive_bytes,
            };
            self.archiver = Some(archiver::Archiver::start_thread(mirror, archive_pass_count)?);
        }
        self.update_promoter()?;
        let (deployed, others): (Vec<_>, Vec<_>) =
            self.iter_processes().partition(|&id| self.get_release(id).is_some());
        self.spawn_processes(&others)?;
        Ok(self.start_changes(deployed)?)
    }

    /// Gives the cores' threads the current aircraft and processes.
    fn update_promoter(&mut self) -> std::io::Result<()> {
        let shedding = self.create_shedding_context();
        let aircraft = self.plan.assignments.iter().filter_map(|(&aircraft, &assignment)| {
            let get_child = |process| self.children.get(&ProcessId { aircraft, process });
            let processes = self.plan.addresses.fleet.topology.iter_onboard();
            Some(ScheduledAircraft {
                number: aircraft,
                assignment,
                phase_offset_ns: self.plan.guess_clock_offset_ns(aircraft),
                lane_rings: get_child(Process::SURFACES).map(|_| self.list_lane_rings(aircraft))?,
                pids: processes.filter_map(|process| Some((process, get_child(process)?.pid.clone()))).collect(),
            })
        });
        let aircraft = Vec::from_iter(aircraft);
        self.promoter.update_threads(aircraft, shedding)
    }

    fn list_lane_rings(&self, aircraft: u32) -> Vec<Ring> {
        let ids = self.get_fleet().topology.get_lanes().iter().map(|&process| ProcessId { aircraft, process });
        ids.filter_map(|id| Some(self.children.get(&id)?.ring.clone())).collect()
    }

    /// Returns the fleet with the configurations that this host has installed.
    pub fn get_fleet(&self) -> &Fleet {
        &self.plan.addresses.fleet
    }

    pub fn get_host_index(&self) -> usize {
        self.plan.config.host_index
    }

    pub fn get_addresses(&self) -> &AddressBook {
        &self.plan.addresses
    }

    /// Returns the host's operating-system processes; a gateway appears under its first aircraft.
    pub fn iter_processes(&self) -> impl ExactSizeIterator<Item = ProcessId> {
        self.children.keys().copied()
    }

    /// Sets the manifest's host, placement and process count.
    pub fn describe_host(&self, manifest: &mut Manifest) {
        manifest.host_index = self.plan.config.host_index as u32;
        self.plan.config.fleet.describe_placement(manifest);
        manifest.process_count = self.children.len() as u64 + 1;
    }

    /// Returns the address of the HTTP API of the aircraft's gateway, if this host runs it.
    pub fn get_gateway_address(&self, aircraft: u32) -> Option<SocketAddr> {
        let first_aircraft = self.plan.config.fleet.get_gateway_aircraft(aircraft).start;
        self.plan.gateways.get(&first_aircraft).map(|gateway| gateway.listen_address)
    }

    /// Returns the core to which the aircraft's processes on this host are pinned.
    pub fn get_core(&self, aircraft: u32) -> Option<usize> {
        self.plan.assignments.get(&aircraft).map(|assignment| assignment.core)
    }

    pub fn get_data_directory(&self, id: ProcessId) -> PathBuf {
        self.plan.config.get_data_directory(id)
    }

    /// Returns the ID of the operating-system process: a gateway's has its first aircraft.
    pub fn normalize_id(&self, id: ProcessId) -> ProcessId {
        ProcessId { aircraft: self.plan.get_served_aircraft(id).start, ..id }
    }

    /// Returns whether this host runs the process.
    pub fn is_local(&self, id: ProcessId) -> bool {
        self.children.contains_key(&self.normalize_id(id))
    }

    /// Returns whether this host runs the process and, for a gateway, its first replica.
    pub fn is_primary_host(&self, id: ProcessId) -> bool {
        self.is_local(id) && self.get_fleet().get_host(id) == self.plan.config.host_index
    }

    pub fn get_pid(&self, id: ProcessId) -> Option<u32> {
        self.children.get(&self.normalize_id(id))?.pid.get_pid()
    }

    pub fn get_progress(&self, id: ProcessId) -> Option<Progress> {
        Some(self.children.get(&self.normalize_id(id))?.ring.get_progress())
    }

    /// Returns the aircraft that have a lane on this host which is not applying outputs, except those that have flown and
    /// are suspended.
    pub fn list_inactive_aircraft(&self) -> Vec<u32> {
        let lanes = self.children.iter().filter(|(id, _)| id.process.get_lane().is_some());
        let has_flown = |id: ProcessId| core_shedding::has_aircraft_flown(&self.list_lane_rings(id.aircraft));
        let inactive = lanes.filter(|(_, child)| !child.ring.get_progress().is_flying).map(|(&id, _)| id);
        let inactive =
            inactive.filter(|&id| !(self.shedder.suspended.contains(&id) && has_flown(id))).map(|id| id.aircraft);
        Vec::from_iter(inactive.collect::<BTreeSet<_>>())
    }

    pub fn get_event_sender(&self) -> EventSender {
        self.collector.as_ref().expect("the processes have been started").events.clone()
    }

    /// Replaces the message in the process's mailbox, which outlives the process. A gateway has one for each aircraft.
    pub fn post_message(&self, id: ProcessId, message: &impl Serialize) -> anyhow::Result<()> {
        let Some((allocation, region)) = self.plan.find_mailbox(id) else { return Ok(()) };
        let result = Mailbox::new(allocation.get_memory(&region)).post_message(message);
        result.with_context(|| format!("{id} has too many faults at once"))
    }

    /// Returns, once, the last message that the process posted in its reply mailbox.
    pub fn take_reply<T: DeserializeOwned>(&mut self, id: ProcessId) -> Option<T> {
        self.children.get_mut(&id)?.replies.take_message()
    }

    /// Stops all processes and completes the record. Returns the value for `Manifest::dropped_block_count`.
    pub fn finish_record(mut self) -> anyhow::Result<u64> {
        self.stop_processes();
        let result = self.collector.take().map_or(Ok(0), Collector::finish_record);
        self.archiver.take().into_iter().for_each(archiver::Archiver::finish_archive);
        result
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop_processes();
        let _ = self.collector.take().map(Collector::finish_record);
        // The children's last lines may explain an error that is about to be printed.
        let _ = self.child_output.take().map(|(_, reader)| reader).map(JoinHandle::join);
    }
}

/// Returns a flag that each of `signals` sets.
pub fn create_signal_flag(signals: &[i32]) -> anyhow::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    for &signal in signals {
        signal_hook::flag::register(signal, Arc::clone(&flag))?;
    }
    Ok(flag)
}

//! Starts, signals and accounts for one host's processes, and stores their flight record.
//!
//! Nothing in the frame path waits for the supervisor. The kernel kills every child when the supervisor exits, for
//! whatever reason.

mod actuator_logs;
mod child;
mod collector;
mod config;
mod devices;
mod hang;
mod launch;
mod limits;
mod log;
mod manifest_writer;
mod options;
mod ownership;
mod plan;
mod ports;
mod promotion;
pub(crate) mod readiness;
mod record_monitor;
pub(crate) mod relocation;
mod resolver;
mod scheduling;
mod service;
pub(crate) mod token_retirement;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::PipeWriter;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;
use gerrow_airframe::AirframeLink;
use gerrow_record::{Manifest, Process, RecordWriter};
use gerrow_runtime::Mailbox;
use gerrow_runtime::process::{ChildExit, Executable, read_cpu_time_ns, reap_child};
use gerrow_runtime::recorder::{Progress, Ring};
use rayon::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde::de::DeserializeOwned;
use signal_hook::consts::SIGCHLD;

pub use self::child::{Executor, FlightExecutor, GatewayProcess, OnboardProcess, run_child};
pub use self::collector::EventSender;
use self::collector::{Collector, Source};
pub use self::config::{
    SupervisorConfig, get_gateway_directory, list_gateway_directories, list_gateway_indexes, lock_directory,
};
pub(crate) use self::config::{
    get_data_root, get_id_path, get_process_directory, list_aircraft_numbers, list_gateway_numbers,
};
pub use self::hang::Hang;
use self::hang::{ObservedWork, detect_hang};
pub use self::launch::Launch;
use self::manifest_writer::ManifestWriter;
pub use self::options::RuntimeOptions;
pub use self::ownership::{adopt_directory, verify_directory};
use self::plan::Plan;
use self::promotion::{Promoter, ScheduledAircraft, SharedPid};
pub use self::service::{INVALID_SETTINGS_EXIT_CODE, run_service};
use crate::{AddressBook, Fleet, ProcessId};

/// A spawn mostly waits for the child's `exec`, so a large fleet starts faster with many at once.
const SPAWNER_THREAD_COUNT: usize = 16;
/// How long processes have after SIGTERM until SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// User plus system time since the start, with that of exited processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuTime {
    pub computers_ns: u64,
    /// All children and the supervising process.
    pub total_ns: u64,
}

impl CpuTime {
    fn add_time(&mut self, process: Process, time_ns: u64) {
        self.computers_ns += if process.is_computer() { time_ns } else { 0 };
        self.total_ns += time_ns;
    }
}

struct Child {
    ring: Ring,
    replies: Mailbox,
    pid: SharedPid,
    start_count: u64,
    observed_work: Option<ObservedWork>,
}

/// A method that takes a [`ProcessId`] does nothing, or returns `None`, if the process is on another host. A gateway
/// may be named by any of its aircraft.
pub struct Supervisor {
    plan: Plan,
    executable: Executable,
    children: BTreeMap<ProcessId, Child>,
    owners: BTreeMap<u32, ProcessId>,
    /// A child dies with the thread that started it, so these threads live as long as the supervisor.
    spawners: rayon::ThreadPool,
    collector: Option<Collector>,
    promoter: Promoter,
    /// The children's standard error, and its reader. Only `drop` removes it.
    child_output: Option<(PipeWriter, JoinHandle<()>)>,
    has_child_signal: Arc<AtomicBool>,
    last_hang_scan: Instant,
    reaped_cpu_time: CpuTime,
    _directory_lock: File,
}

impl Supervisor {
    /// Checks the machine and locks the directory. No process runs until [`Self::start_processes`].
    pub fn new(config: SupervisorConfig, addresses: AddressBook) -> anyhow::Result<Self> {
        let directory_lock = lock_directory(&config.directory)?;
        let plan = Plan::new(config, addresses)?;
        let executable = Executable::open_own().context("cannot read this executable")?;
        let mut children = BTreeMap::new();
        for (&id, region) in &plan.rings {
            let ring = Ring::new(plan.get_memory(region));
            children.insert(
                id,
                Child {
                    replies: ring.get_reply_mailbox(),
                    ring,
                    pid: SharedPid::default(),
                    start_count: 0,
                    observed_work: None,
                },
            );
        }
        Ok(Self {
            collector: None,
            promoter: Promoter::default(),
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
        self.start_recorded_processes(None)
    }

    /// Without `manifest_writer`, the caller writes the manifest.
    fn start_recorded_processes(&mut self, manifest_writer: Option<ManifestWriter>) -> anyhow::Result<()> {
        let create_source = |(&id, child): (&ProcessId, &Child)| Source {
            aircraft: self.plan.list_recorded_aircraft(id),
            process: id.process,
            ring: child.ring.clone(),
        };
        let sources = self.children.iter().map(create_source).collect();
        let SupervisorConfig { fleet, host_index, directory, max_record_bytes, .. } = &self.plan.config;
        let aircraft_count = fleet.list_aircraft(*host_index).len() as u32;
        let writer = RecordWriter::open_directory(directory, aircraft_count, *max_record_bytes)?;
        self.collector = Some(Collector::start_threads(sources, writer, manifest_writer, fleet.aircraft_count)?);
        self.promoter = Promoter::start_threads(self.iter_scheduled_aircraft())?;
        self.spawn_processes(&self.iter_processes().collect::<Vec<_>>())
    }

    fn iter_scheduled_aircraft(&self) -> impl Iterator<Item = ScheduledAircraft> {
        self.plan.assignments.iter().filter_map(|(&aircraft, &assignment)| {
            let get_child = |process| self.children.get(&ProcessId { aircraft, process });
            let children = self.get_fleet().topology.iter_onboard().filter_map(get_child);
            Some(ScheduledAircraft {
                assignment,
                phase_offset_ns: self.plan.guess_clock_offset_ns(aircraft),
                lane_ring: get_child(Process::SURFACES)?.ring.clone(),
                pids: children.map(|child| child.pid.clone()).collect(),
            })
        })
    }

    pub fn get_fleet(&self) -> &Fleet {
        &self.plan.config.fleet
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
        self.get_fleet().describe_placement(manifest);
        manifest.process_count = self.children.len() as u64 + 1;
    }

    /// Returns the address of the HTTP API of the aircraft's gateway, if this host runs it.
    pub fn get_gateway_address(&self, aircraft: u32) -> Option<SocketAddr> {
        let first_aircraft = self.get_fleet().get_gateway_aircraft(aircraft).start;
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

    /// Returns the aircraft that have a lane on this host which is not applying outputs.
    pub fn list_inactive_aircraft(&self) -> Vec<u32> {
        let lanes = self.children.iter().filter(|(id, _)| id.process.get_lane().is_some());
        let inactive = lanes.filter(|(_, child)| !child.ring.get_progress().is_flying).map(|(id, _)| id.aircraft);
        Vec::from_iter(inactive.collect::<BTreeSet<_>>())
    }

    pub fn get_event_sender(&self) -> EventSender {
        self.collector.as_ref().expect("the processes have been started").events.clone()
    }

    /// Replaces the message in the process's mailbox, which outlives the process. A gateway has one for each aircraft.
    pub fn post_message(&self, id: ProcessId, message: &impl Serialize) -> anyhow::Result<()> {
        let Some(region) = self.plan.mailboxes.get(&id) else { return Ok(()) };
        let result = Mailbox::new(self.plan.get_memory(region)).post_message(message);
        result.with_context(|| format!("{id} has too many faults at once"))
    }

    /// Returns, once, the last message that the process posted in its reply mailbox.
    pub fn take_reply<T: DeserializeOwned>(&mut self, id: ProcessId) -> Option<T> {
        self.children.get_mut(&id)?.replies.take_message()
    }

    pub fn pause_process(&self, id: ProcessId) {
        self.send_signal(id, Signal::STOP);
    }

    pub fn resume_process(&self, id: ProcessId) {
        self.send_signal(id, Signal::CONT);
    }

    /// Sends SIGKILL and does not wait.
    pub fn kill_process(&self, id: ProcessId) {
        self.send_signal(id, Signal::KILL);
    }

    /// Kills the process if it is running and reaps it. Its data directory may then be changed.
    pub fn kill_and_reap(&mut self, id: ProcessId) {
        self.reap_before(id, Instant::now());
    }

    /// Calls [`Self::kill_and_reap`] and starts the process again.
    pub fn restart_process(&mut self, id: ProcessId) -> anyhow::Result<()> {
        let id = self.normalize_id(id);
        self.kill_and_reap(id);
        if self.children.contains_key(&id) { self.spawn_processes(&[id]) } else { Ok(()) }
    }

    /// Reaps and returns the processes that have exited, killed ones too. Unless a child has exited, stopped or
    /// continued, it makes no system call, and otherwise one for each process.
    pub fn reap_exited(&mut self) -> Vec<(ProcessId, ExitStatus)> {
        if !self.has_child_signal.swap(false, Ordering::AcqRel) {
            return Vec::new();
        }
        // One call for any child would scan them all without being preemptible, and hold up a core's frames.
        let exits: Vec<_> = self.owners.keys().filter_map(|&pid| reap_child(pid)).collect();
        exits.into_iter().filter_map(|exit| Some((self.account_exit(exit)?, exit.status))).collect()
    }

    /// Sends SIGKILL to each hung process, and returns those.
    pub fn kill_hung_processes(&mut self) -> Vec<(ProcessId, Hang)> {
        if self.last_hang_scan.elapsed() < hang::SCAN_INTERVAL {
            return Vec::new();
        }
        self.last_hang_scan = Instant::now();
        let scan_child = |(&id, child): (&ProcessId, &mut Child)| {
            Some((
                id,
                detect_hang(
                    &mut child.observed_work,
                    id.process,
                    child.pid.get_pid()?,
                    child.ring.get_work_start_ns(),
                )?,
            ))
        };
        let hung: Vec<_> = self.children.iter_mut().filter_map(scan_child).collect();
        hung.iter().for_each(|&(id, _)| self.kill_process(id));
        hung
    }

    /// Sends SIGKILL to each process that must be restarted to use `addresses`, and returns those.
    pub fn update_addresses(&mut self, addresses: AddressBook) -> Vec<ProcessId> {
        self.plan.update_addresses(addresses);
        self.iter_processes().filter(|id| !id.process.is_onboard()).inspect(|&id| self.kill_process(id)).collect()
    }

    pub fn measure_cpu_time(&self) -> CpuTime {
        let mut time = self.reaped_cpu_time;
        for (pid, process) in self.owners.iter().map(|(&pid, id)| (pid, id.process)) {
            time.add_time(process, read_cpu_time_ns(pid).unwrap_or(0));
        }
        time.add_time(Process::RUNNER, read_cpu_time_ns(std::process::id()).unwrap_or(0));
        time
    }

    /// Returns the mean proportional set size of the running processes other than gateways.
    pub fn measure_mean_pss_kib(&self) -> Option<u64> {
        let pids = self.owners.iter().filter(|(_, id)| id.process != Process::GATEWAY).map(|(pid, _)| pid);
        let sizes_kib: Vec<_> =
            pids.filter_map(|pid| limits::read_field(&format!("/proc/{pid}/smaps_rollup"), "Pss:")).collect();
        sizes_kib.iter().sum::<u64>().checked_div(sizes_kib.len() as u64)
    }

    /// Stops all processes and completes the record. Returns the value for `Manifest::dropped_block_count`.
    pub fn finish_record(mut self) -> anyhow::Result<u64> {
        self.stop_processes();
        self.collector.take().map_or(Ok(0), Collector::finish_record)
    }

    fn stop_processes(&mut self) {
        for region in self.plan.devices.links.values() {
            AirframeLink::announce_host_stop(&self.plan.get_memory(region));
        }
        // The lanes go first, or they would record the shutdown of the others as missed frames.
        let (first, rest): (Vec<_>, Vec<_>) = self.iter_processes().partition(|id| id.process.get_lane().is_some());
        for group in [first, rest] {
            for &id in &group {
                [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| self.send_signal(id, signal));
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            group.into_iter().for_each(|id| self.reap_before(id, deadline));
        }
    }

    /// Waits until the process has exited, and kills it at `deadline`.
    fn reap_before(&mut self, id: ProcessId, deadline: Instant) {
        let Some(pid) = self.get_pid(id) else { return };
        let exit = loop {
            if let Some(exit) = reap_child(pid) {
                break exit;
            }
            if Instant::now() >= deadline {
                self.kill_process(id);
            }
            thread::sleep(Duration::from_micros(200));
        };
        self.account_exit(exit);
    }

    fn account_exit(&mut self, exit: ChildExit) -> Option<ProcessId> {
        let id = self.owners.remove(&exit.pid)?;
        let child = self.children.get_mut(&id)?;
        child.pid.set_pid(None);
        child.ring.set_work_start(None);
        self.reaped_cpu_time.add_time(id.process, exit.cpu_time_ns);
        Some(id)
    }

    fn spawn_processes(&mut self, ids: &[ProcessId]) -> anyhow::Result<()> {
        let (output, _) = self.child_output.as_ref().expect("only `drop` removes the output");
        let spawn_process = |&id: &ProcessId| {
            let launch = self.plan.create_launch(id, self.children[&id].start_count);
            launch
                .spawn_process(&self.executable, &self.plan.shared_file, output)
                .with_context(|| format!("cannot start {id}"))
        };
        let results: Vec<_> = self.spawners.install(|| ids.par_iter().map(spawn_process).collect());
        for (&id, result) in ids.iter().zip(&results) {
            if let (Some(child), &Ok(pid)) = (self.children.get_mut(&id), result) {
                child.pid.set_pid(Some(pid));
                child.start_count += 1;
                self.owners.insert(pid, id);
            }
        }
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    fn send_signal(&self, id: ProcessId, signal: Signal) {
        if let Some(pid) = self.get_pid(id).and_then(|pid| Pid::from_raw(pid as i32)) {
            // It can't fail for an unreaped child.
            let _ = kill_process(pid, signal);
        }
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

//! Starts, signals and reaps the supervisor's child processes, and accounts for their CPU time.

use std::process::ExitStatus;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use gerrow_record::Process;
use gerrow_runtime::Mailbox;
use gerrow_runtime::process::{ChildExit, read_cpu_time_ns, reap_child};
use gerrow_runtime::recorder::Ring;
use rayon::prelude::*;
use rustix::process::Signal;

use super::arena::Allocation;
use super::changes::Changes;
use super::hang::{self, Hang, ObservedWork, detect_hang};
use super::plan::{self, ProcessMemory};
use super::promotion::SharedPid;
use super::{Supervisor, limits};
use crate::ProcessId;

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
    pub(super) fn add_time(&mut self, process: Process, time_ns: u64) {
        self.computers_ns += if process.is_computer() { time_ns } else { 0 };
        self.total_ns += time_ns;
    }
}

pub(super) struct Child {
    pub ring: Ring,
    pub replies: Mailbox,
    pub pid: SharedPid,
    pub start_count: u64,
    /// By [`Supervisor::set_paused`], and not for an overload.
    pub is_paused: bool,
    pub observed_work: Option<ObservedWork>,
    pub allocation: Arc<Allocation>,
}

impl Child {
    pub(super) fn new(memory: &ProcessMemory) -> Self {
        Self {
            ring: memory.ring.clone(),
            replies: memory.ring.get_reply_mailbox(),
            pid: SharedPid::default(),
            start_count: 0,
            is_paused: false,
            observed_work: None,
            allocation: memory.allocation.clone(),
        }
    }

    pub(super) fn send_signal(&self, signal: Signal) {
        self.pid.send_signal(signal);
    }
}

impl Supervisor {
    /// A process that is suspended for an overload stays stopped.
    pub fn set_paused(&mut self, id: ProcessId, is_paused: bool) {
        let id = self.normalize_id(id);
        self.children.entry(id).and_modify(|child| child.is_paused = is_paused);
        self.apply_pause(id);
    }

    pub(super) fn apply_pause(&self, id: ProcessId) {
        let Some(child) = self.children.get(&id) else { return };
        child.send_signal(if child.is_paused || self.shedder.suspended.contains(&id) {
            Signal::STOP
        } else {
            Signal::CONT
        });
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
        // Each read walks the page tables of its process, and a large fleet has over 10,000.
        let pids = self.owners.par_iter().filter(|(_, id)| id.process != Process::GATEWAY).map(|(pid, _)| pid);
        let sizes_kib: Vec<_> =
            pids.filter_map(|pid| limits::read_field(&format!("/proc/{pid}/smaps_rollup"), "Pss:")).collect();
        sizes_kib.iter().sum::<u64>().checked_div(sizes_kib.len() as u64)
    }

    pub(super) fn stop_processes(&mut self) {
        self.changes.iter().for_each(Changes::kill_leaving_processes);
        self.promoter.stop_threads();
        // The lanes go first, or they would record the shutdown of the others as missed frames.
        let (first, rest): (Vec<_>, Vec<_>) = self.iter_processes().partition(|id| id.process.get_lane().is_some());
        // The relays go last, since they forward the others' notices of their stop.
        let (last, rest) = rest.into_iter().partition(|id| plan::RELAY_IDS.contains(id));
        for group in [first, rest, last] {
            for &id in &group {
                [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| self.send_signal(id, signal));
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            group.into_iter().for_each(|id| self.reap_before(id, deadline));
        }
        self.end_suspensions();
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
        child.is_paused = false;
        child.ring.set_work_start(None);
        self.reaped_cpu_time.add_time(id.process, exit.cpu_time_ns);
        Some(id)
    }

    pub(super) fn spawn_processes(&mut self, ids: &[ProcessId]) -> anyhow::Result<()> {
        let (output, _) = self.child_output.as_ref().expect("only `drop` removes the output");
        let spawn_process = |&id: &ProcessId| {
            self.plan.processes[&id].updates.discard_update();
            let launch = self.plan.create_launch(id, self.children[&id].start_count);
            self.find_executable(id)
                .and_then(|executable| launch.spawn_process(&executable, &self.plan.arena.file, output))
                .with_context(|| format!("cannot start {id}"))
                // The first aircraft can saturate the cores before the last has started, and must be suspendable by then.
                .inspect(|&pid| self.children[&id].pid.set_pid(Some(pid)))
        };
        let results: Vec<_> = self.spawners.install(|| ids.par_iter().map(spawn_process).collect());
        for (&id, result) in ids.iter().zip(&results) {
            if let (Some(child), &Ok(pid)) = (self.children.get_mut(&id), result) {
                child.start_count += 1;
                self.owners.insert(pid, id);
                self.changes.iter_mut().for_each(|changes| changes.handle_start(id));
            }
        }
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    fn send_signal(&self, id: ProcessId, signal: Signal) {
        self.children.get(&self.normalize_id(id)).inspect(|child| child.send_signal(signal));
    }
}

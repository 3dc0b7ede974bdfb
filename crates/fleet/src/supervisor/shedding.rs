//! Suspends this host's frame path of some aircraft while its cores can't fly them all (journal/decisions/shedding.md).
//!
//! Beyond its capacity a host makes every frame late, so no aircraft flies. Each host decides alone, and suspends the
//! aircraft with the highest numbers first, so that all hosts keep the same ones. To its peers a suspended process is
//! paused. A host suspends at most one process of each redundant group, and never a discrete actuator.
//!
//! For a fleet on one host at real-time priority, [`super::core_shedding`] decides instead, and this applies the result.

use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use gerrow_record::{Event, FRAME_NS, FaultPhase, Process, ProcessSet};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::list_allowed_cores;
use procfs::CurrentSI;

use super::Supervisor;
use super::core_shedding::{Decision, SheddingContext, get_suspendable_processes};
use super::log::log_warning;
use super::promotion::SharedPid;
use crate::ProcessId;

const INTERVAL_NS: i64 = 25 * FRAME_NS;
/// A host with fewer aircraft is not overloaded by its own processes.
const MIN_AIRCRAFT_COUNT: usize = 4;
const MAX_SAMPLED_PROCESS_COUNT: usize = 64;
/// Shedding begins only when it costs fewer frames than the overload does.
const COLLAPSED_MISSED_SHARE: f64 = 0.4;
const MAX_MISSED_SHARE: f64 = 0.03;
/// Below this, a frame's four hops fit its deadline, so missed frames have another cause, such as absent peers.
const HIGH_WAIT_SHARE: f64 = 0.25;
/// Below this, the waits come from bursts or from the physical host's stalls, and a suspension would only cost frames.
const SATURATED_UTILIZATION: f64 = 0.9;
/// Aircraft resume up to this at once, and beyond it by probing. At about 0.85, one stall makes every frame late.
const TARGET_UTILIZATION: f64 = 0.7;
/// Short waits on a core that is this busy show that programs of a lower priority fill it.
const FULL_UTILIZATION: f64 = 0.97;
const LOW_WAIT_SHARE: f64 = 0.08;
const MIN_RESUMED_SHARE: f64 = 0.02;
/// A probe resumes this share of the aircraft in each interval, until all run or the host is overloaded again.
const PROBE_SHARE: f64 = 0.1;
/// The timely intervals before the first probe. A failed probe costs frames, so each doubles this, up to the maximum.
const FIRST_PROBE_DELAY: u32 = 16;
const MAX_PROBE_DELAY: u32 = 128;
const REDUNDANT_GROUPS: [ProcessSet; 4] =
    [ProcessSet::SENSORS, ProcessSet::CHANNELS, ProcessSet::CONTROLLERS, ProcessSet::LANES];

/// One interval's measurement of the processes that are not suspended.
#[derive(Clone, Copy, Debug)]
struct Load {
    /// Of the median lane's frames.
    missed_share: f64,
    /// Of the time, for which the mean process was runnable and had no core.
    wait_share: f64,
    /// Of the busiest core on which one of them ran.
    utilization: f64,
    /// Of the core of the mean process.
    mean_utilization: f64,
}

/// Of a host on which no process runs to be measured, as when all that it had kept have moved away.
const NO_LOAD: Load = Load { missed_share: 0.0, wait_share: 0.0, utilization: 0.01, mean_utilization: 0.01 };

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum State {
    #[default]
    Normal,
    /// The last interval was overloaded, which one stall can cause.
    Suspected,
    Shedding {
        /// Of the host's aircraft, those that run.
        kept_share: f64,
        /// In intervals.
        probe_delay: u32,
        timely_interval_count: u32,
    },
    /// The utilization includes that of other programs, so only a trial shows whether more aircraft fit.
    Probing { kept_share: f64, probe_delay: u32 },
}

impl State {
    fn get_kept_share(self) -> f64 {
        match self {
            Self::Normal | Self::Suspected => 1.0,
            Self::Shedding { kept_share, .. } | Self::Probing { kept_share, .. } => kept_share,
        }
    }

    fn compute_next(self, Load { missed_share, wait_share, utilization, mean_utilization }: Load) -> Self {
        let is_overloaded = wait_share > HIGH_WAIT_SHARE
            && missed_share > MAX_MISSED_SHARE
            && mean_utilization >= SATURATED_UTILIZATION;
        let is_collapsed = is_overloaded && missed_share > COLLAPSED_MISSED_SHARE;
        let has_hidden_headroom = utilization >= FULL_UTILIZATION && wait_share < LOW_WAIT_SHARE;
        let suspend_more = |probe_delay: u32| {
            let kept_share = self.get_kept_share() * if is_collapsed { 0.75 } else { 0.9 };
            let kept_share = kept_share.max(1.0 / MIN_AIRCRAFT_COUNT as f64);
            Self::Shedding { kept_share, probe_delay: probe_delay.min(MAX_PROBE_DELAY), timely_interval_count: 0 }
        };
        let next = match self {
            Self::Normal if is_collapsed => return Self::Suspected,
            Self::Suspected if is_collapsed => suspend_more(FIRST_PROBE_DELAY),
            Self::Normal | Self::Suspected => Self::Normal,
            Self::Shedding { probe_delay, .. } if is_overloaded => suspend_more(probe_delay),
            Self::Probing { probe_delay, .. } if is_overloaded => suspend_more(2 * probe_delay),
            Self::Shedding { kept_share, probe_delay, timely_interval_count } if utilization < TARGET_UTILIZATION => {
                // Half of the headroom, since an aircraft takes its full CPU time only once all its hosts have resumed it.
                let headroom_share = kept_share * (TARGET_UTILIZATION / utilization - 1.0) / 2.0;
                let kept_share = kept_share + headroom_share.clamp(MIN_RESUMED_SHARE, 0.25);
                Self::Shedding { kept_share, probe_delay, timely_interval_count }
            }
            Self::Shedding { kept_share, probe_delay, timely_interval_count }
                if timely_interval_count < probe_delay && !has_hidden_headroom =>
            {
                Self::Shedding { kept_share, probe_delay, timely_interval_count: timely_interval_count + 1 }
            }
            Self::Shedding { kept_share, probe_delay, .. } | Self::Probing { kept_share, probe_delay } => {
                Self::Probing { kept_share: kept_share + PROBE_SHARE, probe_delay }
            }
        };
        if next.get_kept_share() < 1.0 { next } else { Self::Normal }
    }
}

pub(super) struct Shedder {
    state: State,
    last_time_ns: i64,
    /// By lane, and by pid, the counters at `last_time_ns`.
    applied_counts: HashMap<ProcessId, u64>,
    wait_times_ns: HashMap<u32, u64>,
    /// By core.
    idle_times_ms: Vec<u64>,
    pub suspended: BTreeSet<ProcessId>,
    /// As last logged and reported.
    published_aircraft: BTreeSet<u32>,
    decision_sender: Sender<Decision>,
    /// The mutex only makes the supervisor `Sync`.
    decisions: Mutex<Receiver<Decision>>,
}

impl Shedder {
    pub fn new() -> Self {
        let (state, applied_counts, wait_times_ns, idle_times_ms, suspended, published_aircraft) = Default::default();
        let (last_time_ns, (decision_sender, decisions)) = (read_monotonic_ns(), mpsc::channel());
        Self {
            state,
            last_time_ns,
            applied_counts,
            wait_times_ns,
            idle_times_ms,
            suspended,
            published_aircraft,
            decision_sender,
            decisions: decisions.into(),
        }
    }
}

/// Returns how long the process has waited for a core so far, and the core on which it ran last.
fn read_scheduling(pid: u32) -> Option<(u64, usize)> {
    let process = procfs::process::Process::new(pid as i32).ok()?;
    Some((process.schedstat().ok()?.run_delay, process.stat().ok()?.processor? as usize))
}

fn read_idle_times_ms() -> Vec<u64> {
    let cores = procfs::KernelStats::current().map(|statistics| statistics.cpu_time).unwrap_or_default();
    cores.iter().map(|core| core.idle_ms() + core.iowait_ms().unwrap_or(0)).collect()
}

impl Supervisor {
    /// Measures the host's load twice a second, and suspends or resumes processes.
    pub fn shed_overload(&mut self) {
        self.apply_core_decisions();
        // Supervisors that share a machine measure the same intervals, and so decide alike.
        let (now_ns, last_ns) = (read_monotonic_ns(), self.shedder.last_time_ns);
        if now_ns / INTERVAL_NS <= (last_ns + INTERVAL_NS / 2) / INTERVAL_NS || !self.plan.options.sheds_overload {
            return;
        }
        let elapsed = Duration::from_nanos((now_ns - last_ns) as u64);
        self.shedder.last_time_ns = now_ns;
        if !self.plan.sheds_by_core {
            self.decide_for_host(elapsed);
        }
        // A suspended process may have been restarted.
        self.shedder.suspended.iter().for_each(|&id| self.apply_pause(id));
        self.publish_suspensions();
    }

    pub(super) fn create_shedding_context(&self) -> Option<SheddingContext> {
        let own_pid = SharedPid::default();
        own_pid.set_pid(Some(std::process::id()));
        let services = self.children.iter().filter(|(id, _)| !id.process.is_onboard());
        let aircraft_core_count =
            BTreeSet::from_iter(self.plan.assignments.values().map(|assignment| assignment.core)).len();
        self.plan.sheds_by_core.then(|| SheddingContext {
            decisions: self.shedder.decision_sender.clone(),
            service_pids: services.map(|(_, child)| child.pid.clone()).chain([own_pid]).collect(),
            aircraft_core_count,
            free_core_count: list_allowed_cores().map_or(0, |cores| cores.len().saturating_sub(aircraft_core_count)),
        })
    }

    fn apply_core_decisions(&mut self) {
        while let Ok(decision) = self.shedder.decisions.get_mut().expect("no holder panics").try_recv() {
            let (aircraft, phase, time_ns) = match decision {
                Decision::Suspended { aircraft, time_ns } => (aircraft, FaultPhase::Start, time_ns),
                Decision::Resume { aircraft } => (aircraft, FaultPhase::End, read_monotonic_ns()),
            };
            let processes = self.get_fleet().topology.iter_onboard();
            for process in processes.filter(|&process| get_suspendable_processes().has_any(process)) {
                self.set_suspension(ProcessId { aircraft, process }, phase, time_ns);
            }
        }
    }

    fn decide_for_host(&mut self, elapsed: Duration) {
        let missed_share = self.measure_missed_share(elapsed);
        if self.shedder.state == State::Normal && missed_share <= MAX_MISSED_SHARE {
            return self.shedder.wait_times_ns.clear();
        }
        let load = self.measure_load(missed_share, elapsed).unwrap_or(NO_LOAD);
        self.shedder.state = self.shedder.state.compute_next(load);
        let mut units = self.list_sheddable_units();
        let kept_count = (units.len() as f64 * self.shedder.state.get_kept_share()).round() as usize;
        let shed_units = units.split_off(if units.len() < MIN_AIRCRAFT_COUNT { units.len() } else { kept_count });
        let suspended = BTreeSet::from_iter(shed_units.into_iter().flatten());
        for id in &suspended ^ &self.shedder.suspended {
            let phase = if suspended.contains(&id) { FaultPhase::Start } else { FaultPhase::End };
            self.set_suspension(id, phase, read_monotonic_ns());
        }
    }

    /// A lane counts once it has applied an output, so a cold start is no overload.
    fn measure_missed_share(&mut self, elapsed: Duration) -> f64 {
        let lanes = self.children.iter().filter(|(id, _)| id.process.get_lane().is_some());
        let running = lanes.filter(|(id, _)| !self.shedder.suspended.contains(id));
        let counts = running.map(|(&id, child)| (id, child.ring.get_progress().applied_count));
        let counts = HashMap::from_iter(counts.filter(|&(_, count)| count > 0));
        let previous = std::mem::replace(&mut self.shedder.applied_counts, counts);
        let count_applied = |(id, count): (_, &u64)| count.checked_sub(*previous.get(id)?);
        let mut applied_counts = Vec::from_iter(self.shedder.applied_counts.iter().filter_map(count_applied));
        applied_counts.sort_unstable();
        let frame_count = elapsed.as_nanos() as u64 / FRAME_NS as u64;
        let median_count = applied_counts.get(applied_counts.len() / 2).copied().unwrap_or(frame_count);
        frame_count.saturating_sub(median_count) as f64 / frame_count as f64
    }

    /// Returns `None` if no process was measured in the last interval too.
    fn measure_load(&mut self, missed_share: f64, elapsed: Duration) -> Option<Load> {
        let running =
            self.children.iter().filter(|(id, _)| is_in_frame_path(id.process) && !self.shedder.suspended.contains(id));
        let pids = running.filter_map(|(_, child)| child.pid.get_pid()).take(MAX_SAMPLED_PROCESS_COUNT);
        let samples = Vec::from_iter(pids.filter_map(|pid| Some((pid, read_scheduling(pid)?))));
        let wait_times_ns = samples.iter().map(|&(pid, (wait_time_ns, _))| (pid, wait_time_ns)).collect();
        let previous_waits_ns = std::mem::replace(&mut self.shedder.wait_times_ns, wait_times_ns);
        let previous_idle_ms = std::mem::replace(&mut self.shedder.idle_times_ms, read_idle_times_ms());
        let measure_process = |(pid, (wait_time_ns, core)): (u32, (u64, usize))| {
            let wait_ns = wait_time_ns.checked_sub(*previous_waits_ns.get(&pid)?)?;
            let idle_ms = self.shedder.idle_times_ms.get(core)?.saturating_sub(*previous_idle_ms.get(core)?);
            Some((Duration::from_nanos(wait_ns), Duration::from_millis(idle_ms)))
        };
        let (waits, idle_times): (Vec<_>, Vec<_>) = samples.into_iter().filter_map(measure_process).unzip();
        let utilization = (1.0 - idle_times.iter().min()?.div_duration_f64(elapsed)).max(0.01);
        let wait_share = waits.iter().sum::<Duration>().div_duration_f64(elapsed * waits.len() as u32);
        let mean_idle_share = idle_times.iter().sum::<Duration>().div_duration_f64(elapsed * waits.len() as u32);
        Some(Load { missed_share, wait_share, utilization, mean_utilization: 1.0 - mean_idle_share })
    }

    /// Returns, in ascending order, this host's frame path of each aircraft that can fly without it.
    fn list_sheddable_units(&self) -> Vec<Vec<ProcessId>> {
        let has_spares = |unit: &&[ProcessId]| {
            let processes = ProcessSet::from_iter(unit.iter().map(|id| id.process));
            REDUNDANT_GROUPS.into_iter().all(|group| (processes & group).count_members() <= 1)
                && (self.get_fleet().topology.has_redundant_lanes() || !processes.has_any(Process::SURFACES))
        };
        let ids = Vec::from_iter(self.iter_processes().filter(|id| is_in_frame_path(id.process)));
        ids.chunk_by(|first, second| first.aircraft == second.aircraft).filter(has_spares).map(Vec::from).collect()
    }

    /// Call it after a stop. A suspended process has then run only to exit.
    pub(super) fn end_suspensions(&mut self) {
        self.apply_core_decisions();
        let time_ns = read_monotonic_ns();
        for id in self.shedder.suspended.clone() {
            self.set_suspension(id, FaultPhase::End, time_ns);
        }
    }

    fn set_suspension(&mut self, id: ProcessId, phase: FaultPhase, time_ns: i64) {
        let suspended = &mut self.shedder.suspended;
        let _ = if phase == FaultPhase::Start { suspended.insert(id) } else { suspended.remove(&id) };
        let event = Event::Suspended { subject: id.process, phase };
        self.get_event_sender().record_event(id.aircraft, Process::RUNNER, time_ns, event);
        self.apply_pause(id);
    }

    fn publish_suspensions(&mut self) {
        let aircraft_numbers = BTreeSet::from_iter(self.shedder.suspended.iter().map(|id| id.aircraft));
        if aircraft_numbers == self.shedder.published_aircraft {
            return;
        }
        match aircraft_numbers.first() {
            Some(first) => log_warning(format_args!(
                "warning: this host is overloaded, and has suspended its part of {} aircraft, from aircraft {first} on",
                aircraft_numbers.len()
            )),
            None => log_warning(format_args!("This host is no longer overloaded.")),
        }
        self.changes.iter().for_each(|changes| changes.store.set_suspended_aircraft(aircraft_numbers.clone()));
        self.shedder.published_aircraft = aircraft_numbers;
    }
}

fn is_in_frame_path(process: Process) -> bool {
    REDUNDANT_GROUPS.into_iter().any(|group| group.has_any(process))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_load(missed_share: f64, wait_share: f64, utilization: f64) -> Load {
        Load { missed_share, wait_share, utilization, mean_utilization: utilization }
    }

    /// Returns the kept share after each of 1,000 intervals, on cores that fit `capacity` of the aircraft.
    fn list_kept_shares(state: &mut State, capacity: f64) -> Vec<f64> {
        let run_interval = |_| {
            let utilization = state.get_kept_share() / capacity;
            let (missed_share, wait_share) = if utilization > 0.9 { (0.9, 0.5) } else { (0.0, 0.1) };
            *state = state.compute_next(create_load(missed_share, wait_share, utilization.min(1.0)));
            state.get_kept_share()
        };
        (0..1000).map(run_interval).collect()
    }

    #[test]
    fn host_keeps_what_fits_and_resumes_all_after_the_overload() {
        let mut state = State::Normal;
        let shares = list_kept_shares(&mut state, 0.7);
        let fitting_count = shares.iter().filter(|share| (0.49..=0.63).contains(*share)).count();
        assert!(fitting_count >= 950, "{shares:?}");
        assert_eq!(list_kept_shares(&mut state, 4.0)[2], 1.0);
    }

    #[test]
    fn host_without_missed_frames_resumes_all_within_13_s_at_any_utilization() {
        let collapse = create_load(1.0, 0.9, 1.0);
        for utilization in [0.1, 0.75, 0.88, 0.96, 1.0] {
            let shedding = (0..10).fold(State::Normal, |state, _| state.compute_next(collapse));
            assert_eq!(shedding.get_kept_share(), 0.25);
            let timely = create_load(0.0, 0.3, utilization);
            assert_eq!((0..26).fold(shedding, |state, _| state.compute_next(timely)), State::Normal, "{timely:?}");
        }
    }

    #[test]
    fn host_resumes_at_once_with_only_background_load_or_no_running_process() {
        let shedding = State::Shedding { kept_share: 0.25, probe_delay: MAX_PROBE_DELAY, timely_interval_count: 0 };
        let load = create_load(0.0, 0.04, 1.0);
        assert_eq!((0..8).fold(shedding, |state, _| state.compute_next(load)), State::Normal);
        assert_eq!((0..3).fold(shedding, |state, _| state.compute_next(NO_LOAD)), State::Normal);
    }

    #[test]
    fn stall_dead_peers_and_bursts_on_idle_cores_suspend_nothing() {
        let (stall, timely) = (create_load(1.0, 0.9, 1.0), create_load(0.0, 0.9, 1.0));
        let dead_peers = create_load(1.0, 0.15, 1.0);
        let bursts = Load { mean_utilization: 0.6, ..stall };
        let mut state = State::Normal;
        for load in [stall, timely, stall, dead_peers, dead_peers, dead_peers, bursts, bursts, bursts] {
            state = state.compute_next(load);
            assert_eq!(state.get_kept_share(), 1.0, "{load:?}");
        }
    }
}

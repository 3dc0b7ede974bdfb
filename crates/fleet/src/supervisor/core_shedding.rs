//! Keeps the real-time work of one core within its capacity, for a fleet on one host (journal/decisions/core-shedding.md).
//!
//! Frames outrank the gateway, the recorder and the kernel's workers, so on a saturated core no command completes. The
//! core's [`super::promotion`] thread therefore *suspends* aircraft: it stops their sensors and lanes. Such an aircraft
//! is in the safe state, and its computers still execute discrete commands.
//!
//! | Signal | Action |
//! |---|---|
//! | A thread below the frames has not run for several cycles. | A part of the aircraft is suspended at once. |
//! | The measured CPU time of a frame | It gives the number of aircraft that fit, in both directions. |
//!
//! Both count only the fleet's own CPU time, so a stall, other programs, and a paused or dead process suspend nothing.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, Thread};
use std::time::Duration;

use gerrow_record::{FRAME_NS, ProcessSet};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::{enter_frame_scheduling, read_cpu_time_ns, replace_realtime_priority};
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::watchdog::OVERRUN_PRIORITY;
use rustix::process::Signal;

use super::promotion::{ScheduledAircraft, SharedPid};
use super::scheduling::MIN_FRAME_PRIORITY;

/// A core with fewer aircraft is saturated only by a faulty process, which suspension does not stop.
const MIN_AIRCRAFT_COUNT: usize = 4;
/// A lane's first outputs may come too late to move the surface.
const MIN_FLOWN_FRAME_COUNT: u64 = 5;
/// Until a frame's cost is known, only the probe can show that the frames and the services together fill the core.
const INITIAL_PROBE_PRIORITY: i32 = OVERRUN_PRIORITY + 1;
/// From then on. Another program's loop below the frames would also take the time that a suspension frees.
const PROBE_PRIORITY: i32 = MIN_FRAME_PRIORITY - 1;
/// The saturated cycles over which the aircraft's share is measured. The first suspension takes twice as many, since a
/// backlog follows a stall.
const SATURATED_CYCLE_COUNT: u32 = 4;
/// The cycles between two suspensions of one saturation. An aircraft's computers look for its stopped processes, so it
/// is still costly in its first suspended frames.
const SUSPENSION_INTERVAL_CYCLE_COUNT: u32 = 16;
/// Those before the first suspension on a core whose frames are not known to exceed it. A cold start, a slow
/// moment or one babbling process can saturate it too, and costs fewer frames than a suspension.
const UNEXPECTED_SATURATION_CYCLE_COUNT: u32 = 40;
/// If the aircraft use less of a saturated core, the cause is a stall, a service or another real-time program.
const MIN_SATURATING_SHARE: f64 = 0.6;
/// A saturated core suspends one in this many of its running aircraft.
const SUSPENSION_DIVISOR: usize = 6;
/// The cycles over which the CPU time is measured.
const INTERVAL_CYCLE_COUNT: u32 = 25;
/// The services count up to this share of each core, so that their clients' load can't suspend every aircraft.
const MAX_SERVICE_SHARE: f64 = 0.2;
/// The utilization up to which all aircraft resume.
const FULL_UTILIZATION: f64 = 0.92;
/// The utilization up to which some resume. A core that can't fly all keeps headroom for stalls and bursts of commands.
const PARTIAL_UTILIZATION: f64 = 0.86;
/// Aircraft are suspended once the utilization has exceeded its limit by this in two consecutive intervals.
const UTILIZATION_MARGIN: f64 = 0.05;
/// The longest delay of a resumption, in intervals. The delay doubles with each saturation that follows a resumption.
const MAX_DELAY_INTERVAL_COUNT: u32 = 16;

pub fn get_suspendable_processes() -> ProcessSet {
    ProcessSet::SENSORS | ProcessSet::LANES
}

/// `lane_rings` are those of the aircraft's lanes on this host.
pub fn has_aircraft_flown(lane_rings: &[Ring]) -> bool {
    let flown = lane_rings.iter().filter(|ring| ring.get_progress().applied_count >= MIN_FLOWN_FRAME_COUNT);
    flown.count() > lane_rings.len() / 2
}

/// A decision for the supervisor's main thread, which records it and resumes the processes.
pub enum Decision {
    Suspended { aircraft: u32, time_ns: i64 },
    Resume { aircraft: u32 },
}

/// What the shedders of all cores share.
#[derive(Clone)]
pub struct SheddingContext {
    pub decisions: Sender<Decision>,
    /// The processes that run on any core.
    pub service_pids: Arc<[SharedPid]>,
    /// The host's cores with aircraft, and those without.
    pub aircraft_core_count: usize,
    pub free_core_count: usize,
}

/// Shares of one core in one interval.
#[derive(Clone, Copy, Debug, Default)]
struct Costs {
    /// Of the median aircraft that flew throughout.
    flying_share: f64,
    /// Of the median aircraft that was already suspended before the previous interval.
    suspended_share: f64,
    service_share: f64,
}

/// Decides how many of a core's aircraft are suspended.
#[derive(Debug, Default)]
struct Policy {
    suspended_count: usize,
    /// Of all aircraft, as last predicted.
    demand: f64,
    /// Those that don't fit, as last predicted.
    needed_count: usize,
    was_overloaded: bool,
    /// The intervals since a saturation last suspended aircraft.
    stable_interval_count: u32,
    delay_interval_count: u32,
    /// Those that stay suspended for the delay. A saturation's later suspensions mostly serve to end its backlog.
    delayed_count: usize,
    has_resumed: bool,
}

impl Policy {
    fn suspend_aircraft(&mut self, suspended_count: usize) {
        if self.stable_interval_count > 2 * MAX_DELAY_INTERVAL_COUNT {
            self.delay_interval_count = 0;
        } else if self.has_resumed {
            self.delay_interval_count = (2 * self.delay_interval_count).clamp(1, MAX_DELAY_INTERVAL_COUNT);
        }
        let is_first = self.stable_interval_count > 0 || self.suspended_count == 0;
        *self = Self {
            suspended_count,
            delayed_count: if is_first { suspended_count } else { self.delayed_count },
            demand: self.demand,
            needed_count: self.needed_count,
            delay_interval_count: self.delay_interval_count,
            ..Self::default()
        };
    }

    /// The core has been saturated for `cycle_count` cycles, and its aircraft have used `aircraft_share` of the last ones.
    fn handle_saturation(&mut self, aircraft_count: usize, aircraft_share: f64, cycle_count: u32) {
        let is_expected = self.suspended_count > 0 || self.demand > FULL_UTILIZATION;
        let first_cycle_count = if is_expected { 2 * SATURATED_CYCLE_COUNT } else { UNEXPECTED_SATURATION_CYCLE_COUNT };
        // Without known costs, the overload may be of any size.
        let interval_count = if self.demand > 0.0 { SUSPENSION_INTERVAL_CYCLE_COUNT } else { SATURATED_CYCLE_COUNT };
        let excess_cycle_count = cycle_count.checked_sub(first_cycle_count);
        if !excess_cycle_count.is_some_and(|count| count.is_multiple_of(interval_count)) {
            return;
        }
        let running_count = aircraft_count.saturating_sub(self.suspended_count);
        if aircraft_share >= MIN_SATURATING_SHARE && running_count > 1 {
            let suspended_count = self.suspended_count + running_count.div_ceil(SUSPENSION_DIVISOR);
            self.suspend_aircraft(suspended_count.max(self.needed_count));
        }
    }

    fn handle_interval(&mut self, aircraft_count: usize, costs: Costs) {
        let predict_utilization = |suspended_count: usize| {
            aircraft_count.saturating_sub(suspended_count) as f64 * costs.flying_share
                + suspended_count as f64 * costs.suspended_share
                + costs.service_share.min(MAX_SERVICE_SHARE)
        };
        let get_limit = |suspended_count| if suspended_count == 0 { FULL_UTILIZATION } else { PARTIAL_UTILIZATION };
        let max_count = aircraft_count.saturating_sub(1);
        let needed_count =
            (0..max_count).find(|&count| predict_utilization(count) <= get_limit(count)).unwrap_or(max_count);
        let is_overloaded = needed_count > self.suspended_count
            && predict_utilization(self.suspended_count) > get_limit(self.suspended_count) + UTILIZATION_MARGIN;
        (self.demand, self.needed_count) = (predict_utilization(0), needed_count);
        self.stable_interval_count = self.stable_interval_count.saturating_add(1);
        // A frame costs more on a busier machine, so an interval resumes half of those that seem to fit, unless all do.
        let target_count = if needed_count == 0 { 0 } else { needed_count.midpoint(self.suspended_count) };
        let is_delayed = self.stable_interval_count <= self.delay_interval_count;
        let target_count = target_count.max(if is_delayed { self.delayed_count } else { 0 });
        if std::mem::replace(&mut self.was_overloaded, is_overloaded) && is_overloaded {
            (self.suspended_count, self.was_overloaded) = (needed_count, false);
        } else if target_count < self.suspended_count {
            (self.suspended_count, self.has_resumed) = (target_count, true);
        }
    }
}

/// Cumulative counters.
#[derive(Default)]
struct Sample {
    time_ns: i64,
    /// For each aircraft, its CPU time in ns and its applied frames.
    aircraft: Vec<(u64, u64)>,
    service_time_ns: u64,
}

impl Sample {
    fn read_counters(aircraft: &[ScheduledAircraft], service_pids: &[SharedPid]) -> Self {
        let read_time_ns = |pid: &SharedPid| pid.get_pid().and_then(read_cpu_time_ns).unwrap_or(0);
        let read_aircraft = |aircraft: &ScheduledAircraft| {
            let time_ns = aircraft.pids.iter().map(|(_, pid)| read_time_ns(pid)).sum();
            (time_ns, aircraft.lane_rings[0].get_progress().applied_count)
        };
        Self {
            time_ns: read_monotonic_ns(),
            aircraft: aircraft.iter().map(read_aircraft).collect(),
            service_time_ns: service_pids.iter().map(read_time_ns).sum(),
        }
    }

    /// Returns the share of a core that `time_ns` exceeds `earlier_time_ns` by. A restart resets a process's time.
    fn compute_share(&self, earlier: &Self, time_ns: u64, earlier_time_ns: u64) -> f64 {
        time_ns.saturating_sub(earlier_time_ns) as f64 / (self.time_ns - earlier.time_ns) as f64
    }

    /// Yields each aircraft's share of the core since `earlier`, and the share of its frames that it has applied.
    fn iter_shares(&self, earlier: &Self) -> impl Iterator<Item = (f64, f64)> {
        self.aircraft.iter().zip(&earlier.aircraft).map(|(current, previous)| {
            let applied_ns = |&(_, applied_count): &(u64, u64)| applied_count * FRAME_NS as u64;
            (
                self.compute_share(earlier, current.0, previous.0),
                self.compute_share(earlier, applied_ns(current), applied_ns(previous)),
            )
        })
    }
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

/// Returns the indexes of a core's aircraft, with those to suspend first. The others' phases stay evenly spread, so that
/// the services never wait long. An aircraft that has not flown yet is last, so that a start gets every one flying once.
///
/// The start deals the `numbers` to `core_count` cores in turn. The order follows those, so no retirement changes it.
fn sort_for_suspension(numbers: &[u32], core_count: usize, has_flown: impl Fn(usize) -> bool) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..numbers.len());
    let get_rank = |index: usize| (numbers[index] as usize / core_count.max(1)).reverse_bits();
    indexes.sort_by_cached_key(|&index| std::cmp::Reverse((has_flown(index), get_rank(index))));
    indexes
}

/// The supervisor's main thread can't do this, since it gets no CPU time on a saturated host.
fn stop_processes(aircraft: &ScheduledAircraft) {
    let suspendable = aircraft.pids.iter().filter(|(process, _)| get_suspendable_processes().has_any(*process));
    suspendable.for_each(|(_, pid)| pid.send_signal(Signal::STOP));
}

/// A thread that runs only when its core has no frame to compute. It takes no lock, so its starvation blocks nobody.
struct IdleProbe {
    thread: Thread,
    thread_id: u32,
    is_waiting: Arc<AtomicBool>,
}

impl IdleProbe {
    fn start_thread(core: usize) -> io::Result<Self> {
        let is_waiting = Arc::new(AtomicBool::new(false));
        let weak_flag = Arc::downgrade(&is_waiting);
        let (start_sender, start) = mpsc::channel();
        let handle = thread::Builder::new().name("idle-probe".into()).spawn(move || {
            enter_frame_scheduling(Some(core), Some(INITIAL_PROBE_PRIORITY));
            let _ = start_sender.send(rustix::thread::gettid().as_raw_pid() as u32);
            while weak_flag.upgrade().map(|is_waiting| is_waiting.store(false, Relaxed)).is_some() {
                thread::park_timeout(Duration::from_secs(1));
            }
        })?;
        // At normal priority it would take other programs' load for saturation.
        let thread_id = start.recv().map_err(io::Error::other)?;
        Ok(Self { thread: handle.thread().clone(), thread_id, is_waiting })
    }

    fn raise_priority(&self) {
        replace_realtime_priority(self.thread_id, INITIAL_PROBE_PRIORITY, PROBE_PRIORITY);
    }

    /// Wakes the thread, and returns whether it has not run since the previous call.
    fn poll_saturation(&self) -> bool {
        let is_saturated = self.is_waiting.swap(true, Relaxed);
        self.thread.unpark();
        is_saturated
    }
}

pub struct CoreShedder {
    context: SheddingContext,
    probe: IdleProbe,
    policy: Policy,
    /// Of the last interval in which an aircraft flew.
    costs: Costs,
    /// By aircraft, the time of its suspension.
    suspended: BTreeMap<u32, i64>,
    saturated_cycle_count: u32,
    interval_cycle_count: u32,
    /// From the start of the interval, and of the saturated cycles.
    interval_start: Sample,
    saturation_start: Sample,
}

impl CoreShedder {
    pub fn start_probe(core: usize, context: SheddingContext) -> io::Result<Self> {
        let probe = IdleProbe::start_thread(core)?;
        let (policy, suspended, interval_start, saturation_start) = Default::default();
        let (saturated_cycle_count, interval_cycle_count) = (0, 0);
        Ok(Self {
            context,
            probe,
            policy,
            costs: Costs::default(),
            suspended,
            saturated_cycle_count,
            interval_cycle_count,
            interval_start,
            saturation_start,
        })
    }

    pub fn is_suspended(&self, aircraft: u32) -> bool {
        self.suspended.contains_key(&aircraft)
    }

    /// Follows a change of the core's aircraft or of their processes.
    pub fn replace_aircraft(&mut self, aircraft: &[ScheduledAircraft], context: SheddingContext) {
        let is_absent = |&number: &u32, _: &mut i64| aircraft.iter().all(|aircraft| aircraft.number != number);
        for (aircraft, _) in self.suspended.extract_if(.., is_absent) {
            let _ = context.decisions.send(Decision::Resume { aircraft });
        }
        (self.context, self.interval_start, self.saturation_start) = (context, Sample::default(), Sample::default());
    }

    /// Call it once in each cycle, on the core and above its frames.
    pub fn observe_cycle(&mut self, aircraft: &[ScheduledAircraft]) {
        if aircraft.len() < MIN_AIRCRAFT_COUNT && self.suspended.is_empty() {
            return;
        }
        let is_saturated = self.probe.poll_saturation();
        self.saturated_cycle_count = if is_saturated { self.saturated_cycle_count + 1 } else { 0 };
        self.interval_cycle_count += 1;
        if is_saturated && self.saturated_cycle_count.is_multiple_of(SATURATED_CYCLE_COUNT) {
            let sample = Sample::read_counters(aircraft, &[]);
            if self.saturated_cycle_count > SATURATED_CYCLE_COUNT {
                let aircraft_share = sample.iter_shares(&self.saturation_start).map(|(share, _)| share).sum();
                self.policy.handle_saturation(aircraft.len(), aircraft_share, self.saturated_cycle_count);
                // Their processes may have started since the suspension.
                aircraft.iter().filter(|aircraft| self.is_suspended(aircraft.number)).for_each(stop_processes);
                // Late frames cost more, so the next interval begins after the saturation.
                (self.interval_start, self.interval_cycle_count) = (Sample::default(), INTERVAL_CYCLE_COUNT);
            }
            self.saturation_start = sample;
        } else if self.interval_cycle_count >= INTERVAL_CYCLE_COUNT && !is_saturated {
            let sample = Sample::read_counters(aircraft, &self.context.service_pids);
            if !self.interval_start.aircraft.is_empty() {
                self.update_costs(self.measure_costs(aircraft, &sample));
                self.policy.handle_interval(aircraft.len(), self.costs);
            }
            (self.interval_start, self.interval_cycle_count) = (sample, 0);
        }
        if self.policy.suspended_count > 0 || !self.suspended.is_empty() {
            self.apply_policy(aircraft);
        }
    }

    /// An interval in which no aircraft flew throughout, as with a stall, says nothing about a frame's cost.
    fn update_costs(&mut self, costs: Costs) {
        if costs.flying_share > 0.0 {
            self.costs = costs;
            self.probe.raise_priority();
        }
    }

    fn measure_costs(&self, aircraft: &[ScheduledAircraft], sample: &Sample) -> Costs {
        let start = &self.interval_start;
        let settled_ns = start.time_ns - i64::from(INTERVAL_CYCLE_COUNT) * FRAME_NS;
        let (mut flying_shares, mut suspended_shares) = (Vec::new(), Vec::new());
        for (aircraft, (share, applied_share)) in aircraft.iter().zip(sample.iter_shares(start)) {
            if applied_share >= 0.8 {
                flying_shares.push(share);
            } else if self.suspended.get(&aircraft.number).is_some_and(|&time_ns| time_ns < settled_ns) {
                suspended_shares.push(share);
            }
        }
        let service_share = sample.compute_share(start, sample.service_time_ns, start.service_time_ns);
        let free_share = self.context.free_core_count as f64 * PARTIAL_UTILIZATION;
        Costs {
            flying_share: compute_median(flying_shares),
            suspended_share: compute_median(suspended_shares),
            service_share: (service_share - free_share).max(0.0) / self.context.aircraft_core_count.max(1) as f64,
        }
    }

    fn apply_policy(&mut self, aircraft: &[ScheduledAircraft]) {
        let has_flown = |index: usize| has_aircraft_flown(&aircraft[index].lane_rings);
        let numbers = Vec::from_iter(aircraft.iter().map(|aircraft| aircraft.number));
        let indexes = sort_for_suspension(&numbers, self.context.aircraft_core_count, has_flown);
        let (suspended_indexes, running_indexes) = indexes.split_at(self.policy.suspended_count.min(indexes.len()));
        for aircraft in suspended_indexes.iter().map(|&index| &aircraft[index]) {
            if let Entry::Vacant(entry) = self.suspended.entry(aircraft.number) {
                stop_processes(aircraft);
                let decision =
                    Decision::Suspended { aircraft: aircraft.number, time_ns: *entry.insert(read_monotonic_ns()) };
                let _ = self.context.decisions.send(decision);
            }
        }
        // A resumption takes the CPU time of several frames, so a cycle has at most one.
        let mut numbers = running_indexes.iter().rev().map(|&index| aircraft[index].number);
        if self.saturated_cycle_count == 0
            && let Some(aircraft) = numbers.find(|number| self.suspended.remove(number).is_some())
        {
            let _ = self.context.decisions.send(Decision::Resume { aircraft });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AIRCRAFT_COUNT: usize = 50;

    /// Returns the costs at which all aircraft together take `demand` cores.
    fn create_costs(demand: f64) -> Costs {
        let share = demand / AIRCRAFT_COUNT as f64;
        Costs { flying_share: 0.88 * share, suspended_share: 0.06 * share, service_share: 0.12 * demand }
    }

    /// Returns the suspended count after each interval.
    fn run_intervals(policy: &mut Policy, demands: &[f64]) -> Vec<usize> {
        let run_interval = |&demand: &f64| {
            policy.handle_interval(AIRCRAFT_COUNT, create_costs(demand));
            policy.suspended_count
        };
        demands.iter().map(run_interval).collect()
    }

    #[test]
    fn lasting_overload_suspends_a_stable_count_and_its_end_resumes_all() {
        let mut policy = Policy::default();
        assert_eq!(run_intervals(&mut policy, &[1.4, 1.4, 1.45, 1.45, 1.4]), [0, 24, 24, 24, 24]);
        assert_eq!(run_intervals(&mut policy, &[0.9]), [0]);
    }

    #[test]
    fn high_demand_and_single_slow_intervals_suspend_nothing() {
        assert_eq!(run_intervals(&mut Policy::default(), &[0.95, 0.95, 3.0, 0.9, 3.0, 0.9]), [0; 6]);
    }

    #[test]
    fn load_of_services_or_other_programs_suspends_nothing() {
        let mut policy = Policy::default();
        for _ in 0..10 {
            policy.handle_saturation(AIRCRAFT_COUNT, 0.55, 40);
            policy.handle_interval(AIRCRAFT_COUNT, Costs { service_share: 1.0, ..create_costs(0.6) });
            assert_eq!(policy.suspended_count, 0);
        }
    }

    #[test]
    fn short_saturation_suspends_only_on_a_core_whose_frames_exceed_it() {
        for (demands, expected_count) in [(&[][..], 0), (&[0.3], 0), (&[0.8], 0), (&[0.95], 9)] {
            let mut policy = Policy::default();
            run_intervals(&mut policy, demands);
            policy.handle_saturation(AIRCRAFT_COUNT, 0.9, 8);
            assert_eq!(policy.suspended_count, expected_count);
        }
    }

    #[test]
    fn saturation_keeps_one_aircraft_and_a_core_without_a_flying_aircraft_resumes() {
        let mut policy = Policy::default();
        policy.handle_saturation(AIRCRAFT_COUNT, 0.9, 40);
        assert_eq!(policy.suspended_count, 9);
        (0..100).for_each(|_| policy.handle_saturation(AIRCRAFT_COUNT, 0.9, 40));
        assert_eq!(policy.suspended_count, AIRCRAFT_COUNT - 1);
        policy.handle_interval(AIRCRAFT_COUNT, Costs::default());
        assert_eq!(policy.suspended_count, 0);
    }

    #[test]
    fn each_failed_resumption_doubles_the_delay_until_the_core_is_stable() {
        let mut policy = Policy::default();
        let count_delay_intervals = |policy: &mut Policy| {
            policy.handle_saturation(AIRCRAFT_COUNT, 0.9, 40);
            (0..).take_while(|_| run_intervals(policy, &[0.9]) != [0]).count()
        };
        assert_eq!([(); 7].map(|()| count_delay_intervals(&mut policy)), [0, 1, 2, 4, 8, 16, 16]);
        run_intervals(&mut policy, &[0.9; 32]);
        assert_eq!(count_delay_intervals(&mut policy), 0);
    }

    /// Returns its core, and a shedder that has measured `intervals`.
    fn start_shedder(intervals: &[Costs]) -> (usize, CoreShedder) {
        let core = *gerrow_runtime::process::list_allowed_cores().unwrap().last().unwrap();
        let (decisions, service_pids) = (mpsc::channel().0, Arc::default());
        let context = SheddingContext { decisions, service_pids, aircraft_core_count: 1, free_core_count: 0 };
        let mut shedder = CoreShedder::start_probe(core, context).unwrap();
        intervals.iter().for_each(|&costs| shedder.update_costs(costs));
        (core, shedder)
    }

    /// Returns whether the probe runs while another thread of its core loops at `priority`.
    fn is_probe_running_beside_loop(priority: i32, intervals: &[Costs]) -> bool {
        let (core, CoreShedder { probe, .. }) = start_shedder(intervals);
        let run_loop = move || {
            enter_frame_scheduling(Some(core), Some(priority));
            let start = std::time::Instant::now();
            // The first poll only wakes the probe.
            let polls = std::iter::repeat_with(|| probe.poll_saturation()).skip(1);
            polls.take_while(|_| start.elapsed() < Duration::from_millis(500)).any(|is_saturated| !is_saturated)
        };
        thread::spawn(run_loop).join().unwrap()
    }

    /// Bug 1491.
    #[test]
    fn loop_that_the_watchdog_has_lowered_is_no_saturation() {
        assert!(is_probe_running_beside_loop(OVERRUN_PRIORITY, &[]));
    }

    /// Bug 1493.
    #[test]
    fn loop_of_another_program_below_the_frames_is_no_saturation() {
        for priority in [5, 9] {
            assert!(is_probe_running_beside_loop(priority, &[create_costs(0.7)]), "priority {priority}");
        }
    }

    /// Bug 1010: after a stall of 0.1 s, all aircraft seemed to fit, and their resumption saturated the core.
    #[test]
    fn interval_without_a_flying_aircraft_keeps_the_known_costs() {
        let (_, shedder) = start_shedder(&[create_costs(1.4), Costs::default()]);
        assert_eq!(shedder.costs.flying_share, create_costs(1.4).flying_share);
    }

    /// Reports a saturation of `cycle_count` cycles, as [`CoreShedder::observe_cycle`] does.
    fn run_saturation(policy: &mut Policy, cycle_count: u32) {
        let cycle_counts = (2 * SATURATED_CYCLE_COUNT..=cycle_count).step_by(SATURATED_CYCLE_COUNT as usize);
        cycle_counts.for_each(|count| policy.handle_saturation(AIRCRAFT_COUNT, 0.9, count));
    }

    /// Bug 1010: a backlog of 0.4 s suspended 57% of the running aircraft.
    #[test]
    fn saturation_waits_for_the_effect_of_each_suspension() {
        for (cycle_count, expected_count) in [(20, 9), (24, 16), (40, 22)] {
            let mut policy = Policy::default();
            run_intervals(&mut policy, &[0.95]);
            run_saturation(&mut policy, cycle_count);
            assert_eq!(policy.suspended_count, expected_count);
        }
    }

    #[test]
    fn saturation_does_not_wait_with_a_large_or_unknown_overload() {
        for (demands, cycle_count, expected_count) in [(&[1.4][..], 8, 24), (&[], 48, 22)] {
            let mut policy = Policy::default();
            run_intervals(&mut policy, demands);
            run_saturation(&mut policy, cycle_count);
            assert_eq!(policy.suspended_count, expected_count);
        }
    }

    /// Bug 1010: they stayed suspended for up to 8 s, on a core that was half idle.
    #[test]
    fn delay_holds_only_the_first_suspension_of_a_saturation() {
        let mut policy = Policy { delay_interval_count: MAX_DELAY_INTERVAL_COUNT, ..Policy::default() };
        run_intervals(&mut policy, &[0.95]);
        run_saturation(&mut policy, 40);
        assert_eq!(run_intervals(&mut policy, &[0.9, 0.9]), [9, 9]);
    }

    /// Bug 1010.
    #[test]
    fn end_of_a_measured_overload_resumes_all_without_a_delay() {
        let mut policy = Policy::default();
        for _ in 0..8 {
            assert_eq!(run_intervals(&mut policy, &[1.4, 1.4, 0.9]), [0, 24, 0]);
        }
    }

    /// Bug 1010: one fast interval resumed enough aircraft to saturate the core.
    #[test]
    fn partial_resumption_takes_half_of_the_headroom_in_each_interval() {
        let demands = [1.4, 1.4, 1.1, 1.1, 1.1, 1.1, 1.1];
        assert_eq!(run_intervals(&mut Policy::default(), &demands), [0, 24, 19, 16, 15, 14, 14]);
    }

    #[test]
    fn running_phases_stay_spread_and_an_aircraft_that_has_not_flown_is_last() {
        assert_eq!(sort_for_suspension(&[1, 3, 5, 7, 9, 11, 13, 15], 2, |_| true), [7, 3, 5, 1, 6, 2, 4, 0]);
        assert_eq!(sort_for_suspension(&[0, 1, 2, 3], 1, |index| index != 3), [1, 2, 0, 3]);
    }

    #[test]
    fn retirement_keeps_the_order_of_the_other_aircraft() {
        let numbers = [0, 2, 3, 4, 5, 6, 7];
        let order = sort_for_suspension(&numbers, 1, |_| true).into_iter().map(|index| numbers[index]);
        assert_eq!(Vec::from_iter(order), [7, 3, 5, 6, 2, 4, 0]);
    }
}

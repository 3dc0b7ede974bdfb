//! Completes the fixed priorities of [`super::scheduling`] to earliest deadline first.
//!
//! Priorities fall in the order of a core's phases, which is the order of the deadlines except where one *cycle* of
//! phases follows another. So a thread on each core *promotes* the aircraft whose frame of the previous cycle is
//! unfinished above all others, until their next frame begins. Without a backlog it changes nothing
//! (journal/decisions/deadline-order.md). The same thread runs the core's [`CoreShedder`].

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use gerrow_record::{FRAME_NS, Frame, Process};
use gerrow_runtime::clock::{WAKEUP_LATENCY_NS, read_monotonic_ns};
use gerrow_runtime::process::{enter_frame_scheduling, replace_realtime_priority};
use gerrow_runtime::recorder::Ring;
use rustix::process::{Pid, Signal, kill_process};

use super::core_shedding::{CoreShedder, SheddingContext};
use super::scheduling::Assignment;

/// The time from the start of a cycle to the promotions, in which the last frame of the previous cycle normally ends.
const PROMOTION_DELAY_NS: i64 = FRAME_NS / 10;
/// Under lasting overload, pure deadline order would finish every frame too late. With this limit on a cycle's
/// promotions, the core's last aircraft lose their frames and the others keep theirs.
const MAX_PROMOTION_NS: i64 = FRAME_NS / 2;

/// A child's pid. It is set until the process is reaped, so it never names another process.
#[derive(Clone, Default)]
pub struct SharedPid(Arc<AtomicU32>);

impl SharedPid {
    pub fn get_pid(&self) -> Option<u32> {
        NonZeroU32::new(self.0.load(Relaxed)).map(u32::from)
    }

    pub fn set_pid(&self, pid: Option<u32>) {
        self.0.store(pid.unwrap_or(0), Relaxed);
    }

    pub fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.get_pid().and_then(|pid| Pid::from_raw(pid as i32)) {
            // It can't fail for an unreaped child.
            let _ = kill_process(pid, signal);
        }
    }
}

pub struct ScheduledAircraft {
    pub number: u32,
    pub assignment: Assignment,
    /// Frame time minus host time, at the phase for which the priority was assigned.
    pub phase_offset_ns: i64,
    /// Not empty.
    pub lane_rings: Vec<Ring>,
    pub pids: Vec<(Process, SharedPid)>,
}

impl ScheduledAircraft {
    /// Returns the host time until which the aircraft is to be promoted, if it is at `now_ns`.
    fn find_promotion_end_ns(&self, cycle: Frame, now_ns: i64, limit_ns: i64) -> Option<i64> {
        let end_ns = limit_ns.min(cycle.get_start_ns() - self.phase_offset_ns - WAKEUP_LATENCY_NS);
        let progress = (now_ns < end_ns).then(|| self.lane_rings[0].get_progress())?;
        let frame = Frame::from_time_ns(now_ns.saturating_add(progress.clock_offset_ns?));
        (progress.last_recorded_frame? < frame).then_some(end_ns)
    }

    fn set_promoted(&self, is_promoted: bool) {
        let Assignment { priority, promoted_priority, .. } = self.assignment;
        let (old, new) = if is_promoted { (priority, promoted_priority) } else { (promoted_priority, priority) };
        // A process that is starting, or that its watchdog has lowered, has neither priority and keeps its own.
        let pids = self.pids.iter().filter_map(|(_, pid)| pid.get_pid());
        pids.for_each(|pid| replace_realtime_priority(pid, old, new));
    }
}

/// A core's aircraft in the order of their phases, and then those that were added in flight.
type CoreUpdate = (Vec<ScheduledAircraft>, Option<SheddingContext>);

#[derive(Default)]
pub struct Promoter {
    /// By core.
    updates: BTreeMap<usize, Sender<CoreUpdate>>,
    threads: Vec<JoinHandle<()>>,
}

impl Promoter {
    /// Gives each core's thread its current aircraft, and starts one for each core whose aircraft are ranked. Without
    /// `shedding`, the threads suspend nothing.
    pub fn update_threads(
        &mut self,
        aircraft: Vec<ScheduledAircraft>,
        shedding: Option<SheddingContext>,
    ) -> io::Result<()> {
        let mut aircraft_by_core = BTreeMap::from_iter(self.updates.keys().map(|&core| (core, Vec::new())));
        for aircraft in aircraft {
            aircraft_by_core.entry(aircraft.assignment.core).or_default().push(aircraft);
        }
        for (core, aircraft) in aircraft_by_core {
            if let Some(sender) = self.updates.get(&core) {
                let _ = sender.send((aircraft, shedding.clone()));
            } else if aircraft[0].assignment.promoted_priority > aircraft[0].assignment.priority {
                let (sender, updates) = mpsc::channel();
                let shedder = shedding.clone().map(|context| CoreShedder::start_probe(core, context)).transpose()?;
                let run_thread = move || promote_backlog(aircraft, shedder, &updates);
                self.threads.push(std::thread::Builder::new().name("promoter".into()).spawn(run_thread)?);
                self.updates.insert(core, sender);
            }
        }
        Ok(())
    }

    /// Returns once no thread can suspend a process any more.
    pub fn stop_threads(&mut self) {
        self.updates.clear();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Runs for the aircraft of one core, until `updates` disconnects.
fn promote_backlog(
    mut aircraft: Vec<ScheduledAircraft>,
    mut shedder: Option<CoreShedder>,
    updates: &Receiver<CoreUpdate>,
) {
    let ScheduledAircraft { assignment, phase_offset_ns, .. } = aircraft[0];
    // On the core itself, so that it runs first after a stall and no other core's stall delays it.
    enter_frame_scheduling(Some(assignment.core), Some(assignment.promoted_priority + 1));
    let cycle_offset_ns = phase_offset_ns - PROMOTION_DELAY_NS;
    let mut promoted_flags = vec![false; aircraft.len()];
    let (mut last_cycle, mut limit_ns) = (None, 0);
    loop {
        let now_ns = read_monotonic_ns();
        let cycle = Frame::from_time_ns(now_ns + cycle_offset_ns);
        if last_cycle.replace(cycle) != Some(cycle) {
            limit_ns = now_ns + MAX_PROMOTION_NS;
            shedder.iter_mut().for_each(|shedder| shedder.observe_cycle(&aircraft));
        }
        let mut deadline_ns = (cycle + 1).get_start_ns() - cycle_offset_ns;
        for (aircraft, is_promoted) in aircraft.iter().zip(&mut promoted_flags) {
            let is_suspended = shedder.as_ref().is_some_and(|shedder| shedder.is_suspended(aircraft.number));
            let end_ns = aircraft.find_promotion_end_ns(cycle, now_ns, limit_ns).filter(|_| !is_suspended);
            if std::mem::replace(is_promoted, end_ns.is_some()) != *is_promoted {
                aircraft.set_promoted(*is_promoted);
            }
            deadline_ns = end_ns.map_or(deadline_ns, |end_ns| end_ns.min(deadline_ns));
        }
        match updates.recv_timeout(Duration::from_nanos((deadline_ns - read_monotonic_ns()).max(0) as u64)) {
            Ok((current_aircraft, shedding)) => {
                let promoted = aircraft.iter().zip(&promoted_flags).filter(|&(_, &is_promoted)| is_promoted);
                promoted.for_each(|(aircraft, _)| aircraft.set_promoted(false));
                (promoted_flags, aircraft) = (vec![false; current_aircraft.len()], current_aircraft);
                if let Some((shedder, context)) = shedder.as_mut().zip(shedding) {
                    shedder.replace_aircraft(&aircraft, context);
                }
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_record::Event;
    use gerrow_runtime::SharedMemory;
    use gerrow_runtime::recorder::Recorder;

    use super::*;

    #[test]
    fn unfinished_frame_of_the_previous_cycle_is_promoted_until_its_deadline_or_the_limit() {
        let lane_ring = Ring::new(SharedMemory::create_private(Ring::compute_size_bytes(1)).unwrap());
        let mut recorder = Recorder::new(lane_ring.clone(), Process::SURFACES);
        let (assignment, phase_ns) = (Assignment { core: 0, priority: 11, promoted_priority: 13 }, FRAME_NS * 3 / 4);
        let aircraft = ScheduledAircraft {
            number: 0,
            assignment,
            phase_offset_ns: -phase_ns,
            lane_rings: vec![lane_ring],
            pids: Vec::new(),
        };
        let (cycle, now_ns) = (Frame(10), Frame(10).get_start_ns() + PROMOTION_DELAY_NS);
        let end_ns = cycle.get_start_ns() + phase_ns - WAKEUP_LATENCY_NS;
        assert_eq!(aircraft.find_promotion_end_ns(cycle, now_ns, i64::MAX), None);

        recorder.record_event(0, phase_ns, &Event::Clock { frame_time_ns: 0 });
        recorder.record_event(0, now_ns, &Event::Missed { frame: cycle - 2, count: 1 });
        assert_eq!(aircraft.find_promotion_end_ns(cycle, now_ns, i64::MAX), Some(end_ns));
        assert_eq!(aircraft.find_promotion_end_ns(cycle, now_ns, now_ns + 1), Some(now_ns + 1));
        assert_eq!(aircraft.find_promotion_end_ns(cycle, now_ns, now_ns), None);
        assert_eq!(aircraft.find_promotion_end_ns(cycle, end_ns, i64::MAX), None);

        recorder.record_event(0, now_ns, &Event::Missed { frame: cycle - 1, count: 1 });
        assert_eq!(aircraft.find_promotion_end_ns(cycle, now_ns, i64::MAX), None);
    }
}

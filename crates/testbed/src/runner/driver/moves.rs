//! Keeps the faults with their processes when those move.

use std::collections::BTreeSet;

use gerrow_fleet::ProcessId;
use gerrow_record::{Event, FRAME_NS, FaultPhase, Process};

use super::FaultDriver;
use crate::runner::observer::ControllerTracker;
use crate::scenario::{FaultAction, FaultInjector, Observation, Occurrence};

/// Returns what is left of `occurrence` from `time_ns` on.
fn trim_occurrence(occurrence: Occurrence, time_ns: i64) -> Option<Occurrence> {
    let elapsed_ns = (time_ns - occurrence.start_ns).max(0);
    let (start_ns, duration_ns) = (occurrence.start_ns + elapsed_ns, occurrence.duration_ns - elapsed_ns);
    (elapsed_ns == 0 || duration_ns > 0 && occurrence.trigger.is_none()).then_some(Occurrence {
        start_ns,
        duration_ns,
        ..occurrence
    })
}

impl FaultDriver<'_> {
    /// Keeps `occurrences` until a process of `aircraft` comes to this host.
    pub fn add_remote_aircraft(&mut self, aircraft: u32, occurrences: Vec<Occurrence>) {
        self.remote_occurrences.insert(aircraft, occurrences);
    }

    /// Lets the supervisor install new configurations, and follows their moves.
    pub(super) fn follow_moves(&mut self, time_ns: i64) -> anyhow::Result<()> {
        // Only an added aircraft's airframe gets a new slot.
        let (moved, airframes): (Vec<_>, Vec<_>) =
            self.supervisor.apply_changes().into_iter().partition(|id| id.process.is_onboard());
        let has_first_lane = |&id: &ProcessId| self.supervisor.is_local(ProcessId { process: Process::SURFACES, ..id });
        self.starting_aircraft.extend(airframes.into_iter().filter(has_first_lane).map(|id| id.aircraft));
        self.record_windows(time_ns);
        for &id in &moved {
            if self.local_processes.remove(&id) {
                self.end_faults(id, time_ns);
            }
            let is_local = self.supervisor.is_local(id);
            if is_local && let Some(occurrences) = self.remote_occurrences.remove(&id.aircraft) {
                let remaining = occurrences.into_iter().filter_map(|occurrence| trim_occurrence(occurrence, time_ns));
                self.add_aircraft(id.aircraft, remaining.collect());
                // Other hosts have counted the faults in progress, and `start_faults` performs them.
                self.call_injector(id.aircraft, time_ns, |injector, observation| injector.poll(observation));
            }
            let host_index = self.supervisor.get_fleet().get_host(id);
            self.call_injector(id.aircraft, time_ns, |injector, observation| {
                injector.move_process(id.process, host_index, observation)
            });
            if is_local {
                self.local_processes.insert(id);
                self.start_faults(id, time_ns)?;
            }
        }
        for aircraft in BTreeSet::from_iter(moved.iter().map(|id| id.aircraft)) {
            self.aircraft.entry(aircraft).and_modify(|faults| faults.controllers = ControllerTracker::default());
            self.schedule_aircraft(aircraft, time_ns);
            self.probe.watch_aircraft(self.supervisor, aircraft);
        }
        Ok(())
    }

    /// Starts the measured interval of each added aircraft that has begun to fly.
    fn record_windows(&mut self, time_ns: i64) {
        for aircraft in self.starting_aircraft.clone() {
            let progress = self.supervisor.get_progress(ProcessId { aircraft, process: Process::SURFACES });
            let flying = progress.filter(|progress| progress.is_flying);
            if let Some(last_frame) = flying.and_then(|progress| progress.last_recorded_frame) {
                let frame_count = (self.scenario.get_aircraft_end_ns(aircraft) - time_ns).max(0) / FRAME_NS;
                self.record_event(
                    aircraft,
                    Event::Window { first_frame: last_frame + 1, frame_count: frame_count as u64 },
                );
                self.starting_aircraft.remove(&aircraft);
            }
        }
    }

    fn call_injector(
        &mut self,
        aircraft: u32,
        time_ns: i64,
        call: impl FnOnce(&mut FaultInjector, Observation) -> Vec<FaultAction>,
    ) -> Vec<FaultAction> {
        let observed = self.observe_aircraft(aircraft, time_ns).zip(self.aircraft.get_mut(&aircraft));
        observed.map_or_else(Vec::new, |(observation, faults)| call(&mut faults.injector, observation))
    }

    fn end_faults(&mut self, id: ProcessId, time_ns: i64) {
        for processes in [&mut self.paused, &mut self.killed, &mut self.hung] {
            processes.remove(&id);
        }
        let records = self.call_injector(id.aircraft, time_ns, |injector, observation| {
            injector.list_records(id.process, FaultPhase::End, observation)
        });
        for action in records {
            if let FaultAction::Record(_, fault) = action {
                self.record_event(id.aircraft, Event::Fault(fault));
            }
        }
    }

    fn start_faults(&mut self, id: ProcessId, time_ns: i64) -> anyhow::Result<()> {
        let actions = self.call_injector(id.aircraft, time_ns, |injector, observation| {
            let mut actions = injector.list_records(id.process, FaultPhase::Start, observation);
            actions.extend(injector.restore_condition(id.process));
            actions
        });
        self.signal_process(id);
        actions.into_iter().try_for_each(|action| self.perform_action(id.aircraft, action))
    }
}

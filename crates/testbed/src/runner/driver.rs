//! Performs the fault injectors' actions on this host's processes, on time.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gerrow_record::{Event, FRAME_NS, Frame, Process, TimedEvent};
use gerrow_runtime::clock::{measure_wall_offset_ns, read_monotonic_ns};

use super::disks::{apply_disk_fate, take_snapshot};
use super::observer::{ControllerTracker, estimate_frame};
use crate::fleet::ProcessId;
use crate::scenario::{
    DiskFate, FaultAction, FaultInjector, FaultKind, MAX_HOST_SKEW_NS, Observation, Occurrence, Scenario, Target,
};
use crate::supervisor::{EventSender, Supervisor};

/// How long before a kill a stale disk's copy is taken.
const STALE_AGE_NS: i64 = 100 * FRAME_NS;
/// How long the controllers are watched to find the active one, and after a trigger is removed.
const WATCH_NS: i64 = 5 * FRAME_NS;
const WATCH_INTERVAL_NS: i64 = FRAME_NS / 4;
const ARMED_INTERVAL_NS: i64 = 1_000_000;

/// Work that precedes an occurrence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Preparation {
    Snapshot(ProcessId),
    WatchControllers { aircraft: u32 },
}

struct AircraftFaults<'a> {
    injector: FaultInjector<'a>,
    controllers: ControllerTracker,
    watch_end_ns: i64,
    /// The aircraft's entry in `FaultDriver::due_aircraft`.
    deadline_ns: Option<i64>,
}

/// Times count from the start of the measured interval.
pub struct FaultDriver<'a> {
    scenario: &'a Scenario,
    supervisor: &'a mut Supervisor,
    events: EventSender,
    /// The monotonic time of the start of the measured interval.
    start_ns: i64,
    aircraft: BTreeMap<u32, AircraftFaults<'a>>,
    due_aircraft: BTreeSet<(i64, u32)>,
    preparations: BTreeSet<(i64, Preparation)>,
    killed: HashSet<ProcessId>,
    pub unexpected_exit_count: u64,
}

impl<'a> FaultDriver<'a> {
    pub fn new(scenario: &'a Scenario, supervisor: &'a mut Supervisor, start_ns: i64) -> Self {
        Self {
            scenario,
            events: supervisor.get_event_sender(),
            supervisor,
            start_ns,
            aircraft: BTreeMap::new(),
            due_aircraft: BTreeSet::new(),
            preparations: BTreeSet::new(),
            killed: HashSet::new(),
            unexpected_exit_count: 0,
        }
    }

    pub fn get_supervisor(&self) -> &Supervisor {
        self.supervisor
    }

    pub fn add_aircraft(&mut self, aircraft: u32, occurrences: Vec<Occurrence>) {
        for occurrence in occurrences.iter().filter(|occurrence| !occurrence.is_collateral) {
            let fault = &self.scenario.faults[occurrence.entry as usize];
            if fault.kind == (FaultKind::Kill { disk: DiskFate::Stale }) {
                for &process in fault.targets.iter().flat_map(Target::get_candidates) {
                    let snapshot = Preparation::Snapshot(self.get_owner(aircraft, process));
                    self.preparations.insert((occurrence.start_ns - STALE_AGE_NS, snapshot));
                }
            }
            if fault.depends_on_active_controller() {
                self.preparations.insert((
                    occurrence.start_ns - MAX_HOST_SKEW_NS - WATCH_NS,
                    Preparation::WatchControllers { aircraft },
                ));
            }
        }
        let injector = FaultInjector::new(self.scenario, occurrences);
        let faults =
            AircraftFaults { injector, controllers: <_>::default(), watch_end_ns: i64::MIN, deadline_ns: None };
        self.aircraft.insert(aircraft, faults);
        self.schedule_aircraft(aircraft, 0);
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        let deadlines_ns = [self.due_aircraft.first().map(|due| due.0), self.preparations.first().map(|due| due.0)];
        deadlines_ns.into_iter().flatten().min()
    }

    /// Does what is due at `time_ns`, and restarts each process that exited without a fault.
    pub fn perform_due_work(&mut self, time_ns: i64) -> anyhow::Result<()> {
        while let Some(&(_, preparation)) = self.preparations.first().filter(|due| due.0 <= time_ns) {
            self.preparations.pop_first();
            match preparation {
                Preparation::Snapshot(id) if self.is_local(id) => {
                    take_snapshot(&self.supervisor.get_data_directory(id))?
                }
                Preparation::Snapshot(_) => {}
                Preparation::WatchControllers { aircraft } => {
                    self.aircraft.entry(aircraft).and_modify(|faults| {
                        faults.controllers.set_decision_time(time_ns + WATCH_NS);
                        faults.watch_end_ns = time_ns + WATCH_NS + MAX_HOST_SKEW_NS;
                    });
                    self.poll_aircraft(aircraft, time_ns)?;
                }
            }
        }
        while let Some(&(_, aircraft)) = self.due_aircraft.first().filter(|due| due.0 <= time_ns) {
            self.poll_aircraft(aircraft, time_ns)?;
        }
        for (id, status) in self.supervisor.reap_exited() {
            // A controller may have killed itself at a trigger point since the last poll.
            self.poll_aircraft(id.aircraft, time_ns)?;
            if !self.killed.contains(&id) && self.supervisor.get_pid(id).is_none() {
                gerrow_runtime::print_warning!("warning: {id} ended without a fault ({status}); restarting it");
                self.unexpected_exit_count += 1;
                self.record_event(id.aircraft, Event::Counter { name: "unexpected_exits".to_owned(), increment: 1 });
                self.supervisor.restart_process(id)?;
            }
        }
        Ok(())
    }

    pub fn record_event(&self, aircraft: u32, event: Event) {
        // The receiver lives as long as the supervisor.
        let _ =
            self.events.send((aircraft, TimedEvent { process: Process::RUNNER, time_ns: read_monotonic_ns(), event }));
    }

    fn poll_aircraft(&mut self, aircraft: u32, time_ns: i64) -> anyhow::Result<()> {
        let Some(faults) = self.aircraft.get_mut(&aircraft) else { return Ok(()) };
        let now_ns = self.start_ns + time_ns;
        let frame = estimate_frame(self.supervisor, aircraft, now_ns)
            .unwrap_or_else(|| Frame::from_time_ns(now_ns + measure_wall_offset_ns()));
        let active_controller = faults.controllers.find_active_controller(self.supervisor, aircraft, time_ns, frame);
        let observation = Observation { time_ns, frame, active_controller };

        let mut actions = Vec::new();
        for process in Process::CONTROLLERS {
            if let Some(trigger) = self.supervisor.take_fired_trigger(ProcessId { aircraft, process }) {
                let strike = faults.injector.handle_trigger(trigger.occurrence, observation);
                // The trigger fired while it was being removed, so nothing else would end the pause.
                actions.extend(strike.is_empty().then_some(FaultAction::Resume(process)));
                actions.extend(strike);
            }
        }
        // A trigger on another host can't be seen, so this host's targets are hit when the command should go out.
        let is_remote = |process| self.supervisor.get_progress(ProcessId { aircraft, process }).is_none();
        let is_expected =
            |occurrence: &Occurrence| occurrence.trigger.as_ref().is_some_and(|trigger| trigger.expected_ns <= time_ns);
        let armed = faults.injector.iter_armed_triggers();
        let assumed = armed.filter(|&(witness, _, occurrence)| is_remote(witness) && is_expected(occurrence));
        for occurrence in assumed.map(|(_, trigger, _)| trigger.occurrence).collect::<Vec<_>>() {
            actions.extend(faults.injector.handle_trigger(occurrence, observation));
        }
        actions.extend(faults.injector.poll(observation));
        self.schedule_aircraft(aircraft, time_ns);
        actions.into_iter().try_for_each(|action| self.perform_action(aircraft, action))
    }

    fn schedule_aircraft(&mut self, aircraft: u32, time_ns: i64) {
        let Some(faults) = self.aircraft.get_mut(&aircraft) else { return };
        let watch_deadline_ns = if faults.injector.iter_armed_triggers().next().is_some() {
            faults.watch_end_ns = time_ns + WATCH_NS;
            Some(time_ns + ARMED_INTERVAL_NS)
        } else {
            (time_ns < faults.watch_end_ns).then_some(time_ns + WATCH_INTERVAL_NS)
        };
        let deadline_ns = faults.injector.get_deadline_ns().into_iter().chain(watch_deadline_ns).min();
        if let Some(previous_ns) = std::mem::replace(&mut faults.deadline_ns, deadline_ns) {
            self.due_aircraft.remove(&(previous_ns, aircraft));
        }
        self.due_aircraft.extend(deadline_ns.map(|deadline_ns| (deadline_ns, aircraft)));
    }

    /// Each aircraft of a gateway reports the gateway's faults, so every action may be repeated.
    fn perform_action(&mut self, aircraft: u32, action: FaultAction) -> anyhow::Result<()> {
        let process = action.get_process();
        let id = self.get_owner(aircraft, process);
        if !self.is_local(id) {
            return Ok(());
        }
        match action {
            FaultAction::SetState(_, state) => {
                self.supervisor.post_fault_state(ProcessId { aircraft, process }, &state)?
            }
            FaultAction::Pause(_) => self.supervisor.pause_process(id),
            FaultAction::Resume(_) => self.supervisor.resume_process(id),
            FaultAction::Kill(_) => {
                self.killed.insert(id);
                self.supervisor.kill_process(id);
            }
            FaultAction::Restart(_, disk) if self.killed.remove(&id) => {
                self.supervisor.kill_and_reap(id);
                apply_disk_fate(&self.supervisor.get_data_directory(id), disk)?;
                self.supervisor.restart_process(id)?;
            }
            FaultAction::Restart(..) => {}
            FaultAction::Record(_, fault) => self.record_event(aircraft, Event::Fault(fault)),
            // As events, the counts survive a failure of this host.
            FaultAction::Count { entry, is_injected, .. } => {
                let name = format!("faults.{}.{entry}", if is_injected { "injected" } else { "skipped" });
                self.record_event(aircraft, Event::Counter { name, increment: 1 });
            }
        }
        Ok(())
    }

    /// Returns the supervisor's name for the operating-system process: a gateway goes by its first aircraft.
    fn get_owner(&self, aircraft: u32, process: Process) -> ProcessId {
        let first_aircraft = self.scenario.get_gateway_aircraft(aircraft).start;
        ProcessId { aircraft: if process == Process::GATEWAY { first_aircraft } else { aircraft }, process }
    }

    fn is_local(&self, id: ProcessId) -> bool {
        self.supervisor.get_progress(id).is_some()
    }
}

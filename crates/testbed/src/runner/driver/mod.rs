//! Performs the fault injectors' actions on this host's processes, on time.

mod moves;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use gerrow_fleet::ProcessId;
use gerrow_fleet::supervisor::{EventSender, Supervisor};
use gerrow_record::{Event, FRAME_NS, Frame, Process};
use gerrow_runtime::clock::{measure_wall_offset_ns, read_monotonic_ns};

use super::announcer::{Announcement, Announcer, Finding};
use super::disks::{prepare_restart_disk, take_snapshot};
use super::observer::{ControllerTracker, estimate_frame};
use super::probe::StallProbe;
use crate::faults::CommandTrigger;
use crate::scenario::{
    FaultAction, FaultInjector, FaultKind, MAX_HOST_SKEW_NS, Observation, Occurrence, RestartDisk, Scenario, SlowHosts,
};

/// How long before a kill a stale disk's copy is taken.
const STALE_AGE_NS: i64 = 100 * FRAME_NS;
/// How long the controllers are watched to find the active one, and after a trigger is removed.
const WATCH_NS: i64 = 5 * FRAME_NS;
const WATCH_INTERVAL_NS: i64 = FRAME_NS / 4;
/// The interval of polls for a trigger or an announcement.
const WAIT_INTERVAL_NS: i64 = 1_000_000;
/// Every injected pause signals the runner, and a search for exits takes milliseconds in a large fleet.
const REAP_INTERVAL_NS: i64 = 25 * FRAME_NS;
/// An occurrence whose announcement is later than this is skipped, since it could overlap the aircraft's next one.
const ANNOUNCEMENT_TIMEOUT_NS: i64 = 4 * MAX_HOST_SKEW_NS;
/// The process whose host announces which controller is active.
const OBSERVED_CONTROLLER: Process = Process::CONTROLLERS[0];

/// Work that precedes an occurrence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Preparation {
    Snapshot(ProcessId),
    WatchControllers { aircraft: u32 },
}

/// The state of the fault `slow` on this host.
#[derive(Clone, Copy)]
enum HostStall {
    Running { next_start_ns: Option<i64> },
    Stalled { end_ns: i64 },
}

struct AircraftFaults<'a> {
    injector: FaultInjector<'a>,
    controllers: ControllerTracker,
    /// With several hosts, the occurrences that depend on the active controller and have not started, sorted by start.
    undecided: Vec<Occurrence>,
    /// The announced active controllers and fired triggers, by occurrence seed.
    active_controllers: HashMap<u64, usize>,
    fired_triggers: BTreeSet<u64>,
    watch_end_ns: i64,
    /// The aircraft's entry in `FaultDriver::due_aircraft`.
    deadline_ns: Option<i64>,
}

impl AircraftFaults<'_> {
    /// Starts each due occurrence whose active controller is known, and each whose trigger has fired on
    /// another host.
    fn apply_findings(&mut self, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        let due_count = self.undecided.partition_point(|next| next.start_ns <= observation.time_ns);
        let is_decided = |occurrence: &mut Occurrence| self.active_controllers.contains_key(&occurrence.seed);
        for occurrence in self.undecided.extract_if(..due_count, is_decided) {
            let agreed = Observation { active_controller: self.active_controllers[&occurrence.seed], ..observation };
            match observation.time_ns < occurrence.start_ns + ANNOUNCEMENT_TIMEOUT_NS {
                true => actions.extend(self.injector.start_occurrence(occurrence, agreed)),
                false => actions.extend(self.injector.skip_occurrence(occurrence, agreed)),
            }
        }
        // A host whose clock is behind can receive a fired trigger before it has armed the occurrence.
        let is_undecided = |&seed: &u64| self.undecided.iter().any(|occurrence| occurrence.seed == seed);
        for seed in self.fired_triggers.extract_if(.., |seed| !is_undecided(seed)) {
            actions.extend(self.injector.handle_trigger(seed, observation));
        }
        actions
    }
}

/// Times count from the start of the measured interval.
pub struct FaultDriver<'a> {
    scenario: &'a Scenario,
    supervisor: &'a mut Supervisor,
    events: EventSender,
    announcer: Option<Announcer>,
    probe: &'a StallProbe,
    /// The monotonic time of the start of the measured interval.
    start_ns: i64,
    aircraft: BTreeMap<u32, AircraftFaults<'a>>,
    /// The occurrences of the aircraft that have not had a process on this host.
    remote_occurrences: BTreeMap<u32, Vec<Occurrence>>,
    /// As of the last moves that were followed.
    local_processes: HashSet<ProcessId>,
    /// The added aircraft whose first lane is on this host, until they fly.
    starting_aircraft: BTreeSet<u32>,
    due_aircraft: BTreeSet<(i64, u32)>,
    preparations: BTreeSet<(i64, Preparation)>,
    slow_hosts: SlowHosts,
    host_index: usize,
    stall: HostStall,
    paused: HashSet<ProcessId>,
    killed: HashSet<ProcessId>,
    /// Killed for a hang, and not yet reaped.
    hung: HashSet<ProcessId>,
    reported_hangs: HashSet<ProcessId>,
    pub unexpected_exit_count: u64,
    next_reap_ns: i64,
}

impl<'a> FaultDriver<'a> {
    pub fn new(
        scenario: &'a Scenario,
        supervisor: &'a mut Supervisor,
        announcer: Option<Announcer>,
        (slow_hosts, host_index): (SlowHosts, usize),
        probe: &'a StallProbe,
        start_ns: i64,
    ) -> Self {
        Self {
            scenario,
            events: supervisor.get_event_sender(),
            local_processes: supervisor.iter_processes().collect(),
            remote_occurrences: BTreeMap::new(),
            starting_aircraft: BTreeSet::new(),
            supervisor,
            announcer,
            probe,
            start_ns,
            aircraft: BTreeMap::new(),
            due_aircraft: BTreeSet::new(),
            preparations: BTreeSet::new(),
            slow_hosts,
            host_index,
            stall: HostStall::Running { next_start_ns: None },
            paused: HashSet::new(),
            killed: HashSet::new(),
            hung: HashSet::new(),
            reported_hangs: HashSet::new(),
            unexpected_exit_count: 0,
            next_reap_ns: i64::MIN,
        }
    }

    pub fn get_supervisor(&self) -> &Supervisor {
        self.supervisor
    }

    pub fn add_aircraft(&mut self, aircraft: u32, occurrences: Vec<Occurrence>) {
        for occurrence in occurrences.iter().filter(|occurrence| !occurrence.is_gateway_only) {
            let fault = &self.scenario.faults[occurrence.entry as usize];
            if fault.kind == (FaultKind::Kill { disk: RestartDisk::Stale }) {
                let topology = self.scenario.get_topology();
                for process in fault.targets.iter().flat_map(|target| target.iter_candidates(topology)) {
                    let snapshot = Preparation::Snapshot(self.supervisor.normalize_id(ProcessId { aircraft, process }));
                    self.preparations.insert((occurrence.start_ns - STALE_AGE_NS, snapshot));
                }
            }
            if fault.depends_on_active_controller() {
                self.preparations.insert((occurrence.start_ns - WATCH_NS, Preparation::WatchControllers { aircraft }));
            }
        }
        let (undecided, decided) = occurrences.into_iter().partition(|occurrence| {
            let fault = &self.scenario.faults[occurrence.entry as usize];
            self.announcer.is_some() && !occurrence.is_gateway_only && fault.depends_on_active_controller()
        });
        let mut injector =
            FaultInjector::new(self.scenario, decided).with_end(self.scenario.get_aircraft_end_ns(aircraft));
        for process in self.scenario.get_topology().iter_onboard() {
            let host_index = self.supervisor.get_fleet().get_host(ProcessId { aircraft, process });
            // No fault has started, so there is no action.
            let _ = injector.move_process(process, host_index, Observation::default());
        }
        let faults = AircraftFaults {
            injector,
            controllers: ControllerTracker::default(),
            undecided,
            active_controllers: HashMap::new(),
            fired_triggers: BTreeSet::new(),
            watch_end_ns: i64::MIN,
            deadline_ns: None,
        };
        self.aircraft.insert(aircraft, faults);
        self.schedule_aircraft(aircraft, i64::MIN);
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        let stall_ns = match self.stall {
            HostStall::Running { next_start_ns } => next_start_ns,
            HostStall::Stalled { end_ns } => Some(end_ns),
        };
        let deadlines_ns =
            [stall_ns, self.due_aircraft.first().map(|due| due.0), self.preparations.first().map(|due| due.0)];
        deadlines_ns.into_iter().flatten().chain(self.announcer.as_ref().and_then(Announcer::get_deadline_ns)).min()
    }

    /// Does what is due at `time_ns`, and restarts each process that hangs or has exited without a fault.
    pub fn perform_due_work(&mut self, time_ns: i64) -> anyhow::Result<()> {
        self.update_stall(time_ns);
        self.follow_moves(time_ns)?;
        self.supervisor.shed_overload();
        let announcements = self.announcer.as_mut().map(|announcer| announcer.exchange_announcements(time_ns));
        for Announcement { aircraft, occurrence_seed, finding } in announcements.into_iter().flatten() {
            let Some(faults) = self.aircraft.get_mut(&aircraft) else { continue };
            match finding {
                Finding::ActiveController(index) => _ = faults.active_controllers.insert(occurrence_seed, index),
                Finding::TriggerFired => _ = faults.fired_triggers.insert(occurrence_seed),
            }
            self.poll_aircraft(aircraft, time_ns)?;
        }
        while let Some(&(_, preparation)) = self.preparations.first().filter(|due| due.0 <= time_ns) {
            self.preparations.pop_first();
            match preparation {
                Preparation::Snapshot(id) if self.supervisor.is_primary_host(id) => {
                    take_snapshot(&self.supervisor.get_data_directory(id))?
                }
                Preparation::Snapshot(_) => {}
                Preparation::WatchControllers { aircraft } => {
                    self.aircraft.entry(aircraft).and_modify(|faults| faults.watch_end_ns = time_ns + WATCH_NS);
                    self.poll_aircraft(aircraft, time_ns)?;
                }
            }
        }
        while let Some(&(_, aircraft)) = self.due_aircraft.first().filter(|due| due.0 <= time_ns) {
            self.poll_aircraft(aircraft, time_ns)?;
        }
        for (id, hang) in self.supervisor.kill_hung_processes() {
            // A scenario's `spin` fault repeats in each boot.
            if self.reported_hangs.insert(id) {
                gerrow_runtime::print_warning!("{id} is {hang}; restarting it");
            }
            self.record_event(id.aircraft, Event::Counter { name: "hung_processes".to_owned(), increment: 1 });
            self.hung.insert(id);
        }
        if time_ns >= self.next_reap_ns || !self.hung.is_empty() {
            self.restart_exited_processes(time_ns)
        } else {
            Ok(())
        }
    }

    fn update_stall(&mut self, time_ns: i64) {
        let was_stalled = self.is_stalled();
        self.stall = match self.slow_hosts.find_stall_ns(self.host_index, time_ns) {
            Some(stall_ns) if stall_ns.start <= time_ns => HostStall::Stalled { end_ns: stall_ns.end },
            next => HostStall::Running { next_start_ns: next.map(|stall_ns| stall_ns.start) },
        };
        if was_stalled != self.is_stalled() {
            let ids = Vec::from_iter(self.supervisor.iter_processes().filter(|id| id.process.is_onboard()));
            ids.into_iter().for_each(|id| self.signal_process(id));
        }
    }

    fn is_stalled(&self) -> bool {
        matches!(self.stall, HostStall::Stalled { .. })
    }

    fn signal_process(&mut self, id: ProcessId) {
        self.supervisor.set_paused(id, self.paused.contains(&id) || self.is_stalled() && id.process.is_onboard());
    }

    fn restart_exited_processes(&mut self, time_ns: i64) -> anyhow::Result<()> {
        self.next_reap_ns = time_ns + REAP_INTERVAL_NS;
        for (id, status) in self.supervisor.reap_exited() {
            // A controller may have killed itself at a trigger point since the last poll.
            self.poll_aircraft(id.aircraft, time_ns)?;
            let was_hung = self.hung.remove(&id);
            if self.killed.contains(&id) || self.supervisor.get_pid(id).is_some() {
                continue;
            }
            if !was_hung {
                gerrow_runtime::print_warning!("warning: {id} ended without a fault ({status}); restarting it");
                self.unexpected_exit_count += 1;
                self.record_event(id.aircraft, Event::Counter { name: "unexpected_exits".to_owned(), increment: 1 });
            }
            self.supervisor.restart_process(id)?;
        }
        Ok(())
    }

    pub fn record_event(&self, aircraft: u32, event: Event) {
        self.events.record_event(aircraft, Process::RUNNER, read_monotonic_ns(), event);
    }

    fn observe_aircraft(&mut self, aircraft: u32, time_ns: i64) -> Option<Observation> {
        let (faults, now_ns) = (self.aircraft.get_mut(&aircraft)?, self.start_ns + time_ns);
        let frame = estimate_frame(self.supervisor, aircraft, now_ns)
            .unwrap_or_else(|| Frame::from_time_ns(now_ns + measure_wall_offset_ns()));
        let active_controller = faults.controllers.find_active_controller(self.supervisor, aircraft, frame);
        Some(Observation { time_ns, frame, active_controller })
    }

    fn poll_aircraft(&mut self, aircraft: u32, time_ns: i64) -> anyhow::Result<()> {
        let is_observer = self.supervisor.is_local(ProcessId { aircraft, process: OBSERVED_CONTROLLER });
        let Some(observation) = self.observe_aircraft(aircraft, time_ns) else { return Ok(()) };
        let (faults, active_controller) =
            (self.aircraft.get_mut(&aircraft).expect("it was observed"), observation.active_controller);

        let mut findings = Vec::new();
        for occurrence in faults.undecided.iter().take_while(|next| is_observer && next.start_ns <= time_ns) {
            faults.active_controllers.insert(occurrence.seed, active_controller);
            findings.push((occurrence.seed, Finding::ActiveController(active_controller)));
        }
        let mut actions = faults.apply_findings(observation);
        for process in Process::CONTROLLERS {
            if let Some(trigger) = self.supervisor.take_reply::<CommandTrigger>(ProcessId { aircraft, process }) {
                faults.injector.restore_trigger(trigger.occurrence, process, observation);
                let start_actions = faults.injector.handle_trigger(trigger.occurrence, observation);
                match start_actions.is_empty() {
                    // The trigger fired while it was being removed, so nothing else would end the pause.
                    true => actions.push(FaultAction::Resume(process)),
                    false => findings.push((trigger.occurrence, Finding::TriggerFired)),
                }
                actions.extend(start_actions);
            }
        }
        if let Some(announcer) = &mut self.announcer {
            for (occurrence_seed, finding) in findings {
                let announcement = Announcement { aircraft, occurrence_seed, finding };
                announcer.send_announcement(self.supervisor.get_addresses(), announcement, time_ns);
            }
        }
        actions.extend(faults.injector.poll(observation));
        self.schedule_aircraft(aircraft, time_ns);
        actions.into_iter().try_for_each(|action| self.perform_action(aircraft, action))
    }

    fn schedule_aircraft(&mut self, aircraft: u32, time_ns: i64) {
        let Some(faults) = self.aircraft.get_mut(&aircraft) else { return };
        let watch_deadline_ns = if faults.injector.has_armed_trigger() {
            faults.watch_end_ns = time_ns + WATCH_NS;
            Some(time_ns + WAIT_INTERVAL_NS)
        } else {
            (time_ns < faults.watch_end_ns).then_some(time_ns + WATCH_INTERVAL_NS)
        };
        let next_undecided = faults.undecided.iter().find(|next| time_ns < next.start_ns + ANNOUNCEMENT_TIMEOUT_NS);
        let decision_deadline_ns = next_undecided.map(|next| next.start_ns.max(time_ns + WAIT_INTERVAL_NS));
        let deadline_ns =
            [faults.injector.get_deadline_ns(), watch_deadline_ns, decision_deadline_ns].into_iter().flatten().min();
        if let Some(previous_ns) = std::mem::replace(&mut faults.deadline_ns, deadline_ns) {
            self.due_aircraft.remove(&(previous_ns, aircraft));
        }
        self.due_aircraft.extend(deadline_ns.map(|deadline_ns| (deadline_ns, aircraft)));
    }

    /// Each aircraft of a gateway reports the gateway's faults, so every action may be repeated. They hit only its
    /// first replica.
    fn perform_action(&mut self, aircraft: u32, action: FaultAction) -> anyhow::Result<()> {
        let process = action.get_process();
        let id = self.supervisor.normalize_id(ProcessId { aircraft, process });
        if !self.supervisor.is_primary_host(id) {
            return Ok(());
        }
        match action {
            FaultAction::SetState(_, state) => self.supervisor.post_message(ProcessId { aircraft, process }, &state)?,
            FaultAction::Pause(_) => {
                self.paused.insert(id);
                self.signal_process(id);
            }
            FaultAction::Resume(_) => {
                self.paused.remove(&id);
                self.signal_process(id);
            }
            FaultAction::Kill(_) => {
                self.paused.remove(&id);
                self.killed.insert(id);
                self.supervisor.kill_process(id);
            }
            FaultAction::Restart(_, disk) if self.killed.remove(&id) => {
                self.supervisor.kill_and_reap(id);
                self.hung.remove(&id);
                prepare_restart_disk(&self.supervisor.get_data_directory(id), disk)?;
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
}

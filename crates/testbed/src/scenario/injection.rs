//! Turns one aircraft's occurrences into timed actions. It does no I/O, so the runner and the simulator share it.
//!
//! Faults may overlap on one process, so actions are not emitted for each fault. The injector derives each process's
//! condition from all faults in progress, and emits the difference from the previous condition.

use std::collections::{BTreeMap, VecDeque};

use gerrow_record::{FaultEvent, FaultPhase, Frame, Process, Topology};

use super::target::resolve_targets;
use super::{Fault, FaultKind, Occurrence, RestartDisk, Scenario, Target};
use crate::faults::{ClockFault, CommandTrigger, FaultState, TriggerPoint, TriggerSignal};

/// A step for the driver. `Pause` and `Kill` may name a controller that has already signalled itself.
#[derive(Clone, Debug, PartialEq)]
pub enum FaultAction {
    /// Give the process this state, now and at every later start.
    SetState(Process, Box<FaultState>),
    Pause(Process),
    Resume(Process),
    Kill(Process),
    Restart(Process, RestartDisk),
    /// Record an `Event::Fault` as the runner's. With several hosts, only the one that runs the process records it.
    Record(Process, Box<FaultEvent>),
    /// Add one to the report's injected or skipped count of `entry`. With several hosts, only the one that runs
    /// `process` counts.
    Count {
        process: Process,
        entry: usize,
        is_injected: bool,
    },
}

impl FaultAction {
    pub fn get_process(&self) -> Process {
        match *self {
            Self::SetState(process, _)
            | Self::Pause(process)
            | Self::Resume(process)
            | Self::Kill(process)
            | Self::Restart(process, _)
            | Self::Record(process, _)
            | Self::Count { process, .. } => process,
        }
    }
}

/// What the driver knows at the moment of a call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// From the start of the measured interval.
    pub time_ns: i64,
    pub frame: Frame,
    /// The index of the controller that delivered last.
    pub active_controller: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RunState {
    Running,
    Paused,
    Killed(RestartDisk),
}

/// An occurrence that is armed or in progress.
#[derive(Debug)]
struct Injection {
    occurrence: Occurrence,
    targets: Vec<Process>,
    peers: Vec<Process>,
    /// The trigger, with the controller in which it is armed.
    trigger: Option<(Process, CommandTrigger)>,
    /// Whether an armed trigger moves to the other controller at a switchover.
    follows_switchover: bool,
    has_started: bool,
    /// The end of the fault, or of the wait for the trigger.
    deadline_ns: i64,
}

pub struct FaultInjector<'a> {
    scenario: &'a Scenario,
    pending: VecDeque<Occurrence>,
    injections: Vec<Injection>,
    /// By process index, as of the last emitted actions.
    conditions: [(RunState, FaultState); Process::PEER_COUNT],
    are_links_faulty: bool,
    end_ns: i64,
    /// The host of each process that has moved.
    moved_hosts: BTreeMap<Process, usize>,
}

impl<'a> FaultInjector<'a> {
    /// Every process starts with [`Scenario::get_link_state`]. `occurrences` are sorted by start.
    pub fn new(scenario: &'a Scenario, occurrences: Vec<Occurrence>) -> Self {
        let conditions = std::array::from_fn(|_| (RunState::Running, scenario.get_link_state()));
        Self {
            scenario,
            pending: occurrences.into(),
            injections: Vec::new(),
            conditions,
            are_links_faulty: true,
            end_ns: scenario.get_duration_ns(),
            moved_hosts: BTreeMap::new(),
        }
    }

    /// Ends the measured interval early, for an aircraft that retires.
    pub fn with_end(mut self, end_ns: i64) -> Self {
        self.pending.retain(|occurrence| occurrence.start_ns < end_ns);
        Self { end_ns, ..self }
    }

    /// Returns when [`Self::poll`] is due next. The last call is at the end of the measured interval, and removes
    /// the link conditions too.
    pub fn get_deadline_ns(&self) -> Option<i64> {
        let ends = self.injections.iter().map(|injection| injection.deadline_ns);
        let links_end = self.are_links_faulty.then_some(self.end_ns);
        ends.chain(self.pending.front().map(|occurrence| occurrence.start_ns)).chain(links_end).min()
    }

    pub fn has_armed_trigger(&self) -> bool {
        self.injections.iter().any(|injection| !injection.has_started)
    }

    /// Returns the processes that [`Self::poll`] would pause or kill for the next occurrence.
    pub fn list_due_stops(&self, observation: Observation) -> Vec<Process> {
        let due = self.pending.front().filter(|next| next.start_ns <= observation.time_ns && next.trigger.is_none());
        due.map_or_else(Vec::new, |next| self.list_stops(&self.create_injection(next.clone(), observation)))
    }

    /// Returns the processes that [`Self::handle_trigger`] would pause or kill.
    pub fn list_triggered_stops(&self, occurrence: u64) -> Vec<Process> {
        self.find_armed_injection(occurrence).map_or_else(Vec::new, |index| self.list_stops(&self.injections[index]))
    }

    fn list_stops(&self, injection: &Injection) -> Vec<Process> {
        let is_stop = matches!(self.get_fault(&injection.occurrence).kind, FaultKind::Pause | FaultKind::Kill { .. });
        if is_stop { injection.targets.clone() } else { Vec::new() }
    }

    /// Starts, arms and ends what is due. An extra call moves an armed trigger after a switchover.
    #[must_use]
    pub fn poll(&mut self, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        while let Some(index) =
            self.injections.iter().position(|injection| injection.deadline_ns <= observation.time_ns)
        {
            let injection = self.injections.remove(index);
            self.emit_changes(&mut actions);
            self.record_end(&injection, observation, &mut actions);
        }
        for index in 0..self.injections.len() {
            if !self.injections[index].has_started && self.injections[index].follows_switchover {
                self.injections[index] = self.create_injection(self.injections[index].occurrence.clone(), observation);
            }
        }
        while let Some(occurrence) = self.pending.pop_front_if(|next| next.start_ns <= observation.time_ns) {
            self.add_injection(self.create_injection(occurrence, observation), observation, &mut actions);
        }
        self.are_links_faulty &= observation.time_ns < self.end_ns;
        self.emit_changes(&mut actions);
        actions
    }

    /// Starts or arms an occurrence that [`Self::new`] did not get. Its targets and its trigger stay with the active
    /// controller of `observation`, on which the hosts have agreed.
    #[must_use]
    pub fn start_occurrence(&mut self, occurrence: Occurrence, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        let mut injection = Injection { follows_switchover: false, ..self.create_injection(occurrence, observation) };
        if let Some((_, trigger)) =
            injection.trigger.as_mut().filter(|(controller, _)| !injection.targets.contains(controller))
        {
            // This controller only detects the command, which after a switchover it still logs but doesn't send.
            trigger.point = TriggerPoint::BeforeLogging;
        }
        self.add_injection(injection, observation, &mut actions);
        self.emit_changes(&mut actions);
        actions
    }

    /// Ends the faults of the previous host of `process` for it, and starts those of `host_index`.
    #[must_use]
    pub fn move_process(&mut self, process: Process, host_index: usize, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        self.moved_hosts.insert(process, host_index);
        for index in 0..self.injections.len() {
            let previous @ Injection { occurrence, .. } = &self.injections[index];
            let is_hit = occurrence.host_index == Some(host_index);
            if is_hit != occurrence.host_processes.has_any(process) {
                let Injection { has_started, deadline_ns, .. } = *previous;
                let next =
                    Injection { has_started, deadline_ns, ..self.create_injection(occurrence.clone(), observation) };
                match [previous, &next].map(|injection| injection.targets.contains(&process)) {
                    [false, true] => self.record_phase(&next, FaultPhase::Start, observation, &mut actions),
                    [true, false] => self.record_phase(previous, FaultPhase::End, observation, &mut actions),
                    _ => {}
                }
                self.injections[index] = next;
            }
        }
        actions.retain(|action| action.get_process() == process);
        self.emit_changes(&mut actions);
        actions
    }

    /// Returns the records with which a host ends, or starts, its share of the faults in progress of `process`.
    #[must_use]
    pub fn list_records(&self, process: Process, phase: FaultPhase, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        for injection in self.injections.iter().filter(|injection| injection.has_started) {
            self.record_phase(injection, phase, observation, &mut actions);
        }
        actions.retain(|action| action.get_process() == process);
        actions
    }

    /// Returns the actions that give a new `process` without any fault its current condition.
    #[must_use]
    pub fn restore_condition(&mut self, process: Process) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        self.conditions[process.get_index()] = (RunState::Running, FaultState::default());
        self.emit_changes(&mut actions);
        actions
    }

    /// Returns the count of an occurrence for which it is too late to call [`Self::start_occurrence`].
    #[must_use]
    pub fn skip_occurrence(&self, occurrence: Occurrence, observation: Observation) -> Option<FaultAction> {
        self.create_injection(occurrence, observation).create_count()
    }

    /// Moves the trigger numbered `occurrence` back to `controller`, which had fired it but reported that only after the
    /// switchover. Otherwise the fault would hit both controllers.
    pub fn restore_trigger(&mut self, occurrence: u64, controller: Process, observation: Observation) {
        let Some(index) = self.find_armed_injection(occurrence) else { return };
        let create_injection = |active_controller| {
            self.create_injection(
                self.injections[index].occurrence.clone(),
                Observation { active_controller, ..observation },
            )
        };
        let is_armed_there = |injection: &Injection| injection.get_trigger(controller).is_some();
        if !is_armed_there(&self.injections[index])
            && let Some(injection) = (0..2).map(create_injection).find(is_armed_there)
        {
            self.injections[index] = injection;
        }
    }

    /// Starts the fault whose trigger, numbered `occurrence`, has fired.
    #[must_use]
    pub fn handle_trigger(&mut self, occurrence: u64, observation: Observation) -> Vec<FaultAction> {
        let mut actions = Vec::new();
        if let Some(index) = self.find_armed_injection(occurrence) {
            self.start_fault(index, observation, &mut actions);
            self.emit_changes(&mut actions);
        }
        actions
    }

    fn find_armed_injection(&self, occurrence: u64) -> Option<usize> {
        self.injections.iter().position(|injection| !injection.has_started && injection.occurrence.seed == occurrence)
    }

    fn get_fault(&self, occurrence: &Occurrence) -> &'a Fault {
        &self.scenario.faults[occurrence.entry as usize]
    }

    fn create_injection(&self, mut occurrence: Occurrence, observation: Observation) -> Injection {
        for (&process, &host_index) in &self.moved_hosts {
            occurrence.host_processes.remove_process(process);
            if occurrence.host_index == Some(host_index) {
                occurrence.host_processes.insert_process(process);
            }
        }
        let fault = self.get_fault(&occurrence);
        let active_index = observation.active_controller;
        let (topology, host_processes) = (self.scenario.get_topology(), occurrence.host_processes);
        let mut targets = vec![Process::GATEWAY];
        if !occurrence.is_gateway_only {
            targets = resolve_targets(&fault.targets, topology, occurrence.seed, active_index);
            targets.retain(|&target| !host_processes.has_any(target));
            targets.extend(topology.iter_onboard().filter(|&process| host_processes.has_any(process)));
        }
        let mut peers = match &fault.kind {
            FaultKind::Partition { peers, .. } => resolve_peers(peers, topology, active_index),
            _ => Vec::new(),
        };
        peers.retain(|&peer| !host_processes.has_any(peer));
        let trigger = occurrence.trigger.as_ref().map(|trigger| {
            let [active, standby] = [active_index, 1 - active_index].map(|index| Process::CONTROLLERS[index]);
            // A standby logs a command but normally doesn't send it.
            let (controller, point) = match targets.contains(&standby) && !targets.contains(&active) {
                true => (standby, TriggerPoint::BeforeLogging),
                false => (active, trigger.point),
            };
            let signal = match fault.kind {
                FaultKind::Kill { .. } if targets.contains(&controller) => TriggerSignal::Kill,
                FaultKind::Pause if targets.contains(&controller) => TriggerSignal::Stop,
                _ => TriggerSignal::Continue,
            };
            (controller, CommandTrigger { occurrence: occurrence.seed, point, signal })
        });
        let deadline_ns = occurrence.start_ns + occurrence.trigger.as_ref().map_or(0, |trigger| trigger.timeout_ns);
        Injection { occurrence, targets, peers, trigger, follows_switchover: true, has_started: false, deadline_ns }
    }

    fn add_injection(&mut self, injection: Injection, observation: Observation, actions: &mut Vec<FaultAction>) {
        let is_immediate = injection.trigger.is_none();
        self.injections.push(injection);
        if is_immediate {
            self.start_fault(self.injections.len() - 1, observation, actions);
        }
    }

    fn start_fault(&mut self, index: usize, observation: Observation, actions: &mut Vec<FaultAction>) {
        let injection = &mut self.injections[index];
        injection.has_started = true;
        injection.deadline_ns = (observation.time_ns + injection.occurrence.duration_ns).min(self.end_ns);
        let injection = &self.injections[index];
        self.record_phase(injection, FaultPhase::Start, observation, actions);
        actions.extend(injection.create_count());
    }

    fn record_end(&self, injection: &Injection, observation: Observation, actions: &mut Vec<FaultAction>) {
        if injection.has_started {
            self.record_phase(injection, FaultPhase::End, observation, actions);
        } else {
            actions.extend(injection.create_count());
        }
    }

    fn record_phase(
        &self,
        injection: &Injection,
        phase: FaultPhase,
        observation: Observation,
        actions: &mut Vec<FaultAction>,
    ) {
        let kind = &self.get_fault(&injection.occurrence).kind;
        for &target in &injection.targets {
            let event = FaultEvent {
                kind: kind.get_name().to_owned(),
                mode: kind.get_mode_name().map(str::to_owned),
                target,
                phase,
                entry: injection.occurrence.entry,
                frame: observation.frame,
                trigger_point: injection.get_trigger(target).map(|trigger| trigger.point.get_name().to_owned()),
                peers: injection.peers.iter().copied().filter(|&peer| peer != target).collect(),
                one_way: matches!(kind, FaultKind::Partition { one_way: true, .. }),
            };
            actions.push(FaultAction::Record(target, Box::new(event)));
        }
    }

    fn emit_changes(&mut self, actions: &mut Vec<FaultAction>) {
        for process in self.scenario.get_topology().iter_peers() {
            let (run_state, fault_state) = self.derive_condition(process);
            let (previous_run_state, previous_fault_state) = &mut self.conditions[process.get_index()];
            if *previous_fault_state != fault_state {
                previous_fault_state.clone_from(&fault_state);
                actions.push(FaultAction::SetState(process, Box::new(fault_state)));
            }
            match (std::mem::replace(previous_run_state, run_state), run_state) {
                (RunState::Killed(previous_disk), RunState::Killed(disk)) => {
                    *previous_run_state = RunState::Killed(disk.max(previous_disk));
                }
                (RunState::Killed(disk), _) => {
                    actions.push(FaultAction::Restart(process, disk));
                    actions.extend((run_state == RunState::Paused).then_some(FaultAction::Pause(process)));
                }
                (_, RunState::Killed(_)) => actions.push(FaultAction::Kill(process)),
                (RunState::Running, RunState::Paused) => actions.push(FaultAction::Pause(process)),
                (RunState::Paused, RunState::Running) => actions.push(FaultAction::Resume(process)),
                (RunState::Running, RunState::Running) | (RunState::Paused, RunState::Paused) => {}
            }
        }
    }

    fn derive_condition(&self, process: Process) -> (RunState, FaultState) {
        let mut state = if self.are_links_faulty { self.scenario.get_link_state() } else { FaultState::default() };
        let (mut is_paused, mut worst_disk) = (false, None);
        for injection in &self.injections {
            if !injection.has_started {
                state.trigger = state.trigger.or(injection.get_trigger(process));
            } else if injection.targets.contains(&process) {
                match self.get_fault(&injection.occurrence).kind {
                    FaultKind::Pause => is_paused = true,
                    FaultKind::Slow { .. } => {}
                    FaultKind::Spin => state.spins = true,
                    FaultKind::Kill { disk } => worst_disk = worst_disk.max(Some(disk)),
                    FaultKind::Partition { one_way, .. } => {
                        state.add_partition(injection.peers.iter().copied(), one_way)
                    }
                    FaultKind::Byzantine { mode } => state.byzantine = Some(mode),
                    FaultKind::Clock { step_ms, drift_ppm } => {
                        state.clock_faults.push(ClockFault {
                            occurrence: injection.occurrence.seed,
                            step_ms,
                            drift_ppm,
                        });
                    }
                }
            }
        }
        let run_state = if is_paused { RunState::Paused } else { RunState::Running };
        (worst_disk.map_or(run_state, RunState::Killed), state)
    }
}

impl Injection {
    /// Returns the trigger, if it is armed in `process`.
    fn get_trigger(&self, process: Process) -> Option<CommandTrigger> {
        self.trigger.filter(|&(controller, _)| controller == process).map(|(_, trigger)| trigger)
    }

    /// Returns `None` for the fault of a host that has no process of this aircraft.
    fn create_count(&self) -> Option<FaultAction> {
        // Only a target's host knows whether the target was hit.
        let controller =
            self.trigger.map(|(controller, _)| controller).filter(|controller| self.targets.contains(controller));
        let process = controller.or(self.targets.first().copied())?;
        Some(FaultAction::Count { process, entry: self.occurrence.entry as usize, is_injected: self.has_started })
    }
}

fn resolve_peers(peers: &[Target], topology: Topology, active_controller: usize) -> Vec<Process> {
    let is_selected = |process: Process, peer: &Target| match peer.is_controller_role() {
        true => resolve_targets(&[*peer], topology, 0, active_controller) == [process],
        false => peer.can_select(process),
    };
    topology
        .iter_peers()
        .filter(|&process| peers.is_empty() || peers.iter().any(|peer| is_selected(process, peer)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Overrides, Trigger};

    #[test]
    fn agreed_trigger_of_a_channel_fault_needs_no_sending_controller() {
        for (target, expected_point) in
            [("channel", TriggerPoint::BeforeLogging), ("controller:active", TriggerPoint::BeforeSending)]
        {
            let text = format!(
                "aircraft = 1\nduration_s = 9\ncommand = [{{aircraft = 0, at_s = 1, action = 'release-cargo'}}]
                fault = [{{kind = 'kill', target = '{target}', trigger = 'command', at_s = 0}}]"
            );
            let scenario = Scenario::parse_text(&text, &Overrides::default()).unwrap();
            let trigger = Some(Trigger {
                id: "id".parse().unwrap(),
                point: TriggerPoint::BeforeSending,
                command_ns: 0,
                timeout_ns: 1,
            });
            let occurrence = Occurrence { duration_ns: 1, trigger, ..Occurrence::default() };
            let observation = Observation { time_ns: 0, frame: Frame(0), active_controller: 1 };
            let actions = FaultInjector::new(&scenario, Vec::new()).start_occurrence(occurrence, observation);
            let [FaultAction::SetState(controller, state)] = &actions[..] else { panic!("{actions:?}") };
            assert_eq!((*controller, state.trigger.unwrap().point), (Process::CONTROLLERS[1], expected_point));
        }
    }
}

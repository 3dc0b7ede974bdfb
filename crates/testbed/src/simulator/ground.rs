//! The production coordinator and balancer under virtual time, with the operator and the hosts' stored configurations.
//!
//! One coordinator serves all aircraft. It restarts from its records with the gateway of the first aircraft.

use std::collections::{BTreeMap, VecDeque};

use gerrow_api::changes::ChangeState;
use gerrow_changes::{Action, Balancer, Change, Coordinator, FleetView, Records, Settings, Submission};
use gerrow_configuration::{AircraftReport, Configuration, HostIdentity};
use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::Process;

use super::Simulation;
use super::fleet::{AircraftUpdate, FleetUpdate};
use crate::scenario::{ChangeKind, FaultKind, ScriptedChange};

struct View<'a> {
    updates: &'a BTreeMap<u32, AircraftUpdate>,
    now_ns: i64,
}

impl FleetView for View<'_> {
    fn get_heartbeat_ns(&self, aircraft: u32, process: Process) -> Option<i64> {
        Some(self.now_ns - self.updates.get(&aircraft)?.heartbeat_ages_ns[process.get_index()]?)
    }

    fn is_fetching_records(&self, aircraft: u32) -> bool {
        self.updates.get(&aircraft).is_some_and(|update| update.is_fetching_records)
    }

    fn get_lateness_samples(&self, aircraft: u32) -> [Option<LatenessSample>; 3] {
        self.updates.get(&aircraft).map_or([None; 3], |update| update.lateness_samples)
    }

    /// An aircraft that retires leaves the rendezvous once it has recovered, and every command has an outcome.
    fn has_open_commands(&self, aircraft: u32) -> bool {
        self.updates.contains_key(&aircraft)
    }
}

struct Leader {
    coordinator: Coordinator,
    balancer: Balancer,
    /// Each with its host index, and the aircraft on which that reports at the next rendezvous.
    exchanges: Vec<(usize, Vec<u32>)>,
}

pub(super) struct Ground<'a> {
    simulation: &'a Simulation,
    leader: Option<Leader>,
    journal: Records,
    /// By host index and aircraft.
    installed_versions: BTreeMap<(usize, u32), u64>,
    /// What each of these hosts gives the aircraft's other hosts at the next rendezvous, since it has started a process.
    announcements: Vec<(usize, Configuration)>,
    unsubmitted: VecDeque<(String, ScriptedChange)>,
    running_ids: Vec<String>,
}

impl<'a> Ground<'a> {
    pub fn new(simulation: &'a Simulation) -> Self {
        let (journal, installed_versions, announcements, running_ids) = Default::default();
        let unsubmitted = simulation.scenario.list_changes().into();
        Self { simulation, leader: None, journal, installed_versions, announcements, unsubmitted, running_ids }
    }

    pub fn is_busy(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| !leader.coordinator.is_idle())
    }

    pub fn is_changing(&self) -> bool {
        self.leader.is_none() || self.is_busy() || !self.unsubmitted.is_empty() || !self.running_ids.is_empty()
    }

    fn create_leader(&self) -> Leader {
        let Simulation { scenario, fleet, .. } = self.simulation;
        let create_identity = |(index, name)| HostIdentity { index, name, public_key: Default::default() };
        let identities = Vec::from_iter(fleet.hosts.iter().cloned().enumerate().map(create_identity));
        let create_base = |aircraft| {
            fleet.create_base_configuration(&self.simulation.derive_rings(aircraft, None)[0], &identities, 0)
        };
        let settings = Settings {
            gateway_hosts: vec![fleet.gateways[0].host_indexes.clone()],
            max_aircraft_count: scenario.count_all_aircraft(),
            free_port_rows: scenario.aircraft_count as usize..usize::MAX,
            are_automatic_moves_disabled: !fleet.has_automatic_moves,
            ..Settings::default()
        };
        let (inventory, base) =
            (fleet.create_inventory(&identities), (0..scenario.aircraft_count).map(create_base).collect());
        let mut coordinator = Coordinator::new(settings, inventory, base, self.journal.clone(), 0);
        coordinator.survey_hosts();
        Leader { coordinator, balancer: Balancer::default(), exchanges: Vec::new() }
    }

    fn is_reachable(&self, host_index: usize, now_ns: i64) -> bool {
        !self.simulation.schedule.host_occurrences.iter().any(|occurrence| {
            let kind = &self.simulation.scenario.faults[occurrence.entry as usize].kind;
            matches!(kind, FaultKind::Kill { .. } | FaultKind::Pause | FaultKind::Partition { .. })
                && occurrence.host_index == Some(host_index)
                && (0..occurrence.duration_ns).contains(&(now_ns - occurrence.start_ns))
        })
    }

    pub fn advance_changes(
        &mut self,
        now_ns: i64,
        updates: &BTreeMap<u32, AircraftUpdate>,
        outputs: &mut BTreeMap<u32, FleetUpdate>,
    ) {
        let announcements = std::mem::take(&mut self.announcements);
        self.poll_leader(now_ns, updates, outputs);
        for (sender_index, configuration) in announcements {
            for &host_index in configuration.hosts.keys() {
                if self.is_reachable(sender_index, now_ns) && self.is_reachable(host_index, now_ns) {
                    self.deliver_configuration(host_index, configuration.clone(), outputs);
                }
            }
        }
    }

    fn deliver_configuration(
        &mut self,
        host_index: usize,
        configuration: Configuration,
        outputs: &mut BTreeMap<u32, FleetUpdate>,
    ) {
        let version = self.installed_versions.entry((host_index, configuration.aircraft)).or_default();
        if *version >= configuration.version {
            return;
        }
        let previous_version = std::mem::replace(version, configuration.version);
        let has_new_slot = configuration.iter_slots().any(|(process, slot)| {
            process.is_onboard() && slot.host_index == host_index && slot.slot_version > previous_version
        });
        self.announcements.extend(has_new_slot.then(|| (host_index, configuration.clone())));
        if let Some(output) = outputs.get_mut(&configuration.aircraft) {
            output.installations.push((host_index, configuration));
        }
    }

    fn poll_leader(
        &mut self,
        now_ns: i64,
        updates: &BTreeMap<u32, AircraftUpdate>,
        outputs: &mut BTreeMap<u32, FleetUpdate>,
    ) {
        let (leader, view) = (self.leader.take(), View { updates, now_ns });
        if !updates.values().take(1).all(|update| update.is_gateway_running) {
            return;
        }
        let mut leader = leader.unwrap_or_else(|| self.create_leader());
        for (host_index, aircraft_numbers) in leader.exchanges.drain(..) {
            let create_report = |aircraft| AircraftReport {
                aircraft,
                version: self.installed_versions.get(&(host_index, aircraft)).copied().unwrap_or(0),
                are_replicas_current: updates.get(&aircraft).is_none_or(|update| update.are_replicas_current),
                ..AircraftReport::default()
            };
            leader.coordinator.handle_report(
                host_index,
                aircraft_numbers.into_iter().map(create_report).collect(),
                Vec::new(),
                now_ns,
            );
        }
        let counter_names = self.follow_script(&mut leader.coordinator, now_ns);
        outputs.values_mut().next().expect("a rendezvous has a member").counter_names = counter_names;
        if now_ns < self.simulation.scenario.get_duration_ns() {
            leader.balancer.request_moves(&mut leader.coordinator, now_ns, &view);
        }
        while let actions = leader.coordinator.poll_actions(now_ns, &view)
            && !actions.is_empty()
        {
            actions.into_iter().for_each(|action| self.perform_action(&mut leader, action, now_ns, outputs));
        }
        self.leader = Some(leader);
    }

    /// Submits the due changes, and returns the counters to increment. A refused change never completes.
    fn follow_script(&mut self, coordinator: &mut Coordinator, now_ns: i64) -> Vec<&'static str> {
        let is_completed = |id: &mut String| {
            coordinator.get_progress(id).is_ok_and(|progress| progress.state == ChangeState::Completed)
        };
        let mut counter_names = vec!["changes.completed"; self.running_ids.extract_if(.., is_completed).count()];
        while let Some((id, change)) = self.unsubmitted.pop_front_if(|(_, change)| change.get_time_ns() <= now_ns) {
            let change = match change.kind {
                ChangeKind::Drain { host } => Change::Drain { host_index: host },
                ChangeKind::RotateKeys {} => Change::RotateKeys,
                ChangeKind::AddAircraft {} => Change::AddAircraft,
                ChangeKind::Deploy {} => Change::Deploy(change.create_deployment()),
                ChangeKind::RetireAircraft { aircraft } => Change::RetireAircraft { aircraft },
            };
            let progress = coordinator.submit_change(&change, Submission { id, ..Submission::default() });
            self.running_ids.extend(progress.map(|progress| progress.id));
            counter_names.push("changes.requested");
        }
        counter_names
    }

    fn perform_action(
        &mut self,
        leader: &mut Leader,
        action: Action,
        now_ns: i64,
        outputs: &mut BTreeMap<u32, FleetUpdate>,
    ) {
        match action {
            Action::Store(write) => {
                self.journal.merge_write(*write);
                leader.coordinator.handle_stored();
            }
            Action::Exchange { host, .. } if !self.is_reachable(host.index, now_ns) => {
                leader.coordinator.handle_failure(host.index, "it has a fault".to_owned(), now_ns)
            }
            Action::Exchange { host, configurations, known_versions } => {
                let delivered = configurations.iter().map(|configuration| configuration.aircraft);
                leader.exchanges.push((host.index, known_versions.into_keys().chain(delivered).collect()));
                for configuration in configurations {
                    self.deliver_configuration(host.index, configuration, outputs);
                }
            }
        }
    }
}

//! A coordinator with its journal and hosts, under virtual time.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::ApiError;
use gerrow_api::changes::{ChangeProgress, DesiredFleet, DesiredHost, HostRole};
use gerrow_configuration::{AircraftReport, AircraftState, Configuration, HostIdentity, Release, ReplicaHosts, Slot};
use gerrow_record::{Process, Role, Topology};

use crate::{Action, Change, Coordinator, FleetView, Host, Inventory, Records, Settings, Submission};

pub const GATEWAY_HOST: usize = 1000;
const AIRFRAME_HOST: usize = 1001;
const TICK_NS: i64 = 20_000_000;

fn create_identity(index: usize) -> HostIdentity {
    HostIdentity { index, name: format!("fc{index}"), public_key: Default::default() }
}

fn get_role(host_index: usize) -> HostRole {
    match host_index {
        GATEWAY_HOST => HostRole::Gateway,
        AIRFRAME_HOST => HostRole::Airframe,
        _ => HostRole::Onboard,
    }
}

/// Uses six consecutive onboard hosts.
fn create_configuration(aircraft: u32, host_count: usize) -> Configuration {
    let slots = std::array::from_fn(|index| {
        let process = Process::from_index(index).unwrap();
        let unit = match (process.get_role(), process.get_lane()) {
            (Role::Channel(index) | Role::Sensor(index), _) => index,
            (Role::Controller(index), _) | (_, Some(index)) => 3 + index,
            _ => index % 3,
        };
        let host_index =
            if process == Process::AIRFRAME { AIRFRAME_HOST } else { (aircraft as usize + unit) % host_count };
        Slot { host_index, port_row: aircraft as usize / host_count, ..Slot::default() }
    });
    Configuration {
        aircraft,
        version: 0,
        topology: Topology::THREE_LANES,
        gateway_index: 0,
        state: AircraftState::Active,
        phase_ns: 0,
        slots,
        replicas: ReplicaHosts::from_slots(&slots, Topology::THREE_LANES),
        leaving_replicas: None,
        secret_id: 0,
        gateway_replicas: None,
        hosts: slots.iter().map(|slot| (slot.host_index, create_identity(slot.host_index))).collect(),
        channel_history: BTreeMap::new(),
        key_epoch: 0,
        key_rotation: Default::default(),
        authority_generations: BTreeMap::new(),
        rollout: Default::default(),
        revocations: Default::default(),
        base_verifying_keys: None,
    }
}

pub fn create_apply(aircraft_count: u32, onboard_hosts: impl IntoIterator<Item = usize>) -> Change {
    let added_hosts =
        Vec::from_iter(onboard_hosts.into_iter().chain([GATEWAY_HOST, AIRFRAME_HOST]).map(create_identity));
    let hosts =
        added_hosts.iter().map(|host| DesiredHost { name: host.name.clone(), role: get_role(host.index) }).collect();
    let gateways = vec![vec![create_identity(GATEWAY_HOST).name]];
    let fleet = DesiredFleet { aircraft_count, hosts, gateways, ..DesiredFleet::default() }.into();
    Change::Apply { fleet, added_hosts, healthy_replicas: Vec::new() }
}

#[derive(Default)]
pub struct Hosts {
    /// By host index and aircraft.
    pub installed: BTreeMap<(usize, u32), Configuration>,
    pub down: BTreeSet<usize>,
    pub has_open_commands: bool,
    pub is_fetching_records: bool,
    /// No channel that runs it is healthy.
    pub broken_release: Option<Release>,
    /// A controller that has moved or has a release is `starting`.
    pub are_controllers_catching_up: bool,
    pub now_ns: i64,
}

impl FleetView for Hosts {
    /// The gateway hears a process whose host is up, and has the same slot.
    fn get_heartbeat_ns(&self, aircraft: u32, process: Process) -> Option<i64> {
        let slot = self.installed.get(&(GATEWAY_HOST, aircraft))?.get_slot(process);
        let installed = self.installed.get(&(slot.host_index, aircraft))?;
        let is_broken = self.broken_release.is_some() && installed.rollout.get_release(process) == self.broken_release;
        let is_running = installed.get_slot(process) == slot && !(is_broken && Process::CHANNELS.contains(&process));
        (is_running && !self.down.contains(&slot.host_index) && !self.is_starting(aircraft, process))
            .then_some(self.now_ns)
    }

    fn is_starting(&self, aircraft: u32, process: Process) -> bool {
        let has_restarted = |current: &Configuration| {
            current.get_slot(process).slot_version > 0 || current.rollout.get_release(process).is_some()
        };
        self.are_controllers_catching_up
            && Process::CONTROLLERS.contains(&process)
            && self.installed.get(&(GATEWAY_HOST, aircraft)).is_some_and(has_restarted)
    }

    fn is_fetching_records(&self, _: u32) -> bool {
        self.is_fetching_records
    }

    fn has_open_commands(&self, _: u32) -> bool {
        self.has_open_commands
    }
}

pub struct World {
    pub coordinator: Coordinator,
    pub journal: Records,
    pub hosts: Hosts,
    /// Every configuration that a host has got, by aircraft and version.
    pub delivered: BTreeMap<(u32, u64), Configuration>,
    size: (u32, usize),
    /// The secret's ID and the lanes of the key files, from the next start of the coordinator.
    pub key_set: (u64, Topology),
    /// The time that an exchange with a host takes, by host index.
    pub exchange_delays_ns: BTreeMap<usize, i64>,
    /// Each with the time at which it is performed.
    delayed_actions: Vec<(i64, Action)>,
}

fn create_coordinator(
    (aircraft_count, host_count): (u32, usize),
    (secret_id, topology): (u64, Topology),
    stored: Records,
    min_version: u64,
) -> Coordinator {
    let free_port_rows = (aircraft_count as usize).div_ceil(host_count)..2000;
    let settings = Settings {
        gateway_hosts: vec![vec![GATEWAY_HOST]],
        template: Some(Configuration { secret_id, topology, ..create_configuration(0, host_count) }),
        free_port_rows,
        max_aircraft_count: 5000,
        ..Settings::default()
    };
    let hosts = (0..host_count).chain([GATEWAY_HOST, AIRFRAME_HOST]);
    let hosts = hosts.map(|index| (index, Host::new(create_identity(index), get_role(index)))).collect();
    let base = (0..aircraft_count).map(|aircraft| create_configuration(aircraft, host_count)).collect();
    Coordinator::new(settings, Inventory { hosts, aircraft_count, ..Inventory::default() }, base, stored, min_version)
}

impl World {
    pub fn new(aircraft_count: u32, host_count: usize) -> Self {
        let (size, mut hosts) = ((aircraft_count, host_count), Hosts::default());
        let key_set = (0, Topology::THREE_LANES);
        let coordinator = create_coordinator(size, key_set, Records::default(), 0);
        for base in coordinator.get_configurations().values() {
            let indexes = base.hosts.keys().chain([&GATEWAY_HOST]);
            hosts.installed.extend(indexes.map(|&index| ((index, base.aircraft), base.clone())));
        }
        let (journal, delivered, exchange_delays_ns, delayed_actions) = Default::default();
        Self { coordinator, journal, hosts, delivered, size, key_set, exchange_delays_ns, delayed_actions }
    }

    pub fn restart_coordinator(&mut self, min_version: u64) {
        self.coordinator = create_coordinator(self.size, self.key_set, self.journal.clone(), min_version);
        self.coordinator.survey_hosts();
    }

    pub fn submit_change(&mut self, id: &str, change: Change) -> Result<ChangeProgress, ApiError> {
        let progress = self.coordinator.submit_change(&change, Submission { id: id.into(), ..Submission::default() });
        self.run_tick(usize::MAX);
        progress
    }

    /// Performs the first `max_action_count` actions of one poll. Restart the coordinator unless those are all.
    pub fn run_tick(&mut self, max_action_count: usize) {
        self.hosts.now_ns += TICK_NS;
        let now_ns = self.hosts.now_ns;
        for action in self.coordinator.poll_actions(now_ns, &self.hosts).into_iter().take(max_action_count) {
            let delay_ns = match &action {
                Action::Exchange { host, .. } => self.exchange_delays_ns.get(&host.index).copied().unwrap_or(0),
                Action::Store(_) => 0,
            };
            self.delayed_actions.push((now_ns + delay_ns, action));
        }
        for (_, action) in Vec::from_iter(self.delayed_actions.extract_if(.., |(due_ns, _)| *due_ns <= now_ns)) {
            match action {
                Action::Store(write) => {
                    self.journal.merge_write(*write);
                    self.coordinator.handle_stored();
                }
                Action::Exchange { host, .. } if self.hosts.down.contains(&host.index) => {
                    self.coordinator.handle_failure(host.index, "timed out".into(), self.hosts.now_ns)
                }
                Action::Exchange { host, configurations, mut known_versions } => {
                    for configuration in configurations {
                        known_versions.insert(configuration.aircraft, configuration.version);
                        self.install_configuration(host.index, configuration);
                    }
                    self.send_report(host.index, known_versions);
                }
            }
        }
    }

    fn install_configuration(&mut self, host_index: usize, next: Configuration) {
        // A version that a host has reported to a coordinator with a lost journal has been stored before.
        assert!(
            self.delivered.contains_key(&(next.aircraft, next.version))
                || self.journal.configurations[&next.aircraft].version >= next.version,
            "it is delivered before it is stored"
        );
        assert_eq!(*self.delivered.entry((next.aircraft, next.version)).or_insert(next.clone()), next);
        let installed = self.hosts.installed.entry((host_index, next.aircraft)).or_insert(next.clone());
        if installed.version < next.version {
            *installed = next;
        }
    }

    fn send_report(&mut self, host_index: usize, known_versions: BTreeMap<u32, u64>) {
        let (mut reports, mut newer) = (Vec::new(), Vec::new());
        for (aircraft, known_version) in known_versions {
            let installed = self.hosts.installed.get(&(host_index, aircraft));
            let version = installed.map_or(0, |installed| installed.version);
            reports.push(AircraftReport { aircraft, version, are_replicas_current: true, ..AircraftReport::default() });
            newer.extend(installed.filter(|_| version > known_version).cloned());
        }
        self.coordinator.handle_report(host_index, reports, newer, self.hosts.now_ns);
    }

    pub fn run_for(&mut self, duration_s: i64) {
        (0..duration_s * 50).for_each(|_| self.run_tick(usize::MAX));
    }

    /// Checks that all changes end, with every process healthy on ports of its own.
    pub fn finish_changes(&mut self) {
        self.run_for(30);
        assert!(self.coordinator.is_idle(), "{:#?}", self.coordinator.describe_fleet().changes);
        let mut ports = BTreeSet::new();
        for current in
            self.coordinator.get_configurations().values().filter(|current| current.state == AircraftState::Active)
        {
            assert_eq!(current.leaving_replicas, None);
            for process in current.topology.iter_onboard() {
                let slot = current.get_slot(process);
                assert!(ports.insert((slot.host_index, process, slot.port_row)));
                assert!(self.hosts.get_heartbeat_ns(current.aircraft, process).is_some(), "{process}: {current:?}");
            }
        }
    }

    pub fn list_loads(&self) -> Vec<usize> {
        let hosts = self.coordinator.describe_fleet().hosts.into_iter().filter(|host| host.role == HostRole::Onboard);
        hosts.map(|host| host.process_count).collect()
    }

    pub fn is_host_used(&self, host_index: usize) -> bool {
        let mut configurations = self.coordinator.get_configurations().values();
        configurations.any(|current| current.state == AircraftState::Active && current.hosts.contains_key(&host_index))
    }
}

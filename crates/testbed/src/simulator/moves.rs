//! One aircraft's side of the fleet's changes: what its hosts' supervisors do with a new configuration.
//!
//! A slot has one process at a time. The old one stops when its own host or the new one installs the move.

use std::collections::VecDeque;

use gerrow_configuration::{AircraftState, Configuration, ReplicaHosts, Slot};
use gerrow_device_store::Membership;
use gerrow_record::{Event, Process};
use gerrow_uplink::Health;
use rand::Rng;

use super::aircraft::Interruption;
use super::fleet::{AircraftUpdate, FleetMember};
use super::flight::Flight;

#[derive(Default)]
pub(super) struct FleetLink {
    /// `None` if the aircraft share nothing.
    pub member: Option<FleetMember>,
    pub rendezvous_ns: Option<i64>,
    pub is_changing: bool,
    /// Each with its time and host index, sorted by time.
    installations: VecDeque<(i64, usize, Configuration)>,
    /// By process index, that of its current or last process.
    slot_versions: [u64; Process::PEER_COUNT],
    gateway_version: u64,
}

impl FleetLink {
    pub fn new(member: Option<FleetMember>) -> Self {
        Self { member, ..Self::default() }
    }
}

impl Flight<'_, '_> {
    /// Runs the aircraft until `deadline_ns`, or until something happens that the fault injector must know.
    pub(super) fn run_until(&mut self, deadline_ns: i64) -> Interruption {
        loop {
            let due_ns = self.link.installations.front().map(|next| next.0).or(self.link.rendezvous_ns);
            let due_ns = due_ns.filter(|&due_ns| due_ns <= deadline_ns);
            match self.aircraft.run_until(due_ns.unwrap_or(deadline_ns)) {
                Interruption::Deadline if due_ns.is_some() => match self.link.installations.pop_front() {
                    Some((_, host_index, configuration)) => self.install_configuration(host_index, &configuration),
                    None => self.join_rendezvous(),
                },
                interruption => return interruption,
            }
        }
    }

    fn describe_aircraft(&mut self) -> AircraftUpdate {
        let (world, cores) = (&mut self.aircraft.world, self.aircraft.environment.machines.get_cores());
        let mut update = AircraftUpdate {
            cpu_times_ns: cores.map(|cores| std::mem::take(&mut cores.cpu_times_ns)).unwrap_or_default(),
            are_replicas_current: world.get_airframe().is_some_and(|airframe| airframe.are_replicas_current()),
            ..AircraftUpdate::default()
        };
        let is_paused = world.get_instance(Process::GATEWAY).pause == Some(gerrow_harness::Pause::Indefinite);
        if let Some((uplink, local_ns)) = world.get_uplink().filter(|_| !is_paused) {
            let status = uplink.get_status(local_ns);
            (update.is_gateway_running, update.lateness_samples) = (true, status.lateness_samples);
            update.is_fetching_records = status.gaps.iter().any(|gap| gap.is_progressing);
            for healthy in status.processes.iter().filter(|process| process.health == Health::Healthy) {
                update.heartbeat_ages_ns[healthy.process.get_index()] = healthy.age_ns;
            }
        }
        update
    }

    fn join_rendezvous(&mut self) {
        let own_update = self.describe_aircraft();
        let (Some(member), Some(now_ns)) = (&self.link.member, self.link.rendezvous_ns) else { return };
        let (update, environment) = (member.exchange_values(own_update), &mut self.aircraft.environment);
        if let Some(cores) = environment.machines.get_cores() {
            cores.mean_delays_ns = update.mean_delays_ns;
        }
        for (host_index, configuration) in update.installations {
            let time_ns = now_ns + environment.random.random_range(0..update.interval_ns);
            self.link.installations.push_back((time_ns, host_index, configuration));
        }
        self.link.installations.make_contiguous().sort_by_key(|installation| installation.0);
        (self.link.rendezvous_ns, self.link.is_changing) = (Some(now_ns + update.interval_ns), update.is_changing);
        update.counter_names.into_iter().for_each(|name| self.aircraft.add_count(name, 1));
    }

    fn install_configuration(&mut self, host_index: usize, configuration: &Configuration) {
        assert!(configuration.state != AircraftState::Retired, "the aircraft is retired before the end of its flight");
        let rings = self.simulation.derive_rings(self.number, Some(configuration));
        for (process, keys) in configuration.topology.iter_peers().zip(rings) {
            let (slot, slot_version) = (configuration.get_slot(process), self.link.slot_versions[process.get_index()]);
            let is_local = self.aircraft.environment.machines.get_host(process) == host_index;
            if process == Process::GATEWAY {
                let is_replica = self.simulation.fleet.gateways[0].host_indexes.contains(&host_index);
                if is_replica && self.link.gateway_version < configuration.version {
                    self.link.gateway_version = configuration.version;
                    self.aircraft.replace_keys(keys);
                }
            } else if slot.slot_version == slot_version && is_local {
                self.aircraft.replace_keys(keys);
            } else if slot.slot_version > slot_version && slot.host_index == host_index {
                self.link.slot_versions[process.get_index()] = slot.slot_version;
                self.aircraft.vacate_slot(process);
                self.aircraft.replace_keys(keys);
                self.start_on_host(process, slot);
            } else if slot.slot_version > slot_version && is_local {
                self.aircraft.vacate_slot(process);
            }
        }
        if configuration.get_slot(Process::AIRFRAME).host_index == host_index {
            let create_quorums =
                |replicas: &ReplicaHosts| self.aircraft.environment.create_quorums(replicas, host_index);
            let mut quorums =
                [&configuration.replicas].into_iter().chain(&configuration.leaving_replicas).map(create_quorums);
            let membership =
                Membership { current: quorums.next().expect("it has one or two"), leaving: quorums.next() };
            self.aircraft.world.replace_replicas(membership, &mut self.aircraft.environment);
        }
    }

    fn start_on_host(&mut self, process: Process, Slot { host_index, slot_version, .. }: Slot) {
        self.aircraft.record_event(Event::Moved { subject: process, host: host_index as u32, slot_version });
        let actions = self.injector.move_process(process, host_index, self.observe_aircraft());
        self.perform_fault_actions(actions);
        self.aircraft.fill_slot(process, host_index);
    }
}

//! The configurations that gateways have signed in flight. Each overrides the base layout for one aircraft.
//!
//! Apart from the gateways, the other fields of [`Fleet`] always describe the base layout, so the ports and hashes that follow from them never change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gerrow_changes::{FleetFile, Host, Inventory};
use gerrow_configuration::{
    AircraftState, Configuration, GatewayReplicas, HostIdentity, ReplicaHosts, VerifiedConfiguration,
};
use gerrow_protocol::config::guess_clock_offset_ns;
use gerrow_protocol::keys::KeyRing;
use gerrow_record::{Process, Topology};

use crate::layout::is_unnamed_host;
use crate::{ApiAddress, Fleet, GatewaySettings, HostKeys, ProcessId};

/// How many hosts a fleet can gain after `keygen`, removed ones included.
pub const MAX_ADDED_HOST_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LiveConfigurations {
    by_aircraft: BTreeMap<u32, Arc<VerifiedConfiguration>>,
    /// The names of the hosts that the base layout lacks, by host index.
    pub(crate) added_hosts: BTreeMap<usize, String>,
    /// By gateway index, for those that differ from the base layout.
    pub(crate) gateway_replicas: BTreeMap<usize, GatewayReplicas>,
    /// From the key file, the number of gateways that this host connects to.
    pub(crate) gateway_count: Option<usize>,
    /// How many of [`Fleet::gateways`] the base layout lacks.
    added_gateway_count: usize,
    /// That of the base layout, if [`Fleet::topology`] may differ.
    pub(crate) base_topology: Option<Topology>,
    /// What the fleet file has in place of the base layout's values.
    pub(crate) file: Option<FleetFile>,
    /// That of the key file, once the host follows configurations.
    secret_id: Option<u64>,
}

impl Fleet {
    /// Returns `None` for an aircraft at version 0.
    pub fn get_configuration(&self, aircraft: u32) -> Option<&VerifiedConfiguration> {
        self.live.by_aircraft.get(&aircraft).map(Arc::as_ref)
    }

    pub(crate) fn get_base_topology(&self) -> Topology {
        self.live.base_topology.unwrap_or(self.topology)
    }

    pub(crate) fn get_base_gateways(&self) -> &[GatewaySettings] {
        &self.gateways[..self.gateways.len() - self.live.added_gateway_count]
    }

    /// The gateway has no hosts until its replicas are installed.
    pub(crate) fn add_gateway(&mut self, settings: GatewaySettings) {
        self.gateways.push(GatewaySettings { host_indexes: Vec::new(), ..settings });
        self.live.added_gateway_count += 1;
    }

    /// Installs what `keys` say beyond the base layout.
    pub(crate) fn install_key_file(&mut self, keys: &HostKeys) {
        self.live.secret_id =
            keys.credentials.as_ref().map(|credentials| credentials.authority_key.compute_secret_id());
        for (&index, replicas) in keys.description.iter().flat_map(|description| &description.gateway_replicas) {
            self.install_replicas(index, replicas);
        }
    }

    pub(crate) fn install_configuration(&mut self, configuration: Arc<VerifiedConfiguration>) {
        configuration.hosts.values().for_each(|host| self.install_host_name(host));
        if let Some(replicas) = &configuration.gateway_replicas {
            self.install_replicas(configuration.gateway_index, replicas);
        }
        self.live.by_aircraft.insert(configuration.aircraft, configuration);
    }

    fn install_replicas(&mut self, gateway_index: usize, replicas: &GatewayReplicas) {
        while self.gateways.len() <= gateway_index {
            // Only a gateway's host uses the API's address, and its fleet file has every table.
            self.add_gateway(GatewaySettings::new(Vec::new(), ApiAddress::LoopbackPort(0)));
        }
        if self.live.gateway_replicas.get(&gateway_index).is_none_or(|own| own.version < replicas.version) {
            replicas.hosts.iter().for_each(|host| self.install_host_name(host));
            self.gateways[gateway_index].host_indexes = replicas.hosts.iter().map(|host| host.index).collect();
            self.live.gateway_replicas.insert(gateway_index, replicas.clone());
        }
    }

    fn install_host_name(&mut self, host: &HostIdentity) {
        match self.hosts.get_mut(host.index) {
            Some(name) if is_unnamed_host(name) => name.clone_from(&host.name),
            Some(_) => {}
            None => _ = self.live.added_hosts.insert(host.index, host.name.clone()),
        }
    }

    /// Returns whether the aircraft's configuration is for another secret or number of lanes than the key file. Its gateway
    /// then signs a new one.
    pub(crate) fn is_outdated(&self, aircraft: u32) -> bool {
        self.live.secret_id.is_some_and(|secret_id| match self.get_configuration(aircraft) {
            Some(current) => (current.secret_id, current.topology) != (secret_id, self.topology),
            None => self.get_base_topology() != self.topology,
        })
    }

    /// Returns whether no process of the aircraft may run.
    pub(crate) fn is_stopped(&self, aircraft: u32) -> bool {
        self.is_retired(aircraft) || self.is_outdated(aircraft)
    }

    /// Yields the known aircraft in ascending order, the retired ones included.
    pub fn iter_aircraft(&self) -> impl Iterator<Item = u32> {
        (0..self.aircraft_count)
            .chain(self.live.by_aircraft.range(self.aircraft_count..).map(|(&aircraft, _)| aircraft))
    }

    pub fn is_retired(&self, aircraft: u32) -> bool {
        self.get_configuration(aircraft).is_some_and(|configuration| configuration.state == AircraftState::Retired)
    }

    pub fn has_host(&self, host_index: usize) -> bool {
        host_index < self.hosts.len() || self.live.added_hosts.contains_key(&host_index)
    }

    pub fn get_host_name(&self, host_index: usize) -> &str {
        self.hosts.get(host_index).unwrap_or_else(|| &self.live.added_hosts[&host_index])
    }

    pub(crate) fn get_slot_version(&self, id: ProcessId) -> u64 {
        self.get_configuration(id.aircraft).map_or(0, |configuration| configuration.get_slot(id.process).slot_version)
    }

    pub(crate) fn get_phase_ns(&self, aircraft: u32) -> i64 {
        let compute_phase_ns = || -guess_clock_offset_ns(0, self.get_phase_index(aircraft), self.aircraft_count);
        self.get_configuration(aircraft).map_or_else(compute_phase_ns, |configuration| configuration.phase_ns)
    }

    /// Returns the hosts of the aircraft's onboard processes, its airframe and its devices' replicas.
    pub(crate) fn list_onboard_hosts(&self, aircraft: u32) -> BTreeSet<usize> {
        if self.is_stopped(aircraft) { BTreeSet::new() } else { self.list_configured_hosts(aircraft) }
    }

    /// As [`Self::list_onboard_hosts`], also for an aircraft that waits for a new configuration.
    pub(crate) fn list_configured_hosts(&self, aircraft: u32) -> BTreeSet<usize> {
        let processes = self.topology.iter_onboard().chain([Process::AIRFRAME]);
        match self.get_configuration(aircraft) {
            Some(_) if self.is_retired(aircraft) => BTreeSet::new(),
            Some(configuration) => configuration.list_hosts(),
            None => processes.map(|process| self.get_host(ProcessId { aircraft, process })).collect(),
        }
    }

    /// Returns the fleet before any change. `identities` are by host index.
    pub fn create_inventory(&self, identities: &[HostIdentity]) -> Inventory {
        let create_host = |host: &HostIdentity| (host.index, Host::new(host.clone(), self.get_role(host.index)));
        let hosts = identities[..self.hosts.len()].iter().map(create_host).collect();
        Inventory { hosts, aircraft_count: self.aircraft_count, ..Inventory::default() }
    }

    /// Returns version 0 of the aircraft of `ring`. `identities` are by host index.
    pub fn create_base_configuration(
        &self,
        ring: &KeyRing,
        identities: &[HostIdentity],
        secret_id: u64,
    ) -> Configuration {
        let aircraft = ring.get_aircraft();
        let slots = std::array::from_fn(|index| {
            let process = Process::from_index(index).expect("a slot has a process");
            self.compute_base_slot(ProcessId { aircraft, process })
        });
        let mut configuration = Configuration {
            aircraft,
            version: 0,
            topology: self.get_base_topology(),
            secret_id,
            gateway_index: self.get_gateway_index(aircraft),
            state: AircraftState::Active,
            phase_ns: self.get_phase_ns(aircraft),
            slots,
            replicas: ReplicaHosts::from_slots(&slots, self.get_base_topology()),
            leaving_replicas: None,
            gateway_replicas: None,
            hosts: BTreeMap::new(),
            channel_history: BTreeMap::new(),
            key_epoch: 0,
            key_rotation: Default::default(),
            authority_generations: BTreeMap::new(),
            rollout: Default::default(),
            revocations: Default::default(),
            base_verifying_keys: Some(ring.get_verifying_keys().into()),
        };
        configuration.hosts =
            configuration.list_hosts().into_iter().map(|index| (index, identities[index].clone())).collect();
        configuration
    }
}

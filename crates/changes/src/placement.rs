//! The hosts' loads and port rows, and the choice of a host for some processes.

use std::collections::{BTreeMap, HashMap, HashSet};

use gerrow_api::changes::{HostRole, HostState};
use gerrow_configuration::{AircraftState, Configuration, GatewayReplicas, HostIdentity};
use gerrow_record::{Process, ProcessSet};

use crate::{Inventory, MAX_ADDED_GATEWAY_COUNT, Settings};

/// The processes of each group are each other's spares.
pub const REDUNDANT_GROUPS: [ProcessSet; 4] =
    [ProcessSet::CHANNELS, ProcessSet::CONTROLLERS, ProcessSet::SENSORS, ProcessSet::LANES];

pub fn iter_processes(set: ProcessSet) -> impl Iterator<Item = Process> {
    (0..Process::COUNT).filter_map(Process::from_index).filter(move |&process| set.has_any(process))
}

/// Returns the aircraft's onboard processes and airframe on the host.
pub fn select_processes(configuration: &Configuration, host_index: usize) -> ProcessSet {
    configuration.iter_slots().filter(|(_, slot)| slot.host_index == host_index).map(|(process, _)| process).collect()
}

/// What this gateway's aircraft use of each host.
#[derive(Clone, Default)]
pub struct Usage {
    gateway_index: usize,
    /// Those of an aircraft that has left count at its gateway, and keep their ports here.
    process_counts: BTreeMap<usize, usize>,
    /// By host index, process and port row, the aircraft that has or last had those ports. A host may still run a process
    /// that has moved away, so only that aircraft gets them again while this coordinator runs.
    port_owners: HashMap<(usize, Process, usize), u32>,
    /// Those on which a process has failed to start, since another program may have them.
    failed_ports: HashSet<(usize, Process, usize)>,
}

impl Usage {
    pub fn new(gateway_index: usize) -> Self {
        Self { gateway_index, ..Self::default() }
    }

    pub fn count_processes(&self, host_index: usize) -> usize {
        self.process_counts.get(&host_index).copied().unwrap_or(0)
    }

    pub fn replace_configuration(&mut self, previous: Option<&Configuration>, next: &Configuration) {
        for (_, slot) in previous
            .into_iter()
            .filter(|previous| is_running(previous) && previous.gateway_index == self.gateway_index)
            .flat_map(Configuration::iter_slots)
        {
            self.process_counts.entry(slot.host_index).and_modify(|count| *count -= 1);
        }
        for (process, slot) in next.iter_slots().filter(|_| is_running(next)) {
            *self.process_counts.entry(slot.host_index).or_default() +=
                usize::from(next.gateway_index == self.gateway_index);
            self.port_owners.insert((slot.host_index, process, slot.port_row), next.aircraft);
        }
    }

    pub fn exclude_ports(&mut self, configuration: &Configuration, processes: ProcessSet) {
        let slots = configuration.iter_slots().filter(|&(process, _)| processes.has_any(process));
        self.failed_ports.extend(slots.map(|(process, slot)| (slot.host_index, process, slot.port_row)));
    }

    /// Call it once host `host_index` has installed `next`, and so has stopped the processes that it had in `previous`.
    pub fn release_ports(&mut self, host_index: usize, previous: &Configuration, next: &Configuration) {
        for (process, slot) in previous.iter_slots().filter(|(_, slot)| slot.host_index == host_index) {
            if !is_running(next) || next.get_slot(process).host_index != host_index {
                self.port_owners.remove(&(host_index, process, slot.port_row));
            }
        }
    }
}

pub fn is_running(configuration: &Configuration) -> bool {
    configuration.state != AircraftState::Retired
}

/// Lowest for the best host of some processes: the one whose loss costs their aircraft least, and then the idlest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct HostRank {
    pub shares_computers: bool,
    is_used: bool,
    process_count: usize,
}

#[derive(Clone, Copy)]
pub struct Placement<'a> {
    pub settings: &'a Settings,
    pub inventory: &'a Inventory,
    pub usage: &'a Usage,
    /// A configuration of the base layout. An added aircraft's processes share hosts in the same way.
    pub template: &'a Configuration,
}

impl<'a> Placement<'a> {
    pub fn iter_active_hosts(self, role: HostRole) -> impl Iterator<Item = &'a HostIdentity> {
        let hosts =
            self.inventory.hosts.values().filter(move |host| (host.role, host.state) == (role, HostState::Active));
        hosts.map(|host| &host.identity)
    }

    pub fn get_gateway_replicas(self) -> Option<GatewayReplicas> {
        self.inventory.gateway_replicas.get(&self.settings.gateway_index).cloned()
    }

    /// Returns the processes that can move. An aircraft's only lane can't, since no output would reach its surface.
    pub fn get_movable_processes(self) -> ProcessSet {
        let topology = self.template.topology;
        let is_movable = |process: &Process| *process != Process::SURFACES || topology.has_redundant_lanes();
        ProcessSet::from_iter(topology.iter_onboard().filter(is_movable)) & !self.settings.pinned
    }

    pub fn rank_host(self, configuration: &Configuration, unit: ProcessSet, host_index: usize) -> HostRank {
        let is_used = configuration.hosts.contains_key(&host_index);
        let present = if is_used { select_processes(configuration, host_index) } else { ProcessSet::default() };
        let shares_computers = unit.has_any(ProcessSet::COMPUTERS) && present.has_any(ProcessSet::COMPUTERS);
        HostRank { shares_computers, is_used, process_count: self.usage.count_processes(host_index) }
    }

    /// Gateways don't know each other's slots, so each has its own rows. The added gateways share the upper half.
    pub fn find_port_row(self, aircraft: u32, process: Process, host: &HostIdentity) -> Result<usize, String> {
        let Settings { gateway_index, gateway_hosts, free_port_rows, .. } = self.settings;
        let middle_row = free_port_rows.end - free_port_rows.len() / 2;
        let rows = match gateway_index.checked_sub(gateway_hosts.len()) {
            None => (free_port_rows.start + gateway_index..middle_row).step_by(gateway_hosts.len()),
            Some(added_index) => (middle_row + added_index..free_port_rows.end).step_by(MAX_ADDED_GATEWAY_COUNT),
        };
        let mut rows = rows.filter(|&row| !self.usage.failed_ports.contains(&(host.index, process, row)));
        rows.find(|&row| self.usage.port_owners.get(&(host.index, process, row)).is_none_or(|&owner| owner == aircraft))
            .ok_or_else(|| format!("host {} has no free UDP ports for {process}", host.name))
    }
}

//! Derives what each of a host's processes is given: its shared memory, core, addresses and keys.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use gerrow_airframe::LINK_BYTES;
use gerrow_law::{FieldList, LawDescription, MAX_STATE_BYTES};
use gerrow_protocol::LawRun;
use gerrow_protocol::config::Fingerprint;
use gerrow_record::{Process, Role};
use gerrow_runtime::clock::measure_wall_offset_ns;
use gerrow_runtime::host_aliases::AddressTable;
use gerrow_runtime::process::list_allowed_cores;
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::relay::RelayConfig;
use gerrow_runtime::{UpdateChannel, bind_socket};

use super::arena::{Allocation, Arena};
use super::devices::DeviceLaunch;
use super::gateway_launch::{list_replica_links, prepare_gateway};
use super::launch::{GatewayLaunch, Launch, Membership, Region};
use super::ports::{PortProbe, check_mavlink_ports};
use super::scheduling::{
    Assignment, MIN_FRAME_PRIORITY, assign_added_aircraft, assign_aircraft, count_service_cores,
    select_service_priority,
};
use super::{RuntimeOptions, SupervisorConfig, get_gateway_directory, limits};
use crate::{AddressBook, MAX_ADDED_HOST_COUNT, ProcessId};

/// At least 1.5 s of any onboard process's events with the reference law. They are drained five times a second.
const RING_BYTES: usize = 16 << 10;
/// For each aircraft that the device process serves: 4 s of one lane's and the surface's events, and 2 s with three lanes.
const DEVICE_RING_BYTES: usize = 24 << 10;
/// A controller records each discrete command twice. This is about 1 s of 670 commands a second with the longest IDs.
const COMMAND_RING_BYTES: usize = 112 << 10;
const GATEWAY_RING_BYTES: usize = 2 << 20;
/// A gateway has one fault mailbox for each aircraft.
const GATEWAY_MAILBOX_BYTES: usize = 2048;
const SPARE_AIRCRAFT_COUNT: usize = 8;
/// Holds the routes, and a key ring with 256 key epochs. It normally has about 1 KiB.
const MAX_AIRCRAFT_UPDATE_BYTES: usize = 36 << 10;
pub const MAX_UPDATE_AIRCRAFT_COUNT: usize = 128;

/// A relay serves the aircraft whose controller with its index is on the host. Those change, so it is listed under aircraft 0.
pub const RELAY_IDS: [ProcessId; 2] =
    [ProcessId { aircraft: 0, process: Process::RELAYS[0] }, ProcessId { aircraft: 0, process: Process::RELAYS[1] }];

/// The shared memory of one operating-system process, which outlives its boots.
pub struct ProcessMemory {
    pub ring: Ring,
    pub updates: UpdateChannel,
    pub allocation: Arc<Allocation>,
    /// The version that assigned an onboard process to this host.
    slot_version: u64,
    ring_region: Region,
    update_region: Region,
    /// For a channel's run mailbox, or a gateway's fault mailboxes.
    extra_region: Region,
}

pub struct Plan {
    /// Its fleet is the base layout. That of `addresses` is current.
    pub config: SupervisorConfig,
    /// A gateway or the device process is listed under its first aircraft.
    pub processes: BTreeMap<ProcessId, ProcessMemory>,
    pub arena: Arena,
    /// For each aircraft that has a pinned process on this host.
    pub assignments: BTreeMap<u32, Assignment>,
    /// Those on which to pin aircraft.
    usable_cores: Vec<usize>,
    /// The first this many of those are left to the services.
    service_core_count: usize,
    /// By first aircraft.
    pub gateways: BTreeMap<u32, GatewayLaunch>,
    address_table: Arc<Allocation>,
    /// The hosts to which a process has been given a route, and those of them that the resolver has not taken.
    contacts: BTreeSet<usize>,
    new_contacts: BTreeMap<usize, String>,
    pub devices: DeviceLaunch,
    /// `None` until the host has had a simulated device.
    pub device_process_id: Option<ProcessId>,
    /// The memory of `devices.links`.
    pub links: BTreeMap<u32, Arc<Allocation>>,
    pub addresses: AddressBook,
    pub options: RuntimeOptions,
    /// See [`super::core_shedding`].
    pub sheds_by_core: bool,
    fingerprint: Fingerprint,
    /// Measured once, so that the timers of an aircraft's processes coincide and share one interrupt.
    wall_offset_ns: i64,
}

/// Returns the room for 75 frames of an onboard process's events, which hold the signals of `law`.
fn compute_ring_bytes(law: &LawDescription) -> usize {
    let other_fields = [&law.output_fields, &law.retained_fields, &law.telemetry_fields];
    let word_count =
        3 * law.sensor_fields.count_words() + other_fields.map(|fields| fields.count_words()).iter().sum::<usize>();
    RING_BYTES.max(75 * (100 + 4 * word_count))
}

fn compute_controller_ring_bytes(law: &LawDescription) -> usize {
    compute_ring_bytes(law) + COMMAND_RING_BYTES
}

impl Plan {
    pub fn new(config: SupervisorConfig, addresses: AddressBook) -> anyhow::Result<Self> {
        let (options, mut arena) = (RuntimeOptions::read_environment(&config.fleet)?, Arena::new()?);
        config.keys.validate_owners(&config.fleet, config.host_index)?;
        let mut usable_cores = list_allowed_cores()?;
        usable_cores.truncate(options.core_count.map_or(usize::MAX, usize::from));
        // Small fleets on one machine would otherwise all share its first cores.
        let first_index = rand::random_range(0..usable_cores.len());
        usable_cores.rotate_left(first_index);
        let table_bytes = AddressTable::compute_size_bytes(config.fleet.hosts.len() + MAX_ADDED_HOST_COUNT);
        let mut plan = Self {
            fingerprint: config.fleet.compute_fingerprint(&config.law)?,
            wall_offset_ns: measure_wall_offset_ns().saturating_add(config.wall_clock_offset_ns),
            address_table: arena.allocate_region(table_bytes)?,
            contacts: (0..config.fleet.hosts.len()).collect(),
            new_contacts: BTreeMap::new(),
            devices: DeviceLaunch::new(&config, &addresses),
            device_process_id: None,
            links: BTreeMap::new(),
            processes: BTreeMap::new(),
            assignments: BTreeMap::new(),
            gateways: BTreeMap::new(),
            config,
            arena,
            usable_cores,
            addresses,
            options,
            sheds_by_core: false,
            service_core_count: 0,
        };
        for aircraft in Vec::from_iter(plan.addresses.fleet.iter_aircraft()) {
            plan.place_aircraft(aircraft).context("cannot allocate the processes' shared memory")?;
        }
        plan.place_gateways()?;
        plan.add_device_process()?;
        let mut ids: Vec<_> = plan.processes.keys().copied().filter(|id| id.process.is_onboard()).collect();
        ids.dedup_by_key(|id| id.aircraft);
        let needs_priority = options.uses_realtime && !ids.is_empty();
        let permitted_priority = if needs_priority { limits::check_permitted_priority() } else { 0 };
        if options.pins_aircraft {
            plan.assignments =
                assign_aircraft(&plan.addresses.fleet, ids.clone(), &plan.usable_cores, permitted_priority);
        }
        let is_ranked = |assignment: &Assignment| assignment.promoted_priority > assignment.priority;
        plan.sheds_by_core = options.sheds_overload && plan.assignments.values().any(is_ranked);
        if plan.sheds_by_core && options.core_count.is_none() {
            plan.service_core_count = count_service_cores(plan.processes.len(), plan.usable_cores.len());
            let cores = &plan.usable_cores[plan.service_core_count..];
            plan.assignments = assign_aircraft(&plan.addresses.fleet, ids, cores, permitted_priority);
        }
        plan.check_machine()?;
        Ok(plan)
    }

    fn check_machine(&self) -> anyhow::Result<()> {
        let (fleet, gateways) = (&self.config.fleet, &self.gateways);
        let mavlink_gateways = gateways.iter().filter(|(_, gateway)| gateway.mavlink_base_port.is_some());
        let mavlink_socket_count = mavlink_gateways.map(|(&first, _)| fleet.get_gateway_aircraft(first).len()).max();
        limits::prepare_machine(
            self.processes.len(),
            self.usable_cores.len(),
            self.sheds_by_core,
            mavlink_socket_count.unwrap_or(0) as u64,
        )?;
        // Binding here gives one message for a port in use instead of one from each process.
        let bus_processes = self.processes.keys().filter(|id| id.process.is_onboard());
        let endpoints = bus_processes.map(|&id| self.addresses.get_endpoint(id, self.config.host_index));
        let relay_indexes = (0..RELAY_IDS.len()).filter(|&index| self.processes.contains_key(&RELAY_IDS[index]));
        let relays = relay_indexes.map(|index| self.addresses.get_relay_addresses(self.config.host_index, index));
        let relay_addresses = relays.flat_map(|relay| [relay.bus.prompt, relay.bus.background, relay.ground]);
        (endpoints
            .chain(self.device_process_id.map(|_| self.devices.config.get_endpoint()))
            .flat_map(|endpoint| [endpoint.prompt, endpoint.background]))
        .chain(gateways.values().map(|gateway| gateway.link_address))
        .chain(relay_addresses)
        .try_for_each(|address| {
            for (&first_aircraft, gateway) in gateways {
                check_mavlink_ports(gateway, fleet.get_gateway_aircraft(first_aircraft), address)?;
            }
            bind_socket(address).map(drop)
        })
    }

    /// Follows a change of the aircraft's configuration. A process whose slot has changed gets new memory.
    pub fn replan_aircraft(&mut self, aircraft: u32) -> io::Result<()> {
        self.place_aircraft(aircraft)?;
        self.add_device_process()?;
        let mut onboard = self.addresses.fleet.topology.iter_onboard();
        if !onboard.any(|process| self.processes.contains_key(&ProcessId { aircraft, process })) {
            self.assignments.remove(&aircraft);
        } else if self.options.pins_aircraft && !self.assignments.contains_key(&aircraft) {
            let cores = &self.usable_cores[self.service_core_count..];
            self.assignments.insert(aircraft, assign_added_aircraft(&self.assignments, cores));
        }
        Ok(())
    }

    /// Yields the process of each gateway of the base layout, by gateway index.
    pub fn iter_gateway_ids(&self) -> impl Iterator<Item = ProcessId> {
        let fleet = &self.config.fleet;
        let create_id = |index| ProcessId { aircraft: fleet.get_base_aircraft(index).start, process: Process::GATEWAY };
        (0..fleet.count_gateways().min(fleet.get_base_gateways().len())).map(create_id)
    }

    /// Returns the index of the gateway that this host runs as process `id`. An added gateway has the ID of gateway 0, with
    /// which it shares no host.
    fn find_own_gateway(&self, id: ProcessId) -> Option<usize> {
        let fleet = &self.addresses.fleet;
        (0..fleet.count_gateways().min(fleet.gateways.len())).find(|&index| {
            fleet.get_base_aircraft(index).start == id.aircraft
                && fleet.gateways[index].host_indexes.contains(&self.config.host_index)
        })
    }

    /// Adds and removes this host's replicas, and gives them the current links to all others.
    pub fn place_gateways(&mut self) -> anyhow::Result<()> {
        let mut ports = PortProbe::default();
        for id in Vec::from_iter(self.iter_gateway_ids()) {
            let own_index = self.find_own_gateway(id);
            if own_index != self.gateways.get(&id.aircraft).map(|gateway| gateway.member.gateway_index) {
                self.processes.remove(&id);
                self.gateways.remove(&id.aircraft);
            }
            let Some(index) = own_index else { continue };
            if let Some(gateway) = self.gateways.get_mut(&id.aircraft) {
                gateway.gateways = list_replica_links(&self.config, &self.addresses);
            } else {
                let gateway = prepare_gateway(&self.config, &self.addresses, index, &mut ports)?;
                self.add_process(id)?;
                self.gateways.insert(id.aircraft, gateway);
                // It also talks to the aircraft that have had no change.
                for aircraft in self.list_recorded_aircraft(id) {
                    self.add_contacts(self.addresses.fleet.list_hosts(aircraft));
                }
            }
        }
        let gateways = self.addresses.fleet.gateways.iter().filter(|_| !self.gateways.is_empty());
        self.add_contacts(gateways.flat_map(|gateway| gateway.host_indexes.clone()).collect());
        Ok(())
    }

    fn add_contacts(&mut self, hosts: BTreeSet<usize>) {
        for contact in hosts {
            self.contacts.insert(contact);
            self.new_contacts.entry(contact).or_insert_with(|| self.addresses.fleet.get_host_name(contact).to_owned());
        }
    }

    /// Allocates and frees what the aircraft's onboard processes and devices need on this host.
    fn place_aircraft(&mut self, aircraft: u32) -> io::Result<()> {
        let (hosts, host_index) = (self.addresses.fleet.list_hosts(aircraft), self.config.host_index);
        if hosts.contains(&host_index) {
            self.add_contacts(hosts);
        }
        let fleet = &self.addresses.fleet;
        if fleet.list_onboard_hosts(aircraft).contains(&host_index) && !self.config.has_user_drivers {
            let link = self.links.remove(&aircraft).map_or_else(|| self.arena.allocate_region(LINK_BYTES), Ok)?;
            self.devices.insert_aircraft(&self.config, &self.addresses, aircraft, link.region.clone());
            self.links.insert(aircraft, link);
        } else {
            self.devices.remove_aircraft(aircraft);
            self.links.remove(&aircraft);
        }
        for id in fleet.topology.iter_onboard().map(|process| ProcessId { aircraft, process }) {
            let fleet = &self.addresses.fleet;
            let slot_version = fleet.is_on_host(id, host_index).then(|| fleet.get_slot_version(id));
            if slot_version != self.processes.get(&id).map(|memory| memory.slot_version) {
                self.processes.remove(&id);
                slot_version.map_or(Ok(()), |_| self.add_process(id))?;
            }
        }
        for (id, process) in RELAY_IDS.into_iter().zip(Process::CONTROLLERS) {
            if !self.processes.keys().any(|other| other.process == process) {
                self.processes.remove(&id);
            } else if !self.processes.contains_key(&id) {
                self.add_process(id)?;
            }
        }
        Ok(())
    }

    fn add_device_process(&mut self) -> io::Result<()> {
        if let (None, Some(&aircraft)) = (self.device_process_id, self.links.keys().next()) {
            let id = ProcessId { aircraft, process: Process::AIRFRAME };
            self.add_process(id)?;
            self.device_process_id = Some(id);
        }
        Ok(())
    }

    fn add_process(&mut self, id: ProcessId) -> io::Result<()> {
        let fleet = &self.addresses.fleet;
        let (ring_bytes, extra_bytes) = match id.process.get_role() {
            // A checkpoint holds the law's state.
            Role::Channel(_) => (compute_ring_bytes(&self.config.law) + MAX_STATE_BYTES, LawRun::MAX_BYTES),
            Role::Controller(_) => (compute_controller_ring_bytes(&self.config.law), 0),
            Role::Gateway => (GATEWAY_RING_BYTES, self.get_served_aircraft(id).len() * GATEWAY_MAILBOX_BYTES),
            Role::OffBus if id.process == Process::AIRFRAME => {
                // A ring can't grow, and a host that starts idle may get a full share.
                let share = (fleet.aircraft_count as usize * fleet.count_units()).div_ceil(fleet.onboard_host_count);
                let aircraft_count =
                    self.links.len().max(share.min(fleet.aircraft_count as usize)) + SPARE_AIRCRAFT_COUNT;
                (RING_BYTES + aircraft_count * DEVICE_RING_BYTES, 0)
            }
            _ => (compute_ring_bytes(&self.config.law), 0),
        };
        let update_bytes =
            MAX_AIRCRAFT_UPDATE_BYTES * if id.process.is_onboard() { 1 } else { MAX_UPDATE_AIRCRAFT_COUNT };
        let sizes_bytes = [Ring::compute_size_bytes(ring_bytes), update_bytes, extra_bytes];
        let allocation = self.arena.allocate_region(sizes_bytes.iter().sum())?;
        let mut end = allocation.region.start;
        let [ring_region, update_region, extra_region] = sizes_bytes.map(|byte_count| {
            end += byte_count;
            end - byte_count..end
        });
        let ring = Ring::new(allocation.get_memory(&ring_region));
        let updates = UpdateChannel::new(ring.clone(), allocation.get_memory(&update_region));
        let slot_version = if id.process.is_onboard() { fleet.get_slot_version(id) } else { 0 };
        self.processes.insert(
            id,
            ProcessMemory { ring, updates, allocation, slot_version, ring_region, update_region, extra_region },
        );
        Ok(())
    }

    /// Returns, by host index, the names of the hosts to which a route has been given since the last call.
    pub fn take_new_contacts(&mut self) -> BTreeMap<usize, String> {
        std::mem::take(&mut self.new_contacts)
    }

    /// Copies the hosts' current `addresses` to the table that the processes read.
    pub fn publish_addresses(&self, addresses: &AddressTable) {
        let table = AddressTable(self.address_table.memory.clone());
        for &host_index in &self.contacts {
            if let Some(address) = addresses.get_address(host_index) {
                table.set_address(host_index, address);
            }
        }
    }

    /// Returns the fault mailbox of a scenario's process. A gateway has one for each aircraft of the base layout.
    pub fn find_mailbox(&self, id: ProcessId) -> Option<(&Allocation, Region)> {
        let served = Some(self.get_served_aircraft(id)).filter(|served| served.contains(&id.aircraft))?;
        let memory =
            self.processes.get(&ProcessId { aircraft: served.start, ..id }).filter(|_| self.config.has_mailboxes)?;
        let (start, byte_count) = match id.process {
            Process::GATEWAY => (
                memory.extra_region.start + (id.aircraft - served.start) as usize * GATEWAY_MAILBOX_BYTES,
                GATEWAY_MAILBOX_BYTES,
            ),
            _ => (memory.ring_region.start + Ring::MAILBOX_BYTES.start, Ring::MAILBOX_BYTES.len()),
        };
        Some((&memory.allocation, start..start + byte_count))
    }

    /// Returns the aircraft that the process `id` serves in the base layout.
    pub fn get_served_aircraft(&self, id: ProcessId) -> Range<u32> {
        let is_gateway = id.process == Process::GATEWAY;
        if is_gateway { self.config.fleet.get_gateway_aircraft(id.aircraft) } else { id.aircraft..id.aircraft + 1 }
    }

    /// Returns the aircraft whose events the process `id` records.
    pub fn list_recorded_aircraft(&self, id: ProcessId) -> Vec<u32> {
        match id.process {
            Process::AIRFRAME => self.devices.links.keys().copied().collect(),
            Process::GATEWAY => {
                let (fleet, gateway) = (&self.addresses.fleet, &self.gateways[&id.aircraft]);
                // An added gateway takes the values that all aircraft share from aircraft 0.
                let base = gateway.base_aircraft.start..gateway.base_aircraft.end.max(1);
                let is_gained = |&aircraft: &u32| {
                    !base.contains(&aircraft) && fleet.get_gateway_index(aircraft) == gateway.member.gateway_index
                };
                base.clone().chain(fleet.iter_aircraft().filter(is_gained)).collect()
            }
            _ if RELAY_IDS.contains(&id) => Vec::new(),
            _ => vec![id.aircraft],
        }
    }

    /// Returns the real-time priority of the relays, the gateway's driver and the recorder's drain, if they need one.
    pub fn get_service_priority(&self) -> Option<i32> {
        select_service_priority(self.processes.len(), self.usable_cores.len()).filter(|_| self.options.uses_realtime)
    }

    pub fn guess_clock_offset_ns(&self, aircraft: u32) -> i64 {
        self.wall_offset_ns - self.addresses.fleet.get_phase_ns(aircraft)
    }

    fn create_membership(&self, id: ProcessId) -> Option<Membership> {
        let channel = self.processes.get(&id).filter(|_| Process::CHANNELS.contains(&id.process));
        Some(Membership {
            keys: self.config.keys.derive_current_ring(&self.addresses.fleet, id)?,
            is_served: true,
            routes: self.addresses.get_routes(id.aircraft, self.config.host_index),
            run_mailbox: channel.map(|memory| memory.extra_region.clone()),
            clock_offset_ns: self.guess_clock_offset_ns(id.aircraft),
            mailbox: self.find_mailbox(id).map(|(_, region)| region),
        })
    }

    /// Returns the part in `aircraft` of the process `id`.
    fn create_process_membership(&self, id: ProcessId, aircraft: u32) -> Option<Membership> {
        let (fleet, membership) = (&self.addresses.fleet, self.create_membership(ProcessId { aircraft, ..id })?);
        let is_own = |gateway: &GatewayLaunch| gateway.member.gateway_index == fleet.get_gateway_index(aircraft);
        let is_served = self.gateways.get(&id.aircraft).is_some_and(is_own) && !fleet.is_retired(aircraft);
        Some(Membership { is_served, ..membership })
    }

    /// Returns that of the aircraft's controller, if it is on this host.
    fn create_relay_membership(&self, relay_index: usize, aircraft: u32) -> Option<Membership> {
        let id = ProcessId { aircraft, process: Process::CONTROLLERS[relay_index] };
        self.processes.get(&id).and_then(|_| self.create_membership(id))
    }

    /// Gives the running process `id` its current keys and routes for at most [`MAX_UPDATE_AIRCRAFT_COUNT`] aircraft.
    pub fn post_update(&self, id: ProcessId, aircraft_numbers: &[u32]) -> io::Result<()> {
        let updates = &self.processes[&id].updates;
        if let Some(index) = RELAY_IDS.iter().position(|&relay| relay == id) {
            let create_update = |&aircraft: &u32| (aircraft, self.create_relay_membership(index, aircraft));
            return updates.post_update(&Vec::from_iter(aircraft_numbers.iter().map(create_update)));
        }
        let mut memberships =
            aircraft_numbers.iter().filter_map(|&aircraft| self.create_process_membership(id, aircraft));
        match id.process {
            Process::AIRFRAME => {
                updates.post_update(&self.devices.create_update(&self.addresses.fleet, aircraft_numbers))
            }
            Process::GATEWAY => {
                updates.post_update(&(Vec::from_iter(memberships), &self.gateways[&id.aircraft].gateways))
            }
            _ => memberships.try_for_each(|Membership { keys, routes, .. }| updates.post_update(&(keys, routes))),
        }
    }

    /// `id` must be a key of `processes`.
    pub fn create_launch(&self, id: ProcessId, start_count: u64) -> Launch {
        let (config, ProcessId { aircraft, process }) = (&self.config, id);
        let is_gateway = process == Process::GATEWAY;
        let relay_index = RELAY_IDS.iter().position(|&relay| relay == id);
        let assignment = match process {
            _ if relay_index.is_some() => None,
            Process::GATEWAY => None,
            // Overload must not starve it, or every sensor of the host would fall silent.
            Process::AIRFRAME => self.assignments.values().max_by_key(|assignment| assignment.priority),
            _ => self.assignments.get(&aircraft),
        };
        let priority = assignment.map_or(MIN_FRAME_PRIORITY, |assignment| {
            if process == Process::AIRFRAME { assignment.promoted_priority } else { assignment.priority }
        });
        let create_membership = |aircraft| self.create_process_membership(id, aircraft);
        Launch {
            supervisor_pid: std::process::id(),
            aircraft,
            process,
            fingerprint: self.fingerprint,
            tuning: config.fleet.tuning,
            seed: config.seed,
            start_count,
            data_directory: match process {
                // A relay stores nothing.
                _ if relay_index.is_some() => Default::default(),
                Process::GATEWAY => {
                    get_gateway_directory(&config.directory, self.gateways[&aircraft].member.gateway_index)
                }
                _ => config.get_data_directory(id),
            },
            ring: self.processes[&id].ring_region.clone(),
            updates: self.processes[&id].update_region.clone(),
            address_table: self.address_table.region.clone(),
            driver: relay_index.is_none().then(|| self.devices.create_driver_launch(id, &self.addresses)).flatten(),
            devices: (process == Process::AIRFRAME).then(|| self.devices.clone()),
            core: assignment.map(|assignment| assignment.core),
            priority: match is_gateway || relay_index.is_some() {
                true => self.get_service_priority(),
                false => self.options.uses_realtime.then_some(priority),
            },
            uses_plain_calls: self.options.uses_plain_calls,
            memberships: match relay_index {
                Some(index) => self
                    .addresses
                    .fleet
                    .iter_aircraft()
                    .filter_map(|aircraft| self.create_relay_membership(index, aircraft))
                    .collect(),
                None => self.list_recorded_aircraft(id).into_iter().filter_map(create_membership).collect(),
            },
            relay: relay_index.map(|index| RelayConfig {
                process,
                addresses: self.addresses.get_relay_addresses(config.host_index, index),
                ground_interfaces: config.fleet.ground_interfaces.clone(),
                uses_plain_calls: self.options.uses_plain_calls,
            }),
            gateway: self.gateways.get(&aircraft).filter(|_| is_gateway).cloned(),
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_record::{Event, Frame};
    use gerrow_runtime::recorder::Recorder;

    use super::*;

    #[test]
    fn controller_ring_holds_four_drains_at_670_commands_a_second() {
        let size_bytes = Ring::compute_size_bytes(compute_controller_ring_bytes(
            gerrow_law::create_reference_law().get_description(),
        ));
        let allocation = Arena::new().unwrap().allocate_region(size_bytes).unwrap();
        let ring = Ring::new(allocation.get_memory(&allocation.region));
        let mut recorder = Recorder::new(ring.clone(), Process::CONTROLLERS[0]);
        let (frame, id) = (Frame(90_000_000_000), Some("x".repeat(64).parse().unwrap()));
        for _ in 0..670 * 4 / 5 {
            recorder.record_event(0, 1 << 50, &Event::Sent { frame, id: id.clone() });
            recorder.record_event(0, 1 << 50, &Event::Confirmed { frame, id: id.clone() });
        }
        assert!(!ring.is_overflowing());
    }
}

//! Derives what each of a host's processes is given: its shared memory, core, addresses and keys.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;

use anyhow::Context;
use gerrow_airframe::LINK_BYTES;
use gerrow_gateway::ReplicaLink;
use gerrow_law::MAX_STATE_BYTES;
use gerrow_protocol::LawRun;
use gerrow_protocol::config::{Fingerprint, guess_clock_offset_ns};
use gerrow_record::{Process, Role};
use gerrow_runtime::clock::measure_wall_offset_ns;
use gerrow_runtime::process::list_allowed_cores;
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::{Mailbox, PAGE_BYTES, SharedMemory, bind_socket};

use super::devices::DeviceLaunch;
use super::launch::{GatewayLaunch, Launch, Membership, Region};
use super::ports::{PortProbe, check_mavlink_ports};
use super::scheduling::{Assignment, MIN_FRAME_PRIORITY, assign_aircraft};
use super::token_retirement::{get_token_path, get_usage_path};
use super::{RuntimeOptions, SupervisorConfig, limits};
use crate::{AddressBook, ProcessId, read_hexadecimal_key};

/// At least 1.5 s of any onboard process's events, which are drained five times a second.
const RING_BYTES: usize = 16 << 10;
/// For each lane that the device process serves.
const DEVICE_RING_BYTES: usize = 8 << 10;
const GATEWAY_RING_BYTES: usize = 2 << 20;
/// A gateway has one fault mailbox for each aircraft.
const GATEWAY_MAILBOX_BYTES: usize = 2048;
const ROUTE_MAILBOX_BYTES: usize = 512;

pub struct Plan {
    pub config: SupervisorConfig,
    /// The ring of each operating-system process. A gateway or the device process is listed under its first aircraft.
    pub rings: BTreeMap<ProcessId, Region>,
    pub shared_file: File,
    /// For each aircraft that has a pinned process on this host.
    pub assignments: BTreeMap<u32, Assignment>,
    /// By first aircraft.
    pub gateways: BTreeMap<u32, GatewayLaunch>,
    /// Empty outside scenarios.
    pub mailboxes: BTreeMap<ProcessId, Region>,
    /// By aircraft.
    route_mailboxes: BTreeMap<u32, Region>,
    /// For each channel.
    run_mailboxes: BTreeMap<ProcessId, Region>,
    memory: SharedMemory,
    pub devices: DeviceLaunch,
    pub addresses: AddressBook,
    options: RuntimeOptions,
    fingerprint: Fingerprint,
    /// Measured once, so that the timers of an aircraft's processes coincide and share one interrupt.
    wall_offset_ns: i64,
}

impl Plan {
    pub fn new(config: SupervisorConfig, addresses: AddressBook) -> anyhow::Result<Self> {
        let (fleet, options) = (&config.fleet, RuntimeOptions::read_environment(&config.fleet)?);
        config.keys.validate_owners(fleet, config.host_index)?;

        let mut size_bytes = 0;
        let mut allocate_region = |byte_count: usize, alignment_bytes: usize| {
            let start = usize::next_multiple_of(size_bytes, alignment_bytes);
            size_bytes = start + byte_count;
            start..size_bytes
        };
        let [mut rings, mut mailboxes] = [(); 2].map(|()| BTreeMap::new());
        let devices = DeviceLaunch::new(&config, &addresses, || allocate_region(LINK_BYTES, PAGE_BYTES));
        if let Some(id) = devices.get_process_id() {
            let ring_bytes = RING_BYTES + devices.links.len() * fleet.topology.get_lanes().len() * DEVICE_RING_BYTES;
            rings.insert(id, allocate_region(Ring::compute_size_bytes(ring_bytes), PAGE_BYTES));
        }
        let (mut gateways, mut ports) = (BTreeMap::new(), PortProbe::default());
        for id in fleet.iter_processes(config.host_index).filter(|id| id.process != Process::AIRFRAME) {
            let is_gateway = id.process == Process::GATEWAY;
            if !is_gateway || fleet.get_gateway_aircraft(id.aircraft).start == id.aircraft {
                rings.insert(id, allocate_region(Ring::compute_size_bytes(get_ring_bytes(id.process)), PAGE_BYTES));
                if is_gateway {
                    gateways.insert(id.aircraft, prepare_gateway(&config, &addresses, id.aircraft, &mut ports)?);
                }
            }
            if config.has_mailboxes {
                let region = if is_gateway {
                    allocate_region(GATEWAY_MAILBOX_BYTES, 8)
                } else {
                    rings[&id].start + Ring::MAILBOX_BYTES.start..rings[&id].start + Ring::MAILBOX_BYTES.end
                };
                mailboxes.insert(id, region);
            }
        }
        let channels = rings.keys().filter(|id| Process::CHANNELS.contains(&id.process));
        let run_mailboxes = channels.map(|&id| (id, allocate_region(LawRun::MAX_BYTES, 8))).collect();
        let mut route_mailboxes = BTreeMap::new();
        if !addresses.list_unresolved_hosts().is_empty() {
            let aircraft_numbers = fleet.list_aircraft(config.host_index).into_iter();
            route_mailboxes
                .extend(aircraft_numbers.map(|aircraft| (aircraft, allocate_region(ROUTE_MAILBOX_BYTES, 8))));
        }

        let mut usable_cores = list_allowed_cores()?;
        usable_cores.truncate(options.core_count.map_or(usize::MAX, usize::from));
        let mavlink_gateways = gateways.iter().filter(|(_, gateway)| gateway.mavlink_base_port.is_some());
        let mavlink_socket_count = mavlink_gateways.map(|(&first, _)| fleet.get_gateway_aircraft(first).len()).max();
        limits::prepare_machine(rings.len(), usable_cores.len(), mavlink_socket_count.unwrap_or(0) as u64)?;
        // Binding here gives one message for a port in use instead of one from each process.
        let bus_processes = rings.keys().filter(|id| id.process.get_role() != Role::OffBus);
        let endpoints = bus_processes.map(|&id| addresses.get_endpoint(id, config.host_index));
        (endpoints
            .chain(devices.get_process_id().map(|_| devices.config.get_endpoint()))
            .flat_map(|endpoint| [endpoint.prompt, endpoint.background]))
        .try_for_each(|address| {
            for (&first_aircraft, gateway) in &gateways {
                check_mavlink_ports(gateway, fleet.get_gateway_aircraft(first_aircraft), address)?;
            }
            bind_socket(address).map(drop)
        })?;
        let mut ids: Vec<_> = rings.keys().copied().filter(|id| id.process.is_onboard()).collect();
        ids.dedup_by_key(|id| id.aircraft);
        let needs_priority = options.uses_realtime && !ids.is_empty();
        let permitted_priority = if needs_priority { limits::check_permitted_priority() } else { 0 };
        // Small fleets on one machine would otherwise all share its first cores.
        let first_index = rand::random_range(0..usable_cores.len());
        usable_cores.rotate_left(first_index);
        let assignments = if options.pins_aircraft {
            assign_aircraft(fleet, ids, &usable_cores, permitted_priority)
        } else {
            BTreeMap::new()
        };

        let size_bytes = size_bytes.max(PAGE_BYTES);
        let shared_file = SharedMemory::create_file("gerrow", size_bytes)?;
        let memory = SharedMemory::map_file(&shared_file, 0..size_bytes).context("cannot map the recorder rings")?;
        Ok(Self {
            fingerprint: fleet.compute_fingerprint(&config.law)?,
            wall_offset_ns: measure_wall_offset_ns().saturating_add(config.wall_clock_offset_ns),
            config,
            rings,
            shared_file,
            assignments,
            gateways,
            mailboxes,
            route_mailboxes,
            run_mailboxes,
            memory,
            devices,
            addresses,
            options,
        })
    }

    /// Gives the onboard processes their new routes. A gateway and the device process get theirs at their next start.
    pub fn update_addresses(&mut self, addresses: AddressBook) {
        for (&aircraft, region) in &self.route_mailboxes {
            let routes = addresses.get_routes(aircraft, self.config.host_index);
            Mailbox::new(self.get_memory(region)).post_message(&routes).expect("the routes fit their mailbox");
        }
        self.addresses = addresses;
    }

    pub fn get_memory(&self, region: &Region) -> SharedMemory {
        self.memory.slice_words(region.start / 8..region.end / 8)
    }

    /// Returns the aircraft that the process `id` serves.
    pub fn get_served_aircraft(&self, id: ProcessId) -> Range<u32> {
        let is_gateway = id.process == Process::GATEWAY;
        if is_gateway { self.config.fleet.get_gateway_aircraft(id.aircraft) } else { id.aircraft..id.aircraft + 1 }
    }

    /// Returns the aircraft whose events the process `id` records.
    pub fn list_recorded_aircraft(&self, id: ProcessId) -> Vec<u32> {
        match id.process {
            Process::AIRFRAME => self.devices.links.keys().copied().collect(),
            _ => self.get_served_aircraft(id).collect(),
        }
    }

    pub fn guess_clock_offset_ns(&self, aircraft: u32) -> i64 {
        let fleet = &self.config.fleet;
        guess_clock_offset_ns(self.wall_offset_ns, fleet.compute_phase_index(aircraft), fleet.aircraft_count)
    }

    /// `id` must be a key of `rings`.
    pub fn create_launch(&self, id: ProcessId, start_count: u64) -> Launch {
        let (config, ProcessId { aircraft, process }) = (&self.config, id);
        let is_gateway = process == Process::GATEWAY;
        let assignment = match process {
            Process::GATEWAY => None,
            // Overload must not starve it, or every sensor of the host would fall silent.
            Process::AIRFRAME => self.assignments.values().max_by_key(|assignment| assignment.priority),
            _ => self.assignments.get(&aircraft),
        };
        let priority = assignment.map_or(MIN_FRAME_PRIORITY, |assignment| {
            if process == Process::AIRFRAME { assignment.promoted_priority } else { assignment.priority }
        });
        let create_membership = |aircraft| {
            Some(Membership {
                keys: config.keys.get_ring(ProcessId { aircraft, process })?.clone(),
                routes: self.addresses.get_routes(aircraft, config.host_index),
                route_mailbox: self.route_mailboxes.get(&aircraft).cloned(),
                run_mailbox: self.run_mailboxes.get(&ProcessId { aircraft, process }).cloned(),
                clock_offset_ns: self.guess_clock_offset_ns(aircraft),
                mailbox: self.mailboxes.get(&ProcessId { aircraft, process }).cloned(),
            })
        };
        Launch {
            supervisor_pid: std::process::id(),
            aircraft,
            process,
            fingerprint: self.fingerprint,
            tuning: config.fleet.tuning,
            seed: config.seed,
            start_count,
            data_directory: config.get_data_directory(id),
            ring: self.rings[&id].clone(),
            driver: self.devices.create_driver_launch(id, &self.addresses),
            devices: (process == Process::AIRFRAME).then(|| self.devices.clone()),
            core: assignment.map(|assignment| assignment.core),
            priority: (self.options.uses_realtime && !is_gateway).then_some(priority),
            uses_plain_calls: self.options.uses_plain_calls,
            memberships: self.get_served_aircraft(id).filter_map(create_membership).collect(),
            gateway: self.gateways.get(&aircraft).filter(|_| is_gateway).cloned(),
        }
    }
}

fn get_ring_bytes(process: Process) -> usize {
    match process.get_role() {
        // A checkpoint holds the law's state.
        Role::Channel(_) => RING_BYTES + MAX_STATE_BYTES,
        Role::Gateway => GATEWAY_RING_BYTES,
        _ => RING_BYTES,
    }
}

fn prepare_gateway(
    config: &SupervisorConfig,
    addresses: &AddressBook,
    aircraft: u32,
    ports: &mut PortProbe,
) -> anyhow::Result<GatewayLaunch> {
    let (settings, replicas) = (config.fleet.get_gateway(aircraft), addresses.list_replicas(aircraft));
    let replica_index =
        replicas.iter().position(|replica| replica.host_index == config.host_index).expect("this host has a replica");
    let links = replicas.iter().filter_map(|replica| {
        let key = config.keys.get_host_key(replica.host_index)?;
        let host = config.fleet.hosts[replica.host_index].clone();
        Some(ReplicaLink { host, address: replica.link.into(), url: format!("http://{}", replica.api), key })
    });
    Ok(GatewayLaunch {
        fleet_id: config.keys.fleet_id,
        listen_address: ports.bind_gateway(addresses, aircraft, replica_index)?,
        replicas: links.collect(),
        replica_index,
        token_file: get_token_path(config, config.fleet.get_gateway_index(aircraft)),
        token_usage_file: get_usage_path(&config.directory),
        mavlink_base_port: settings.mavlink_base_port,
        mavlink_signing_key: settings.mavlink_signing_key_file.as_deref().map(read_hexadecimal_key).transpose()?,
    })
}

//! One aircraft's relays, its ground link, and the gateway's end of that.
//!
//! One relay shares every kill, pause and Byzantine fault of its controller, as if it were a fault of their machine.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use gerrow_harness::Datagram;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::{Action, Outbox, TrafficClass};
use gerrow_protocol::wire::peek_header;
use gerrow_record::{FRAME_NS, Process};
use gerrow_relay::{Direction, GroundLink, Relay, Route};
use rand::Rng;

use super::Generator;
use super::aircraft::SimulatedAircraft;
use super::environment::WAKE_LATENCY_NS;
use crate::faults::{ByzantineMode, GroundLinkEmulator, corrupt_bytes};

const GATEWAY_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 2);
const MAX_LIAR_DELAY_NS: i64 = 3_000_000_000;

/// The port is the relay's index.
fn get_relay_address(relay_index: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::LOCALHOST, relay_index as u16)
}

fn find_relay_index(process: Process) -> Option<usize> {
    Process::CONTROLLERS.iter().position(|&controller| controller == process)
}

pub(super) enum Arrival {
    FromBus {
        relay_index: usize,
        sender: Process,
        class: TrafficClass,
    },
    /// A datagram from the bus, as its relay passes it on.
    Forwarded {
        relay_index: usize,
        sender: Process,
        class: TrafficClass,
    },
    FromGateway {
        relay_index: usize,
    },
    AtGateway {
        relay_index: usize,
    },
}

type Backlog = Vec<(Arrival, Vec<u8>)>;

pub(super) struct Relays {
    /// `None` while it is not running, like `ground`.
    relays: [Option<Relay>; 2],
    pub ground: Option<GroundLink>,
    /// The time of the latest wake-up of a process.
    pub now_ns: i64,
    faulty_index: usize,
    emulator: GroundLinkEmulator,
    /// By time, and then in the order of insertion.
    arrivals: BTreeMap<(i64, u64), (Arrival, Vec<u8>)>,
    arrival_count: u64,
    /// What has arrived at each relay and at the gateway during its pause, and when to look for the end of that.
    backlogs: [(Backlog, Option<i64>); 3],
}

impl Relays {
    pub fn new(keys: &[KeyRing], random: &mut Generator) -> Self {
        let mut relays = Self {
            relays: [None, None],
            ground: None,
            now_ns: 0,
            faulty_index: random.random_range(0..2),
            emulator: GroundLinkEmulator::new(random.random(), 0),
            arrivals: BTreeMap::new(),
            arrival_count: 0,
            backlogs: Default::default(),
        };
        Process::CONTROLLERS.iter().for_each(|controller| relays.start_process(&keys[controller.get_index()], random));
        relays
    }

    /// Starts the part of the link that belongs to the owner of `keys`, unless it is running.
    pub fn start_process(&mut self, keys: &KeyRing, random: &mut Generator) {
        if let Some(index) = find_relay_index(keys.get_process()) {
            self.relays[index].get_or_insert_with(|| Relay::new(keys, 0, vec![GATEWAY_ADDRESS], random.random()));
        } else if keys.get_process() == Process::GATEWAY {
            let (addresses, now_ns) = ([0, 1].map(get_relay_address), self.now_ns);
            self.ground
                .get_or_insert_with(|| GroundLink::new(keys.clone(), (0, 1), addresses, random.random(), now_ns));
        }
    }

    /// Stops the relay of a controller that leaves its host.
    pub fn vacate_slot(&mut self, process: Process) {
        find_relay_index(process).into_iter().for_each(|index| self.relays[index] = None);
    }

    pub fn kill_process(&mut self, process: Process) {
        self.ground.take_if(|_| process == Process::GATEWAY);
        self.relays[self.faulty_index].take_if(|_| process == Process::CONTROLLERS[self.faulty_index]);
    }

    pub fn add_arrival(&mut self, time_ns: i64, arrival: Arrival, bytes: &[u8]) {
        self.arrival_count += 1;
        self.arrivals.insert((time_ns, self.arrival_count), (arrival, bytes.to_vec()));
    }

    /// `index` is that of a backlog.
    fn get_wake_ns(&self, index: usize) -> Option<i64> {
        self.backlogs[index].1.or_else(|| match self.relays.get(index) {
            Some(relay) => relay.as_ref().map(Relay::get_deadline_ns),
            None => self.ground.as_ref().map(GroundLink::get_deadline_ns),
        })
    }

    pub fn get_deadline_ns(&self) -> i64 {
        let arrival_ns = self.arrivals.first_key_value().map_or(i64::MAX, |(key, _)| key.0);
        (0..self.backlogs.len()).filter_map(|index| self.get_wake_ns(index)).fold(arrival_ns, i64::min)
    }
}

impl SimulatedAircraft<'_> {
    /// Gives a process, and its part of the link, the keys of a new configuration.
    pub(super) fn replace_keys(&mut self, keys: KeyRing) {
        let (relays, sender_id) = (&mut self.environment.relays, self.environment.random.random());
        if let Some(relay) = find_relay_index(keys.get_process()).and_then(|index| relays.relays[index].as_mut()) {
            relay.update_configuration(&keys, &[GATEWAY_ADDRESS]);
        } else if let Some(ground) = relays.ground.as_mut().filter(|_| keys.get_process() == Process::GATEWAY) {
            ground.replace_keys(keys.clone(), [0, 1].map(get_relay_address), sender_id, self.world.get_now_ns());
        }
        self.world.replace_keys(keys);
    }

    /// Does all that is due on the ground link.
    pub(super) fn run_relays(&mut self) {
        let (now_ns, relays, mut outbox) = (self.world.get_now_ns(), &mut self.environment.relays, Outbox::default());
        while let Some(entry) = relays.arrivals.first_entry().filter(|entry| entry.key().0 <= now_ns) {
            let (backlog, wake_ns) = &mut relays.backlogs[match entry.get().0 {
                Arrival::FromBus { relay_index, .. }
                | Arrival::Forwarded { relay_index, .. }
                | Arrival::FromGateway { relay_index } => relay_index,
                Arrival::AtGateway { .. } => 2,
            }];
            backlog.push(entry.remove());
            *wake_ns = Some(now_ns);
        }
        relays.emulator.flush_if_due(now_ns, &mut outbox);
        for action in outbox.actions {
            let Action::Record(event) = action else { unreachable!("the emulator only records") };
            self.record_event(event);
        }
        for (index, process) in Process::CONTROLLERS.into_iter().chain([Process::GATEWAY]).enumerate() {
            if self.environment.relays.get_wake_ns(index).is_none_or(|wake_ns| wake_ns > now_ns) {
                continue;
            }
            let is_paused = (index == self.environment.relays.faulty_index || process == Process::GATEWAY)
                && self.is_suspended(process);
            let environment = &mut self.environment;
            let stall_end_ns = environment.machines.find_stall_end_ns(process, now_ns, &mut environment.random);
            let (backlog, wake_ns) = &mut environment.relays.backlogs[index];
            *wake_ns = stall_end_ns.or(is_paused.then_some(now_ns + FRAME_NS / 10));
            if wake_ns.is_none() {
                std::mem::take(backlog).into_iter().for_each(|(arrival, bytes)| self.handle_arrival(arrival, &bytes));
                self.send_packets(index);
            }
        }
    }

    fn draw_hop_end_ns(&mut self, processes: [Process; 2]) -> i64 {
        self.environment.draw_hop_end_ns(processes, self.world.get_now_ns())
    }

    /// Returns the copies of `datagram` that the relay passes on, each with its delay.
    fn draw_forwarded_copies(&mut self, relay_index: usize, datagram: &[u8]) -> Vec<(i64, Vec<u8>)> {
        let (environment, mut copy) = (&mut self.environment, datagram.to_vec());
        let (mode, random) = (
            environment.fault_states[Process::CONTROLLERS[relay_index].get_index()].byzantine,
            &mut environment.random,
        );
        match mode.filter(|_| relay_index == environment.relays.faulty_index) {
            None => vec![(0, copy)],
            Some(ByzantineMode::Omit) => Vec::new(),
            Some(ByzantineMode::Late) => vec![(random.random_range(0..MAX_LIAR_DELAY_NS), copy)],
            Some(ByzantineMode::Replay) => vec![(0, copy.clone()), (random.random_range(0..MAX_LIAR_DELAY_NS), copy)],
            Some(_) => {
                if random.random() {
                    corrupt_bytes(&mut copy, random);
                }
                vec![(0, copy)]
            }
        }
    }

    fn handle_arrival(&mut self, arrival: Arrival, bytes: &[u8]) {
        let (now_ns, relays, mut datagrams) = (self.world.get_now_ns(), &mut self.environment.relays, Vec::new());
        let relay_index = match arrival {
            // A lie must precede the gateway's removal of duplicates, or it would hit the other relay's copy too.
            Arrival::FromBus { relay_index, sender, class } => {
                for (delay_ns, copy) in self.draw_forwarded_copies(relay_index, bytes) {
                    let forwarded = Arrival::Forwarded { relay_index, sender, class };
                    match delay_ns {
                        0 => self.handle_arrival(forwarded, &copy),
                        _ => self.environment.relays.add_arrival(now_ns + delay_ns, forwarded, &copy),
                    }
                }
                return;
            }
            Arrival::Forwarded { relay_index, sender, class } => {
                return relays.relays[relay_index]
                    .iter_mut()
                    .for_each(|relay| relay.queue_datagram(now_ns, sender, class, bytes));
            }
            Arrival::FromGateway { relay_index } => {
                let Some(relay) = &mut relays.relays[relay_index] else { return };
                relay.handle_packet(now_ns, GATEWAY_ADDRESS, bytes, |receiver, bytes| {
                    datagrams.push((receiver, bytes.to_vec()))
                });
                relay_index
            }
            Arrival::AtGateway { relay_index } => {
                let (Some(ground), address) = (&mut relays.ground, get_relay_address(relay_index)) else { return };
                ground.handle_packet(now_ns, Route { replica: 0, address }, bytes, |bytes| {
                    datagrams.push((Process::GATEWAY, bytes.to_vec()))
                });
                relay_index
            }
        };
        for (receiver, datagram) in datagrams {
            let Some(sender) = peek_header(&datagram).map(|header| header.sender) else { continue };
            let (sender, arrival_ns, copies) = match receiver {
                Process::GATEWAY => (sender, now_ns, vec![(0, datagram)]),
                _ => (
                    Process::RELAYS[relay_index],
                    self.draw_hop_end_ns([Process::CONTROLLERS[relay_index], receiver]) - WAKE_LATENCY_NS,
                    self.draw_forwarded_copies(relay_index, &datagram),
                ),
            };
            for (delay_ns, bytes) in copies {
                let datagram = Datagram { sender, receiver, class: TrafficClass::Prompt, bytes: &bytes };
                self.world.deliver_datagram(datagram, arrival_ns + delay_ns);
            }
        }
    }

    /// `index` is that of a backlog.
    fn send_packets(&mut self, index: usize) {
        let (now_ns, relays, mut packets) = (self.world.get_now_ns(), &mut self.environment.relays, Vec::new());
        let direction = if index < relays.relays.len() { Direction::FromAircraft } else { Direction::ToAircraft };
        match (relays.relays.get_mut(index), &mut relays.ground) {
            (Some(Some(relay)), _) => relay.poll_packets(now_ns, |_, packet| packets.push((index, packet.to_vec()))),
            (None, Some(ground)) => {
                ground.poll_packets(now_ns, |route, packet| packets.push((route.address.port().into(), packet)))
            }
            _ => {}
        }
        for (relay_index, packet) in packets {
            let hop_ns = self.draw_hop_end_ns([Process::CONTROLLERS[relay_index], Process::GATEWAY]) - now_ns;
            let (conditions, mut copies) =
                (&self.environment.fault_states[Process::GATEWAY.get_index()].ground_link, Vec::new());
            let relays = &mut self.environment.relays;
            relays.emulator.transmit_packet(now_ns, conditions, direction, &packet, |copy, time_ns| {
                copies.push((time_ns, copy.to_vec()))
            });
            for (time_ns, copy) in copies {
                let arrival = match direction {
                    Direction::FromAircraft => Arrival::AtGateway { relay_index },
                    Direction::ToAircraft => Arrival::FromGateway { relay_index },
                };
                relays.add_arrival(time_ns + hop_ns, arrival, &copy);
            }
        }
    }
}

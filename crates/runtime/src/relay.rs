//! The loop of a relay's process, which serves every aircraft whose controller with its index is on the host.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::Context;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::peek_header;
use gerrow_record::Process;
use gerrow_relay::{Relay, peek_packet_header};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use crate::clock::read_monotonic_ns;
use crate::router::{Cookie, derive_alternate_cookie, derive_cookie, list_peers};
use crate::system::ReceiveBatch;
use crate::{DatagramSocket, Peers, RelayAddresses, Routes, bind_socket, watchdog};

/// Timers expire at multiples of this, so that those of many aircraft share a wake-up.
const TIMER_RESOLUTION_NS: i64 = 4 * MILLISECOND_NS;
/// The periodic heartbeats don't wake the process if a timer does within this time, nor for this long after one has arrived.
const MAX_BACKGROUND_DELAY_NS: i64 = 4 * TIMER_RESOLUTION_NS;
const MAX_WAIT_NS: i64 = 500 * MILLISECOND_NS;
/// An interface that is created again has another index, so the sockets are bound to its name again.
const INTERFACE_CHECK_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
/// The most batches of one socket in a turn, so that a flood can't starve the others.
const MAX_TURN_BATCHES: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct RelayConfig {
    /// One of [`Process::RELAYS`].
    pub process: Process,
    pub addresses: RelayAddresses,
    pub ground_interfaces: Vec<String>,
    pub uses_plain_calls: bool,
}

struct GroundSocket {
    socket: DatagramSocket,
    interface: Option<String>,
    is_usable: bool,
}

struct ServedAircraft {
    /// By link index.
    relays: Vec<Relay>,
    peers: Peers,
    /// The second of each pair is valid during a rotation of the keys.
    received_cookies: [[Option<Cookie>; 2]; Process::PEER_COUNT],
    sent_cookies: [Cookie; Process::PEER_COUNT],
    deadline_ns: i64,
}

impl ServedAircraft {
    fn update_timer(&mut self, number: u32, timers: &mut BTreeSet<(i64, u32)>) {
        let deadline_ns = self.relays.iter().map(Relay::get_deadline_ns).fold(i64::MAX, i64::min);
        if deadline_ns != self.deadline_ns {
            timers.remove(&(std::mem::replace(&mut self.deadline_ns, deadline_ns), number));
            timers.insert((deadline_ns, number));
        }
    }
}

pub struct RelayLoop {
    config: RelayConfig,
    prompt: DatagramSocket,
    background: DatagramSocket,
    /// By link index.
    links: Vec<GroundSocket>,
    aircraft: BTreeMap<u32, ServedAircraft>,
    /// Each aircraft's deadline and number.
    timers: BTreeSet<(i64, u32)>,
    batch: ReceiveBatch,
    next_interface_check_ns: i64,
    /// Whether the last turn received a periodic heartbeat. The other processes of its aircraft are about to send theirs.
    has_background_traffic: bool,
}

fn receive_datagrams(
    batch: &mut ReceiveBatch,
    socket: &DatagramSocket,
    uses_plain_calls: bool,
    mut handle: impl FnMut(i64, SocketAddrV4, &[u8]) -> Option<()>,
) {
    for _ in 0..MAX_TURN_BATCHES {
        batch.clear_datagrams();
        batch.receive_from(socket, uses_plain_calls);
        let now_ns = read_monotonic_ns();
        batch.iter_datagrams().for_each(|(source, bytes)| _ = handle(now_ns, source, bytes));
        if !batch.is_full() {
            return;
        }
    }
}

impl RelayLoop {
    pub fn bind_sockets(config: RelayConfig) -> anyhow::Result<Self> {
        let mut links = Vec::new();
        for interface in &config.ground_interfaces {
            let socket = bind_socket(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0))?;
            links.push(GroundSocket { socket, interface: Some(interface.clone()), is_usable: true });
        }
        if links.is_empty() {
            links.push(GroundSocket {
                socket: bind_socket(config.addresses.ground)?,
                interface: None,
                is_usable: true,
            });
        }
        Ok(Self {
            prompt: bind_socket(config.addresses.bus.prompt)?,
            background: bind_socket(config.addresses.bus.background)?,
            config,
            links,
            aircraft: BTreeMap::new(),
            timers: BTreeSet::new(),
            batch: ReceiveBatch::new(),
            next_interface_check_ns: 0,
            has_background_traffic: false,
        })
    }

    /// Adds the aircraft of a controller's `keys`, or updates it. Its connections last unless their key has changed.
    pub fn serve_aircraft(&mut self, keys: &KeyRing, routes: &Routes) -> anyhow::Result<()> {
        let number = keys.get_aircraft();
        let mut relays = self.take_aircraft(number).map(|previous| previous.relays).unwrap_or_default();
        relays.iter_mut().for_each(|relay| relay.update_configuration(keys, &routes.gateway_replicas));
        for link_index in relays.len()..self.links.len() {
            let seed = getrandom::u64().ok().context("the kernel provides no random numbers")?;
            relays.push(Relay::new(keys, link_index as u8, routes.gateway_replicas.clone(), seed));
        }
        let mut aircraft = ServedAircraft {
            relays,
            peers: routes.peers,
            received_cookies: list_peers()
                .map(|peer| [Some(derive_cookie(keys, peer, peer)), derive_alternate_cookie(keys, peer, peer)]),
            sent_cookies: list_peers().map(|peer| derive_cookie(keys, peer, self.config.process)),
            deadline_ns: i64::MAX,
        };
        aircraft.update_timer(number, &mut self.timers);
        self.aircraft.insert(number, aircraft);
        Ok(())
    }

    pub fn remove_aircraft(&mut self, number: u32) {
        self.take_aircraft(number);
    }

    fn take_aircraft(&mut self, number: u32) -> Option<ServedAircraft> {
        self.aircraft.remove(&number).inspect(|aircraft| _ = self.timers.remove(&(aircraft.deadline_ns, number)))
    }

    /// Waits for input or a timer, calls `apply_updates`, and handles all that is due.
    pub fn run_turn(&mut self, apply_updates: impl FnOnce(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let ready_mask = self.wait_for_input();
        watchdog::begin_work(read_monotonic_ns());
        apply_updates(self)?;
        self.has_background_traffic = self.receive_from_bus(TrafficClass::Background);
        if ready_mask >> self.links.len() & 1 == 1 {
            self.receive_from_bus(TrafficClass::Prompt);
        }
        (0..self.links.len())
            .filter(|index| ready_mask >> index & 1 == 1)
            .for_each(|index| self.receive_from_link(index));
        self.send_packets(read_monotonic_ns());
        watchdog::end_work();
        Ok(())
    }

    /// Forwards the last heartbeats of the processes that have stopped before this one.
    pub fn shut_down(mut self) {
        self.receive_from_bus(TrafficClass::Prompt);
        self.send_packets(read_monotonic_ns() + MAX_WAIT_NS);
    }

    /// Returns a bit for each readable socket: those of the links, and then the prompt one.
    fn wait_for_input(&self) -> u32 {
        let now_ns = read_monotonic_ns();
        let max_wait_ns =
            if self.has_background_traffic { MAX_BACKGROUND_DELAY_NS - TIMER_RESOLUTION_NS } else { MAX_WAIT_NS };
        let deadline_ns = self.timers.first().map_or(i64::MAX, |timer| timer.0).min(now_ns + max_wait_ns);
        let timeout_ns = if deadline_ns <= now_ns {
            0
        } else {
            (deadline_ns / TIMER_RESOLUTION_NS + 1) * TIMER_RESOLUTION_NS - now_ns
        };
        let background = (timeout_ns > MAX_BACKGROUND_DELAY_NS).then_some(&self.background);
        let sockets = self.links.iter().map(|link| &link.socket).chain([&self.prompt]).chain(background);
        let mut descriptors = Vec::from_iter(sockets.map(|socket| PollFd::new(socket, PollFlags::IN)));
        // An interrupted wait is an early turn.
        let _ = poll(&mut descriptors, Some(&Timespec { tv_sec: 0, tv_nsec: timeout_ns }));
        descriptors.iter().rfold(0, |mask, descriptor| mask << 1 | u32::from(!descriptor.revents().is_empty()))
    }

    /// Returns whether a datagram has arrived.
    fn receive_from_bus(&mut self, class: TrafficClass) -> bool {
        let mut has_received = false;
        let socket = if class == TrafficClass::Prompt { &self.prompt } else { &self.background };
        receive_datagrams(&mut self.batch, socket, self.config.uses_plain_calls, |now_ns, _, bytes| {
            has_received = true;
            let (cookie, datagram) = bytes.split_first_chunk()?;
            let header = peek_header(datagram).filter(|header| header.sender.is_onboard())?;
            let aircraft = self.aircraft.get_mut(&header.aircraft)?;
            aircraft.received_cookies[header.sender.get_index()].contains(&Some(*cookie)).then(|| {
                aircraft
                    .relays
                    .iter_mut()
                    .for_each(|relay| relay.queue_datagram(now_ns, header.sender, class, datagram));
                aircraft.update_timer(header.aircraft, &mut self.timers);
            })
        });
        has_received
    }

    fn receive_from_link(&mut self, link_index: usize) {
        let socket = &self.links[link_index].socket;
        receive_datagrams(&mut self.batch, socket, self.config.uses_plain_calls, |now_ns, source, packet| {
            let number = peek_packet_header(packet)?.path.aircraft;
            let aircraft = self.aircraft.get_mut(&number)?;
            aircraft.relays[link_index].handle_packet(now_ns, source, packet, |receiver, datagram| {
                let index = receiver.get_index();
                let _ = self
                    .prompt
                    .send_to(&[&aircraft.sent_cookies[index], datagram].concat(), aircraft.peers[index].prompt);
            });
            aircraft.update_timer(number, &mut self.timers);
            Some(())
        });
    }

    /// A failed send is a lost packet.
    fn send_packets(&mut self, now_ns: i64) {
        if now_ns >= self.next_interface_check_ns {
            self.next_interface_check_ns = now_ns + INTERFACE_CHECK_INTERVAL_NS;
            for GroundSocket { socket, interface, is_usable } in &mut self.links {
                let Some(interface) = interface else { continue };
                let result = SockRef::from(&*socket).bind_device(Some(interface.as_bytes()));
                if let (true, Err(error)) = (std::mem::replace(is_usable, result.is_ok()), result) {
                    crate::print_warning!(
                        "{}: cannot use the ground interface {interface}: {error}",
                        self.config.process
                    );
                }
            }
        }
        for (_, number) in Vec::from_iter(self.timers.range(..=(now_ns, u32::MAX)).copied()) {
            let aircraft = self.aircraft.get_mut(&number).expect("only a served aircraft has a timer");
            for (relay, link) in aircraft.relays.iter_mut().zip(&self.links) {
                relay.poll_packets(now_ns, |address, packet| {
                    _ = link.is_usable.then(|| link.socket.send_to(packet, address))
                });
            }
            aircraft.update_timer(number, &mut self.timers);
        }
    }
}

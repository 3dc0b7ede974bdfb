//! The relay: packs the datagrams from one machine to another into shared packets.
//!
//! Between machines a packet costs far more than its bytes, and aircraft with the same placement and phase send to the
//! same machine at the same time. A relay has a *proxy* endpoint for each process name, which stands for that process
//! of every aircraft if it is on another machine. The sender's address tells the aircraft. The receiving relay sends
//! the datagram on from its proxy of the sender, so a process sees one address for each peer, as without a relay.
//!
//! Packing needs no timer: the relay queues for the core behind the processes that woke before it, and then finds all
//! that they have sent. It has no keys and no state, and its failure equals a partition of its machine.

mod packet;
mod senders;

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::net::{SocketAddrV4, UdpSocket};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;
use gerrow_record::Process;
use rustix::event::{Timespec, epoll};
use serde::{Deserialize, Serialize};
use socket2::SockRef;

use self::packet::{Entry, PacketQueue, iter_entries};
use self::senders::Senders;
use crate::clock::read_monotonic_ns;
use crate::system::{ReceiveBatch, SendBatch};
use crate::{Endpoint, bind_socket};

/// A relay has consecutive ports: the trunk, and then each proxy's prompt and background socket.
pub const RELAY_PORT_COUNT: usize = 1 + 2 * Process::ONBOARD_COUNT;
/// The most batches from one socket between two sends, so that a flood can't hold up the other sockets.
const MAX_BATCH_COUNT: usize = 32;
/// How long a packet that finds the relay idle waits for more. A group's samples or votes arrive in several packets, and
/// each would otherwise wake the same processes again (journal/packet-sharing.md).
const ARRIVAL_WINDOW: Duration = Duration::from_micros(250);
/// Bounds the delay of a SIGTERM that arrives between the check of its flag and the start of the wait.
const MAX_WAIT_NS: i64 = 999_999_999;

/// How a relay reaches one onboard process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    Local(Endpoint),
    /// Through the relay with this trunk address.
    Remote(SocketAddrV4),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RelayConfig {
    /// Where packets are sent and received.
    pub trunk: SocketAddrV4,
    /// By aircraft and process index, for each aircraft that this relay serves.
    pub routes: BTreeMap<u32, [Route; Process::ONBOARD_COUNT]>,
}

impl RelayConfig {
    /// Returns the addresses that the relay binds, in the order of its sockets.
    pub fn iter_addresses(&self) -> impl Iterator<Item = SocketAddrV4> {
        let proxies = Process::iter_onboard().map(|process| get_proxy(self.trunk, process));
        [self.trunk].into_iter().chain(proxies.flat_map(|proxy| [proxy.prompt, proxy.background]))
    }

    fn get_route(&self, aircraft: u32, process: Process) -> Option<Route> {
        self.routes.get(&aircraft)?.get(process.get_index()).copied()
    }
}

/// Returns the endpoint that stands for the onboard `process` at the relay with the address `trunk`.
pub fn get_proxy(trunk: SocketAddrV4, process: Process) -> Endpoint {
    let port = trunk.port() + 1 + 2 * process.get_index() as u16;
    Endpoint { prompt: SocketAddrV4::new(*trunk.ip(), port), background: SocketAddrV4::new(*trunk.ip(), port + 1) }
}

pub struct Relay {
    config: RelayConfig,
    sockets: Vec<UdpSocket>,
    epoll: OwnedFd,
    senders: Senders,
    batch: ReceiveBatch,
    /// By the receiving relay's trunk address.
    outgoing: BTreeMap<SocketAddrV4, PacketQueue>,
    /// By the sender's process index: each datagram's destination, and its range of `incoming_bytes`.
    incoming: [Vec<(SocketAddrV4, Range<usize>)>; Process::ONBOARD_COUNT],
    incoming_bytes: Vec<u8>,
}

impl Relay {
    pub fn bind_sockets(config: RelayConfig) -> anyhow::Result<Self> {
        let sockets = config.iter_addresses().map(bind_socket).collect::<anyhow::Result<Vec<_>>>()?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (index, socket) in (0..).zip(&sockets) {
            epoll::add(&epoll, socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
        }
        let local_processes = config.routes.iter().flat_map(|(&aircraft, routes)| {
            Process::iter_onboard().zip(routes).filter_map(move |(process, route)| match route {
                Route::Local(endpoint) => Some((endpoint.prompt.port(), aircraft, process)),
                Route::Remote(_) => None,
            })
        });
        Ok(Self {
            senders: Senders::new(*config.trunk.ip(), local_processes, read_monotonic_ns()),
            config,
            sockets,
            epoll,
            batch: ReceiveBatch::new(),
            outgoing: BTreeMap::new(),
            incoming: Default::default(),
            incoming_bytes: Vec::new(),
        })
    }

    pub fn forward_until(mut self, is_stopping: &AtomicBool) {
        while !is_stopping.load(Ordering::Relaxed) {
            self.forward_datagrams(read_monotonic_ns);
        }
    }

    /// Waits for datagrams and packets, and sends on all that are there.
    fn forward_datagrams(&mut self, read_time_ns: impl Fn() -> i64) {
        let start_ns = read_time_ns();
        let timeout_ns = self.senders.get_deadline_ns().saturating_sub(start_ns).clamp(0, MAX_WAIT_NS);
        let mut buffer = [MaybeUninit::uninit(); RELAY_PORT_COUNT];
        // Only a signal makes the wait fail.
        let Ok((events, _)) = epoll::wait(&self.epoll, &mut buffer, Some(&Timespec { tv_sec: 0, tv_nsec: timeout_ns }))
        else {
            return;
        };
        if matches!(events, [event] if event.data.u64() == 0) {
            std::thread::sleep(ARRIVAL_WINDOW);
        }
        let mut is_drained = true;
        for event in events {
            let index = event.data.u64() as usize;
            is_drained &= (0..MAX_BATCH_COUNT).any(|_| {
                self.batch.clear_datagrams();
                self.batch.receive_from(&self.sockets[index], false);
                if index == 0 {
                    self.unpack_batch()
                } else {
                    self.pack_batch(index - 1, read_time_ns())
                }
                !self.batch.is_full()
            });
        }
        self.send_queues();
        if is_drained {
            // A pause since then has left a backlog, which must not count as a burst.
            self.senders.finish_drain(start_ns);
        }
        if let Some(filter) = self.senders.take_filter() {
            // If the kernel refuses the filter, the datagrams are still dropped after they are received.
            self.sockets[1..].iter().for_each(|socket| drop(SockRef::from(socket).attach_filter(&filter)));
        }
    }

    /// `lane_index` counts the proxies' sockets.
    fn pack_batch(&mut self, class_index: usize, now_ns: i64) {
        let receiver = Process::from_index(class_index / 2).expect("a proxy's index");
        for (source, datagram) in self.batch.iter_datagrams() {
            if let Some((aircraft, sender)) = self.senders.admit_datagram(now_ns, source)
                && let Some(Route::Remote(trunk)) = self.config.get_route(aircraft, receiver)
                && datagram.len() <= MAX_DATAGRAM_BYTES
            {
                let entry = Entry { aircraft, sender, receiver, is_background: class_index % 2 == 1, datagram };
                self.outgoing.entry(trunk).or_default().push_entry(&entry);
            }
        }
    }

    fn unpack_batch(&mut self) {
        for (source, packet) in self.batch.iter_datagrams() {
            for Entry { aircraft, sender, receiver, is_background, datagram } in iter_entries(packet) {
                // Otherwise any machine could send as a healthy process, and get it muted by the receiver.
                if self.config.get_route(aircraft, sender) == Some(Route::Remote(source))
                    && let Some(Route::Local(endpoint)) = self.config.get_route(aircraft, receiver)
                {
                    let start = self.incoming_bytes.len();
                    self.incoming_bytes.extend_from_slice(datagram);
                    let destination = if is_background { endpoint.background } else { endpoint.prompt };
                    self.incoming[sender.get_index()].push((destination, start..self.incoming_bytes.len()));
                }
            }
        }
    }

    fn send_queues(&mut self) {
        let mut batch = SendBatch::new(&self.sockets[0]);
        for (&trunk, queue) in &self.outgoing {
            queue.iter_packets().for_each(|packet| batch.push_datagram(trunk, packet));
        }
        batch.flush_datagrams();
        self.outgoing.values_mut().for_each(PacketQueue::clear_packets);
        for (socket, datagrams) in self.sockets[1..].iter().step_by(2).zip(&mut self.incoming) {
            let mut batch = SendBatch::new(socket);
            datagrams.drain(..).for_each(|(address, range)| batch.push_datagram(address, &self.incoming_bytes[range]));
            batch.flush_datagrams();
        }
        self.incoming_bytes.clear();
    }
}

#[cfg(test)]
mod tests;

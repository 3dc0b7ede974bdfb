//! The gateway's end of all paths to one aircraft.

mod congestion;
mod connection;
mod meter;
mod path;
mod routes;

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use gerrow_protocol::keys::{KeyRing, Tag};
use gerrow_protocol::message::get_heartbeat_interval_frames;
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{FRAME_NS, Process};
use smallvec::SmallVec;

pub use self::meter::LinkStatus;
use self::path::{OutgoingDatagram, Path};
pub use self::routes::Route;
use self::routes::RouteTable;
use crate::messages::{MISSED_SENDER, split_datagrams};
use crate::packet::{PathId, peek_packet_header};

/// How many of the latest messages are recognized when they arrive on another path.
const RECENT_MESSAGE_COUNT: usize = 32;

pub struct GroundLink {
    keys: KeyRing,
    own_replica: usize,
    replica_count: usize,
    sender_id: u64,
    /// The paths of link N have the indexes 2N and 2N + 1. Those of the first are inline, so one prefetch covers them.
    paths: SmallVec<[Path; 2]>,
    outgoing: Vec<(Process, TrafficClass, Vec<u8>)>,
    recent_messages: VecDeque<Tag>,
    missed_heartbeat: Option<Vec<u8>>,
}

impl GroundLink {
    /// `relay_addresses` are used until a relay has been heard, and `sender_id` is random.
    pub fn new(
        keys: KeyRing,
        (own_replica, replica_count): (usize, usize),
        relay_addresses: [SocketAddrV4; 2],
        sender_id: u64,
        now_ns: i64,
    ) -> Self {
        let (paths, outgoing, recent_messages, missed_heartbeat) = Default::default();
        let mut link =
            Self { keys, own_replica, replica_count, sender_id, paths, outgoing, recent_messages, missed_heartbeat };
        for address in relay_addresses {
            link.add_path(now_ns, Some(address));
        }
        link
    }

    fn add_path(&mut self, now_ns: i64, address: Option<SocketAddrV4>) {
        let index = self.paths.len() as u8;
        let id = PathId { aircraft: self.keys.get_aircraft(), link_index: index / 2, relay_index: index % 2 };
        let routes = RouteTable::new(self.own_replica, self.replica_count, address);
        self.paths.push(Path::new(&self.keys, id, self.sender_id, routes, now_ns));
    }

    /// Starts new connections, for a new leadership. It keeps the addresses that this replica has heard as a follower.
    pub fn restart_connections(&mut self, sender_id: u64, now_ns: i64) {
        self.sender_id = sender_id;
        self.outgoing.clear();
        for path in &mut self.paths {
            *path = Path::new(&self.keys, path.id, sender_id, path.routes.create_successor(), now_ns);
        }
    }

    /// Takes the keys and addresses of a new configuration. A relay that has moved gets new connections.
    pub fn replace_keys(&mut self, keys: KeyRing, relay_addresses: [SocketAddrV4; 2], sender_id: u64, now_ns: i64) {
        (self.keys, self.sender_id) = (keys, sender_id);
        for path in &mut self.paths {
            if path.replace_keys(&self.keys) {
                continue;
            }
            let address = (path.id.link_index == 0).then_some(relay_addresses[usize::from(path.id.relay_index)]);
            let routes = RouteTable::new(self.own_replica, self.replica_count, address);
            *path = Path::new(&self.keys, path.id, sender_id, routes, now_ns);
        }
    }

    /// A prompt datagram goes on every path, and one of the background class on a single one.
    pub fn queue_datagram(&mut self, receiver: Process, class: TrafficClass, bytes: Vec<u8>) {
        self.outgoing.push((receiver, class, bytes));
    }

    /// Calls `deliver` with each datagram of a packet that has arrived on `route`. The caller authenticates them.
    pub fn handle_packet(&mut self, now_ns: i64, route: Route, packet: &[u8], mut deliver: impl FnMut(&[u8])) {
        let Some(header) = peek_packet_header(packet).filter(|header| header.path.aircraft == self.keys.get_aircraft())
        else {
            return;
        };
        let index = usize::from(2 * header.path.link_index + header.path.relay_index);
        while self.paths.len() <= index | 1 {
            self.add_path(now_ns, None);
        }
        let Some(contents) = self.paths[index].handle_packet(now_ns, route, &header, packet) else { return };
        let mut datagram = Vec::with_capacity(if contents.heartbeats.is_empty() { 0 } else { 512 });
        for heartbeat in contents.heartbeats.iter_heartbeats() {
            if heartbeat.restore_datagram(&self.keys, &mut datagram) {
                let (sender_index, sent_ns) = (heartbeat.sender.get_index(), heartbeat.get_sent_ns());
                self.paths[index].heartbeat_times_ns[sender_index] = Some(sent_ns);
                self.paths[index ^ 1].heartbeat_times_ns[sender_index].get_or_insert(sent_ns);
                deliver(&datagram);
            }
        }
        if !contents.heartbeats.is_empty() {
            self.paths[index].sends_all_heartbeats = self.is_other_relay_behind(index);
        }
        for (sender, datagram) in split_datagrams(&contents.messages) {
            if sender == MISSED_SENDER {
                self.missed_heartbeat = Some(datagram.to_vec());
                continue;
            }
            // Keyed, so that a relay can't suppress the other's copy with a colliding one.
            let hash = self.keys.compute_mac(Process::GATEWAY, datagram);
            if !self.recent_messages.contains(&hash) {
                self.recent_messages.truncate(RECENT_MESSAGE_COUNT - 1);
                self.recent_messages.push_front(hash);
                deliver(datagram);
            }
        }
    }

    /// Returns a lane's heartbeat that an outage held back, if the last packet had one. The caller authenticates it.
    pub fn take_missed_heartbeat(&mut self) -> Option<Vec<u8>> {
        self.missed_heartbeat.take()
    }

    /// Returns whether the link's other relay has omitted or delayed two of its turns for some process. The times are
    /// authenticated by their processes, so no relay can hide that.
    fn is_other_relay_behind(&self, index: usize) -> bool {
        self.keys.get_topology().iter_onboard().any(|process| {
            let [own_ns, other_ns] =
                [index, index ^ 1].map(|index| self.paths[index].heartbeat_times_ns[process.get_index()]);
            let max_lag_ns = get_heartbeat_interval_frames(process) as i64 * FRAME_NS * 9 / 2;
            own_ns.zip(other_ns).is_some_and(|(own_ns, other_ns)| own_ns.saturating_sub(other_ns) > max_lag_ns)
        })
    }

    /// Returns when [`Self::poll_packets`] next has a packet, which may have passed.
    pub fn get_deadline_ns(&self) -> i64 {
        let outgoing_ns = if self.outgoing.is_empty() { i64::MAX } else { i64::MIN };
        self.paths.iter().map(Path::get_deadline_ns).fold(outgoing_ns, i64::min)
    }

    /// Calls `send` with each packet that is due.
    pub fn poll_packets(&mut self, now_ns: i64, mut send: impl FnMut(Route, Vec<u8>)) {
        let outgoing = Vec::from_iter(
            self.outgoing.drain(..).map(|(receiver, class, bytes)| OutgoingDatagram::new(receiver, class, bytes)),
        );
        let heard_paths = self.paths.iter().filter(|path| path.is_heard(now_ns));
        let background_id = heard_paths.min_by_key(|path| path.last_sent_ns).map(|path| path.id);
        for path in &mut self.paths {
            let has_background = background_id.is_none_or(|id| id == path.id);
            let datagrams = outgoing.iter().filter(|datagram| datagram.class == TrafficClass::Prompt || has_background);
            path.poll_packets(now_ns, datagrams, &mut send);
        }
    }

    /// Returns the status of both paths of the first link, and of each other link on which a relay has been heard.
    pub fn list_statuses(&self, now_ns: i64) -> Vec<LinkStatus> {
        let links =
            self.paths.chunks(2).filter(|paths| paths[0].id.link_index == 0 || paths.iter().any(Path::was_heard));
        let get_status = |path: &Path| LinkStatus {
            is_other_path_heard: self.paths.iter().any(|other| other.was_heard_without(path, now_ns)),
            ..path.get_status(now_ns)
        };
        links.flatten().map(get_status).collect()
    }

    /// Returns the addresses of the relays that answer through a follower.
    pub fn iter_forwarded_addresses(&self, now_ns: i64) -> impl Iterator<Item = SocketAddrV4> {
        let forwarded = self.paths.iter().filter(move |path| path.routes.is_forwarded() && path.is_heard(now_ns));
        forwarded.filter_map(|path| Some(path.routes.current?.address))
    }
}

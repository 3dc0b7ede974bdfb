//! Where each datagram goes, and which peer a received one is charged to.
//!
//! A source address proves nothing, and a socket filter can't verify a MAC. So a datagram between onboard processes
//! starts with a *cookie* that only its sender and its receiver can derive (journal/decisions/muting.md). A relay has the cookies
//! of its controller. It marks the gateway's datagrams with a further one, so that they are no traffic of that controller.

use std::net::SocketAddrV4;

use arrayvec::ArrayVec;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{Process, Topology};
use serde::{Deserialize, Serialize};
use socket2::SockFilter;

use crate::RateLimiter;

pub(crate) const COOKIE_BYTES: usize = 4;
/// The first byte of a cookie's MAC input. No wire version and no `Purpose` has this value.
const COOKIE_DOMAIN: u8 = u8::MAX;

pub(crate) type Cookie = [u8; COOKIE_BYTES];

/// Returns the cookie of `sender` under the key that is shared with `peer`.
pub(crate) fn derive_cookie(keys: &KeyRing, peer: Process, sender: Process) -> Cookie {
    *keys.compute_mac(peer, &[COOKIE_DOMAIN, sender.get_index() as u8]).0.first_chunk().expect("a tag is longer")
}

/// As [`derive_cookie`], under the second key of a rotation.
pub(crate) fn derive_alternate_cookie(keys: &KeyRing, peer: Process, sender: Process) -> Option<Cookie> {
    keys.compute_alternate_mac(peer, &[COOKIE_DOMAIN, sender.get_index() as u8])?.0.first_chunk().copied()
}

pub(crate) fn list_peers() -> [Process; Process::PEER_COUNT] {
    std::array::from_fn(|index| Process::from_index(index).expect("a peer's index"))
}

/// Where a process receives each traffic class. It sends from `prompt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub prompt: SocketAddrV4,
    pub background: SocketAddrV4,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayAddresses {
    pub bus: Endpoint,
    /// Of its only link, unless the fleet file names ground interfaces.
    pub ground: SocketAddrV4,
}

/// The endpoints of an aircraft's onboard processes and its gateway, by process index.
pub type Peers = [Endpoint; Process::PEER_COUNT];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    pub peers: Peers,
    pub relays: [RelayAddresses; 2],
    pub gateway_replicas: Vec<SocketAddrV4>,
}

pub struct Router {
    routes: Routes,
    sent_cookies: [Cookie; Process::PEER_COUNT],
    received_cookies: [Cookie; Process::PEER_COUNT],
    /// Those of the gateway's datagrams, by relay.
    relay_cookies: [Cookie; 2],
    /// During a rotation of the keys, a second cookie of each peer and relay.
    alternate_cookies: Vec<(Process, Cookie)>,
    process: Process,
    topology: Topology,
}

impl Router {
    pub fn new(keys: KeyRing, routes: Routes) -> Self {
        let process = keys.get_process();
        let relays = || Process::CONTROLLERS.into_iter().zip(Process::RELAYS);
        let senders = list_peers().map(|peer| (peer, peer)).into_iter().chain(relays());
        Self {
            routes,
            sent_cookies: list_peers().map(|peer| derive_cookie(&keys, peer, process)),
            received_cookies: list_peers().map(|peer| derive_cookie(&keys, peer, peer)),
            relay_cookies: [0, 1]
                .map(|index| derive_cookie(&keys, Process::CONTROLLERS[index], Process::RELAYS[index])),
            alternate_cookies: senders
                .filter_map(|(peer, sender)| Some((sender, derive_alternate_cookie(&keys, peer, sender)?)))
                .collect(),
            process,
            topology: keys.get_topology(),
        }
    }

    /// Yields each cookie that a peer or a relay may send, with its sender.
    fn iter_received_cookies(&self) -> impl Iterator<Item = (Process, Cookie)> {
        let peers = (0..).map_while(Process::from_index).zip(self.received_cookies);
        peers.chain(Process::RELAYS.into_iter().zip(self.relay_cookies)).chain(self.alternate_cookies.iter().copied())
    }

    pub(crate) fn get_process(&self) -> Process {
        self.process
    }

    pub(crate) fn get_topology(&self) -> Topology {
        self.topology
    }

    pub(crate) fn get_own_endpoint(&self) -> Endpoint {
        self.routes.peers[self.get_process().get_index()]
    }

    /// Returns each address that gets a datagram for `receiver`, with the cookie that precedes it.
    pub(crate) fn list_destinations(
        &self,
        receiver: Process,
        class: TrafficClass,
    ) -> ArrayVec<(SocketAddrV4, &Cookie), 2> {
        let get_destination = |(endpoint, peer): (&Endpoint, Process)| {
            let address = if class == TrafficClass::Prompt { endpoint.prompt } else { endpoint.background };
            (address, &self.sent_cookies[peer.get_index()])
        };
        match receiver {
            Process::GATEWAY => self
                .routes
                .relays
                .iter()
                .map(|relay| &relay.bus)
                .zip(Process::CONTROLLERS)
                .map(get_destination)
                .collect(),
            _ => self.routes.peers.get(receiver.get_index()).into_iter().zip([receiver]).map(get_destination).collect(),
        }
    }

    /// Returns the peer or the relay that provably sent `datagram`, if any, and the bytes for the node.
    pub(crate) fn identify_sender<'a>(&self, datagram: &'a [u8]) -> (Option<Process>, &'a [u8]) {
        let Some((cookie, payload)) = datagram.split_first_chunk() else { return (None, datagram) };
        let sender = self.iter_received_cookies().find(|(_, expected)| expected == cookie).map(|(sender, _)| sender);
        (sender, if sender.is_some() { payload } else { datagram })
    }

    /// Returns the classic BPF program that drops the senders which `limiter` has muted.
    pub(crate) fn build_filter(&self, limiter: &RateLimiter) -> Vec<SockFilter> {
        use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_NET_OFF};
        // Offsets count from the UDP header, unless they are added to `SKF_NET_OFF`.
        let (port_offset, ip_offset, cookie_offset) = (0, SKF_NET_OFF + 12, 8);
        let load_value =
            |width: u32, offset: i32| SockFilter::new((BPF_LD | width | BPF_ABS) as u16, 0, 0, offset as u32);
        let skip_unless = |value: u32, count: u8| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, count, value);
        let drop_if = |is_dropped: bool| SockFilter::new(BPF_RET as u16, 0, 0, if is_dropped { 0 } else { u32::MAX });
        let own_address = self.get_own_endpoint().prompt;
        let address_rules = [
            load_value(BPF_H, port_offset),
            skip_unless(own_address.port().into(), 3),
            load_value(BPF_W, ip_offset),
            skip_unless(own_address.ip().to_bits(), 1),
            drop_if(false),
        ];
        let cookie_rules = self.iter_received_cookies().flat_map(|(sender, cookie)| {
            [skip_unless(u32::from_be_bytes(cookie), 1), drop_if(limiter.is_muted(Some(sender)))]
        });
        address_rules
            .into_iter()
            .chain([load_value(BPF_W, cookie_offset)])
            .chain(cookie_rules)
            .chain([drop_if(limiter.is_muted(None))])
            .collect()
    }
}

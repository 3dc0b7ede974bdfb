//! Where each datagram goes, and which peer a received one is charged to.
//!
//! A source address proves nothing, and a socket filter can't verify a MAC. So a datagram between onboard processes
//! starts with a *cookie* that only its sender and its receiver can derive (journal/muting.md). The gateway's few
//! datagrams have none, and their MAC is verified here.

use std::net::SocketAddrV4;

use gerrow_protocol::keys::{KeyRing, Tag};
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::peek_header;
use gerrow_record::Process;
use serde::{Deserialize, Serialize};
use socket2::SockFilter;

use crate::{Mailbox, RateLimiter};

pub(crate) const COOKIE_BYTES: usize = 4;
/// The first byte of a cookie's MAC input. No wire version and no `Purpose` has this value.
const COOKIE_DOMAIN: u8 = u8::MAX;

type Cookie = [u8; COOKIE_BYTES];

/// Where a process receives each traffic class. It sends from `prompt`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub prompt: SocketAddrV4,
    pub background: SocketAddrV4,
}

/// The endpoints of an aircraft's onboard processes and its gateway, by process index.
pub type Peers = [Endpoint; Process::PEER_COUNT];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routes {
    pub peers: Peers,
    pub gateway_replicas: Vec<SocketAddrV4>,
}

pub struct Router {
    routes: Routes,
    /// Delivers new routes when a host's name resolves.
    route_updates: Option<Mailbox>,
    /// The replica that sent the last authentic datagram. Only a leader sends.
    gateway_leader: Option<SocketAddrV4>,
    sent_cookies: [Cookie; Process::PEER_COUNT],
    received_cookies: [Cookie; Process::PEER_COUNT],
    /// Boxed, since a frame doesn't need it.
    keys: Box<KeyRing>,
}

impl Router {
    pub fn new(keys: KeyRing, routes: Routes, route_updates: Option<Mailbox>) -> Self {
        let own_index = keys.get_process().get_index();
        let derive_cookie = |peer_index, sender_index: usize| {
            let peer = Process::from_index(peer_index).expect("a peer's index");
            *keys.compute_mac(peer, &[COOKIE_DOMAIN, sender_index as u8]).0.first_chunk().expect("a tag is longer")
        };
        Self {
            routes,
            route_updates,
            gateway_leader: None,
            sent_cookies: std::array::from_fn(|index| derive_cookie(index, own_index)),
            received_cookies: std::array::from_fn(|index| derive_cookie(index, index)),
            keys: Box::new(keys),
        }
    }

    pub(crate) fn get_process(&self) -> Process {
        self.keys.get_process()
    }

    pub(crate) fn get_own_endpoint(&self) -> Endpoint {
        self.routes.peers[self.get_process().get_index()]
    }

    pub(crate) fn refresh_routes(&mut self) {
        if let Some(routes) = self.route_updates.as_mut().and_then(Mailbox::take_message) {
            self.routes = routes;
        }
    }

    /// Returns the addresses that get a datagram for `receiver`, and the bytes that precede it.
    pub(crate) fn get_destination(&self, receiver: Process, class: TrafficClass) -> (&[SocketAddrV4], &[u8]) {
        let address = match (receiver, self.routes.peers.get(receiver.get_index()), class) {
            (Process::GATEWAY, ..) => {
                return (self.gateway_leader.as_ref().map_or(&self.routes.gateway_replicas, std::slice::from_ref), &[]);
            }
            (_, None, _) => return (&[], &[]),
            (_, Some(peer), TrafficClass::Prompt) => &peer.prompt,
            (_, Some(peer), TrafficClass::Background) => &peer.background,
        };
        (std::slice::from_ref(address), &self.sent_cookies[receiver.get_index()])
    }

    /// Returns the peer that provably sent `datagram`, if any, and the bytes for the node.
    pub(crate) fn identify_sender<'a>(
        &mut self,
        source: SocketAddrV4,
        datagram: &'a [u8],
    ) -> (Option<Process>, &'a [u8]) {
        if let Some((cookie, payload)) = datagram.split_first_chunk()
            && let Some(index) = self.received_cookies.iter().position(|expected| expected == cookie)
        {
            return (Process::from_index(index), payload);
        }
        let is_from_gateway = self.routes.gateway_replicas.contains(&source)
            && peek_header(datagram).is_some_and(|header| header.sender == Process::GATEWAY)
            && (datagram.split_last_chunk())
                .is_some_and(|(body, tag)| self.keys.compute_mac(Process::GATEWAY, body).matches(&Tag(*tag)));
        if is_from_gateway {
            self.gateway_leader = Some(source);
        }
        (is_from_gateway.then_some(Process::GATEWAY), datagram)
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
        let replicas =
            self.routes.gateway_replicas.iter().map(|&address| (address, limiter.is_muted(Some(Process::GATEWAY))));
        let address_rules =
            replicas.chain([(self.get_own_endpoint().prompt, false)]).flat_map(|(address, is_dropped)| {
                let (port, ip) = (address.port().into(), address.ip().to_bits());
                [
                    load_value(BPF_H, port_offset),
                    skip_unless(port, 3),
                    load_value(BPF_W, ip_offset),
                    skip_unless(ip, 1),
                    drop_if(is_dropped),
                ]
            });
        let cookie_rules = self.received_cookies.iter().enumerate().flat_map(|(index, &cookie)| {
            [skip_unless(u32::from_be_bytes(cookie), 1), drop_if(limiter.is_muted(Process::from_index(index)))]
        });
        address_rules
            .chain([load_value(BPF_W, cookie_offset)])
            .chain(cookie_rules)
            .chain([drop_if(limiter.is_muted(None))])
            .collect()
    }
}

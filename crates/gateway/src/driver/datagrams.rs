//! The datagrams between the leader and the aircraft, which pass through a follower where [`super::routes`] says so.

use std::net::SocketAddr;

use gerrow_protocol::message::Message;
use gerrow_protocol::node::Action;
use gerrow_protocol::wire::{MAX_DATAGRAM_BYTES, peek_header};
use gerrow_runtime::clock::read_monotonic_ns;

use super::events::PAUSE_NS;
use super::routes::Probe;
use super::{Driver, Effects, MAX_PASS_DATAGRAMS, UplinkNode};
use crate::inbox::Relay;

/// A follower forwards at most this many datagrams after each one that it sends, since it can't authenticate them. A
/// machine gets 5 probes a second, and 400 aircraft send 10,000 heartbeats.
const FORWARDING_CREDIT: usize = 4096;
/// Exceeds what the socket's buffer holds, and ends the loop under a flood.
const MAX_DISCARDED_DATAGRAMS: usize = 65_536;

/// The leader for which this replica last sent a datagram.
#[derive(Default)]
pub struct Forwarding {
    leader: usize,
    credit: usize,
}

impl Effects<'_> {
    pub(super) fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) {
        self.send_through_replica(self.routes.get_replica(address.ip()), address, datagram);
    }

    /// A failed send is a lost datagram, which the protocol repeats. An aircraft reports to the replica that last sent
    /// to it, so a leader that may have been replaced stays silent.
    fn send_through_replica(&self, replica: usize, address: SocketAddr, datagram: &[u8]) {
        if !self.group.has_lease() {
            return;
        }
        if replica == self.group.membership.own_index {
            let _ = self.socket.send_to(datagram, address);
        } else {
            self.group.send_relay(replica, Relay::ToAircraft { address, datagram: datagram.to_vec() });
        }
    }
}

impl<N: UplinkNode> Driver<'_, N> {
    /// Handles the waiting datagrams, and returns how many there were.
    pub(super) fn receive_datagrams(&mut self) -> usize {
        self.discard_backlog_after_pause();
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        let mut datagram_count = 0;
        while datagram_count < MAX_PASS_DATAGRAMS
            && let Ok(byte_count) = self.effects.socket.recv(&mut buffer)
        {
            datagram_count += 1;
            let datagram = &buffer[..byte_count];
            if self.term.is_some() {
                self.handle_datagram(datagram, self.effects.group.membership.own_index);
            } else if self.forwarding.credit > 0 {
                self.forwarding.credit -= 1;
                self.effects.group.send_relay(self.forwarding.leader, Relay::ToLeader { datagram: datagram.to_vec() });
            }
        }
        self.gateway.get_metrics().received_datagrams.inc_by(datagram_count as u64);
        datagram_count
    }

    /// A heartbeat's age starts when it is read, so one that has waited in the socket would look new.
    pub(super) fn discard_backlog_after_pause(&mut self) {
        let now_ns = read_monotonic_ns();
        if now_ns - std::mem::replace(&mut self.last_receive_ns, now_ns) > PAUSE_NS {
            let _ = (0..MAX_DISCARDED_DATAGRAMS).try_for_each(|_| self.effects.socket.recv(&mut [0]).map(drop));
            self.statuses.start_handover(now_ns);
        }
    }

    pub(super) fn handle_relay(&mut self, sender: usize, relay: Relay) {
        match relay {
            Relay::ToAircraft { address, datagram } if self.term.is_none() => {
                self.forwarding = Forwarding { leader: sender, credit: FORWARDING_CREDIT };
                let _ = self.effects.socket.send_to(&datagram, address);
            }
            Relay::ToLeader { datagram } if self.term.is_some() => self.handle_datagram(&datagram, sender),
            _ => {}
        }
    }

    /// A probe depends on no write, so it waits for no commit.
    pub(super) fn send_probes(&mut self, now_ns: i64) {
        for Probe { index, process, nonce, replica } in self.effects.routes.poll_probes(now_ns) {
            self.slots[index].node.borrow().send_request(process, &Message::Challenge { nonce }, &mut self.outbox);
            for action in self.outbox.actions.drain(..) {
                if let Action::Send { class, datagram, .. } = action {
                    let address = self.links[index].addresses[process.get_index()][class as usize];
                    self.effects.send_through_replica(replica, address, &self.outbox.bytes[datagram]);
                }
            }
            self.outbox.clear();
        }
    }

    /// `replica` is the index of the replica whose socket received `datagram`.
    fn handle_datagram(&mut self, datagram: &[u8], replica: usize) {
        let aircraft_range = self.gateway.get_aircraft_range();
        let Some(header) = peek_header(datagram).filter(|header| aircraft_range.contains(&header.aircraft)) else {
            return;
        };
        let (index, process) = (self.get_index(header.aircraft), header.sender);
        self.call_node(index, |node, now_ns, outbox| node.handle_datagram(now_ns, datagram, outbox));
        self.collect_observations(index, process);
        if let Some(heartbeat) = self.slots[index].node.borrow().get_heartbeat(process) {
            self.has_stop_notice |= heartbeat.is_stopping;
            self.effects.routes.observe_nonce(
                self.links[index].get_host(process),
                (index, process),
                heartbeat.nonce,
                replica,
            );
        }
        self.due_indexes.push(index);
    }
}

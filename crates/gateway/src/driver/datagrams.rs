//! The packets between the leader and the relays, which pass through a follower where their [`Route`] says so.

use gerrow_gateway_core::leader::UplinkNode;
use gerrow_gateway_core::reporter::PAUSE_NS;
use gerrow_journal::inbox::Relay;
use gerrow_protocol::message::{Heartbeat, Message, RoleReport};
use gerrow_protocol::wire::{Codec, WIRE_VERSION, peek_header};
use gerrow_relay::{Form, Route, peek_packet_header};
use gerrow_runtime::clock::read_monotonic_ns;

use super::aircraft::PacketStage;
use super::{Driver, MAX_TURN_DATAGRAMS};

/// A follower forwards at most this many packets after each one that it sends, since it can't authenticate them.
const FORWARDING_CREDIT: usize = 4096;
/// Exceeds what the socket's buffer holds, and ends the loop under a flood.
const MAX_DISCARDED_DATAGRAMS: usize = 65_536;

/// The leader for which this replica last sent a datagram.
#[derive(Default)]
pub struct Forwarding {
    leader: usize,
    credit: usize,
}

impl<N: UplinkNode> Driver<'_, N> {
    /// Reads the waiting packets, and returns how many there were.
    pub(super) fn receive_datagrams(&mut self) -> usize {
        self.discard_backlog_after_pause();
        let (mut batch, mut packet_count) = (self.receive_batch.take().unwrap_or_default(), 0);
        let replica = self.gateway.get_group().membership.own_index;
        while packet_count < MAX_TURN_DATAGRAMS {
            batch.clear_datagrams();
            batch.receive_from(&self.socket, false);
            for (address, packet) in batch.iter_datagrams() {
                packet_count += 1;
                self.receive_packet(Route { replica, address }, packet);
            }
            if !batch.is_full() {
                break;
            }
        }
        self.receive_batch = Some(batch);
        self.gateway.get_metrics().received_datagrams.inc_by(packet_count as u64);
        packet_count
    }

    fn receive_packet(&mut self, route: Route, packet: &[u8]) {
        let Some(header) = peek_packet_header(packet) else {
            // A release without relays sends plain datagrams, from which the status names the mismatch.
            let header = peek_header(packet).filter(|header| header.version < WIRE_VERSION);
            if let Some(index) = header.and_then(|header| self.find_index(header.aircraft)) {
                self.call_leader(|leader, context| leader.handle_datagram(context, index, packet));
            }
            return;
        };
        let (Some(index), group) = (self.find_index(header.path.aircraft), self.gateway.get_group()) else { return };
        if self.leadership.is_some() {
            return self.turn_work.add_packet(index, PacketStage::Received, route, packet);
        }
        let leader = if header.form == Form::Hello {
            self.ground_links.call_link(index, |link| link.handle_packet(read_monotonic_ns(), route, packet, |_| {}));
            group.view.borrow().leader.as_ref().map(|leader| leader.index).filter(|&leader| leader != route.replica)
        } else {
            self.forwarding.credit = self.forwarding.credit.saturating_sub(1);
            (self.forwarding.credit > 0).then_some(self.forwarding.leader)
        };
        if let Some(leader) = leader {
            group.send_relay(leader, Relay::ToLeader { source: route.address, datagram: packet.to_vec() });
        }
    }

    /// A heartbeat's age starts when it is read, so one that has waited in the socket would look new.
    pub(super) fn discard_backlog_after_pause(&mut self) {
        let now_ns = read_monotonic_ns();
        if now_ns - std::mem::replace(&mut self.last_receive_ns, now_ns) > PAUSE_NS {
            let _ = (0..MAX_DISCARDED_DATAGRAMS).try_for_each(|_| self.socket.recv(&mut [0]).map(drop));
            self.turn_work.clear_tasks();
            self.statuses.start_handover(now_ns);
        }
    }

    pub(super) fn handle_relay(&mut self, sender: usize, relay: Relay) {
        match relay {
            Relay::ToAircraft { address, datagram } if self.leadership.is_none() => {
                self.forwarding = Forwarding { leader: sender, credit: FORWARDING_CREDIT };
                let _ = self.socket.send_to(&datagram, address);
            }
            Relay::ToLeader { source, datagram } if self.leadership.is_some() => {
                self.receive_packet(Route { replica: sender, address: source }, &datagram)
            }
            Relay::MissedHeartbeat { datagram } => _ = self.store_missed_heartbeat(&datagram),
            _ => {}
        }
    }

    /// Returns `None` unless `datagram` is the authentic heartbeat of a lane.
    fn store_missed_heartbeat(&self, datagram: &[u8]) -> Option<()> {
        let aircraft = peek_header(datagram)?.aircraft;
        let node = &self.links[self.find_index(aircraft)?].node;
        let opened = Codec { keys: node.keys.clone(), fingerprint: node.fingerprint }.open_datagram(datagram).ok()?;
        opened.sender.get_lane()?;
        let Message::Heartbeat(Heartbeat { report: RoleReport::Surfaces(report), .. }) = opened.message else {
            return None;
        };
        self.gateway.add_missed_report(aircraft, *report);
        Some(())
    }

    /// Stores a heartbeat that an outage has held back, and passes it on to the followers.
    pub(super) fn share_missed_heartbeat(&self, datagram: Vec<u8>) {
        if self.store_missed_heartbeat(&datagram).is_some() {
            let group = self.gateway.get_group();
            for (peer_index, _) in group.list_peers() {
                group.send_relay(peer_index, Relay::MissedHeartbeat { datagram: datagram.clone() });
            }
        }
    }
}

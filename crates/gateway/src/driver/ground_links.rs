//! Each aircraft's [`GroundLink`], with its timer.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_gateway_core::leader::Datagram;
use gerrow_journal::replication::Membership;
use gerrow_relay::{Direction, GroundLink, Route};
use gerrow_runtime::clock::read_monotonic_ns;

use crate::AircraftLink;

/// A packet that an emulated link has yet to deliver.
pub struct DelayedPacket {
    /// The aircraft's index.
    pub index: usize,
    pub direction: Direction,
    pub route: Route,
    pub bytes: Vec<u8>,
}

/// A follower has them too, so that it knows the relays' addresses when it becomes the leader.
#[derive(Default)]
pub struct GroundLinks {
    /// By the aircraft's index.
    links: Vec<GroundLink>,
    /// The time of each link's entry in `timers`.
    timer_times_ns: Vec<i64>,
    /// No entry is after its link's deadline. Each packet postpones that, which costs nothing until the entry is due.
    timers: BTreeSet<(i64, usize)>,
    /// By due time, and then in the order of insertion.
    delayed_packets: BTreeMap<(i64, u64), DelayedPacket>,
    delayed_count: u64,
}

fn draw_sender_id() -> u64 {
    getrandom::u64().expect("the kernel provides random numbers")
}

impl GroundLinks {
    /// Adds the aircraft with the next `index`, or gives an earlier one new keys and addresses.
    pub fn set_link(&mut self, index: usize, link: &AircraftLink, membership: &Membership) {
        let (keys, now_ns) = (link.node.keys.clone(), read_monotonic_ns());
        if index < self.links.len() {
            return self.call_link(index, |own| own.replace_keys(keys, link.relay_addresses, draw_sender_id(), now_ns));
        }
        let replicas = (membership.own_index, membership.count_replicas());
        self.links.push(GroundLink::new(keys, replicas, link.relay_addresses, draw_sender_id(), now_ns));
        self.timer_times_ns.push(now_ns);
        self.timers.insert((now_ns, index));
    }

    /// Each link's first packet waits for its aircraft's first datagrams.
    pub fn restart_connections(&mut self) {
        self.delayed_packets.clear();
        self.timers.clear();
        self.timer_times_ns.fill(i64::MAX);
        for link in &mut self.links {
            link.restart_connections(draw_sender_id(), read_monotonic_ns());
        }
    }

    pub fn get_link(&self, index: usize) -> &GroundLink {
        &self.links[index]
    }

    /// Call [`Self::advance_timer`] for each link that changes.
    pub fn get_links_mut(&mut self) -> &mut [GroundLink] {
        &mut self.links
    }

    pub fn call_link(&mut self, index: usize, call: impl FnOnce(&mut GroundLink)) {
        call(&mut self.links[index]);
        self.advance_timer(index, self.links[index].get_deadline_ns());
    }

    /// The next turn sends it.
    pub fn queue_datagram(&mut self, Datagram { index, receiver, class, bytes, .. }: Datagram) {
        self.links[index].queue_datagram(receiver, class, bytes);
        self.advance_timer(index, i64::MIN);
    }

    pub fn advance_timer(&mut self, index: usize, deadline_ns: i64) {
        let timer_ns = &mut self.timer_times_ns[index];
        if deadline_ns < *timer_ns {
            self.timers.remove(&(std::mem::replace(timer_ns, deadline_ns), index));
            self.timers.insert((deadline_ns, index));
        }
    }

    /// Returns the index of a link that the caller must poll.
    pub fn pop_due_index(&mut self, now_ns: i64) -> Option<usize> {
        self.timers.first().filter(|timer| timer.0 <= now_ns)?;
        let (_, index) = self.timers.pop_first()?;
        self.timer_times_ns[index] = i64::MAX;
        Some(index)
    }

    pub fn delay_packet(&mut self, due_ns: i64, packet: DelayedPacket) {
        self.delayed_count += 1;
        self.delayed_packets.insert((due_ns, self.delayed_count), packet);
    }

    pub fn pop_due_packet(&mut self, now_ns: i64) -> Option<DelayedPacket> {
        self.delayed_packets.first_entry().filter(|entry| entry.key().0 <= now_ns).map(|entry| entry.remove())
    }

    pub fn get_deadline_ns(&self) -> i64 {
        let deadlines_ns =
            [self.timers.first().map(|timer| timer.0), self.delayed_packets.keys().next().map(|key| key.0)];
        deadlines_ns.into_iter().flatten().fold(i64::MAX, i64::min)
    }

    /// Counts the machines whose relays answer through a follower.
    pub fn count_forwarded_hosts(&self, now_ns: i64) -> usize {
        let addresses = self.links.iter().flat_map(|link| link.iter_forwarded_addresses(now_ns));
        BTreeSet::from_iter(addresses.map(|address| *address.ip())).len()
    }
}

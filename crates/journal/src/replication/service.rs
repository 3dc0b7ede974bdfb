//! The task that connects a [`Replica`] to its peers, the journal's thread, the driver and the API.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gerrow_runtime::clock::read_monotonic_ns;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::sync::{oneshot, watch};
use tokio::time::MissedTickBehavior;

use super::calls::{ForwardedCalls, ReceivedCalls};
use super::encoded_status::{EncodedStatus, create_message};
use super::messages::Output;
use super::replica::{Replica, ReplicaConfig, TICK_NS};
use super::status_relay::StatusRelay;
use super::storage::{Job, READ_ONLY_TERM};
use super::transport::{PeerMessage, Transport};
use super::wall_clock::{ClockReading, PeerClocks, read_machine_time_ns};
use super::{GroupView, Leader, Membership, ReplicaLink};
use crate::inbox::{InboxSender, Input, Relay, Request};
use crate::{StoredLog, read_unix_time_us};

const CLOCK_READING_INTERVAL_NS: i64 = 8 * TICK_NS;
/// How long a replica that has a leader waits for the clock of the other peer, which may be down.
const PEER_CLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PASS_EVENTS: usize = 1024;

pub enum Event {
    Message {
        sender: usize,
        /// That of its connection.
        shared_key: [u8; 32],
        message: PeerMessage,
    },
    /// The current links to the replicas of each gateway.
    Links(Vec<Vec<ReplicaLink>>),
    /// A connection to or from this peer is new, so earlier messages may be lost.
    Connected(usize),
    /// A connection that carried this peer's messages has ended.
    Disconnected(usize),
    Stored {
        number: u64,
        applied_index: u64,
        is_witnessed: bool,
    },
    /// The log after a download, whether or not it succeeded.
    Reloaded(StoredLog),
    ReadFailure(anyhow::Error),
    /// Whether a single gateway leads [`READ_ONLY_TERM`].
    ReadOnly(bool),
    Propose {
        term: u64,
        data: Vec<u8>,
    },
    Resign,
    /// An operator excludes this awaited peer. The reply says whether the replica has stopped waiting.
    Bootstrap {
        absent_index: usize,
        reply: oneshot::Sender<bool>,
    },
    Statuses(Vec<EncodedStatus>),
    Relay {
        receiver: usize,
        relay: Relay,
    },
    Read(oneshot::Sender<()>),
    /// A request for a peer that leads. It is dropped unanswered if that leader's term ends.
    Call {
        leader: Leader,
        request: Request,
    },
}

#[derive(Clone)]
pub struct EventSender(pub UnboundedSender<Event>);

impl EventSender {
    /// Drops `event` if the service has stopped.
    pub fn send_event(&self, event: Event) {
        let _ = self.0.send(event);
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// Where the replica's outputs go.
pub struct Links {
    pub membership: Arc<Membership>,
    pub transport: Arc<Transport>,
    pub jobs: mpsc::Sender<Job>,
    pub driver: InboxSender,
    pub view: watch::Sender<GroupView>,
    pub lease_end_ns: Arc<AtomicI64>,
}

pub struct Service {
    config: ReplicaConfig,
    replica: Replica,
    links: Links,
    leader: Option<Leader>,
    /// Waiting reads by number. One confirmation answers all that came before it.
    reads: BTreeMap<u64, oneshot::Sender<()>>,
    read_count: u64,
    is_read_due: bool,
    /// Later reads share one request, after the confirmation or on the next tick.
    is_read_in_flight: bool,
    forwarded_calls: ForwardedCalls,
    received_calls: ReceivedCalls,
    /// It starts at a random value, so that a reply to an earlier boot matches no call.
    last_call_id: u64,
    /// By the peer's index.
    status_relays: BTreeMap<usize, StatusRelay>,
    peer_clocks: PeerClocks,
    next_clock_reading_ns: i64,
}

fn generate_id() -> u64 {
    getrandom::u64().expect("the kernel provides random numbers")
}

impl Service {
    pub fn new(config: ReplicaConfig, stored: StoredLog, links: Links) -> Self {
        Self {
            config,
            replica: Replica::new(config, stored, generate_id(), read_monotonic_ns()),
            links,
            leader: None,
            reads: BTreeMap::new(),
            read_count: 0,
            is_read_due: false,
            is_read_in_flight: false,
            forwarded_calls: ForwardedCalls::default(),
            received_calls: ReceivedCalls::default(),
            last_call_id: generate_id(),
            status_relays: (0..config.replica_count)
                .filter(|&index| index != config.index)
                .map(|index| (index, StatusRelay::default()))
                .collect(),
            peer_clocks: PeerClocks::default(),
            next_clock_reading_ns: 0,
        }
    }

    pub async fn handle_events(mut self, mut queue: UnboundedReceiver<Event>) {
        let mut ticks = tokio::time::interval(Duration::from_nanos(TICK_NS as u64));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut events = Vec::new();
        loop {
            tokio::select! {
                _ = queue.recv_many(&mut events, MAX_PASS_EVENTS) => self.handle_batch(&mut events),
                _ = ticks.tick() => self.handle_tick(),
            }
            let now_ns = read_monotonic_ns();
            self.perform_outputs(now_ns);
            if !self.is_read_in_flight && std::mem::take(&mut self.is_read_due) {
                (self.read_count, self.is_read_in_flight) = (self.read_count + 1, true);
                self.replica.request_read(self.read_count);
                self.perform_outputs(now_ns);
            }
            self.publish_view(now_ns);
            self.relay_statuses(now_ns);
        }
    }

    fn handle_batch(&mut self, events: &mut Vec<Event>) {
        if events.iter().any(|event| matches!(event, Event::Call { .. })) {
            self.send_withdrawals();
        }
        events.drain(..).for_each(|event| self.handle_event(event));
    }

    fn perform_outputs(&mut self, now_ns: i64) {
        for output in self.replica.take_outputs(now_ns) {
            self.perform_output(output);
        }
    }

    fn relay_statuses(&mut self, now_ns: i64) {
        for (&receiver, relay) in &mut self.status_relays {
            let Some(echo) = self.replica.find_echo(receiver) else { continue };
            while let Some(statuses) = relay.take_message(echo, now_ns) {
                // In the receiver's clock, a status ages while it waits in a queue or a socket.
                let convert_time = |mut status: EncodedStatus| {
                    status.time_ns = self.replica.convert_to_peer_ns(receiver, status.time_ns)?;
                    Some(status)
                };
                let message = create_message(&Vec::from_iter(statuses.into_iter().filter_map(convert_time)));
                self.links.transport.send_message(receiver, message);
            }
        }
    }

    fn send_withdrawals(&mut self) {
        let Some(leader) = self.leader else { return };
        for id in self.forwarded_calls.take_withdrawn_ids() {
            self.links.transport.send_message(leader.index, PeerMessage::Withdrawal { id });
        }
    }

    fn handle_tick(&mut self) {
        let now_ns = read_monotonic_ns();
        self.replica.has_telemetry = self.links.transport.telemetry_coverage.is_copied.load(Ordering::Relaxed);
        self.replica.handle_tick(now_ns, read_unix_time_us() / 1000);
        self.reads.retain(|_, read| !read.is_closed());
        (self.is_read_due, self.is_read_in_flight) = (!self.reads.is_empty(), false);
        let timeout_extension = Duration::from_nanos(self.replica.get_timeout_extension_ns(now_ns) as u64);
        // A request reads it when its timeout expires, and needs no notification.
        self.links.view.send_if_modified(|view| {
            view.timeout_extension = timeout_extension;
            false
        });
        self.send_withdrawals();
        self.received_calls.remove_answered_calls();
        let has_median = self.peer_clocks.publish_correction();
        self.links.view.send_if_modified(|view| {
            view.has_median_clock |= has_median;
            let is_overdue = view.leader.is_some() && view.change_time.elapsed() > PEER_CLOCK_TIMEOUT;
            (has_median || is_overdue) && !std::mem::replace(&mut view.has_common_clock, true)
        });
        if now_ns >= self.next_clock_reading_ns {
            self.next_clock_reading_ns = now_ns + CLOCK_READING_INTERVAL_NS;
            for receiver in (0..self.config.replica_count).filter(|&index| index != self.config.index) {
                let Some(earliest_ns) = self.replica.convert_to_peer_ns(receiver, now_ns) else { continue };
                let third_unix_bounds_ns = self.peer_clocks.find_third_unix_bounds_ns(receiver, now_ns);
                let reading = ClockReading { unix_ns: read_machine_time_ns(), earliest_ns, third_unix_bounds_ns };
                self.links.transport.send_message(receiver, PeerMessage::Clock(reading));
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now_ns = read_monotonic_ns();
        match event {
            Event::Message { sender, shared_key, .. }
                if !self.links.membership.replicas[sender].has_key(shared_key) => {}
            Event::Message { sender, message, .. } => self.handle_message(sender, message, now_ns),
            Event::Links(gateways) => {
                let membership = self.links.membership.clone();
                let own_links = membership.replicas.iter().zip(&gateways[membership.gateway_index]).enumerate();
                for (index, _) in own_links.filter(|(_, (current, link))| !current.has_key(link.key)) {
                    self.replica.forget_peer(index);
                }
                // The new machine's name must never show with the health of the old one.
                self.publish_view(now_ns);
                membership.replace_links(gateways);
            }
            Event::Connected(peer) if self.leader.is_some_and(|leader| leader.index == peer) => {
                // The leader may have received some of them nevertheless.
                for id in self.forwarded_calls.drop_calls() {
                    self.links.transport.send_message(peer, PeerMessage::Withdrawal { id });
                }
            }
            Event::Connected(peer) | Event::Disconnected(peer) => self.received_calls.drop_calls(peer),
            Event::Stored { number, applied_index, is_witnessed } => {
                self.replica.is_witnessed = is_witnessed;
                self.replica.handle_stored(number, applied_index, now_ns)
            }
            Event::Reloaded(stored) => {
                self.replica = Replica::new(self.config, stored, self.replica.get_next_boot(), now_ns)
            }
            Event::ReadFailure(error) => self.links.driver.send_input(Input::ReadFailure(error)),
            Event::ReadOnly(is_read_only) => {
                let leader = is_read_only.then_some(Leader { index: self.config.index, term: READ_ONLY_TERM });
                self.links.view.send_modify(|view| view.change_leader(leader));
            }
            Event::Propose { term, data } => self.replica.propose_entry(term, data),
            Event::Resign => self.replica.resign_leadership(now_ns),
            Event::Bootstrap { absent_index, reply } => {
                let now_unix_ms = read_unix_time_us() / 1000;
                let _ = reply.send(self.replica.bootstrap_without_peer(absent_index, now_ns, now_unix_ms));
            }
            Event::Statuses(statuses) => {
                for relay in self.status_relays.values_mut() {
                    statuses.iter().for_each(|status| relay.push_status(status.clone()));
                }
            }
            Event::Relay { receiver, relay } => self.links.transport.send_message(receiver, PeerMessage::Relay(relay)),
            Event::Read(reply) => {
                self.read_count += 1;
                self.reads.insert(self.read_count, reply);
                self.is_read_due = true;
            }
            Event::Call { leader, .. } if Some(leader) != self.leader => {}
            Event::Call { leader: Leader { index, term }, request: Request { operation, reply, withdrawal } } => {
                self.last_call_id = self.last_call_id.wrapping_add(1);
                self.forwarded_calls.insert_call(self.last_call_id, reply, withdrawal);
                self.links.transport.send_message(index, PeerMessage::Call { id: self.last_call_id, term, operation });
            }
        }
    }

    fn handle_message(&mut self, sender: usize, message: PeerMessage, now_ns: i64) {
        match message {
            PeerMessage::Replica(envelope) => self.replica.handle_envelope(sender, envelope, now_ns),
            PeerMessage::Call { id, term, operation } => {
                let (reply, withdrawal, result) = self.received_calls.insert_call(sender, id);
                let transport = self.links.transport.clone();
                self.links
                    .driver
                    .send_input(Input::Request { term, request: Request { operation, reply, withdrawal } });
                tokio::spawn(async move {
                    transport.send_message(sender, PeerMessage::Reply { id, result: result.await });
                });
            }
            PeerMessage::Withdrawal { id } => self.received_calls.withdraw_call(sender, id),
            PeerMessage::Reply { id, result } => self.forwarded_calls.finish_call(id, result),
            PeerMessage::Statuses(statuses) if self.leader.is_some_and(|leader| leader.index == sender) => {
                self.links.driver.send_input(Input::Statuses(statuses));
            }
            PeerMessage::Statuses(_) | PeerMessage::Encoded(_) => {}
            PeerMessage::Clock(reading) => self.peer_clocks.handle_reading(sender, reading, now_ns),
            PeerMessage::Relay(relay) => self.links.driver.send_input(Input::Relay { sender, relay }),
        }
    }

    fn perform_output(&mut self, output: Output) {
        // The journal's thread ends only after it has told the driver to stop, so a failed send needs no handling.
        match output {
            Output::Send { receiver, envelope } => {
                self.links.transport.send_message(receiver, PeerMessage::Replica(envelope));
            }
            Output::Store(write) => {
                // The driver takes each transaction that is applied while it leads for its own.
                self.publish_leader();
                let _ = self.links.jobs.send(Job::Store(write));
            }
            Output::Download(download) => {
                let _ = self.links.jobs.send(Job::Download(download));
            }
            Output::Readable(number) => {
                self.is_read_in_flight = false;
                for (_, read) in self.reads.extract_if(..number, |_, _| true) {
                    let _ = read.send(());
                }
            }
        }
    }

    fn publish_leader(&mut self) {
        let leader = self.replica.get_leader().map(|index| Leader { index, term: self.replica.get_term() });
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.forwarded_calls.drop_calls();
            self.status_relays.values_mut().for_each(StatusRelay::drop_statuses);
            let own_term = leader.filter(|leader| leader.index == self.config.index).map(|leader| leader.term);
            self.links.view.send_modify(|view| view.are_voters_witnessed = self.replica.are_voters_witnessed());
            self.links.driver.send_input(Input::Leadership(own_term));
            self.links.view.send_modify(|view| view.change_leader(leader));
        }
    }

    fn publish_view(&mut self, now_ns: i64) {
        if let Some(end_ns) = self.replica.get_lease_end_ns() {
            self.links.lease_end_ns.store(end_ns, Ordering::Relaxed);
        }
        self.publish_leader();
        let health = self.replica.list_health(now_ns);
        self.links.view.send_if_modified(|view| std::mem::replace(&mut view.health, health) != view.health);
        let boots = self.replica.list_boots(now_ns);
        self.links.view.send_if_modified(|view| std::mem::replace(&mut view.boots, boots) != view.boots);
        let awaited = self.replica.list_awaited_peers(now_ns);
        self.links
            .view
            .send_if_modified(|view| std::mem::replace(&mut view.awaited_peers, awaited) != view.awaited_peers);
    }
}

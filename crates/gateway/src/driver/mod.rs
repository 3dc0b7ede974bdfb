//! The thread that drives one [`Uplink`] for each aircraft while this replica leads, and publishes all changes.
//!
//! 400 aircraft send about 10,000 heartbeats a second, and a wake-up costs far more than a heartbeat. After a pass
//! that received something the driver therefore ignores its socket and its timers for an interval, and handles what
//! has collected in one pass. The interval is short while a receipt is due, and requests and commits end it at once.

mod commit;
mod events;
mod leadership;
mod requests;
mod statuses;

use std::borrow::BorrowMut;
use std::collections::{BTreeSet, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_protocol::node::{Action, Node, Outbox};
use gerrow_protocol::uplink::{AircraftStatus, Uplink};
use gerrow_protocol::wire::{MAX_DATAGRAM_BYTES, peek_header};
use gerrow_record::{CommandId, Event, Process, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::watchdog;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::events::{AlertLatch, Collector};
use crate::inbox::{Inbox, Input};
use crate::journal::{Change, JournalReader, Transaction, is_damage};
use crate::replication::Group;
use crate::{AircraftLink, Gateway};
pub use commit::Committer;
use leadership::StartupHold;
use statuses::StatusTable;
pub use statuses::create_initial_status;

/// The least time between two passes, with and without commands in flight.
const BUSY_INTERVAL_NS: i64 = 400_000;
const MAX_IDLE_INTERVAL_NS: i64 = 10_000_000;
/// One aircraft sends about 100 heartbeats in this time, which a socket buffer of the default size holds.
const BUFFERED_HEARTBEATS_NS: i64 = 4_000_000_000;
const STATUS_INTERVAL_NS: i64 = 100_000_000;
/// Followers get a status whose mode and health have not changed once in this many intervals.
const STATUS_RELAY_PERIOD: i64 = 4;
/// Keeps a flood of datagrams from starving timers and requests.
const MAX_PASS_DATAGRAMS: usize = 1024;
/// A poll can challenge every process of an aircraft. The socket holds the answers of this many aircraft; any that it
/// dropped would cause further challenges.
const POLL_BATCH_AIRCRAFT: usize = 8;
const FINAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// An aircraft's [`Uplink`], or a wrapper around it. The calls of [`Node`] get the host's monotonic time.
pub trait UplinkNode: Node + BorrowMut<Uplink> {
    /// Returns the `now_ns` for a direct call of the [`Uplink`], whose clock the wrapper may alter.
    fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        host_ns
    }
}

impl UplinkNode for Uplink {}

/// One aircraft's node and timer.
struct Slot<N> {
    node: N,
    deadline_ns: i64,
    /// Whether the journal has imported this aircraft's logs in the current epoch.
    is_complete: bool,
    collector: Collector,
    alert: AlertLatch,
}

impl<N: UplinkNode> Slot<N> {
    fn get_status(&self) -> AircraftStatus {
        self.node.borrow().get_status(self.read_local_ns())
    }

    fn read_local_ns(&self) -> i64 {
        self.node.convert_to_local_ns(read_monotonic_ns())
    }
}

/// Where the nodes' actions go.
pub struct Effects<'a> {
    pub socket: UdpSocket,
    pub group: Group,
    pub committer: Committer,
    pub recorder: &'a mut dyn FnMut(u32, TimedEvent),
    pub recorder_ring: Option<Ring>,
    pub records_client_events: bool,
}

impl Effects<'_> {
    fn record_event(&mut self, aircraft: u32, process: Process, time_ns: i64, event: Event) {
        (self.recorder)(aircraft, TimedEvent { process, time_ns, event });
    }

    /// A failed send is a lost datagram, which the protocol repeats. An aircraft reports to the replica that last sent
    /// to it, so a leader that may have been replaced stays silent.
    fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) {
        if self.group.has_lease() {
            let _ = self.socket.send_to(datagram, address);
        }
    }
}

pub struct Driver<'a, N> {
    gateway: &'a Gateway,
    links: Vec<AircraftLink>,
    wrap_uplink: &'a mut dyn FnMut(u32, Uplink) -> N,
    /// The term that this replica leads. Without one there are no slots.
    term: Option<u64>,
    slots: Vec<Slot<N>>,
    /// Each slot's deadline and index.
    timers: BTreeSet<(i64, usize)>,
    outbox: Outbox,
    effects: Effects<'a>,
    reader: JournalReader,
    ids_in_flight: HashSet<CommandId>,
    startup_hold: Option<StartupHold>,
    statuses: StatusTable,
    collection_timer: events::CollectionTimer,
    write_failure: Option<String>,
    recorded_event_id: u64,
}

impl<'a, N: UplinkNode> Driver<'a, N> {
    pub fn new(
        gateway: &'a Gateway,
        links: Vec<AircraftLink>,
        wrap_uplink: &'a mut dyn FnMut(u32, Uplink) -> N,
        effects: Effects<'a>,
        reader: JournalReader,
    ) -> Self {
        Self {
            gateway,
            statuses: StatusTable::new(links.iter().map(create_initial_status).collect(), read_monotonic_ns()),
            links,
            wrap_uplink,
            term: None,
            slots: Vec::new(),
            timers: BTreeSet::new(),
            outbox: Outbox::default(),
            effects,
            reader,
            ids_in_flight: HashSet::new(),
            startup_hold: None,
            collection_timer: Default::default(),
            write_failure: None,
            recorded_event_id: 0,
        }
    }

    /// Returns whether every write has committed. It fails when the journal turns out to be damaged.
    pub fn run_until_stopped(
        mut self,
        inbox: &Inbox,
        verification_results: &Receiver<Result<()>>,
        stop_requested: &AtomicBool,
    ) -> Result<bool> {
        for aircraft in self.gateway.get_aircraft_range() {
            let event = Event::Started { pid: std::process::id() };
            self.effects.record_event(aircraft, Process::GATEWAY, read_monotonic_ns(), event);
        }
        self.publish_stored_alerts()?;
        let mut status_deadline_ns = 0;
        let mut indexes = Vec::new();
        while !stop_requested.load(Ordering::Relaxed) {
            watchdog::begin_work(read_monotonic_ns());
            inbox.queue.try_iter().try_for_each(|input| self.handle_input(input))?;
            self.start_commit();
            let mut datagram_count = self.receive_datagrams(&mut indexes);
            let now_ns = read_monotonic_ns();
            indexes.extend(self.timers.range(..(now_ns, usize::MAX)).map(|&(_, index)| index));
            indexes.sort_unstable();
            indexes.dedup();
            for batch in std::mem::take(&mut indexes).chunks(POLL_BATCH_AIRCRAFT) {
                batch.iter().for_each(|&index| self.poll_node(index));
                if batch.len() == POLL_BATCH_AIRCRAFT {
                    datagram_count += self.receive_datagrams(&mut indexes);
                }
            }
            self.poll_startup_hold();
            self.start_commit();
            if now_ns >= status_deadline_ns {
                status_deadline_ns = (now_ns / STATUS_INTERVAL_NS + 1) * STATUS_INTERVAL_NS;
                anyhow::ensure!(self.effects.group.is_running(), "the journal's replica has stopped");
                if let Ok(Err(error)) = verification_results.try_recv() {
                    self.handle_input(Input::ReadFailure(error))?;
                }
                self.mark_imports();
                self.publish_statuses(now_ns);
            }
            if datagram_count < MAX_PASS_DATAGRAMS {
                self.wait_for_input(inbox, status_deadline_ns, datagram_count > 0);
            }
        }
        watchdog::end_work();
        Ok(self.shut_down(inbox))
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Request { term, request } if Some(term) == self.term => self.handle_request(request, false),
            Input::Leadership(term) => self.change_leadership(term)?,
            Input::Applied(applied) => self.handle_applied(applied),
            Input::Reloaded => {
                self.ids_in_flight.clear();
                self.publish_stored_alerts()?;
                self.gateway.publish_reload();
            }
            Input::Statuses(statuses) => {
                let now_ns = read_monotonic_ns();
                self.statuses.observe_leader_statuses(statuses, now_ns);
                self.publish_statuses(now_ns);
            }
            Input::WriteFailure(failure) => self.handle_write_failure(failure),
            Input::ReadFailure(error) if is_damage(&error) => return Err(error),
            Input::Request { .. } | Input::ReadFailure(_) => {}
        }
        Ok(())
    }

    fn start_commit(&mut self) {
        if let Some((term, transaction)) = self.term.zip(self.effects.committer.start_commit()) {
            self.effects
                .group
                .propose_transaction(term, &Transaction { recorded_event_id: self.recorded_event_id, ..transaction });
        }
    }

    fn publish_statuses(&mut self, now_ns: i64) {
        let own_statuses: Vec<_> = self.slots.iter().map(Slot::get_status).collect();
        self.collect_events(&own_statuses, now_ns);
        if self.term.is_some() && self.statuses.observe_own_statuses(own_statuses.into_iter(), now_ns) {
            self.effects.group.resign_leadership();
        }
        let mut statuses = self.statuses.list_statuses(now_ns);
        if self.effects.recorder_ring.as_ref().is_some_and(Ring::is_record_failing) {
            statuses.iter_mut().for_each(|status| status.unrecorded.push(Process::GATEWAY));
        }
        let mut relayed = Vec::new();
        for (aircraft, (index, status)) in self.gateway.get_aircraft_range().zip(statuses.into_iter().enumerate()) {
            let is_due = (now_ns / STATUS_INTERVAL_NS + index as i64) % STATUS_RELAY_PERIOD == 0;
            if self.gateway.publish_status(aircraft, &status) || is_due {
                relayed.push((index, status));
            }
        }
        if self.term.is_some() {
            self.effects.group.broadcast_statuses(relayed);
        }
        let (metrics, group) = (self.gateway.get_metrics(), &self.effects.group);
        metrics.is_leader.set(self.term.is_some().into());
        metrics.replica_count.set(group.membership.count_replicas() as i64);
        metrics.member_count.set(group.count_members() as i64);
    }

    /// Passes the waiting datagrams to their nodes, adds those to `indexes`, and returns how many datagrams there were.
    fn receive_datagrams(&mut self, indexes: &mut Vec<usize>) -> usize {
        let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
        let mut datagram_count = 0;
        while datagram_count < MAX_PASS_DATAGRAMS
            && let Ok(byte_count) = self.effects.socket.recv(&mut buffer)
        {
            datagram_count += 1;
            let datagram = &buffer[..byte_count];
            if self.term.is_some()
                && let Some(header) = peek_header(datagram)
                && self.gateway.get_aircraft_range().contains(&header.aircraft)
            {
                let index = self.get_index(header.aircraft);
                self.call_node(index, |node, now_ns, outbox| node.handle_datagram(now_ns, datagram, outbox));
                self.collect_observations(index, header.sender);
                indexes.push(index);
            }
        }
        self.gateway.get_metrics().received_datagrams.inc_by(datagram_count as u64);
        datagram_count
    }

    fn wait_for_input(&self, inbox: &Inbox, status_deadline_ns: i64, has_received: bool) {
        let is_busy = !self.ids_in_flight.is_empty() || !self.effects.committer.is_idle();
        let idle_interval_ns = (BUFFERED_HEARTBEATS_NS / self.links.len() as i64).min(MAX_IDLE_INTERVAL_NS);
        let interval_ns = if is_busy { idle_interval_ns.min(BUSY_INTERVAL_NS) } else { idle_interval_ns };
        let deadline_ns = self.timers.first().map_or(i64::MAX, |&(deadline_ns, _)| deadline_ns).min(status_deadline_ns);
        let timeout_ns = if has_received { 0 } else { deadline_ns.saturating_sub(read_monotonic_ns()) };
        let timeout = Timespec { tv_sec: 0, tv_nsec: timeout_ns.clamp(interval_ns, STATUS_INTERVAL_NS) };
        let mut descriptors =
            [PollFd::new(&inbox.event_descriptor, PollFlags::IN), PollFd::new(&self.effects.socket, PollFlags::IN)];
        watchdog::end_work();
        // An interrupted wait is an early pass.
        let _ = poll(&mut descriptors[..if has_received { 1 } else { 2 }], Some(&timeout));
        if !descriptors[0].revents().is_empty() {
            inbox.clear_readiness();
        }
    }

    fn shut_down(mut self, inbox: &Inbox) -> bool {
        (0..self.slots.len()).for_each(|index| self.call_node(index, N::shut_down));
        let deadline = Instant::now() + FINAL_COMMIT_TIMEOUT;
        // Nobody has seen what is not durable, so an early end equals a crash, which the next leader repairs.
        while !self.effects.committer.is_idle() && Instant::now() < deadline {
            self.start_commit();
            match inbox.queue.recv_timeout(Duration::from_nanos(BUSY_INTERVAL_NS as u64)) {
                Ok(Input::Applied(applied)) => self.handle_applied(applied),
                Ok(Input::Leadership(_)) => break,
                _ => {}
            }
        }
        self.effects.committer.is_idle()
    }

    fn get_index(&self, aircraft: u32) -> usize {
        (aircraft - self.gateway.get_aircraft_range().start) as usize
    }

    fn poll_node(&mut self, index: usize) {
        let mut deadline_ns = self.call_node(index, N::poll).deadline_ns;
        let uplink: &mut Uplink = self.slots[index].node.borrow_mut();
        if let Some(after) = uplink.get_journal_request() {
            let aircraft = self.gateway.get_aircraft_range().start + index as u32;
            match self.reader.begin_read().and_then(|view| view.list_records(aircraft, after)) {
                Ok(records) => uplink.handle_journal_page(after, &records),
                Err(error) => drop(self.gateway.report_read_error(error)),
            }
            deadline_ns = self.call_node(index, N::poll).deadline_ns;
        }
        let previous_ns = std::mem::replace(&mut self.slots[index].deadline_ns, deadline_ns);
        if previous_ns != deadline_ns {
            self.timers.remove(&(previous_ns, index));
            self.timers.insert((deadline_ns, index));
        }
    }

    /// Runs `call` on a node and performs its actions.
    fn call_node<T>(&mut self, index: usize, call: impl FnOnce(&mut N, i64, &mut Outbox) -> T) -> T {
        let aircraft = self.gateway.get_aircraft_range().start + index as u32;
        let (slot, now_ns) = (&mut self.slots[index], read_monotonic_ns());
        let result = call(&mut slot.node, now_ns, &mut self.outbox);
        for action in self.outbox.actions.drain(..) {
            match action {
                Action::Send { receiver, class, datagram } => {
                    let Some(addresses) = self.links[index].addresses.get(receiver.get_index()) else { continue };
                    let (address, datagram) = (addresses[class as usize], &self.outbox.bytes[datagram]);
                    if !self.effects.committer.hold_datagram(aircraft, address, datagram) {
                        self.effects.send_datagram(address, datagram);
                    }
                }
                Action::Record(event) => self.effects.record_event(aircraft, Process::GATEWAY, now_ns, event),
                Action::Journal(record) => {
                    self.effects.committer.add_write(aircraft, record.spec.id.clone(), Change::Record(record));
                }
                Action::Actuate(_) | Action::Append(_) | Action::Rewrite(_) | Action::Sync => {}
            }
        }
        self.outbox.clear();
        result
    }
}

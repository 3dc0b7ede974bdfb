//! The thread that drives one [`Uplink`] for each aircraft while this replica leads, and publishes all changes.
//!
//! 400 aircraft send about 10,000 heartbeats a second, and a wake-up costs far more than a heartbeat. After a pass
//! that received something the driver therefore ignores its socket and its timers for an interval, and handles what
//! has collected in one pass. The interval is short while a receipt is due, and requests and commits end it at once.

mod commit;
mod datagrams;
mod events;
mod gaps;
mod leadership;
mod recovery;
mod requests;
mod routes;
mod statuses;

use std::borrow::BorrowMut;
use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_protocol::message::Message;
use gerrow_protocol::node::{Action, Node, Outbox};
use gerrow_protocol::uplink::{AircraftStatus, GapCause, Health, Uplink};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{CommandId, Event, Process, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Ring;
use gerrow_runtime::{DatagramSocket, watchdog};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::events::{AlertLatch, Collector, ReplicaReporter};
use crate::inbox::{Inbox, Input, TimedStatus};
use crate::journal::{Change, JournalReader, JournalView, Transaction, is_damage};
use crate::replication::Group;
use crate::status::is_uplink_down;
use crate::{AircraftLink, Gateway};
pub use commit::Committer;
use commit::HeldDatagram;
use gaps::HeldRequest;
pub use routes::RouteTable;
use statuses::StatusTable;
pub use statuses::create_initial_status;

/// The least time between two passes, with and without commands in flight.
const BUSY_INTERVAL_NS: i64 = 400_000;
const MAX_IDLE_INTERVAL_NS: i64 = 10_000_000;
/// One aircraft sends about 100 heartbeats in this time, which a socket buffer of the default size holds.
const BUFFERED_HEARTBEATS_NS: i64 = 4_000_000_000;
const STATUS_INTERVAL_NS: i64 = 100_000_000;
/// Bounds the work that a lying process can cause with notices of its stop.
const MIN_STATUS_INTERVAL_NS: i64 = 10_000_000;
/// Followers get a status whose mode and health have not changed once in this many intervals.
const STATUS_RELAY_PERIOD: i64 = 4;
/// Keeps a flood of datagrams from starving timers and requests.
const MAX_PASS_DATAGRAMS: usize = 1024;
/// A poll can challenge every process of an aircraft. The socket holds the answers of this many aircraft; any that it
/// dropped would cause further challenges.
const POLL_BATCH_AIRCRAFT: usize = 8;
/// For each aircraft. The state machine resends what is dropped.
const MAX_EARLY_DATAGRAMS: usize = 4096;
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
    collector: Collector,
    alert: AlertLatch,
    /// The newest missing record of each chain, when this leadership began.
    inherited_gaps: [Option<GapCause>; 4],
    recovery: recovery::RecoveryState,
    /// Those that wait for the report of their send frame, and for no commit.
    early_datagrams: VecDeque<HeldDatagram>,
}

impl<N: UplinkNode> Slot<N> {
    fn read_local_ns(&self) -> i64 {
        self.node.convert_to_local_ns(read_monotonic_ns())
    }

    /// Sends `datagram`, whose commit has ended, as soon as its send frame is reported.
    fn release_datagram(&mut self, datagram: HeldDatagram, effects: &mut Effects) {
        if self.may_send(&datagram) {
            effects.send_datagram(datagram.address, &datagram.bytes);
        } else if self.early_datagrams.len() < MAX_EARLY_DATAGRAMS {
            self.early_datagrams.push_back(datagram);
        }
    }

    fn may_send(&self, datagram: &HeldDatagram) -> bool {
        datagram.send_frame.is_none_or(|frame| self.node.borrow().is_frame_reported(frame))
    }
}

/// Returns whether `datagram` only asks a process about itself. That depends on no write, and a disk that fails must not
/// make the process look silent.
fn is_status_request(datagram: &[u8]) -> bool {
    matches!(
        decode_unauthenticated(datagram),
        Some((_, Message::Challenge { .. } | Message::ObservationRequest { .. }))
    )
}

/// Where the nodes' actions go.
pub struct Effects<'a> {
    pub socket: DatagramSocket,
    pub routes: RouteTable,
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

    fn add_record_failure(&self, mut timed: TimedStatus) -> TimedStatus {
        let unrecorded = &mut timed.status.unrecorded;
        if self.recorder_ring.as_ref().is_some_and(Ring::is_record_failing) && !unrecorded.contains(&Process::GATEWAY) {
            unrecorded.push(Process::GATEWAY);
        }
        timed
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
    /// The slots to poll in the next pass.
    due_indexes: Vec<usize>,
    last_receive_ns: i64,
    /// Whether a process has announced its stop since the statuses were last published.
    has_stop_notice: bool,
    forwarding: datagrams::Forwarding,
    outbox: Outbox,
    effects: Effects<'a>,
    reader: JournalReader,
    ids_in_flight: HashSet<CommandId>,
    /// Of the commands that were accepted in this term and have no committed outcome.
    accepted_ids: HashSet<CommandId>,
    /// In the order of arrival.
    held_requests: Vec<HeldRequest>,
    statuses: StatusTable,
    collection_timer: events::CollectionTimer,
    replica_reporter: ReplicaReporter,
    write_failure: Option<String>,
    recorded_event_id: u64,
    /// Whether the replicas' tokens are in the journal, or in an edit of this term.
    requires_token: bool,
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
            statuses: StatusTable::new(links.len()),
            links,
            wrap_uplink,
            term: None,
            slots: Vec::new(),
            timers: BTreeSet::new(),
            due_indexes: Vec::new(),
            last_receive_ns: read_monotonic_ns(),
            has_stop_notice: false,
            forwarding: Default::default(),
            outbox: Outbox::default(),
            effects,
            reader,
            ids_in_flight: HashSet::new(),
            accepted_ids: HashSet::new(),
            held_requests: Vec::new(),
            collection_timer: Default::default(),
            replica_reporter: ReplicaReporter::default(),
            write_failure: None,
            recorded_event_id: 0,
            requires_token: false,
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
        self.load_ids_in_flight()?;
        let (mut status_deadline_ns, mut published_ns) = (0, 0);
        while !stop_requested.load(Ordering::Relaxed) {
            watchdog::begin_work(read_monotonic_ns());
            inbox.queue.try_iter().try_for_each(|input| self.handle_input(input))?;
            self.start_commit();
            let mut datagram_count = self.receive_datagrams();
            let (now_ns, mut indexes) = (read_monotonic_ns(), std::mem::take(&mut self.due_indexes));
            indexes.extend(self.timers.range(..(now_ns, usize::MAX)).map(|&(_, index)| index));
            indexes.sort_unstable();
            indexes.dedup();
            for batch in indexes.chunks(POLL_BATCH_AIRCRAFT) {
                watchdog::begin_work(read_monotonic_ns());
                batch.iter().for_each(|&index| self.poll_node(index));
                if batch.len() == POLL_BATCH_AIRCRAFT {
                    datagram_count += self.receive_datagrams();
                }
            }
            self.start_commit();
            // An operator who restarts a machine may ask for the status at once.
            if std::mem::take(&mut self.has_stop_notice) {
                status_deadline_ns = status_deadline_ns.min(published_ns + MIN_STATUS_INTERVAL_NS);
            }
            if now_ns >= status_deadline_ns {
                published_ns = now_ns;
                status_deadline_ns = (now_ns / STATUS_INTERVAL_NS + 1) * STATUS_INTERVAL_NS;
                anyhow::ensure!(self.effects.group.is_running(), "the journal's replica has stopped");
                match verification_results.try_recv() {
                    Ok(Ok(())) => self.gateway.mark_journal_verified(),
                    Ok(Err(error)) => self.handle_input(Input::ReadFailure(error))?,
                    Err(_) => {}
                }
                self.retry_held_requests();
                self.start_commit();
                // A leader without a lease may have been replaced, and the aircraft then report to its successor.
                if self.term.is_some() && self.effects.group.has_lease() {
                    self.send_probes(now_ns);
                    self.publish_statuses(now_ns);
                }
                let relayed_count = self.term.map_or(0, |_| self.effects.routes.count_relayed_hosts());
                self.gateway.get_metrics().relayed_host_count.set(relayed_count as i64);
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
                self.load_ids_in_flight()?;
                self.publish_stored_alerts()?;
                self.gateway.publish_reload();
            }
            Input::Statuses(statuses) => {
                for status in statuses {
                    if let Some(status) = self.statuses.observe_status(status) {
                        self.gateway.publish_status(self.effects.add_record_failure(status.clone()));
                    }
                }
            }
            Input::Relay { sender, relay } => self.handle_relay(sender, relay),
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

    fn get_status(&self, index: usize) -> AircraftStatus {
        let mut status = self.slots[index].node.borrow().get_status(self.slots[index].read_local_ns());
        let heard = status.processes.iter().filter(|process| process.health != Health::Silent);
        let is_unresponsive =
            |&process: &Process| self.effects.routes.is_unresponsive(self.links[index].get_host(process));
        status.unresponsive = heard.map(|process| process.process).filter(is_unresponsive).collect();
        status.accepts_commands &= !is_uplink_down(&status);
        status
    }

    fn publish_statuses(&mut self, now_ns: i64) {
        let own_statuses: Vec<_> = (0..self.slots.len()).map(|index| self.get_status(index)).collect();
        self.discard_backlog_after_pause();
        self.collect_events(&own_statuses, now_ns);
        let mut relayed = Vec::new();
        for (index, status) in own_statuses.into_iter().enumerate() {
            let Some(status) = self.statuses.observe_own_status(TimedStatus { index, status, time_ns: now_ns }) else {
                continue;
            };
            let status = self.effects.add_record_failure(status.clone());
            let is_due = (now_ns / STATUS_INTERVAL_NS + index as i64) % STATUS_RELAY_PERIOD == 0;
            if self.gateway.publish_status(status.clone()) || is_due {
                relayed.push(status);
            }
        }
        self.effects.group.broadcast_statuses(relayed);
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
        let (slot, commit_latency) = (&mut self.slots[index], self.effects.committer.estimate_latency());
        slot.node.borrow_mut().set_commit_latency(commit_latency.as_nanos() as i64);
        while slot.early_datagrams.front().is_some_and(|datagram| slot.may_send(datagram))
            && let Some(datagram) = slot.early_datagrams.pop_front()
        {
            self.effects.send_datagram(datagram.address, &datagram.bytes);
        }
        let mut deadline_ns = self.call_node(index, N::poll).deadline_ns;
        if self.slots[index].node.borrow().needs_journal() {
            let aircraft = self.gateway.get_aircraft_range().start + index as u32;
            let (uplink, outbox): (&mut Uplink, _) = (self.slots[index].node.borrow_mut(), &mut self.outbox);
            let read_records =
                |view: JournalView| uplink.read_journal(outbox, &mut |mark| view.find_record(aircraft, mark));
            if let Err(error) = self.reader.begin_read().and_then(read_records) {
                self.gateway.report_read_error(error);
            }
            deadline_ns = self.call_node(index, N::poll).deadline_ns;
        }
        self.slots[index].update_recovery();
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
        let send_frame = slot.node.borrow().get_send_frame();
        for action in self.outbox.actions.drain(..) {
            match action {
                Action::Send { receiver, class, datagram } => {
                    let Some(addresses) = self.links[index].addresses.get(receiver.get_index()) else { continue };
                    let (address, datagram) = (addresses[class as usize], &self.outbox.bytes[datagram]);
                    let is_independent = is_status_request(datagram);
                    if !is_independent && self.effects.committer.hold_datagram(aircraft, address, datagram, send_frame)
                    {
                        continue;
                    }
                    if is_independent || send_frame.is_none() {
                        self.effects.send_datagram(address, datagram);
                    } else {
                        let datagram = HeldDatagram { aircraft, address, bytes: datagram.to_vec(), send_frame };
                        slot.release_datagram(datagram, &mut self.effects);
                    }
                }
                Action::Record(event) => self.effects.record_event(aircraft, Process::GATEWAY, now_ns, event),
                Action::Journal(mut record) => {
                    if self.accepted_ids.contains(&record.spec.id) {
                        slot.remove_provisional_position(&mut record);
                    }
                    self.effects.committer.add_write(aircraft, record.spec.id.clone(), Change::Record(record));
                }
                Action::JournalChain(write) => {
                    slot.recovery.observe_write(&write, self.effects.committer.get_last_position(aircraft));
                    self.effects.committer.add_chain_write(aircraft, *write);
                }
                Action::Actuate(_)
                | Action::Append(_)
                | Action::Rewrite(_)
                | Action::Rotate(_)
                | Action::ReadLog { .. }
                | Action::SyncLog { .. } => {}
            }
        }
        self.outbox.clear();
        result
    }
}

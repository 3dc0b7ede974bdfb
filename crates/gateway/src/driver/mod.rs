//! The thread that drives one [`Uplink`] for each aircraft.
//!
//! 400 aircraft send about 10,000 heartbeats a second, and a wake-up costs far more than a heartbeat. After a pass
//! that received something the driver therefore ignores its socket and its timers for an interval, and handles what
//! has collected in one pass. The interval is short while a receipt is due, and requests and commits end it at once.

mod commit;
mod inbox;
mod requests;
mod startup;

use std::borrow::BorrowMut;
use std::collections::{BTreeSet, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_protocol::node::{Action, Node, Outbox};
use gerrow_protocol::uplink::{AircraftStatus, Uplink};
use gerrow_protocol::wire::{MAX_DATAGRAM_BYTES, peek_header};
use gerrow_record::{CommandId, Event, Process, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::Gateway;
use crate::journal::{Change, JournalReader};
pub use commit::Committer;
pub use inbox::{Inbox, InboxSender, Input, Operation, Request, create_inbox};
use startup::StartupHold;

/// The least time between two passes, with and without commands in flight.
const BUSY_INTERVAL_NS: i64 = 400_000;
const MAX_IDLE_INTERVAL_NS: i64 = 10_000_000;
/// One aircraft sends about 100 heartbeats in this time, which a socket buffer of the default size holds.
const BUFFERED_HEARTBEATS_NS: i64 = 4_000_000_000;
const STATUS_INTERVAL_NS: i64 = 100_000_000;
/// Keeps a flood of datagrams from starving timers and requests.
const MAX_PASS_DATAGRAMS: usize = 1024;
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
pub struct Slot<N> {
    node: N,
    addresses: [[SocketAddr; 2]; Process::PEER_COUNT],
    deadline_ns: i64,
}

impl<N: UplinkNode> Slot<N> {
    pub fn new(node: N, addresses: [[SocketAddr; 2]; Process::PEER_COUNT]) -> Self {
        Self { node, addresses, deadline_ns: 0 }
    }

    pub fn get_status(&self) -> AircraftStatus {
        self.node.borrow().get_status(self.read_local_ns())
    }

    fn read_local_ns(&self) -> i64 {
        self.node.convert_to_local_ns(read_monotonic_ns())
    }
}

/// Where the nodes' actions go.
pub struct Effects<'a> {
    pub socket: UdpSocket,
    pub committer: Committer,
    pub recorder: &'a mut dyn FnMut(u32, TimedEvent),
    pub records_client_events: bool,
}

impl Effects<'_> {
    fn record_event(&mut self, aircraft: u32, process: Process, time_ns: i64, event: Event) {
        (self.recorder)(aircraft, TimedEvent { process, time_ns, event });
    }

    /// A failed send is a lost datagram, which the protocol repeats.
    fn send_datagram(&self, address: SocketAddr, datagram: &[u8]) {
        let _ = self.socket.send_to(datagram, address);
    }
}

pub struct Driver<'a, N> {
    gateway: &'a Gateway,
    slots: Vec<Slot<N>>,
    /// Each slot's deadline and index.
    timers: BTreeSet<(i64, usize)>,
    outbox: Outbox,
    effects: Effects<'a>,
    reader: JournalReader,
    ids_in_flight: HashSet<CommandId>,
    startup_hold: Option<StartupHold>,
}

impl<'a, N: UplinkNode> Driver<'a, N> {
    pub fn new(gateway: &'a Gateway, slots: Vec<Slot<N>>, effects: Effects<'a>, reader: JournalReader) -> Self {
        let timers = slots.iter().enumerate().map(|(index, slot)| (slot.deadline_ns, index)).collect();
        Self {
            gateway,
            slots,
            timers,
            outbox: Outbox::default(),
            effects,
            reader,
            ids_in_flight: HashSet::new(),
            startup_hold: Some(StartupHold::new()),
        }
    }

    pub fn run_until_stopped(mut self, inbox: &Inbox, stop_requested: &AtomicBool) -> Result<()> {
        self.record_start()?;
        let mut status_deadline_ns = 0;
        let mut indexes = Vec::new();
        while !stop_requested.load(Ordering::Relaxed) {
            inbox.queue.try_iter().for_each(|input| self.handle_input(input));
            self.effects.committer.start_commit();
            let datagram_count = self.receive_datagrams(&mut indexes);
            let now_ns = read_monotonic_ns();
            indexes.extend(self.timers.range(..(now_ns, usize::MAX)).map(|&(_, index)| index));
            indexes.sort_unstable();
            indexes.dedup();
            indexes.drain(..).for_each(|index| self.poll_node(index));
            self.poll_startup_hold();
            self.effects.committer.start_commit();
            if now_ns >= status_deadline_ns {
                status_deadline_ns = now_ns + STATUS_INTERVAL_NS;
                for (aircraft, slot) in self.gateway.get_aircraft_range().zip(&self.slots) {
                    self.gateway.publish_status(aircraft, slot.get_status());
                }
            }
            if datagram_count < MAX_PASS_DATAGRAMS {
                self.wait_for_input(inbox, status_deadline_ns, datagram_count > 0);
            }
        }
        self.shut_down(inbox);
        Ok(())
    }

    fn record_start(&mut self) -> Result<()> {
        for aircraft in self.gateway.get_aircraft_range() {
            let event = Event::Started { pid: std::process::id() };
            self.effects.record_event(aircraft, Process::GATEWAY, read_monotonic_ns(), event);
        }
        // The last boot may have died between a commit and its events. A client may see a state twice, too.
        for command in self.reader.list_last_transaction()? {
            if self.gateway.get_aircraft_range().contains(&command.aircraft) {
                self.effects.record_client_events(&command, 0);
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Request(request) => self.handle_request(request),
            Input::Commit(result) => self.handle_commit(result),
        }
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
            if let Some(header) = peek_header(datagram)
                && self.gateway.get_aircraft_range().contains(&header.aircraft)
            {
                let index = self.get_index(header.aircraft);
                self.call_node(index, |node, now_ns, outbox| node.handle_datagram(now_ns, datagram, outbox));
                indexes.push(index);
            }
        }
        self.gateway.get_metrics().received_datagrams.inc_by(datagram_count as u64);
        datagram_count
    }

    fn wait_for_input(&self, inbox: &Inbox, status_deadline_ns: i64, has_received: bool) {
        let is_busy = !self.ids_in_flight.is_empty() || self.effects.committer.is_committing();
        let idle_interval_ns = (BUFFERED_HEARTBEATS_NS / self.slots.len() as i64).min(MAX_IDLE_INTERVAL_NS);
        let interval_ns = if is_busy { idle_interval_ns.min(BUSY_INTERVAL_NS) } else { idle_interval_ns };
        let deadline_ns = self.timers.first().map_or(i64::MAX, |&(deadline_ns, _)| deadline_ns).min(status_deadline_ns);
        let timeout_ns = if has_received { 0 } else { deadline_ns.saturating_sub(read_monotonic_ns()) };
        let timeout = Timespec { tv_sec: 0, tv_nsec: timeout_ns.clamp(interval_ns, STATUS_INTERVAL_NS) };
        let mut descriptors =
            [PollFd::new(&inbox.event_descriptor, PollFlags::IN), PollFd::new(&self.effects.socket, PollFlags::IN)];
        // An interrupted wait is an early pass.
        let _ = poll(&mut descriptors[..if has_received { 1 } else { 2 }], Some(&timeout));
        if !descriptors[0].revents().is_empty() {
            inbox.clear_readiness();
        }
    }

    fn shut_down(mut self, inbox: &Inbox) {
        (0..self.slots.len()).for_each(|index| self.call_node(index, N::shut_down));
        let deadline = Instant::now() + FINAL_COMMIT_TIMEOUT;
        self.effects.committer.start_commit();
        while self.effects.committer.is_committing() {
            match inbox.queue.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(Input::Commit(result)) => self.handle_commit(result),
                Ok(Input::Request(_)) => {}
                // Nobody has seen what is not durable, so this equals a crash, which the next boot repairs.
                Err(_) => return,
            }
            self.effects.committer.start_commit();
        }
        self.effects.committer.stop_thread();
    }

    fn get_index(&self, aircraft: u32) -> usize {
        (aircraft - self.gateway.get_aircraft_range().start) as usize
    }

    fn poll_node(&mut self, index: usize) {
        let deadline_ns = self.call_node(index, N::poll).deadline_ns;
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
                    let Some(addresses) = slot.addresses.get(receiver.get_index()) else { continue };
                    let (address, datagram) = (addresses[class as usize], &self.outbox.bytes[datagram]);
                    if !self.effects.committer.hold_datagram(aircraft, address, datagram) {
                        self.effects.send_datagram(address, datagram);
                    }
                }
                Action::Record(event) => self.effects.record_event(aircraft, Process::GATEWAY, now_ns, event),
                Action::Journal(record) => {
                    self.effects.add_write(aircraft, record.order.id.clone(), Change::Record(record));
                }
                Action::Actuate(_) | Action::Append(_) | Action::Rewrite(_) => {}
            }
        }
        self.outbox.clear();
        result
    }
}

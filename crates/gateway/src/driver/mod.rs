//! The thread that connects the gateway's core to its socket, its clocks and its replica, and publishes all changes.
//!
//! Each turn of its loop does a bounded amount of each kind of work, so none waits for a backlog of another.
//!
//! 400 aircraft send 2,000 packets a second, and a wake-up costs far more than a packet. After it has
//! received something the driver therefore ignores its socket and its timers for an interval, and then handles what has
//! collected. The interval is short while a receipt is due, and requests and commits end it at once.

mod aircraft;
mod commits;
mod datagrams;
mod ground_links;
mod journal;
mod leadership;
mod links;
mod recorder;
mod statuses;
mod workers;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use gerrow_gateway_core::Time;
use gerrow_gateway_core::leader::{Leader, UplinkNode};
use gerrow_gateway_core::refresh::STATUS_INTERVAL_NS;
use gerrow_gateway_core::status_table::StatusTable;
use gerrow_journal::inbox::{Inbox, Input, Request};
use gerrow_journal::{JournalReader, is_damage, read_unix_time_us};
use gerrow_record::{CommandId, Event, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{DatagramSocket, ReceiveBatch, watchdog};
use gerrow_uplink::{JournalId, Uplink};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::aircraft::TurnWork;
use self::ground_links::GroundLinks;
use self::leadership::{Caller, Leadership};
pub use self::recorder::Recorder;
pub use self::statuses::create_initial_status;
use self::workers::Workers;
use crate::handle::Roster;
use crate::{AircraftLink, Gateway, LinkUpdate};

/// The least time between two wake-ups, with and without commands in flight.
const BUSY_INTERVAL_NS: i64 = 400_000;
const MAX_IDLE_INTERVAL_NS: i64 = 10_000_000;
/// One aircraft sends about 100 packets in this time, which a socket buffer of the default size holds.
const BUFFERED_HEARTBEATS_NS: i64 = 20_000_000_000;
/// Exceeds the answers to the polls of one turn. Any that the socket dropped would cause further challenges.
const MAX_TURN_DATAGRAMS: usize = 1024;
const MAX_TURN_INPUTS: usize = 256;
const MAX_TURN_QUEUES: usize = 64;
/// While receipts wait in the socket, each further command would only add its renewals.
const MAX_BACKLOG_TURN_QUEUES: usize = 8;
/// The processes that stop together with the gateway send their last observations with the notice of their stop.
const FINAL_RECEIVE_DURATION: Duration = Duration::from_millis(100);
/// A leader that stops at the same time needs a follower for its last commit.
const FOLLOWER_STOP_DELAY: Duration = Duration::from_millis(400);
const FINAL_COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

fn read_time() -> Time {
    Time { monotonic_ns: read_monotonic_ns(), unix_us: read_unix_time_us() }
}

pub struct Driver<'a, N> {
    gateway: &'a Gateway,
    /// By the aircraft's index, which it keeps while this process runs.
    links: Vec<AircraftLink>,
    /// By index, the number of each served aircraft. Unlike `links`, it stays in the cache.
    served_numbers: Vec<Option<u32>>,
    /// By the aircraft's number.
    indexes: HashMap<u32, usize>,
    /// The roster that the leader's refusals follow.
    followed_roster: Arc<Roster>,
    ground_links: GroundLinks,
    turn_work: TurnWork,
    workers: Workers,
    wrap_uplink: &'a mut dyn FnMut(u32, Uplink) -> N,
    socket: DatagramSocket,
    /// `None` while it is in use.
    receive_batch: Option<ReceiveBatch>,
    recorder: Recorder<'a>,
    reader: JournalReader,
    /// `None` on a follower.
    leadership: Option<Leadership<N>>,
    statuses: StatusTable,
    socket_drop_count: u32,
    forwarding: datagrams::Forwarding,
    last_receive_ns: i64,
    /// Of the changes that have been published.
    journal_id: Option<JournalId>,
    ids_in_flight: HashSet<CommandId>,
    write_failure: Option<String>,
}

impl<'a, N: UplinkNode + Send> Driver<'a, N> {
    pub fn new(
        gateway: &'a Gateway,
        links: Vec<AircraftLink>,
        wrap_uplink: &'a mut dyn FnMut(u32, Uplink) -> N,
        socket: DatagramSocket,
        recorder: Recorder<'a>,
        reader: JournalReader,
    ) -> Result<Self> {
        let mut ground_links = GroundLinks::default();
        for (index, link) in links.iter().enumerate() {
            ground_links.set_link(index, link, &gateway.get_group().membership);
        }
        Ok(Self {
            gateway,
            turn_work: TurnWork::default(),
            workers: Workers::new(links.len())?,
            ground_links,
            statuses: StatusTable::new(links.len()),
            socket_drop_count: 0,
            indexes: links.iter().map(|link| link.node.keys.get_aircraft()).zip(0..).collect(),
            served_numbers: links.iter().map(|link| link.is_served.then_some(link.node.keys.get_aircraft())).collect(),
            followed_roster: Arc::default(),
            links,
            wrap_uplink,
            socket,
            receive_batch: None,
            recorder,
            reader,
            leadership: None,
            forwarding: Default::default(),
            last_receive_ns: read_monotonic_ns(),
            journal_id: None,
            ids_in_flight: HashSet::new(),
            write_failure: None,
        })
    }

    /// Returns whether every write has committed. It fails when the journal turns out to be damaged.
    pub fn run_until_stopped(
        mut self,
        inbox: &Inbox,
        verification_results: &Receiver<Result<()>>,
        mut take_link_updates: impl FnMut() -> Option<LinkUpdate>,
        stop_requested: &AtomicBool,
    ) -> Result<bool> {
        for aircraft in self.gateway.list_active_aircraft() {
            let event = Event::Started { pid: std::process::id() };
            self.recorder.record_event(aircraft, Process::GATEWAY, read_monotonic_ns(), event);
        }
        self.reload_journal()?;
        let mut has_received = false;
        let mut stop_time = None;
        while !stop_requested.load(Ordering::Relaxed)
            || self.is_stop_deferred(*stop_time.get_or_insert_with(Instant::now))
        {
            watchdog::begin_work(read_monotonic_ns());
            anyhow::ensure!(self.gateway.get_group().is_running(), "the journal's replica has stopped");
            if let Ok(Err(error)) = verification_results.try_recv() {
                self.handle_input(Input::ReadFailure(error))?;
            }
            if let Some(LinkUpdate { aircraft, gateways }) = take_link_updates() {
                self.gateway.get_group().replace_links(gateways);
                self.replace_links(aircraft)?;
            }
            let mut input_count = 0;
            for input in inbox.queue.try_iter().take(MAX_TURN_INPUTS) {
                self.handle_input(input)?;
                input_count += 1;
            }
            self.follow_roster();
            let (datagram_count, poll_ns) = (self.receive_datagrams(), read_monotonic_ns());
            has_received |= datagram_count > 0;
            let has_backlog = datagram_count >= MAX_TURN_DATAGRAMS;
            let max_queue_count = if has_backlog { MAX_BACKLOG_TURN_QUEUES } else { MAX_TURN_QUEUES };
            self.start_commit();
            let mut accepting_indexes = BTreeSet::new();
            self.call_leader(|leader, context| accepting_indexes = leader.serve_queues(context, max_queue_count));
            accepting_indexes.into_iter().for_each(|index| self.turn_work.add_poll(index));
            self.workers.is_busy = has_backlog || self.is_busy();
            self.serve_aircraft(has_backlog);
            self.start_commit();
            self.observe_socket(!has_backlog, poll_ns)?;
            self.refresh_statuses();
            if input_count < MAX_TURN_INPUTS && !has_backlog && self.get_deadline_ns() > poll_ns {
                self.wait_for_input(inbox, std::mem::take(&mut has_received));
            }
        }
        watchdog::end_work();
        Ok(self.shut_down(inbox))
    }

    fn is_stop_deferred(&self, request_time: Instant) -> bool {
        let group = self.gateway.get_group();
        let leader = group.view.borrow().leader;
        leader.is_some_and(|leader| leader.index != group.membership.own_index)
            && request_time.elapsed() < FOLLOWER_STOP_DELAY
    }

    fn handle_input(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Request { term, request } => {
                if self.leadership.as_ref().is_some_and(|leadership| leadership.term == term)
                    && let Some(Request { operation, reply, withdrawal }) = self.gateway.divert_request(term, request)
                {
                    self.call_leader(|leader, context| {
                        leader.handle_request(context, operation, Caller { reply, withdrawal })
                    });
                }
            }
            Input::Leadership(term) => self.change_leadership(term)?,
            Input::Applied(applied) => self.handle_applied(applied),
            Input::Reloaded => self.reload_journal()?,
            Input::Statuses(statuses) => self.publish_leader_statuses(statuses),
            Input::Relay { sender, relay } => self.handle_relay(sender, relay),
            Input::WriteFailure(failure) => self.handle_write_failure(failure),
            Input::ReadFailure(error) if is_damage(&error) => return Err(error),
            Input::ReadFailure(_) => {}
        }
        Ok(())
    }

    fn get_deadline_ns(&self) -> i64 {
        self.leadership
            .as_ref()
            .map_or(i64::MAX, |leadership| leadership.get_deadline_ns().min(self.ground_links.get_deadline_ns()))
    }

    fn wait_for_input(&self, inbox: &Inbox, has_received: bool) {
        let idle_interval_ns = (BUFFERED_HEARTBEATS_NS / self.links.len() as i64).min(MAX_IDLE_INTERVAL_NS);
        let interval_ns = if self.is_busy() { idle_interval_ns.min(BUSY_INTERVAL_NS) } else { idle_interval_ns };
        let timeout_ns = if has_received { 0 } else { self.get_deadline_ns().saturating_sub(read_monotonic_ns()) };
        let timeout = Timespec { tv_sec: 0, tv_nsec: timeout_ns.clamp(interval_ns, STATUS_INTERVAL_NS) };
        let mut descriptors =
            [PollFd::new(&inbox.event_descriptor, PollFlags::IN), PollFd::new(&self.socket, PollFlags::IN)];
        watchdog::end_work();
        // An interrupted wait is an early turn.
        let _ = poll(&mut descriptors[..if has_received { 1 } else { 2 }], Some(&timeout));
        if !descriptors[0].revents().is_empty() {
            inbox.clear_readiness();
        }
    }

    fn is_busy(&self) -> bool {
        !self.ids_in_flight.is_empty() || self.has_uncommitted_changes()
    }

    fn has_uncommitted_changes(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.leader.has_uncommitted_changes())
    }

    fn shut_down(mut self, inbox: &Inbox) -> bool {
        let receive_deadline = Instant::now() + FINAL_RECEIVE_DURATION;
        while self.leadership.is_some() && Instant::now() < receive_deadline {
            std::thread::sleep(Duration::from_millis(1));
            self.receive_datagrams();
            self.serve_aircraft(false);
        }
        self.store_pending_events();
        self.call_leader(Leader::shut_down);
        let deadline = Instant::now() + FINAL_COMMIT_TIMEOUT;
        // Nobody has seen what is not durable, so an early end equals a crash, which the next leader repairs.
        while self.has_uncommitted_changes() && Instant::now() < deadline {
            self.start_commit();
            match inbox.queue.recv_timeout(Duration::from_nanos(BUSY_INTERVAL_NS as u64)) {
                Ok(Input::Applied(applied)) => self.handle_applied(applied),
                Ok(Input::Leadership(_)) => break,
                _ => {}
            }
        }
        !self.has_uncommitted_changes()
    }
}

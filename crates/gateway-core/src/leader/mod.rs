//! One leadership of a gateway's aircraft: clients' requests, each aircraft's [`Uplink`], and the commits between them.
//!
//! A host passes in requests, datagrams and the results of commits, calls [`Leader::poll`] at [`Leader::get_deadline_ns`],
//! commits what [`Leader::start_commit`] returns, and performs the [`Output`]s. No call passes over all aircraft, so a
//! commit never waits for the fleet. Aircraft share only the commits and the check that an ID is unused, so a host may also
//! call their nodes on other threads, and pass the results to [`Leader::finish_detached_poll`].

mod admission;
mod commit;
mod console_order;
mod detached;
mod gaps;
mod mavlink;
mod overtaken_ids;
mod recovery;
mod requests;
mod sequences;
mod submission;
#[cfg(test)]
mod tests;

use std::borrow::BorrowMut;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};

use gerrow_api::{AircraftEvent, ApiError};
use gerrow_law::{Envelope, SettingWords};
use gerrow_mavlink::Interpreter;
use gerrow_protocol::message::Message;
use gerrow_protocol::node::{Action, Node, Outbox, TrafficClass, Wakeup};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{CommandId, CommandState, Event, Frame, Process, RejectionCause};
use gerrow_relay::Direction;
use gerrow_uplink::{CommandRecord, JournalId, JournalSummary, Uplink};
use serde::Serialize;

use self::admission::Admission;
use self::commit::Committer;
pub use self::detached::DetachedPoll;
pub use self::recovery::RECOVERY_TIMEOUT_NS;
use self::recovery::RecoveryState;
use self::sequences::{Recipient, Sequence};
use crate::Time;
use crate::events::AlertLatch;
use crate::journal::{Change, Journal, StoredValue, Transaction, ValueEdit};
use crate::operation::Reply;

/// A poll can challenge every process of an aircraft. The host's socket holds the answers of this many aircraft.
const MAX_POLLED_AIRCRAFT: usize = 8;
/// An aircraft's first poll connects to it, which takes a large fleet's new leader up to a second. Those with an open command
/// or a request go first.
const URGENT_FIRST_POLL_NS: i64 = i64::MIN;
const IDLE_FIRST_POLL_NS: i64 = i64::MIN + 1;
/// For each aircraft. The state machine resends what is dropped.
const MAX_EARLY_DATAGRAMS: usize = 4096;

/// An aircraft's [`Uplink`], or a wrapper around it. The calls of [`Node`] get [`Time::monotonic_ns`].
pub trait UplinkNode: Node + BorrowMut<Uplink> {
    /// Returns the `now_ns` for a direct call of the [`Uplink`], whose clock the wrapper may alter.
    fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        host_ns
    }

    /// Lets the wrapper emulate the aircraft's ground link. It calls `deliver` with each copy of `packet` that passes, and
    /// the time at which it does.
    fn transmit_packet(
        &mut self,
        host_ns: i64,
        _direction: Direction,
        packet: &[u8],
        mut deliver: impl FnMut(&[u8], i64),
    ) {
        deliver(packet, host_ns);
    }
}

impl UplinkNode for Uplink {}

/// Where the reply to a request goes.
pub trait Requester {
    /// Returns whether the client may have gone. It may then have sent the command that replaces a held one.
    fn has_withdrawn(&self) -> bool;
}

/// What the host lends to each call.
pub struct Context<'a, N> {
    pub now: Time,
    /// By the aircraft's index.
    pub nodes: &'a mut [N],
    pub journal: &'a dyn Journal,
}

impl<N: UplinkNode> Context<'_, N> {
    pub fn get_uplink(&self, index: usize) -> &Uplink {
        self.nodes[index].borrow()
    }

    pub fn get_local_ns(&self, index: usize) -> i64 {
        self.nodes[index].convert_to_local_ns(self.now.monotonic_ns)
    }
}

#[derive(Clone, Debug, Hash)]
pub struct Datagram {
    /// The aircraft's index.
    pub index: usize,
    pub receiver: Process,
    pub class: TrafficClass,
    pub bytes: Vec<u8>,
    /// See [`Uplink::get_send_frame`].
    send_frame: Option<Frame>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a box would allocate for every event")]
pub enum Output<R> {
    /// Every write on which it depends is durable.
    Send(Datagram),
    /// An event of the gateway, for the flight record.
    Record {
        aircraft: u32,
        event: Event,
    },
    Reply(R, Result<Reply, ApiError>),
}

#[derive(Clone)]
pub struct LeaderConfig {
    pub journal_id: JournalId,
    /// The monotonic time since which this replica has known the journal's epoch.
    pub epoch_start_ns: i64,
    pub envelope: Envelope,
    pub initial_settings: SettingWords,
    /// Drawn for each leadership. MAVLink's tickets derive from it.
    pub random_seed: u64,
}

#[derive(Clone)]
struct AircraftState {
    number: u32,
    next_poll_ns: i64,
    progressing_gap_count: usize,
    alert: AlertLatch,
    recovery: RecoveryState,
    /// Those that wait for the report of their send frame, and for no commit.
    early_datagrams: VecDeque<Datagram>,
}

/// To the aircraft, each new leader is a restarted gateway. Dropping it drops the requests that it has not answered.
#[derive(Clone)]
pub struct Leader<R> {
    config: LeaderConfig,
    aircraft: Vec<AircraftState>,
    /// By number, the index of each served aircraft.
    indexes: BTreeMap<u32, usize>,
    /// By aircraft, the reply to a submission whose ID is not stored.
    refusals: BTreeMap<u32, ApiError>,
    paused_aircraft: BTreeSet<u32>,
    /// Each aircraft's `next_poll_ns` and index.
    poll_timers: BTreeSet<(i64, usize)>,
    /// The indexes of the aircraft that have a gap.
    gap_indexes: BTreeSet<usize>,
    /// Of the commands that this leader has accepted, and that have no committed outcome.
    accepted_ids: BTreeSet<CommandId>,
    admission: Admission<Recipient<R>>,
    committer: Committer<Recipient<R>>,
    sequences: BTreeMap<u64, Sequence<R>>,
    interpreter: Interpreter,
    write_failure: Option<String>,
    outbox: Outbox,
    outputs: VecDeque<Output<R>>,
}

impl<R: Requester> Leader<R> {
    /// `identity_edit` stores a new journal ID.
    pub fn new(config: LeaderConfig, identity_edit: Option<ValueEdit>) -> Self {
        let mut committer = Committer::default();
        if let Some(edit) = identity_edit {
            committer.add_edit(edit, None);
            committer.add_edit(console_order::create_reset_edit(), None);
        }
        Self {
            interpreter: Interpreter::new(config.journal_id, config.random_seed),
            config,
            aircraft: Vec::new(),
            indexes: BTreeMap::new(),
            refusals: BTreeMap::new(),
            paused_aircraft: BTreeSet::new(),
            poll_timers: BTreeSet::new(),
            gap_indexes: BTreeSet::new(),
            accepted_ids: BTreeSet::new(),
            admission: Admission::default(),
            committer,
            sequences: BTreeMap::new(),
            write_failure: None,
            outbox: Outbox::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Serves aircraft `number`, whose node the host creates from `summary`. `index` is the next, or that of a released one.
    pub fn add_aircraft(&mut self, index: usize, number: u32, summary: &JournalSummary, alert: AlertLatch) {
        let next_poll_ns = if summary.open.is_empty() { IDLE_FIRST_POLL_NS } else { URGENT_FIRST_POLL_NS };
        let state = AircraftState {
            number,
            next_poll_ns,
            progressing_gap_count: 0,
            alert,
            recovery: RecoveryState::new(summary),
            early_datagrams: VecDeque::new(),
        };
        crate::put_element(&mut self.aircraft, index, state);
        self.indexes.insert(number, index);
        self.interpreter.invalidate_aircraft(number);
        self.poll_timers.insert((next_poll_ns, index));
        self.gap_indexes.insert(index);
    }

    /// Stops calling the aircraft's node. Its rows still answer retries.
    pub fn release_aircraft(&mut self, index: usize) {
        self.indexes.remove(&self.get_aircraft(index));
        self.poll_timers.remove(&(self.aircraft[index].next_poll_ns, index));
        self.gap_indexes.remove(&index);
    }

    /// From now on a new command of one of these aircraft gets its error, also if it is already held. One of
    /// `paused_aircraft` gets a transient error, unless it is protective.
    pub fn set_refusals(&mut self, refusals: BTreeMap<u32, ApiError>, paused_aircraft: BTreeSet<u32>) {
        (self.refusals, self.paused_aircraft) = (refusals, paused_aircraft);
    }

    /// Reports an open command of an aircraft that this gateway no longer serves. It is settled if that returns.
    pub fn abandon_command(&mut self, now: Time, aircraft: u32, record: CommandRecord) {
        if record.state != CommandState::Unknown {
            let record = CommandRecord {
                state: CommandState::Unknown,
                reason: Some("this gateway no longer serves its aircraft".into()),
                bound_frame: None,
                rejection_cause: record.rejection_cause.or(Some(RejectionCause::GatewayRestarted)),
                accepted_by: None,
                ..record
            };
            self.committer.add_write(now, aircraft, record.spec.id.clone(), Change::Record(Box::new(record)));
        }
    }

    pub fn get_journal_id(&self) -> JournalId {
        self.config.journal_id
    }

    pub fn handle_datagram(&mut self, context: &mut Context<impl UplinkNode>, index: usize, datagram: &[u8]) {
        if !self.is_served(index) {
            return;
        }
        context.nodes[index].handle_datagram(context.now.monotonic_ns, datagram, &mut self.outbox);
        self.perform_actions(context, index);
        self.request_poll(index, context.now);
    }

    /// Makes an aircraft due for a poll, behind those that already are.
    pub fn request_poll(&mut self, index: usize, now: Time) {
        self.schedule_poll(index, self.aircraft[index].next_poll_ns.min(now.monotonic_ns));
    }

    /// Performs a bounded share of the work that is due.
    pub fn poll(&mut self, context: &mut Context<impl UplinkNode>) {
        for _ in 0..MAX_POLLED_AIRCRAFT {
            self.serve_next_queue(context);
            self.poll_after_submissions(context);
            if let Some(&(_, index)) = self.poll_timers.first().filter(|timer| timer.0 <= context.now.monotonic_ns) {
                self.poll_node(context, index);
            }
        }
    }

    /// Returns when [`Self::poll`] or [`Self::start_commit`] next has work.
    pub fn get_deadline_ns(&self) -> i64 {
        let poll_ns = self.poll_timers.first().map(|&(poll_ns, _)| poll_ns);
        let deadlines_ns =
            [poll_ns, self.admission.get_deadline_ns(self.is_saturated()), self.committer.get_start_ns()];
        deadlines_ns.into_iter().flatten().min().unwrap_or(i64::MAX)
    }

    /// Returns whether an aircraft has been due for a poll since before `now_ns`.
    pub fn has_overdue_poll(&self, now_ns: i64) -> bool {
        self.poll_timers.first().is_some_and(|&(poll_ns, _)| poll_ns < now_ns)
    }

    /// Returns the next transaction, if it is due. The host calls [`Self::handle_commit`] for each, in their order.
    pub fn start_commit(&mut self, now: Time) -> Option<Transaction> {
        self.committer.start_commit(now)
    }

    pub fn has_uncommitted_changes(&self) -> bool {
        !self.committer.is_idle()
    }

    pub fn pop_output(&mut self) -> Option<Output<R>> {
        self.outputs.pop_front()
    }

    /// Lets each node make its last writes.
    pub fn shut_down(&mut self, context: &mut Context<impl UplinkNode>) {
        for index in Vec::from_iter(self.indexes.values().copied()) {
            context.nodes[index].shut_down(context.now.monotonic_ns, &mut self.outbox);
            self.perform_actions(context, index);
        }
    }

    fn store_alert(&mut self, index: usize) {
        self.committer.add_events(Vec::new(), self.aircraft[index].alert.take_change());
    }

    pub(crate) fn store_events(&mut self, events: Vec<AircraftEvent>) {
        self.committer.add_events(events, None);
    }

    /// Stores `value` in the transaction of the last write.
    pub(crate) fn put_value(&mut self, key: String, value: &impl Serialize) {
        self.committer.put_value(StoredValue::encode_json(key, value));
    }

    /// Returns the JSON text of a value, which is uncommitted if [`Self::put_value`] has just stored it.
    fn find_value(&self, context: &Context<impl UplinkNode>, key: &str) -> Result<Option<String>, ApiError> {
        self.committer.find_value(key).map_or_else(|| context.journal.find_value(key), |json| Ok(Some(json.to_owned())))
    }

    pub(crate) fn get_aircraft(&self, index: usize) -> u32 {
        self.aircraft[index].number
    }

    fn is_served(&self, index: usize) -> bool {
        self.indexes.contains_key(&self.get_aircraft(index))
    }

    fn find_index(&self, aircraft: u32) -> Result<usize, ApiError> {
        crate::find_aircraft(&self.indexes, aircraft).copied()
    }

    fn expedite_first_poll(&mut self, aircraft: u32) {
        if let Some(&index) =
            self.indexes.get(&aircraft).filter(|&&index| self.aircraft[index].next_poll_ns == IDLE_FIRST_POLL_NS)
        {
            self.schedule_poll(index, URGENT_FIRST_POLL_NS);
        }
    }

    fn schedule_poll(&mut self, index: usize, poll_ns: i64) {
        let previous_ns = std::mem::replace(&mut self.aircraft[index].next_poll_ns, poll_ns);
        if previous_ns != poll_ns {
            self.poll_timers.remove(&(previous_ns, index));
            self.poll_timers.insert((poll_ns, index));
        }
    }

    fn poll_node(&mut self, context: &mut Context<impl UplinkNode>, index: usize) {
        self.release_early_datagrams(context, index);
        context.nodes[index].borrow_mut().set_commit_latency(self.committer.estimate_latency_ns());
        let wakeup = context.nodes[index].poll(context.now.monotonic_ns, &mut self.outbox);
        self.finish_poll(context, index, wakeup);
    }

    fn release_early_datagrams(&mut self, context: &Context<impl UplinkNode>, index: usize) {
        let is_sendable = |datagram: &mut Datagram| may_send(context, datagram);
        while let Some(datagram) = self.aircraft[index].early_datagrams.pop_front_if(is_sendable) {
            self.outputs.push_back(Output::Send(datagram));
        }
    }

    fn finish_poll(&mut self, context: &mut Context<impl UplinkNode>, index: usize, mut wakeup: Wakeup) {
        let (now_ns, aircraft, journal) = (context.now.monotonic_ns, self.get_aircraft(index), context.journal);
        if context.get_uplink(index).needs_journal() {
            self.perform_actions(context, index);
            let uplink: &mut Uplink = context.nodes[index].borrow_mut();
            // The journal has reported an error to its host, and the next poll repeats the read.
            let _ = uplink.read_journal(&mut self.outbox, &mut |id| journal.find_record(aircraft, id));
            wakeup = context.nodes[index].poll(now_ns, &mut self.outbox);
        }
        self.perform_actions(context, index);
        self.committer.unpolled_indexes.remove(&index);
        self.aircraft[index].recovery.confirm_open_commands(context.get_uplink(index));
        self.schedule_poll(index, wakeup.deadline_ns);
    }

    /// Performs the actions of the last call of a node.
    fn perform_actions(&mut self, context: &Context<impl UplinkNode>, index: usize) {
        let (aircraft, uplink) = (self.get_aircraft(index), context.get_uplink(index));
        let mut outbox = std::mem::take(&mut self.outbox);
        for action in outbox.actions.drain(..) {
            match action {
                Action::Send { receiver, class, datagram } => {
                    let (bytes, send_frame) = (outbox.bytes[datagram].to_vec(), uplink.get_send_frame());
                    let datagram = Datagram { index, receiver, class, bytes, send_frame };
                    if is_status_request(&datagram.bytes) {
                        self.outputs.push_back(Output::Send(datagram));
                    } else if let Some(datagram) = self.committer.hold_datagram(aircraft, datagram) {
                        self.release_datagram(context, datagram);
                    }
                }
                Action::Record(event) => self.outputs.push_back(Output::Record { aircraft, event }),
                Action::Journal(record) => {
                    self.committer.add_write(context.now, aircraft, record.spec.id.clone(), Change::Record(record));
                }
                Action::JournalChain(write) => self.committer.add_chain_write(context.now, aircraft, *write),
                Action::Actuate(_)
                | Action::Append(_)
                | Action::Rewrite(_)
                | Action::Rotate(_)
                | Action::ReadLog { .. }
                | Action::SyncLog { .. } => {}
            }
        }
        outbox.clear();
        self.outbox = outbox;
        self.observe_gaps(context, index);
    }

    /// Sends `datagram`, which waits for no commit, as soon as its send frame is reported.
    fn release_datagram(&mut self, context: &Context<impl UplinkNode>, datagram: Datagram) {
        let early_datagrams = &mut self.aircraft[datagram.index].early_datagrams;
        if may_send(context, &datagram) {
            self.outputs.push_back(Output::Send(datagram));
        } else if early_datagrams.len() < MAX_EARLY_DATAGRAMS {
            early_datagrams.push_back(datagram);
        }
    }
}

fn may_send(context: &Context<impl UplinkNode>, datagram: &Datagram) -> bool {
    datagram.send_frame.is_none_or(|frame| context.get_uplink(datagram.index).is_frame_reported(frame))
}

/// Returns whether `datagram` only asks a process about itself. That depends on no write, and a disk that fails must not
/// make the process look silent.
fn is_status_request(datagram: &[u8]) -> bool {
    matches!(
        decode_unauthenticated(datagram),
        Some((_, Message::Challenge { .. } | Message::ObservationRequest { .. }))
    )
}

/// Covers what waits, by which a model checker recognizes a state that it has seen.
impl<R> Hash for Leader<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.config.journal_id, &self.accepted_ids, &self.admission, &self.committer).hash(hasher);
        self.aircraft.iter().for_each(|aircraft| aircraft.early_datagrams.hash(hasher));
    }
}

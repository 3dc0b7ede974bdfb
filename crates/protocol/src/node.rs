//! The boundary between a state machine and whatever drives it: the Linux runtime or the simulator.

use std::ops::Range;

pub use gerrow_law::driver::{
    DiscreteReply, DiscreteRequest, SensorDriver, SurfaceReport, SurfaceRequest, SurfacesActuation,
};
use gerrow_record::{Event, Process, Topology};

use crate::command_record::{ChainWrite, CommandRecord};
use crate::keys::KeyRing;
use crate::message::{ChainEntry, Condition, RecordRequest};

/// A state machine. `now_ns` is the process's local monotonic clock, read after the input arrived.
///
/// A driver passes in every waiting input, background socket first, then calls [`Node::poll`] once, and then
/// performs the actions of the outbox in order.
pub trait Node {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox);

    /// Like [`Node::handle_datagram`], with `Some` for a datagram of a [timestamped](TrafficClass::is_timestamped) class.
    /// `queued_ns` estimates its time in the queue. A step of the wall clock makes it wrong, so only liveness may depend on it.
    fn handle_queued_datagram(&mut self, now_ns: i64, _queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        self.handle_datagram(now_ns, datagram, outbox);
    }

    /// Passes a discrete actuator its device's reply to an [`Actuation::Discrete`].
    fn handle_device_reply(&mut self, _now_ns: i64, _reply: DiscreteReply, _outbox: &mut Outbox) {}

    /// Passes a lane a report of its surface. A driver looks for one at each wake-up, and need not wake for it.
    fn handle_surface_report(&mut self, _now_ns: i64, _report: &SurfaceReport, _outbox: &mut Outbox) {}

    /// Passes a controller the result of an [`Action::ReadLog`] or an [`Action::SyncLog`].
    fn handle_log_reply(&mut self, _now_ns: i64, _reply: LogReply, _outbox: &mut Outbox) {}

    /// Says whether the node's flight record or file has `condition`, which an onboard node reports and doesn't act on.
    fn set_condition(&mut self, _condition: Condition, _is_active: bool) {}

    /// Passes the keys of a newer version of the aircraft's configuration.
    fn replace_keys(&mut self, _keys: &KeyRing) {}

    /// Acts on the inputs so far and on expired timers.
    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup;

    /// Records what is still unrecorded, before an orderly exit.
    fn shut_down(&mut self, _now_ns: i64, _outbox: &mut Outbox) {}

    /// Adds the memory that the next wake-up will probably use.
    fn list_working_set(&self, set: &mut crate::WorkingSet) {
        set.add_value(self);
    }
}

/// When a node must be polled again, besides on a prompt datagram.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wakeup {
    /// On the local clock; always after the `now_ns` of the poll.
    pub deadline_ns: i64,
    /// Whether a datagram on the background socket must wake the node too.
    pub on_background: bool,
}

/// Selects one of the two sockets of a process, or for the gateway of each relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TrafficClass {
    /// Wakes the receiver.
    Prompt,
    /// Waits until the receiver wakes for another reason, unless that has set [`Wakeup::on_background`].
    Background,
}

impl TrafficClass {
    /// Returns whether `process` has the socket of this class.
    pub fn is_bound_by(self, process: Process, topology: Topology) -> bool {
        let is_paired_lane = topology.has_redundant_lanes() && Process::LANES[..2].contains(&process);
        self == Self::Prompt || process.is_computer() || process == Process::GATEWAY || is_paired_lane
    }

    /// Returns whether a driver measures the `queued_ns` of [`Node::handle_queued_datagram`]. Only three lanes send
    /// samples, votes and acceptances in this class, and their time in the queue is no congestion.
    pub fn is_timestamped(self, topology: Topology) -> bool {
        self == Self::Background && topology.has_redundant_lanes()
    }
}

/// What an actuator passes to its device. A node gives each `deadline_ns` on its local clock.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Actuation {
    Surfaces(SurfacesActuation),
    SurfaceRequest(SurfaceRequest),
    Discrete(DiscreteRequest),
}

impl Actuation {
    /// Returns the deadline, for a driver whose host's clock is not the node's local clock.
    pub fn get_deadline_mut(&mut self) -> Option<&mut i64> {
        match self {
            Self::Surfaces(actuation) => Some(&mut actuation.deadline_ns),
            Self::SurfaceRequest(request) => request.closure.as_mut().map(|closure| &mut closure.deadline_ns),
            Self::Discrete(request) => request.operation.get_deadline_mut(),
        }
    }
}

/// The result of the action with this `id`.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct LogReply {
    pub id: u64,
    pub entries: Vec<ChainEntry>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Send the range `datagram` of [`Outbox::bytes`].
    Send { receiver: Process, class: TrafficClass, datagram: Range<usize> },
    /// Write the event to the flight recorder, with the host's time at the `now_ns` of the call.
    Record(Event),
    /// Pass it to the actuator's device, without blocking the node.
    Actuate(Actuation),
    /// Append an entry to the process's file and sync it, without blocking the node.
    Append(Vec<u8>),
    /// Replace the process's file atomically with these entries and sync it, without blocking the node.
    Rewrite(Vec<Vec<u8>>),
    /// Like [`Action::Rewrite`], but the replaced file is kept as a segment of the log, which a start does not read.
    Rotate(Vec<Vec<u8>>),
    /// Answer `request` from all entries that were written to the log, without blocking the node. Of a record's entries,
    /// the answer has the one that supersedes the others.
    ReadLog { id: u64, request: RecordRequest },
    /// Reply, with no entries, once all earlier writes are durable.
    SyncLog { id: u64 },
    /// Gateway only: store the record under its ID, as [`CommandRecord::supersedes`] allows. It must be durable
    /// before any later datagram is sent and before a client sees it.
    Journal(Box<CommandRecord>),
    /// Gateway only: like [`Action::Journal`], and atomic.
    JournalChain(Box<ChainWrite>),
}

/// The actions that a node asks for. The driver clears and reuses it, so the frame path does not allocate.
#[derive(Clone, Debug, Default)]
pub struct Outbox {
    pub actions: Vec<Action>,
    pub bytes: Vec<u8>,
}

impl Outbox {
    pub fn record_event(&mut self, event: Event) {
        self.actions.push(Action::Record(event));
    }

    pub fn send_datagram(&mut self, receiver: Process, class: TrafficClass, datagram: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(datagram);
        self.actions.push(Action::Send { receiver, class, datagram: start..self.bytes.len() });
    }

    pub fn clear(&mut self) {
        self.actions.clear();
        self.bytes.clear();
    }
}

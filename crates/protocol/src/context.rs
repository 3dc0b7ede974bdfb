//! What each onboard role implements, and what it can see and do during one call.

use std::sync::Arc;

use gerrow_law::Law;
use gerrow_record::{Event, FRAME_NS, Frame, Note, Process, Role, Topology};

use crate::clock::FrameClock;
use crate::config::{BootId, MAX_CLOCK_LEAD_NS, MAX_HOP_DELAY_NS, Tuning};
use crate::congestion::InputDelays;
use crate::keys::KeyRing;
use crate::message::{LogEntry, Message, RoleReport};
use crate::node::{DiscreteReply, LogReply, Outbox, SurfaceReport, TrafficClass};
use crate::trigger::select_class;
use crate::wire::Codec;

/// The costly operations, such as a signature check or a recomputed frame, that one computer can cause in a frame.
const COSTLY_OPERATIONS_PER_FRAME: u8 = 12;

/// The part of a process that differs by role.
pub trait Machine {
    /// `sender` is authenticated, but may lie if it is a computer or a sensor.
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context);

    fn handle_device_reply(&mut self, _reply: DiscreteReply, _context: &mut Context) {}

    fn handle_surface_report(&mut self, _report: &SurfaceReport, _context: &mut Context) {}

    fn handle_log_reply(&mut self, _reply: LogReply, _context: &mut Context) {}

    /// Called only while the clock is synchronized.
    fn poll(&mut self, context: &mut Context);

    fn shut_down(&mut self, _context: &mut Context) {}

    /// Returns whether the gateway may count on the process, given a synchronized clock.
    fn is_ready(&self) -> bool {
        true
    }

    fn create_report(&self, frame: Frame) -> RoleReport;

    /// Adds what the next frame will use of the role's heap.
    fn list_heap(&self, _set: &mut crate::WorkingSet) {}
}

/// What every onboard process has, whatever its role.
#[derive(Clone)]
pub struct Endpoint {
    pub codec: Codec,
    pub law: Arc<dyn Law>,
    pub clock: FrameClock,
    pub tuning: Tuning,
    pub boot: BootId,
    pub is_heartbeat_due: bool,
    /// Only with three lanes.
    pub input_delays: Option<Box<InputDelays>>,
    /// For each computer, the latest frame in which it caused costly operations, and how many.
    pub costly_operations: [(Frame, u8); 5],
}

pub struct Context<'a> {
    pub endpoint: &'a mut Endpoint,
    pub outbox: &'a mut Outbox,
    /// The earliest time, on [`FrameClock::get_now_ns`], at which the role asked to be polled.
    pub deadline_ns: Option<i64>,
    pub wakes_on_background: bool,
    /// How far the send time of the message that is being handled is ahead of this clock.
    pub sender_lead_ns: i64,
    /// The longest that it can have waited in the background socket's queue without waking this process.
    pub max_queued_ns: i64,
    local_ns: i64,
}

impl<'a> Context<'a> {
    pub fn new(endpoint: &'a mut Endpoint, local_ns: i64, outbox: &'a mut Outbox) -> Self {
        endpoint.clock.advance_to(local_ns);
        Self {
            endpoint,
            outbox,
            deadline_ns: None,
            wakes_on_background: false,
            sender_lead_ns: 0,
            max_queued_ns: 0,
            local_ns,
        }
    }

    pub fn get_clock(&self) -> &FrameClock {
        &self.endpoint.clock
    }

    pub fn get_frame(&self) -> Frame {
        self.endpoint.clock.get_frame()
    }

    pub fn get_now_ns(&self) -> i64 {
        self.endpoint.clock.get_now_ns()
    }

    /// Returns the end of `frame` on the local clock, which is the deadline of an actuation.
    pub fn compute_device_deadline_ns(&self, frame: Frame) -> i64 {
        let remaining_ns = (frame + 1).get_start_ns().saturating_sub(self.get_clock().get_frame_time_ns());
        self.local_ns.saturating_add(remaining_ns)
    }

    pub fn get_keys(&self) -> &KeyRing {
        &self.endpoint.codec.keys
    }

    pub fn get_process(&self) -> Process {
        self.get_keys().get_process()
    }

    /// Returns whether the clock of the message's sender may be further ahead of this one than a healthy clock can be.
    pub fn is_sender_ahead(&self) -> bool {
        self.is_lead_excessive(self.sender_lead_ns)
    }

    /// P4: like [`Self::is_sender_ahead`], at the earliest time at which the message can have arrived.
    pub fn can_queue_hide_lead(&self) -> bool {
        self.is_lead_excessive(self.sender_lead_ns.saturating_add(self.max_queued_ns))
    }

    /// P4: returns whether the message is read before `frame`, and can have arrived before a healthy clock is in that frame.
    pub fn can_precede_frame(&self, frame: Frame) -> bool {
        let remaining_ns = frame.get_start_ns().saturating_sub(self.get_clock().get_frame_time_ns());
        self.max_queued_ns > 0
            && remaining_ns > 0
            && self.is_lead_excessive(remaining_ns.saturating_add(self.max_queued_ns))
    }

    fn is_lead_excessive(&self, lead_ns: i64) -> bool {
        let clock = self.get_clock();
        // The datagram's own hop hides half of the clocks' uncertainty.
        !clock.is_synchronized() || lead_ns > MAX_CLOCK_LEAD_NS.max(clock.get_uncertainty_ns() / 2)
    }

    /// Returns whether the message took over half a frame longer than usual, or else this clock is ahead by that much.
    pub fn is_sender_behind(&self) -> bool {
        self.sender_lead_ns < -FRAME_NS / 2 - self.get_clock().get_round_trip_ns()
    }

    /// Returns whether the input takes so long that the answer to a request would come too late for its frame.
    pub fn is_congested(&self) -> bool {
        self.compute_input_delay_ns() > MAX_HOP_DELAY_NS.max(self.get_clock().get_min_round_trip_ns())
    }

    /// Returns whether the input takes so long that this process's news of a frame would be outdated.
    pub fn is_lagging(&self) -> bool {
        self.compute_input_delay_ns() > FRAME_NS / 2 + self.get_clock().get_min_round_trip_ns()
    }

    fn compute_input_delay_ns(&self) -> i64 {
        let Some(delays) = &self.endpoint.input_delays else { return 0 };
        let senders = match self.get_process().get_role() {
            Role::Channel(_) => Process::SENSORS,
            Role::Controller(_) => Process::CHANNELS,
            _ => Process::LANES,
        };
        delays.compute_delay_ns(senders, self.get_frame())
    }

    pub fn get_topology(&self) -> Topology {
        self.get_keys().get_topology()
    }

    pub fn get_hop_delay_ns(&self) -> i64 {
        i64::from(self.endpoint.tuning.hop_delay_us) * 1000
    }

    /// Sends on the prompt socket, to each of `receivers` but this process.
    pub fn send_message(&mut self, receivers: impl IntoIterator<Item = Process>, message: &Message) {
        self.send_in_class(receivers, TrafficClass::Prompt, message);
    }

    pub fn send_in_class(
        &mut self,
        receivers: impl IntoIterator<Item = Process>,
        class: TrafficClass,
        message: &Message,
    ) {
        self.send_in_classes(receivers.into_iter().map(|receiver| (receiver, class)), message);
    }

    /// Sends a message of the frame's first attempt, which wakes no receiver that has another [trigger](crate::trigger).
    pub fn send_first_attempt(&mut self, receivers: impl IntoIterator<Item = Process>, message: &Message) {
        let (sender, topology) = (self.get_process(), self.get_topology());
        let receivers = receivers.into_iter().map(|receiver| (receiver, select_class(sender, receiver, topology)));
        self.send_in_classes(receivers, message);
    }

    pub fn send_in_classes(&mut self, receivers: impl Iterator<Item = (Process, TrafficClass)>, message: &Message) {
        let sent_ns = self.endpoint.clock.get_frame_time_ns();
        self.endpoint.codec.send_in_classes(sent_ns, receivers, message, self.outbox);
    }

    pub fn record_event(&mut self, event: Event) {
        self.outbox.record_event(event);
    }

    pub fn record_note(&mut self, note: Note) {
        self.record_event(Event::Note { frame: self.get_frame(), note });
    }

    pub fn wake_at(&mut self, deadline_ns: i64) {
        self.deadline_ns = Some(self.deadline_ns.map_or(deadline_ns, |earliest_ns| earliest_ns.min(deadline_ns)));
    }

    /// Returns true at once and then every `interval_ns`, and asks to be polled for that.
    pub fn poll_interval(&mut self, next_ns: &mut Option<i64>, interval_ns: i64) -> bool {
        let now_ns = self.get_now_ns();
        let is_due = next_ns.is_none_or(|next_ns| now_ns >= next_ns);
        self.wake_at(*next_ns.insert(next_ns.filter(|_| !is_due).unwrap_or(now_ns + interval_ns)));
        is_due
    }

    pub fn wake_in_frame(&mut self, frame: Frame, offset_ns: i64) {
        self.wake_at(self.get_clock().convert_frame_time(frame.get_start_ns().saturating_add(offset_ns)));
    }

    /// Returns whether `frame` is `offset_ns` old, and otherwise asks to be polled when it is.
    pub fn wait_in_frame(&mut self, frame: Frame, offset_ns: i64) -> bool {
        let has_passed = self.get_clock().get_frame_time_ns() >= frame.get_start_ns().saturating_add(offset_ns);
        if !has_passed {
            self.wake_in_frame(frame, offset_ns);
        }
        has_passed
    }

    /// Returns whether `sender` may cause one more costly operation in this frame.
    pub fn admit_costly_operation(&mut self, sender: Process) -> bool {
        let frame = self.get_frame();
        let Some(spent) = self.endpoint.costly_operations.get_mut(sender.get_index()) else { return true };
        *spent = (frame, if spent.0 == frame { spent.1.saturating_add(1) } else { 1 });
        spent.1 <= COSTLY_OPERATIONS_PER_FRAME
    }

    pub fn verify_entry(&mut self, sender: Process, entry: &LogEntry) -> bool {
        self.admit_costly_operation(sender) && entry.verify_origin(self.get_keys(), sender)
    }
}

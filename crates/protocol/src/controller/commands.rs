//! P2 and F2: the shared command log, and the delivery of non-repeatable commands.
//!
//! Both controllers get every binding, receipt and final record. Each passes on what it logs, and reads the other's log
//! for what it has missed. The standby times each command by itself, since an active controller can deliver frames and
//! withhold a command. It first asks the actuator, and sends only what was never confirmed.

use std::collections::{BTreeMap, VecDeque};

use gerrow_record::{Event, FRAME_NS, Note, Process, Role, Sequence};

use crate::command_log::{CommandLog, LogCursor};
use crate::config::NodeConfig;
use crate::context::Context;
use crate::journal_acks::JournalAcks;
use crate::message::{
    Binding, CommandDelivery, JournalAck, JournalEntries, LogEntry, LogPage, Message, Outcome, SignedCommand,
};
use crate::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

const BINDINGS_PER_CHANNEL: usize = 16;
/// How often, and until how long after its expiry, a controller asks about a command whose window has passed.
const INQUIRY_INTERVAL_NS: i64 = 10 * FRAME_NS;
const INQUIRY_FRAMES_AFTER_EXPIRY: u64 = 50;
/// The peer's log is read in each frame while it has news, and after that at most this many frames apart.
const MAX_LOG_REQUEST_INTERVAL_FRAMES: i64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// The other controller should be delivering.
    StandingBy,
    /// The actuator has been asked whether it has the command.
    Asking,
    Delivering,
}

/// A bound command without a receipt.
#[derive(Clone, Debug, Hash)]
struct OpenCommand {
    delivery: CommandDelivery,
    stage: Stage,
    /// `None` when the next step is due at once.
    timer_ns: Option<i64>,
}

#[derive(Clone, Debug, Hash)]
pub struct CommandDispatcher {
    peer: Process,
    log: CommandLog,
    pub acks: JournalAcks,
    /// Follows the peer's log, since this disk may be stale or empty and any shared entry may be lost.
    peer_cursor: LogCursor,
    last_log_request_ns: Option<i64>,
    log_request_interval_frames: i64,
    /// Each channel's latest bindings. Separate queues keep a babbling channel from evicting the others'.
    bindings: [VecDeque<Binding>; 3],
    open: BTreeMap<Sequence, OpenCommand>,
}

impl CommandDispatcher {
    pub fn new(peer: Process, config: &NodeConfig) -> Self {
        Self {
            peer,
            log: CommandLog::load_entries(&config.stored_entries),
            acks: JournalAcks::default(),
            peer_cursor: LogCursor::new(config.keys.get_process(), u64::from_le_bytes(config.boot.0), None),
            last_log_request_ns: None,
            log_request_interval_frames: 1,
            bindings: Default::default(),
            open: BTreeMap::new(),
        }
    }

    pub fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Channel(channel), Message::Binding(binding)) => self.handle_binding(channel, binding, context),
            (Role::Controller(_) | Role::Surfaces | Role::DiscreteActuator, Message::Entry(entry))
                if self.log.is_new(&entry) && context.verify_entry(sender, &entry) =>
            {
                record_confirmation(&entry, context);
                self.log_entry(entry, sender != self.peer, context);
            }
            (Role::DiscreteActuator, Message::InquiryReply { sequence, in_progress }) => {
                if let Some(open) = self.open.get_mut(&sequence).filter(|open| open.stage == Stage::Asking) {
                    open.stage = if in_progress { Stage::StandingBy } else { Stage::Asking };
                    open.timer_ns = in_progress.then(|| context.get_now_ns() + get_takeover_delay_ns(context));
                }
            }
            (Role::Gateway, Message::Inquiry { command, .. }) => _ = self.send_receipt(sender, &command, context),
            (Role::Gateway | Role::Controller(_), Message::LogRequest(request)) => {
                self.log.send_pages(sender, request, context)
            }
            (Role::Controller(_), Message::LogPage(page)) => self.handle_page(page, context),
            (Role::Gateway, Message::JournalEntries(JournalEntries { boot, through, coverage, entries }))
                if boot == context.endpoint.boot =>
            {
                self.log.journal_through = self.log.journal_through.max(through);
                let sequences = entries.iter().map(LogEntry::get_sequence).collect();
                self.log_new_entries(*entries, context);
                self.log.raise_coverage(coverage, context.outbox);
                let ack = JournalAck {
                    boot,
                    through: self.log.journal_through,
                    coverage: self.log.get_coverage(),
                    sequences,
                };
                self.acks.acknowledge_entries(ack, &mut self.log, context);
            }
            _ => {}
        }
    }

    fn handle_page(&mut self, page: LogPage, context: &mut Context) {
        let mut new_entries = Vec::new();
        let has_entries = self.peer_cursor.handle_page(page, |entry| {
            !self.log.is_new(&entry)
                || entry.verify_origin(context.get_keys(), self.peer).then(|| new_entries.push(entry)).is_some()
        });
        if has_entries && !self.peer_cursor.is_at_end() {
            self.log_request_interval_frames = 1;
        }
        self.log_new_entries(new_entries, context);
        self.log.raise_coverage(self.peer_cursor.get_coverage(), context.outbox);
    }

    fn log_new_entries(&mut self, entries: impl IntoIterator<Item = LogEntry>, context: &mut Context) {
        for entry in entries {
            if self.log.is_new(&entry) {
                // An event for each entry of a long copy would overflow the recorder's ring.
                if self.open.contains_key(&entry.get_sequence()) {
                    record_confirmation(&entry, context);
                }
                self.log_entry(entry, false, context);
            }
        }
    }

    /// Asks for the changes of the peer's log in the middle of a frame, when its output has normally been applied.
    fn request_peer_log(&mut self, context: &mut Context) {
        let now_ns = context.get_now_ns();
        let due_ns = self.last_log_request_ns.map(|last_ns| last_ns + self.log_request_interval_frames * FRAME_NS);
        if let Some(due_ns) = due_ns.filter(|&due_ns| now_ns < due_ns) {
            return context.wake_at(due_ns);
        }
        let middle_ns = now_ns - context.get_clock().get_frame_time_ns().rem_euclid(FRAME_NS) + FRAME_NS / 2;
        self.last_log_request_ns = Some(middle_ns);
        self.log_request_interval_frames = (2 * self.log_request_interval_frames).min(MAX_LOG_REQUEST_INTERVAL_FRAMES);
        context.send_message([self.peer], &self.peer_cursor.create_request());
        context.wake_at(middle_ns + self.log_request_interval_frames * FRAME_NS);
    }

    /// Logs a command that two channels have bound.
    pub fn log_binding(&mut self, command: &SignedCommand, context: &mut Context) {
        let entry = LogEntry { command: command.clone(), receipt: None };
        if self.log.is_new(&entry) {
            self.log_entry(entry, true, context);
        }
    }

    fn log_entry(&mut self, entry: LogEntry, is_shared: bool, context: &mut Context) {
        if entry.receipt.is_some() {
            self.open.remove(&entry.get_sequence());
        }
        self.log.append_entry(entry.clone(), context.outbox);
        if is_shared {
            context.send_message([self.peer], &Message::Entry(entry));
        }
    }

    /// Returns whether the log has a receipt for `command`, and then sends it.
    fn send_receipt(&self, receiver: Process, command: &SignedCommand, context: &mut Context) -> bool {
        let entry = self.log.get_entry(command.body.sequence).filter(|entry| entry.receipt.is_some());
        entry.inspect(|&entry| context.send_message([receiver], &Message::Entry(entry.clone()))).is_some()
    }

    fn handle_binding(&mut self, channel: usize, binding: Binding, context: &mut Context) {
        if self.send_receipt(Process::CHANNELS[channel], &binding.command, context) {
            return;
        }
        let find_tag = |bindings: &VecDeque<Binding>| {
            bindings
                .iter()
                .find(|held| held.frame == binding.frame && held.command == binding.command)
                .map(|held| held.tag)
        };
        if find_tag(&self.bindings[channel]).is_some() || binding.command.get_actuator() == Process::SURFACES {
            return;
        }
        self.bindings[channel].truncate(BINDINGS_PER_CHANNEL - 1);
        self.bindings[channel].push_front(binding.clone());
        let tags = self.bindings.each_ref().map(find_tag);
        if tags.iter().flatten().count() < 2 || binding.frame > context.get_frame() + 1 {
            return;
        }
        self.log_binding(&binding.command, context);
        let is_executed = |entry: &LogEntry| matches!(entry.get_outcome(), Some(Outcome::Executed { .. }));
        if self.log.iter_entries_with_id(&binding.command.body.spec.id).any(is_executed) {
            // The gateway has taken an old ID for a new one, and the actuator's receipt will tell it so.
            let actuator = binding.command.get_actuator();
            return context.send_message([actuator], &Message::Inquiry { command: binding.command, close: false });
        }
        let delivery = CommandDelivery { frame: binding.frame, command: binding.command, tags };
        let timer_ns = Some(context.get_now_ns() + get_takeover_delay_ns(context));
        let sequence = delivery.command.body.sequence;
        let open = self.open.entry(sequence).or_insert(OpenCommand {
            delivery: delivery.clone(),
            stage: Stage::StandingBy,
            timer_ns,
        });
        if delivery.frame >= open.delivery.frame {
            // The slow inquiries after a window may have put the timer far ahead.
            (open.delivery, open.timer_ns) = (delivery, open.timer_ns.min(timer_ns));
        }
    }

    pub fn poll(&mut self, is_active: bool, context: &mut Context) {
        let (frame, now_ns) = (context.get_frame(), context.get_now_ns());
        self.open.retain(|_, open| frame <= open.delivery.command.body.expiry + INQUIRY_FRAMES_AFTER_EXPIRY);
        for open in self.open.values_mut() {
            if is_active && open.stage != Stage::Delivering {
                (open.stage, open.timer_ns) = (Stage::Delivering, None);
            }
            if open.timer_ns.is_none_or(|timer_ns| now_ns >= timer_ns) {
                open.timer_ns = Some(now_ns + open.take_step(context));
            }
            context.wake_at(open.timer_ns.unwrap_or(i64::MAX));
        }
        self.log.record_start(context);
        self.acks.send_durable_acks(context);
        self.request_peer_log(context);
    }
}

impl OpenCommand {
    /// Asks or delivers, and returns the time until the next step.
    fn take_step(&mut self, context: &mut Context) -> i64 {
        let CommandDelivery { frame, command, .. } = &self.delivery;
        let actuator = command.get_actuator();
        let is_window_over = context.get_frame() > (*frame + EXECUTION_WINDOW_FRAMES).min(command.body.expiry);
        if is_window_over || self.stage == Stage::StandingBy {
            context.send_message([actuator], &Message::Inquiry { command: command.clone(), close: false });
            if is_window_over {
                return INQUIRY_INTERVAL_NS;
            }
            self.stage = Stage::Asking;
        } else {
            if std::mem::replace(&mut self.stage, Stage::Delivering) == Stage::Asking {
                context.record_note(Note::StandbyDelivery);
            }
            context.record_event(Event::Sent { frame: *frame, id: Some(command.body.spec.id.clone()) });
            context.send_message([actuator], &Message::CommandDelivery(self.delivery.clone()));
        }
        get_takeover_delay_ns(context)
    }
}

fn record_confirmation(entry: &LogEntry, context: &mut Context) {
    if let Some(Outcome::Executed { bound_frame, .. }) = entry.get_outcome() {
        context.record_event(Event::Confirmed { frame: bound_frame, id: Some(entry.command.body.spec.id.clone()) });
    }
}

/// Returns the time in which a delivery, an fsync and the receipt normally complete.
fn get_takeover_delay_ns(context: &Context) -> i64 {
    (5 * MILLISECOND_NS + 2 * context.get_clock().get_round_trip_ns()).min(FRAME_NS)
}

//! P2 and F2: the delivery of non-repeatable commands.
//!
//! Both controllers get every binding and receipt. The standby times each command by itself, since an active controller
//! can deliver frames and withhold a command. It first asks the actuator, and sends only what was never confirmed.

use std::collections::{BTreeMap, VecDeque};

use gerrow_record::{Event, FRAME_NS, Note, Process, Role, Sequence};

use super::log::CommandLog;
use crate::context::Context;
use crate::message::{Binding, ChainEntry, CommandDelivery, LogEntry, Message, Outcome, SignedCommand};
use crate::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

const BINDINGS_PER_CHANNEL: usize = 16;
/// How often, and until how long after its expiry, a controller asks about a command whose window has passed.
const INQUIRY_INTERVAL_NS: i64 = 10 * FRAME_NS;
const INQUIRY_FRAMES_AFTER_EXPIRY: u64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// The other controller should be delivering.
    StandingBy,
    /// The actuator has been asked whether it has the command.
    Asking,
    Delivering,
    /// Its effect has occurred, and only the final receipt is missing.
    Applied,
}

/// A bound command without a receipt.
#[derive(Clone, Debug, Hash)]
struct BoundCommand {
    delivery: CommandDelivery,
    stage: Stage,
    /// When the next step is due.
    timer_ns: i64,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct CommandDispatcher {
    pub log: CommandLog,
    /// Each channel's latest bindings. Separate queues keep a babbling channel from evicting the others'.
    bindings: [VecDeque<Binding>; 3],
    open: BTreeMap<Sequence, BoundCommand>,
}

impl CommandDispatcher {
    pub fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Channel(channel), Message::Binding(binding)) => self.handle_binding(channel, binding, context),
            (Role::Surfaces | Role::DiscreteActuator, Message::Entry(entry)) => match entry.get_outcome() {
                Some(Outcome::Applied { .. }) => {
                    self.open.entry(entry.get_sequence()).and_modify(|open| {
                        (open.stage, open.timer_ns) = (Stage::Applied, context.get_now_ns() + INQUIRY_INTERVAL_NS)
                    });
                }
                _ => self.log_entry(ChainEntry::Signed(entry), true, context),
            },
            (Role::Gateway, Message::Records(entries)) => {
                let verdicts =
                    entries.iter().map(ChainEntry::to_record).filter(|record| record.get_verdict().is_some());
                let marks = Vec::from_iter(verdicts.map(|record| record.compute_mark()));
                (*entries).into_iter().for_each(|entry| self.log_entry(entry, false, context));
                self.log.confirm_records(marks, context.outbox);
            }
            (Role::DiscreteActuator, Message::InquiryReply { sequence, in_progress }) => {
                let Some(open) = self.open.get_mut(&sequence).filter(|open| !open.is_delivery_over(context)) else {
                    return;
                };
                match (open.stage, in_progress) {
                    (Stage::Asking, true) => {
                        (open.stage, open.timer_ns) = (Stage::StandingBy, compute_takeover_ns(context))
                    }
                    (Stage::Asking | Stage::Delivering, false) => open.timer_ns = context.get_now_ns(),
                    _ => {}
                }
            }
            (Role::Gateway, message) => self.log.answer_request(message, context),
            _ => {}
        }
    }

    /// Logs a command that two channels have bound.
    pub fn log_binding(&mut self, command: &SignedCommand, context: &mut Context) {
        self.log_entry(ChainEntry::Signed(LogEntry { command: command.clone(), receipt: None }), false, context);
    }

    fn log_entry(&mut self, entry: ChainEntry, is_from_actuator: bool, context: &mut Context) {
        if !self.log.append_entry(&entry, context.outbox) {
            return;
        }
        let Some(outcome) = entry.get_signed().and_then(LogEntry::get_outcome).or(entry.get_final_outcome()) else {
            return;
        };
        let record = entry.to_record();
        // An event for each entry of a long refill would overflow the recorder's ring.
        if (self.open.remove(&record.sequence).is_some() || is_from_actuator)
            && let Outcome::Executed { bound_frame, .. } = outcome
        {
            let id = record.get_spec().map(|spec| spec.id.clone());
            context.record_event(Event::Confirmed { frame: bound_frame, id });
        }
    }

    fn handle_binding(&mut self, channel: usize, binding: Binding, context: &mut Context) {
        match self.log.find_verdict(&binding.command) {
            Some(ChainEntry::Signed(entry)) => {
                return context.send_message([Process::CHANNELS[channel]], &Message::Entry(entry.clone()));
            }
            Some(ChainEntry::Sealed { .. }) => return,
            None => {}
        }
        let is_same = |held: &&Binding| held.frame == binding.frame && held.command == binding.command;
        let find_tag = |bindings: &VecDeque<Binding>| bindings.iter().find(is_same).map(|held| held.tag);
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
        let delivery = CommandDelivery { frame: binding.frame, command: binding.command, tags };
        let timer_ns = compute_takeover_ns(context);
        let first = BoundCommand { delivery: delivery.clone(), stage: Stage::StandingBy, timer_ns };
        let open = self.open.entry(delivery.command.body.sequence).or_insert(first);
        // P2: a takeover ends with its window, since its cause may be over when the channels bind the command again.
        if open.stage != Stage::Applied && delivery.frame > open.delivery.frame && open.is_delivery_over(context) {
            (open.stage, open.timer_ns) = (Stage::StandingBy, timer_ns);
        }
        if delivery.frame >= open.delivery.frame {
            // The slow inquiries after a window may have put the timer far ahead.
            (open.delivery, open.timer_ns) = (delivery, open.timer_ns.min(timer_ns));
        }
    }

    pub fn poll(&mut self, is_active: bool, context: &mut Context) {
        let (frame, now_ns) = (context.get_frame(), context.get_now_ns());
        self.open.retain(|_, open| frame <= open.delivery.command.body.expiry + INQUIRY_FRAMES_AFTER_EXPIRY);
        for open in self.open.values_mut() {
            if is_active && matches!(open.stage, Stage::StandingBy | Stage::Asking) {
                (open.stage, open.timer_ns) = (Stage::Delivering, now_ns);
            }
            if now_ns >= open.timer_ns {
                open.timer_ns = open.take_step(context);
            }
            context.wake_at(open.timer_ns);
        }
        self.log.poll_refill(context);
    }
}

impl BoundCommand {
    fn is_delivery_over(&self, context: &Context) -> bool {
        self.stage == Stage::Applied
            || context.get_frame()
                > (self.delivery.frame + EXECUTION_WINDOW_FRAMES).min(self.delivery.command.body.expiry)
    }

    /// Asks or delivers, and returns the time of the next step.
    fn take_step(&mut self, context: &mut Context) -> i64 {
        let CommandDelivery { frame, command, .. } = &self.delivery;
        let (actuator, is_delivery_over) = (command.get_actuator(), self.is_delivery_over(context));
        if is_delivery_over || self.stage == Stage::StandingBy {
            context.send_message([actuator], &Message::Inquiry { command: command.clone(), invalidation: None });
            if is_delivery_over {
                return context.get_now_ns() + INQUIRY_INTERVAL_NS;
            }
            self.stage = Stage::Asking;
        } else {
            if std::mem::replace(&mut self.stage, Stage::Delivering) == Stage::Asking {
                context.record_note(Note::StandbyDelivery);
            }
            context.record_event(Event::Sent { frame: *frame, id: Some(command.body.spec.id.clone()) });
            context.send_message([actuator], &Message::CommandDelivery(self.delivery.clone()));
        }
        compute_takeover_ns(context)
    }
}

/// Returns the time by which a delivery, an fsync and the receipt normally complete.
fn compute_takeover_ns(context: &Context) -> i64 {
    context.get_now_ns() + (5 * MILLISECOND_NS + 2 * context.get_clock().get_round_trip_ns()).min(FRAME_NS)
}

//! P3: which uplinked command a channel binds.
//!
//! Order across actuators rests on one rule: a healthy channel binds a command only when no earlier one can execute
//! any more. Every certificate has a healthy channel's vote, so the actuators need not know about each other.

use std::collections::BTreeMap;

use gerrow_law::MemoryId;
use gerrow_record::{Event, FRAME_NS, Frame, Note, Process, Role, Sequence};

use crate::config::Tuning;
use crate::context::Context;
use crate::message::{Binding, LogEntry, MAX_IN_FLIGHT_COMMANDS, Message, Outcome, SettledBelow, SignedCommand};
use crate::withdrawals::Withdrawals;
use crate::{EXECUTION_WINDOW_FRAMES, RELEASE_DELAY_FRAMES};

/// Leaves room for the receipts of closed commands between those in flight.
const MAX_ENTRIES: usize = 8 * MAX_IN_FLIGHT_COMMANDS;

/// A computation that takes less and still outlasts its frame has started late.
const MIN_OVERRUN_NS: i64 = FRAME_NS / 2;

#[derive(Clone, Debug, Default, Hash)]
pub struct CommandQueue {
    tuning: Tuning,
    /// The commands from `settled_below` on, with their receipts.
    entries: BTreeMap<Sequence, LogEntry>,
    /// No command below this can execute any more.
    settled_below: Sequence,
    /// The gateway's last statement that raised `settled_below`.
    gateway_statement: Option<SettledBelow>,
    last_binding: Option<(Frame, Sequence)>,
    /// What each discrete actuator has last said about its device.
    pub device_memories: BTreeMap<Process, MemoryId>,
    /// The latest frame in which an actuator was asked for that.
    memory_request_frame: Option<Frame>,
    /// The sequence number and version of the command that each peer last relayed, which it does while that is eligible.
    peer_commands: [(Sequence, u16); 3],
    /// The eligible command, and the frame after which the gateway is told that its receipt is overdue.
    awaited_receipt: Option<(Sequence, Frame)>,
    /// The latest setpoint on which the law failed. It is not computed again.
    pub failed_setpoint: Option<Sequence>,
    /// The latest frame in which the gateway was told of `failed_setpoint`.
    failure_report_frame: Option<Frame>,
    /// The binding of the setpoint that the last poll computed, and the time at which that poll began.
    unreported_binding: Option<(Box<Binding>, i64)>,
    /// The setpoint whose latest computation outlasted its frame.
    overrun_setpoint: Option<Sequence>,
    pub withdrawals: Withdrawals,
}

/// Returns whether no version of `command` can execute in `frame` or later. The expiry of any version but the last doesn't
/// prove that, since the gateway may have renewed it.
fn is_past_deadline(command: &SignedCommand, frame: Frame) -> bool {
    command.body.is_last_version && command.body.expiry + RELEASE_DELAY_FRAMES <= frame
}

impl CommandQueue {
    pub fn new(tuning: Tuning) -> Self {
        Self { tuning, ..Self::default() }
    }

    pub fn handle_uplink(
        &mut self,
        sender: Process,
        command: SignedCommand,
        statement: SettledBelow,
        context: &mut Context,
    ) {
        if sender == Process::GATEWAY && command.body.sequence < self.settled_below {
            self.send_highest_entry(context);
        }
        if statement.sequence > self.settled_below && statement.verify_tag(context.get_keys()) {
            self.settle_below(statement.sequence);
            self.gateway_statement = Some(statement);
        }
        self.handle_entry(sender, LogEntry { command, receipt: None }, context);
    }

    /// Shows a gateway that has lost its journal which sequence numbers this channel would drop.
    pub fn send_highest_entry(&self, context: &mut Context) {
        if let Some(entry) = self.entries.values().next_back() {
            context.send_message([Process::GATEWAY], &Message::Entry(entry.clone()));
        }
    }

    pub fn handle_entry(&mut self, sender: Process, entry: LogEntry, context: &mut Context) {
        let (sequence, body) = (entry.get_sequence(), &entry.command.body);
        if let (Role::Channel(peer), None) = (sender.get_role(), entry.receipt) {
            self.peer_commands[peer] = (sequence, body.version);
            // P5: a peer that restarted may have got a settled command from a liar, and its votes would match nobody's.
            if let Some(proof) = self.find_settling_entry(sequence) {
                context.send_message([sender], &Message::Entry(proof.clone()));
            }
        }
        let is_new =
            sequence >= self.settled_below && self.entries.get(&sequence).is_none_or(|known| entry.supersedes(known));
        if !is_new || body.spec.validate_value().is_err() || !context.verify_entry(sender, &entry) {
            return;
        }
        match entry.get_outcome() {
            None if sender.is_computer() && context.get_frame() <= body.expiry => {
                context.record_note(Note::UplinkRelayed)
            }
            // It was eligible, so everything before it was settled.
            Some(Outcome::Executed { .. } | Outcome::Applied { .. }) => self.settle_below(sequence),
            _ => {}
        }
        self.entries.insert(sequence, entry);
        if self.entries.len() > MAX_ENTRIES {
            self.evict_entry(context.get_frame());
        }
    }

    /// P2: any number of commands can expire behind an open one, so the lowest entry that is closed or expired goes first.
    fn evict_entry(&mut self, frame: Frame) {
        let is_obsolete = |entry: &&LogEntry| match entry.get_outcome() {
            Some(outcome) => outcome.get_executed_frame().is_none(),
            None => entry.command.body.expiry < frame,
        };
        match self.entries.values().find(is_obsolete).map(LogEntry::get_sequence) {
            Some(sequence) => _ = self.entries.remove(&sequence),
            None => _ = self.entries.pop_first(),
        }
    }

    /// Returns the receipt of the command `sequence`, or that of a later execution, which settles it too.
    fn find_settling_entry(&self, sequence: Sequence) -> Option<&LogEntry> {
        self.entries.range(sequence..).map(|(_, entry)| entry).find(|entry| match entry.get_outcome() {
            Some(Outcome::Executed { .. } | Outcome::Applied { .. }) => true,
            outcome => outcome.is_some() && entry.get_sequence() == sequence,
        })
    }

    fn settle_below(&mut self, sequence: Sequence) {
        if sequence > self.settled_below {
            self.settled_below = sequence;
            self.entries = self.entries.split_off(&sequence);
        }
    }

    /// Returns the receipt that shows the execution of the command's predecessor by `frame`.
    fn find_predecessor_execution(&self, command: &SignedCommand, frame: Frame) -> Option<&LogEntry> {
        self.entries.get(&command.body.predecessor?).filter(|entry| {
            entry.get_outcome().and_then(Outcome::get_executed_frame).is_some_and(|executed| executed <= frame)
        })
    }

    /// Yields `command`, and then each predecessor for as long as `is_skipped` holds for it.
    fn iter_skipped<'a>(
        &'a self,
        command: &'a SignedCommand,
        is_skipped: impl Fn(&SignedCommand) -> bool,
    ) -> impl Iterator<Item = &'a SignedCommand> {
        std::iter::successors(Some(command), move |command| {
            Some(&self.entries.get(&command.body.predecessor?)?.command).filter(|predecessor| is_skipped(predecessor))
        })
    }

    /// Returns whether no command before `command` can execute in `frame` or later.
    fn is_released(&self, command: &SignedCommand, frame: Frame) -> bool {
        command.body.predecessor < Some(self.settled_below)
            || (command.body.get_release_frame()..=command.body.expiry).contains(&frame)
            || self.find_predecessor_execution(command, frame).is_some()
    }

    pub fn iter_open(&self, frame: Frame) -> impl DoubleEndedIterator<Item = &SignedCommand> {
        let valid_expiries = frame..=frame + self.tuning.get_max_expiry_lead_frames();
        let is_open =
            move |entry: &&LogEntry| entry.receipt.is_none() && valid_expiries.contains(&entry.command.body.expiry);
        self.entries.values().filter(is_open).map(|entry| &entry.command)
    }

    /// P3: a first binding waits for the renewal of a version that would expire inside the execution window.
    fn may_bind(&self, SignedCommand { body, .. }: &SignedCommand, frame: Frame) -> bool {
        body.is_last_version
            || frame + EXECUTION_WINDOW_FRAMES <= body.expiry
            || self.last_binding.is_some_and(|(_, sequence)| sequence == body.sequence)
    }

    fn is_withdrawn(&self, command: &SignedCommand) -> bool {
        self.withdrawals.contains_sequence(command.body.sequence)
    }

    /// Returns the highest command that may be bound to `frame`. The caller checks whether it is withdrawn.
    pub fn find_eligible(&self, frame: Frame) -> Option<&SignedCommand> {
        self.iter_open(frame)
            .rfind(|command| {
                let mut commands = self.iter_skipped(command, |earlier| is_past_deadline(earlier, frame));
                commands.any(|command| self.is_released(command, frame))
            })
            .filter(|command| self.may_bind(command, frame))
    }

    /// Like [`Self::find_eligible`], for a record whose parent's last setpoint is `last_sequence`. A record moves the
    /// surface only with its ancestors, so that setpoint's successor needs no receipt.
    pub fn find_setpoint(&self, frame: Frame, last_sequence: Sequence) -> Option<&SignedCommand> {
        let is_setpoint = |command: &SignedCommand| command.get_actuator() == Process::SURFACES;
        // Nor does it wait until expired or withdrawn setpoints are settled, in which time a backlog's next ones would
        // expire too. No record carries a setpoint that is older than its parent's.
        let is_dropped_setpoint = |earlier: &SignedCommand| {
            let has_expired = earlier.body.is_last_version && earlier.body.expiry < frame;
            is_setpoint(earlier) && (has_expired || self.is_withdrawn(earlier))
        };
        let is_next = |command: &&SignedCommand| {
            let is_skipped = |earlier: &SignedCommand| {
                is_past_deadline(earlier, frame) || is_setpoint(command) && is_dropped_setpoint(earlier)
            };
            self.iter_skipped(command, is_skipped).any(|link| {
                self.is_released(link, frame) || is_setpoint(command) && link.body.predecessor == Some(last_sequence)
            })
        };
        self.iter_open(frame)
            .rfind(is_next)
            .filter(|command| is_setpoint(command) && self.may_bind(command, frame) && !self.is_withdrawn(command))
    }

    /// Returns whether both peers, and so a healthy one, hold `command` as eligible.
    pub fn is_agreed(&self, command: &SignedCommand) -> bool {
        self.peer_commands.iter().filter(|&&version| version == (command.body.sequence, command.body.version)).count()
            >= 2
    }

    /// Binds the eligible command if it is non-repeatable. That needs no sample, no law and no `surfaces`, so none of
    /// them can block a fuel cut.
    pub fn bind_discrete_command(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        if self.iter_open(frame).next().is_none() {
            return;
        }
        context.wake_in_frame(frame + 1, 0);
        let is_awaited = |&sequence: &Sequence| {
            !self.withdrawals.contains_sequence(sequence)
                && self.iter_open(frame).any(|open| open.body.sequence == sequence)
        };
        if let Some(sequence) = self.failed_setpoint.filter(is_awaited)
            && self.failure_report_frame.replace(frame) != Some(frame)
        {
            context.send_message([Process::GATEWAY], &Message::SetpointFailed(sequence));
        }
        let Some(command) = self.find_eligible(frame) else { return };
        let (sequence, actuator) = (command.body.sequence, command.get_actuator());
        // A withdrawn command is still reported as overdue, since a gateway with a stale journal goes on renewing it.
        if actuator != Process::SURFACES && !self.is_withdrawn(command) {
            // P3: no other memory executes this version, so a ground round trip would follow its binding.
            if self.device_memories.get(&actuator).is_none_or(|memory_id| memory_id.0 == command.body.incarnation.0) {
                self.announce_binding(frame, command.clone(), context);
            } else if self.memory_request_frame.replace(frame) != Some(frame) {
                // This channel may have missed a change.
                context.send_message([actuator], &Message::DeviceMemoryRequest);
            }
        }
        self.report_overdue_receipt(sequence, context);
    }

    /// Tells the gateway, once in each execution window, that the eligible command has arrived and does not execute.
    fn report_overdue_receipt(&mut self, sequence: Sequence, context: &mut Context) {
        let frame = context.get_frame();
        match self.awaited_receipt.filter(|&(awaited, _)| awaited == sequence) {
            Some((_, due_frame)) if frame <= due_frame => return,
            Some(_) => context.send_message([Process::GATEWAY], &Message::ReceiptOverdue(sequence)),
            None => {}
        }
        self.awaited_receipt = Some((sequence, frame + EXECUTION_WINDOW_FRAMES));
    }

    /// Tells the gateway of the setpoint that the last poll has bound, unless the law has overrun the frame with it. Only
    /// the next poll can see that. One overrun may be a pause, and two in a row are a failure of the law.
    pub fn report_setpoint_binding(&mut self, context: &mut Context) {
        let Some((binding, start_ns)) = self.unreported_binding.take() else { return };
        let sequence = Some(binding.command.body.sequence);
        if context.get_frame() <= binding.frame || context.get_now_ns() < start_ns + MIN_OVERRUN_NS {
            self.overrun_setpoint = None;
            context.send_message([Process::GATEWAY], &Message::Binding(*binding));
        } else if std::mem::replace(&mut self.overrun_setpoint, sequence) == sequence {
            self.failed_setpoint = sequence;
        }
    }

    /// Records and sends the binding of `command` to `frame`, once. For a setpoint the vote is the binding, and this
    /// only informs the gateway and the peers.
    pub fn announce_binding(&mut self, frame: Frame, command: SignedCommand, context: &mut Context) {
        let binding = Some((frame, command.body.sequence));
        if std::mem::replace(&mut self.last_binding, binding) == binding {
            return;
        }
        context.record_event(Event::Bound { id: command.body.spec.id.clone(), frame });
        let binding = Binding::new(context.get_keys(), frame, command.clone());
        if command.get_actuator() == Process::SURFACES {
            self.unreported_binding = Some((Box::new(binding), context.get_now_ns()));
            context.wake_at(context.get_now_ns() + 1);
        } else {
            context
                .send_message(Process::CONTROLLERS.into_iter().chain([Process::GATEWAY]), &Message::Binding(binding));
        }
        // F3: the peers get the command, and the gateway's statement or the receipt that made it eligible.
        let is_needed =
            |statement: &SettledBelow| command.body.predecessor.is_some_and(|earlier| earlier < statement.sequence);
        if let Some(settled_below) = self.gateway_statement.filter(is_needed) {
            return context.send_message(Process::CHANNELS, &Message::Uplink { command, settled_below });
        }
        let receipt = self
            .iter_skipped(&command, |earlier| is_past_deadline(earlier, frame))
            .find_map(|link| self.find_predecessor_execution(link, frame).cloned());
        for entry in receipt.into_iter().chain([LogEntry { command, receipt: None }]) {
            context.send_message(Process::CHANNELS, &Message::Entry(entry));
        }
    }
}

//! P3: which uplinked command a channel binds.
//!
//! Order across actuators rests on one rule: a healthy channel binds a command only when no earlier one can execute
//! any more. Every certificate has a healthy channel's vote, so the actuators need not know about each other.

use std::collections::BTreeMap;

use gerrow_record::{Event, Frame, Note, Process, Role, Sequence};

use crate::context::Context;
use crate::message::{Binding, LogEntry, Message, Outcome, SignedCommand};
use crate::uplink::MAX_OPEN_COMMANDS;

/// Covers the clock error between a channel and an earlier command's actuator.
const EXPIRY_GUARD_FRAMES: u64 = 1;
const RELAYED_RECEIPTS: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub struct CommandQueue {
    /// The commands from `settled_below` on, with their receipts.
    entries: BTreeMap<Sequence, LogEntry>,
    /// No command below this can execute any more.
    settled_below: Sequence,
    last_binding: Option<(Frame, Sequence)>,
    /// The command that each peer last relayed, which it does while that command is eligible.
    peer_commands: [Sequence; 3],
}

impl CommandQueue {
    pub fn handle_uplink(&mut self, command: SignedCommand, settled_below: Sequence, context: &mut Context) {
        self.settle_below(settled_below);
        self.handle_entry(Process::GATEWAY, LogEntry { command, receipt: None }, context);
    }

    pub fn handle_entry(&mut self, sender: Process, entry: LogEntry, context: &mut Context) {
        let (sequence, body) = (entry.get_sequence(), &entry.command.body);
        if let (Role::Channel(peer), None) = (sender.get_role(), entry.receipt) {
            self.peer_commands[peer] = sequence;
            // P5: a peer that restarted may have got a settled command from a liar, and its votes would match nobody's.
            if let Some(proof) = self.find_settling_entry(sequence) {
                context.send_message([sender], &Message::Entry(proof.clone()));
            }
        }
        let is_new =
            sequence >= self.settled_below && self.entries.get(&sequence).is_none_or(|known| entry.supersedes(known));
        if !is_new || body.order.validate_value().is_err() || !context.verify_entry(sender, &entry) {
            return;
        }
        match entry.get_outcome() {
            None if sender.is_computer() && context.get_frame() <= body.expiry => {
                context.record_note(Note::UplinkRelayed)
            }
            // It was eligible, so everything before it was settled.
            Some(Outcome::Executed { .. }) => self.settle_below(sequence),
            _ => {}
        }
        self.entries.insert(sequence, entry);
        if self.entries.len() > 2 * MAX_OPEN_COMMANDS {
            self.entries.pop_first();
        }
    }

    /// Returns the receipt of the command `sequence`, or that of a later execution, which settles it too.
    fn find_settling_entry(&self, sequence: Sequence) -> Option<&LogEntry> {
        self.entries.range(sequence..).map(|(_, entry)| entry).find(|entry| match entry.get_outcome() {
            Some(Outcome::Executed { .. }) => true,
            outcome => outcome.is_some() && entry.get_sequence() == sequence,
        })
    }

    fn settle_below(&mut self, sequence: Sequence) {
        if sequence > self.settled_below {
            self.settled_below = sequence;
            self.entries = self.entries.split_off(&sequence);
        }
    }

    /// Returns the receipts of the command's predecessors, nearest first, as far as each has one.
    fn iter_predecessor_receipts(&self, command: &SignedCommand) -> impl Iterator<Item = &LogEntry> {
        let get_predecessor = |command: &SignedCommand| {
            self.entries.get(&command.body.predecessor?).filter(|entry| entry.receipt.is_some())
        };
        std::iter::successors(get_predecessor(command), move |entry| get_predecessor(&entry.command))
    }

    /// Returns whether no command before `command` can execute in `frame` or later. An execution proves that for all
    /// its predecessors. Any other receipt settles only its own command, so the search continues behind it.
    fn is_released(&self, command: &SignedCommand, frame: Frame) -> bool {
        let is_first = |command: &SignedCommand| {
            command.body.sequence == self.settled_below || frame > command.body.earlier_expiry + EXPIRY_GUARD_FRAMES
        };
        is_first(command)
            || self.iter_predecessor_receipts(command).any(|entry| match entry.get_outcome() {
                Some(Outcome::Executed { executed_frame, .. }) => executed_frame <= frame,
                _ => is_first(&entry.command),
            })
    }

    fn iter_open(&self, frame: Frame) -> impl DoubleEndedIterator<Item = &SignedCommand> {
        let is_open = move |entry: &&LogEntry| entry.receipt.is_none() && frame <= entry.command.body.expiry;
        self.entries.values().filter(is_open).map(|entry| &entry.command)
    }

    /// Returns the highest command that may be bound to `frame`.
    pub fn find_eligible(&self, frame: Frame) -> Option<&SignedCommand> {
        self.iter_open(frame).rfind(|command| self.is_released(command, frame))
    }

    /// Returns whether both peers, and so a healthy one, hold `command` as eligible.
    pub fn is_agreed(&self, command: &SignedCommand) -> bool {
        self.peer_commands.iter().filter(|&&sequence| sequence == command.body.sequence).count() >= 2
    }

    /// Binds the eligible command if it is non-repeatable. That needs no sample, no law and no `surfaces`, so none of
    /// them can block a fuel cut.
    pub fn bind_discrete_command(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        if self.iter_open(frame).next().is_none() {
            return;
        }
        context.wake_in_frame(frame + 1, 0);
        if let Some(command) = self.find_eligible(frame).filter(|command| command.get_actuator() != Process::SURFACES) {
            self.announce_binding(frame, command.clone(), context);
        }
    }

    /// Records and sends the binding of `command` to `frame`, once. For a setpoint the vote is the binding, and this
    /// only informs the gateway and the peers.
    pub fn announce_binding(&mut self, frame: Frame, command: SignedCommand, context: &mut Context) {
        let binding = Some((frame, command.body.sequence));
        if std::mem::replace(&mut self.last_binding, binding) == binding {
            return;
        }
        context.record_event(Event::Bound { id: command.body.order.id.clone(), frame });
        let controllers = if command.get_actuator() == Process::SURFACES { &[][..] } else { &Process::CONTROLLERS };
        let message = Message::Binding(Binding::new(context.get_keys(), frame, command));
        context.send_message(controllers.iter().copied().chain([Process::GATEWAY]), &message);
        self.relay_eligible(frame, context);
    }

    /// F3: sends the peers the eligible command and the receipts that made it eligible.
    pub fn relay_eligible(&self, frame: Frame, context: &mut Context) {
        let Some(command) = self.find_eligible(frame) else { return };
        let entry = LogEntry { command: command.clone(), receipt: None };
        for entry in self.iter_predecessor_receipts(command).take(RELAYED_RECEIPTS).cloned().chain([entry]) {
            context.send_message(Process::CHANNELS, &Message::Entry(entry));
        }
    }
}

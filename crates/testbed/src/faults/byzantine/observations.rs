//! What the adversary has seen, as the material for plausible lies.

use std::collections::VecDeque;

use gerrow_law::Values;
use gerrow_protocol::message::{Exchange, FrameRecord, Lock, LogEntry, Message, SignedCommand, Status, Vote};
use gerrow_record::{Frame, Process, Role};

use super::Envelope;

/// Reaches back more than 5 frames, which is the window of a binding.
const HISTORY_MESSAGE_COUNT: usize = 128;
const HISTORY_COMMAND_COUNT: usize = 8;

#[derive(Default)]
pub struct Observations {
    pub sent: VecDeque<Envelope>,
    pub received: VecDeque<Message>,
    /// The latest exchange of each channel.
    pub exchanges: [Option<Exchange>; 3],
    /// The latest frame in which each channel's exchange was sent back to it.
    pub echoed_frames: [Frame; 3],
    /// The latest vote of each channel.
    pub votes: [Option<Vote>; 3],
    /// The latest record in any vote or confirmation.
    pub record: Option<FrameRecord>,
    /// Authentic commands, whether eligible, executed, closed or expired.
    pub commands: VecDeque<SignedCommand>,
    /// A sensor's first values in the episode.
    pub first_values: Option<Values>,
}

impl Observations {
    pub fn store_sent(&mut self, envelope: &Envelope) {
        self.store_contents(&envelope.message);
        push_bounded(&mut self.sent, envelope.clone(), HISTORY_MESSAGE_COUNT);
    }

    pub fn store_received(&mut self, sender: Process, message: &Message) {
        match (sender.get_role(), message) {
            (Role::Channel(index), Message::Exchange(exchange)) => self.exchanges[index] = Some(exchange.clone()),
            (Role::Channel(index), Message::Vote(vote)) => self.votes[index] = Some(vote.clone()),
            _ => {}
        }
        self.store_contents(message);
        push_bounded(&mut self.received, message.clone(), HISTORY_MESSAGE_COUNT);
    }

    fn store_contents(&mut self, message: &Message) {
        match message {
            Message::Sample(sample) => {
                self.first_values.get_or_insert_with(|| sample.values.clone());
            }
            Message::Vote(vote) => self.record = Some(vote.record.clone()),
            Message::Status(Status { lock: Lock::Chosen(chosen), .. })
                if self.record.as_ref().is_none_or(|record| record.frame < chosen.record.frame) =>
            {
                self.record = Some(chosen.record.clone());
            }
            Message::Binding(binding) => self.store_command(&binding.command),
            Message::Uplink { command, .. }
            | Message::Inquiry { command, .. }
            | Message::Entry(LogEntry { command, .. }) => self.store_command(command),
            _ => {}
        }
    }

    fn store_command(&mut self, command: &SignedCommand) {
        if !self.commands.contains(command) {
            push_bounded(&mut self.commands, command.clone(), HISTORY_COMMAND_COUNT);
        }
    }
}

/// Appends `element`, and drops the oldest if `queue` would exceed `capacity`.
pub fn push_bounded<T>(queue: &mut VecDeque<T>, element: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(element);
}

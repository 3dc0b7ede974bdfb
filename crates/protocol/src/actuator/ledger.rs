//! P2: what an actuator knows about each command, and the one place that decides whether a command may execute.
//!
//! A disk can come back stale or empty, so at-most-once doesn't rest on it. A command names one boot of its actuator,
//! and within that boot memory is enough. The disk adds what earlier boots knew, by which a resubmitted ID is
//! recognized and a lost receipt is sent again.

use gerrow_record::{Event, Frame, Note, Process, Sequence};

use crate::command_log::CommandLog;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::message::{LogEntry, Message, Outcome, Receipt, SignedCommand};

#[derive(Clone, Debug, Hash)]
pub struct Ledger {
    pub log: CommandLog,
    /// Every command below this is closed by a later one's execution.
    closed_below: Sequence,
}

impl Ledger {
    pub fn new(config: &NodeConfig) -> Self {
        Self { log: CommandLog::load_entries(&config.stored_entries), closed_below: Sequence(0) }
    }

    /// Returns whether `command` is the gateway's and is meant for this actuator.
    pub fn verify_command(&self, sender: Process, command: &SignedCommand, context: &mut Context) -> bool {
        let is_logged = self.log.get_entry(command.body.sequence).is_some_and(|entry| entry.command == *command);
        command.get_actuator() == context.get_process()
            && (is_logged || context.verify_entry(sender, &LogEntry { command: command.clone(), receipt: None }))
    }

    /// Returns whether a verified command may still execute. If not, its receipt goes to `askers`, and to everyone
    /// if it is new.
    pub fn admit_command(
        &mut self,
        command: &SignedCommand,
        close: bool,
        askers: &[Process],
        context: &mut Context,
    ) -> bool {
        if let Some(entry) = self.log.get_entry(command.body.sequence).filter(|entry| entry.receipt.is_some()) {
            context.send_message(askers.iter().copied(), &Message::Entry(entry.clone()));
            return false;
        }
        let Some(outcome) = self.find_obstacle(command, close, context) else {
            return context.get_frame() <= command.body.expiry;
        };
        if outcome == Outcome::Closed {
            context.record_note(Note::CommandClosed);
        }
        self.issue_receipt(command, outcome, context);
        false
    }

    /// Like [`Self::admit_command`], for a delivery with two channels' votes.
    pub fn admit_delivery(&mut self, command: &SignedCommand, askers: &[Process], context: &mut Context) -> bool {
        let is_admitted = self.admit_command(command, false, askers, context);
        let outcome = self.log.get_entry(command.body.sequence).and_then(LogEntry::get_outcome);
        if let Some(Outcome::Executed { .. } | Outcome::Duplicate { .. }) = outcome {
            let id = command.body.order.id.clone();
            context.record_event(Event::DuplicateSuppressed { id, frame: context.get_frame() });
        }
        is_admitted
    }

    fn find_obstacle(&self, command: &SignedCommand, close: bool, context: &Context) -> Option<Outcome> {
        let (body, boot) = (&command.body, context.endpoint.boot);
        let mut is_closed = close || body.sequence < self.closed_below || body.order.validate_value().is_err();
        let mut is_indeterminate = body.actuator_boot != boot;
        // A gateway that lost its journal signs a resubmitted ID under a new sequence number.
        for entry in self.log.iter_entries_with_id(&body.order.id) {
            match entry.get_outcome() {
                Some(
                    Outcome::Executed { bound_frame, executed_frame }
                    | Outcome::Duplicate { bound_frame, executed_frame },
                ) if entry.command.body.order == body.order => {
                    return Some(Outcome::Duplicate { bound_frame, executed_frame });
                }
                // An ID that executed with another value is used up, and that execution is not this command's.
                Some(Outcome::Indeterminate) => is_indeterminate = true,
                Some(_) => is_closed = true,
                None => is_indeterminate |= entry.command.body.actuator_boot != boot,
            }
        }
        if is_indeterminate { Some(Outcome::Indeterminate) } else { is_closed.then_some(Outcome::Closed) }
    }

    /// Records and signs the execution of an admitted command. `actuate` performs it.
    pub fn execute_command(
        &mut self,
        command: &SignedCommand,
        bound_frame: Frame,
        context: &mut Context,
        actuate: impl FnOnce(&mut Context),
    ) {
        let frame = context.get_frame();
        context.record_event(Event::Executed { id: command.body.order.id.clone(), frame, bound_frame });
        actuate(context);
        self.closed_below = command.body.sequence;
        self.issue_receipt(command, Outcome::Executed { bound_frame, executed_frame: frame }, context);
    }

    fn issue_receipt(&mut self, command: &SignedCommand, outcome: Outcome, context: &mut Context) {
        let entry =
            LogEntry { command: command.clone(), receipt: Some(Receipt::new(context.get_keys(), command, outcome)) };
        context.send_message(Process::COMPUTERS.into_iter().chain([Process::GATEWAY]), &Message::Entry(entry.clone()));
        self.log.append_entry(entry, context.outbox);
    }

    /// Answers the gateway's and the controllers' questions. `is_in_progress` tells whether a command is about to execute.
    pub fn handle_question(
        &mut self,
        sender: Process,
        message: Message,
        is_in_progress: impl Fn(Sequence) -> bool,
        context: &mut Context,
    ) {
        let is_gateway = sender == Process::GATEWAY;
        match message {
            Message::Inquiry { command, close } if is_gateway || Process::CONTROLLERS.contains(&sender) => {
                let sequence = command.body.sequence;
                if self.verify_command(sender, &command, context)
                    && self.admit_command(&command, close && is_gateway, &[sender], context)
                    && !is_gateway
                {
                    let reply = Message::InquiryReply { sequence, in_progress: is_in_progress(sequence) };
                    context.send_message([sender], &reply);
                }
            }
            Message::LogRequest(request) if is_gateway => self.log.send_pages(sender, request, context),
            _ => {}
        }
    }
}

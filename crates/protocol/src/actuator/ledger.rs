//! P2: what a discrete actuator's log says about a command, and the receipts that it issues.
//!
//! A disk can come back stale or empty, so a sequence number's single execution doesn't rest on it, but on the device.
//! The log adds the IDs, by which a resubmission under a new sequence number is recognized, and the receipts.

use gerrow_record::{CommandAction, Note, Process, Sequence};

use crate::command_log::CommandLog;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::message::{Command, LogEntry, Message, Outcome, SignedCommand};

#[derive(Clone, Debug, Hash)]
pub struct Ledger {
    pub log: CommandLog,
    /// P3: a later command's execution has closed every command below this.
    closed_below: Sequence,
}

impl Ledger {
    pub fn new(config: &NodeConfig) -> Self {
        Self { log: CommandLog::load_entries(&config.stored_entries), closed_below: Sequence(0) }
    }

    /// Returns whether `command` is the gateway's and is meant for this actuator.
    pub fn verify_command(&self, sender: Process, command: &SignedCommand, context: &mut Context) -> bool {
        let is_logged = self
            .log
            .get_entry(command.body.sequence)
            .is_some_and(|entry| entry.command == *command && !entry.is_gap_marker());
        command.get_actuator() == context.get_process()
            && (is_logged || context.verify_entry(sender, &LogEntry { command: command.clone(), receipt: None }))
    }

    pub fn get_settled_entry(&self, sequence: Sequence) -> Option<&LogEntry> {
        self.log.get_entry(sequence).filter(|entry| entry.receipt.is_some())
    }

    /// Returns the outcome of a command that has not executed, or `None` if it still may.
    pub fn find_outcome(&self, command: &Command, is_closing: bool) -> Option<Outcome> {
        let is_closed = is_closing || command.sequence < self.closed_below || command.spec.validate_value().is_err();
        let mut outcome = is_closed.then_some(Outcome::Closed);
        // A gateway that lost its journal signs a resubmitted ID under a new sequence number.
        for entry in self.log.iter_entries_with_id(&command.spec.id) {
            match entry.get_outcome() {
                Some(
                    Outcome::Executed { bound_frame, executed_frame }
                    | Outcome::Duplicate { bound_frame, executed_frame },
                ) if entry.command.body.spec == command.spec => {
                    return Some(Outcome::Duplicate { bound_frame, executed_frame });
                }
                Some(earlier @ (Outcome::Failed | Outcome::Indeterminate)) => outcome = Some(earlier),
                Some(_) => outcome = outcome.or(Some(Outcome::Closed)),
                None => {}
            }
        }
        outcome
    }

    /// Marks the device's latest command if the log lacks it. A gateway that finds it in no other log can't tell an old ID
    /// from a new one.
    pub fn mark_gap(&mut self, sequence: Sequence, context: &mut Context) {
        if self.log.get_entry(sequence).is_none()
            && let Some(action) =
                CommandAction::ALL.into_iter().find(|action| action.get_actuator() == context.get_process())
        {
            self.log.append_entry(LogEntry::create_gap_marker(action, sequence), context.outbox);
        }
    }

    pub fn issue_receipt(&mut self, command: SignedCommand, outcome: Outcome, context: &mut Context) {
        match outcome {
            Outcome::Closed => context.record_note(Note::CommandClosed),
            Outcome::Executed { .. } => self.closed_below = self.closed_below.max(command.body.sequence),
            _ => {}
        }
        let entry = LogEntry::sign_outcome(context.get_keys(), command, outcome);
        context.send_message(Process::COMPUTERS.into_iter().chain([Process::GATEWAY]), &Message::Entry(entry.clone()));
        self.log.append_entry(entry, context.outbox);
    }
}

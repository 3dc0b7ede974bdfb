//! P2 and P3: a setpoint's outcome, as read from the chosen records.
//!
//! A lane decides nothing here. The channels put a setpoint only into a record of the history that it names, before its
//! expiry, and on a parent whose setpoints are all older. Each record says where its setpoints came from.

use std::collections::BTreeMap;

use gerrow_record::{Event, Frame, Note, Process, Sequence};

use super::intents::IntentReader;
use crate::context::Context;
use crate::message::{FrameRecord, LogEntry, Message, Outcome, Receipt, SetpointOrigin, SignedCommand};

/// More than can execute while the gateway waits for one receipt.
const MAX_ORIGIN_COUNT: usize = 4096;

/// What a lane knows for certain about its history.
pub struct Certainty {
    pub history: Frame,
    /// The lock shows every setpoint that executes up to this frame, and has none after it that may still drop out.
    pub complete_through: Frame,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct SetpointOutcomes {
    /// The commands of chosen records that are not yet known to have moved the surface.
    pending: Vec<(Frame, SignedCommand)>,
    executed: BTreeMap<Sequence, SetpointOrigin>,
    /// The sequence numbers in the lock when it was last read.
    locked: [Sequence; 3],
    is_final: bool,
    pub mark: Option<gerrow_law::driver::Mark>,
    pub previous_history: Option<Box<IntentReader>>,
}

impl SetpointOutcomes {
    pub fn begin_history(&mut self, base: &FrameRecord, context: &mut Context) {
        self.previous_history =
            IntentReader::new(base, context).inspect(|reader| reader.send_query(context)).map(Box::new);
    }

    pub fn observe_chosen(&mut self, record: &FrameRecord) {
        if let Some(command) = &record.inputs.command {
            self.pending.retain(|(_, held)| held.body.sequence < command.body.sequence);
            self.pending.push((record.frame, (**command).clone()));
        }
    }

    /// Takes the setpoints of `lock` as executed if they came in by `last_output`, from which `lock` descends.
    pub fn confirm_executions(&mut self, lock: &FrameRecord, last_output: Frame, context: &mut Context) {
        if self.is_final && self.locked == lock.setpoint_sequences && self.pending.is_empty() {
            return;
        }
        (self.locked, self.is_final) = (lock.setpoint_sequences, false);
        if !(lock.history..=lock.frame).contains(&last_output) {
            return;
        }
        let origins = lock.setpoint_sequences.into_iter().zip(lock.setpoint_origins);
        // A lock from version 1 storage has no origins.
        self.executed.extend(origins.filter(|(_, origin)| (Frame(1)..=last_output).contains(&origin.frame)));
        self.is_final = lock.setpoint_origins.iter().all(|origin| origin.frame <= last_output);
        while self.executed.len() > MAX_ORIGIN_COUNT {
            self.executed.pop_first();
        }
        for (frame, command) in self.pending.extract_if(.., |(frame, _)| *frame <= last_output) {
            if self.executed.get(&command.body.sequence).is_some_and(|origin| origin.frame == frame) {
                self.mark = self.mark.max(Some(command.body.compute_mark()));
                context.record_event(Event::Executed { id: command.body.spec.id.clone(), frame, bound_frame: frame });
                send_receipt(command, Outcome::Executed { bound_frame: frame, executed_frame: frame }, context);
            }
        }
    }

    /// Sends the receipt of `command` if its outcome is known. Only with `close` will it not be signed again.
    pub fn answer_inquiry(&self, command: SignedCommand, close: bool, certainty: Certainty, context: &mut Context) {
        let (sequence, expiry) = (command.body.sequence, command.body.expiry);
        let is_decided_by_lock = command.body.actuator_boot == certainty.history.into()
            || self.previous_history.as_ref().is_some_and(|reader| reader.is_decided_by_base(&command.body));
        if let Some(reader) = self.previous_history.as_ref().filter(|_| !is_decided_by_lock) {
            reader.send_query(context);
        }
        let outcome = match self.executed.range(sequence..).next() {
            Some((&executed, origin)) if executed == sequence => {
                Outcome::Executed { bound_frame: origin.frame, executed_frame: origin.frame }
            }
            _ if !close || context.get_clock().get_certain_frame() <= expiry => return,
            Some((_, origin)) if is_decided_by_lock && origin.previous < sequence => Outcome::Closed,
            Some(_) => Outcome::Indeterminate,
            None if !self.is_final && self.locked.iter().any(|&locked| locked >= sequence) => return,
            None if !is_decided_by_lock => Outcome::Indeterminate,
            None if certainty.complete_through >= expiry => Outcome::Closed,
            None => return,
        };
        if outcome == Outcome::Closed {
            context.record_note(Note::CommandClosed);
        }
        send_receipt(command, outcome, context);
    }
}

fn send_receipt(command: SignedCommand, outcome: Outcome, context: &mut Context) {
    let receipt = Some(Receipt::new(context.get_keys(), &command, outcome));
    let receivers = Process::COMPUTERS.into_iter().chain([Process::GATEWAY]);
    let message = Message::Entry(LogEntry { command, receipt });
    context.send_message(receivers, &message);
}

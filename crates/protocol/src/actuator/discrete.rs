//! `cargo`, `engine` and `fuel`: the actuators of non-repeatable commands.

use std::collections::BTreeMap;

use gerrow_record::{Frame, Note, Process, Sequence};

use super::ledger::Ledger;
use crate::EXECUTION_WINDOW_FRAMES;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::keys::Purpose;
use crate::message::{CommandDelivery, LogEntry, Message, RoleReport, SignedCommand};
use crate::node::{Action, Actuation};
use crate::role::Machine;

/// A command that is written to disk before it executes, so that a later boot never executes its ID again.
#[derive(Clone, Debug, Hash)]
struct Intent {
    command: SignedCommand,
    durable_at_write_count: u64,
    /// The latest frame to which it is bound; `None` once that frame's window has passed.
    bound_frame: Option<Frame>,
}

#[derive(Clone, Debug, Hash)]
pub struct DiscreteActuator {
    ledger: Ledger,
    intents: BTreeMap<Sequence, Intent>,
    synced_write_count: u64,
}

impl DiscreteActuator {
    pub fn new(config: &NodeConfig) -> Self {
        Self { ledger: Ledger::new(config), intents: BTreeMap::new(), synced_write_count: 0 }
    }

    fn handle_delivery(&mut self, sender: Process, delivery: CommandDelivery, context: &mut Context) {
        let CommandDelivery { frame, command, tags } = delivery;
        let digest = command.compute_binding_digest(frame);
        let is_valid = |&(channel, tag): &(Process, _)| {
            Option::is_some_and(tag, |tag| context.get_keys().verify_tag(channel, Purpose::Binding, digest, &tag))
        };
        let vote_count = Process::CHANNELS.into_iter().zip(tags).filter(is_valid).count();
        if vote_count >= 2 && !is_in_window(frame, context.get_frame()) {
            // The delivery is late, or this clock is wrong.
            context.endpoint.clock.request_verification();
        }
        if vote_count < 2
            || !self.ledger.verify_command(sender, &command, context)
            || !self.ledger.admit_delivery(&command, &[sender], context)
        {
            return;
        }
        let intent = self.intents.entry(command.body.sequence).or_insert_with(|| {
            let entry = LogEntry { command: command.clone(), receipt: None };
            let durable_at_write_count = self.ledger.log.append_entry(entry, context.outbox);
            Intent { command, durable_at_write_count, bound_frame: None }
        });
        intent.bound_frame = intent.bound_frame.max(Some(frame));
    }
}

fn is_in_window(bound_frame: Frame, frame: Frame) -> bool {
    (bound_frame..=bound_frame + EXECUTION_WINDOW_FRAMES).contains(&frame)
}

impl Machine for DiscreteActuator {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match message {
            Message::CommandDelivery(delivery) if Process::CONTROLLERS.contains(&sender) => {
                self.handle_delivery(sender, delivery, context);
            }
            message => {
                let is_in_progress =
                    |sequence| self.intents.get(&sequence).is_some_and(|intent| intent.bound_frame.is_some());
                self.ledger.handle_question(sender, message, is_in_progress, context);
            }
        }
    }

    fn handle_synced(&mut self, write_count: u64) {
        self.synced_write_count = write_count;
    }

    fn poll(&mut self, context: &mut Context) {
        if !context.get_clock().is_verified() {
            return;
        }
        // The write may have taken any time, so every check is made again.
        self.intents.retain(|_, intent| {
            if !self.ledger.admit_command(&intent.command, false, &[], context) {
                return false;
            }
            let is_durable = intent.durable_at_write_count <= self.synced_write_count;
            if intent.bound_frame == Some(context.get_frame() + 1) {
                // The channels' clocks are slightly ahead.
                context.wake_in_frame(context.get_frame() + 1, 0);
                return true;
            }
            let Some(bound_frame) = intent.bound_frame.take_if(|_| is_durable) else { return true };
            if !is_in_window(bound_frame, context.get_frame()) {
                context.record_note(Note::IntentOverrun);
                return true;
            }
            let actuation = Action::Actuate(Actuation::Unchecked(intent.command.body.order.action));
            self.ledger.execute_command(&intent.command, bound_frame, context, |context| {
                context.outbox.actions.push(actuation)
            });
            false
        });
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::DiscreteActuator
    }
}

//! `cargo`, `engine` and `fuel`: the actuators of non-repeatable commands.
//!
//! The actuator decides whether a command may execute, and the device whether it did. So a command that may have
//! reached the device, from this boot or an earlier one, gets no receipt until the device has answered for it.

use std::collections::BTreeMap;

use gerrow_law::driver::{DiscreteReply, ExecutionStatus};
use gerrow_record::{Event, Frame, Note, Process, Sequence};

use super::device::DeviceClient;
use super::ledger::Ledger;
use crate::EXECUTION_WINDOW_FRAMES;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::journal_acks::JournalAcks;
use crate::keys::Purpose;
use crate::message::{
    CommandDelivery, JournalAck, JournalEntries, LogEntry, Message, Outcome, RoleReport, SignedCommand,
};
use crate::role::Machine;

/// A command without a receipt.
#[derive(Clone, Debug, Hash)]
struct PendingCommand {
    command: SignedCommand,
    /// Whether it may have reached the device, which has not yet answered for it.
    is_unconfirmed: bool,
    /// Whether it must not be actuated: the gateway has closed it, or it names another boot.
    is_closing: bool,
    /// Its ID is written before it executes, so that a later boot recognizes a resubmission.
    durable_at_write_count: Option<u64>,
    /// The latest frame to which it is bound; `None` once that frame's window has passed.
    bound_frame: Option<Frame>,
}

impl PendingCommand {
    fn new(command: SignedCommand, names_other_boot: bool) -> Self {
        let (is_unconfirmed, is_closing) = (names_other_boot, names_other_boot);
        Self { command, is_unconfirmed, is_closing, durable_at_write_count: None, bound_frame: None }
    }

    /// Returns the first and the last frame in which it may execute.
    fn get_window(&self) -> Option<(Frame, Frame)> {
        self.bound_frame.map(|frame| (frame, self.command.body.expiry.min(frame + EXECUTION_WINDOW_FRAMES)))
    }
}

#[derive(Clone, Debug, Hash)]
pub struct DiscreteActuator {
    ledger: Ledger,
    device: DeviceClient,
    pending: BTreeMap<Sequence, PendingCommand>,
    acks: JournalAcks,
}

impl DiscreteActuator {
    pub fn new(config: &NodeConfig) -> Self {
        let ledger = Ledger::new(config);
        let intents = ledger.log.iter_entries().filter(|entry| entry.receipt.is_none() && !entry.is_gap_marker());
        let pending =
            intents.map(|entry| (entry.get_sequence(), PendingCommand::new(entry.command.clone(), true))).collect();
        Self { ledger, device: DeviceClient::default(), pending, acks: JournalAcks::default() }
    }

    /// Returns a verified command's state, unless it has a receipt. An old receipt goes to `sender`, and a new one to all.
    fn admit_command(
        &mut self,
        sender: Process,
        command: &SignedCommand,
        is_closing: bool,
        context: &mut Context,
    ) -> Option<&mut PendingCommand> {
        let (sequence, names_other_boot) = (command.body.sequence, command.body.actuator_boot != context.endpoint.boot);
        if let Some(entry) = self.ledger.get_settled_entry(sequence) {
            context.send_message([sender], &Message::Entry(entry.clone()));
            return None;
        }
        let pending =
            self.pending.entry(sequence).or_insert_with(|| PendingCommand::new(command.clone(), names_other_boot));
        pending.is_closing |= is_closing;
        self.settle_commands(context);
        self.pending.get_mut(&sequence)
    }

    fn handle_delivery(&mut self, sender: Process, delivery: CommandDelivery, context: &mut Context) {
        let CommandDelivery { frame, command, tags } = delivery;
        let (sequence, digest) = (command.body.sequence, command.compute_binding_digest(frame));
        let is_valid = |&(channel, tag): &(Process, _)| {
            Option::is_some_and(tag, |tag| context.get_keys().verify_tag(channel, Purpose::Binding, digest, &tag))
        };
        if Process::CHANNELS.into_iter().zip(tags).filter(is_valid).count() < 2 {
            return;
        }
        let is_in_window = (frame..=frame + EXECUTION_WINDOW_FRAMES).contains(&context.get_frame());
        if !is_in_window || context.is_sender_behind() {
            // The delivery is late, or this clock is wrong.
            context.endpoint.clock.request_verification();
        }
        if !self.ledger.verify_command(sender, &command, context) {
            return;
        }
        self.admit_command(sender, &command, false, context);
        if let Some(pending) = self.pending.get_mut(&sequence).filter(|pending| !pending.is_closing) {
            pending.durable_at_write_count.get_or_insert_with(|| {
                self.ledger.log.append_entry(LogEntry { command: command.clone(), receipt: None }, context.outbox)
            });
            // A binding holds for one version of the command, and so for that version's expiry.
            if (Some(frame), command.body.expiry) > (pending.bound_frame, pending.command.body.expiry) {
                (pending.bound_frame, pending.command) = (Some(frame), command);
            }
        } else if let Some(Outcome::Executed { .. } | Outcome::Duplicate { .. }) =
            self.ledger.get_settled_entry(sequence).and_then(LogEntry::get_outcome)
            // The late deliveries that queue up during a pause would overflow the recorder's ring.
            && is_in_window
        {
            context.record_event(Event::DuplicateSuppressed { id: command.body.spec.id, frame: context.get_frame() });
        }
    }

    /// Issues the receipts that need no answer of the device.
    fn settle_commands(&mut self, context: &mut Context) {
        while let Some((sequence, outcome)) = self.find_settled_command()
            && let Some(pending) = self.pending.remove(&sequence)
        {
            self.ledger.issue_receipt(pending.command, outcome, context);
        }
    }

    fn find_settled_command(&self) -> Option<(Sequence, Outcome)> {
        self.pending.iter().find_map(|(&sequence, PendingCommand { command, is_closing, .. })| {
            let outcome = self.ledger.find_outcome(&command.body, *is_closing)?;
            let has_same_id = |other: &SignedCommand| other.body.spec.id == command.body.spec.id;
            (!self.iter_unconfirmed().any(has_same_id)).then_some((sequence, outcome))
        })
    }

    fn iter_unconfirmed(&self) -> impl Iterator<Item = &SignedCommand> {
        self.pending.values().filter(|pending| pending.is_unconfirmed).map(|pending| &pending.command)
    }

    /// Takes the next step toward the actuation of the first command that is bound.
    fn actuate_command(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        for pending in self.pending.values_mut() {
            let Some(window @ (bound_frame, last_frame)) = pending.get_window() else { continue };
            // The channels' clocks may be slightly ahead.
            if !(bound_frame - 1..=last_frame).contains(&frame) {
                pending.bound_frame = None;
                context.record_note(Note::IntentOverrun);
                continue;
            }
            if let Some(fencing_token) = self.device.fetch_token(pending.command.body.sequence, context)
                && pending.durable_at_write_count.is_some_and(|write_count| write_count <= self.acks.synced_write_count)
                && context.wait_in_frame(bound_frame, 0)
            {
                pending.is_unconfirmed = true;
                self.device.send_actuation(&pending.command.body, window, fencing_token, context);
            }
            return;
        }
    }
}

impl Machine for DiscreteActuator {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        let (is_gateway, is_controller) = (sender == Process::GATEWAY, Process::CONTROLLERS.contains(&sender));
        match message {
            Message::CommandDelivery(delivery) if is_controller => self.handle_delivery(sender, delivery, context),
            Message::Inquiry { command, close } if is_gateway || is_controller => {
                if self.ledger.verify_command(sender, &command, context)
                    && let Some(pending) = self.admit_command(sender, &command, close && is_gateway, context)
                    && is_controller
                {
                    let in_progress = pending.is_unconfirmed || pending.bound_frame.is_some();
                    context.send_message(
                        [sender],
                        &Message::InquiryReply { sequence: command.body.sequence, in_progress },
                    );
                }
            }
            Message::JournalEntries(JournalEntries { boot, through, coverage, entries })
                if is_gateway && boot == context.endpoint.boot =>
            {
                let (log, sequences) = (&mut self.ledger.log, entries.iter().map(LogEntry::get_sequence).collect());
                for refusal in *entries {
                    if log.is_new(&refusal) {
                        log.append_entry(refusal, context.outbox);
                    }
                }
                self.acks.acknowledge_entries(JournalAck { boot, through, coverage, sequences }, log, context);
            }
            Message::Entry(entry) if sender.get_lane().is_some() && self.ledger.log.is_new(&entry) => {
                self.ledger.log.cache_setpoint(entry)
            }
            Message::LogRequest(request) if is_gateway && self.device.has_replied() => {
                self.ledger.log.send_pages(sender, request, context)
            }
            _ => {}
        }
    }

    fn handle_synced(&mut self, write_count: u64) {
        self.acks.synced_write_count = write_count;
    }

    fn handle_device_reply(&mut self, reply: DiscreteReply, context: &mut Context) {
        context.endpoint.is_heartbeat_due |= !self.device.has_replied();
        let Some(sequence) = self.device.handle_reply(reply) else { return };
        reply.last_sequence.into_iter().for_each(|last_sequence| self.ledger.mark_gap(last_sequence, context));
        let Some(pending) = self.pending.get_mut(&sequence).filter(|pending| pending.is_unconfirmed) else { return };
        pending.is_unconfirmed = false;
        let outcome = match reply.status {
            ExecutionStatus::Executed { bound_frame, executed_frame } => {
                Some(Outcome::Executed { bound_frame, executed_frame })
            }
            ExecutionStatus::Failed => Some(Outcome::Failed),
            ExecutionStatus::Unknown => Some(Outcome::Indeterminate),
            ExecutionStatus::NotExecuted | ExecutionStatus::InProgress => None,
        };
        if let Some(outcome) = outcome
            && let Some(pending) = self.pending.remove(&sequence)
        {
            self.ledger.issue_receipt(pending.command, outcome, context);
        }
        self.settle_commands(context);
    }

    fn poll(&mut self, context: &mut Context) {
        self.ledger.log.record_start(context);
        self.acks.send_durable_acks(context);
        if !self.device.poll_request(context) {
            return;
        }
        let unconfirmed =
            self.iter_unconfirmed().next().map(|command| (command.body.sequence, command.body.actuator_boot));
        if let Some((sequence, command_boot)) = unconfirmed {
            self.device.send_query(sequence, command_boot, context);
        } else if !self.device.has_replied() {
            self.device.send_query(Sequence(0), context.endpoint.boot, context);
        } else if context.get_clock().is_verified() {
            self.actuate_command(context);
        }
    }

    /// The device must know a boot before a command names it, or it could not answer for that command later.
    fn is_ready(&self) -> bool {
        self.device.has_replied()
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::DiscreteActuator
    }
}

//! The actuator of a device that executes non-repeatable commands.
//!
//! The actuator decides whether a command is authentic and bound, and the device whether it executes. Each receipt repeats
//! what the device has said. So the actuator stores nothing, and its restart needs nothing from the gateway.

use std::collections::BTreeMap;

use gerrow_law::discrete::{DiscreteReply, ExecutionStatus};
use gerrow_record::{Event, Frame, Note, Process, ProcessSet, Sequence};

use super::device::{CommandKey, DeviceLink};
use super::pending::{Intent, PendingCommand, get_command_key};
use crate::EXECUTION_WINDOW_FRAMES;
use crate::context::{Context, Machine};
use crate::keys::Purpose;
use crate::message::{
    CommandDelivery, Invalidation, LogEntry, MAX_IN_FLIGHT_COMMANDS, Message, Outcome, RoleReport, SignedCommand,
};

/// Bounds both tables. The device is asked again about a command that has been dropped.
const MAX_COMMAND_COUNT: usize = 2 * MAX_IN_FLIGHT_COMMANDS;

#[derive(Clone, Debug, Default, Hash)]
pub struct DiscreteActuator {
    device: DeviceLink,
    pending: BTreeMap<CommandKey, PendingCommand>,
    /// The latest receipts that hold for every version of their command.
    final_receipts: BTreeMap<Sequence, LogEntry>,
    /// The highest command that this boot has passed to the device for execution.
    actuated_through: Sequence,
    clock_jump_count: u8,
}

impl DiscreteActuator {
    /// Returns the pending state of `command`, if it is authentic and has no final receipt. A final receipt goes to `sender`.
    /// `is_bound` says that two channels have bound it, and that its window is open.
    fn admit_command(
        &mut self,
        sender: Process,
        command: &SignedCommand,
        is_bound: bool,
        context: &mut Context,
    ) -> Option<&mut PendingCommand> {
        let key @ (sequence, _) = get_command_key(command);
        let receipt = self.final_receipts.get(&sequence);
        let known = receipt.map(|entry| &entry.command).or(self.pending.get(&key).map(|pending| &pending.command));
        // P2: a burst of commands exceeds the sender's rate limit, and no liar can make up a command's first delivery.
        let is_exempt = is_bound && known.is_none();
        let is_authentic = known == Some(command)
            || command.get_actuator() == context.get_process()
                && (is_exempt || context.admit_costly_operation(sender))
                && LogEntry { command: command.clone(), receipt: None }.verify_origin(context.get_keys(), sender);
        if !is_authentic {
            return None;
        }
        if let Some(entry) = receipt {
            match entry.get_outcome().filter(|_| entry.command != *command) {
                Some(outcome) => _ = send_receipt(sender.into(), command.clone(), outcome, context),
                None => context.send_message([sender], &Message::Entry(entry.clone())),
            }
            return None;
        }
        if self.pending.len() >= MAX_COMMAND_COUNT && !self.pending.contains_key(&key) {
            self.pending.pop_first();
        }
        let pending = self.pending.entry(key).or_insert_with(|| PendingCommand::new(command.clone()));
        pending.receivers.insert_process(sender);
        Some(pending)
    }

    fn handle_delivery(&mut self, sender: Process, delivery: CommandDelivery, context: &mut Context) {
        let CommandDelivery { frame, command, tags } = delivery;
        let digest = command.compute_binding_digest(frame);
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
        if let Some(pending) = self.admit_command(sender, &command, is_in_window, context) {
            pending.receivers = ProcessSet::COMPUTERS | Process::GATEWAY;
            if !pending.is_applied() {
                pending.bind_version(command, frame, context);
            } else if context.admit_costly_operation(sender) {
                // The channels that bound it again, or its sender, have not got the receipt.
                send_applied(ProcessSet::CHANNELS | sender, pending, context);
            }
        } else if let Some(entry) = self.final_receipts.get(&command.body.sequence)
            && let Some(Outcome::Executed { .. }) = entry.get_outcome()
            // The late deliveries that queue up during a pause would overflow the recorder's ring.
            && is_in_window
        {
            context.record_event(Event::DuplicateSuppressed { id: command.body.spec.id, frame: context.get_frame() });
        }
    }

    fn handle_inquiry(
        &mut self,
        sender: Process,
        command: SignedCommand,
        invalidation: Option<Invalidation>,
        context: &mut Context,
    ) {
        // The gateway would invalidate the command, had it heard of the new memory.
        let has_other_memory = self.device.get_memory_id().is_some_and(|id| id != get_command_key(&command).1);
        context.endpoint.is_heartbeat_due |= sender == Process::GATEWAY && invalidation.is_none() && has_other_memory;
        let Some(pending) = self.admit_command(sender, &command, false, context) else { return };
        pending.refresh_status();
        if sender != Process::GATEWAY {
            let reply =
                Message::InquiryReply { sequence: command.body.sequence, in_progress: pending.is_in_progress() };
            return context.send_message([sender], &reply);
        }
        if let Some(invalidation) = invalidation {
            pending.invalidate_version(command, invalidation);
        }
        send_applied(sender.into(), pending, context);
    }

    /// Returns the receipt that `reply` gives to `pending`, unless that is `Applied`.
    fn derive_outcome(&self, pending: &PendingCommand, reply: &DiscreteReply, context: &Context) -> Option<Outcome> {
        let (sequence, memory_id) = get_command_key(&pending.command);
        let forgotten = match reply.status {
            ExecutionStatus::Executable | ExecutionStatus::InProgress | ExecutionStatus::Applied { .. } => return None,
            ExecutionStatus::Executed { bound_frame, executed_frame } => {
                return Some(Outcome::Executed { bound_frame, executed_frame });
            }
            ExecutionStatus::Failed => return Some(Outcome::Failed),
            ExecutionStatus::Invalidated => return Some(Outcome::Closed),
            ExecutionStatus::Evicted => Outcome::Evicted,
            ExecutionStatus::Unknown => Outcome::Indeterminate,
        };
        // P2: the command can't execute any more. It has not, if this boot never passed it on and no other can have.
        match pending.get_intent() {
            _ if sequence <= self.actuated_through => Some(forgotten),
            Intent::Invalidate(Invalidation { sole_boot }) if sole_boot == Some(context.endpoint.boot) => {
                Some(Outcome::Closed)
            }
            // The gateway invalidates the command once it hears of the new memory.
            Intent::Observe | Intent::Execute { .. } if reply.memory_id != memory_id && !pending.is_applied() => None,
            _ => Some(forgotten),
        }
    }

    fn issue_receipt(&mut self, key: CommandKey, outcome: Outcome, context: &mut Context) {
        let Some(PendingCommand { command, receivers, .. }) = self.pending.remove(&key) else { return };
        if outcome == Outcome::Closed {
            context.record_note(Note::CommandClosed);
        }
        if !matches!(outcome, Outcome::Executed { .. } | Outcome::Failed) {
            send_receipt(receivers, command, outcome, context);
            return;
        }
        let entry = send_receipt(ProcessSet::COMPUTERS | Process::GATEWAY, command, outcome, context);
        self.final_receipts.insert(key.0, entry);
        if self.final_receipts.len() > MAX_COMMAND_COUNT {
            self.final_receipts.pop_first();
        }
    }
}

fn send_receipt(receivers: ProcessSet, command: SignedCommand, outcome: Outcome, context: &mut Context) -> LogEntry {
    let entry = LogEntry::sign_outcome(context.get_keys(), command, outcome);
    let receivers = context.get_topology().iter_peers().filter(|&peer| receivers.has_any(peer));
    context.send_message(receivers, &Message::Entry(entry.clone()));
    entry
}

fn send_applied(receivers: ProcessSet, pending: &PendingCommand, context: &mut Context) {
    if let Some(ExecutionStatus::Applied { bound_frame, executed_frame }) = pending.get_status() {
        send_receipt(receivers, pending.command.clone(), Outcome::Applied { bound_frame, executed_frame }, context);
    }
}

impl Machine for DiscreteActuator {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        let (is_gateway, is_controller) = (sender == Process::GATEWAY, Process::CONTROLLERS.contains(&sender));
        match message {
            Message::CommandDelivery(delivery) if is_controller => self.handle_delivery(sender, delivery, context),
            Message::Inquiry { command, invalidation } if is_gateway || is_controller => {
                self.handle_inquiry(sender, command, invalidation, context)
            }
            Message::MarkRequest { nonce, raise } if is_gateway => self.device.request_mark(nonce, raise, context),
            Message::DeviceMemoryRequest => {
                let reply = self.device.get_memory_id().map(Message::DeviceMemory);
                reply.iter().for_each(|reply| context.send_message([sender], reply));
            }
            _ => {}
        }
    }

    fn handle_device_reply(&mut self, reply: DiscreteReply, context: &mut Context) {
        if reply.id.boot != context.endpoint.boot.0 {
            return;
        }
        self.device.handle_reply(&reply, context);
        let Some((&key, pending)) = self.pending.iter().find(|(_, pending)| pending.has_request(reply.id)) else {
            return;
        };
        if let Some(outcome) = self.derive_outcome(pending, &reply, context) {
            self.issue_receipt(key, outcome, context);
        } else if let Some(pending) = self.pending.get_mut(&key).filter(|pending| !pending.is_applied()) {
            pending.update_status(reply.status);
            // The gateway asks if the final receipt is late, so an ordinary command costs it no further write.
            send_applied(ProcessSet::COMPUTERS, pending, context);
        }
    }

    fn poll(&mut self, context: &mut Context) {
        // P3: a jump back could reopen a window that has passed. The reply makes the sender repeat a current delivery.
        let jump_count = context.get_clock().get_jump_count();
        if std::mem::replace(&mut self.clock_jump_count, jump_count) != jump_count {
            for (&(sequence, _), pending) in &mut self.pending {
                if pending.drop_binding() {
                    let in_progress = pending.is_in_progress();
                    context.send_message(Process::CONTROLLERS, &Message::InquiryReply { sequence, in_progress });
                }
            }
        }
        self.device.poll_query(context);
        // Outcomes become durable in order, so a stalled disk is asked only about the first.
        let first_applied = self.pending.iter().find(|(_, pending)| pending.is_applied()).map(|(&key, _)| key);
        for (&key, pending) in &mut self.pending {
            if (!pending.is_applied() || Some(key) == first_applied) && pending.poll_request(&mut self.device, context)
            {
                self.actuated_through = self.actuated_through.max(key.0);
            }
        }
    }

    fn is_ready(&self) -> bool {
        self.device.get_memory_id().is_some()
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::DiscreteActuator {
            memory_id: self.device.get_memory_id(),
            is_device_silent: self.device.is_silent(),
        }
    }
}

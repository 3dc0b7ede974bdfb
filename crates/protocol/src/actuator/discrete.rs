//! `cargo`, `engine` and `fuel`: the actuators of non-repeatable commands.
//!
//! The actuator decides whether a command may execute, and the device whether it did. So a command that may have
//! reached the device, from this boot or an earlier one, gets no receipt until the device has answered for it. The
//! actuator stores nothing.

use std::collections::BTreeMap;

use gerrow_law::driver::{DiscreteReply, ExecutionStatus};
use gerrow_record::{Event, Frame, Note, Process, Sequence};

use super::device::DeviceClient;
use crate::EXECUTION_WINDOW_FRAMES;
use crate::config::BootId;
use crate::context::{Context, Machine};
use crate::keys::Purpose;
use crate::message::{CommandDelivery, LogEntry, MAX_IN_FLIGHT_COMMANDS, Message, Outcome, RoleReport, SignedCommand};

const MAX_RECEIPTS: usize = 4 * MAX_IN_FLIGHT_COMMANDS;

/// A command that is closed for one boot can be signed for another, so its state is kept for each boot that it names.
type CommandKey = (Sequence, BootId);

/// A command without a receipt.
#[derive(Clone, Debug, Hash)]
struct PendingCommand {
    command: SignedCommand,
    /// Whether it may have reached the device, which has not yet answered for it.
    is_unconfirmed: bool,
    /// Whether it must not be actuated: the gateway has closed it, or it names another boot.
    is_closing: bool,
    /// The latest frame to which it is bound; `None` once that frame's window has passed.
    bound_frame: Option<Frame>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct DiscreteActuator {
    device: DeviceClient,
    pending: BTreeMap<CommandKey, PendingCommand>,
    receipts: BTreeMap<CommandKey, LogEntry>,
    /// No command up to this may be actuated: a later one has executed (P3), or its receipt may have been evicted.
    closed_through: Sequence,
    clock_jump_count: u8,
}

impl DiscreteActuator {
    /// Returns the pending state of `command`, if it is authentic and has no outcome. A known outcome goes to `sender`.
    /// `is_bound` says that two channels have bound it, and that its window is open.
    fn admit_command(
        &mut self,
        sender: Process,
        command: &SignedCommand,
        is_bound: bool,
        context: &mut Context,
    ) -> Option<&mut PendingCommand> {
        let key @ (sequence, boot) = (command.body.sequence, BootId(command.body.incarnation.0));
        let own_key = (sequence, context.endpoint.boot);
        // While this boot's actuation is unconfirmed, the closure for an earlier boot is no answer.
        let is_undecided = key != own_key && self.pending.get(&own_key).is_some_and(|own| own.is_unconfirmed);
        if command.get_actuator() != context.get_process() || is_undecided {
            return None;
        }
        let known = self.pending.get(&key).map(|pending| &pending.command);
        let known = known.or(self.receipts.get(&key).map(|entry| &entry.command));
        // P2: a burst of commands exceeds the sender's rate limit, and no liar can repeat a command's first delivery.
        let is_exempt = is_bound && known.is_none();
        let is_authentic = known == Some(command)
            || (is_exempt || context.admit_costly_operation(sender))
                && LogEntry { command: command.clone(), receipt: None }.verify_origin(context.get_keys(), sender);
        if !is_authentic {
            return None;
        }
        let own_receipt = self.receipts.get(&own_key).filter(|entry| entry.get_outcome() != Some(Outcome::Closed));
        if let Some(entry) = own_receipt.or(self.receipts.get(&key)) {
            let other_version = entry.get_outcome().filter(|_| entry.command != *command);
            let sign_outcome = |outcome| LogEntry::sign_outcome(context.get_keys(), command.clone(), outcome);
            let entry = other_version.map_or_else(|| entry.clone(), sign_outcome);
            context.send_message([sender], &Message::Entry(entry));
            return None;
        }
        let is_closing = boot != context.endpoint.boot
            || sequence <= self.closed_through
            || command.body.spec.validate_value().is_err();
        let pending =
            PendingCommand { command: command.clone(), is_unconfirmed: is_closing, is_closing, bound_frame: None };
        Some(self.pending.entry(key).or_insert(pending))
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
        if let Some(pending) =
            self.admit_command(sender, &command, is_in_window, context).filter(|pending| !pending.is_closing)
        {
            if pending.bound_frame.is_none() {
                context.endpoint.clock.request_check();
            }
            // A binding holds for one version of the command, and so for that version's expiry.
            if (Some(frame), command.body.expiry) > (pending.bound_frame, pending.command.body.expiry) {
                (pending.bound_frame, pending.command) = (Some(frame), command);
            }
        } else if let Some(entry) = self.receipts.get(&(command.body.sequence, BootId(command.body.incarnation.0)))
            && let Some(Outcome::Executed { .. }) = entry.get_outcome()
            // The late deliveries that queue up during a pause would overflow the recorder's ring.
            && is_in_window
        {
            context.record_event(Event::DuplicateSuppressed { id: command.body.spec.id, frame: context.get_frame() });
        }
    }

    fn handle_inquiry(&mut self, sender: Process, command: SignedCommand, close: bool, context: &mut Context) {
        let Some(pending) = self.admit_command(sender, &command, false, context) else { return };
        if sender != Process::GATEWAY {
            let in_progress = pending.is_unconfirmed || pending.bound_frame.is_some();
            context.send_message([sender], &Message::InquiryReply { sequence: command.body.sequence, in_progress });
        } else if close {
            // The gateway takes a closure only for the version about which it asked.
            (pending.command, pending.is_closing, pending.bound_frame) = (command, true, None);
            self.close_commands(context);
        }
    }

    /// Issues the closures that need no answer of the device.
    fn close_commands(&mut self, context: &mut Context) {
        while let Some((&key, _)) = self.pending.iter().find(|&(&(sequence, _), pending)| {
            !pending.is_unconfirmed && (pending.is_closing || sequence <= self.closed_through)
        }) {
            context.record_note(Note::CommandClosed);
            self.issue_receipt(key, Outcome::Closed, context);
        }
    }

    fn issue_receipt(&mut self, key: CommandKey, outcome: Outcome, context: &mut Context) {
        let Some(pending) = self.pending.remove(&key) else { return };
        let entry = LogEntry::sign_outcome(context.get_keys(), pending.command, outcome);
        context.send_message(Process::COMPUTERS.into_iter().chain([Process::GATEWAY]), &Message::Entry(entry.clone()));
        if entry.get_final_outcome().is_some() {
            self.receipts.retain(|&(sequence, _), _| sequence != key.0);
        }
        self.receipts.insert(key, entry);
        let executed = matches!(outcome, Outcome::Executed { .. }).then_some(key);
        let evicted = (self.receipts.len() > MAX_RECEIPTS).then(|| self.receipts.pop_first()).flatten();
        let closed = executed.into_iter().chain(evicted.map(|(key, _)| key));
        self.closed_through = closed.map(|(sequence, _)| sequence).fold(self.closed_through, Ord::max);
    }

    /// Takes the next step toward the actuation of the first command that is bound.
    fn actuate_command(&mut self, context: &mut Context) {
        for PendingCommand { command, is_unconfirmed, bound_frame: binding, .. } in self.pending.values_mut() {
            let Some(bound_frame) = *binding else { continue };
            let last_frame = command.body.expiry.min(bound_frame + EXECUTION_WINDOW_FRAMES);
            // The channels' clocks may be slightly ahead.
            if !(bound_frame - 1..=last_frame).contains(&context.get_frame()) {
                *binding = None;
                context.record_note(Note::IntentOverrun);
                continue;
            }
            let check_end_ns = context.get_clock().get_check_end_ns().inspect(|&end_ns| context.wake_at(end_ns));
            if let Some(fencing_token) = self.device.fetch_token(command.body.sequence, context)
                && check_end_ns.is_none()
                && context.wait_in_frame(bound_frame, 0)
            {
                *is_unconfirmed = true;
                self.device.send_actuation(&command.body, (bound_frame, last_frame), fencing_token, context);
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
                self.handle_inquiry(sender, command, close, context)
            }
            Message::MarkRequest { nonce, closure } if is_gateway => self.device.request_mark(nonce, closure, context),
            _ => {}
        }
    }

    fn handle_device_reply(&mut self, reply: DiscreteReply, context: &mut Context) {
        context.endpoint.is_heartbeat_due |= !self.device.has_replied();
        let Some(key) = self.device.handle_reply(reply, context) else { return };
        let Some(pending) = self.pending.get_mut(&key).filter(|pending| pending.is_unconfirmed) else { return };
        pending.is_unconfirmed = false;
        match reply.status {
            ExecutionStatus::Executed { bound_frame, executed_frame } => {
                self.issue_receipt(key, Outcome::Executed { bound_frame, executed_frame }, context)
            }
            ExecutionStatus::Failed => self.issue_receipt(key, Outcome::Failed, context),
            ExecutionStatus::Unknown => self.issue_receipt(key, Outcome::Indeterminate, context),
            ExecutionStatus::NotExecuted | ExecutionStatus::InProgress => {}
        }
        self.close_commands(context);
    }

    fn poll(&mut self, context: &mut Context) {
        // P3: a jump back could reopen a window that has passed. The reply makes the sender repeat a current delivery.
        let jump_count = context.get_clock().get_jump_count();
        if std::mem::replace(&mut self.clock_jump_count, jump_count) != jump_count {
            for (&(sequence, _), pending) in &mut self.pending {
                if pending.bound_frame.take().is_some() {
                    let in_progress = pending.is_unconfirmed;
                    context.send_message(Process::CONTROLLERS, &Message::InquiryReply { sequence, in_progress });
                }
            }
        }
        if !self.device.poll_request(context) {
            return;
        }
        let is_idle = !self.device.has_replied() || self.pending.values().all(|pending| pending.bound_frame.is_none());
        if let Some((&(sequence, command_boot), _)) = self.pending.iter().find(|(_, pending)| pending.is_unconfirmed) {
            self.device.send_query(sequence, command_boot, context);
        } else if is_idle && self.device.is_registration_due(context.get_now_ns()) {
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
        RoleReport::DiscreteActuator { is_device_silent: self.device.is_silent() }
    }
}

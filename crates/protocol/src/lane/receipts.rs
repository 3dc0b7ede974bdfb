//! P2 and P3: a setpoint's outcome, as read from the surface's reports.
//!
//! A lane decides nothing here. The channels put a setpoint only into a record of the epoch that it names, before its
//! expiry, and on a parent whose setpoints are all older. The surface lists those that have moved it.

use gerrow_law::surface::{Execution, SurfaceReport};
use gerrow_record::{Event, Frame, Note, Process};

use super::Lane;
use crate::context::Context;
use crate::message::{Command, FrameRecord, LogEntry, MAX_IN_FLIGHT_COMMANDS, Message, Outcome, SignedCommand};

#[derive(Clone, Debug, Default, Hash)]
pub struct Receipts {
    /// The commands of chosen records that may yet turn out to have moved the surface, with those records' frames.
    chosen: Vec<(SignedCommand, Frame)>,
    /// Each with the number of the first request to the surface that followed the gateway's inquiry.
    closures: Vec<(SignedCommand, u64)>,
}

impl Receipts {
    pub fn is_report_awaited(&self) -> bool {
        !self.chosen.is_empty() || !self.closures.is_empty()
    }

    pub fn observe_chosen(&mut self, record: &FrameRecord) {
        if let Some(command) = &record.inputs.command {
            push_command(&mut self.chosen, (**command).clone(), record.frame);
        }
    }
}

impl Lane {
    /// Any report proves an execution. Only one that is newer than the inquiry proves that there was none, since the
    /// command may name an epoch that is newer than the lane knows.
    pub(super) fn handle_inquiry(&mut self, command: SignedCommand, close: bool, context: &mut Context) {
        match self.link.get_report().and_then(|report| find_outcome(report, &command.body)) {
            Some(outcome @ Outcome::Executed { .. }) => send_receipt(&[], command, outcome, context),
            _ if close && self.receipts.closures.iter().all(|(held, _)| *held != command) => {
                let epoch = command.body.incarnation.to_epoch();
                if self.link.get_report().is_some_and(|report| report.is_safe() && report.epoch == epoch) {
                    self.link.closed_epoch = Some(epoch);
                }
                push_command(&mut self.receipts.closures, command, self.link.schedule_request())
            }
            _ => {}
        }
    }

    /// Sends what the latest report proves.
    pub(super) fn send_receipts(&mut self, context: &mut Context) {
        let Some((report, grant)) = self.link.get_report().zip(self.link.get_grant()) else { return };
        self.receipts.chosen.retain(|(command, chosen_frame)| match find_outcome(report, &command.body) {
            Some(outcome @ Outcome::Executed { executed_frame: frame, .. }) => {
                context.record_event(Event::Executed { id: command.body.spec.id.clone(), frame, bound_frame: frame });
                send_receipt(&Process::COMPUTERS, command.clone(), outcome, context);
                false
            }
            _ => {
                let is_passed = report.epoch > command.body.incarnation.to_epoch()
                    || report.summary.is_some_and(|summary| summary.frame >= *chosen_frame);
                !is_passed || find_execution(report, &command.body).is_some()
            }
        });
        for (command, _) in self.receipts.closures.extract_if(.., |(_, number)| *number <= grant.answered_number) {
            if let Some(outcome) = find_outcome(report, &command.body) {
                if outcome == Outcome::Closed {
                    context.record_note(Note::CommandClosed);
                }
                send_receipt(&[], command, outcome, context);
            }
        }
    }
}

/// Replaces any other version of `command`. The gateway asks again about one that doesn't fit.
fn push_command<T>(commands: &mut Vec<(SignedCommand, T)>, command: SignedCommand, value: T) {
    commands.retain(|(held, _)| held.body.sequence != command.body.sequence);
    if commands.len() < MAX_IN_FLIGHT_COMMANDS {
        commands.push((command, value));
    }
}

fn find_execution<'a>(report: &'a SurfaceReport, command: &Command) -> Option<&'a Execution> {
    report.executions.iter().rfind(|execution| execution.sequence == command.sequence)
}

/// Returns `None` while this version of the command can execute, or its execution is not durable.
fn find_outcome(report: &SurfaceReport, command: &Command) -> Option<Outcome> {
    let epoch = command.incarnation.to_epoch();
    let is_evicted = report.executions.is_full() && command.sequence < report.executions[0].sequence;
    if let Some(&Execution { sequence, frame }) = find_execution(report, command) {
        (sequence <= report.durable_sequence).then_some(Outcome::Executed { bound_frame: frame, executed_frame: frame })
    } else if is_evicted || epoch > report.epoch || !report.known_epochs.contains_epoch(epoch) {
        Some(Outcome::Indeterminate)
    } else {
        let has_expired = report.summary.is_some_and(|summary| summary.frame >= command.expiry);
        (epoch < report.epoch || has_expired).then_some(Outcome::Closed)
    }
}

/// Sends it to the gateway and to `others`. An inquiry's answer has no others, or a backlog would exceed their rate limit.
fn send_receipt(others: &[Process], command: SignedCommand, outcome: Outcome, context: &mut Context) {
    let message = Message::Entry(LogEntry::sign_outcome(context.get_keys(), command, outcome));
    context.send_message(others.iter().copied().chain([Process::GATEWAY]), &message);
}

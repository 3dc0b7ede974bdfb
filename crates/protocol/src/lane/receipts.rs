//! P2 and P3: a setpoint's outcome, as read from the surface's reports.
//!
//! A lane decides nothing here. The channels put a setpoint only into a record of the epoch that it names, before its
//! expiry, and on a parent whose setpoints are all older. The surface lists those that have moved it.

use gerrow_law::surface::{Execution, MAX_EXECUTION_COUNT, SurfaceReport};
use gerrow_record::{Event, Frame, Note, Process, Sequence};

use super::Lane;
use crate::context::Context;
use crate::message::{Command, FrameRecord, LogEntry, MAX_IN_FLIGHT_COMMANDS, Message, Outcome, SignedCommand};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Progress {
    /// A record of this frame has the command, and may yet turn out to have moved the surface.
    Chosen(Frame),
    /// It has moved the surface in this frame, and that is not yet durable.
    Applied(Frame),
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Receipts {
    chosen: Vec<(SignedCommand, Progress)>,
    /// Each with the number of the first request to the surface that followed the gateway's inquiry.
    invalidations: Vec<(SignedCommand, u64)>,
}

impl Receipts {
    pub fn is_report_awaited(&self) -> bool {
        !self.chosen.is_empty() || !self.invalidations.is_empty()
    }

    pub fn observe_chosen(&mut self, record: &FrameRecord) {
        if let Some(command) = &record.inputs.command {
            push_command(&mut self.chosen, (**command).clone(), Progress::Chosen(record.frame));
        }
    }
}

impl Lane {
    /// P2: the surface lists only the setpoints in the `recent` of the record that moves it, and any record of an epoch can be
    /// its first output. Returns whether `record` drops one from `recent` before that output. Without such a child, the lock
    /// expires, and the gateway signs the setpoint for the next epoch.
    pub(super) fn would_hide_execution(&self, record: &FrameRecord) -> bool {
        let last_output = self.link.get_report().and_then(|report| report.summary);
        let last_sequence = last_output.map(|summary| summary.history.get_last_sequence()).unwrap_or_default();
        let is_dropped =
            |sequence: &Sequence| *sequence > last_sequence && !record.setpoint_history.recent.contains(sequence);
        let parent = self.agreement.get_lock().get_record().filter(|parent| parent.epoch == record.epoch);
        last_output.is_none_or(|summary| summary.epoch < record.epoch)
            && parent.is_some_and(|parent| parent.setpoint_history.recent.iter().any(is_dropped))
    }

    /// Any report proves an execution or an eviction. Only one that is newer than the inquiry proves that there was no
    /// execution, since the command may name an epoch that is newer than the lane knows.
    pub(super) fn handle_inquiry(&mut self, command: SignedCommand, is_invalidation: bool, context: &mut Context) {
        match self.link.get_report().and_then(|report| find_outcome(report, &command.body)) {
            Some(outcome @ (Outcome::Applied { .. } | Outcome::Executed { .. } | Outcome::Evicted)) => {
                send_receipt([Process::GATEWAY], command, outcome, context)
            }
            _ if is_invalidation && self.receipts.invalidations.iter().all(|(held, _)| *held != command) => {
                let epoch = command.body.incarnation.to_epoch();
                if self.link.get_report().is_some_and(|report| report.is_safe() && report.epoch == epoch) {
                    self.link.closed_epoch = Some(epoch);
                }
                push_command(&mut self.receipts.invalidations, command, self.link.schedule_request())
            }
            _ => {}
        }
    }

    /// Sends what the latest report proves. An inquiry's answer goes to the gateway only, or a backlog would exceed the
    /// computers' rate limit.
    pub(super) fn send_receipts(&mut self, context: &mut Context) {
        let Some((report, grant)) = self.link.get_report().zip(self.link.get_grant()) else { return };
        self.receipts.chosen.retain_mut(|(command, progress)| {
            let id = command.body.spec.id.clone();
            match (find_outcome(report, &command.body), *progress) {
                (Some(outcome @ Outcome::Executed { executed_frame: frame, .. }), _) => {
                    context.record_event(Event::Executed { id, frame, bound_frame: frame });
                    let receivers = Process::COMPUTERS.into_iter().chain([Process::GATEWAY]);
                    send_receipt(receivers, command.clone(), outcome, context);
                    false
                }
                (Some(outcome @ Outcome::Applied { executed_frame, .. }), Progress::Chosen(_)) => {
                    send_receipt(Process::CHANNELS, command.clone(), outcome, context);
                    *progress = Progress::Applied(executed_frame);
                    true
                }
                (_, Progress::Chosen(frame)) => {
                    report.epoch <= command.body.incarnation.to_epoch()
                        && report.summary.is_none_or(|summary| summary.frame < frame)
                }
                (None | Some(Outcome::Evicted), Progress::Applied(frame)) => {
                    context.record_event(Event::Executed { id, frame, bound_frame: frame });
                    false
                }
                (Some(outcome), Progress::Applied(_)) => matches!(outcome, Outcome::Applied { .. }),
            }
        });
        for (command, _) in self.receipts.invalidations.extract_if(.., |(_, number)| *number <= grant.answered_number) {
            if let Some(outcome) = find_outcome(report, &command.body) {
                if outcome == Outcome::Closed {
                    context.record_note(Note::CommandClosed);
                }
                send_receipt([Process::GATEWAY], command, outcome, context);
            }
        }
    }
}

/// Replaces any other version of `command`. The gateway asks again about one that doesn't fit.
fn push_command<T>(commands: &mut Vec<(SignedCommand, T)>, command: SignedCommand, value: T) {
    commands.retain(|(held, _)| held.body.sequence != command.body.sequence);
    if commands.len() < MAX_EXECUTION_COUNT + MAX_IN_FLIGHT_COMMANDS {
        commands.push((command, value));
    }
}

/// Returns `None` while this version of the command can execute, or its eviction is not durable.
fn find_outcome(report: &SurfaceReport, command: &Command) -> Option<Outcome> {
    let (epoch, is_durable) = (command.incarnation.to_epoch(), command.sequence <= report.durable_sequence);
    let execution = report.executions.iter().rfind(|execution| execution.sequence == command.sequence);
    if let Some(&Execution { frame, .. }) = execution {
        let (bound_frame, executed_frame) = (frame, frame);
        Some(match is_durable {
            true => Outcome::Executed { bound_frame, executed_frame },
            false => Outcome::Applied { bound_frame, executed_frame },
        })
    } else if epoch > report.epoch || !report.known_epochs.contains_epoch(epoch) {
        Some(Outcome::Indeterminate)
    } else if report.executions.is_full() && command.sequence < report.executions[0].sequence {
        is_durable.then_some(Outcome::Evicted)
    } else {
        let has_expired = report.summary.is_some_and(|summary| summary.frame >= command.expiry);
        (epoch < report.epoch || has_expired).then_some(Outcome::Closed)
    }
}

fn send_receipt(
    receivers: impl IntoIterator<Item = Process>,
    command: SignedCommand,
    outcome: Outcome,
    context: &mut Context,
) {
    let message = Message::Entry(LogEntry::sign_outcome(context.get_keys(), command, outcome));
    context.send_message(receivers, &message);
}

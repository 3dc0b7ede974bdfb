//! Keeps each setpoint at the value that an operator issued last.

use gerrow_law::Setpoints;
use gerrow_record::{CommandAction, CommandSpec, CommandState, Event, Note, Process, RejectionCause, Sequence};

use super::open_command::OpenCommand;
use super::{CommandRecord, DEFAULT_TTL_MS, JournalSummary, Submission, Uplink};
use crate::MILLISECOND_NS;
use crate::node::Outbox;

const RESTORE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;

/// Each array has one element for each of `CommandAction::SETPOINTS`.
#[derive(Clone, Debug, Default, Hash)]
pub struct LatestSetpoints {
    executed: [Option<CommandRecord>; 3],
    issued_at_ms: [Option<u64>; 3],
    last_restore_ns: Option<i64>,
}

impl LatestSetpoints {
    pub fn new(journal: &JournalSummary) -> Self {
        let mut latest = Self::default();
        journal
            .executed_setpoints
            .iter()
            .flatten()
            .chain(&journal.open)
            .for_each(|record| latest.observe_record(record));
        latest
    }

    pub fn observe_record(&mut self, record: &CommandRecord) {
        let Some(index) = record.spec.action.get_setpoint_index() else { return };
        if record.restores.is_none() {
            self.issued_at_ms[index] = self.issued_at_ms[index].max(record.issued_at_ms);
        }
        let latest = &mut self.executed[index];
        if record.state == CommandState::Executed
            && latest.as_ref().and_then(CommandRecord::get_sequence) < record.get_sequence()
        {
            *latest = Some(record.clone());
        }
    }

    /// Returns whether a command for the same setpoint that was issued later has been accepted. An issue time in the
    /// future shows that the wall clock has stepped back, and supersedes nothing.
    pub fn is_superseded(&self, submission: &Submission) -> bool {
        let latest_ms = submission.spec.action.get_setpoint_index().and_then(|index| self.issued_at_ms[index]);
        submission
            .issued_at_ms
            .zip(latest_ms)
            .is_some_and(|(issued_ms, latest_ms)| issued_ms < latest_ms && latest_ms <= submission.now_unix_ms)
    }
}

impl Uplink {
    /// Checks an altitude against every airspeed with which it may be flown, and an airspeed against every altitude.
    pub(super) fn find_envelope_violation(&self, submission: &Submission) -> Option<RejectionCause> {
        let ((envelope, initial), value) = submission.envelope.zip(submission.spec.value)?;
        match submission.spec.action {
            CommandAction::SetAirspeed => {
                let altitudes_m = self.iter_possible_values(CommandAction::SetAltitude, initial);
                let min_m_s = envelope.compute_min_airspeed_m_s(altitudes_m.reduce(f32::max)?);
                let max_m_s = envelope.max.airspeed_m_s as u16;
                (value < min_m_s).then_some(RejectionCause::AirspeedTooLow { min_m_s: min_m_s.ceil() as u16, max_m_s })
            }
            CommandAction::SetAltitude => {
                let airspeeds_m_s = self.iter_possible_values(CommandAction::SetAirspeed, initial);
                let max_m = envelope.compute_max_altitude_m(airspeeds_m_s.reduce(f32::min)?);
                let min_m = envelope.min.altitude_m.ceil() as u16;
                (value > max_m).then_some(RejectionCause::AltitudeTooHigh { min_m, max_m: max_m as u16 })
            }
            _ => None,
        }
    }

    /// Returns the setpoint of `action`, and the value of each command that may still replace it.
    fn iter_possible_values(&self, action: CommandAction, initial: Setpoints) -> impl Iterator<Item = f32> {
        let executed =
            action.get_setpoint_index().and_then(|index| self.setpoints.executed[index].as_ref()?.spec.value);
        // The lanes show a setpoint that a stale journal lacks.
        let applied = self.monitor.get_surfaces_report(self.time.get_now_ns()).and_then(|report| report.summary);
        let unidentified = applied.filter(|applied| {
            action
                .get_setpoint_index()
                .is_some_and(|index| self.is_unidentified(index, applied.history.sequences[index]))
        });
        let get_value = |setpoints: Setpoints| match action {
            CommandAction::SetAltitude => setpoints.altitude_m,
            _ => setpoints.airspeed_m_s,
        };
        let current = unidentified.map(|applied| get_value(applied.setpoints)).or(executed);
        let may_execute = move |open: &&OpenCommand| {
            open.record.spec.action == action
                && !open.record.state.is_final()
                && (!open.is_rejected() || open.get_sent().is_some())
        };
        let open_commands = self.queue.iter().chain(self.unresolved.values()).filter(may_execute);
        open_commands.filter_map(|open| open.record.spec.value).chain([current.unwrap_or(get_value(initial))])
    }

    /// Returns whether `sequence` is later than every execution of setpoint `index` that the gateway knows.
    fn is_unidentified(&self, index: usize, sequence: Sequence) -> bool {
        let known = self.setpoints.executed[index].as_ref().and_then(CommandRecord::get_sequence);
        sequence > known.unwrap_or_default().max(self.complete_through)
    }

    /// Looks, once, for setpoint commands that the lanes know and neither the journal nor a log has.
    pub(super) fn find_unidentified_setpoints(&mut self, now_ns: i64) {
        let is_due = !self.catch_up.has_checked_lock && self.catch_up.has_logs_for(Process::SURFACES);
        let report = self.monitor.get_surfaces_report(now_ns).filter(|report| is_due && report.first_epoch.is_some());
        let Some(report) = report else { return };
        let sequences = report.summary.map(|summary| summary.history.sequences).unwrap_or_default();
        for (index, sequence) in sequences.into_iter().enumerate() {
            if self.is_unidentified(index, sequence) {
                self.catch_up.insert_gap(sequence, Process::SURFACES);
            }
        }
        self.catch_up.has_checked_lock = true;
    }

    /// Repeats each acknowledged setpoint that the surface has lost with its memory.
    pub(super) fn restore_setpoints(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let is_due = self.setpoints.last_restore_ns.is_none_or(|last_ns| now_ns >= last_ns + RESTORE_INTERVAL_NS)
            && self.catch_up.has_logs_for(Process::SURFACES);
        let report = self.monitor.get_surfaces_report(now_ns).filter(|report| is_due && !report.safe_state);
        let Some((first_epoch, summary)) = report.and_then(|report| report.first_epoch.zip(report.summary)) else {
            return;
        };
        let frame = summary.frame;
        for (index, sequence) in summary.history.sequences.into_iter().enumerate() {
            // If the surface remembers the command's epoch, a report without the setpoint is only older.
            let is_reverted = |executed: &&CommandRecord| {
                executed.signed.as_ref().is_some_and(|command| {
                    command.body.sequence > sequence
                        && !(first_epoch..=summary.epoch).contains(&command.body.actuator_boot.into())
                })
            };
            let Some(reverted) = self.setpoints.executed[index].as_ref().filter(is_reverted) else { continue };
            if self.monitor.get_boot(Process::SURFACES, now_ns) != Some(summary.epoch.into())
                || self.queue.iter().any(|open| open.record.spec.action == reverted.spec.action)
            {
                continue;
            }
            let id = format!("restore-{}-{frame}-{index}", self.codec.keys.get_aircraft());
            let spec = CommandSpec { id: id.try_into().expect("below 64 bytes"), ..reverted.spec.clone() };
            let restores = reverted.restores.clone().or_else(|| Some(reverted.spec.id.clone()));
            let now_unix_ms = self.started_unix_ms + ((now_ns - self.started_ns) / MILLISECOND_NS) as u64;
            let record =
                CommandRecord { restores, ..CommandRecord::from(&Submission::new(spec, DEFAULT_TTL_MS, now_unix_ms)) };
            let mut open = OpenCommand::new(record, now_unix_ms, now_ns);
            open.is_new_id = true;
            self.queue.push_back(open);
            self.setpoints.last_restore_ns = Some(now_ns);
            outbox.record_event(Event::Note { frame, note: Note::SetpointRestored });
        }
    }
}

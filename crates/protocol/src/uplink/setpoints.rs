//! Keeps each setpoint at the value that an operator issued last.

use gerrow_record::{CommandSpec, CommandState, Event, Note, Process};

use super::open_command::OpenCommand;
use super::{CommandRecord, DEFAULT_TTL_MS, Submission, Uplink};
use crate::MILLISECOND_NS;
use crate::node::Outbox;

const RESTORE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;

/// Each array has one element for each of `CommandAction::SETPOINTS`.
#[derive(Clone, Debug, Default, Hash)]
pub struct LatestSetpoints {
    pub executed: [Option<CommandRecord>; 3],
    issued_at_ms: [Option<u64>; 3],
    last_restore_ns: Option<i64>,
}

impl LatestSetpoints {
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
        let times_ms = submission.issued_at_ms.zip(latest_ms);
        times_ms.is_some_and(|(issued_ms, latest_ms)| issued_ms < latest_ms && latest_ms <= submission.now_unix_ms)
    }
}

impl Uplink {
    /// Repeats each acknowledged setpoint that the surface has lost with its memory.
    pub(super) fn restore_setpoints(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let is_due = self.setpoints.last_restore_ns.is_none_or(|last_ns| now_ns >= last_ns + RESTORE_INTERVAL_NS)
            && self.find_gap(Process::SURFACES).is_none_or(|gap| !gap.is_progressing);
        let report = self.monitor.select_lane_report(now_ns).filter(|report| is_due && !report.safe_state);
        let Some((first_epoch, summary)) = report.and_then(|report| report.first_epoch.zip(report.summary)) else {
            return;
        };
        let frame = summary.frame;
        for (index, sequence) in summary.history.sequences.into_iter().enumerate() {
            // If the surface remembers the command's epoch, a report without the setpoint is only older.
            let is_reverted = |executed: &&CommandRecord| {
                let epoch = executed.signed.as_ref().map(|command| command.body.incarnation.to_epoch());
                executed.get_sequence() > Some(sequence)
                    && epoch.is_none_or(|epoch| !(first_epoch..=summary.epoch).contains(&epoch))
                    && self.monitor.get_epoch(now_ns) == Some(summary.epoch)
                    && self.queue.iter().all(|open| open.record.spec.action != executed.spec.action)
            };
            let Some(reverted) = self.setpoints.executed[index].as_ref().filter(is_reverted) else { continue };

            let id = format!("restore-{}-{frame}-{index}", self.codec.keys.get_aircraft());
            let spec = CommandSpec { id: id.try_into().expect("below 64 bytes"), ..reverted.spec.clone() };
            let restores = reverted.restores.clone().or_else(|| Some(reverted.spec.id.clone()));
            let now_unix_ms = self.started_unix_ms + ((now_ns - self.started_ns) / MILLISECOND_NS) as u64;
            let submitted = CommandRecord::from(&Submission::new(spec, DEFAULT_TTL_MS, now_unix_ms));
            let record = CommandRecord { restores, generation: self.generation, ..submitted };
            self.queue.push_back(OpenCommand::new(record, now_unix_ms, now_ns));
            self.setpoints.last_restore_ns = Some(now_ns);
            outbox.record_event(Event::Note { frame, note: Note::SetpointRestored });
        }
    }
}

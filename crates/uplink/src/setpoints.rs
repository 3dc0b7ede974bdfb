//! Keeps each setpoint at the value that an operator issued last.

use gerrow_law::{MAX_SETTING_COUNT, TableContent};
use gerrow_record::{CommandAction, CommandSpec, CommandState, Event, Note, Process, RejectionCause};

use crate::open_command::OpenCommand;
use crate::{CommandRecord, DEFAULT_TTL_MS, MAX_ISSUE_LEAD_MS, Submission, Uplink};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{Issuer, Origin};
use gerrow_protocol::node::Outbox;

const RESTORE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;
/// How long a restoration waits for a later setpoint that the controllers may yet show as executed.
const EVIDENCE_TIMEOUT_NS: i64 = 3000 * MILLISECOND_NS;

/// Each list has one element for each setting.
#[derive(Clone, Debug, Hash)]
pub struct LatestSetpoints {
    /// The command that executed last.
    pub executed: Vec<Option<CommandRecord>>,
    /// The last executed command whose value differs from that of `executed`.
    pub replaced: Vec<Option<CommandRecord>>,
    /// The executed command with the highest [`CommandRecord::get_original_sequence`].
    latest: Vec<Option<CommandRecord>>,
    /// By action, the latest issue time of an accepted command. Non-repeatable actions are included.
    issued_at_ms: Vec<(CommandAction, u64)>,
    /// Since when the surface has been seen without `latest`.
    reverted_since_ns: [Option<i64>; MAX_SETTING_COUNT],
    last_restore_ns: Option<i64>,
}

impl Default for LatestSetpoints {
    fn default() -> Self {
        let [executed, replaced, latest] = std::array::from_fn(|_| vec![None; CommandAction::iter_settings().count()]);
        Self {
            executed,
            replaced,
            latest,
            issued_at_ms: Vec::new(),
            reverted_since_ns: [None; _],
            last_restore_ns: None,
        }
    }
}

impl LatestSetpoints {
    /// Takes in an accepted command, whatever its outcome.
    pub fn observe_issue(&mut self, record: &CommandRecord, now_unix_ms: u64) {
        let earlier = self.issued_at_ms.extract_if(.., |(action, _)| *action == record.spec.action);
        let times_ms = earlier.map(|(_, time_ms)| time_ms).chain(record.get_issue_time_ms());
        let latest_ms = times_ms.filter(|&time_ms| is_plausible(time_ms, now_unix_ms)).max();
        self.issued_at_ms.extend(latest_ms.map(|time_ms| (record.spec.action, time_ms)));
    }

    pub fn observe_execution(&mut self, record: &CommandRecord) {
        let index = record.spec.action.get_setpoint_index();
        let Some(index) = index.filter(|_| record.state == CommandState::Executed) else { return };
        let mut older = Some(record.clone());
        if self.executed[index].as_ref().and_then(CommandRecord::get_sequence) < record.get_sequence() {
            std::mem::swap(&mut self.executed[index], &mut older);
        }
        let value = self.executed[index].as_ref().map(|executed| executed.spec.value);
        let older = older.filter(|older| Some(older.spec.value) != value);
        if older.as_ref().and_then(CommandRecord::get_sequence)
            > self.replaced[index].as_ref().and_then(CommandRecord::get_sequence)
        {
            self.replaced[index] = older;
        }
        if self.latest[index].as_ref().and_then(CommandRecord::get_original_sequence) < record.get_original_sequence() {
            self.latest[index] = Some(record.clone());
        }
    }

    /// Returns whether a command that replaces `submission`, and was issued later, has been accepted.
    pub fn is_superseded(&self, submission: &Submission) -> bool {
        self.issued_at_ms.iter().any(|&(action, latest_ms)| {
            is_replacement(action, submission.spec.action)
                && submission.issued_at_ms.is_some_and(|issued_ms| issued_ms < latest_ms)
                && is_plausible(latest_ms, submission.now_unix_ms)
        })
    }

    /// Returns the latest command for setpoint `index`, if the restoration of an older one has executed after it.
    pub fn find_displaced(&self, index: usize) -> Option<&CommandRecord> {
        let executed_rank = self.executed[index].as_ref()?.get_original_sequence();
        self.latest[index].as_ref().filter(|latest| latest.get_original_sequence() > executed_rank)
    }
}

/// Returns whether a command of the action `earlier` must not execute after a later one of the action `later`.
pub fn is_replacement(later: CommandAction, earlier: CommandAction) -> bool {
    later == earlier && later.is_repeatable() || later.supersedes(earlier)
}

/// An issue time that no client may send now shows that the wall clock has stepped back, and supersedes nothing.
fn is_plausible(issued_at_ms: u64, now_unix_ms: u64) -> bool {
    issued_at_ms <= now_unix_ms.saturating_add(MAX_ISSUE_LEAD_MS)
}

impl Uplink {
    /// Rejects the unsigned commands that `fetched` would have superseded, had the journal held it at their acceptance.
    pub(crate) fn reject_superseded_setpoints(&mut self, fetched: &CommandRecord) {
        let now_unix_ms = self.estimate_unix_ms();
        let later_ms = fetched.get_issue_time_ms().filter(|&time_ms| is_plausible(time_ms, now_unix_ms));
        for open in self.queue.iter_mut().filter(|open| open.get_sent().is_none()) {
            let issued_at_ms = open.record.get_origin().and_then(|origin| origin.issued_at_ms);
            let is_replaced = is_replacement(fetched.spec.action, open.record.spec.action)
                && issued_at_ms.is_some()
                && issued_at_ms < later_ms;
            if is_replaced {
                open.reject_command(RejectionCause::Superseded, self.time.get_now_ns());
            }
        }
    }

    /// Returns the acknowledged command for setpoint `index`, if the surface flies without it and no open one replaces it.
    fn find_reverted(&self, index: usize, now_ns: i64) -> Option<&CommandRecord> {
        let report = self.monitor.select_lane_report(now_ns).filter(|report| !report.safe_state)?;
        let (first_epoch, summary) = report.first_epoch.zip(report.summary)?;
        let (executed, sequence) = (self.setpoints.executed[index].as_ref()?, Some(summary.history.sequences[index]));
        let epoch = executed.signed.as_ref().map(|command| command.body.incarnation.to_epoch());
        // If the surface remembers the command's epoch, a report without the setpoint is only older.
        let is_forgotten = executed.get_sequence() > sequence
            && epoch.is_none_or(|epoch| !(first_epoch..=summary.epoch).contains(&epoch));
        let is_displaced = executed.get_sequence() == sequence && self.setpoints.find_displaced(index).is_some();
        let is_lost = executed.get_sequence() == sequence
            && executed
                .spec
                .get_table_digest()
                .map(TableContent::mark_lost)
                .is_some_and(|lost| summary.setpoints.get_value(index) == lost.into());
        let is_reverted = (is_forgotten || is_displaced || is_lost)
            && self.monitor.get_epoch(now_ns) == Some(summary.epoch)
            && self.queue.iter().all(|open| open.record.spec.action != executed.spec.action);
        // A command from a controller's log has no rows.
        let has_rows = |latest: &CommandRecord| latest.table.is_some() || latest.spec.get_table_digest().is_none();
        self.setpoints.latest[index].as_ref().filter(|latest| is_reverted && has_rows(latest))
    }

    /// Returns whether a command that would replace `reverted` may turn out to have executed.
    fn may_have_successor(&self, reverted: &CommandRecord) -> bool {
        let is_successor = |open: &OpenCommand| {
            open.record.spec.action == reverted.spec.action
                && open.needs_inquiry()
                && !open.is_inquiry_slow()
                && open.record.get_original_sequence() > reverted.get_original_sequence()
        };
        self.find_gap(Process::SURFACES).is_some() || self.unresolved.iter_unclosed().any(is_successor)
    }

    /// Repeats each acknowledged setpoint that the surface has lost with its memory, or whose rows the computers have lost.
    pub(crate) fn restore_setpoints(&mut self, now_ns: i64, outbox: &mut Outbox) {
        let is_due = self.setpoints.last_restore_ns.is_none_or(|last_ns| now_ns >= last_ns + RESTORE_INTERVAL_NS)
            && self.find_gap(Process::SURFACES).is_none_or(|gap| !gap.is_progressing);
        for index in 0..self.setpoints.latest.len() {
            let since_ns = self.setpoints.reverted_since_ns[index].take().unwrap_or(now_ns);
            let Some(reverted) = self.find_reverted(index, now_ns).cloned() else { continue };
            if !is_due || now_ns < since_ns + EVIDENCE_TIMEOUT_NS && self.may_have_successor(&reverted) {
                self.setpoints.reverted_since_ns[index] = Some(since_ns);
                continue;
            }
            let summary = self.monitor.select_lane_report(now_ns).and_then(|report| report.summary);
            let Some((summary, sequence)) = summary.zip(reverted.get_original_sequence()) else { continue };

            let id = format!("restore-{}-{}-{index}", self.codec.keys.get_aircraft(), summary.frame);
            let issuer = Issuer::Restoration { id: reverted.restores.unwrap_or(reverted.spec.id), sequence };
            let spec = CommandSpec { id: id.try_into().expect("below 64 bytes"), ..reverted.spec };
            let received_at_ms = self.estimate_unix_ms();
            let origin = Origin { received_at_ms, issued_at_ms: None, ttl_ms: DEFAULT_TTL_MS, issuer, position: None };
            let record = CommandRecord { table: reverted.table, ..CommandRecord::from_origin(spec, origin) };
            // Another setting may have to be restored first.
            if self.find_settings_conflict(&record, self.queue.len()).is_some() {
                continue;
            }
            self.queue.push_back(self.accept_record(record, received_at_ms));
            self.setpoints.last_restore_ns = Some(now_ns);
            outbox.record_event(Event::Note { frame: summary.frame, note: Note::SetpointRestored });
        }
    }
}

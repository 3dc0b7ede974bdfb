//! Keeps each setpoint at the value that an operator issued last, and delayed commands from following a later fuel cut.

use gerrow_record::{CommandSpec, CommandState, Event, Note, Process, RejectionCause};

use super::open_command::OpenCommand;
use super::{CommandRecord, DEFAULT_TTL_MS, MAX_ISSUE_LEAD_MS, Submission, Uplink};
use crate::MILLISECOND_NS;
use crate::message::{Issuer, Origin};
use crate::node::Outbox;

const RESTORE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;
/// How long a restoration waits for a later setpoint that the controllers may yet show as executed.
const EVIDENCE_TIMEOUT_NS: i64 = 3000 * MILLISECOND_NS;

/// Each array has one element for each of `CommandAction::SETPOINTS`.
#[derive(Clone, Debug, Default, Hash)]
pub struct LatestSetpoints {
    /// The command that executed last.
    pub executed: [Option<CommandRecord>; 3],
    /// The last executed command whose value differs from that of `executed`.
    pub replaced: [Option<CommandRecord>; 3],
    /// The executed command with the highest [`CommandRecord::get_original_sequence`].
    latest: [Option<CommandRecord>; 3],
    issued_at_ms: [Option<u64>; 3],
    /// The latest issue time of a fuel cut from the console.
    console_cut_ms: Option<u64>,
    /// The latest [`CommandRecord::get_start_time_ms`] of a fuel cut from any client.
    fuel_cut_ms: Option<u64>,
    /// Since when the surface has been seen without `latest`.
    reverted_since_ns: [Option<i64>; 3],
    last_restore_ns: Option<i64>,
}

impl LatestSetpoints {
    /// Takes in an accepted command, whatever its outcome.
    pub fn observe_issue(&mut self, record: &CommandRecord, now_unix_ms: u64) {
        if record.spec.action.get_actuator() == Process::FUEL {
            let times_ms = self.console_cut_ms.into_iter().chain(record.get_console_time_ms());
            self.console_cut_ms = times_ms.filter(|&time_ms| is_plausible(time_ms, now_unix_ms)).max();
            let times_ms = self.fuel_cut_ms.into_iter().chain(record.get_start_time_ms());
            self.fuel_cut_ms = times_ms.filter(|&time_ms| is_plausible(time_ms, now_unix_ms)).max();
        }
        let Some(index) = record.spec.action.get_setpoint_index() else { return };
        let times_ms = self.issued_at_ms[index].into_iter().chain(record.get_setpoint_time_ms());
        self.issued_at_ms[index] = times_ms.filter(|&time_ms| is_plausible(time_ms, now_unix_ms)).max();
    }

    pub fn observe_execution(&mut self, record: &CommandRecord) {
        let index = record.spec.action.get_setpoint_index();
        let Some(index) = index.filter(|_| record.state == CommandState::Executed) else { return };
        let mut older = Some(record.clone());
        if self.executed[index].as_ref().and_then(CommandRecord::get_sequence) < record.get_sequence() {
            std::mem::swap(&mut self.executed[index], &mut older);
        }
        let value = self.executed[index].as_ref().and_then(|executed| executed.spec.value);
        let older = older.filter(|older| older.spec.value != value);
        if older.as_ref().and_then(CommandRecord::get_sequence)
            > self.replaced[index].as_ref().and_then(CommandRecord::get_sequence)
        {
            self.replaced[index] = older;
        }
        if self.latest[index].as_ref().and_then(CommandRecord::get_original_sequence) < record.get_original_sequence() {
            self.latest[index] = Some(record.clone());
        }
    }

    /// Returns whether a command for the same setpoint that was issued later has been accepted.
    pub fn is_superseded(&self, submission: &Submission) -> bool {
        let latest_ms = submission.spec.action.get_setpoint_index().and_then(|index| self.issued_at_ms[index]);
        let times_ms = submission.issued_at_ms.zip(latest_ms);
        times_ms.is_some_and(|(issued_ms, latest_ms)| {
            issued_ms < latest_ms && is_plausible(latest_ms, submission.now_unix_ms)
        })
    }

    /// P3: returns whether `record` is from the console, and a fuel cut that was issued later there has been accepted. The
    /// console sends a fuel cut without the reply to an earlier command, which must then not execute after it. Nor must an
    /// engine restart that a MAVLink port received before any client's fuel cut, and that waited in its replica.
    pub fn is_overtaken(&self, record: &CommandRecord, now_unix_ms: u64) -> bool {
        let times_ms = record.get_console_time_ms().zip(self.console_cut_ms);
        let times_ms = times_ms.or(get_mavlink_restart_time_ms(record).zip(self.fuel_cut_ms));
        record.spec.action.get_actuator() != Process::FUEL
            && times_ms.is_some_and(|(issued_ms, cut_ms)| issued_ms < cut_ms && is_plausible(cut_ms, now_unix_ms))
    }

    /// Returns the latest command for setpoint `index`, if the restoration of an older one has executed after it.
    pub fn find_displaced(&self, index: usize) -> Option<&CommandRecord> {
        let executed_rank = self.executed[index].as_ref()?.get_original_sequence();
        self.latest[index].as_ref().filter(|latest| latest.get_original_sequence() > executed_rank)
    }
}

/// Returns when the frame of an engine restart arrived, if `record` has an ID that is reserved for the MAVLink adapter.
fn get_mavlink_restart_time_ms(record: &CommandRecord) -> Option<u64> {
    let (aircraft, attempt) = record.spec.id.as_str().strip_prefix("mavlink-")?.split_once("-restart-engine-")?;
    record.get_start_time_ms().filter(|_| [aircraft, attempt].iter().all(|number| number.parse::<u32>().is_ok()))
}

/// An issue time that no client may send now shows that the wall clock has stepped back, and supersedes nothing.
fn is_plausible(issued_at_ms: u64, now_unix_ms: u64) -> bool {
    issued_at_ms <= now_unix_ms.saturating_add(MAX_ISSUE_LEAD_MS)
}

impl Uplink {
    /// Rejects the unsigned commands that `fetched` would have superseded, had the journal held it at their acceptance.
    pub(super) fn reject_superseded_setpoints(&mut self, fetched: &CommandRecord) {
        let now_unix_ms = self.estimate_unix_ms();
        let later_ms = fetched.get_setpoint_time_ms().filter(|&time_ms| is_plausible(time_ms, now_unix_ms));
        for open in self.queue.iter_mut().filter(|open| open.get_sent().is_none()) {
            let issued_at_ms = open.record.get_origin().and_then(|origin| origin.issued_at_ms);
            let is_replaced =
                open.record.spec.action == fetched.spec.action && issued_at_ms.is_some() && issued_at_ms < later_ms;
            let is_cut = fetched.spec.action.get_actuator() == Process::FUEL;
            if is_replaced || is_cut && self.setpoints.is_overtaken(&open.record, now_unix_ms) {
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
        let is_reverted = (is_forgotten || is_displaced)
            && self.monitor.get_epoch(now_ns) == Some(summary.epoch)
            && self.queue.iter().all(|open| open.record.spec.action != executed.spec.action);
        self.setpoints.latest[index].as_ref().filter(|_| is_reverted)
    }

    /// Returns whether a command that would replace `reverted` may turn out to have executed.
    fn may_have_successor(&self, reverted: &CommandRecord) -> bool {
        let is_successor = |open: &OpenCommand| {
            open.record.spec.action == reverted.spec.action
                && open.needs_inquiry()
                && !open.is_inquiry_slow()
                && open.record.get_original_sequence() > reverted.get_original_sequence()
        };
        self.find_gap(Process::SURFACES).is_some() || self.unresolved.commands.values().any(is_successor)
    }

    /// Repeats each acknowledged setpoint that the surface has lost with its memory.
    pub(super) fn restore_setpoints(&mut self, now_ns: i64, outbox: &mut Outbox) {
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
            let record = CommandRecord { generation: self.generation, ..CommandRecord::from_origin(spec, origin) };
            self.queue.push_back(OpenCommand::new(record, received_at_ms, now_ns));
            self.setpoints.last_restore_ns = Some(now_ns);
            outbox.record_event(Event::Note { frame: summary.frame, note: Note::SetpointRestored });
        }
    }
}

//! P2: brings each command to its final state.
//!
//! An execution needs only its receipt. `refused` and `lost` need a [verdict](crate::verdicts).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

use gerrow_law::driver::Mark;
use gerrow_record::CommandId;

use crate::open_command::OpenCommand;
use crate::phase::{CommandPhase, Timer};
use crate::verdicts::VerdictPhase;
use crate::{Uplink, send_message};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{ChainEntry, Command, LogEntry, Outcome, SignedCommand};
use gerrow_protocol::node::Outbox;

/// The least time between two inquiries about an aircraft's unresolved commands, however many are due.
const INQUIRY_INTERVAL_NS: i64 = 5 * MILLISECOND_NS;
const MIN_PROOF_TIMEOUT_NS: i64 = 2000 * MILLISECOND_NS;
/// The receipt, an earlier request for the mark, the closure and the copies take one each, and the fifth covers jitter.
const PROOF_ROUND_TRIPS: i64 = 5;
/// The most unresolved commands that one call wakes or advances. Their number has no bound, and other aircraft wait for the call.
const MAX_COMMANDS_PER_CALL: usize = 256;

/// The commands that can't execute any more and whose outcome is not proven. They hold up no other.
#[derive(Clone, Debug, Default, Hash)]
pub struct UnresolvedCommands {
    pub commands: BTreeMap<CommandId, OpenCommand>,
    /// When to look at a command again.
    pub timers: BTreeSet<(i64, CommandId)>,
    /// Includes each signed command for which its actuator has not answered. Lost outcomes accumulate, so no poll reads all.
    unanswered_ids: BTreeSet<CommandId>,
    /// Includes each signed command that is not invalidated, and so may have executed.
    unclosed_ids: BTreeSet<CommandId>,
    /// The command of each verdict that waits for the controllers.
    pub verdict_ids: BTreeMap<Mark, CommandId>,
    /// The last command that [`Self::wake_commands`] has reached in a backlog.
    last_woken_id: Option<CommandId>,
    inquiries: DueInquiries,
    next_inquiry_ns: Option<i64>,
}

impl UnresolvedCommands {
    /// Yields at least the signed commands for which their actuators have not answered.
    pub fn iter_unanswered(&self) -> impl Iterator<Item = &OpenCommand> {
        self.unanswered_ids.iter().filter_map(|id| self.commands.get(id))
    }

    /// Call it after a change of any number of commands.
    pub fn invalidate_index(&mut self) {
        self.unanswered_ids.extend(self.commands.keys().cloned());
        self.unclosed_ids.extend(self.commands.keys().cloned());
    }

    /// Yields at least the commands that may have executed.
    pub fn iter_unclosed(&self) -> impl Iterator<Item = &OpenCommand> + Clone {
        self.unclosed_ids.iter().filter_map(|id| self.commands.get(id))
    }

    /// Has the next poll look at the commands, since a chain or a controller has changed. Of a backlog, each call wakes the
    /// next [`MAX_COMMANDS_PER_CALL`].
    pub fn wake_commands(&mut self) {
        // A merge or an import discards a verdict.
        self.verdict_ids.retain(|mark, id| {
            let verdict = self.commands.get(id).map(|open| &open.verdict);
            matches!(verdict, Some(VerdictPhase::Copying { record, .. }) if record.sequence == mark.sequence)
        });
        self.timers.extend(self.verdict_ids.values().map(|id| (i64::MIN, id.clone())));
        self.wake_next_commands();
    }

    fn wake_next_commands(&mut self) {
        let start = self.last_woken_id.take().map_or(Bound::Unbounded, Bound::Excluded);
        let ids = self.commands.range((start, Bound::Unbounded)).chain(&self.commands).map(|(id, _)| id);
        let ids = ids.take(MAX_COMMANDS_PER_CALL.min(self.commands.len()));
        self.timers.extend(ids.clone().map(|id| (i64::MIN, id.clone())));
        self.last_woken_id = ids.last().filter(|_| self.commands.len() > MAX_COMMANDS_PER_CALL).cloned();
    }
}

/// The commands whose inquiry is due, in two queues that take turns.
///
/// A command for which its actuator has not answered can block the signing of its successors. An actuator has at most 64
/// of those, whereas refusals and lost outcomes accumulate without a bound.
#[derive(Clone, Debug, Default, Hash)]
struct DueInquiries {
    /// The unanswered commands, and the others.
    queues: [VecDeque<CommandId>; 2],
    last_queue_index: usize,
}

impl DueInquiries {
    fn push_command(&mut self, open: &OpenCommand) {
        self.queues[usize::from(open.phase != CommandPhase::Sent || open.was_answered)]
            .push_back(open.get_id().clone());
    }

    fn pop_command(&mut self) -> Option<CommandId> {
        if !self.queues[1 - self.last_queue_index].is_empty() {
            self.last_queue_index = 1 - self.last_queue_index;
        }
        self.queues[self.last_queue_index].pop_front()
    }

    fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}

impl Uplink {
    pub(crate) fn insert_unresolved(&mut self, open: OpenCommand) {
        self.unresolved.timers.insert((self.time.get_now_ns(), open.get_id().clone()));
        self.unresolved.unanswered_ids.insert(open.get_id().clone());
        self.unresolved.unclosed_ids.insert(open.get_id().clone());
        self.unresolved.commands.insert(open.get_id().clone(), open);
    }

    pub(crate) fn get_open(&self, id: &CommandId) -> Option<&OpenCommand> {
        self.queue.iter().find(|open| open.get_id() == id).or(self.unresolved.commands.get(id))
    }

    /// Returns the open command `id`, which the next poll will journal if it changes.
    pub(crate) fn find_open(&mut self, id: &CommandId) -> Option<&mut OpenCommand> {
        if let Some(open) = self.unresolved.commands.get_mut(id) {
            self.unresolved.timers.insert((i64::MIN, id.clone()));
            self.unresolved.unanswered_ids.insert(id.clone());
            self.unresolved.unclosed_ids.insert(id.clone());
            return Some(open);
        }
        self.queue.iter_mut().find(|open| open.get_id() == id)
    }

    /// Returns whether `entry`, if it is authentic, settles an open command or its latest version.
    pub(crate) fn is_awaited_verdict(&self, entry: &ChainEntry) -> bool {
        let record = entry.to_record();
        let Some(id) = record.get_spec().map(|spec| &spec.id) else { return false };
        let open = self.get_open(id);
        open.is_some_and(|open| open.is_settled_by(entry, record.compute_command_mark(), self.probe_nonce))
            && !self.needs_denials(entry)
    }

    /// Returns whether `entry` closes an inherited command of an earlier boot or epoch, while a controller may still hold
    /// its receipt. The command may have been signed again since, and the device restored from a backup of a clean stop.
    fn needs_denials(&self, entry: &ChainEntry) -> bool {
        let closure = entry.get_signed().filter(|entry| entry.get_outcome() == Some(Outcome::Closed));
        closure.map(|closure| &closure.command).is_some_and(|probe| {
            let open = self.unresolved.commands.get(&probe.body.spec.id);
            probe.is_probe()
                && self.monitor.get_incarnation(probe.get_actuator(), self.time.get_now_ns())
                    != Some(probe.body.incarnation)
                && open.is_none_or(|open| open.denied_sequences != [probe.body.sequence; 2])
        })
    }

    pub(crate) fn handle_denial(&mut self, controller: usize, probe: SignedCommand) {
        self.recovery.unverified.remove_statement(controller, probe.body.compute_mark());
        let is_current = SignedCommand::create_probe(probe.body.clone(), self.probe_nonce) == probe;
        if let Some(open) = self.unresolved.commands.get_mut(&probe.body.spec.id).filter(|_| is_current) {
            open.denied_sequences[controller] = probe.body.sequence;
        }
    }

    /// Notes that the actuator has answered for the command of `entry`, even if that settles nothing.
    pub(crate) fn note_answer(&mut self, entry: &LogEntry) {
        let id = &entry.command.body.spec.id;
        let open = self.queue.iter_mut().find(|open| open.get_id() == id).or(self.unresolved.commands.get_mut(id));
        if let Some(open) = open.filter(|open| open.phase == CommandPhase::Sent && entry.receipt.is_some()) {
            open.phase = CommandPhase::Answered;
        }
    }

    /// Takes in an authentic `entry`.
    pub(crate) fn handle_verdict(&mut self, entry: &ChainEntry, now_ns: i64) {
        let record = entry.to_record();
        let spec = record.get_spec().filter(|_| self.is_awaited_verdict(entry));
        let Some(open) = spec.and_then(|spec| self.find_open(&spec.id)) else { return };
        open.handle_verdict(entry, record.compute_command_mark(), now_ns);
        let (command, bound_ns) = (open.record.clone(), open.timers.stop_timer(Timer::Bound));
        bound_ns.into_iter().for_each(|bound_ns| self.receipt_latency.add_sample(now_ns - bound_ns));
        self.setpoints.observe_execution(&command);
    }

    /// Returns how long after it can be closed a rejected command without proof is reported as `unknown`.
    pub(crate) fn compute_proof_timeout_ns(&self) -> i64 {
        MIN_PROOF_TIMEOUT_NS + PROOF_ROUND_TRIPS * self.estimate_round_trip_ns()
    }

    /// Returns the version that the actuator must close. A forgotten boot may have had the journal's version closed and
    /// then executed another, so an inherited command needs a new answer, once all its versions have expired.
    pub(crate) fn create_closing_version(&self, open: &OpenCommand) -> Option<SignedCommand> {
        let command = open.record.signed.clone().filter(|_| open.needs_inquiry())?;
        if !open.may_be_stale() {
            return Some(command);
        }
        let expiry = self.recovery.earlier_expiry.filter(|_| self.recovery.have_earlier_commands_expired())?;
        // This boot may have renewed it, before a merge made it stale.
        let expiry = open.timers.get_start_ns(Timer::Signed).map_or(expiry, |_| expiry.max(command.body.expiry));
        Some(SignedCommand::create_probe(Command { expiry, ..command.body }, self.probe_nonce))
    }

    /// Journals the unresolved commands that have changed, asks for their proofs, and returns the next deadline.
    pub(crate) fn poll_unresolved(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let UnresolvedCommands { commands, unanswered_ids, .. } = &mut self.unresolved;
        unanswered_ids.retain(|id| commands.get(id).is_some_and(|open| open.phase == CommandPhase::Sent));
        let mut has_free_verdict_slot = false;
        for _ in 0..MAX_COMMANDS_PER_CALL {
            if self.unresolved.timers.first().is_none_or(|&(due_ns, _)| due_ns > now_ns) {
                break;
            }
            let (_, id) = self.unresolved.timers.pop_first()?;
            self.unresolved.unclosed_ids.remove(&id);
            let Some(mut open) = self.unresolved.commands.remove(&id) else { continue };
            self.advance_verdict(&mut open, outbox);
            let proof_deadline_ns = open.check_proof_timeout(self.compute_proof_timeout_ns(), self.tuning, now_ns);
            open.journal_changes(outbox);
            if open.record.state.is_final() {
                if let VerdictPhase::Copying { record, .. } = &open.verdict {
                    self.unresolved.verdict_ids.remove(&record.compute_mark());
                    has_free_verdict_slot = true;
                }
                continue;
            }
            self.unresolved.unclosed_ids.extend(open.needs_inquiry().then(|| id.clone()));
            let needs_send = open.needs_inquiry() || self.needs_copy(&open);
            if needs_send && open.backoff.next_send_ns <= Some(now_ns) {
                open.backoff.next_send_ns = Some(i64::MAX);
                self.unresolved.inquiries.push_command(&open);
            }
            let send_ns = open.backoff.next_send_ns.filter(|&send_ns| needs_send && send_ns < i64::MAX);
            let deadlines_ns = proof_deadline_ns.into_iter().chain(send_ns);
            self.unresolved.timers.extend(deadlines_ns.map(|due_ns| (due_ns, id.clone())));
            self.unresolved.commands.insert(id, open);
        }
        if has_free_verdict_slot {
            self.unresolved.wake_next_commands();
        }
        while self.unresolved.next_inquiry_ns <= Some(now_ns)
            && let Some(id) = self.unresolved.inquiries.pop_command()
        {
            let Some(mut open) = self.unresolved.commands.remove(&id) else { continue };
            self.unresolved.timers.insert((open.schedule_inquiry(now_ns), id.clone()));
            if let Some(version) = self.create_closing_version(&open) {
                open.send_invalidation(version, |receivers, message| {
                    send_message(&self.codec, receivers, message, outbox)
                });
                self.unresolved.next_inquiry_ns = Some(now_ns + INQUIRY_INTERVAL_NS);
            } else if self.needs_copy(&open) {
                self.send_copy(&open);
                self.unresolved.next_inquiry_ns = Some(now_ns + INQUIRY_INTERVAL_NS);
            }
            self.unresolved.commands.insert(id, open);
        }
        let inquiry_ns = self.unresolved.next_inquiry_ns.filter(|_| !self.unresolved.inquiries.is_empty());
        self.unresolved.timers.first().map(|&(due_ns, _)| due_ns).into_iter().chain(inquiry_ns).min()
    }
}

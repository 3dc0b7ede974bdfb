//! One command between its acceptance and its final state.
//!
//! A final state needs proof: the actuator's receipt, or the fact that no boot has sent the command. Timeouts prove
//! nothing, and lead to `unknown`.

use gerrow_law::driver::Mark;
use gerrow_record::{CommandId, CommandState, FRAME_NS, Frame, Process, ProcessSet, RejectionCause, Sequence};

use crate::latency::Backoff;
use crate::phase::{CommandPhase, Timer, TimerTable};
use crate::provenance::Provenance;
use crate::verdicts::VerdictPhase;
use crate::{ChainWrite, CommandRecord};
use gerrow_protocol::config::{BootId, Tuning};
use gerrow_protocol::message::{ChainEntry, ChainRecord, Command, LogEntry, Outcome, SignedCommand};
use gerrow_protocol::node::{Action, Outbox};
use gerrow_protocol::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

/// How many times the controllers are asked in quick succession for the receipt of a command whose actuator can't know the
/// outcome. One that has it may return at any time, so they are then asked at [`SLOW_INQUIRY_INTERVAL_NS`].
const INDETERMINATE_INQUIRIES: u8 = 100;
const SLOW_INQUIRY_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;

#[derive(Clone, Debug, Hash)]
pub struct OpenCommand {
    pub record: CommandRecord,
    /// Whether `record` has changed since it was journaled.
    pub is_dirty: bool,
    pub provenance: Provenance,
    pub phase: CommandPhase,
    pub verdict: VerdictPhase,
    pub timers: TimerTable,
    /// When its time to live ends on the local clock, which also runs while the aircraft reports no frame.
    pub ttl_end_ns: i64,
    /// Whether an earlier boot accepted it, so that `ttl_end_ns` is only an upper bound.
    pub is_inherited: bool,
    pub backoff: Backoff,
    /// See [`gerrow_protocol::message::Invalidation::sole_boot`].
    pub sole_boot: Option<BootId>,
    /// The channels whose law may have failed on it.
    pub failed_channels: ProcessSet,
    /// The error of the aircraft's `validate_settings`, if this boot has rejected it for that.
    pub conflict: Option<&'static str>,
    /// The record for which each controller has last said that it holds no outcome.
    pub denied_sequences: [Sequence; 2],
    /// How many commands of its actuator this boot had signed or inherited before it.
    pub signed_index: Option<u64>,
    /// Whether its actuator must have answered an earlier boot for it.
    pub was_answered: bool,
    /// The record that this boot has signed for it.
    pub chain_record: Option<ChainRecord>,
    /// The frames of each channel's last two bindings.
    pub bindings: [[Option<Frame>; 2]; 3],
}

impl OpenCommand {
    pub fn new(record: CommandRecord, ttl_end_ns: i64) -> Self {
        Self {
            phase: if record.signed.is_some() { CommandPhase::Sent } else { CommandPhase::Queued },
            record,
            is_dirty: true,
            provenance: Provenance::Current,
            verdict: VerdictPhase::NotStarted,
            timers: TimerTable::default(),
            ttl_end_ns,
            is_inherited: false,
            backoff: Backoff::default(),
            sole_boot: None,
            failed_channels: ProcessSet::default(),
            conflict: None,
            denied_sequences: Default::default(),
            signed_index: None,
            was_answered: false,
            chain_record: None,
            bindings: Default::default(),
        }
    }

    pub fn get_id(&self) -> &CommandId {
        &self.record.spec.id
    }

    pub fn get_actuator(&self) -> Process {
        self.record.spec.action.get_actuator()
    }

    /// Returns the latest version that was signed for execution.
    pub fn get_sent(&self) -> Option<&Command> {
        self.record.signed.as_ref().map(|command| &command.body)
    }

    pub fn get_sent_sequence(&self) -> Option<Sequence> {
        self.get_sent().map(|body| body.sequence)
    }

    pub fn is_invalidated(&self) -> bool {
        self.phase == CommandPhase::Invalidated
    }

    /// Returns the record that has its outcome, unless that is an earlier boot's refusal or is on another fork.
    pub fn find_chain_record(&self) -> Option<ChainRecord> {
        let record = self.chain_record.clone().or_else(|| self.get_sent().map(Command::to_record));
        record.filter(|record| Some(record.compute_mark()) == self.record.mark)
    }

    pub fn has_version(&self, command: &SignedCommand) -> bool {
        self.get_sent().is_some_and(|body| (body.sequence, &body.spec) == (command.body.sequence, &command.body.spec))
    }

    pub fn is_rejected(&self) -> bool {
        self.record.rejection_cause.is_some()
    }

    /// Returns whether its device has reported the effect, whether or not it has stored that.
    pub fn has_effect(&self) -> bool {
        self.record.executed_frame.is_some()
    }

    /// Returns whether its actuator has shown that it can't execute any more.
    pub fn has_receipt(&self) -> bool {
        self.record.state.is_final()
            || self.has_effect()
            || matches!(self.phase, CommandPhase::Indeterminate { .. })
            || self.is_invalidated() && self.is_rejected()
    }

    /// Reports that it can't execute, while its final state waits for a controller's copy.
    pub fn report_closure(&mut self, cause: RejectionCause) {
        let state = if self.record.first_bound_frame.is_some() { "lost" } else { "refused" };
        let prefix = if self.record.signed.is_some() { "not executed" } else { "not sent" };
        let explanation = format!(
            "{prefix}: {cause}; its device has closed it, and it will be {state} once a controller has stored that"
        );
        self.record.bound_frame = None;
        self.set_state(CommandState::Unknown, Some(explanation));
    }

    pub fn needs_inquiry(&self) -> bool {
        self.record.signed.is_some() && !self.is_invalidated()
    }

    /// Returns whether its actuator has long said that it can't know the outcome.
    pub fn is_inquiry_slow(&self) -> bool {
        self.phase == CommandPhase::Indeterminate { remaining_inquiries: 0 }
    }

    /// Returns the time of the inquiry that follows one at `now_ns`.
    pub fn schedule_inquiry(&mut self, now_ns: i64) -> i64 {
        if self.is_inquiry_slow() {
            self.backoff.interval_ns = SLOW_INQUIRY_INTERVAL_NS;
        }
        self.backoff.schedule_retry(now_ns)
    }

    pub fn set_state(&mut self, state: CommandState, reason: Option<String>) {
        if (self.record.state, &self.record.reason) != (state, &reason) {
            (self.record.state, self.record.reason, self.is_dirty) = (state, reason, true);
        }
    }

    pub fn journal_changes(&mut self, outbox: &mut Outbox) {
        if std::mem::take(&mut self.is_dirty) {
            outbox.actions.push(Action::Journal(Box::new(self.record.clone())));
        }
    }

    /// Journals the command in one write with `record`, which has just been signed for it.
    pub fn journal_record(&mut self, record: ChainRecord, outbox: &mut Outbox) {
        (self.record.mark, self.chain_record, self.is_dirty) =
            (Some(record.compute_mark()), Some(record.clone()), false);
        let command = Some(self.record.clone());
        let write = ChainWrite { actuator: self.get_actuator(), record: Some(record), command, state: None };
        outbox.actions.push(Action::JournalChain(Box::new(write)));
    }

    /// Adds a `version` from a controller, which must be closed too if it is of another record.
    pub fn add_version(&mut self, version: SignedCommand) {
        let is_same_record = |known: &SignedCommand| known.body.compute_mark() == version.body.compute_mark();
        if !self.record.signed.iter().chain(&self.record.unsettled).any(is_same_record) {
            self.record.unsettled.extend(self.record.signed.replace(version));
            self.phase = CommandPhase::Sent;
        }
        if self.record.state == CommandState::Queued {
            self.set_state(CommandState::Sent, None);
        }
    }

    /// Ends the attempts to execute the command. A version that is already signed may still execute.
    pub fn reject_command(&mut self, cause: RejectionCause, now_ns: i64) {
        if !self.is_rejected() && !self.record.state.is_final() && !self.has_effect() {
            (self.record.rejection_cause, self.is_dirty) = (Some(cause), true);
            self.timers.start_timer(Timer::Proof, now_ns);
            self.backoff = Backoff::default();
        }
    }

    /// Returns whether this is the first binding on which two channels agree.
    pub fn handle_binding(&mut self, channel: usize, frame: Frame, receipt_timeout_ns: i64, now_ns: i64) -> bool {
        self.bindings[channel] = [Some(frame), self.bindings[channel][0]];
        let channel_count = self.bindings.iter().filter(|frames| frames.contains(&Some(frame))).count();
        let is_first =
            channel_count >= 2 && self.record.state == CommandState::Sent && self.record.first_bound_frame.is_none();
        if is_first {
            (self.record.bound_frame, self.record.first_bound_frame) = (Some(frame), Some(frame));
            self.timers.start_timer(Timer::Bound, now_ns);
            self.set_state(CommandState::Bound, None);
            self.backoff = Backoff { next_send_ns: Some(now_ns + receipt_timeout_ns), interval_ns: receipt_timeout_ns };
        }
        is_first
    }

    /// P3: `bound` promises an execution within the window, so the state is withdrawn once `frame` is past that.
    pub fn expire_binding(&mut self, frame: Frame) {
        if self.record.state == CommandState::Bound
            && !self.has_effect()
            && self.record.bound_frame.take_if(|bound_frame| frame > *bound_frame + EXECUTION_WINDOW_FRAMES).is_some()
        {
            self.set_state(CommandState::Sent, None);
        }
    }

    /// Returns whether `entry`, whose record has `mark`, has the command's outcome or answers the inquiry about it. A
    /// closure counts only for the version about which the gateway asks, since it may have signed another since.
    pub fn is_settled_by(&self, entry: &ChainEntry, mark: Mark, probe_nonce: u64) -> bool {
        let mut versions = self.record.signed.iter().chain(&self.record.unsettled);
        let is_own = self.record.mark == Some(mark) || versions.any(|version| version.body.compute_mark() == mark);
        let is_answer = |(LogEntry { command, receipt }, signed): (&LogEntry, &SignedCommand)| {
            let body = Command { expiry: command.body.expiry, ..signed.body.clone() };
            let probe = SignedCommand::create_probe(body, probe_nonce);
            receipt.is_some() && !self.is_invalidated() && command == if self.may_be_stale() { &probe } else { signed }
        };
        !self.record.state.is_final()
            && is_own
            && (entry.get_final_outcome().is_some()
                || entry.get_signed().zip(self.record.signed.as_ref()).is_some_and(is_answer))
    }

    pub fn handle_verdict(&mut self, entry: &ChainEntry, mark: Mark, now_ns: i64) {
        let (signed, is_final) = (entry.get_signed(), entry.get_final_outcome().is_some());
        let Some(outcome) = entry.get_final_outcome().or(signed.and_then(LogEntry::get_outcome)) else { return };
        if is_final {
            (self.record.mark, self.record.unsettled) = (Some(mark), Vec::new());
        }
        if let Some(operator) = entry.to_record().get_verdict().and_then(|verdict| verdict.cancelled_by.clone()) {
            (self.record.cancel_requested, self.record.cancelled_by) = (true, Some(operator));
        }
        match outcome {
            Outcome::Executed { bound_frame, executed_frame } | Outcome::Duplicate { bound_frame, executed_frame } => {
                self.record.signed = signed.map(|entry| entry.command.clone()).or(self.record.signed.take());
                // A duplicate's sequence number never executed, so it must not count as the latest setpoint.
                self.record.mark.take_if(|_| matches!(outcome, Outcome::Duplicate { .. }));
                self.set_effect(bound_frame, executed_frame);
                self.set_state(CommandState::Executed, None);
            }
            Outcome::Failed => self.set_state(CommandState::Failed, Some("its device reported a failure".to_owned())),
            Outcome::Closed if is_final => {
                let cause = self.record.rejection_cause.unwrap_or(RejectionCause::GatewayRestarted);
                self.finish_rejection(cause, self.record.first_bound_frame);
            }
            Outcome::Closed => match self.record.unsettled.pop() {
                Some(next) => (self.record.signed, self.is_dirty) = (Some(next), true),
                None => self.phase = CommandPhase::Invalidated,
            },
            Outcome::Rejected { cause, bound_frame } => self.finish_rejection(cause, bound_frame),
            Outcome::Applied { .. } if self.has_effect() => {}
            Outcome::Applied { bound_frame, executed_frame } => {
                self.set_effect(bound_frame, executed_frame);
                (self.record.rejection_cause, self.is_dirty) = (None, true);
                self.timers.start_timer(Timer::Proof, now_ns);
                self.set_state(CommandState::Bound, None);
            }
            Outcome::Evicted if self.has_effect() => self.set_state(CommandState::Executed, None),
            Outcome::Indeterminate | Outcome::Evicted => {
                self.reject_command(RejectionCause::ActuatorRestarted, now_ns);
                if !matches!(self.phase, CommandPhase::Indeterminate { .. }) {
                    self.phase = CommandPhase::Indeterminate { remaining_inquiries: INDETERMINATE_INQUIRIES };
                }
                let reason = match outcome {
                    Outcome::Evicted => "its device no longer has the outcome, since it keeps only the last 64",
                    _ if self.has_effect() => "it took effect, and its device then restarted before it had stored that",
                    _ => "its device has no record of the outcome, after a restart of the device or the physics",
                };
                self.set_state(CommandState::Unknown, Some(reason.to_owned()));
            }
        }
    }

    fn set_effect(&mut self, bound_frame: Frame, executed_frame: Frame) {
        (self.record.bound_frame, self.record.executed_frame) = (Some(bound_frame), Some(executed_frame));
        self.record.first_bound_frame = self.record.first_bound_frame.into_iter().chain([bound_frame]).min();
    }

    /// Reports a command as `unknown` if its device is overdue in storing its effect, and otherwise returns when it will be.
    fn check_sync_timeout(&mut self, proof_timeout_ns: i64, now_ns: i64) -> Option<i64> {
        let frame = self.record.executed_frame.filter(|_| self.record.state == CommandState::Bound)?;
        let timeout_ns = self.timers.get_start_ns(Timer::Proof)? + proof_timeout_ns;
        if now_ns < timeout_ns {
            return Some(timeout_ns);
        }
        let reason = format!("it took effect in frame {frame}; it will be executed once its device has stored that");
        self.set_state(CommandState::Unknown, Some(reason));
        None
    }

    /// Gives the final state to a command that is proven never to execute.
    pub fn finish_rejection(&mut self, cause: RejectionCause, bound_frame: Option<Frame>) {
        (self.record.bound_frame, self.record.first_bound_frame) = (bound_frame, bound_frame);
        self.record.rejection_cause = Some(cause);
        self.record.cancel_requested |= cause == RejectionCause::Cancelled;
        let state = if bound_frame.is_some() { CommandState::Lost } else { CommandState::Refused };
        let conflict = self.conflict.filter(|_| cause == RejectionCause::SettingsConflict);
        self.set_state(state, Some(conflict.map_or_else(|| cause.to_string(), |text| format!("{cause}: {text}"))));
    }

    /// Reports a rejected command as `unknown` if its proof is overdue, and otherwise returns when it will be.
    pub fn check_proof_timeout(&mut self, proof_timeout_ns: i64, tuning: Tuning, now_ns: i64) -> Option<i64> {
        self.timers.set_running(Timer::Proof, self.has_effect() || self.is_rejected(), now_ns);
        if self.has_effect() {
            return self.check_sync_timeout(proof_timeout_ns, now_ns);
        }
        let is_reported = self.record.state == CommandState::Unknown || self.record.state.is_final();
        let cause = self.record.rejection_cause.filter(|_| !is_reported)?;
        // The surface closes a setpoint only after its expiry.
        let signed_ns = self.timers.get_start_ns(Timer::Signed).filter(|_| self.get_actuator() == Process::SURFACES);
        let expiry_ns = signed_ns.map(|signed_ns| signed_ns + tuning.get_validity_frames() as i64 * FRAME_NS);
        let timeout_ns = expiry_ns.max(self.timers.get_start_ns(Timer::Proof))? + proof_timeout_ns;
        if now_ns < timeout_ns {
            return Some(timeout_ns);
        }
        if self.has_verdict() {
            self.report_closure(cause);
            return None;
        }
        let missing_proof = match self.get_sent() {
            Some(_) => {
                format!("its actuator has not said whether it executed; the gateway stopped sending it: {cause}")
            }
            // P2: `not sent` promises that no retry executes, and a restore can still lose this rejection.
            None => format!(
                "refusal pending: {cause}; it will be refused once the aircraft confirms that its ID never executed"
            ),
        };
        self.record.bound_frame = None;
        self.set_state(CommandState::Unknown, Some(missing_proof));
        None
    }
}

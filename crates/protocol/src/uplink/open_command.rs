//! One command between its acceptance and its final state.
//!
//! A final state needs proof: the actuator's receipt, or the fact that no boot has sent the command. Timeouts prove
//! nothing, and lead to `unknown`.

use arrayvec::ArrayVec;
use gerrow_law::driver::Mark;
use gerrow_record::{CommandId, CommandState, FRAME_NS, Frame, Process, ProcessSet, RejectionCause, Sequence};

use super::latency::{Backoff, MAX_RETRY_NS};
use super::{ChainWrite, CommandRecord, MAX_TTL_MS, VALIDITY_FRAMES};
use crate::message::{
    ChainEntry, ChainRecord, Command, Incarnation, LogEntry, Message, Outcome, Release, SignedCommand,
};
use crate::node::{Action, Outbox};
use crate::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

/// How many times the controllers are asked in quick succession for the receipt of a command whose actuator can't know the
/// outcome. One that has it may return at any time, so they are then asked at [`SLOW_INQUIRY_INTERVAL_NS`].
const INDETERMINATE_INQUIRIES: u8 = 100;
const SLOW_INQUIRY_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;

#[derive(Clone, Debug, Hash)]
pub struct OpenCommand {
    pub record: CommandRecord,
    /// Whether `record` has changed since it was journaled.
    pub is_dirty: bool,
    /// When its time to live ends, or when it was rejected.
    pub deadline_ns: i64,
    /// Whether `record` is from a journal that may be stale, or from a controller. A forgotten boot may then have signed,
    /// renewed or rejected the command, so this one must not sign it before the marks rule that out.
    pub may_be_stale: bool,
    /// Whether `record` is from a controller. The journal may then have a final row of the same ID, which stays.
    pub is_imported: bool,
    /// How often it was signed for a new incarnation while it held up another actuator's command.
    pub blocking_version_count: u8,
    /// The first incarnation of its actuator that this boot has seen to differ from the signed one.
    pub first_new_incarnation: Option<Incarnation>,
    /// Since when the aircraft has been reachable and unable to take it, or an inherited one has delayed another.
    pub blocked_since_ns: Option<i64>,
    /// When this boot last signed it.
    pub signed_ns: Option<i64>,
    /// When this boot saw its first binding.
    pub bound_ns: Option<i64>,
    /// The channels that have reported that its receipt is overdue.
    pub overdue_channels: ProcessSet,
    /// The channels whose law may have failed on it.
    pub failed_channels: ProcessSet,
    /// Whether its actuator has closed its latest version, and any other record of its ID.
    pub is_closed: bool,
    /// The record for which each controller has last said that it holds no outcome.
    pub denied_sequences: [Sequence; 2],
    /// The sequence number through which the chain must be closed before it is refused or lost.
    pub closure_sequence: Option<Sequence>,
    /// When its device was first seen to have closed the chain that far.
    pub closed_ns: Option<i64>,
    /// The controllers that have confirmed its rejection.
    pub copy_holders: ProcessSet,
    /// For a signed setpoint, how many this boot had signed or inherited before it.
    pub setpoint_number: Option<u64>,
    /// Whether its actuator has sent a receipt since the latest version.
    pub has_answer: bool,
    /// The record that this boot has signed for it.
    pub chain_record: Option<ChainRecord>,
    pub backoff: Backoff,
    has_been_sent: bool,
    /// The frames of each channel's last two bindings.
    bindings: [[Option<Frame>; 2]; 3],
    /// Set once the actuator has answered that it can't know.
    remaining_inquiries: Option<u8>,
}

impl OpenCommand {
    /// `now_unix_ms` is the Unix time at `now_ns`.
    pub fn new(record: CommandRecord, now_unix_ms: u64, now_ns: i64) -> Self {
        let ttl_ms = record.ttl_ms.filter(|_| record.rejection_cause.is_none());
        let remaining_ms = ttl_ms.zip(record.get_start_time_ms()).map_or(0, |(ttl_ms, start_time_ms)| {
            u64::from(ttl_ms.min(MAX_TTL_MS)).saturating_sub(now_unix_ms.saturating_sub(start_time_ms))
        });
        Self {
            has_been_sent: record.signed.is_some(),
            record,
            is_dirty: true,
            deadline_ns: now_ns + remaining_ms as i64 * MILLISECOND_NS,
            may_be_stale: false,
            is_imported: false,
            blocking_version_count: 0,
            first_new_incarnation: None,
            blocked_since_ns: None,
            signed_ns: None,
            bound_ns: None,
            overdue_channels: ProcessSet::default(),
            failed_channels: ProcessSet::default(),
            is_closed: false,
            denied_sequences: Default::default(),
            closure_sequence: None,
            closed_ns: None,
            copy_holders: ProcessSet::default(),
            setpoint_number: None,
            has_answer: false,
            chain_record: None,
            backoff: Backoff::default(),
            bindings: Default::default(),
            remaining_inquiries: None,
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

    /// Returns whether its actuator has shown that it can't execute any more.
    pub fn has_receipt(&self) -> bool {
        self.record.state.is_final() || self.remaining_inquiries.is_some() || self.is_closed && self.is_rejected()
    }

    /// Returns whether the controllers must confirm its rejection now. A refusal's record says all, and a signed command's
    /// outcome is known once its device has closed it. A record that came from a controller needs no copy.
    pub fn awaits_copies(&self) -> bool {
        let is_known = match self.record.signed {
            None => self.record.mark.is_some(),
            Some(_) => self.closed_ns.is_some() && self.find_chain_record().is_some(),
        };
        is_known && !self.is_imported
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
        self.record.signed.is_some() && !self.is_closed
    }

    /// Returns whether its actuator has long said that it can't know the outcome.
    pub fn is_inquiry_slow(&self) -> bool {
        self.remaining_inquiries == Some(0)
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
            (self.is_closed, self.remaining_inquiries) = (false, None);
        }
        if self.record.state == CommandState::Queued {
            self.set_state(CommandState::Sent, None);
        }
    }

    /// Ends the attempts to execute the command. A version that is already signed may still execute.
    pub fn reject_command(&mut self, cause: RejectionCause, now_ns: i64) {
        if !self.is_rejected() && !self.record.state.is_final() {
            (self.record.rejection_cause, self.is_dirty, self.deadline_ns) = (Some(cause), true, now_ns);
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
            (self.record.bound_frame, self.record.first_bound_frame, self.bound_ns) =
                (Some(frame), Some(frame), Some(now_ns));
            self.set_state(CommandState::Bound, None);
            self.backoff = Backoff { next_send_ns: Some(now_ns + receipt_timeout_ns), interval_ns: receipt_timeout_ns };
        }
        is_first
    }

    /// P3: `bound` promises an execution within the window, so the state is withdrawn once `frame` is past that.
    pub fn expire_binding(&mut self, frame: Frame) {
        if self.record.state == CommandState::Bound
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
            receipt.is_some() && !self.is_closed && command == if self.may_be_stale { &probe } else { signed }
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
        match outcome {
            Outcome::Executed { bound_frame, executed_frame } | Outcome::Duplicate { bound_frame, executed_frame } => {
                self.record.signed = signed.map(|entry| entry.command.clone()).or(self.record.signed.take());
                // A duplicate's sequence number never executed, so it must not count as the latest setpoint.
                self.record.mark.take_if(|_| matches!(outcome, Outcome::Duplicate { .. }));
                (self.record.bound_frame, self.record.executed_frame) = (Some(bound_frame), Some(executed_frame));
                self.record.first_bound_frame = self.record.first_bound_frame.into_iter().chain([bound_frame]).min();
                self.set_state(CommandState::Executed, None);
            }
            Outcome::Failed => self.set_state(CommandState::Failed, Some("its device reported a failure".to_owned())),
            Outcome::Closed if is_final => {
                let cause = self.record.rejection_cause.unwrap_or(RejectionCause::GatewayRestarted);
                self.finish_rejection(cause, self.record.first_bound_frame);
            }
            Outcome::Closed => match self.record.unsettled.pop() {
                Some(next) => (self.record.signed, self.is_dirty) = (Some(next), true),
                None => self.is_closed = true,
            },
            Outcome::Rejected { cause, bound_frame } => self.finish_rejection(cause, bound_frame),
            Outcome::Indeterminate => {
                self.reject_command(RejectionCause::ActuatorRestarted, now_ns);
                self.remaining_inquiries.get_or_insert(INDETERMINATE_INQUIRIES);
                let reason = "its device has no record of the outcome, after a restart of the actuator, the device or the physics";
                self.set_state(CommandState::Unknown, Some(reason.to_owned()));
            }
        }
    }

    /// Gives the final state to a command that is proven never to execute.
    pub fn finish_rejection(&mut self, cause: RejectionCause, bound_frame: Option<Frame>) {
        (self.record.bound_frame, self.record.first_bound_frame) = (bound_frame, bound_frame);
        self.record.rejection_cause = Some(cause);
        self.record.cancel_requested |= cause == RejectionCause::Cancelled;
        let state = if bound_frame.is_some() { CommandState::Lost } else { CommandState::Refused };
        self.set_state(state, Some(cause.to_string()));
    }

    /// Reports a rejected command as `unknown` if its proof is overdue, and otherwise returns when it will be.
    pub fn check_proof_timeout(&mut self, proof_timeout_ns: i64, now_ns: i64) -> Option<i64> {
        let is_reported = self.record.state == CommandState::Unknown || self.record.state.is_final();
        let cause = self.record.rejection_cause.filter(|_| !is_reported)?;
        // The surface closes a setpoint only after its expiry.
        let signed_ns = self.signed_ns.filter(|_| self.get_actuator() == Process::SURFACES);
        let expiry_ns = signed_ns.map(|signed_ns| signed_ns + VALIDITY_FRAMES as i64 * FRAME_NS);
        let timeout_ns = expiry_ns.into_iter().fold(self.deadline_ns, i64::max) + proof_timeout_ns;
        if now_ns < timeout_ns {
            return Some(timeout_ns);
        }
        if self.closed_ns.is_some() {
            self.report_closure(cause);
            return None;
        }
        let reason = match self.get_sent() {
            Some(_) => {
                format!("its actuator has not said whether it executed; the gateway stopped sending it: {cause}")
            }
            None => {
                format!("not sent: {cause}; it will be refused once the aircraft confirms that its ID never executed")
            }
        };
        self.record.bound_frame = None;
        self.set_state(CommandState::Unknown, Some(reason));
        None
    }

    /// Sends the command to the channels that may lack it. A resend also asks the actuator for its receipt.
    pub fn send_command(&mut self, release: Release, mut send: impl FnMut(&[Process], &Message)) {
        let Some(command) = self.record.signed.clone() else { return };
        let has_command = |&channel: &Process| {
            self.record.state == CommandState::Bound && self.bindings[channel.get_index()][0].is_some()
        };
        let channels: ArrayVec<_, 3> = Process::CHANNELS.into_iter().filter(|channel| !has_command(channel)).collect();
        send(&channels, &Message::Uplink { command: command.clone(), release });
        if std::mem::replace(&mut self.has_been_sent, true) {
            let inquiry = Message::Inquiry { command, close: false };
            send(&[self.get_actuator()], &inquiry);
            if self.backoff.interval_ns == MAX_RETRY_NS {
                // The path to the actuator may have faded, and the controllers hold the receipt too.
                send(&Process::CONTROLLERS, &inquiry);
            }
        }
    }

    /// Has the actuator close a version of the command. The controllers may hold the receipt of an actuator that is down.
    pub fn send_closure(&mut self, command: SignedCommand, mut send: impl FnMut(&[Process], &Message)) {
        self.remaining_inquiries = self.remaining_inquiries.map(|count| count.saturating_sub(1));
        let receivers = [self.get_actuator(), Process::CONTROLLERS[0], Process::CONTROLLERS[1]];
        send(&receivers, &Message::Inquiry { command, close: true });
    }
}

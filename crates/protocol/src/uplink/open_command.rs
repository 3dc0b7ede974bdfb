//! One command between its acceptance and its final state.
//!
//! `executed`, `refused` and `lost` are said only on proof: the actuator's receipt, or the fact that the command was
//! never signed. Channels' refusals and timeouts prove nothing, and lead to `unknown`.

use gerrow_record::{CommandSpec, CommandState, Frame, Process, Sequence};

use super::CommandRecord;
use crate::MILLISECOND_NS;
use crate::message::{LogEntry, Message, Outcome};

/// A setpoint waits up to a frame for its binding, so an earlier resend would be the rule.
const FIRST_RETRY_NS: i64 = 22 * MILLISECOND_NS;
/// The receipt follows the binding by an fsync at most. It is one datagram, so it is the likeliest to be lost.
const RECEIPT_RETRY_NS: i64 = 5 * MILLISECOND_NS;
const MAX_RETRY_NS: i64 = 160 * MILLISECOND_NS;
/// How long after its deadline a command without a receipt is reported as `unknown`.
const CLOSURE_TIMEOUT_NS: i64 = 2000 * MILLISECOND_NS;
const UNKNOWN_RETRY_NS: i64 = 1000 * MILLISECOND_NS;
/// How many times the controllers are asked for the receipt of a command whose actuator has restarted.
const INDETERMINATE_INQUIRIES: u8 = 20;

#[derive(Clone, Debug, Hash)]
pub struct OpenCommand {
    pub record: CommandRecord,
    /// When its time to live ends.
    pub deadline_ns: i64,
    /// Since when the aircraft has been reachable and unable to take it.
    pub blocked_since_ns: Option<i64>,
    /// Whether `record` has changed since it was journaled.
    pub is_dirty: bool,
    /// Whether it comes from the journal of an earlier boot, which may have signed it after that copy was made.
    is_inherited: bool,
    /// Whether the aircraft's logs hold its ID with another action or value, so that it must not be signed.
    pub has_id_conflict: bool,
    pub next_send_ns: i64,
    retry_ns: i64,
    /// The frames of each channel's last two bindings.
    bindings: [[Option<Frame>; 2]; 3],
    /// Set once the actuator has answered that it can't know.
    remaining_inquiries: Option<u8>,
}

impl OpenCommand {
    pub fn new(record: CommandRecord, deadline_ns: i64, is_inherited: bool) -> Self {
        Self {
            record,
            deadline_ns,
            blocked_since_ns: None,
            is_dirty: !is_inherited,
            is_inherited,
            has_id_conflict: false,
            next_send_ns: i64::MIN,
            retry_ns: FIRST_RETRY_NS,
            bindings: Default::default(),
            remaining_inquiries: None,
        }
    }

    /// Returns whether the command is signed and no receipt rules out its execution.
    pub fn may_execute(&self) -> bool {
        self.record.signed.is_some() && !self.record.state.is_final() && self.remaining_inquiries.is_none()
    }

    pub fn is_closing(&self, now_ns: i64) -> bool {
        self.record.cancel_requested || now_ns >= self.deadline_ns
    }

    pub fn is_finished(&self) -> bool {
        self.record.state.is_final() || self.remaining_inquiries == Some(0)
    }

    pub fn set_state(&mut self, state: CommandState, reason: Option<&str>) {
        if (self.record.state, self.record.reason.as_deref()) != (state, reason) {
            (self.record.state, self.record.reason, self.is_dirty) = (state, reason.map(str::to_owned), true);
        }
    }

    pub fn check_id_conflict(&mut self, logged: &CommandSpec) {
        self.has_id_conflict |= logged.id == self.record.order.id && *logged != self.record.order;
    }

    /// Ends a command that this boot has not signed. An earlier boot may have, unless its actuator's log lacks the ID.
    pub fn give_up_signing(&mut self, has_log: bool, reason: &str) {
        if !has_log {
            self.set_state(CommandState::Unknown, Some("not sent; its actuator's log is unreachable"));
        } else if self.is_inherited {
            self.remaining_inquiries = Some(0);
            self.set_state(CommandState::Unknown, Some("it was queued when the gateway stopped, and no log has it"));
        } else {
            self.set_state(CommandState::Refused, Some(reason));
        }
    }

    pub fn handle_binding(&mut self, channel: usize, frame: Frame, now_ns: i64) {
        self.bindings[channel] = [Some(frame), self.bindings[channel][0]];
        let channel_count = self.bindings.iter().filter(|frames| frames.contains(&Some(frame))).count();
        if channel_count >= 2 && self.record.state == CommandState::Sent {
            self.record.bound_frame = Some(frame);
            self.set_state(CommandState::Bound, None);
            (self.next_send_ns, self.retry_ns) = (self.next_send_ns.min(now_ns + RECEIPT_RETRY_NS), RECEIPT_RETRY_NS);
        }
    }

    /// Takes in a verified entry for this command's ID. Returns whether it shows an execution.
    pub fn handle_entry(&mut self, entry: &LogEntry) -> bool {
        match entry.get_outcome() {
            _ if self.record.state.is_final() => {}
            None => {}
            Some(
                outcome @ (Outcome::Executed { bound_frame, executed_frame }
                | Outcome::Duplicate { bound_frame, executed_frame }),
            ) => {
                // A duplicate's sequence number never executed, so it must not count as the latest setpoint.
                let is_original = matches!(outcome, Outcome::Executed { .. });
                self.record.signed = is_original.then(|| entry.command.clone());
                (self.record.bound_frame, self.record.executed_frame) = (Some(bound_frame), Some(executed_frame));
                self.set_state(CommandState::Executed, None);
                return is_original;
            }
            Some(Outcome::Failed) => self.set_state(CommandState::Failed, Some("its device reported a failure")),
            Some(Outcome::Closed | Outcome::Rejected { .. }) => {
                let state = if self.record.bound_frame.is_some() { CommandState::Lost } else { CommandState::Refused };
                let reason = if self.record.cancel_requested {
                    "cancelled"
                } else {
                    "closed by its actuator before it could execute"
                };
                self.set_state(state, Some(reason));
            }
            Some(Outcome::Indeterminate) => {
                self.remaining_inquiries.get_or_insert(INDETERMINATE_INQUIRIES);
                self.set_state(CommandState::Unknown, Some("its actuator restarted and has no record of the outcome"));
            }
        }
        false
    }

    /// Sends what is due for a signed command, and returns when the next send is.
    pub fn poll_sends(
        &mut self,
        settled_below: Sequence,
        now_ns: i64,
        mut send: impl FnMut(&[Process], &Message),
    ) -> i64 {
        let Some(command) = self.record.signed.as_ref().filter(|_| !self.is_finished()) else { return i64::MAX };
        if now_ns < self.next_send_ns {
            return self.next_send_ns;
        }
        let (command, actuator) = (command.clone(), command.get_actuator());
        let close = self.is_closing(now_ns);
        if let Some(remaining_inquiries) = &mut self.remaining_inquiries {
            *remaining_inquiries -= 1;
            send(&Process::CONTROLLERS, &Message::Inquiry { command, close: false });
        } else if close {
            // The controllers may hold the receipt of an actuator that is down.
            send(&[actuator, Process::CONTROLLERS[0], Process::CONTROLLERS[1]], &Message::Inquiry { command, close });
        } else {
            send(&Process::CHANNELS, &Message::Uplink { command: command.clone(), settled_below });
            if self.retry_ns != FIRST_RETRY_NS {
                send(&[actuator], &Message::Inquiry { command, close });
            }
        }
        let is_unknown = self.record.state == CommandState::Unknown;
        self.next_send_ns = now_ns + if is_unknown { UNKNOWN_RETRY_NS } else { self.retry_ns };
        self.retry_ns = (2 * self.retry_ns).min(MAX_RETRY_NS);
        self.next_send_ns
    }

    pub fn check_closure_timeout(&mut self, now_ns: i64) {
        if self.may_execute() && now_ns > self.deadline_ns + CLOSURE_TIMEOUT_NS {
            self.set_state(CommandState::Unknown, Some("it has expired, and its actuator has not answered"));
        }
    }
}

//! An aircraft's recent frames from all replicas, and which of them gets an acknowledgement.
//!
//! A `COMMAND_ACK` names only the `MAV_CMD`, so a client takes a surplus one for the result of its next command. Where the
//! log can't tell whether a client still waits, it sends none: a timeout is never a wrong answer.

use std::collections::VecDeque;

use gerrow_record::CommandId;

use super::rules::MAX_LINK_DELAY_MS;
use crate::forwarding::{CommandFrame, CommandResult, FrameOrder, Reply};
use crate::ids::FrameId;

const MAX_FRAME_COUNT: usize = 512;
const MAX_LINK_DELAY_NS: i64 = MAX_LINK_DELAY_MS as i64 * 1_000_000;

#[derive(Clone, Debug, PartialEq)]
pub enum FrameState {
    Undecided,
    /// The gateway may hold or reject the submission.
    Submitting(CommandId),
    Joined {
        id: CommandId,
        denial: Option<Reply>,
    },
    Acknowledged {
        result: CommandResult,
        time_ns: i64,
    },
    Unacknowledged,
}

#[derive(Clone)]
pub struct LoggedFrame {
    pub frame: CommandFrame,
    pub state: FrameState,
    /// On the leader's monotonic clock.
    arrival_ns: i64,
}

impl LoggedFrame {
    fn is_near(&self, time_ns: i64) -> bool {
        (self.arrival_ns - time_ns).abs() <= MAX_LINK_DELAY_NS
    }

    fn find_result_since(&self, start_ns: i64) -> Option<CommandResult> {
        let FrameState::Acknowledged { result, time_ns } = self.state else { return None };
        (time_ns > start_ns).then_some(result)
    }
}

/// Oldest first.
#[derive(Clone, Default)]
pub struct FrameLog(VecDeque<LoggedFrame>);

impl FrameLog {
    pub fn find_index(&self, id: FrameId) -> Option<usize> {
        self.0.iter().rposition(|logged| logged.frame.id == id)
    }

    /// Returns the frame's index, which is valid until the next call.
    pub fn add_frame(&mut self, frame: &CommandFrame, now_ns: i64) -> usize {
        if self.0.len() == MAX_FRAME_COUNT {
            self.0.pop_front();
        }
        let arrival_ns = now_ns - frame.socket_delay_ns;
        self.0.push_back(LoggedFrame { frame: frame.clone(), state: FrameState::Undecided, arrival_ns });
        self.0.len() - 1
    }

    pub fn get_state(&self, index: usize) -> &FrameState {
        &self.0[index].state
    }

    pub fn set_state(&mut self, index: usize, state: FrameState) {
        self.0[index].state = state;
    }

    /// Returns the frames with the request of `frame` that arrived within the longest link delay of `time_ns`.
    pub fn iter_equal<'a>(&'a self, frame: &'a CommandFrame, time_ns: i64) -> impl Iterator<Item = &'a LoggedFrame> {
        self.0.iter().filter(move |other| other.frame.has_equal_request(frame) && other.is_near(time_ns))
    }

    /// Returns whether the same transmission has arrived before, on this link or at another replica. A program's next run
    /// sends the same bytes, but from another UDP port.
    pub fn is_copy(&self, frame: &CommandFrame, now_ns: i64) -> bool {
        let is_unsigned = |frame: &CommandFrame| !matches!(frame.order, FrameOrder::Signed { .. });
        self.iter_equal(frame, now_ns - frame.socket_delay_ns).any(|LoggedFrame { frame: other, .. }| {
            (other.sequence, other.confirmation) == (frame.sequence, frame.confirmation)
                && (other.id.port_id != frame.id.port_id || other.address == frame.address && is_unsigned(frame))
        })
    }

    /// Returns whether its port received a later frame for the same setpoint, which reached this leader first.
    pub fn is_overtaken_in_gateway(&self, index: usize) -> bool {
        let frame = &self.0[index].frame;
        let get_setpoint = |frame: &CommandFrame| frame.request.as_ref().ok()?.get_action().get_setpoint_index();
        self.0.iter().any(|LoggedFrame { frame: other, state, .. }| {
            (other.id.port_id == frame.id.port_id && other.id.number > frame.id.number)
                && get_setpoint(frame).is_some_and(|setpoint| get_setpoint(other) == Some(setpoint))
                && !other.has_equal_request(frame)
                && *state != FrameState::Undecided
        })
    }

    /// Returns whether the sender transmitted the frame before the acknowledgement of an equal one could reach it.
    pub fn has_crossed_acknowledgement(&self, index: usize) -> bool {
        let LoggedFrame { frame, arrival_ns, .. } = &self.0[index];
        let round_trips_ns = self.iter_equal(frame, *arrival_ns).map(|other| other.frame.round_trip.max_ns);
        let start_ns = arrival_ns - round_trips_ns.max().unwrap_or(0);
        self.0.iter().any(|other| other.frame.has_equal_request(frame) && other.find_result_since(start_ns).is_some())
    }

    /// Returns the result of an earlier request that the sender has given up, if that was on its way when the sender
    /// transmitted this frame. The sender takes it for this frame's.
    pub fn find_misattributed_result(&self, index: usize) -> Option<CommandResult> {
        let LoggedFrame { frame, arrival_ns, .. } = &self.0[index];
        let mut earlier = self.0.range(..index).rev().filter(|other| is_other_request(&other.frame, frame));
        earlier.find_map(|other| {
            let result = other.find_result_since(arrival_ns - frame.round_trip.min_ns)?;
            (frame.round_trip.min_ns > 0 && self.is_retransmitted(other)).then_some(result)
        })
    }

    /// Returns whether `result` may be sent, and records the answer.
    pub fn claim_acknowledgement(&mut self, index: usize, result: CommandResult, now_ns: i64) -> bool {
        let logged = &self.0[index];
        // A client that retransmits or answers `PING` has one request of a `MAV_CMD` open at a time.
        let is_abandoned = (logged.frame.round_trip.max_ns > 0 || self.is_retransmitted(logged))
            && (index + 1..self.0.len()).any(|later_index| {
                let later = &self.0[later_index];
                let is_first = |other: &LoggedFrame| other.frame.id == later.frame.id;
                is_other_request(&later.frame, &logged.frame)
                    && self.iter_equal(&later.frame, later.arrival_ns).next().is_some_and(is_first)
            });
        if is_abandoned {
            return false;
        }
        let is_answered = self.find_misattributed_result(index).is_some();
        self.0[index].state = FrameState::Acknowledged { result, time_ns: now_ns };
        !is_answered
    }

    fn is_retransmitted(&self, logged: &LoggedFrame) -> bool {
        logged.frame.confirmation > 0 || self.iter_equal(&logged.frame, logged.arrival_ns).count() > 1
    }
}

/// Returns whether the frames are different requests whose acknowledgements look the same.
fn is_other_request(first: &CommandFrame, second: &CommandFrame) -> bool {
    (first.sender, first.command) == (second.sender, second.command) && first.digest != second.digest
}

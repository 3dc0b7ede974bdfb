//! Checks that compare what the client sent and received with what executed.
//!
//! Their exceptions, U1 to U6, are the undecidable cases of journal/mavlink-repeat-rules.md.

use super::*;
use crate::mavlink::calls::{Frame, Reception};

const FUEL_CUT: Request = Request::Action(MavCmd::MAV_CMD_USER_1);
/// `DUPLICATE_WINDOW` of rejections, and another in which other replicas take the retry for a copy (bug 210).
const MAX_REJECTION_DURATION_MS: u64 = 10_000;

/// What happened to the frames of one call.
#[derive(Default)]
pub struct CallHistory {
    /// Of its transmissions.
    pub sequences: Vec<u8>,
    /// Whether a link gave one of its datagrams an extra delay.
    pub is_reordered: bool,
    /// The time and the sequence number of the last frame that was rejected before the call ended.
    pub rejection: Option<(u64, u8)>,
    pub has_rejected_frame: bool,
    /// When the log first stored one of its frames.
    storage_ms: Option<u64>,
    last_storage_ms: Option<u64>,
    /// The replicas that stored one.
    storing_ids: Vec<u32>,
    /// The replicas that classified its first transmission without a pause.
    first_receiver_ids: Vec<u32>,
    execution_ms: Option<u64>,
    /// Whether the frame that executed equals the retry of a rejected request, which must execute.
    executed_as_retry: bool,
}

impl Simulation {
    pub fn record_frame(&mut self, call_index: usize, frame: &Frame, is_logged: bool) {
        let history = &mut self.client.calls[call_index].history;
        history.storage_ms = history.storage_ms.or(is_logged.then_some(self.now_ms));
        history.last_storage_ms = is_logged.then_some(self.now_ms).or(history.last_storage_ms);
        history.storing_ids.extend(is_logged.then_some(frame.receiver_id));
        let was_paused = frame.arrival_time + Duration::from_millis(100) < create_time(self.now_ms);
        if frame.sequence == history.sequences[0] && !was_paused {
            history.first_receiver_ids.push(frame.receiver_id);
        }
    }

    /// Returns whether loss or reordering has made a stale frame equal to a new request.
    pub fn equals_new_request(&self, call_index: usize, reception: &Reception) -> bool {
        let (call, later_calls) = (&self.client.calls[call_index], &self.client.calls[call_index + 1..]);
        let took_rearm = later_calls.iter().any(|later| {
            matches!(later.request, Request::Rearm(MavCmd::MAV_CMD_USER_1, _))
                && later.history.storing_ids.contains(&reception.frame.receiver_id)
        });
        let is_next_cut = call.request == FUEL_CUT && (took_rearm || reception.previous_fuel_cut.is_some()); // U3
        let is_first_stored_frame = later_calls.iter().any(|later| later.run_index > call.run_index)
            && call.history.storage_ms == Some(self.now_ms); // U4
        let is_unmeasured =
            self.settings.library == Library::Mavsdk && reception.is_setpoint && reception.counts_transmissions(); // U5
        self.settings.is_extended
            && reception.frame.confirmation == 0
            && (is_unmeasured || (call.history.is_reordered && (is_next_cut || is_first_stored_frame)))
    }

    /// Returns whether a frame of a rejected call equals the first frame of that call's retry.
    fn equals_retry(&self, call_index: usize, reception: &Reception) -> bool {
        let (call, frame) = (&self.client.calls[call_index], &reception.frame);
        let Some((rejection_ms, rejected_sequence)) = call.history.rejection else { return false };
        let find_index = |sequence| call.history.sequences.iter().position(|&other| other == sequence);
        let was_window_open = self.client.calls[..call_index].iter().any(|earlier| {
            let is_cause = earlier.request == call.request
                || matches!(earlier.request, Request::Rearm(command, _) if call.request == Request::Action(command));
            let duration_ms = if earlier.history.has_rejected_frame { 15_000 } else { 5000 };
            is_cause && earlier.history.last_storage_ms.is_some_and(|time_ms| rejection_ms < time_ms + duration_ms)
        });
        let may_be_next_run = self.settings.restart_rate > 0.0
            || reception.link_start_time.max(reception.sequence_reset_time) > create_time(call.start_ms);
        let is_like_first_frame = match call.request {
            FUEL_CUT => {
                call.history.is_reordered
                    || reception.previous_fuel_cut.is_some_and(|cut| self.journal.is_after_fuel_rearm(&cut.frame))
            } // U3
            _ => may_be_next_run && was_window_open, // U2
        };
        let is_later_transmission = find_index(rejected_sequence) < find_index(frame.sequence); // U2
        frame.confirmation == 0 && (is_later_transmission || is_like_first_frame)
    }

    pub fn record_execution(&mut self, call_index: usize, reception: &Reception) {
        self.add_trace(format!("call {call_index} executes"));
        let equals_new_request = self.equals_new_request(call_index, reception);
        let executed_as_retry = equals_new_request || self.equals_retry(call_index, reception);
        let history = &mut self.client.calls[call_index].history;
        (history.execution_ms, history.executed_as_retry) = (Some(self.now_ms), executed_as_retry);
        self.check_rejection(call_index);
        if !equals_new_request {
            self.check_order(call_index);
        }
    }

    /// A call that ended with its own `TEMPORARILY_REJECTED` does not execute after that rejection.
    pub fn check_rejection(&self, call_index: usize) {
        let call = &self.client.calls[call_index];
        let Some(((rejection_ms, _), execution_ms)) = call.history.rejection.zip(call.history.execution_ms) else {
            return;
        };
        let is_contradicted =
            call.has_own_result && call.result == Some(TEMPORARILY_REJECTED) && rejection_ms <= execution_ms;
        self.require_condition(!is_contradicted || call.history.executed_as_retry, "MAV-2: a rejected call executed");
    }

    /// A setpoint that the log knew before its sender's later one does not execute after that.
    fn check_order(&self, call_index: usize) {
        let call = &self.client.calls[call_index];
        let is_undone = self.client.calls[call_index + 1..].iter().any(|later| {
            matches!((call.request, later.request), (Request::Setpoint(old), Request::Setpoint(new)) if old != new)
                && later.history.execution_ms > call.history.storage_ms
        });
        self.require_condition(!is_undone, "MAV-2: an old frame undid a later setpoint");
    }

    /// The latest call needs a retry, as did the `retry_count` calls before it.
    pub fn check_progress(&self, retry_count: usize) {
        let calls = &self.client.calls[self.client.calls.len() - 1 - retry_count..];
        let (last, Settings { loss_rate, .. }) = (&calls[retry_count], &self.settings);
        if *loss_rate > 0.0 || !self.settings.is_extended {
            return;
        }
        // The latest calls whose first transmission reached the log in order, and did not execute.
        let blocked_calls = calls.iter().rev().take_while(|call| {
            let history = &call.history;
            !history.first_receiver_ids.is_empty() && !history.is_reordered && history.execution_ms.is_none()
        });
        let Some(first) = blocked_calls.clone().last() else { return };
        self.require_condition(last.start_ms < first.start_ms + MAX_REJECTION_DURATION_MS, "a retry never succeeds");
        if last.request == FUEL_CUT && self.journal.get_next_request(MavCmd::MAV_CMD_USER_1) == FUEL_CUT {
            let (previous, sequence) = (&calls[retry_count.saturating_sub(1)], last.history.sequences[0]);
            let is_blocked_twice = blocked_calls.count() > 1
                && previous.history.first_receiver_ids.contains(&last.history.first_receiver_ids[0]);
            let may_equal_duplicate = self.settings.has_fixed_port && last.start_ms < previous.start_ms + 450;
            let may_equal_copy = self.client.calls.iter().rev().skip(1).any(|call| {
                let history = &call.history;
                call.request == FUEL_CUT
                    && history.sequences.contains(&sequence)
                    && history.last_storage_ms.is_some_and(|time_ms| last.start_ms < time_ms + 5000)
                    && history.storing_ids.iter().any(|&id| id != last.history.first_receiver_ids[0])
            }); // U1
            let may_cross_rejection = self.settings.library == Library::Mavsdk
                && previous.history.rejection.is_some_and(|(time_ms, _)| last.start_ms < time_ms + 1200); // U6
            self.require_condition(
                !is_blocked_twice || may_cross_rejection || may_equal_duplicate || may_equal_copy,
                "one replica blocked a fuel cut and its retry",
            );
        }
    }
}

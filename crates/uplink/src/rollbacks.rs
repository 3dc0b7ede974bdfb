//! Returns a setpoint to its previous value when the law, which took it at first, later fails with it in every frame, or soon
//! after each reset.
//!
//! The gateway only guesses which setpoint it is, the latest first. The channels decide: they bind a rollback only in a
//! reset on which the law has failed without it, and refuse one with which it fails too.

use gerrow_law::MAX_SETTING_COUNT;
use gerrow_law::surface::Summary;
use gerrow_record::{Argument, CommandSpec, Process, RejectionCause};

use crate::{CommandRecord, Uplink};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{Issuer, Origin};

/// A shorter failure may end by itself.
const ROLLBACK_DELAY_NS: i64 = 1000 * MILLISECOND_NS;
/// An outage can close a rollback that would have helped, so all are tried again. One that crashes the law restarts every
/// channel, so the delay grows fourfold with each round, up to this round's.
const MAX_BACKOFF_ROUND: u32 = 4;
/// Covers the default longest ground round trip.
const ROLLBACK_TTL_MS: u32 = 3000;
/// Also covers the channels' replay, the rest of the law's run, and the signature for the epoch after it.
const LATE_FAILURE_TTL_MS: u32 = 9000;

#[derive(Clone, Debug, Default)]
pub struct Rollbacks {
    /// When this round began, and which settings were tried in it.
    failure: Option<(i64, [bool; MAX_SETTING_COUNT])>,
    /// Counts from 0 in each safe state.
    round: u32,
}

impl Rollbacks {
    /// Returns the index and the previous value of the latest setpoint that this round has not yet tried.
    fn take_candidate(
        &mut self,
        summary: &Summary,
        values: &[Option<Argument>],
        now_ns: i64,
    ) -> Option<(usize, Argument)> {
        let delay_ns = ROLLBACK_DELAY_NS * 4_i64.pow(self.round.min(MAX_BACKOFF_ROUND));
        let (_, tried) = self.failure.as_mut().filter(|(since_ns, _)| now_ns >= *since_ns + delay_ns)?;
        let candidates = (0..values.len()).filter(|&index| !tried[index] && values[index].is_some());
        let Some(index) = candidates.max_by_key(|&index| summary.history.sequences[index]) else {
            if tried.contains(&true) {
                *self = Self { failure: None, round: self.round + 1 };
            }
            return None;
        };
        tried[index] = true;
        Some((index, values[index]?))
    }
}

impl Uplink {
    /// Returns the value that the journal shows before the one of setpoint `index` in `summary`. The value before a
    /// rollback is one with which the law has failed.
    fn find_previous_value(&self, summary: &Summary, index: usize) -> Option<Argument> {
        let executed = self.setpoints.executed[index].as_ref().filter(|executed| {
            executed.get_sequence() == Some(summary.history.sequences[index])
                && executed.get_origin().is_none_or(|origin| origin.issuer != Issuer::Rollback)
                && !executed.spec.action.get_definition().is_hazardous()
        })?;
        match (&self.setpoints.replaced[index], self.find_gap(Process::SURFACES)) {
            (Some(replaced), gap) if gap.is_none_or(|gap| !gap.is_progressing) => Some(replaced.spec.value),
            (None, None) => Some(self.envelope?.1.get_value(index)).filter(|&value| value != executed.spec.value),
            _ => None,
        }
    }

    /// Gives up a rollback with [`LATE_FAILURE_TTL_MS`] that `summary` lacks. The law has recovered, and later commands wait for it.
    fn expire_late_rollback(&mut self, summary: &Summary, now_ns: i64) {
        for open in &mut self.queue {
            let origin = open.record.get_origin().map(|origin| (&origin.issuer, origin.ttl_ms));
            if origin == Some((&Issuer::Rollback, LATE_FAILURE_TTL_MS + self.tuning.get_excess_round_trip_ms()))
                && open.record.get_sequence().is_none_or(|sequence| sequence > summary.history.get_last_sequence())
            {
                open.reject_command(RejectionCause::Expired, now_ns);
            }
        }
    }

    /// An operator's open setpoint goes first, since it may be the correction.
    pub(crate) fn roll_back_setpoint(&mut self, now_ns: i64) {
        let Some(report) = self.monitor.select_lane_report(now_ns) else { return };
        let Some(summary) = report.summary else { return };
        let failing_sequence = self.monitor.find_failing_sequence(now_ns);
        if !report.safe_state && failing_sequence.is_none() {
            if std::mem::take(&mut self.rollbacks).failure.is_some() {
                self.expire_late_rollback(&summary, now_ns);
            }
            return;
        }
        // A channel's report may be older than the latest execution.
        let executed_sequence = self.setpoints.executed.iter().flatten().filter_map(CommandRecord::get_sequence).max();
        let fails_late = failing_sequence >= executed_sequence.max(Some(summary.history.get_last_sequence()));
        let fails_on_reset =
            report.safe_state && self.monitor.find_failed_epoch(now_ns).is_some_and(|epoch| epoch > summary.epoch);
        if !fails_late && !fails_on_reset {
            return;
        }
        self.rollbacks.failure.get_or_insert((now_ns, [false; _]));
        if self.queue.iter().any(|open| open.get_actuator() == Process::SURFACES) {
            return;
        }
        let values =
            Vec::from_iter((0..self.setpoints.executed.len()).map(|index| self.find_previous_value(&summary, index)));
        let Some((index, value)) = self.rollbacks.take_candidate(&summary, &values, now_ns) else { return };
        let id = format!("rollback-{}-{}-{index}", self.codec.keys.get_aircraft(), report.frame);
        let id = id.try_into().expect("below 64 bytes");
        let Some(executed) = &self.setpoints.executed[index] else { return };
        let spec = CommandSpec { id, action: executed.spec.action, value };
        let table = self.setpoints.replaced[index].as_ref().and_then(|replaced| replaced.table.clone());
        let received_at_ms = self.estimate_unix_ms();
        let origin = Origin {
            received_at_ms,
            issued_at_ms: None,
            ttl_ms: self.tuning.get_excess_round_trip_ms()
                + if fails_late { LATE_FAILURE_TTL_MS } else { ROLLBACK_TTL_MS },
            issuer: Issuer::Rollback,
            position: None,
        };
        let record = CommandRecord { table, ..CommandRecord::from_origin(spec, origin) };
        self.queue.push_back(self.accept_record(record, received_at_ms));
    }
}

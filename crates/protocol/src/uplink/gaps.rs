//! P2: whether the journal can prove an ID new, and what waits while it can't.

use gerrow_record::Process;

use super::chain::UNREAD_LOG;
use super::open_command::OpenCommand;
use super::{Gap, GapCause, Submission, Uplink};
use crate::MILLISECOND_NS;
use crate::message::{Issuer, get_chain_index};

/// How long after its mark was read, besides [`FETCH_ROUND_TRIPS`], a chain's newest records may still be on their way.
const FETCH_WAIT_NS: i64 = 1000 * MILLISECOND_NS;
const FETCH_ROUND_TRIPS: i64 = 4;

impl Uplink {
    /// Returns why the journal can't prove an ID new for `actuator`, unless it can.
    pub(super) fn find_gap(&self, actuator: Process) -> Option<Gap> {
        let (chain, now_ns) = (&self.chains[get_chain_index(actuator)], self.time.get_now_ns());
        let is_verified = self.generation.is_some() && chain.state.verified_generation == self.generation;
        let is_progressing = self.recovery.is_progressing(now_ns);
        // A missing record that makes no progress can be waived, so that cause needs the controllers' word.
        let cause = match chain.state.missing.last() {
            _ if !chain.has_read_mark => GapCause::MarkUnread,
            None if self.recovery.has_read_heads || is_verified => return None,
            None => GapCause::ControllersUnread,
            Some(_) if !is_progressing && !self.recovery.has_read_heads => GapCause::ControllersUnread,
            Some(&mark) if is_progressing || mark == UNREAD_LOG || self.recovery.are_logs_exhausted(now_ns) => {
                GapCause::RecordMissing { sequence: mark.sequence }
            }
            Some(mark) => GapCause::ControllerUnheard { sequence: mark.sequence },
        };
        Some(Gap { actuator, cause, is_progressing })
    }

    /// Returns whether the journal lacks a record of `actuator` that the controllers have not both denied to this boot.
    pub(super) fn lacks_records(&self, actuator: Process) -> bool {
        let missing = &self.chains[get_chain_index(actuator)].state.missing;
        missing.last().is_some_and(|&mark| mark != UNREAD_LOG) && !self.recovery.has_exhausted_logs
    }

    /// As [`Self::lacks_records`]. A gap that this boot has not advanced may have been denied to an earlier one, so it
    /// counts only until each controller has answered once, or the recovery has stalled.
    fn is_fetching(&self, actuator: Process) -> bool {
        let is_starting = !self.recovery.have_both_answered() && self.recovery.is_progressing(self.time.get_now_ns());
        self.lacks_records(actuator) && (self.chains[get_chain_index(actuator)].has_merged || is_starting)
    }

    /// Returns whether a controller may still supply records behind `gap`. One that only a waiver or a dead device can end
    /// holds up no other actuator's commands, and no generated ID.
    fn may_be_filled(&self, gap: &Gap) -> bool {
        self.is_fetching(gap.actuator)
            || !self.recovery.has_read_heads
            || gap.cause == GapCause::MarkUnread && !self.recovery.has_read_both_logs()
    }

    /// Returns a gap behind which the ID of `submission` may be. Another actuator's counts while a controller may still
    /// fill it. A fuel cut doesn't wait for a history of setpoints, or for a gap that an earlier boot has left.
    pub(super) fn find_hiding_gap(&self, submission: &Submission) -> Option<Gap> {
        let actuator = submission.spec.action.get_actuator();
        let delays_fuel_cut = |gap: &Gap| {
            let is_fetching = gap.actuator != Process::SURFACES && self.lacks_records(gap.actuator);
            match gap.cause {
                GapCause::MarkUnread => is_fetching || !self.recovery.has_read_both_logs(),
                GapCause::RecordMissing { .. } => is_fetching && self.chains[get_chain_index(gap.actuator)].has_merged,
                GapCause::ControllerUnheard { .. } => is_fetching,
                GapCause::ControllersUnread => true,
            }
        };
        let is_hiding = |gap: &Gap| delays_fuel_cut(gap) || actuator != Process::FUEL && self.may_be_filled(gap);
        self.find_gap(actuator).or_else(|| self.iter_gaps().filter(|_| !submission.is_id_scoped).find(is_hiding))
    }

    /// Returns a gap that may hide an ID which is submitted for another aircraft. Only a fetch that advances counts, since
    /// this aircraft's faults must not hold another's commands.
    pub fn find_gap_for_other_aircraft(&self) -> Option<Gap> {
        let has_merged = |gap: &Gap| self.chains[get_chain_index(gap.actuator)].has_merged;
        self.iter_gaps().find(|gap| gap.is_progressing && has_merged(gap) && self.lacks_records(gap.actuator))
    }

    /// Returns the gap behind which a retry of the unsigned command `open` may have executed. Its `is_new_id` was true when
    /// it was sent, and only its issue time can show that this was after the journal's loss.
    fn find_retry_gap(&self, open: &OpenCommand) -> Option<Gap> {
        let origin = open.record.get_origin().filter(|origin| matches!(origin.issuer, Issuer::Operator(_)))?;
        let is_in_doubt = open.record.signed.is_none() && origin.issued_at_ms < Some(self.first_new_issue_ms);
        // P3: a fuel cut may have superseded a command of the console.
        let fuel = open.record.get_console_time_ms().and(Some(Process::FUEL));
        let fuel_gap = fuel.and_then(|fuel| self.find_gap(fuel)).filter(|gap| self.may_be_filled(gap));
        fuel_gap.or(self.find_gap(open.get_actuator())).filter(|_| is_in_doubt)
    }

    /// Returns whether a controller may yet show that the ID of the unsigned command `open` has an outcome.
    pub(super) fn may_fetch_retry(&self, open: &OpenCommand) -> bool {
        self.find_retry_gap(open).is_some_and(|gap| self.may_be_filled(&gap))
    }

    /// Returns whether `open` must not be signed yet, since its retry may have executed. A fuel cut waits only for the
    /// newest records, counted from when a controller could first have delivered it.
    pub(super) fn must_wait_for_fetch(&self, open: &OpenCommand) -> bool {
        let read_ns = self.chains[get_chain_index(open.get_actuator())].first_mark_ns.unwrap_or(self.started_ns);
        let start_ns = read_ns.max(self.recovery.controllers_down_ns.unwrap_or(read_ns));
        let end_ns = start_ns + FETCH_WAIT_NS + FETCH_ROUND_TRIPS * self.estimate_round_trip_ns();
        self.find_retry_gap(open).is_some() && self.time.get_now_ns() < end_ns
            || open.get_actuator() != Process::FUEL && self.may_fetch_retry(open)
    }
}

//! P2: whether the journal can prove an ID new, and what waits while it can't.

use gerrow_record::Process;

use super::chain::UNREAD_LOG;
use super::open_command::OpenCommand;
use super::{Gap, GapCause, Submission, Uplink};
use crate::MILLISECOND_NS;
use crate::message::get_chain_index;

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

    /// Returns a gap behind which the ID of `submission` may be. Another actuator's counts while a controller may still
    /// fill it. A fuel cut can't wait for a waiver, a dead device or a long history of setpoints, so those don't.
    pub(super) fn find_hiding_gap(&self, submission: &Submission) -> Option<Gap> {
        let may_be_filled = |gap: &Gap| {
            let chain = &self.chains[get_chain_index(gap.actuator)];
            let is_fetching = gap.actuator != Process::SURFACES
                && chain.state.missing.last().is_some_and(|&mark| mark != UNREAD_LOG)
                && !self.recovery.are_logs_exhausted(self.time.get_now_ns());
            match gap.cause {
                GapCause::MarkUnread => is_fetching || !self.recovery.has_read_both_logs(),
                // A gap that an earlier boot has left must not delay the others after each start.
                GapCause::RecordMissing { .. } => is_fetching && chain.has_merged,
                GapCause::ControllerUnheard { .. } => is_fetching,
                GapCause::ControllersUnread => true,
            }
        };
        let others = self.iter_gaps().filter(|_| !submission.is_id_scoped);
        self.find_gap(submission.spec.action.get_actuator()).into_iter().chain(others.filter(may_be_filled)).next()
    }

    /// Returns until when an unsigned command waits for the records of its chain, if it does. Its `is_new_id` was true when
    /// it was sent. Unless its issue time shows that this was after the start, a retry may have executed meanwhile.
    pub(super) fn find_fetch_wait_end(&self, open: &OpenCommand) -> Option<i64> {
        let read_ns = self.chains[get_chain_index(open.get_actuator())].first_mark_ns?;
        let end_ns = read_ns + FETCH_WAIT_NS + FETCH_ROUND_TRIPS * self.estimate_round_trip_ns();
        let issued_at_ms = open.record.get_origin().and_then(|origin| origin.issued_at_ms);
        let is_waiting = self.time.get_now_ns() < end_ns
            && open.record.mark.is_none()
            && issued_at_ms < Some(self.first_new_issue_ms)
            && self.find_gap(open.get_actuator()).is_some();
        is_waiting.then_some(end_ns)
    }
}

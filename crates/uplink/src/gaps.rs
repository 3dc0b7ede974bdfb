//! P2: whether the journal can prove an ID new, and what waits while it can't.

use gerrow_record::Process;

use crate::chain::UNREAD_LOG;
use crate::{Gap, GapCause, Submission, Uplink};
use gerrow_protocol::message::get_chain_index;

/// Whose client-chosen IDs wait for a gap, since they may have been used behind it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum GapScope {
    /// Only a waiver or a dead device can end it.
    OwnActuator,
    /// A controller may fill it, but that can take long: it is a history of setpoints, or an earlier boot has left it.
    AllButProtectiveActions,
    AllActions,
}

impl Uplink {
    /// Returns why the journal can't prove an ID new for `actuator`, unless it can.
    pub(crate) fn find_gap(&self, actuator: Process) -> Option<Gap> {
        let (chain, now_ns) = (&self.chains[get_chain_index(actuator)], self.time.get_now_ns());
        let is_verified = chain.state.verified_journal_id == Some(self.identity.journal_id);
        let is_progressing = self.recovery.is_progressing(now_ns);
        // A missing record that makes no progress can be waived, so that cause needs the controllers' word.
        let cause = match chain.state.missing.last() {
            _ if !chain.has_read_mark() => GapCause::MarkUnread,
            None if self.recovery.has_read_heads() || is_verified => return None,
            None => GapCause::ControllersUnread,
            Some(_) if !is_progressing && !self.recovery.has_read_heads() => GapCause::ControllersUnread,
            Some(&UNREAD_LOG) => GapCause::MarkUnproven,
            Some(mark) if is_progressing || self.recovery.are_logs_exhausted(now_ns) => {
                GapCause::RecordMissing { sequence: mark.sequence }
            }
            Some(mark) => GapCause::ControllerUnresponsive { sequence: mark.sequence },
        };
        Some(Gap { actuator, cause, is_progressing })
    }

    /// Returns whether the journal lacks a record of `actuator` that the controllers have not both denied to this boot.
    pub(crate) fn lacks_records(&self, actuator: Process) -> bool {
        let missing = &self.chains[get_chain_index(actuator)].state.missing;
        missing.last().is_some_and(|&mark| mark != UNREAD_LOG) && !self.recovery.has_exhausted_logs()
    }

    /// Returns whether a controller may yet supply a record of `actuator` that the journal lacks.
    pub fn may_fetch_records(&self, actuator: Process) -> bool {
        let may_be_supplied = !self.recovery.has_read_heads() || self.lacks_records(actuator);
        self.find_gap(actuator).is_some_and(|gap| gap.is_progressing || may_be_supplied)
    }

    fn classify_gap(&self, gap: &Gap) -> GapScope {
        let (recovery, has_merged) = (&self.recovery, self.chains[get_chain_index(gap.actuator)].has_merged);
        let lacks_records = self.lacks_records(gap.actuator);
        let lacks_discrete_records = lacks_records && gap.actuator != Process::SURFACES;
        // An earlier boot's gap may have been denied to that boot, so it counts only until both controllers have answered.
        let may_be_fetched = has_merged || gap.is_progressing && !recovery.have_both_answered();
        match gap.cause {
            GapCause::ControllersUnread => GapScope::AllActions,
            GapCause::MarkUnread if !recovery.has_read_both_logs() => GapScope::AllActions,
            GapCause::MarkUnread | GapCause::ControllerUnresponsive { .. } if lacks_discrete_records => {
                GapScope::AllActions
            }
            _ if lacks_discrete_records && has_merged => GapScope::AllActions,
            _ if lacks_records && may_be_fetched || !recovery.has_read_heads() => GapScope::AllButProtectiveActions,
            _ => GapScope::OwnActuator,
        }
    }

    /// Returns a gap for which the client-chosen ID of `submission` must wait.
    pub(crate) fn find_blocking_gap(&self, submission: &Submission) -> Option<Gap> {
        let action = submission.spec.action;
        let min_scope = if action.is_protective() { GapScope::AllActions } else { GapScope::AllButProtectiveActions };
        let is_blocking = |gap: &Gap| !submission.is_id_scoped && self.classify_gap(gap) >= min_scope;
        self.find_gap(action.get_actuator()).or_else(|| self.iter_gaps().find(is_blocking))
    }

    /// Returns a gap that may hide an ID which is submitted for another aircraft. Only a fetch that advances counts, since
    /// this aircraft's faults must not hold another's commands.
    pub fn find_gap_for_other_aircraft(&self) -> Option<Gap> {
        let has_merged = |gap: &Gap| self.chains[get_chain_index(gap.actuator)].has_merged;
        self.iter_gaps().find(|gap| gap.is_progressing && has_merged(gap) && self.lacks_records(gap.actuator))
    }
}

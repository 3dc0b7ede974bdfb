//! P2: requests for an absent or open ID while the journal may be incomplete, and an operator's waiver of a gap.
//!
//! An aircraft's state machine decides whether an ID is proven new for its actuator. The driver adds the other
//! aircraft's gaps. The hold only spares a client the 503 while the proof is on its way.

use std::time::Duration;

use gerrow_protocol::uplink::{Gap, GapCause, Submission};
use gerrow_record::{CommandId, Process};

use super::requests::Progress;
use super::{Driver, Slot, UplinkNode};
use crate::api::{AircraftEvent, ApiError, Command, EventKind};
use crate::inbox::{Request, Target};
use crate::journal::read_unix_time_us;
use crate::status::is_waivable;

/// How long a request is held at most, and how long after the start of an epoch it waits for other aircraft's marks.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(5);

pub struct HeldRequest {
    pub request: Request,
    pub has_written: bool,
    pub deadline_ns: i64,
}

/// Returns the error for an absent ID of the actuator that has `gap`.
pub fn describe_unproven_id(aircraft: u32, gap: Gap) -> ApiError {
    let advice = match is_waivable(&gap) {
        true => format!("restore a backup, or give the records up with `gerrow waive {aircraft} {}`", gap.actuator),
        false => "retry later".into(),
    };
    ApiError::Unavailable(format!(
        "nothing was stored: the ID may have been used before, because on aircraft {aircraft} {gap}; {advice}, or send a \
         new command under a generated ID with is_new_id and issued_at_ms"
    ))
}

impl<N: UplinkNode> Driver<'_, N> {
    pub(super) fn find_gap(&self, Target { aircraft, actuator }: Target) -> Option<Gap> {
        self.slots[self.get_index(aircraft)].node.borrow().iter_gaps().find(|gap| gap.actuator == actuator)
    }

    /// Returns whether an absent ID may soon be proven new for `target`, or, unless `is_id_scoped`, be fetched from any
    /// aircraft. A long fetch holds only a look-up, since a command must not wait for another aircraft's history.
    pub(super) fn is_recovering(&self, target: Option<Target>, is_id_scoped: bool) -> bool {
        // An aircraft that stays unreachable, or a gap that stays open, must not delay the others after each change of
        // the leader. So only a fetch that has advanced under this leader counts.
        let is_epoch_new = self.effects.group.get_epoch_age() < HOLD_TIMEOUT;
        let is_awaited = |slot: &Slot<N>, Gap { cause, is_progressing, .. }| {
            let is_fetching =
                matches!(cause, GapCause::RecordMissing { .. }) && !slot.inherited_gaps.contains(&Some(cause));
            is_progressing && (is_epoch_new || is_fetching && target.is_none())
        };
        target.and_then(|target| self.find_gap(target)).is_some_and(|gap| gap.is_progressing)
            || !is_id_scoped
                && self.slots.iter().any(|slot| slot.node.borrow().iter_gaps().any(|gap| is_awaited(slot, gap)))
    }

    /// Returns another aircraft with a gap that may hide the ID of `submission`. A fuel cut waits for none.
    pub(super) fn find_other_aircraft_gap(&self, aircraft: u32, submission: &Submission) -> Option<(u32, Gap)> {
        if submission.is_new_id || submission.is_id_scoped || submission.spec.action.get_actuator() == Process::FUEL {
            return None;
        }
        let mut others = self.gateway.get_aircraft_range().zip(&self.slots).filter(|&(other, _)| other != aircraft);
        others.find_map(|(other, slot)| Some((other, slot.node.borrow().find_gap_for_other_aircraft()?)))
    }

    /// Answers with the row `stored`, unless a commit that the journal has lost may have given it an outcome.
    pub(super) fn answer_with_row(&mut self, stored: Command, has_written: bool, may_hold: bool) -> Progress {
        let target = Target { aircraft: stored.aircraft, actuator: stored.action.get_actuator() };
        if stored.has_outcome()
            || self.accepted_ids.contains(&stored.id)
            || !self.gateway.get_aircraft_range().contains(&stored.aircraft)
            || self.slots[self.get_index(stored.aircraft)].node.borrow().is_open_and_current(&stored.id)
        {
            Progress::Done(stored.into())
        } else if self.check_journal().is_ok() && self.effects.committer.find_command_batch(&stored.id).is_some() {
            Progress::Parked { id: stored.id, has_written }
        } else if may_hold
            && (self.effects.group.get_epoch_age() < HOLD_TIMEOUT || self.is_recovering(Some(target), true))
        {
            Progress::Held
        } else {
            Progress::Done(stored.into_unconfirmed().into())
        }
    }

    pub(super) fn describe_absent_id(&self, id: &CommandId, target: Option<Target>) -> ApiError {
        if let Some((target, gap)) = target.and_then(|target| Some((target, self.find_gap(target)?))) {
            return describe_unproven_id(target.aircraft, gap);
        }
        let mut slots = self.gateway.get_aircraft_range().zip(&self.slots);
        let gap = slots.find_map(|(aircraft, slot)| Some((aircraft, slot.node.borrow().iter_gaps().next()?)));
        let caveat =
            gap.map(|(aircraft, gap)| format!("; it may have been used, because on aircraft {aircraft} {gap}"));
        ApiError::NotFound(format!("the journal holds no command {:?}{}", id.as_str(), caveat.unwrap_or_default()))
    }

    /// Handles the held requests again, in the order of their arrival.
    pub(super) fn retry_held_requests(&mut self) {
        for HeldRequest { request, has_written, deadline_ns } in std::mem::take(&mut self.held_requests) {
            // A client that has disconnected may since have submitted the command that replaces this one.
            if !request.reply.is_closed() {
                self.handle_request_until(request, has_written, deadline_ns);
            }
        }
    }

    /// Has no effect without a gap, so that a request can be repeated.
    pub(super) fn waive_gap(&mut self, target: Target, operator: &str) -> Result<(), ApiError> {
        let (Target { aircraft, actuator }, index) = (target, self.get_index(target.aircraft));
        let Some(gap) = self.find_gap(target) else { return Ok(()) };
        if !is_waivable(&gap) {
            let state = if gap.is_progressing {
                "the gateway is still recovering"
            } else {
                "only records that the controllers lack too can be waived"
            };
            return Err(ApiError::Conflict(format!("{state}: {gap}")));
        }
        self.slots[index].node.borrow_mut().waive_gap(actuator);
        self.poll_node(index);
        let cause = format!("{operator} waived: {gap}");
        let event = AircraftEvent::new(read_unix_time_us(), aircraft, EventKind::GapWaived, actuator, cause);
        self.effects.committer.add_events(vec![event], None);
        Ok(())
    }
}

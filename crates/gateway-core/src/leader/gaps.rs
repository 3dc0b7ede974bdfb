//! P2: requests for an absent or open ID while the journal may be incomplete, and an operator's waiver of a gap.
//!
//! An aircraft's state machine decides whether an ID is proven new for its actuator. The leader adds the other
//! aircraft's gaps. A hold only spares a client the 503 while the proof is on its way.

use gerrow_api::{AircraftEvent, ApiError, Command, EventKind};
use gerrow_record::{CommandAction, CommandId};
use gerrow_uplink::{Gap, is_replacement};

use super::admission::{Attempt, HOLD_TIMEOUT_NS, HoldCause};
use super::requests::Progress;
use super::{Context, Leader, Requester, UplinkNode};
use crate::operation::{SubmitRequest, Target};
use crate::status::is_waivable;
use crate::{MILLISECOND_NS, Time};

impl<R: Requester> Leader<R> {
    pub(super) fn find_gap(&self, context: &Context<impl UplinkNode>, target: Target) -> Option<Gap> {
        context
            .get_uplink(self.find_index(target.aircraft).ok()?)
            .iter_gaps()
            .find(|gap| gap.actuator == target.actuator)
    }

    /// Follows a call of an aircraft's node. Until the first, the aircraft counts as having a gap, and each submission
    /// examines it. So a host with many aircraft also calls this once it has created the node.
    pub fn observe_gaps(&mut self, context: &Context<impl UplinkNode>, index: usize) {
        let mut gaps = context.get_uplink(index).iter_gaps().peekable();
        match gaps.peek() {
            Some(_) => self.gap_indexes.insert(index),
            None => self.gap_indexes.remove(&index),
        };
        let progressing_count = gaps.filter(|gap| gap.is_progressing).count();
        if std::mem::replace(&mut self.aircraft[index].progressing_gap_count, progressing_count) > progressing_count {
            self.admission.wake_queue(self.get_aircraft(index), context.now.monotonic_ns);
        }
    }

    /// Returns every gap with its aircraft's index.
    fn iter_gaps(&self, context: &Context<impl UplinkNode>) -> impl Iterator<Item = (usize, Gap)> {
        self.gap_indexes.iter().flat_map(|&index| context.get_uplink(index).iter_gaps().map(move |gap| (index, gap)))
    }

    /// An aircraft that stays unreachable must not delay the others after each change of the leader.
    pub(super) fn is_epoch_recent(&self, now: Time) -> bool {
        now.monotonic_ns - self.config.epoch_start_ns < HOLD_TIMEOUT_NS
    }

    /// Returns whether any aircraft but `own_aircraft` may yet answer the first requests of this epoch with records.
    pub(super) fn is_any_gap_recent(&self, context: &Context<impl UplinkNode>, own_aircraft: Option<u32>) -> bool {
        let is_awaited =
            |(index, gap): (usize, Gap)| gap.is_progressing && Some(self.get_aircraft(index)) != own_aircraft;
        self.is_epoch_recent(context.now) && self.iter_gaps(context).any(is_awaited)
    }

    /// Returns whether an absent ID may soon be fetched or proven new: for `target`, or else for any aircraft.
    pub(super) fn is_recovering(&self, context: &Context<impl UplinkNode>, target: Option<Target>) -> bool {
        let is_fetching = |(index, gap): (usize, Gap)| self.aircraft[index].recovery.has_fetch_advanced(gap);
        match target {
            Some(target) => self.find_gap(context, target).is_some_and(|gap| gap.is_progressing),
            None => self.is_any_gap_recent(context, None) || self.iter_gaps(context).any(is_fetching),
        }
    }

    /// Returns whether a command that replaces `request`, and was issued later, may yet be fetched. Every command that
    /// the journal has lost was issued before this epoch.
    pub(super) fn may_lack_replacement(&self, context: &Context<impl UplinkNode>, request: &SubmitRequest) -> bool {
        let epoch_age_ms = (context.now.monotonic_ns - self.config.epoch_start_ns) / MILLISECOND_NS;
        let epoch_start_ms = context.now.get_unix_ms().saturating_sub(epoch_age_ms as u64);
        let may_be_fetched = |later: CommandAction| {
            let index = self.find_index(request.aircraft);
            index.is_ok_and(|index| context.get_uplink(index).may_fetch_records(later.get_actuator()))
        };
        request.issued_at_ms.is_some_and(|issued_at_ms| issued_at_ms < epoch_start_ms)
            && CommandAction::iter_all().filter(|&later| is_replacement(later, request.spec.action)).any(may_be_fetched)
    }

    /// Returns an aircraft other than that with `own_index` whose gap may hide an ID.
    pub(super) fn find_other_aircraft_gap(
        &self,
        context: &Context<impl UplinkNode>,
        own_index: usize,
    ) -> Option<(u32, Gap)> {
        let mut others = self.gap_indexes.iter().filter(|&&index| index != own_index);
        others.find_map(|&index| {
            Some((self.get_aircraft(index), context.get_uplink(index).find_gap_for_other_aircraft()?))
        })
    }

    /// Answers with the row `stored`, unless a commit that the journal has lost may have given it an outcome.
    pub(super) fn answer_with_row(
        &self,
        context: &Context<impl UplinkNode>,
        stored: Command,
        attempt: Attempt,
    ) -> Progress {
        let is_current = |index| context.get_uplink(index).is_open_and_current(&stored.id);
        if stored.has_outcome()
            || self.accepted_ids.contains(&stored.id)
            || self.find_index(stored.aircraft).ok().is_none_or(is_current)
        {
            Progress::from_row(stored, attempt)
        } else if self.check_journal().is_ok() && self.committer.has_write(&stored.id) {
            Progress::Parked(stored.id)
        } else if attempt.may_hold(context.now.monotonic_ns)
            && (self.is_epoch_recent(context.now) || self.is_recovering(context, Some(Target::from(&stored))))
        {
            Progress::Held(HoldCause::Recovery)
        } else {
            Progress::from_row(stored.into_unconfirmed(), attempt)
        }
    }

    /// Returns the error for an absent ID that `gap` of `aircraft` may hide.
    pub(super) fn describe_unproven_id(&self, aircraft: u32, gap: Gap) -> ApiError {
        let advice = match is_waivable(&gap) {
            true => format!("restore a backup, or give the records up with `gerrow waive {aircraft} {}`", gap.actuator),
            false => "retry later".into(),
        };
        let id_prefix = self.config.journal_id.format_id_prefix();
        let message = format!(
            "nothing was stored: the ID may have been used before, because on aircraft {aircraft} {gap}; {advice}, or send \
             a new command under an unused ID that starts with the id_prefix {id_prefix}"
        );
        ApiError::UnprovenId { message, id_prefix, gap }
    }

    pub(super) fn describe_absent_id(
        &self,
        context: &Context<impl UplinkNode>,
        id: &CommandId,
        target: Option<Target>,
    ) -> ApiError {
        let message = format!("the journal holds no command {:?}", id.as_str());
        if context.journal.is_generated_under(id, self.config.journal_id) {
            return ApiError::NotFound(message);
        }
        if let Some((target, gap)) = target.and_then(|target| Some((target, self.find_gap(context, target)?))) {
            return self.describe_unproven_id(target.aircraft, gap);
        }
        ApiError::NotFound(match self.iter_gaps(context).next() {
            Some((index, gap)) => {
                format!("{message}; it may have been used, because on aircraft {} {gap}", self.get_aircraft(index))
            }
            None => message,
        })
    }

    /// Has no effect without a gap, so that a request can be repeated.
    pub(super) fn waive_gap(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        target: Target,
        operator: &str,
    ) -> Result<(), ApiError> {
        let (Target { aircraft, actuator }, index) = (target, self.find_index(target.aircraft)?);
        self.check_journal()?;
        let Some(gap) = self.find_gap(context, target) else { return Ok(()) };
        if !is_waivable(&gap) {
            let state = if gap.is_progressing {
                "the gateway is still recovering"
            } else {
                "only records that the controllers lack too can be waived"
            };
            return Err(ApiError::Conflict(format!("{state}: {gap}")));
        }
        context.nodes[index].borrow_mut().waive_gap(actuator);
        self.poll_node(context, index);
        let cause = format!("{operator} waived: {gap}");
        self.store_events(vec![AircraftEvent::new(
            context.now.unix_us,
            aircraft,
            EventKind::GapWaived,
            actuator,
            cause,
        )]);
        Ok(())
    }
}

//! Every check of a submission, in their order.
//!
//! 1. Its form, which any replica can check.
//! 2. Whether its ID is stored. A resubmission stays valid when the law, the clock or the fleet has changed since.
//! 3. Whether it is valid now.
//! 4. P2: whether its ID is proven unused. A generated ID of the current journal is. Any other waits for the gaps.
//! 5. Whether the journal and the aircraft's queue have room for it.

use gerrow_api::{ApiError, Command, CommandRequest};
use gerrow_mavlink::{CommandSummary, is_reserved_id};
use gerrow_record::{CommandAction, CommandId, RejectionCause};
use gerrow_uplink::{MAX_ISSUE_LEAD_MS, Submission, SubmitError, is_replacement};

use super::admission::{Attempt, HoldCause, Priority};
use super::console_order::TabOrder;
use super::requests::{Progress, describe_overload};
use super::{Context, Leader, Requester, UplinkNode};
use crate::journal::Change;
use crate::operation::{Interface, SlotPolicy, SubmitRequest, is_replaced_in_batch};
use crate::setpoints::check_range;
use crate::status::get_setpoints;

impl SubmitRequest {
    /// Checks the form of an HTTP client's `request`. The result waits for a slot, and has no operator or reception time.
    pub fn parse(aircraft: u32, request: &CommandRequest) -> Result<Self, ApiError> {
        // The API's description has the format `int64`.
        if let Some(time_ms) = request.issued_at_ms.filter(|&time_ms| i64::try_from(time_ms).is_err()) {
            return Err(ApiError::Invalid(format!("issued_at_ms is {time_ms}; expected a Unix time in milliseconds")));
        }
        let (spec, table) = request.parse_command()?;
        Ok(Self {
            aircraft,
            spec,
            table,
            ttl_ms: request.get_ttl_ms()?,
            issued_at_ms: request.issued_at_ms,
            received_at_ms: 0,
            operator: String::new(),
            slot_policy: SlotPolicy::Wait,
            interface: Interface::Http,
            batch_order: Default::default(),
            successors: None,
            generated_under: None,
        })
    }

    /// Returns whether a later command of its batch, with `action` and `issued_at_ms`, replaces it.
    pub fn is_replaced_by(&self, action: CommandAction, issued_at_ms: Option<u64>) -> bool {
        is_replaced_in_batch((self.spec.action, self.issued_at_ms), (action, issued_at_ms))
    }

    /// A time in the future would extend the time to live.
    fn check_issue_time(&self) -> Result<(), ApiError> {
        let now_ms = self.received_at_ms;
        match self.issued_at_ms {
            Some(issued_at_ms) if issued_at_ms > now_ms + MAX_ISSUE_LEAD_MS => Err(ApiError::Invalid(format!(
                "issued_at_ms is {issued_at_ms}; expected at most {MAX_ISSUE_LEAD_MS} ms after the gateway's {now_ms}"
            ))),
            _ => Ok(()),
        }
    }

    pub(super) fn check_resubmission(&self, stored: &Command) -> Result<(), ApiError> {
        let is_ttl_equal = stored.ttl_ms.is_none_or(|ttl_ms| ttl_ms == self.ttl_ms);
        if stored.aircraft == self.aircraft && stored.get_spec() == self.spec && is_ttl_equal {
            return Ok(());
        }
        let Command { id, action, aircraft, .. } = stored;
        let value = stored.format_value_suffix();
        let ttl = stored.ttl_ms.map(|ttl_ms| format!(" with ttl_ms {ttl_ms}")).unwrap_or_default();
        Err(ApiError::Conflict(format!(
            "id {:?} already names {action}{value}{ttl} for aircraft {aircraft}",
            id.as_str()
        )))
    }

    /// Returns whether the ID names its aircraft and action, so that no other chain can have it.
    fn is_id_scoped(&self) -> bool {
        self.spec.id.as_str().starts_with(&format!("mavlink-{}-{}-", self.aircraft, self.spec.action))
    }
}

impl<R: Requester> Leader<R> {
    pub(super) fn submit_command(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        request: &SubmitRequest,
        attempt: Attempt,
    ) -> Result<Progress, ApiError> {
        let (id, target, now_ns) = (&request.spec.id, request.get_target(), context.now.monotonic_ns);
        // While the protective command's own chain is being recovered, a longer hold does not delay it.
        let waiter = request.batch_order.protective_waiter;
        let waiter = waiter.filter(|&(target, _)| !self.is_recovering(context, Some(target)));
        let attempt = waiter.map_or(attempt, |(_, max_hold)| attempt.limit_hold(max_hold));
        if let Some(stored) = context.journal.find_command(id, Some(request.aircraft))? {
            if let Err(conflict) = request.check_resubmission(&stored) {
                let is_known = self.refusals.contains_key(&request.aircraft);
                return Err(self.check_validity(context, request).err().filter(|_| !is_known).unwrap_or(conflict));
            }
            return Ok(self.answer_with_row(context, stored, attempt));
        }
        if self.committer.has_write(id) {
            return self.wait_for_row(id);
        }
        for predecessor_id in &request.batch_order.predecessor_ids {
            if !self.is_id_stored(context, predecessor_id, request.aircraft)? {
                return Err(SubmitRequest::describe_missing_predecessor());
            }
        }
        if let Some(refusal) = self.refusals.get(&request.aircraft) {
            return Err(refusal.clone());
        }
        if self.paused_aircraft.contains(&request.aircraft) && !request.spec.action.is_protective() {
            let message =
                format!("nothing was stored: aircraft {} is moving to another gateway; retry", request.aircraft);
            return Err(ApiError::Unavailable(message));
        }

        let journal_id = self.config.journal_id;
        let is_new_id =
            context.journal.is_generated_under(id, journal_id) || request.generated_under == Some(journal_id);
        let awaits_other_aircraft = !(is_new_id || request.is_id_scoped() || request.spec.action.is_protective());
        let is_recovering = || {
            self.is_recovering(context, Some(target))
                || awaits_other_aircraft && self.is_any_gap_recent(context, Some(request.aircraft))
        };
        if !is_new_id && attempt.may_hold(now_ns) && is_recovering() {
            return Ok(Progress::Held(HoldCause::Recovery));
        }
        if is_new_id && self.may_lack_replacement(context, request) {
            let message = "nothing was stored: issued_at_ms precedes the gateway's start, and the journal may yet fetch a \
                           later command that replaces this one; retry";
            return hold_or_fail(attempt.may_hold(now_ns), HoldCause::Recovery, ApiError::Unavailable(message.into()));
        }
        let own_gap = self.find_gap(context, target).filter(|_| !is_new_id);
        // The clock may have stepped back since a lost commit accepted this request.
        if let (Some(gap), Err(_)) = (own_gap, request.check_issue_time()) {
            return Err(self.describe_unproven_id(target.aircraft, gap));
        }
        let index = self.check_validity(context, request)?;
        if request.interface != Interface::Mavlink && is_reserved_id(id.as_str()) {
            return Err(ApiError::Invalid(format!("id {:?} is reserved for the MAVLink adapter", id.as_str())));
        }
        self.check_journal()?;
        // The error names the command's own gap, if it has one.
        if awaits_other_aircraft
            && own_gap.is_none()
            && let Some((aircraft, gap)) = self.find_other_aircraft_gap(context, index)
        {
            return hold_or_fail(
                attempt.may_hold(now_ns),
                HoldCause::Recovery,
                self.describe_unproven_id(aircraft, gap),
            );
        }
        if self.is_saturated() && attempt.priority == Priority::Normal {
            return hold_or_fail(attempt.may_hold(now_ns), HoldCause::Capacity, describe_overload());
        }

        let tab_order = self.find_tab_order(context, request, is_new_id)?;
        let is_replaced = self.is_replacement_stored(context, request)? || self.is_overtaken(context, request)?;
        let rejection_cause = tab_order.get_rejection_cause().or(is_replaced.then_some(RejectionCause::Superseded));
        match self.accept_submission(context, index, request, is_new_id, tab_order, rejection_cause) {
            Ok(()) => {
                self.store_overtaken_ids(context, request, attempt.arrival_ns);
                Ok(Progress::Written(id.clone()))
            }
            Err(error) => self.handle_submit_error(request, attempt, error, now_ns),
        }
    }

    /// An uncommitted write counts, since it commits before any later one.
    pub(super) fn is_id_stored(
        &self,
        context: &Context<impl UplinkNode>,
        id: &CommandId,
        aircraft: u32,
    ) -> Result<bool, ApiError> {
        Ok(self.committer.has_write(id) || context.journal.find_command(id, Some(aircraft))?.is_some())
    }

    /// A row of another aircraft or action has only taken the replacement's ID.
    fn is_replacement_stored(
        &self,
        context: &Context<impl UplinkNode>,
        request: &SubmitRequest,
    ) -> Result<bool, ApiError> {
        let Some(id) = &request.batch_order.replacement_id else { return Ok(false) };
        Ok(match context.journal.find_command(id, Some(request.aircraft))? {
            Some(row) => row.aircraft == request.aircraft && is_replacement(row.action, request.spec.action),
            None => self.committer.has_write(id),
        })
    }

    /// Returns the aircraft's index.
    fn check_validity(&self, context: &Context<impl UplinkNode>, request: &SubmitRequest) -> Result<usize, ApiError> {
        let index = self.find_index(request.aircraft).map_err(|error| ApiError::Invalid(error.to_string()))?;
        request.check_issue_time()?;
        // The setpoints only determine the range that the error names.
        let check_value = |setpoints| check_range(&self.config.envelope, &request.spec, setpoints);
        check_value(self.config.initial_settings).or_else(|error| {
            let status = context.get_uplink(index).get_status(context.get_local_ns(index));
            get_setpoints(&status).map_or(Err(error), check_value)
        })?;
        Ok(index)
    }

    fn accept_submission(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        index: usize,
        request: &SubmitRequest,
        is_new_id: bool,
        tab_order: TabOrder,
        rejection_cause: Option<RejectionCause>,
    ) -> Result<(), SubmitError> {
        let submission = Submission {
            table: request.table.clone(),
            operator: Some(request.operator.clone()),
            issued_at_ms: request.issued_at_ms,
            received_at_ms: request.received_at_ms,
            is_new_id,
            is_id_scoped: request.is_id_scoped(),
            envelope: Some((self.config.envelope, self.config.initial_settings)),
            rejection_cause,
            ..Submission::new(request.spec.clone(), request.ttl_ms, context.now.get_unix_ms())
        };
        let local_ns = context.get_local_ns(index);
        let record = Box::new(context.nodes[index].borrow_mut().submit_command(local_ns, submission)?);
        self.interpreter.observe_acceptance(CommandSummary::new(
            request.aircraft,
            request.spec.clone(),
            Some(&request.operator),
            record.get_origin().and_then(|origin| origin.position),
            context.now.get_unix_ms(),
        ));
        let (id, change) = (&request.spec.id, Change::Submitted { record, operator: request.operator.clone() });
        self.accepted_ids.insert(id.clone());
        self.committer.add_write(context.now, request.aircraft, id.clone(), change);
        if let TabOrder::Latest { key, counter } = tab_order {
            self.put_value(key, &counter);
        }
        self.committer.unpolled_indexes.insert(index);
        Ok(())
    }

    fn handle_submit_error(
        &mut self,
        request: &SubmitRequest,
        attempt: Attempt,
        error: SubmitError,
        now_ns: i64,
    ) -> Result<Progress, ApiError> {
        let may_hold = attempt.may_hold(now_ns);
        match error {
            SubmitError::AircraftUnheard => hold_or_fail(
                may_hold,
                HoldCause::Recovery,
                ApiError::Unavailable(format!("nothing was stored: {error}")),
            ),
            SubmitError::IdUnproven(gap) => {
                let error = self.describe_unproven_id(request.aircraft, gap);
                hold_or_fail(may_hold && gap.is_progressing, HoldCause::Recovery, error)
            }
            SubmitError::QueueFull => {
                let is_waiting = attempt.hold_cause == Some(HoldCause::Slot);
                let may_wait = may_hold
                    && request.slot_policy == SlotPolicy::Wait
                    && (is_waiting || self.admission.admit_slot_wait(request.get_target(), now_ns));
                hold_or_fail(may_wait, HoldCause::Slot, ApiError::Overloaded(error.to_string()))
            }
        }
    }
}

fn hold_or_fail(may_hold: bool, cause: HoldCause, error: ApiError) -> Result<Progress, ApiError> {
    if may_hold { Ok(Progress::Held(cause)) } else { Err(error) }
}

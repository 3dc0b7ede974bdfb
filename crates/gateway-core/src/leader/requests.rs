//! Performs clients' requests, and takes in the results of the transactions that they wait for.
//!
//! A request is answered from the journal only. One that causes a write is parked with that write's batch and
//! performed again after the commit, when it finds its own row as any resubmission would.

use std::collections::BTreeMap;

use gerrow_api::{ApiError, Command};
use gerrow_mavlink::LeaderResponse;
use gerrow_record::{CommandId, Process, ProcessSet};

use super::admission::{Attempt, HoldCause, MAX_PARKED_REQUESTS, Priority, Request};
use super::sequences::Recipient;
use super::{Context, Leader, Requester, UplinkNode};
use crate::journal::{Applied, Change, Committed, ValueEdit};
use crate::operation::{Operation, Reply, Target};

pub enum Progress {
    Done(Box<Reply>),
    /// The request has written to the command with this ID, and waits for the commit.
    Written(CommandId),
    /// The request waits for the commit of another's write to the command with this ID.
    Parked(CommandId),
    Held(HoldCause),
    /// The request is answered by the commit of this edit.
    Editing(ValueEdit),
    /// The response shows the value with this key, and waits for its commit.
    Publishing(String, LeaderResponse),
}

impl Progress {
    /// The request is answered once every change so far is durable.
    const COMMITTING: Self = Self::Editing(ValueEdit::Put(Vec::new()));

    pub fn from_row(command: Command, attempt: Attempt) -> Self {
        Self::Done(Box::new(if attempt.has_written { Reply::Written(command) } else { Reply::Found(command) }))
    }
}

impl<R: Requester> Leader<R> {
    /// A submission waits for its turn in [`Self::poll`]. Any other request is performed at once.
    pub fn handle_request(&mut self, context: &mut Context<impl UplinkNode>, mut operation: Operation, requester: R) {
        operation.get_target().into_iter().for_each(|target| self.expedite_first_poll(target.aircraft));
        if let Operation::Submit(first) = &mut operation
            && let Some(successors) = first.successors.take()
        {
            return self.start_sequence(context, first.clone(), *successors, requester);
        }
        let request = Request::new(operation, Recipient::Client(requester), context.now.monotonic_ns);
        match self.admit_request(&request, context.now.monotonic_ns) {
            Err(error) => self.send_reply(request.requester, Err(error), context.now.monotonic_ns),
            Ok(()) if request.operation.find_submitted_action().is_some() => self.admission.push_arrival(request),
            Ok(()) => drop(self.advance_request(context, request)),
        }
        self.poll_after_submissions(context);
    }

    /// Returns whether this leader has accepted `id`, and has not yet committed its outcome.
    pub fn has_accepted(&self, id: &CommandId) -> bool {
        self.accepted_ids.contains(id)
    }

    pub(super) fn admit_request(&mut self, request: &Request<Recipient<R>>, now_ns: i64) -> Result<(), ApiError> {
        let target = match request.operation {
            ref operation
                if operation.find_submitted_action().is_some()
                    && self.admission.is_full()
                    && request.attempt.priority == Priority::Normal =>
            {
                return Err(describe_overload());
            }
            Operation::Submit(ref request) => request.get_target(),
            Operation::Cancel { target, .. } => target,
            Operation::Waive { target: Target { aircraft, .. }, .. } | Operation::Acknowledge { aircraft, .. } => {
                Target { aircraft, actuator: Process::GATEWAY }
            }
            _ => return Ok(()),
        };
        self.find_index(target.aircraft).map_or(Ok(()), |_| self.admission.admit_request(target, now_ns))
    }

    pub(super) fn is_saturated(&self) -> bool {
        self.committer.count_parked_requests() >= MAX_PARKED_REQUESTS
    }

    /// Performs the requests that are due in one aircraft's queue, in their order.
    pub(super) fn serve_next_queue(&mut self, context: &mut Context<impl UplinkNode>) {
        let (now_ns, mut full_actuators) = (context.now.monotonic_ns, ProcessSet::default());
        for request in self.admission.take_due_queue(self.is_saturated(), now_ns).into_iter().flatten() {
            let Attempt { hold_cause, due_ns, has_written, .. } = request.attempt;
            let actuator = request.operation.get_target().map_or(Process::GATEWAY, |target| target.actuator);
            if hold_cause.is_some() && !has_written && self.has_withdrawn(&request.requester) {
                let message =
                    "nothing was stored: the client closed its side of the connection while the request was held";
                self.send_reply(request.requester, Err(ApiError::Unavailable(message.into())), now_ns);
            } else if due_ns > now_ns {
                self.admission.push_request(request);
            } else if hold_cause == Some(HoldCause::Slot)
                && full_actuators.has_any(actuator)
                && request.attempt.may_hold(now_ns)
            {
                self.admission.hold_request(request, HoldCause::Slot, now_ns);
            } else if self.advance_request(context, request) == Some(HoldCause::Slot) {
                full_actuators.insert_process(actuator);
            }
        }
    }

    pub(super) fn poll_after_submissions(&mut self, context: &mut Context<impl UplinkNode>) {
        while let Some(&index) = self.committer.unpolled_indexes.first() {
            self.poll_node(context, index);
        }
    }

    /// Returns why `request` is held, if it is.
    fn advance_request(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        mut request: Request<Recipient<R>>,
    ) -> Option<HoldCause> {
        let now_ns = context.now.monotonic_ns;
        match self.perform_operation(context, &request.operation, request.attempt) {
            Ok(Progress::Done(reply)) => self.send_reply(request.requester, Ok(*reply), now_ns),
            Err(error) => self.send_reply(request.requester, Err(error), now_ns),
            Ok(Progress::Written(id)) => {
                request.attempt.has_written = true;
                self.release_successor(&request.requester, true, now_ns);
                self.committer.park_request(&id, request);
            }
            Ok(Progress::Parked(id)) => {
                // The write may be that of another command with the same ID.
                self.release_successor(&request.requester, false, now_ns);
                self.committer.park_request(&id, request);
            }
            Ok(Progress::Editing(edit)) => self.committer.add_edit(edit, Some(request.requester)),
            Ok(Progress::Publishing(key, response)) => self.committer.hold_response(&key, request.requester, response),
            Ok(Progress::Held(cause)) => {
                self.admission.hold_request(request, cause, now_ns);
                return Some(cause);
            }
        }
        None
    }

    fn perform_operation(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        operation: &Operation,
        attempt: Attempt,
    ) -> Result<Progress, ApiError> {
        match operation {
            Operation::Submit(request) => self.submit_command(context, request, attempt),
            Operation::Cancel { id, target, operator } => self.cancel_command(context, id, *target, operator, attempt),
            Operation::Mavlink(request) => self.interpret_request(context, request, attempt),
            Operation::Find { id, target } => self.find_command(context, id, *target, attempt),
            &Operation::GetRecovery { aircraft } => {
                Ok(Progress::Done(Box::new(Reply::Recovery(self.get_recovery_status(context, aircraft)))))
            }
            Operation::Change(_) => {
                Err(ApiError::Conflict("the leader has no keys with which to change the fleet".into()))
            }
            &Operation::GetSettings { aircraft } => {
                let settings = context.get_uplink(self.find_index(aircraft)?).find_settings();
                let describe_absence =
                    || ApiError::Unavailable(format!("aircraft {aircraft} has not reported its settings"));
                Ok(Progress::Done(Box::new(Reply::Settings(settings.ok_or_else(describe_absence)?))))
            }
            Operation::Edit(edit) => self.check_journal().map(|()| Progress::Editing(edit.clone())),
            &Operation::Acknowledge { aircraft, time_unix_us, ref operator } => {
                let index = self.find_index(aircraft)?;
                self.check_journal()?;
                let event =
                    self.aircraft[index].alert.acknowledge_alert(time_unix_us, operator, context.now.unix_us)?;
                self.store_events(event.into_iter().collect());
                self.store_alert(index);
                Ok(Progress::COMMITTING)
            }
            Operation::Waive { target, operator } => {
                self.waive_gap(context, *target, operator).map(|()| Progress::COMMITTING)
            }
        }
    }

    fn find_command(
        &self,
        context: &Context<impl UplinkNode>,
        id: &CommandId,
        target: Option<Target>,
        attempt: Attempt,
    ) -> Result<Progress, ApiError> {
        match context.journal.find_command(id, target.map(|target| target.aircraft))? {
            Some(stored) => Ok(self.answer_with_row(context, stored, attempt)),
            None if self.committer.has_write(id) => self.wait_for_row(id),
            None if attempt.may_hold(context.now.monotonic_ns) && self.is_recovering(context, target) => {
                Ok(Progress::Held(HoldCause::Recovery))
            }
            None => Err(self.describe_absent_id(context, id, target)),
        }
    }

    /// For an ID whose first write is not durable.
    pub(super) fn wait_for_row(&self, id: &CommandId) -> Result<Progress, ApiError> {
        self.write_failure.as_deref().map(describe_pending_write).map_or(Ok(Progress::Parked(id.clone())), Err)
    }

    fn cancel_command(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        id: &CommandId,
        Target { aircraft, .. }: Target,
        operator: &str,
        attempt: Attempt,
    ) -> Result<Progress, ApiError> {
        let index = self.find_index(aircraft)?;
        let Some(stored) = context.journal.find_command(id, Some(aircraft))? else {
            return self.find_command(context, id, None, attempt);
        };
        if !stored.state.is_final() && !attempt.has_written {
            self.check_journal()?;
            if context.nodes[index].borrow_mut().cancel_command(id, Some(operator)) {
                let change = Change::Cancelled { operator: operator.to_owned() };
                self.committer.add_write(context.now, aircraft, id.clone(), change);
                self.poll_node(context, index);
                return Ok(Progress::Written(id.clone()));
            } else if self.committer.has_write(id) {
                return Ok(Progress::Parked(id.clone()));
            }
        }
        Ok(self.answer_with_row(context, stored, attempt))
    }

    /// Takes in the result of the oldest transaction of [`Self::start_commit`]. Returns how long its commit took.
    pub fn handle_commit(&mut self, context: &mut Context<impl UplinkNode>, applied: &Applied) -> Option<i64> {
        for Committed { command, .. } in &applied.commands {
            self.observe_row(command);
            if command.has_outcome() {
                self.admission.wake_queue(command.aircraft, context.now.monotonic_ns);
            }
        }
        let (batch, now_ns) = (self.committer.finish_commit(context.now)?, context.now.monotonic_ns);
        batch.datagrams.into_iter().for_each(|datagram| self.release_datagram(context, datagram));
        for (requester, &has_effect) in batch.edit_requesters.into_iter().zip(&applied.edit_results) {
            if let Some(requester) = requester {
                self.send_reply(requester, Ok(Reply::Edited(has_effect)), now_ns);
            }
        }
        for (requester, response) in batch.responses {
            self.send_reply(requester, Ok(Reply::Mavlink(response)), now_ns);
        }
        let rows = BTreeMap::from_iter(applied.commands.iter().map(|Committed { command, .. }| (&command.id, command)));
        for request in batch.requests {
            if let Some(row) = self.find_written_row(&request, &rows) {
                self.send_reply(request.requester, Ok(Reply::Written(row.clone())), now_ns);
            } else {
                self.advance_request(context, request);
                self.poll_after_submissions(context);
            }
        }
        Some(now_ns - batch.start_ns)
    }

    /// Returns the one of the just committed `rows` that the submission `request` has written, and would now find.
    fn find_written_row<'a>(
        &self,
        request: &Request<Recipient<R>>,
        rows: &BTreeMap<&CommandId, &'a Command>,
    ) -> Option<&'a Command> {
        let Operation::Submit(submission) = &request.operation else { return None };
        let row = *rows.get(&submission.spec.id).filter(|_| request.attempt.has_written)?;
        (submission.check_resubmission(row).is_ok() && (row.has_outcome() || self.has_accepted(&row.id))).then_some(row)
    }

    /// Says why the journal can't be written, or with `None` that it can again.
    pub fn set_write_failure(&mut self, failure: Option<String>) {
        self.write_failure = failure;
    }

    /// Answers the requests that wait for commits which have failed with `cause`, where no other replica can take over.
    pub fn fail_parked_requests(&mut self, context: &mut Context<impl UplinkNode>, cause: &str) {
        for Request { operation, requester, attempt } in self.committer.release_waiters() {
            // The write stays queued. The cancellation keeps it from going out when the disk recovers, but it is not
            // durable, and the failed write may be. After a restart the command can execute, so the reply claims neither.
            if let (Operation::Submit(request), true) = (operation, attempt.has_written)
                && let Ok(index) = self.find_index(request.aircraft)
            {
                context.nodes[index].borrow_mut().cancel_command(&request.spec.id, None);
                self.poll_node(context, index);
            }
            self.send_reply(requester, Err(describe_pending_write(cause)), context.now.monotonic_ns);
        }
    }

    /// Fails unless the journal takes further changes.
    pub fn check_journal(&self) -> Result<(), ApiError> {
        let backlog = self.committer.is_full().then_some("too many changes are waiting for the disk");
        let Some(cause) = self.write_failure.as_deref().or(backlog) else { return Ok(()) };
        Err(ApiError::Unavailable(format!("cannot write the journal ({cause}); the request was not accepted")))
    }
}

pub fn describe_overload() -> ApiError {
    ApiError::Overloaded("the gateway gets more commands than its journal commits; nothing was stored".into())
}

/// Returns the error for a request about an ID that has a write whose commit has failed with `cause`.
fn describe_pending_write(cause: &str) -> ApiError {
    ApiError::report_unknown_result(format!("cannot write the journal ({cause})"))
}

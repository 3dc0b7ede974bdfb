//! Clients' requests, and the results of the transactions that they wait for.
//!
//! A request is answered from the journal only. One that causes a write is parked with that write's batch and
//! handled again after the commit, when it finds its own row as any resubmission would.

use gerrow_protocol::uplink::{CommandRecord, Submission, SubmitError};
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, Frame, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::commit::ParkedRequest;
use super::gaps::{HOLD_TIMEOUT, HeldRequest, describe_unproven_id};
use super::{Driver, Effects, UplinkNode};
use crate::api::{ApiError, Command, read_unix_time_ms};
use crate::inbox::{Operation, Recovery, Reply, Request, Target};
use crate::journal::{Applied, Change, Committed, ValueEdit};
use crate::operators;

pub enum Progress {
    Done(Box<Command>),
    /// The request waits for the commit of this ID's writes.
    Parked {
        id: CommandId,
        has_written: bool,
    },
    /// The request waits for records from the aircraft.
    Held,
    /// The request is answered by the commit of this edit.
    Editing(ValueEdit),
    Recovery(Recovery),
}

impl<N: UplinkNode> Driver<'_, N> {
    pub(super) fn handle_request(&mut self, request: Request, has_written: bool) {
        self.handle_request_until(request, has_written, read_monotonic_ns() + HOLD_TIMEOUT.as_nanos() as i64);
    }

    /// A request is held until `deadline_ns` at most.
    pub(super) fn handle_request_until(&mut self, request: Request, has_written: bool, deadline_ns: i64) {
        let result = match self.perform_operation(&request.operation, has_written, read_monotonic_ns() < deadline_ns) {
            Ok(Progress::Done(command)) if has_written => Ok(Reply::Written(*command)),
            Ok(Progress::Done(command)) => Ok(Reply::Found(*command)),
            Ok(Progress::Parked { id, has_written }) => {
                let batch = self.effects.committer.find_command_batch(&id).expect("the ID has a write");
                return batch.requests.push(ParkedRequest { request, has_written });
            }
            Ok(Progress::Held) => return self.held_requests.push(HeldRequest { request, has_written, deadline_ns }),
            Ok(Progress::Editing(edit)) => return self.effects.committer.add_edit(edit, Some(request.reply)),
            Ok(Progress::Recovery(recovery)) => Ok(Reply::Recovery(recovery)),
            Err(error) => Err(error),
        };
        let _ = request.reply.send(result);
    }

    fn perform_operation(
        &mut self,
        operation: &Operation,
        has_written: bool,
        may_hold: bool,
    ) -> Result<Progress, ApiError> {
        if let Operation::Edit(ValueEdit::CompareAndSwap { value, .. }) = operation {
            self.requires_token |= value.key == operators::VALUE_KEY;
        }
        let (id, target) = match operation {
            Operation::Submit { needs_token_check: true, .. } if self.requires_token && !has_written => {
                return Err(operators::describe_missing_token());
            }
            &Operation::Submit { aircraft, submission: Submission { ref spec, .. }, .. } => {
                (&spec.id, Some(Target { aircraft, actuator: spec.action.get_actuator() }))
            }
            Operation::Cancel { id, .. } => (id, None),
            Operation::Find { id, target } => (id, *target),
            &Operation::GetRecovery { aircraft } => return Ok(Progress::Recovery(self.get_recovery(aircraft))),
            Operation::Edit(edit) => return self.check_journal().map(|()| Progress::Editing(edit.clone())),
            &Operation::Acknowledge { aircraft, time_unix_us, ref operator } => {
                self.check_journal()?;
                self.acknowledge_alert(aircraft, time_unix_us, operator)?;
                return Ok(Progress::Editing(ValueEdit::Put(Vec::new())));
            }
            Operation::Waive { target, operator } => {
                self.check_journal()?;
                self.waive_gap(*target, operator)?;
                return Ok(Progress::Editing(ValueEdit::Put(Vec::new())));
            }
        };
        let stored = self
            .reader
            .begin_read()
            .and_then(|view| view.find_aircraft_command(id, target.map(|target| target.aircraft)));
        let stored = stored.map_err(|error| self.gateway.report_read_error(error))?;
        let is_new_id = matches!(operation, Operation::Submit { submission, .. } if submission.is_new_id);
        let is_id_scoped = match operation {
            Operation::Submit { submission, .. } => submission.is_id_scoped,
            _ => target.is_some(),
        };
        let (aircraft, change) = match (operation, stored) {
            (Operation::Submit { aircraft, submission, .. }, Some(stored)) => {
                check_resubmission(&stored, *aircraft, &submission.spec, submission.ttl_ms)?;
                return Ok(self.answer_with_row(stored, has_written, may_hold));
            }
            (Operation::Cancel { operator, .. }, Some(stored)) if !stored.state.is_final() && !has_written => {
                self.check_journal()?;
                let index = self.get_index(stored.aircraft);
                if !self.slots[index].node.borrow_mut().cancel_command(id) {
                    let is_changing = self.effects.committer.find_command_batch(id).is_some();
                    let parked = Progress::Parked { id: id.clone(), has_written };
                    return Ok(if is_changing { parked } else { self.answer_with_row(stored, has_written, may_hold) });
                }
                (stored.aircraft, Change::Cancelled { operator: operator.clone() })
            }
            (_, Some(stored)) => return Ok(self.answer_with_row(stored, has_written, may_hold)),
            (_, None) if self.effects.committer.find_command_batch(id).is_some() => {
                let parked = Progress::Parked { id: id.clone(), has_written };
                return self.write_failure.as_deref().map(describe_pending_write).map_or(Ok(parked), Err);
            }
            (_, None) if may_hold && !is_new_id && self.is_recovering(target, is_id_scoped) => {
                return Ok(Progress::Held);
            }
            (&Operation::Submit { aircraft, ref submission, ref operator, .. }, None) => {
                self.check_journal()?;
                // The error names the command's own gap, if it has one.
                if target.is_some_and(|target| self.find_gap(target).is_none())
                    && let Some((other, gap)) = self.find_other_aircraft_gap(aircraft, submission)
                {
                    let is_held = may_hold && gap.is_progressing;
                    return if is_held { Ok(Progress::Held) } else { Err(describe_unproven_id(other, gap)) };
                }
                let index = self.get_index(aircraft);
                let stored_position = self.reader.begin_read().and_then(|view| view.find_last_position(aircraft));
                let stored_position = stored_position.map_err(|error| self.gateway.report_read_error(error))?;
                let position = Some(stored_position.max(self.effects.committer.get_last_position(aircraft)) + 1);
                // P3: in this order, a delay between the two readings shortens the time to live.
                let (now_ns, now_unix_ms) = (self.slots[index].read_local_ns(), read_unix_time_ms());
                let submission =
                    Submission { now_unix_ms, position, operator: Some(operator.clone()), ..submission.clone() };
                let record = Box::new(CommandRecord::from(&submission));
                let result = self.slots[index].node.borrow_mut().submit_command(now_ns, submission);
                if may_hold && matches!(result, Err(SubmitError::IdUnproven(gap)) if gap.is_progressing) {
                    return Ok(Progress::Held);
                }
                result.map_err(|error| match error {
                    SubmitError::IdUnproven(gap) => describe_unproven_id(aircraft, gap),
                    error => ApiError::Overloaded(error.to_string()),
                })?;
                self.accepted_ids.insert(id.clone());
                (aircraft, Change::Submitted { record, operator: operator.clone() })
            }
            (_, None) => return Err(self.describe_absent_id(id, target)),
        };
        self.effects.committer.add_write(aircraft, id.clone(), change);
        self.poll_node(self.get_index(aircraft));
        Ok(Progress::Parked { id: id.clone(), has_written: true })
    }

    pub(super) fn handle_applied(&mut self, applied: Applied) {
        let (metrics, mut commit) = (self.gateway.get_metrics(), self.effects.committer.finish_commit());
        let accepted = applied.commands.iter().filter(|committed| !committed.command.is_fetched);
        accepted.for_each(|committed| metrics.observe_latencies(std::slice::from_ref(committed)));
        if let Some((batch, start_time)) = &mut commit {
            for Committed { command, first_new_stage, .. } in &applied.commands {
                if self.gateway.get_aircraft_range().contains(&command.aircraft) {
                    self.effects.record_client_events(command, *first_new_stage);
                }
                self.recorded_event_id = command.event_id;
            }
            for datagram in batch.datagrams.drain(..) {
                let index = self.get_index(datagram.aircraft);
                self.slots[index].release_datagram(datagram, &mut self.effects);
            }
            metrics.commit_seconds.observe(start_time.elapsed().as_secs_f64());
        }
        for committed in applied.commands {
            let (is_confirmed, command) = (self.track_confirmation(&committed), committed.command);
            if command.has_outcome() {
                self.ids_in_flight.remove(&command.id);
                self.accepted_ids.remove(&command.id);
            } else {
                self.ids_in_flight.insert(command.id.clone());
            }
            // Any other row changes again when it is resumed or gets an outcome.
            if is_confirmed {
                self.gateway.publish_command(command);
            }
        }
        metrics.commands_in_flight.set(self.ids_in_flight.len() as i64);
        applied.events.into_iter().for_each(|event| self.gateway.publish_event(event));
        applied.alerts.into_iter().for_each(|alert| self.gateway.publish_alert(alert.aircraft, Some(alert)));
        if !applied.edit_results.is_empty() {
            self.gateway.publish_value_change();
        }
        let Some((batch, _)) = commit else { return };
        for (reply, has_effect) in batch.edit_replies.into_iter().zip(applied.edit_results) {
            let _ = reply.map(|reply| reply.send(Ok(Reply::Edited(has_effect))).is_ok());
        }
        batch.requests.into_iter().for_each(|parked| self.handle_request(parked.request, parked.has_written));
    }

    pub(super) fn load_ids_in_flight(&mut self) -> anyhow::Result<()> {
        let commands = self.reader.begin_read()?.list_commands_in_flight()?.into_iter();
        let served = commands.filter(|command| self.gateway.get_aircraft_range().contains(&command.aircraft));
        self.ids_in_flight = served.map(|command| command.id).collect();
        self.gateway.get_metrics().commands_in_flight.set(self.ids_in_flight.len() as i64);
        Ok(())
    }

    pub(super) fn handle_write_failure(&mut self, failure: Option<String>) {
        self.gateway.get_metrics().journal_failing.set(failure.is_some().into());
        self.write_failure.clone_from(&failure);
        let Some(cause) = failure else { return print_warning!("gateway: the journal can be written again") };
        print_warning!("gateway: cannot write the journal ({cause}); free space or repair the disk");
        if self.effects.group.is_replicated() {
            return self.effects.group.resign_leadership();
        }
        let mut requests = Vec::new();
        for batch in self.effects.committer.iter_batches() {
            batch.datagrams.clear();
            requests.append(&mut batch.requests);
        }
        for ParkedRequest { request, has_written } in requests {
            // The write stays queued. The cancellation keeps it from going out when the disk recovers, but it is not
            // durable, and the failed write may be. After a restart the command can execute, so the reply claims neither.
            if let (Operation::Submit { aircraft, submission, .. }, true) = (request.operation, has_written) {
                let index = self.get_index(aircraft);
                self.slots[index].node.borrow_mut().cancel_command(&submission.spec.id);
                self.poll_node(index);
            }
            let _ = request.reply.send(Err(describe_pending_write(&cause)));
        }
    }

    pub(super) fn check_journal(&self) -> Result<(), ApiError> {
        let backlog = self.effects.committer.is_full().then_some("too many changes are waiting for the disk");
        let Some(cause) = self.write_failure.as_deref().or(backlog) else { return Ok(()) };
        Err(ApiError::Unavailable(format!("cannot write the journal ({cause}); the request was not accepted")))
    }
}

impl Effects<'_> {
    /// Records what a client would on seeing the stages of `command` from `first_stage` on.
    pub(super) fn record_client_events(&mut self, command: &Command, first_stage: usize) {
        if !self.records_client_events || command.is_fetched || command.position.is_none() && command.operator.is_none()
        {
            return;
        }
        let id = command.id.clone();
        // The API counts positions from 1, and the record from 0.
        let position = command.position.filter(|_| first_stage == 0).map(|position| position - 1);
        let submission = position.map(|position| Event::Submitted { spec: command.get_spec(), position });
        let outcome = match (command.state, command.bound_frame) {
            _ if first_stage == command.stages.len() || !command.has_outcome() => None,
            (CommandState::Executed, Some(frame)) => Some(Event::Acknowledged { id, frame: Frame(frame) }),
            (state, _) => Some(Event::Reported { id, state, reason: command.reason.clone().unwrap_or_default() }),
        };
        for event in submission.into_iter().chain(outcome) {
            self.record_event(command.aircraft, Process::CLIENT, read_monotonic_ns(), event);
        }
    }
}

/// Returns the error for a request about an ID that has a write whose commit has failed with `cause`.
fn describe_pending_write(cause: &str) -> ApiError {
    ApiError::report_unknown_result(format!("cannot write the journal ({cause})"))
}

fn check_resubmission(stored: &Command, aircraft: u32, spec: &CommandSpec, ttl_ms: u32) -> Result<(), ApiError> {
    if stored.aircraft == aircraft && stored.get_spec() == *spec && stored.ttl_ms.is_none_or(|ttl| ttl == ttl_ms) {
        return Ok(());
    }
    let value = stored.value.map(|value| format!(" {value}")).unwrap_or_default();
    let ttl = stored.ttl_ms.map(|ttl_ms| format!(" with ttl_ms {ttl_ms}")).unwrap_or_default();
    Err(ApiError::Conflict(format!(
        "id {:?} already names {}{value}{ttl} for aircraft {}",
        stored.id.as_str(),
        stored.action,
        stored.aircraft
    )))
}

//! Clients' requests, and the results of the transactions that they wait for.
//!
//! A request is answered from the journal only. One that causes a write is parked with that write's batch and
//! handled again after the commit, when it finds its own row as any resubmission would.

use gerrow_protocol::uplink::Submission;
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, Frame, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::commit::CommitResult;
use super::inbox::{Operation, Request};
use super::{Driver, Effects, UplinkNode};
use crate::api::{ApiError, Command};
use crate::handle::convert_read_error;
use crate::journal::{Change, Committed, Write, read_unix_time_us};

impl<N: UplinkNode> Driver<'_, N> {
    pub(super) fn handle_request(&mut self, mut request: Request) {
        let result = self.apply_request(&mut request);
        if let Some(result) = result.transpose() {
            let _ = request.reply.send(result);
        } else if let Some(batch) = self.effects.committer.find_command_batch(&request.id) {
            batch.requests.push(request);
        } else if let Some(hold) = &mut self.startup_hold {
            hold.add_submission(request);
        }
    }

    /// Returns `None` if the request must wait for a write of its ID, or for the end of the startup hold.
    fn apply_request(&mut self, request: &mut Request) -> Result<Option<Command>, ApiError> {
        let Request { aircraft, ref id, .. } = *request;
        let stored = self.reader.find_command(id).map_err(convert_read_error)?;
        let index = self.get_index(aircraft);
        match (&request.operation, stored) {
            (Operation::Submit { order, ttl_ms, .. }, Some(stored)) => {
                check_resubmission(&stored, aircraft, order, *ttl_ms).map(|()| Some(stored))
            }
            (Operation::Submit { order, ttl_ms, held_ms, operator }, None) => {
                self.effects.check_journal()?;
                if self.startup_hold.is_none() && self.effects.committer.find_command_batch(id).is_none() {
                    let slot = &mut self.slots[index];
                    let now_ns = slot.read_local_ns();
                    let now_unix_ms = read_unix_time_us() / 1000;
                    let submission = Submission {
                        spec: order.clone(),
                        ttl_ms: *ttl_ms,
                        issued_at_ms: None,
                        received_at_ms: now_unix_ms.saturating_sub((*held_ms).into()),
                        now_unix_ms,
                        is_new_id: false,
                    };
                    let result = slot.node.borrow_mut().submit_command(now_ns, submission);
                    result.map_err(|error| ApiError::Overloaded(error.to_string()))?;
                    let change =
                        Change::Submitted { order: order.clone(), ttl_ms: *ttl_ms, operator: operator.clone() };
                    self.effects.add_write(aircraft, id.clone(), change);
                    self.poll_node(index);
                }
                Ok(None)
            }
            (Operation::Cancel { operator }, Some(stored)) if !stored.state.is_final() => {
                self.effects.check_journal()?;
                if self.slots[index].node.borrow_mut().cancel_command(id) {
                    self.effects.add_write(aircraft, id.clone(), Change::Cancelled { operator: operator.clone() });
                    self.poll_node(index);
                }
                request.operation = Operation::Read;
                Ok(self.effects.committer.find_command_batch(id).is_none().then_some(stored))
            }
            (_, Some(stored)) => Ok(Some(stored)),
            (_, None) => Err(ApiError::NotFound(format!("the journal holds no command {:?}", id.as_str()))),
        }
    }

    pub(super) fn handle_commit(&mut self, result: CommitResult) {
        let metrics = self.gateway.get_metrics();
        metrics.journal_failing.set(result.committed.is_err().into());
        let committed = match result.committed {
            Ok(committed) => committed,
            Err(error) => return self.handle_commit_failure(result.writes, format!("{error}")),
        };
        if self.effects.committer.get_failure().is_some() {
            print_warning!("gateway: the journal can be written again");
        }
        let batch = self.effects.committer.finish_commit();
        for Committed { command, first_new_stage } in &committed {
            self.effects.record_client_events(command, *first_new_stage);
        }
        for (address, datagram) in &batch.datagrams {
            self.effects.send_datagram(*address, datagram);
        }
        metrics.observe_commit(result.duration, &committed);
        for Committed { command, .. } in committed {
            if command.has_outcome() {
                self.ids_in_flight.remove(&command.id);
            } else {
                self.ids_in_flight.insert(command.id.clone());
            }
            self.gateway.publish_command(command);
        }
        metrics.commands_in_flight.set(self.ids_in_flight.len() as i64);
        batch.requests.into_iter().for_each(|request| self.handle_request(request));
    }

    fn handle_commit_failure(&mut self, writes: Vec<Write>, cause: String) {
        if self.effects.committer.get_failure().is_none() {
            print_warning!("gateway: cannot write the journal ({cause}); new commands are refused until it can");
        }
        for request in self.effects.committer.abort_commit(writes, cause.clone()) {
            let consequence = match request.operation {
                // Its write stays queued. Without the cancellation it would go out whenever the disk recovers.
                Operation::Submit { .. } => {
                    let index = self.get_index(request.aircraft);
                    self.slots[index].node.borrow_mut().cancel_command(&request.id);
                    self.poll_node(index);
                    "this submission was not sent and is cancelled"
                }
                Operation::Cancel { .. } | Operation::Read => "the cancellation is sent when the journal recovers",
            };
            let error = ApiError::Unavailable(format!("cannot write the journal ({cause}); {consequence}"));
            let _ = request.reply.send(Err(error));
        }
    }
}

impl Effects<'_> {
    pub(super) fn add_write(&mut self, aircraft: u32, id: CommandId, change: Change) {
        self.committer.add_write(Write { aircraft, id, time_unix_us: read_unix_time_us(), change });
    }

    fn check_journal(&self) -> Result<(), ApiError> {
        let Some(cause) = self.committer.get_failure() else { return Ok(()) };
        Err(ApiError::Unavailable(format!("cannot write the journal ({cause}); the request was not accepted")))
    }

    /// Records what a client would on seeing the stages of `command` from `first_stage` on.
    pub(super) fn record_client_events(&mut self, command: &Command, first_stage: usize) {
        let Some(position) = command.position.filter(|_| self.records_client_events) else { return };
        let id = command.id.clone();
        // The API counts positions from 1, and the record from 0.
        let position = position - 1;
        let submission = (first_stage == 0).then(|| Event::Submitted { order: command.get_order(), position });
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

fn check_resubmission(stored: &Command, aircraft: u32, order: &CommandSpec, ttl_ms: u32) -> Result<(), ApiError> {
    if stored.aircraft == aircraft && stored.get_order() == *order && stored.ttl_ms.is_none_or(|ttl| ttl == ttl_ms) {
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

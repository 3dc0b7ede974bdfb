//! The requests about one command or chain, which go to the leader.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use gerrow_api::{ApiError, Command};
use gerrow_gateway_core::operation::{FailedRequests, Operation, Reply, SubmitRequest, Successors, Target};
use gerrow_journal::inbox::Withdrawal;
use gerrow_journal::read_unix_time_ms;
use gerrow_record::{CommandId, CommandState, Process};
use tokio::sync::Semaphore;
use tokio::sync::broadcast;
use tokio::sync::broadcast::error::RecvError;
use tokio::time::{Instant, timeout_at};

use super::Gateway;
use crate::operators::{Operator, Rights};

/// A command, and a subscription from before it was read. An aircraft that is no longer served has no outcomes.
pub struct WatchedCommand {
    command: Command,
    outcomes: Option<broadcast::Receiver<Arc<Command>>>,
}

/// `found` is the leader's answer. A deposed leader's can be older than `row`, and an `unknown` may not be stored.
fn select_later_state(row: Command, found: Command) -> Command {
    std::cmp::max_by_key(row, found, |command| (command.has_outcome(), command.event_id))
}

impl Gateway {
    /// Returns the command once it is durable. The same ID and body again return the same command.
    pub(crate) async fn submit_request(
        &self,
        request: SubmitRequest,
        operator: &Operator,
        arrival_time: Instant,
        withdrawal: &Withdrawal,
    ) -> Result<WatchedCommand, ApiError> {
        operator.authorize_action(request.spec.action)?;
        self.0.group.wait_for_common_clock().await?;
        let received_at_ms = read_unix_time_ms().saturating_sub(arrival_time.elapsed().as_millis() as u64);
        let outcomes = self.subscribe_outcomes(request.aircraft);
        let operation = Operation::Submit(SubmitRequest { received_at_ms, operator: operator.name.clone(), ..request });
        Ok(WatchedCommand { command: self.write_command(operation, withdrawal).await?, outcomes })
    }

    /// Like [`Self::submit_request`] for each of one aircraft's `requests`, in one call of the leader. There must be one, and
    /// `operator` must have the rights for all.
    pub(crate) async fn submit_sequence(
        &self,
        requests: Vec<SubmitRequest>,
        failed_requests: FailedRequests,
        operator: &Operator,
        arrival_time: Instant,
        withdrawal: &Withdrawal,
    ) -> Vec<Result<WatchedCommand, ApiError>> {
        let subscriptions = Vec::from_iter(requests.iter().map(|request| self.subscribe_outcomes(request.aircraft)));
        let call = async {
            self.0.group.wait_for_common_clock().await?;
            let received_at_ms = read_unix_time_ms().saturating_sub(arrival_time.elapsed().as_millis() as u64);
            let complete_request =
                |request| SubmitRequest { received_at_ms, operator: operator.name.clone(), ..request };
            let mut requests = Vec::from_iter(requests.into_iter().map(complete_request));
            let first = requests.remove(0);
            let successors = Some(Box::new(Successors {
                requests,
                is_repeated: false,
                age: arrival_time.elapsed(),
                failed_requests,
            }));
            let operation = Operation::Submit(SubmitRequest { successors, ..first });
            self.0.group.call_leader_for_client(operation, withdrawal).await
        };
        let mut results = match call.await {
            Ok(Reply::Sequence(results)) => results,
            Err(error @ ApiError::Unavailable(_)) => vec![Err(error); subscriptions.len()],
            // A leader of an earlier build has performed only the first.
            result => vec![result],
        };
        results.resize(subscriptions.len(), Err(SubmitRequest::describe_missing_predecessor()));
        let watch_command = async |(result, outcomes): (Result<Reply, ApiError>, _)| {
            Ok(WatchedCommand { command: self.confirm_reply(result?).await?, outcomes })
        };
        join_all(results.into_iter().zip(subscriptions).map(watch_command)).await
    }

    fn subscribe_outcomes(&self, aircraft: u32) -> Option<broadcast::Receiver<Arc<Command>>> {
        self.get_slot(aircraft).ok().map(|slot| slot.outcomes.subscribe())
    }

    /// Returns the command once the cancellation is durable. It may still execute; its outcome tells.
    pub async fn cancel_command(&self, id: &CommandId, operator: &Operator) -> Result<Command, ApiError> {
        let command = self.read_row(&self.0.write_permits, id, None).await?;
        operator.authorize_action(command.action)?;
        // An earlier cancellation may have lost its race, and set `cancel_requested`.
        let had_executed = command.state == CommandState::Executed;
        let operation =
            Operation::Cancel { target: Target::from(&command), id: command.id, operator: operator.name.clone() };
        let command = self.write_command(operation, &Withdrawal::default()).await?;
        if had_executed || command.state == CommandState::Executed && !command.cancel_requested {
            return Err(ApiError::Conflict(format!("command {:?} has already executed", id.as_str())));
        }
        Ok(command)
    }

    /// Gives up the records that the chain of `actuator` lacks, so that their IDs count as new. Returns once that is durable.
    pub async fn waive_gap(&self, aircraft: u32, actuator: Process, operator: Operator) -> Result<(), ApiError> {
        operator.require_rights(Rights::Hazardous, "a waiver")?;
        self.0
            .group
            .call_leader(Operation::Waive { target: Target { aircraft, actuator }, operator: operator.name })
            .await
            .map(drop)
    }

    /// A starting gateway waits for the aircraft's records before it reports an ID as absent or open.
    pub async fn get_command(&self, id: &CommandId) -> Result<Command, ApiError> {
        let row = self.find_row(id, None).await?;
        if row.has_outcome() {
            return Ok(row);
        }
        let found = self.0.group.call_leader(Operation::Find { id: id.clone(), target: None }).await?.into_command();
        Ok(select_later_state(row, found))
    }

    /// Returns the journal's row, which may be stale if it has no outcome. Fails with `NotFound` only if the ID is proven
    /// to be new for `target`, where that is given.
    pub(crate) async fn find_row(&self, id: &CommandId, target: Option<Target>) -> Result<Command, ApiError> {
        self.read_row(&self.0.lookup_permits, id, target).await
    }

    /// Waits for no leader and no fetch, so false does not prove that the ID is new.
    pub(crate) async fn has_stored_row(&self, id: CommandId) -> bool {
        matches!(self.read_journal(&self.0.lookup_permits, move |view| view.find_command(&id)).await, Ok(Some(_)))
    }

    async fn read_row(
        &self,
        permits: &Arc<Semaphore>,
        id: &CommandId,
        target: Option<Target>,
    ) -> Result<Command, ApiError> {
        self.0.group.wait_until_current().await?;
        let key = id.clone();
        if let Some(command) = self.read_journal(permits, move |view| view.find_command(&key)).await? {
            return Ok(command);
        }
        self.0.group.call_leader(Operation::Find { id: id.clone(), target }).await.map(Reply::into_command)
    }

    /// Returns the command when it has an outcome, or as it is after `timeout`.
    pub async fn wait_for_outcome(&self, id: &CommandId, timeout: Duration) -> Result<Command, ApiError> {
        let (start_time, command) = (Instant::now(), self.find_row(id, None).await?);
        if command.has_outcome() {
            return Ok(command);
        }
        // The outcome may have come just before the subscription.
        let watched = WatchedCommand {
            outcomes: self.subscribe_outcomes(command.aircraft),
            command: self.get_command(id).await?,
        };
        Ok(self.follow_command(watched, timeout.saturating_sub(start_time.elapsed())).await)
    }

    /// Returns the command when it has an outcome, or as it is after `timeout`.
    pub(crate) async fn follow_command(&self, watched: WatchedCommand, timeout: Duration) -> Command {
        let WatchedCommand { mut command, outcomes } = watched;
        let Some(mut outcomes) = outcomes else { return command };
        let deadline = Instant::now() + timeout;
        while !command.has_outcome() && Instant::now() < deadline {
            let outcome = tokio::select! {
                outcome = timeout_at(deadline, outcomes.recv()) => outcome,
                // The client can learn the outcome only from another replica.
                _ = self.0.group.wait_for_outage() => break,
            };
            match outcome {
                Ok(Ok(other)) if other.id != command.id || other.event_id <= command.event_id => {}
                Ok(Ok(changed)) => command = Arc::unwrap_or_clone(changed),
                Ok(Err(RecvError::Closed)) => break,
                Ok(Err(RecvError::Lagged(_))) | Err(_) => {
                    command = self.find_row(&command.id, None).await.unwrap_or(command)
                }
            }
        }
        command
    }

    pub(super) async fn write_command(
        &self,
        operation: Operation,
        withdrawal: &Withdrawal,
    ) -> Result<Command, ApiError> {
        self.confirm_reply(self.0.group.call_leader_for_client(operation, withdrawal).await?).await
    }

    async fn confirm_reply(&self, reply: Reply) -> Result<Command, ApiError> {
        match reply {
            Reply::Found(command) if !command.state.is_final() => {
                // A repeated call finds its own write, so no error may say that nothing was stored.
                let row = self
                    .read_row(&self.0.write_permits, &command.id, None)
                    .await
                    .map_err(ApiError::report_unknown_result)?;
                Ok(select_later_state(row, command))
            }
            reply => Ok(reply.into_command()),
        }
    }
}

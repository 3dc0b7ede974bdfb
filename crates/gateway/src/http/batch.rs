//! Many submissions in one request.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, Request, State};
use futures_util::future::join_all;
use gerrow_api::{
    ApiError, BatchCommand, BatchReply, BatchRequest, BatchResult, CommandRequest, ErrorBody, MAX_BATCH_BYTES,
    MAX_BATCH_COMMANDS,
};
use gerrow_gateway_core::operation::SubmitRequest;
use gerrow_journal::inbox::Withdrawal;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::aircraft_names::resolve_in_roster;
use super::routes::{QueryResult, Reply, WaitQuery, get_slot_policy, parse_json, read_body};
use crate::Gateway;
use crate::operators::{Operator, Rights};

pub const PATH: &str = "/v1/commands";

/// A [`BatchRequest`] with each command's own text, so that a malformed command fails alone.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RawBatch {
    pub commands: Vec<Box<RawValue>>,
}

impl RawBatch {
    pub fn parse_body(body: &[u8]) -> Result<Self, ApiError> {
        let batch: Self = parse_json(body)?;
        match batch.commands.len() {
            ..=MAX_BATCH_COMMANDS => Ok(batch),
            count => {
                Err(ApiError::Invalid(format!("the batch has {count} commands; expected at most {MAX_BATCH_COMMANDS}")))
            }
        }
    }

    pub fn parse_commands(&self) -> Vec<Result<BatchCommand, ApiError>> {
        self.commands.iter().map(|command| parse_json(command.get().as_bytes())).collect()
    }
}

/// Submit many commands
///
/// Each has the result that its own submission would have. Those of one aircraft are submitted in their order. After a
/// timeout, or a result with status 429 or 503, send the same IDs and bodies again.
#[utoipa::path(post, path = "/v1/commands", request_body = BatchRequest,
    params(WaitQuery, ("Prefer" = Option<String>, Header, description = "With `wait=0`, a full queue gives 429 at once")),
    responses(
        (status = 200, description = "One result for each command, in their order", body = BatchReply),
        (status = 400, description = "The body is no list of commands, or is too large; nothing was submitted", body = ErrorBody),
    ))]
pub async fn submit_batch(
    State(gateway): State<Gateway>,
    Extension(operator): Extension<Operator>,
    Extension(withdrawal): Extension<Withdrawal>,
    query: QueryResult<WaitQuery>,
    request: Request,
) -> Reply<BatchReply> {
    operator.require_rights(Rights::Command, "a batch")?;
    let slot_policy = get_slot_policy(request.headers());
    let commands = RawBatch::parse_body(&read_body(request.into_body(), MAX_BATCH_BYTES).await?)?.parse_commands();
    let timeout = query?.get_timeout()?;
    let names = Vec::from_iter(commands.iter().flatten().map(|command| &command.aircraft));
    let roster = gateway.fetch_roster(names.into_iter()).await?;
    let mut queues = BTreeMap::<Option<u32>, Vec<_>>::new();
    for (index, command) in commands.into_iter().enumerate() {
        let request = command.and_then(|command| {
            let (name, request): (_, CommandRequest) = command.into();
            Ok(SubmitRequest { slot_policy, ..SubmitRequest::parse(resolve_in_roster(&roster, &name)?, &request)? })
        });
        let aircraft = request.as_ref().ok().map(|request| request.aircraft);
        queues.entry(aircraft).or_default().push((index, request));
    }
    let mut tasks = JoinSet::new();
    for queue in queues.into_values() {
        tasks.spawn(submit_queue(gateway.clone(), queue, operator.clone(), withdrawal.clone(), timeout));
    }
    let results: BTreeMap<_, _> = tasks.join_all().await.into_iter().flatten().collect();
    Ok(Json(BatchReply { results: results.into_values().collect() }))
}

/// Submits one aircraft's commands, each with its index in the batch.
async fn submit_queue(
    gateway: Gateway,
    queue: Vec<(usize, Result<SubmitRequest, ApiError>)>,
    operator: Operator,
    withdrawal: Withdrawal,
    timeout: Duration,
) -> Vec<(usize, BatchResult)> {
    let (arrival_time, gateway, mut waits) = (Instant::now(), &gateway, Vec::new());
    for (index, request) in queue {
        let submitted = async { gateway.submit_request(request?, &operator, arrival_time, &withdrawal).await }.await;
        waits.push(async move {
            let result = async { Ok(gateway.follow_command(submitted?, timeout).await) }.await;
            (index, BatchResult::from(result))
        });
    }
    join_all(waits).await
}

//! Many submissions in one request.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use axum::Json;
use axum::extract::{Extension, Request, State};
use futures_util::future::join_all;
use gerrow_api::{
    ApiError, BatchCommand, BatchReply, BatchRequest, BatchResult, CommandRequest, ErrorBody, ID_PREFIX_HEADER,
    MAX_BATCH_BYTES, MAX_BATCH_COMMANDS,
};
use gerrow_gateway_core::operation::{FailedRequests, SubmitRequest};
use gerrow_journal::inbox::Withdrawal;
use gerrow_record::CommandSpec;
use gerrow_uplink::is_replacement;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::aircraft_names::resolve_in_roster;
use super::routes::{QueryResult, Reply, WaitQuery, get_slot_policy, parse_json, read_body};
use crate::Gateway;
use crate::operators::{Operator, Rights};

pub const PATH: &str = "/v1/commands";
/// Bounds the work that one message causes at once.
const MAX_SEQUENCE_LENGTH: usize = 512;
/// A sequence ends with the request that exceeds this, since Raft's heartbeats wait behind its message.
const MAX_SEQUENCE_BYTES: usize = 64 << 10;
/// How long after a batch's arrival its commands may be held, if a protective command of their aircraft follows them.
const MAX_PROTECTIVE_DELAY: Duration = Duration::from_millis(500);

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
    params(WaitQuery, ("Prefer" = Option<String>, Header, description = "With `wait=0`, a full queue gives 429 at once"),
        ("Gerrow-Id-Prefix" = Option<String>, Header,
            description = "The `id_prefix` from before any of these IDs was first sent. While it is current, they count as generated")),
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
    let id_prefix = request.headers().get(ID_PREFIX_HEADER).and_then(|value| value.to_str().ok());
    let generated_under = id_prefix.and_then(|prefix| prefix.strip_suffix('-')?.parse().ok());
    let commands = RawBatch::parse_body(&read_body(request.into_body(), MAX_BATCH_BYTES).await?)?.parse_commands();
    let timeout = query?.get_timeout()?;
    let names = Vec::from_iter(commands.iter().flatten().map(|command| &command.aircraft));
    let roster = gateway.fetch_roster(names.into_iter()).await?;
    let (mut queues, mut results) = (BTreeMap::<u32, VecDeque<_>>::new(), BTreeMap::new());
    for (index, command) in commands.into_iter().enumerate() {
        let request = command.and_then(|command| {
            let (name, request): (_, CommandRequest) = command.into();
            let request = SubmitRequest::parse(resolve_in_roster(&roster, &name)?, &request)?;
            operator.authorize_action(request.spec.action)?;
            Ok(SubmitRequest { slot_policy, generated_under, ..request })
        });
        match request {
            Ok(request) => queues.entry(request.aircraft).or_default().push_back((index, request)),
            Err(error) => _ = results.insert(index, BatchResult::from(Err(error))),
        }
    }
    let mut tasks = JoinSet::new();
    for queue in queues.into_values() {
        tasks.spawn(submit_queue(gateway.clone(), queue, operator.clone(), withdrawal.clone(), timeout));
    }
    results.extend(tasks.join_all().await.into_iter().flatten());
    Ok(Json(BatchReply { results: results.into_values().collect() }))
}

/// Tells each of one aircraft's requests of the later commands that replace it, or that must not wait for it.
fn link_successors(queue: &mut VecDeque<(usize, SubmitRequest)>) {
    let (mut last_specs, mut protective_target) = (BTreeMap::<u64, Vec<CommandSpec>>::new(), None);
    // A repeated ID is a retry of the earlier command, and has that one's position.
    let mut ids = BTreeSet::new();
    let first_flags = Vec::from_iter(queue.iter().map(|(_, request)| ids.insert(request.spec.id.clone())));
    for ((_, request), is_first) in queue.iter_mut().zip(first_flags).rev() {
        let action = request.spec.action;
        request.batch_order.protective_waiter = protective_target.map(|target| (target, MAX_PROTECTIVE_DELAY));
        if action.is_protective() {
            (protective_target, request.batch_order.protective_waiter) = (Some(request.get_target()), None);
        }
        // The uplink orders different issue times by itself, and undated commands may be unrelated.
        let Some(later_specs) = request.issued_at_ms.map(|time_ms| last_specs.entry(time_ms).or_default()) else {
            continue;
        };
        let replacement = later_specs.iter().find(|later| is_replacement(later.action, action));
        request.batch_order.replacement_id = replacement.map(|later| later.id.clone());
        if is_first && later_specs.iter().all(|later| later.action != action) {
            later_specs.push(request.spec.clone());
        }
    }
}

/// Returns how many requests at the front of `queue` go to the leader together.
fn compute_sequence_length(queue: &VecDeque<(usize, SubmitRequest)>) -> usize {
    let mut byte_count = 0;
    let has_room = |(_, request): &&(usize, SubmitRequest)| {
        let request_bytes = postcard::to_stdvec(request).expect("its lengths are known").len();
        byte_count += request_bytes;
        byte_count - request_bytes < MAX_SEQUENCE_BYTES
    };
    queue.iter().take(MAX_SEQUENCE_LENGTH).take_while(has_room).count()
}

/// Submits one aircraft's commands, each with its index in the batch. They go in sequences, which the leader orders.
async fn submit_queue(
    gateway: Gateway,
    mut queue: VecDeque<(usize, SubmitRequest)>,
    operator: Operator,
    withdrawal: Withdrawal,
    timeout: Duration,
) -> Vec<(usize, BatchResult)> {
    let (arrival_time, gateway, mut waits, is_single) = (Instant::now(), &gateway, Vec::new(), queue.len() == 1);
    let mut failed_requests = FailedRequests::default();
    link_successors(&mut queue);
    while !queue.is_empty() {
        let sequence = Vec::from_iter(queue.drain(..compute_sequence_length(&queue)));
        let mut requests = Vec::from_iter(sequence.iter().map(|(_, request)| request.clone()));
        // A leader of an earlier build reads only the first request.
        requests[0].batch_order.overtaken_ids = failed_requests.list_overtaken_ids(sequence[0].0, &requests[0]);
        if let Some((_, max_hold)) = &mut requests[0].batch_order.protective_waiter {
            *max_hold = max_hold.saturating_sub(arrival_time.elapsed());
        }
        let results = if is_single {
            vec![gateway.submit_request(requests.remove(0), &operator, arrival_time, &withdrawal).await]
        } else {
            let overtaken = failed_requests.select_overtaken(requests.iter());
            gateway.submit_sequence(requests, overtaken, &operator, arrival_time, &withdrawal).await
        };
        let mut unsubmitted = Vec::new();
        for ((index, request), submitted) in sequence.into_iter().zip(results) {
            if submitted.as_ref().err() == Some(&SubmitRequest::describe_missing_predecessor()) {
                unsubmitted.push((index, request));
                continue;
            }
            failed_requests.observe_status(
                index,
                request,
                submitted.as_ref().map_or_else(ApiError::get_status, |_| 200),
            );
            waits.push(async move {
                let result = async { Ok(gateway.follow_command(submitted?, timeout).await) }.await;
                (index, BatchResult::from(result))
            });
        }
        unsubmitted.into_iter().rev().for_each(|element| queue.push_front(element));
    }
    join_all(waits).await
}

#[cfg(test)]
mod tests {
    use gerrow_record::CommandId;

    use super::*;

    /// Bugs 933 and 1260.
    #[test]
    fn command_names_the_earlier_failed_ones_that_it_replaces() {
        let cases: [(&str, Option<u64>, u16, &[&str]); 11] = [
            ("set-heading", Some(7), 429, &[]),
            ("set-heading", None, 429, &[]),
            ("restart-engine", None, 503, &[]),
            ("restart-engine", Some(7), 400, &[]),
            ("set-heading", None, 200, &[]),
            ("set-heading", Some(8), 200, &[]),
            ("set-heading", Some(7), 503, &["0"]),
            ("set-heading", Some(7), 200, &["0", "6"]),
            ("set-heading", Some(7), 200, &[]),
            ("cut-fuel-valve", Some(7), 200, &["2"]),
            ("cut-fuel-valve", None, 200, &["2"]),
        ];
        let create_request = |index: usize, action: &str, issued_at_ms| {
            let value = action.starts_with("set-").then_some(10.0).into();
            let request = CommandRequest {
                id: index.to_string(),
                action: action.into(),
                value,
                issued_at_ms,
                ..Default::default()
            };
            SubmitRequest::parse(0, &request).unwrap()
        };
        let mut failed_requests = FailedRequests::default();
        // A later command of a window can fail before an earlier one is submitted again.
        failed_requests.observe_status(11, create_request(11, "restart-engine", None), 429);
        for (index, (action, issued_at_ms, status, expected_ids)) in cases.into_iter().enumerate() {
            let request = create_request(index, action, issued_at_ms);
            let ids = failed_requests.list_overtaken_ids(index, &request);
            assert_eq!(Vec::from_iter(ids.iter().map(CommandId::as_str)), expected_ids, "{index}");
            failed_requests.observe_status(index, request, status);
        }
    }
}

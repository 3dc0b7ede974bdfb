//! The API's routes. The first paragraph of a handler's comment is its summary in `/openapi.json`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Extension, Path, Query, Request, State};
use axum::http::header::{CACHE_CONTROL, CONNECTION, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use axum::{Json, Router};
use gerrow_api::{
    ActionInfo, AircraftDetail, ApiError, BODY_TIMEOUT_MESSAGE, Command, CommandRequest, ErrorBody, GatewayInfo,
    GatewayRoster, HistoryPage, HistoryQuery, OtherGateway, parse_actuator,
};
use gerrow_gateway_core::operation::SubmitRequest;
use gerrow_gateway_core::setpoints::compute_range;
use gerrow_journal::inbox::Withdrawal;
use gerrow_journal::read_unix_time_ms;
use gerrow_law::definition::{ActionDefinition, get_definition};
use gerrow_record::{CommandAction, CommandId};
use gerrow_uplink::JournalId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use utoipa::{IntoParams, OpenApi};

use super::aircraft_names::{AircraftPath, AircraftQuery, resolve_argument};
use super::forwarding::{self, Forwarder};
use super::{
    access, batch, changes, compression, description, events, find_preference, fleet, history, operators, run_blocking,
    tables,
};
use crate::operators::{Authenticator, Operator};
use crate::{Gateway, SlotPolicy, console};

/// Above the command line's 0.5 s, so that it asks another replica instead.
const COMMON_CLOCK_TIMEOUT: Duration = Duration::from_millis(800);
const MAX_BODY_BYTES: usize = 4096;
const BODY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WAIT_MS: u64 = 60_000;

pub type Reply<T> = Result<Json<T>, ApiError>;
pub type PathResult<T> = Result<Path<T>, PathRejection>;
pub type QueryResult<T> = Result<Query<T>, QueryRejection>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Gerrow ground gateway"),
    paths(
        submit_command, batch::submit_batch,
        get_command, cancel_command, get_command_by_query, cancel_command_by_query,
        waive_gap, search_history, fleet::list_aircraft, get_aircraft, get_operator,
        description::get_dictionary, tables::get_table,
        changes::describe_fleet, changes::plan_change, changes::submit_change, changes::get_change, changes::cancel_change,
        get_gateway, get_roster, get_metrics, events::stream_events, history::search_events, history::get_telemetry,
        history::list_positions,
        history::acknowledge_alert, operators::list_operators, operators::add_operator, operators::revoke_operator
    ),
    security((), ("token" = []))
)]
struct ApiDescription;

pub fn create_router(gateway: Gateway, authenticator: Arc<Authenticator>) -> Router {
    let local_routes = Router::new()
        .route("/v1/aircraft", get(fleet::list_aircraft).layer(Extension(Arc::<fleet::FleetCache>::default())))
        .route("/v1/aircraft/{aircraft}", get(get_aircraft))
        .route("/v1/aircraft/{aircraft}/commands", post(submit_command))
        .route("/v1/aircraft/{aircraft}/gaps/{actuator}/waiver", post(waive_gap))
        .route("/v1/aircraft/{aircraft}/tables/{name}", get(tables::get_table))
        .route("/v1/positions", get(history::list_positions))
        .route("/v1/aircraft/{aircraft}/telemetry", get(history::get_telemetry))
        .route("/v1/aircraft/{aircraft}/alerts/{time_unix_us}/acknowledgement", post(history::acknowledge_alert))
        .route("/v1/history/events", get(history::search_events))
        .route(batch::PATH, get(search_history).post(batch::submit_batch))
        // An ID may contain slashes, encoded or not, so nothing can follow it in a path.
        .route("/v1/commands/{*id}", get(get_command).delete(cancel_command))
        .route("/v1/command", get(get_command_by_query).delete(cancel_command_by_query))
        .route("/v1/events", get(events::stream_events).layer(Extension(authenticator.clone())))
        .route("/v1/dictionary", get(description::get_dictionary))
        .route("/v1/gateway", get(get_gateway))
        .route("/v1/roster", get(get_roster))
        .route("/v1/operator", get(get_operator))
        .route(
            "/v1/operators",
            get(operators::list_operators)
                .post(operators::add_operator)
                .delete(operators::revoke_operator)
                .layer(Extension(authenticator.clone())),
        )
        .route("/metrics", get(get_metrics))
        .merge(changes::create_router(authenticator.clone()))
        .route_layer(from_fn_with_state(authenticator.clone(), access::identify_operator))
        .route("/openapi.json", get(describe_api))
        .merge(console::create_router())
        .method_not_allowed_fallback(reject_method)
        .with_state(gateway.clone())
        .fallback(async |uri: Uri| ApiError::NotFound(format!("there is no path {}; see /openapi.json", uri.path())));
    let forwarder = Forwarder::start_tasks(gateway.clone(), authenticator.clone(), local_routes.clone());
    local_routes
        .layer(from_fn_with_state(forwarder.clone(), forwarding::forward_request))
        .route(forwarding::SCOPED_ROUTE, any(forwarding::forward_scoped_request).with_state(forwarder))
        .layer(from_fn_with_state((gateway.clone(), authenticator), access::check_origin))
        .layer(from_fn(events::convert_outage))
        .layer(from_fn(compression::compress_response))
        .layer(from_fn(receive_body))
        .layer(from_fn_with_state(Arc::default(), super::read_queue::wait_for_turn))
        .layer(access::create_cors_layer(gateway.clone()))
        .layer(map_response_with_state(gateway, finish_response))
}

/// Submit a command
///
/// Replies once the command is durable. After a timeout or a 503, send the same ID and body again.
#[utoipa::path(post, path = "/v1/aircraft/{aircraft}/commands", request_body = CommandRequest,
    params(("aircraft" = u32, Path), WaitQuery,
        ("Prefer" = Option<String>, Header, description = "With `wait=0`, a full queue gives 429 at once")),
    responses(
        (status = 200, description = "The command, also if it is refused or a resubmission", body = Command),
        (status = 400, description = "Invalid input", body = ErrorBody),
        (status = 403, description = "The operator's rights do not cover the action", body = ErrorBody),
        (status = 409, description = "The ID names a command with another body or aircraft", body = ErrorBody),
        (status = 429, description = "The aircraft's queue or rate limit is exceeded", body = ErrorBody),
        (status = 503, description = "The journal can't be written, or can't prove the ID new", body = ErrorBody),
    ))]
async fn submit_command(
    State(gateway): State<Gateway>,
    Extension(operator): Extension<Operator>,
    Extension(withdrawal): Extension<Withdrawal>,
    AircraftPath(name): AircraftPath,
    query: QueryResult<WaitQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Reply<Command> {
    let (request, timeout) = (parse_json(&body)?, query?.get_timeout()?);
    let request = SubmitRequest {
        slot_policy: get_slot_policy(&headers),
        ..SubmitRequest::parse(resolve_argument(&gateway, &name).await?, &request)?
    };
    let submitted = gateway.submit_request(request, &operator, Instant::now(), &withdrawal).await?;
    Ok(Json(gateway.follow_command(submitted, timeout).await))
}

pub fn get_slot_policy(headers: &HeaderMap) -> SlotPolicy {
    if prefers_no_wait(headers) { SlotPolicy::Reject } else { SlotPolicy::Wait }
}

/// Receives the body before any reply. The server closes a connection whose body has not arrived by then, without telling
/// the client, whose next request would fail. A batch is large, so its handler reads it, once its sender is known.
async fn receive_body(request: Request, next: Next) -> Response {
    let path = forwarding::remove_scope(request.uri().path());
    if request.method() == Method::POST && (path == batch::PATH || changes::POST_PATHS.contains(&path)) {
        let response = next.run(request).await;
        return ((!response.status().is_success()).then_some([(CONNECTION, "close")]), response).into_response();
    }
    let (parts, body) = request.into_parts();
    let table_bytes = get_definition().actions.iter().map(ActionDefinition::count_table_bytes).max();
    let table_bytes = table_bytes.filter(|_| parts.uri.path().ends_with("/commands")).unwrap_or(0);
    match read_body(body, MAX_BODY_BYTES + table_bytes).await {
        Ok(bytes) => next.run(Request::from_parts(parts, bytes.into())).await,
        Err(error) => ([(CONNECTION, "close")], error).into_response(),
    }
}

pub async fn read_body(body: Body, max_bytes: usize) -> Result<Bytes, ApiError> {
    let result = tokio::time::timeout(BODY_TIMEOUT, to_bytes(body, max_bytes)).await;
    let result = result.map_err(|_| ApiError::Invalid(BODY_TIMEOUT_MESSAGE.into()))?;
    result.map_err(|error| ApiError::Invalid(format!("expected a body of at most {max_bytes} bytes: {error}")))
}

pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    Json::from_bytes(text).map(|Json(request)| request).map_err(|error| ApiError::Invalid(error.body_text()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// Delay the reply until the state is final or `unknown`, by at most this long; up to 60000.
    #[param(maximum = 60000)]
    wait_ms: Option<u64>,
}

impl WaitQuery {
    pub fn get_timeout(&self) -> Result<Duration, ApiError> {
        match self.wait_ms.unwrap_or(0) {
            wait_ms @ ..=MAX_WAIT_MS => Ok(Duration::from_millis(wait_ms)),
            wait_ms => Err(ApiError::Invalid(format!("wait_ms is {wait_ms}; expected at most {MAX_WAIT_MS}"))),
        }
    }
}

fn parse_path_id(text: &str) -> Result<CommandId, ApiError> {
    text.parse().map_err(|error| ApiError::NotFound(format!("no command has this ID: {error}")))
}

/// Get a command
#[utoipa::path(get, path = "/v1/commands/{id}", params(("id" = String, Path), WaitQuery),
    responses(
        (status = 200, description = "The command", body = Command),
        (status = 404, description = "The journal does not hold the ID", body = ErrorBody),
    ))]
async fn get_command(
    State(gateway): State<Gateway>,
    id: PathResult<String>,
    query: QueryResult<WaitQuery>,
    headers: HeaderMap,
) -> Reply<Command> {
    let (id, timeout) = (parse_path_id(&id?)?, query?.get_timeout()?);
    let result = match super::find_preference(&headers, forwarding::STORED_ROW_PREFERENCE) {
        Some(_) => gateway.find_row(&id, None).await,
        None => gateway.wait_for_outcome(&id, timeout).await,
    };
    result
        .map_err(|error| gateway.qualify_absent_id(error))
        .and_then(|command| gateway.check_row_owner(command))
        .map(Json)
}

/// Cancel a command
///
/// The cancellation races with the execution, and the command's outcome tells which won. The command stays in the
/// history, and its ID stays taken.
#[utoipa::path(delete, path = "/v1/commands/{id}", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The command", body = Command),
        (status = 403, description = "The operator's rights do not cover the action", body = ErrorBody),
        (status = 404, description = "The journal does not hold the ID", body = ErrorBody),
        (status = 409, description = "The command had already executed", body = ErrorBody),
    ))]
async fn cancel_command(
    State(gateway): State<Gateway>,
    Extension(operator): Extension<Operator>,
    id: PathResult<String>,
) -> Reply<Command> {
    gateway.cancel_command(&parse_path_id(&id?)?, &operator).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct IdQuery {
    /// Unlike a path, a query is not normalized by browsers and proxies, so it carries any ID.
    id: String,
}

/// Get a command with any ID
#[utoipa::path(get, path = "/v1/command", params(IdQuery, WaitQuery),
    responses(
        (status = 200, description = "The command", body = Command),
        (status = 404, description = "The journal does not hold the ID", body = ErrorBody),
    ))]
async fn get_command_by_query(
    gateway: State<Gateway>,
    id: QueryResult<IdQuery>,
    query: QueryResult<WaitQuery>,
    headers: HeaderMap,
) -> Reply<Command> {
    get_command(gateway, Ok(Path(id?.0.id)), query, headers).await
}

/// Cancel a command with any ID
#[utoipa::path(delete, path = "/v1/command", params(IdQuery),
    responses(
        (status = 200, description = "The command", body = Command),
        (status = 403, description = "The operator's rights do not cover the action", body = ErrorBody),
        (status = 404, description = "The journal does not hold the ID", body = ErrorBody),
        (status = 409, description = "The command had already executed", body = ErrorBody),
    ))]
async fn cancel_command_by_query(
    gateway: State<Gateway>,
    operator: Extension<Operator>,
    id: QueryResult<IdQuery>,
) -> Reply<Command> {
    cancel_command(gateway, operator, Ok(Path(id?.0.id))).await
}

/// Waive a gap
///
/// Gives up the commands that the journal has lost for this actuator. A retry of one of their IDs then executes again.
#[utoipa::path(post, path = "/v1/aircraft/{aircraft}/gaps/{actuator}/waiver",
    params(("aircraft" = u32, Path), ("actuator" = String, Path)),
    responses(
        (status = 204, description = "The actuator has no gap any more, or had none"),
        (status = 403, description = "The operator lacks the rights `hazardous`", body = ErrorBody),
        (status = 409, description = "The gap is not waivable", body = ErrorBody),
    ))]
async fn waive_gap(
    State(gateway): State<Gateway>,
    Extension(operator): Extension<Operator>,
    AircraftPath(aircraft): AircraftPath,
    path: PathResult<(String, String)>,
) -> Result<StatusCode, ApiError> {
    let (aircraft, (_, name)) = (gateway.resolve_aircraft(&aircraft).await?, path?.0);
    let actuator = parse_actuator(&name).map_err(ApiError::NotFound)?;
    gateway.waive_gap(aircraft, actuator, operator).await.map(|()| StatusCode::NO_CONTENT)
}

fn prefers_no_wait(headers: &HeaderMap) -> bool {
    find_preference(headers, "wait") == Some("0")
}

/// Search the command history
#[utoipa::path(get, path = "/v1/commands", params(HistoryQuery,
        ("Prefer" = Option<String>, Header, description = "With `wait=0`, a starting gateway does not wait for its fetch")),
    responses((status = 200, description = "One page", body = HistoryPage)))]
async fn search_history(
    State(gateway): State<Gateway>,
    headers: HeaderMap,
    AircraftQuery(query): AircraftQuery<HistoryQuery>,
) -> Reply<HistoryPage> {
    gateway.search_verified_history(query, prefers_no_wait(&headers)).await.map(Json)
}

/// Get an aircraft with its recent frames, samples and setpoints
#[utoipa::path(get, path = "/v1/aircraft/{aircraft}", params(("aircraft" = u32, Path)),
    responses(
        (status = 200, description = "The aircraft", body = AircraftDetail),
        (status = 404, description = "This gateway does not serve the aircraft", body = ErrorBody),
    ))]
async fn get_aircraft(State(gateway): State<Gateway>, AircraftPath(name): AircraftPath) -> Reply<AircraftDetail> {
    let aircraft = gateway.resolve_aircraft(&name).await?;
    gateway.wait_for_statuses(|gateway| gateway.get_aircraft_detail(aircraft)).await.map(Json)
}

/// Get the gateway's clock, ID prefix, replicas and actions
#[utoipa::path(get, path = "/v1/gateway", responses((status = 200, description = "The gateway", body = GatewayInfo)))]
async fn get_gateway(
    State(gateway): State<Gateway>,
    other_gateways: Option<Extension<Vec<OtherGateway>>>,
) -> Json<GatewayInfo> {
    // Clients date their commands by this reply, but it must also report a lost majority.
    let (_, journal_id) = tokio::join!(
        tokio::time::timeout(COMMON_CLOCK_TIMEOUT, gateway.get_group().wait_for_common_clock()),
        tokio::time::timeout(COMMON_CLOCK_TIMEOUT, gateway.get_journal_id())
    );
    let clock_error = gateway.get_group().find_clock_error().map(|error| error.to_string());
    let envelope = gateway.get_law().envelope;
    let actions = CommandAction::iter_all().map(|name| ActionInfo {
        name,
        is_repeatable: name.is_repeatable(),
        range: compute_range(&envelope, name, None),
    });
    Json(GatewayInfo {
        time_unix_ms: read_unix_time_ms(),
        clock_error,
        id_prefix: journal_id.ok().and_then(Result::ok).map(JournalId::format_id_prefix),
        first_aircraft: gateway.get_aircraft_range().start,
        aircraft_count: gateway.get_aircraft_range().len() as u32,
        active_aircraft: gateway.list_active_aircraft(),
        other_gateways: other_gateways.map(|Extension(gateways)| gateways).unwrap_or_default(),
        gateway_index: gateway.get_group().membership.gateway_index,
        gateway_count: gateway.get_group().membership.gateways.len(),
        replicas: gateway.list_replica_urls(),
        replica_states: gateway.get_group().list_replicas(),
        actions: actions.collect(),
    })
}

/// Get the numbers of this gateway's aircraft
///
/// Unlike `active_aircraft` in `/v1/gateway`, it has every confirmed change of the fleet, and so needs a majority.
#[utoipa::path(get, path = "/v1/roster", responses((status = 200, description = "The aircraft", body = GatewayRoster)))]
async fn get_roster(State(gateway): State<Gateway>) -> Reply<GatewayRoster> {
    Ok(Json(gateway.describe_roster().await?))
}

/// Get the token's operator and rights
#[utoipa::path(get, path = "/v1/operator",
    responses(
        (status = 200, description = "The operator", body = Operator),
        (status = 401, description = "The token is missing, unknown or revoked", body = ErrorBody),
    ))]
async fn get_operator(Extension(operator): Extension<Operator>) -> Json<Operator> {
    Json(operator)
}

/// Get the Prometheus metrics
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "OpenMetrics", content_type = "application/openmetrics-text", body = String)))]
async fn get_metrics(State(gateway): State<Gateway>) -> impl IntoResponse {
    let counts = gateway.find_stage_counts().await;
    if let Ok(byte_count) = gateway.measure_log_bytes().await {
        gateway.get_metrics().write_ahead_log_bytes.set(byte_count as i64);
    }
    let encode_text = move || {
        let fleet = gateway.list_aircraft().unwrap_or_default();
        gateway.get_metrics().encode_text(&fleet, gateway.get_group(), counts)
    };
    let text = run_blocking(encode_text).await;
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

async fn reject_method(method: Method, uri: Uri) -> impl IntoResponse {
    let error = format!("{} does not take the method {method}; see /openapi.json", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, Json(ErrorBody { error, id_prefix: None }))
}

async fn describe_api(State(gateway): State<Gateway>) -> Json<serde_json::Value> {
    Json(description::complete_description(ApiDescription::openapi(), &gateway))
}

async fn finish_response(State(gateway): State<Gateway>, mut response: Response) -> Response {
    gateway.get_metrics().count_response(response.status().as_u16());
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}

//! The API's routes. The first paragraph of a handler's comment is its summary in `/openapi.json`.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Bytes, to_bytes};
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Extension, Path, Query, Request, State};
use axum::http::header::{
    CACHE_CONTROL, CONNECTION, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use gerrow_record::{CommandAction, CommandId};
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};

use super::{access, description, events, history};
use crate::api::{
    ActionInfo, AircraftDetail, ApiError, BODY_TIMEOUT_MESSAGE, Command, CommandRequest, ErrorBody, Fleet, GatewayInfo,
    HistoryPage, HistoryQuery, parse_actuator, read_unix_time_ms,
};
use crate::journal::StageCounts;
use crate::mavlink::is_attempt_id;
use crate::operators::{Authenticator, Operator};
use crate::setpoints::compute_range;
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
        submit_command, get_command, cancel_command, get_command_by_query, cancel_command_by_query,
        waive_gap, search_history, list_aircraft, get_aircraft, get_operator,
        get_gateway, get_metrics, events::stream_events, history::search_events, history::get_telemetry,
        history::acknowledge_alert
    ),
    security((), ("token" = []))
)]
struct ApiDescription;

pub fn create_router(gateway: Gateway, authenticator: Arc<Authenticator>) -> Router {
    Router::new()
        .route("/v1/aircraft", get(list_aircraft))
        .route("/v1/aircraft/{aircraft}", get(get_aircraft))
        .route("/v1/aircraft/{aircraft}/commands", post(submit_command))
        .route("/v1/aircraft/{aircraft}/gaps/{actuator}/waiver", post(waive_gap))
        .route("/v1/aircraft/{aircraft}/telemetry", get(history::get_telemetry))
        .route("/v1/aircraft/{aircraft}/alerts/{time_unix_us}/acknowledgement", post(history::acknowledge_alert))
        .route("/v1/history/events", get(history::search_events))
        .route("/v1/commands", get(search_history))
        // An ID may contain slashes, encoded or not, so nothing can follow it in a path.
        .route("/v1/commands/{*id}", get(get_command).delete(cancel_command))
        .route("/v1/command", get(get_command_by_query).delete(cancel_command_by_query))
        .route("/v1/events", get(events::stream_events).layer(Extension(authenticator.clone())))
        .route("/v1/gateway", get(get_gateway))
        .route("/v1/operator", get(get_operator))
        .route("/metrics", get(get_metrics))
        .route_layer(from_fn_with_state((gateway.clone(), authenticator.clone()), access::identify_operator))
        .route("/openapi.json", get(describe_api))
        .merge(console::create_router())
        .method_not_allowed_fallback(reject_method)
        .with_state(gateway.clone())
        .fallback(async |uri: Uri| ApiError::NotFound(format!("there is no path {}; see /openapi.json", uri.path())))
        .layer(from_fn_with_state((gateway.clone(), authenticator), access::check_origin))
        .layer(from_fn(receive_body))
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
    deferred_check: Option<Extension<access::DeferredTokenCheck>>,
    aircraft: PathResult<u32>,
    query: QueryResult<WaitQuery>,
    headers: HeaderMap,
    body: Bytes,
) -> Reply<Command> {
    let request = read_request(&body)?;
    let timeout = query?.get_timeout()?;
    check_reserved_id(&gateway, &request.id).await?;
    let slot_policy = if prefers_no_wait(&headers) { SlotPolicy::Reject } else { SlotPolicy::Wait };
    let result =
        gateway.submit_and_wait(aircraft?.0, &request, &operator, deferred_check.is_some(), slot_policy, timeout).await;
    result.map(Json).map_err(|error| match error {
        ApiError::NotFound(message) => ApiError::Invalid(message),
        error => error,
    })
}

/// A command that has such an ID can still be resubmitted.
async fn check_reserved_id(gateway: &Gateway, id: &str) -> Result<(), ApiError> {
    if !is_attempt_id(id) {
        return Ok(());
    }
    gateway.find_row(&id.parse()?, None).await.map(drop).map_err(|error| match error {
        ApiError::NotFound(_) => ApiError::Invalid(format!("id {id:?} is reserved for the MAVLink adapter")),
        error => error,
    })
}

/// Receives the body before any reply. The server closes a connection whose body has not arrived by then, without telling
/// the client, whose next request would fail.
async fn receive_body(request: Request, next: Next) -> Response {
    let (parts, body) = request.into_parts();
    let message = match tokio::time::timeout(BODY_TIMEOUT, to_bytes(body, MAX_BODY_BYTES)).await {
        Ok(Ok(bytes)) => return next.run(Request::from_parts(parts, bytes.into())).await,
        Ok(Err(error)) => format!("expected a body of at most {MAX_BODY_BYTES} bytes: {error}"),
        Err(_) => BODY_TIMEOUT_MESSAGE.into(),
    };
    ([(CONNECTION, "close")], ApiError::Invalid(message)).into_response()
}

fn read_request(bytes: &[u8]) -> Result<CommandRequest, ApiError> {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    Json::from_bytes(text).map(|Json(request)| request).map_err(|error| ApiError::Invalid(error.body_text()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct WaitQuery {
    /// Delay the reply until the state is final or `unknown`, by at most this long; up to 60000.
    #[param(maximum = 60000)]
    wait_ms: Option<u64>,
}

impl WaitQuery {
    fn get_timeout(&self) -> Result<Duration, ApiError> {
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
) -> Reply<Command> {
    gateway.wait_for_outcome(&parse_path_id(&id?)?, query?.get_timeout()?).await.map(Json)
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
) -> Reply<Command> {
    get_command(gateway, Ok(Path(id?.0.id)), query).await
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
    path: PathResult<(u32, String)>,
) -> Result<StatusCode, ApiError> {
    let (aircraft, name) = path?.0;
    let actuator = parse_actuator(&name).map_err(ApiError::NotFound)?;
    gateway.waive_gap(aircraft, actuator, operator).await.map(|()| StatusCode::NO_CONTENT)
}

fn prefers_no_wait(headers: &HeaderMap) -> bool {
    headers.get("prefer").is_some_and(|preference| preference == "wait=0")
}

/// Search the command history
#[utoipa::path(get, path = "/v1/commands", params(HistoryQuery,
        ("Prefer" = Option<String>, Header, description = "With `wait=0`, a starting gateway does not wait for its fetch")),
    responses((status = 200, description = "One page", body = HistoryPage)))]
async fn search_history(
    State(gateway): State<Gateway>,
    headers: HeaderMap,
    query: QueryResult<HistoryQuery>,
) -> Reply<HistoryPage> {
    gateway.search_verified_history(query?.0, prefers_no_wait(&headers)).await.map(Json)
}

/// List the aircraft and the gateway's replicas
#[utoipa::path(get, path = "/v1/aircraft", responses((status = 200, description = "By number", body = Fleet)))]
async fn list_aircraft(State(gateway): State<Gateway>) -> Reply<Fleet> {
    let aircraft = gateway.wait_for_statuses(Gateway::list_aircraft).await?;
    Ok(Json(Fleet { aircraft, replica_states: gateway.get_group().list_replicas() }))
}

/// Get an aircraft with its recent frames, samples and setpoints
#[utoipa::path(get, path = "/v1/aircraft/{aircraft}", params(("aircraft" = u32, Path)),
    responses(
        (status = 200, description = "The aircraft", body = AircraftDetail),
        (status = 404, description = "This gateway does not serve the aircraft", body = ErrorBody),
    ))]
async fn get_aircraft(State(gateway): State<Gateway>, aircraft: PathResult<u32>) -> Reply<AircraftDetail> {
    let aircraft = aircraft?.0;
    gateway.wait_for_statuses(|gateway| gateway.get_aircraft_detail(aircraft)).await.map(Json)
}

/// Get the gateway's clock, replicas and actions
#[utoipa::path(get, path = "/v1/gateway", responses((status = 200, description = "The gateway", body = GatewayInfo)))]
async fn get_gateway(State(gateway): State<Gateway>) -> Json<GatewayInfo> {
    // Clients date their commands by this reply, but it must also report a lost majority.
    let _ = tokio::time::timeout(COMMON_CLOCK_TIMEOUT, gateway.get_group().wait_for_common_clock()).await;
    let clock_error = gateway.get_group().find_clock_error().map(|error| error.to_string());
    let envelope = gateway.get_law().envelope;
    let actions = CommandAction::ALL.map(|name| ActionInfo {
        name,
        is_repeatable: !CommandAction::NON_REPEATABLE.contains(&name),
        range: compute_range(&envelope, name, None),
    });
    Json(GatewayInfo {
        time_unix_ms: read_unix_time_ms(),
        clock_error,
        replicas: gateway.list_replica_urls(),
        replica_states: gateway.get_group().list_replicas(),
        actions: actions.into(),
    })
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
    let counts = gateway.get_local_value(StageCounts::KEY).await.ok().map(Option::unwrap_or_default);
    if let Ok(byte_count) = gateway.measure_log_bytes().await {
        gateway.get_metrics().write_ahead_log_bytes.set(byte_count as i64);
    }
    let fleet = gateway.list_aircraft().unwrap_or_default();
    let text = gateway.get_metrics().encode_text(&fleet, gateway.get_group(), counts);
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

async fn reject_method(method: Method, uri: Uri) -> impl IntoResponse {
    let error = format!("{} does not take the method {method}; see /openapi.json", uri.path());
    (StatusCode::METHOD_NOT_ALLOWED, Json(ErrorBody { error }))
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

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, header) = match self {
            Self::Invalid(_) => (StatusCode::BAD_REQUEST, None),
            Self::Unauthenticated(_) => (StatusCode::UNAUTHORIZED, Some([(WWW_AUTHENTICATE, "Bearer")])),
            Self::Forbidden(_) => (StatusCode::FORBIDDEN, None),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, None),
            Self::Conflict(_) => (StatusCode::CONFLICT, None),
            Self::Overloaded(_) => (StatusCode::TOO_MANY_REQUESTS, Some([(RETRY_AFTER, "1")])),
            Self::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, Some([(RETRY_AFTER, "1")])),
        };
        (status, header, Json(ErrorBody { error: self.to_string() })).into_response()
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::Invalid(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::Invalid(rejection.body_text())
    }
}

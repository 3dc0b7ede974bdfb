//! The routes of stored events, alerts and telemetry.

use axum::Json;
use axum::extract::{Extension, State};

use super::routes::{PathResult, QueryResult, Reply};
use crate::Gateway;
use crate::api::{Aircraft, ErrorBody, EventPage, EventQuery, Telemetry, TelemetryQuery};
use crate::operators::Operator;

/// Search the stored events
#[utoipa::path(get, path = "/v1/history/events", params(EventQuery),
    responses((status = 200, description = "One page", body = EventPage)))]
pub async fn search_events(State(gateway): State<Gateway>, query: QueryResult<EventQuery>) -> Reply<EventPage> {
    gateway.search_events(query?.0).await.map(Json)
}

/// Get an aircraft's stored telemetry
#[utoipa::path(get, path = "/v1/aircraft/{aircraft}/telemetry", params(("aircraft" = u32, Path), TelemetryQuery),
    responses((status = 200, description = "One point for each second with data", body = Telemetry)))]
pub async fn get_telemetry(
    State(gateway): State<Gateway>,
    aircraft: PathResult<u32>,
    query: QueryResult<TelemetryQuery>,
) -> Reply<Telemetry> {
    gateway.read_telemetry(aircraft?.0, query?.0).await.map(Json)
}

/// Acknowledge an alert for all operators
#[utoipa::path(post, path = "/v1/aircraft/{aircraft}/alerts/{time_unix_us}/acknowledgement",
    params(("aircraft" = u32, Path), ("time_unix_us" = u64, Path)),
    responses(
        (status = 200, description = "The aircraft, also after a repeated acknowledgement", body = Aircraft),
        (status = 404, description = "There is no such alert, or a later one has replaced it", body = ErrorBody),
    ))]
pub async fn acknowledge_alert(
    State(gateway): State<Gateway>,
    Extension(operator): Extension<Operator>,
    path: PathResult<(u32, u64)>,
) -> Reply<Aircraft> {
    let (aircraft, time_unix_us) = path?.0;
    gateway.acknowledge_alert(aircraft, time_unix_us, operator).await?;
    let mut summary = gateway.wait_for_statuses(|gateway| gateway.get_aircraft_detail(aircraft)).await?.summary;
    // A follower's journal has the acknowledgement slightly before its statuses do.
    summary.unacknowledged_alert.take_if(|alert| alert.time_unix_us == time_unix_us);
    Ok(Json(summary))
}

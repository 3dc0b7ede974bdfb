//! The routes of stored events, alerts and telemetry.

use axum::Json;
use axum::extract::{Extension, State};
use gerrow_api::{Aircraft, ErrorBody, EventPage, EventQuery, Telemetry, TelemetryQuery};

use super::aircraft_names::{AircraftPath, AircraftQuery};
use super::routes::{PathResult, QueryResult, Reply};
use crate::Gateway;
use crate::operators::Operator;

/// Search the stored events
#[utoipa::path(get, path = "/v1/history/events", params(EventQuery),
    responses((status = 200, description = "One page", body = EventPage)))]
pub async fn search_events(
    State(gateway): State<Gateway>,
    AircraftQuery(query): AircraftQuery<EventQuery>,
) -> Reply<EventPage> {
    gateway.search_events(query).await.map(Json)
}

/// Get an aircraft's stored telemetry
#[utoipa::path(get, path = "/v1/aircraft/{aircraft}/telemetry", params(("aircraft" = u32, Path), TelemetryQuery),
    responses((status = 200, description = "One point for each second with data", body = Telemetry)))]
pub async fn get_telemetry(
    State(gateway): State<Gateway>,
    AircraftPath(name): AircraftPath,
    query: QueryResult<TelemetryQuery>,
) -> Reply<Telemetry> {
    gateway.read_telemetry(gateway.resolve_aircraft(&name).await?, query?.0).await.map(Json)
}

/// List the latest position of each aircraft
#[utoipa::path(get, path = "/v1/positions",
    responses((status = 200, description = "In the order of their numbers", body = gerrow_api::FleetPositions)))]
pub async fn list_positions(State(gateway): State<Gateway>) -> Json<gerrow_api::FleetPositions> {
    Json(gateway.update_positions())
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
    AircraftPath(name): AircraftPath,
    path: PathResult<(String, u64)>,
) -> Reply<Aircraft> {
    let (aircraft, (_, time_unix_us)) = (gateway.resolve_aircraft(&name).await?, path?.0);
    gateway.acknowledge_alert(aircraft, time_unix_us, operator).await?;
    let mut summary = gateway.wait_for_statuses(|gateway| gateway.get_aircraft_detail(aircraft)).await?.summary;
    // A follower's journal has the acknowledgement slightly before its statuses do.
    summary.unacknowledged_alert.take_if(|alert| alert.time_unix_us == time_unix_us);
    Ok(Json(summary))
}

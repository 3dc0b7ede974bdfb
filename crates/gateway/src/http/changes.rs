//! The routes with which an administrator changes the fleet in flight.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Extension, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use gerrow_api::changes::{ChangePlan, ChangeProgress, ChangeRequest, FleetChange, FleetOverview};
use gerrow_api::{ApiError, ErrorBody};

use super::routes::{PathResult, parse_json, read_body};
use crate::Gateway;
use crate::changes::ChangeCall;
use crate::operators::{Authenticator, Operator, Rights};

/// Their handlers read the body, once its sender is known.
pub const POST_PATHS: [&str; 2] = ["/v1/fleet/plans", "/v1/fleet/changes"];
/// Twice the largest fleet file.
const MAX_BODY_BYTES: usize = 2 << 20;

pub fn create_router(authenticator: Arc<Authenticator>) -> Router<Gateway> {
    Router::new()
        .route("/v1/fleet", get(describe_fleet))
        .route(POST_PATHS[0], post(plan_change))
        .route(POST_PATHS[1], post(submit_change))
        .route("/v1/fleet/changes/{id}", get(get_change).delete(cancel_change))
        .layer(Extension(authenticator))
}

async fn call_service(gateway: &Gateway, call: ChangeCall) -> Result<Response, ApiError> {
    Ok(([(CONTENT_TYPE, "application/json")], gateway.call_change_service(&call).await?).into_response())
}

/// A gateway without tokens serves only its own machine.
fn authorize_change(authenticator: &Authenticator, operator: &Operator) -> Result<(), ApiError> {
    if authenticator.requires_token() {
        operator.require_rights(Rights::Admin, "a change of the fleet")
    } else {
        Ok(())
    }
}

/// List the hosts and the changes of the fleet
#[utoipa::path(get, path = "/v1/fleet", responses((status = 200, description = "The fleet", body = FleetOverview)))]
pub async fn describe_fleet(State(gateway): State<Gateway>) -> Result<Response, ApiError> {
    call_service(&gateway, ChangeCall::DescribeFleet).await
}

/// Show the steps of a change, without performing them
#[utoipa::path(post, path = "/v1/fleet/plans", request_body = FleetChange,
    responses(
        (status = 200, description = "The plan for this gateway's aircraft", body = ChangePlan),
        (status = 403, description = "The operator lacks the rights `admin`", body = ErrorBody),
        (status = 409, description = "The change is impossible or unsafe for this fleet", body = ErrorBody),
    ))]
pub async fn plan_change(
    State(gateway): State<Gateway>,
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(operator): Extension<Operator>,
    body: Body,
) -> Result<Response, ApiError> {
    authorize_change(&authenticator, &operator)?;
    call_service(&gateway, ChangeCall::Plan(parse_json(&read_body(body, MAX_BODY_BYTES).await?)?)).await
}

/// Change the fleet
///
/// Replies once the change is durable. The gateway then performs it for its own aircraft, so send it to each gateway.
#[utoipa::path(post, path = "/v1/fleet/changes", request_body = ChangeRequest,
    responses(
        (status = 200, description = "The change, also after a repeated request", body = ChangeProgress),
        (status = 403, description = "The operator lacks the rights `admin`", body = ErrorBody),
        (status = 409, description = "The change is impossible, unsafe or stale; nothing has changed", body = ErrorBody),
    ))]
pub async fn submit_change(
    State(gateway): State<Gateway>,
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(operator): Extension<Operator>,
    body: Body,
) -> Result<Response, ApiError> {
    authorize_change(&authenticator, &operator)?;
    let request = parse_json(&read_body(body, MAX_BODY_BYTES).await?)?;
    call_service(&gateway, ChangeCall::Submit { request, operator: operator.name }).await
}

/// Get the progress of a change
#[utoipa::path(get, path = "/v1/fleet/changes/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "The change", body = ChangeProgress)))]
pub async fn get_change(State(gateway): State<Gateway>, id: PathResult<String>) -> Result<Response, ApiError> {
    call_service(&gateway, ChangeCall::GetProgress(id?.0)).await
}

/// Cancel the moves and key rotations of a change that have not begun
#[utoipa::path(delete, path = "/v1/fleet/changes/{id}", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The change", body = ChangeProgress),
        (status = 403, description = "The operator lacks the rights `admin`", body = ErrorBody),
    ))]
pub async fn cancel_change(
    State(gateway): State<Gateway>,
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(operator): Extension<Operator>,
    id: PathResult<String>,
) -> Result<Response, ApiError> {
    authorize_change(&authenticator, &operator)?;
    call_service(&gateway, ChangeCall::Cancel(id?.0)).await
}

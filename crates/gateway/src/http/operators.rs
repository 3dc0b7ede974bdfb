//! The routes with which an administrator lists, adds and revokes operators.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::Extension;
use gerrow_api::{ApiError, ErrorBody};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::routes::{QueryResult, Reply};
use crate::operators::{
    Authenticator, Operator, OperatorEntry, OperatorList, OperatorReport, OperatorRequest, Rights, TokenHash,
};

/// The client draws the token, so that a repeated request adds no second one.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOperator {
    /// 1 to 64 bytes without control characters.
    #[schema(min_length = 1, max_length = 64)]
    name: String,
    rights: Rights,
    token_hash: TokenHash,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NameQuery {
    /// The operator's name.
    name: String,
}

async fn handle_request(
    authenticator: &Authenticator,
    sender: &Operator,
    request: OperatorRequest,
) -> Reply<OperatorReport> {
    sender.require_rights(Rights::Admin, "/v1/operators")?;
    Ok(Json(authenticator.handle_request(request).await?))
}

/// List the fleet's operators
#[utoipa::path(get, path = "/v1/operators",
    responses((status = 200, description = "The operators", body = OperatorReport)))]
pub async fn list_operators(
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(sender): Extension<Operator>,
) -> Reply<OperatorReport> {
    handle_request(&authenticator, &sender, OperatorRequest::List).await
}

/// Add an operator to the fleet
#[utoipa::path(post, path = "/v1/operators", request_body = NewOperator,
    responses(
        (status = 200, description = "The operators, also after a repeated request", body = OperatorReport),
        (status = 409, description = "The name has another token, or this is not the first gateway", body = ErrorBody),
    ))]
pub async fn add_operator(
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(sender): Extension<Operator>,
    body: Bytes,
) -> Reply<OperatorReport> {
    let NewOperator { name, rights, token_hash } =
        serde_json::from_slice(&body).map_err(|error| ApiError::Invalid(format!("the body is invalid: {error}")))?;
    let entries = vec![OperatorEntry { operator: Operator { name, rights }, token_hash, aircraft: None }];
    handle_request(&authenticator, &sender, OperatorRequest::Import(OperatorList { entries, ..Default::default() }))
        .await
}

/// Revoke an operator's tokens
///
/// Repeat it until `unconfirmed_gateways` is empty.
#[utoipa::path(delete, path = "/v1/operators", params(NameQuery),
    responses(
        (status = 200, description = "The operators, also after a repeated request", body = OperatorReport),
        (status = 404, description = "The fleet has never had this operator", body = ErrorBody),
        (status = 409, description = "This is not the first gateway", body = ErrorBody),
    ))]
pub async fn revoke_operator(
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(sender): Extension<Operator>,
    query: QueryResult<NameQuery>,
) -> Reply<OperatorReport> {
    handle_request(&authenticator, &sender, OperatorRequest::Revoke { name: query?.0.name }).await
}

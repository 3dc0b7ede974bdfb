//! Answers the requests that other gateways forward. None is forwarded again.

use std::collections::BTreeSet;
use std::convert::Infallible;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use gerrow_api::ApiError;
use gerrow_journal::inbox::Withdrawal;
use gerrow_journal::replication::GatewayService;
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use tower::ServiceExt;

use crate::Gateway;
use crate::http::MAX_CONNECTIONS;
use crate::http::access::Credential;
use crate::http::stream_runtime::MovableExecutor;

/// Its reply is a [`GatewayState`] in postcard. A request for it has no context, which that of a client always has.
pub const STATE_PATH: &str = "/state";
/// A [`RequestContext`] in postcard and hexadecimal.
pub const CONTEXT_HEADER: &str = "gerrow-context";

#[derive(Serialize, Deserialize)]
pub struct RequestContext {
    pub credential: Credential,
    pub body_bytes: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct GatewayState {
    pub id_prefix: Option<String>,
    /// With the retired ones, whose history it still has.
    pub aircraft: BTreeSet<u32>,
    pub active_aircraft: Vec<u32>,
}

pub async fn serve_connections(gateway: Gateway, routes: Router) {
    while let Some(connection) = gateway.get_group().accept_other_gateway(GatewayService::Api).await {
        let (gateway, routes) = (gateway.clone(), routes.clone());
        let service = service_fn(move |request| {
            let reply = answer_request(gateway.clone(), routes.clone(), request);
            async move { Ok::<_, Infallible>(reply.await.into_response()) }
        });
        let server = Builder::new(MovableExecutor)
            // Each of the other replica's clients may have one, and the probe needs another.
            .max_concurrent_streams(2 * MAX_CONNECTIONS as u32)
            .serve_connection(TokioIo::new(connection.into_byte_stream()), service);
        // The side that connects reports a failure.
        tokio::spawn(server);
    }
}

async fn answer_request(gateway: Gateway, routes: Router, request: Request<Incoming>) -> Result<Response, ApiError> {
    let (mut parts, body) = request.into_parts();
    if parts.uri.path() == STATE_PATH && !parts.headers.contains_key(CONTEXT_HEADER) {
        gateway.get_group().wait_for_leader().await?;
        let state = GatewayState {
            id_prefix: Some(gateway.get_journal_id().await?.format_id_prefix()),
            aircraft: gateway.list_owned_aircraft(),
            active_aircraft: gateway.list_active_aircraft(),
        };
        return Ok(postcard::to_stdvec(&state).expect("its length is known").into_response());
    }
    let context =
        parts.headers.get(CONTEXT_HEADER).and_then(|text| postcard::from_bytes(&hex::decode(text).ok()?).ok());
    let describe_defect = || ApiError::Unavailable("the forwarded request is incomplete".into());
    let RequestContext { credential, body_bytes } = context.ok_or_else(describe_defect)?;
    let (mut chunks, mut bytes) = (Body::new(body).into_data_stream(), Vec::new());
    while bytes.len() < body_bytes {
        bytes.extend(chunks.next().await.and_then(Result::ok).ok_or_else(describe_defect)?);
    }
    let withdrawal = Withdrawal::default();
    parts.extensions.insert(credential);
    parts.extensions.insert(withdrawal.clone());
    tokio::spawn(async move {
        while let Some(Ok(_)) = chunks.next().await {}
        withdrawal.set_flag();
    });
    Ok(routes.oneshot(Request::from_parts(parts, Body::from(bytes))).await.into_response())
}

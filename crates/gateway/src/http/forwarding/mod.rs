//! One API over all gateways (journal/decisions/one-api.md).
//!
//! A replica forwards a request for an aircraft to that aircraft's gateway, and merges the lists and streams of all
//! gateways. It stores nothing of theirs, so every promise about a command is that of the gateway which accepted it.

mod batch;
mod commands;
mod cursor;
mod lists;
mod pages;
mod peer;
mod service;
mod stream;

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{FromRequestParts, Path, RawPathParams, Request, State};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use gerrow_api::{ApiError, ErrorBody, OtherGateway, UnreachableGateway};
use serde::de::DeserializeOwned;
use tower::ServiceExt;

use self::peer::Peer;
use super::access;
use crate::Gateway;
use crate::handle::Roster;
use crate::operators::Authenticator;

/// A path below it is answered by the gateway `index` alone.
pub const SCOPED_ROUTE: &str = "/gateways/{index}/{*path}";
/// Makes a look-up answer with the journal's row, which may be stale. A current state waits until a starting leader has
/// resumed the command, and a cancellation must precede that.
pub const STORED_ROW_PREFERENCE: &str = "gerrow-stored-row";
const HISTORY_PATHS: [&str; 2] = ["/v1/commands", "/v1/history/events"];

pub struct Forwarder {
    gateway: Gateway,
    authenticator: Arc<Authenticator>,
    /// This gateway's own routes.
    local_routes: Router,
    /// By gateway index, with `None` for this gateway.
    peers: Vec<Option<Arc<Peer>>>,
}

/// A request whose body has arrived, so that it can go to several gateways.
#[derive(Clone)]
struct BufferedRequest {
    parts: Parts,
    body: Bytes,
}

impl BufferedRequest {
    fn find_parameter(&self, name: &str) -> Option<String> {
        let mut pairs = form_urlencoded::parse(self.parts.uri.query()?.as_bytes());
        pairs.find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
    }

    /// `None` removes the query parameter `name`.
    fn replace_parameter(mut self, name: &str, value: Option<impl ToString>) -> Self {
        let pairs = form_urlencoded::parse(self.parts.uri.query().unwrap_or_default().as_bytes());
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs(pairs.filter(|(key, _)| key != name))
            .extend_pairs(value.map(|value| (name, value.to_string())))
            .finish();
        let uri = format!("{}?{query}", self.parts.uri.path());
        self.parts.uri = uri.parse().expect("the headers' limit is below a URI's, and the query is encoded");
        self
    }
}

impl Forwarder {
    /// Starts the tasks that connect to the other gateways, and that serve theirs.
    pub fn start_tasks(gateway: Gateway, authenticator: Arc<Authenticator>, local_routes: Router) -> Arc<Self> {
        let membership = gateway.get_group().get_membership();
        let start_peer = |index| (index != membership.gateway_index).then(|| Peer::start_task(gateway.clone(), index));
        let peers = (0..membership.gateways.len().max(1)).map(start_peer).collect();
        tokio::spawn(service::serve_connections(gateway.clone(), local_routes.clone()));
        Arc::new(Self { gateway, authenticator, local_routes, peers })
    }

    /// Returns what this replica last heard from each other gateway.
    fn list_other_gateways(&self) -> Vec<OtherGateway> {
        self.peers.iter().flatten().map(|peer| peer.describe_gateway()).collect()
    }

    fn get_own_index(&self) -> usize {
        self.gateway.get_group().get_membership().gateway_index
    }

    fn find_known_owner(&self, aircraft: u32) -> Option<usize> {
        match self.gateway.is_owner(aircraft) {
            true => Some(self.get_own_index()),
            false => self.peers.iter().flatten().find(|peer| peer.serves_aircraft(aircraft)).map(|peer| peer.index),
        }
    }

    /// Returns the gateway that has the aircraft's whole history, unless that is in doubt. A replica that has just started
    /// serves the aircraft of its old disk, and so does one of a peer, so `roster` must be current.
    fn find_history_owner(&self, roster: &Roster, aircraft: u32) -> Option<usize> {
        let mut peers = self.peers.iter().flatten().filter(|peer| peer.serves_aircraft(aircraft));
        match (peers.next(), peers.next()) {
            _ if self.gateway.find_assigned_gateway(roster, aircraft) == Some(self.get_own_index()) => {
                Some(self.get_own_index())
            }
            (Some(peer), None) => Some(peer.index),
            (Some(_), Some(_)) => None,
            (None, _) => self.gateway.is_owner(aircraft).then_some(self.get_own_index()),
        }
    }

    /// Returns the gateway that answers for the history of `aircraft`.
    async fn fetch_history_owner(&self, aircraft: u32) -> Result<usize, ApiError> {
        let roster = self.gateway.fetch_current_roster().await?;
        let find_owner = || self.find_history_owner(&roster, aircraft);
        let assigned_index = self.gateway.find_assigned_gateway(&roster, aircraft);
        if let Some(index) = find_owner().filter(|&index| assigned_index.is_none_or(|assigned| assigned == index)) {
            return Ok(index);
        }
        let refreshes = join_all(self.peers.iter().flatten().map(|peer| peer.refresh_aircraft())).await;
        match (find_owner(), refreshes.into_iter().find_map(Result::err)) {
            (Some(index), _) if index != self.get_own_index() => Ok(index),
            (_, Some(error)) => Err(ApiError::Unavailable(format!("the aircraft may be served by {error}"))),
            (Some(index), None) => Ok(index),
            (None, None) => self.find_owners([aircraft].into_iter()).await[&aircraft].clone(),
        }
    }

    /// Returns the index of the gateway that serves each of `aircraft`, or of this one if none does.
    async fn find_owners(&self, aircraft: impl Iterator<Item = u32> + Clone) -> HashMap<u32, Result<usize, ApiError>> {
        let find_known_owner = |aircraft| self.find_known_owner(aircraft);
        let mut default_owner = Ok(self.get_own_index());
        if aircraft.clone().any(|aircraft| find_known_owner(aircraft).is_none()) {
            let refreshes = join_all(self.peers.iter().flatten().map(|peer| peer.refresh_aircraft())).await;
            if let Some(error) = refreshes.into_iter().find_map(Result::err) {
                default_owner = Err(ApiError::Unavailable(format!("the aircraft may be served by {error}")));
            }
        }
        aircraft
            .map(|aircraft| (aircraft, find_known_owner(aircraft).map_or_else(|| default_owner.clone(), Ok)))
            .collect()
    }

    async fn send_request(&self, index: usize, request: BufferedRequest) -> Response {
        match &self.peers[index] {
            Some(peer) => peer.send_request(request).await.into_response(),
            None => self.send_locally(request.parts, request.body.into()).await,
        }
    }

    async fn send_locally(&self, mut parts: Parts, body: Body) -> Response {
        // The extensions hold the path's parameters, to which the router would append.
        let extensions = std::mem::take(&mut parts.extensions);
        parts.extensions.insert(peer::get_withdrawal(&extensions));
        self.local_routes.clone().oneshot(Request::from_parts(parts, body)).await.into_response()
    }

    /// Returns the body of a successful reply, and otherwise the whole reply.
    async fn fetch_json<T: DeserializeOwned>(&self, index: usize, request: BufferedRequest) -> Result<T, Response> {
        let response = self.send_request(index, request).await;
        if !response.status().is_success() {
            return Err(response);
        }
        let describe_failure = |error: &dyn std::fmt::Display| {
            ApiError::report_unknown_result(format!("the reply of gateway {index} is incomplete ({error})"))
                .into_response()
        };
        let bytes = to_bytes(response.into_body(), usize::MAX).await.map_err(|error| describe_failure(&error))?;
        serde_json::from_slice(&bytes).map_err(|error| describe_failure(&error))
    }

    async fn describe_failure(&self, index: usize, response: Response) -> UnreachableGateway {
        let hosts = peer::list_hosts(&self.gateway, index);
        UnreachableGateway { index, hosts, error: read_error(response).await.error }
    }

    /// Authenticates the client here too, since another gateway may require no token.
    async fn buffer_request(&self, request: Request) -> Result<BufferedRequest, ApiError> {
        let (mut parts, body) = request.into_parts();
        let operator = access::identify_client(&self.authenticator, &parts).await?;
        let credential =
            access::Credential { forwarded_operator: Some(operator), ..access::Credential::from_parts(&parts) };
        parts.extensions.insert(credential);
        // The replies are parsed, and compressed after that.
        parts.headers.remove("accept-encoding");
        Ok(BufferedRequest { parts, body: super::routes::read_body(body, gerrow_api::MAX_BATCH_BYTES).await? })
    }
}

async fn read_error(response: Response) -> ErrorBody {
    let status = response.status();
    let bytes = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_else(|_| ErrorBody { error: status.to_string(), id_prefix: None })
}

/// A request can reach the gateway that its aircraft has just left. That 404 is not the fleet's answer, so it becomes a 503.
async fn convert_departure(response: Response, gateway_count: usize) -> Response {
    if response.status() != StatusCode::NOT_FOUND {
        return response;
    }
    let message = read_error(response).await.error;
    let index = message.split_once(" has moved to gateway ").and_then(|(_, index)| index.parse::<usize>().ok());
    match index.is_some_and(|index| index < gateway_count) {
        true => ApiError::Unavailable(format!("{message}; retry")),
        false => ApiError::NotFound(message),
    }
    .into_response()
}

/// Returns `path` without any leading `/gateways/INDEX`.
pub fn remove_scope(path: &str) -> &str {
    path.strip_prefix("/gateways/").and_then(|rest| Some(&rest[rest.find('/')?..])).unwrap_or(path)
}

pub async fn forward_scoped_request(
    State(forwarder): State<Arc<Forwarder>>,
    path: super::routes::PathResult<(usize, String)>,
    mut request: Request,
) -> Result<Response, ApiError> {
    let (Path((index, _)), gateway_count) = (path?, forwarder.peers.len());
    if index >= gateway_count {
        return Err(ApiError::NotFound(format!("there is no gateway {index}; expected 0 to {}", gateway_count - 1)));
    }
    let path_and_query = request.uri().path_and_query().map_or("/", |path| remove_scope(path.as_str()));
    *request.uri_mut() = Uri::try_from(path_and_query).expect("it is part of a URI");
    if index == forwarder.get_own_index() {
        let (parts, body) = request.into_parts();
        return Ok(forwarder.send_locally(parts, body).await);
    }
    Ok(forwarder.send_request(index, forwarder.buffer_request(request).await?).await)
}

/// Passes to `next` what this gateway answers alone, also every request that it would reject as malformed.
pub async fn forward_request(
    State(forwarder): State<Arc<Forwarder>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    // Key files of version 1 have no keys between gateways.
    let lacks_keys = forwarder.gateway.get_group().get_membership().gateways.iter().any(Vec::is_empty);
    if forwarder.peers.len() == 1 || lacks_keys || !request.uri().path().starts_with("/v1/") {
        return Ok(next.run(request).await);
    }
    let (mut parts, body) = request.into_parts();
    let aircraft_name = find_aircraft_name(&mut parts).await;
    let mut request = Request::from_parts(parts, body);
    if let Some(name) = aircraft_name {
        let aircraft = async { forwarder.gateway.resolve_aircraft(&name.parse().ok()?).await.ok() }.await;
        if let Some(aircraft) = aircraft.filter(|_| HISTORY_PATHS.contains(&request.uri().path())) {
            let request = forwarder.buffer_request(request).await?;
            return Ok(forwarder.send_request(forwarder.fetch_history_owner(aircraft).await?, request).await);
        }
        if let Some(aircraft) = aircraft.filter(|_| request.uri().path().ends_with("/telemetry")) {
            let request = forwarder.buffer_request(request).await?;
            let index = forwarder.find_owners([aircraft].into_iter()).await[&aircraft].clone()?;
            return Ok(forwarder.merge_telemetry(request, index).await);
        }
        let Some(aircraft) = aircraft.filter(|&aircraft| !forwarder.gateway.is_owner(aircraft)) else {
            return Ok(convert_departure(next.run(request).await, forwarder.peers.len()).await);
        };
        let request = forwarder.buffer_request(request).await?;
        let index = forwarder.find_owners([aircraft].into_iter()).await[&aircraft].clone()?;
        return Ok(convert_departure(forwarder.send_request(index, request).await, forwarder.peers.len()).await);
    }
    let (method, path) = (request.method().clone(), request.uri().path().to_owned());
    if path == "/v1/gateway" {
        request.extensions_mut().insert(forwarder.list_other_gateways());
    }
    let is_command = path == "/v1/command" || path.starts_with("/v1/commands/");
    Ok(match (method, path.as_str()) {
        (Method::GET, "/v1/aircraft" | "/v1/positions") => {
            forwarder.merge_lists(forwarder.buffer_request(request).await?).await
        }
        (Method::GET, "/v1/commands") => {
            forwarder.merge_pages(forwarder.buffer_request(request).await?, &pages::COMMANDS).await?
        }
        (Method::GET, "/v1/history/events") => {
            forwarder.merge_pages(forwarder.buffer_request(request).await?, &pages::EVENTS).await?
        }
        (Method::GET, "/v1/events") => {
            forwarder.clone().merge_streams(forwarder.buffer_request(request).await?).await?
        }
        (Method::POST, "/v1/commands") => forwarder.split_batch(forwarder.buffer_request(request).await?).await,
        (Method::GET | Method::DELETE, _) if is_command => {
            forwarder.forward_to_command(forwarder.buffer_request(request).await?).await
        }
        _ => next.run(request).await,
    })
}

/// Returns the parameter `aircraft` of the path, or of a query that selects by it.
async fn find_aircraft_name(parts: &mut Parts) -> Option<String> {
    if HISTORY_PATHS.contains(&parts.uri.path()) && parts.method == Method::GET {
        let mut pairs = form_urlencoded::parse(parts.uri.query()?.as_bytes());
        return pairs.find(|(key, _)| key == "aircraft").map(|(_, value)| value.into_owned());
    }
    let parameters = RawPathParams::from_request_parts(parts, &()).await.ok()?;
    parameters.iter().find(|(key, _)| *key == "aircraft").map(|(_, value)| value.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1267.
    #[tokio::test]
    async fn only_a_departure_to_an_existing_gateway_becomes_503() {
        for (message, expected_status) in [
            ("aircraft 0 has moved to gateway 1", 503),
            ("aircraft 0 has moved to gateway 2", 404),
            ("aircraft 0 is retired", 404),
        ] {
            let response = convert_departure(ApiError::NotFound(message.into()).into_response(), 2).await;
            assert_eq!(response.status(), expected_status);
            assert!(read_error(response).await.error.starts_with(message));
        }
    }
}

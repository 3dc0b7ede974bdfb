//! Finds the gateway whose journal has a command's ID.

use std::future::ready;
use std::pin::pin;

use axum::extract::{FromRequestParts, Path};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::response::Response;
use futures_util::future::FusedFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use gerrow_api::{Command, OtherGateway};
use gerrow_record::CommandId;

use super::{BufferedRequest, Forwarder};

async fn find_command_id(request: &BufferedRequest) -> Option<CommandId> {
    let path_id = Path::<String>::from_request_parts(&mut request.parts.clone(), &()).await;
    path_id.ok().map(|Path(id)| id).or_else(|| request.find_parameter("id"))?.parse().ok()
}

impl Forwarder {
    /// The reply is 404 only if every gateway says so. A command in this replica's journal takes precedence, unless the ID has the
    /// `id_prefix` of another that has the command too, and serves its aircraft.
    pub(super) async fn forward_to_command(&self, request: BufferedRequest) -> Response {
        let mut lookup = request.clone().replace_parameter("wait_ms", None::<u64>);
        lookup.parts.method = Method::GET;
        lookup.parts.headers.insert("prefer", HeaderValue::from_static(super::STORED_ROW_PREFERENCE));
        let lookup = &lookup;
        let look_up = |index| async move { (index, self.send_request(index, lookup.clone()).await) };
        let find_serving_peer = async {
            let id = find_command_id(&request).await?;
            let indexes = match self.gateway.has_stored_row(id.clone()).await {
                true => Vec::from_iter(self.find_prefix_owner(&id)),
                false => Vec::from_iter(self.peers.iter().flatten().map(|peer| peer.index)),
            };
            let confirm_owner = |index| async move {
                let command: Command = self.fetch_json(index, lookup.clone()).await.ok()?;
                // A gateway keeps the rows of an aircraft that it has transferred.
                (self.find_known_owner(command.aircraft) == Some(index)).then_some(index)
            };
            FuturesUnordered::from_iter(indexes.into_iter().map(confirm_owner)).filter_map(ready).next().await
        };
        // This gateway may be recovering, or have no leader.
        let mut serving_peer = pin!(find_serving_peer.fuse());
        let own_response = tokio::select! {
            response = self.send_request(self.get_own_index(), request.clone()) => response,
            Some(index) = &mut serving_peer => return self.send_request(index, request.clone()).await,
        };
        if own_response.status().is_server_error()
            && !serving_peer.is_terminated()
            && let Some(index) = serving_peer.await
        {
            return self.send_request(index, request.clone()).await;
        }
        if own_response.status() != StatusCode::NOT_FOUND {
            return own_response;
        }
        let mut lookups = FuturesUnordered::from_iter(self.peers.iter().flatten().map(|peer| look_up(peer.index)));
        let mut failure = None;
        while let Some((index, response)) = lookups.next().await {
            match response.status() {
                StatusCode::OK => match self.send_request(index, request.clone()).await {
                    // That gateway has only kept the row of an aircraft that it has transferred.
                    response if response.status() == StatusCode::NOT_FOUND => {}
                    response => return response,
                },
                // The operator has no rights over that gateway's commands.
                StatusCode::NOT_FOUND | StatusCode::FORBIDDEN => {}
                _ => failure = Some(response),
            }
        }
        failure.unwrap_or(own_response)
    }

    fn find_prefix_owner(&self, id: &CommandId) -> Option<usize> {
        let has_prefix =
            |gateway: &OtherGateway| gateway.id_prefix.as_ref().is_some_and(|prefix| id.as_str().starts_with(prefix));
        self.list_other_gateways().into_iter().find(has_prefix).map(|gateway| gateway.index)
    }
}

//! Finds the gateway whose journal has a command's ID.

use std::pin::pin;

use axum::http::{Method, StatusCode};
use axum::response::Response;
use futures_util::future::FusedFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use gerrow_api::{Command, OtherGateway};

use super::{BufferedRequest, Forwarder};

impl Forwarder {
    /// The reply is 404 only if every gateway says so. This gateway's own command takes precedence, unless the ID has the
    /// `id_prefix` of another that has the command too, and serves its aircraft.
    pub(super) async fn forward_to_command(&self, request: BufferedRequest) -> Response {
        let mut lookup = request.clone().replace_parameter("wait_ms", None::<u64>);
        lookup.parts.method = Method::GET;
        let lookup = &lookup;
        let look_up = |index| async move { (index, self.send_request(index, lookup.clone()).await) };
        let look_up_by_prefix = async {
            let index = self.find_prefix_owner(&request)?;
            let command: Command = self.fetch_json(index, lookup.clone()).await.ok()?;
            // A gateway keeps the rows of an aircraft that it has transferred.
            (self.find_known_owner(command.aircraft) == Some(index)).then_some(index)
        };
        // This gateway may be recovering, or have no leader.
        let mut by_prefix = pin!(look_up_by_prefix.fuse());
        let own_response = tokio::select! {
            response = self.send_request(self.get_own_index(), request.clone()) => response,
            Some(index) = &mut by_prefix => return self.send_request(index, request.clone()).await,
        };
        if own_response.status().is_server_error()
            && !by_prefix.is_terminated()
            && let Some(index) = by_prefix.await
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

    fn find_prefix_owner(&self, request: &BufferedRequest) -> Option<usize> {
        let path_id = request.parts.uri.path().strip_prefix("/v1/commands/").map(String::from);
        let id = path_id.or_else(|| request.find_parameter("id"))?;
        let has_prefix =
            |gateway: &OtherGateway| gateway.id_prefix.as_ref().is_some_and(|prefix| id.starts_with(prefix));
        self.list_other_gateways().into_iter().find(has_prefix).map(|gateway| gateway.index)
    }
}

//! Finds the gateway whose journal has a command's ID.

use axum::http::{Method, StatusCode};
use axum::response::Response;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;

use super::{BufferedRequest, Forwarder};

impl Forwarder {
    /// The reply is 404 only if every gateway says so. This gateway's own command takes precedence.
    pub(super) async fn forward_to_command(&self, request: BufferedRequest) -> Response {
        let own_response = self.send_request(self.get_own_index(), request.clone()).await;
        if own_response.status() != StatusCode::NOT_FOUND {
            return own_response;
        }
        let mut lookup = request.clone().replace_parameter("wait_ms", None::<u64>);
        lookup.parts.method = Method::GET;
        let lookup = &lookup;
        let look_up = |index| async move { (index, self.send_request(index, lookup.clone()).await) };
        let mut lookups = FuturesOrdered::from_iter(self.peers.iter().flatten().map(|peer| look_up(peer.index)));
        let mut failure = None;
        while let Some((index, response)) = lookups.next().await {
            match response.status() {
                StatusCode::OK => return self.send_request(index, request).await,
                // The operator has no rights over that gateway's commands.
                StatusCode::NOT_FOUND | StatusCode::FORBIDDEN => {}
                _ => failure = Some(response),
            }
        }
        failure.unwrap_or(own_response)
    }
}

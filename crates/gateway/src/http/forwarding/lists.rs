//! The lists of all gateways' aircraft, and of one aircraft's telemetry.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use gerrow_api::{ReplicaState, Telemetry, UnreachableGateway};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{BufferedRequest, Forwarder};

/// The fields of `Fleet` and `FleetPositions`. An aircraft's text is copied unparsed.
#[derive(Default, Serialize, Deserialize)]
struct List {
    aircraft: Vec<Box<RawValue>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replica_states: Option<Vec<ReplicaState>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unreachable_gateways: Vec<UnreachableGateway>,
}

#[derive(Deserialize)]
struct NumberedItem {
    number: u32,
}

impl Forwarder {
    /// A failure of this gateway is the reply, so that the client asks another replica.
    pub(super) async fn merge_lists(&self, mut request: BufferedRequest) -> Response {
        // It can ask for only the changes since a version of one replica.
        request.parts.headers.remove("prefer");
        let fetches = (0..self.peers.len()).map(|index| self.fetch_json::<List>(index, request.clone()));
        let mut merged = List::default();
        for (index, result) in join_all(fetches).await.into_iter().enumerate() {
            match result {
                Ok(list) => {
                    merged.aircraft.extend(list.aircraft);
                    if index == self.get_own_index() {
                        merged.replica_states = list.replica_states;
                    }
                }
                Err(response) if index == self.get_own_index() => return response,
                Err(response) => merged.unreachable_gateways.push(self.describe_failure(index, response).await),
            }
        }
        // Two gateways list an aircraft for a moment while it moves between them.
        let add_number =
            |item: Box<RawValue>| (serde_json::from_str(item.get()).ok().map(|NumberedItem { number }| number), item);
        merged.aircraft = BTreeMap::from_iter(merged.aircraft.into_iter().map(add_number)).into_values().collect();
        Json(merged).into_response()
    }

    /// Each gateway keeps the points of the time in which it has served the aircraft. A failure of `owner_index` is the reply.
    pub(super) async fn merge_telemetry(&self, request: BufferedRequest, owner_index: usize) -> Response {
        let fetches = (0..self.peers.len()).map(|index| self.fetch_json::<Telemetry>(index, request.clone()));
        let mut results = Vec::from_iter(join_all(fetches).await.into_iter().enumerate());
        let mut merged = match results.remove(owner_index).1 {
            Ok(telemetry) => telemetry,
            Err(response) => return response,
        };
        for (index, result) in results {
            match result {
                Ok(telemetry) => merged.points.extend(telemetry.points),
                // That gateway has never served the aircraft, or the operator has no rights there.
                Err(response) if [StatusCode::NOT_FOUND, StatusCode::FORBIDDEN].contains(&response.status()) => {}
                Err(response) => merged.unreachable_gateways.push(self.describe_failure(index, response).await),
            }
        }
        merged.points.sort_by_key(|point| point.time_unix_ms);
        Json(merged).into_response()
    }
}

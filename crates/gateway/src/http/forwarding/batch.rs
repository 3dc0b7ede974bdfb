//! Splits a batch among the gateways of its aircraft.

use std::collections::{BTreeMap, HashMap};

use axum::Json;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use gerrow_api::{BatchReply, BatchResult, ErrorBody};

use super::{BufferedRequest, Forwarder, read_error};
use crate::http::batch::RawBatch;

impl Forwarder {
    pub(super) async fn split_batch(&self, request: BufferedRequest) -> Response {
        let own_index = self.get_own_index();
        let Ok(raw_batch) = RawBatch::parse_body(&request.body) else {
            return self.send_request(own_index, request).await;
        };
        // An empty batch has the errors that concern the whole request.
        let empty_batch = BufferedRequest { body: r#"{"commands": []}"#.into(), ..request.clone() };
        if let Err(response) = self.fetch_json::<BatchReply>(own_index, empty_batch).await {
            return response;
        }
        let commands = raw_batch.parse_commands();
        let names = Vec::from_iter(commands.iter().flatten().map(|command| &command.aircraft));
        let roster = match self.gateway.fetch_roster(names.into_iter()).await {
            Ok(roster) => roster,
            Err(error) => return error.into_response(),
        };
        let aircraft = Vec::from_iter(
            commands.iter().map(|command| roster.resolve_aircraft(&command.as_ref().ok()?.aircraft).ok()),
        );
        let owners: HashMap<_, _> = self.find_owners(aircraft.iter().flatten().copied()).await;
        let (mut parts, mut results) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), BTreeMap::new());
        for (position, (aircraft, command)) in aircraft.into_iter().zip(raw_batch.commands).enumerate() {
            match aircraft.map_or(Ok(own_index), |aircraft| owners[&aircraft].clone()) {
                Ok(index) => parts.entry(index).or_default().extend([(position, command)]),
                Err(error) => _ = results.insert(position, BatchResult::from(Err(error))),
            }
        }
        let submissions = parts.into_iter().map(|(index, (positions, commands))| {
            let body = serde_json::to_vec(&RawBatch { commands }).expect("it has string keys").into();
            self.submit_part(index, BufferedRequest { parts: request.parts.clone(), body }, positions)
        });
        results.extend(join_all(submissions).await.into_iter().flatten());
        Json(BatchReply { results: results.into_values().collect() }).into_response()
    }

    /// Returns a result for each of `positions`, the indexes of the commands in the whole batch.
    async fn submit_part(
        &self,
        index: usize,
        request: BufferedRequest,
        positions: Vec<usize>,
    ) -> Vec<(usize, BatchResult)> {
        let results = match self.fetch_json::<BatchReply>(index, request).await {
            Ok(reply) => reply.results,
            Err(response) => {
                let (status, ErrorBody { error, id_prefix }) = (response.status().as_u16(), read_error(response).await);
                vec![BatchResult { status, command: None, error: Some(error), id_prefix }; positions.len()]
            }
        };
        positions.into_iter().zip(results).collect()
    }
}

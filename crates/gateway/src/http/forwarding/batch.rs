//! Splits a batch among the gateways of its aircraft.

use std::collections::{BTreeMap, HashMap};

use axum::Json;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use gerrow_api::{BatchReply, BatchResult, ErrorBody};
use serde_json::value::RawValue;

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
        let (mut known_owners, mut unknown_owners) = (Vec::new(), Vec::new());
        // One answer for each aircraft keeps its commands in one part, and so in order.
        let mut owners = HashMap::new();
        for (position, (aircraft, command)) in aircraft.into_iter().zip(raw_batch.commands).enumerate() {
            match aircraft.map(|own| (own, *owners.entry(own).or_insert_with(|| self.find_known_owner(own)))) {
                None => known_owners.push((own_index, position, command)),
                Some((_, Some(index))) => known_owners.push((index, position, command)),
                Some((aircraft, None)) => unknown_owners.push((aircraft, position, command)),
            }
        }
        // The search for an owner waits for every gateway.
        let submit_others = async {
            let aircraft = Vec::from_iter(unknown_owners.iter().map(|(aircraft, ..)| *aircraft));
            let owners = self.find_owners(aircraft.into_iter()).await;
            let (mut found_owners, mut results) = (Vec::new(), Vec::new());
            for (aircraft, position, command) in unknown_owners {
                match owners[&aircraft].clone() {
                    Ok(index) => found_owners.push((index, position, command)),
                    Err(error) => results.push((position, BatchResult::from(Err(error)))),
                }
            }
            results.extend(self.submit_parts(&request, found_owners).await);
            results
        };
        let (results, other_results) = tokio::join!(self.submit_parts(&request, known_owners), submit_others);
        let results = BTreeMap::from_iter(results.into_iter().chain(other_results));
        Json(BatchReply { results: results.into_values().collect() }).into_response()
    }

    /// Each of `commands` has the index of its gateway, and its position in the whole batch.
    async fn submit_parts(
        &self,
        request: &BufferedRequest,
        commands: Vec<(usize, usize, Box<RawValue>)>,
    ) -> Vec<(usize, BatchResult)> {
        let mut parts = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (index, position, command) in commands {
            parts.entry(index).or_default().extend([(position, command)]);
        }
        let submissions = parts.into_iter().map(|(index, (positions, commands))| {
            let body = serde_json::to_vec(&RawBatch { commands }).expect("it has string keys").into();
            self.submit_part(index, BufferedRequest { parts: request.parts.clone(), body }, positions)
        });
        join_all(submissions).await.into_iter().flatten().collect()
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

//! One stream of all gateways' events.
//!
//! A merged event ID has each gateway's own, separated by commas. A gateway that is unreachable at the start of a new stream
//! gets a position from before that start, so that the client misses nothing of its outage.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderValue;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use eventsource_stream::Eventsource;
use futures_util::StreamExt;
use gerrow_api::{ApiError, UnreachableGateway};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::{BufferedRequest, Forwarder};
use crate::handle::StreamId;
use crate::http::events::{KEEP_ALIVE_INTERVAL, STREAM_HEADERS};

const ID_HEADER: &str = "last-event-id";
const RECONNECT_INTERVAL: Duration = Duration::from_millis(250);
/// It replays a gateway's whole journal.
const START_ID: &str = "0";
const QUEUE_CAPACITY: usize = 256;

enum Input {
    Event(eventsource_stream::Event),
    /// With the ID from which its stream will continue.
    Unreachable(UnreachableGateway, String),
    /// This gateway's own stream, which also checks the client's token, has ended.
    End,
}

struct Merger {
    inputs: mpsc::Receiver<(usize, Input)>,
    ids: Vec<String>,
    own_index: usize,
    /// By gateway: its `ready`, or null while it is unreachable, or `None` during its catch-up.
    ready_states: Vec<Option<Value>>,
    is_ready_due: bool,
    _readers: JoinSet<()>,
}

fn set_event_id(mut request: BufferedRequest, id: &str) -> BufferedRequest {
    request.parts.headers.insert(ID_HEADER, HeaderValue::from_str(id).expect("a stream's ID is ASCII"));
    request
}

impl Forwarder {
    pub(super) async fn merge_streams(self: Arc<Self>, request: BufferedRequest) -> Result<Response, ApiError> {
        let header = request.parts.headers.get(ID_HEADER).map(|value| String::from_utf8_lossy(value.as_bytes()));
        let mut ids = Vec::from_iter(header.unwrap_or_default().split(',').map(String::from));
        ids.iter().filter(|id| !id.is_empty()).try_for_each(|id| id.parse::<StreamId>().map(drop))?;
        // A gateway replays everything for an ID that is not from its journal.
        ids.resize(self.peers.len(), ids[0].clone());
        let own_index = self.get_own_index();
        let own_response = self.send_request(own_index, set_event_id(request.clone(), &ids[own_index])).await;
        if !own_response.status().is_success() {
            return Ok(own_response);
        }
        let ((sender, inputs), mut readers) = (mpsc::channel(QUEUE_CAPACITY), JoinSet::new());
        for peer in self.peers.iter().flatten() {
            readers.spawn(self.clone().follow_peer(
                peer.index,
                request.clone(),
                ids[peer.index].clone(),
                sender.clone(),
            ));
        }
        readers.spawn(async move {
            pass_events(own_index, own_response, &mut String::new(), &sender).await;
            let _ = sender.send((own_index, Input::End)).await;
        });
        let ready_states = vec![None; ids.len()];
        let merger = Merger { inputs, ids, own_index, ready_states, is_ready_due: false, _readers: readers };
        let events = futures_util::stream::unfold(merger, |mut merger| async {
            Some((Ok::<_, Infallible>(merger.wait_for_event().await?), merger))
        });
        let stream = Sse::new(events).keep_alive(KeepAlive::new().interval(KEEP_ALIVE_INTERVAL));
        Ok((STREAM_HEADERS, stream).into_response())
    }

    async fn follow_peer(
        self: Arc<Self>,
        index: usize,
        request: BufferedRequest,
        mut id: String,
        sender: mpsc::Sender<(usize, Input)>,
    ) {
        let mut is_reported = false;
        loop {
            let response = self.send_request(index, set_event_id(request.clone(), &id)).await;
            if response.status().is_success() {
                is_reported = false;
                pass_events(index, response, &mut id, &sender).await;
            } else if !std::mem::replace(&mut is_reported, true) {
                if id.is_empty() {
                    id = START_ID.into();
                }
                let gateway = self.describe_failure(index, response).await;
                let _ = sender.send((index, Input::Unreachable(gateway, id.clone()))).await;
            }
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
    }
}

/// Keeps the last event ID in `id`, and returns at the end of the stream.
async fn pass_events(index: usize, response: Response, id: &mut String, sender: &mpsc::Sender<(usize, Input)>) {
    let mut events = response.into_body().into_data_stream().eventsource();
    while let Some(Ok(event)) = events.next().await {
        if !event.id.is_empty() {
            id.clone_from(&event.id);
        }
        let _ = sender.send((index, Input::Event(event))).await;
    }
}

impl Merger {
    async fn wait_for_event(&mut self) -> Option<Event> {
        loop {
            if self.is_ready_due && self.ready_states.iter().all(Option::is_some) {
                self.is_ready_due = false;
                let states = self.ready_states.iter().flatten();
                let mut data = self.ready_states[self.own_index].clone()?;
                data["incomplete_aircraft"] =
                    states.filter_map(|state| state["incomplete_aircraft"].as_array()).flatten().cloned().collect();
                return Some(Event::default().event("ready").data(data.to_string()).id(self.ids.join(",")));
            }
            match self.inputs.recv().await? {
                (_, Input::End) => return None,
                (index, Input::Unreachable(gateway, id)) => {
                    (self.ready_states[index], self.ids[index]) = (Some(Value::Null), id);
                    return Some(Event::default().event("gateway_unreachable").data(json!(gateway).to_string()));
                }
                (index, Input::Event(event)) => {
                    let has_new_id = !event.id.is_empty() && event.id != self.ids[index];
                    if has_new_id {
                        self.ids[index] = event.id;
                    }
                    if event.event == "ready" {
                        (self.ready_states[index], self.is_ready_due) =
                            (Some(serde_json::from_str(&event.data).ok()?), true);
                        continue;
                    }
                    let merged = Event::default().event(event.event).data(event.data);
                    // A client must not resume from an ID that lacks a gateway's position.
                    let is_complete = self.ids.iter().all(|id| !id.is_empty());
                    return Some(if has_new_id && is_complete { merged.id(self.ids.join(",")) } else { merged });
                }
            }
        }
    }
}

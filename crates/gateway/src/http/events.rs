//! The event stream.
//!
//! The journal is its own event log: each row holds the ID of its latest change, and all of its stages. A reader that
//! resumes, or falls behind, gets the commands and events after its last ID. Aircraft are state, not history, so such a
//! reader gets the current state of each. Nothing is stored for the stream, and no ID ever expires.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::body::to_bytes;
use axum::extract::{Extension, Request, State};
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, RETRY_AFTER};
use axum::middleware::Next;
use axum::response::sse::{Event, Sse};
use axum::response::{IntoResponse, Response};
use gerrow_api::{ApiError, Command, Update};
use gerrow_record::CommandState;
use serde::Serialize;
use serde_json::json;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::sync::broadcast::Receiver;
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep_until};

use super::access::Credential;
use super::find_preference;
use super::stream_runtime::move_current_task;
use crate::Gateway;
use crate::handle::StreamId;
use crate::operators::Authenticator;

/// How often the stream sends a comment.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// How often the stream checks its token again, and how old the replicas' tokens may be at that check.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(750);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Without the first, nginx holds events back until its buffer is full. The second keeps commands off a connection that has
/// moved to the streams' runtime.
pub const STREAM_HEADERS: [(&str, &str); 2] = [("x-accel-buffering", "no"), ("connection", "close")];
const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Each page of a catch-up asks the leader's driver, whose queue the commands share.
static CATCH_UP_PERMITS: Semaphore = Semaphore::const_new(64);

/// The fields of one server-sent event.
#[derive(utoipa::ToSchema)]
#[expect(dead_code, reason = "it only describes the stream")]
struct StreamEvent {
    event: String,
    /// A JSON object.
    data: String,
    id: Option<String>,
}

/// Follow commands and aircraft
///
/// Server-sent events. `command` holds a `Command` after each change. `restored` holds the `Command` with which the
/// gateway restored a reverted setpoint. `aircraft` holds an `Aircraft`: each one at the start, then after each change.
/// `event` holds a stored `AircraftEvent`. `ready` ends the catch-up, and holds `id_prefix` and `incomplete_aircraft`.
/// With `Accept: text/event-stream`, a 429 or a 503 becomes a stream whose only event is `unavailable`.
/// That event also ends a stream that has waited too long for its turn to catch up.
/// With `Prefer: changes`, the stream lacks the initial `aircraft` events, and is compressed if the client accepts gzip.
#[utoipa::path(get, path = "/v1/events",
    params(("Last-Event-ID" = Option<String>, Header, description = "Resume after this event; 0, or an ID that is not from this journal, replays every command and event")),
    responses((status = 200, description = "The stream", content_type = "text/event-stream", body = StreamEvent)))]
pub async fn stream_events(
    State(gateway): State<Gateway>,
    Extension(authenticator): Extension<Arc<Authenticator>>,
    Extension(credential): Extension<Credential>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let header = headers.get("last-event-id").filter(|value| !value.is_empty());
    // After the other gateways' removal, a client still has a merged ID, whose first element is the first gateway's.
    let parse_first_id = |text: &str| text.split_once(',').map_or(text, |(first, _)| first).parse();
    let resumed_id = header.map(|value| parse_first_id(&String::from_utf8_lossy(value.as_bytes()))).transpose()?;
    let (position, phase) = match resumed_id {
        Some(id) => (gateway.get_group().wait_until_current().await.map(|()| id)?, Phase::Resuming),
        None => (gateway.get_last_stream_id().await?, Phase::CatchingUp),
    };
    let command_runtime = Handle::current();
    move_current_task().await;
    let mut keep_alive = tokio::time::interval(KEEP_ALIVE_INTERVAL);
    keep_alive.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let updates = gateway.subscribe_updates();
    let subscription = Subscription {
        gateway,
        command_runtime,
        authenticator,
        credential,
        prefers_changes: find_preference(&headers, "changes").is_some(),
        next_check_time: Instant::now(),
        updates,
        keep_alive,
        position,
        phase,
        queue: VecDeque::new(),
    };
    let stream = Sse::new(futures_util::stream::unfold(Some(subscription), async |subscription| {
        let mut subscription = subscription?;
        match subscription.wait_for_event().await {
            Ok(event) => Some((Ok::<_, ApiError>(event), Some(subscription))),
            Err(error @ ApiError::Overloaded(_)) => {
                let event = create_event("unavailable", &json!({"error": error.to_string()}));
                Some((Ok(event.retry(OVERLOAD_RETRY_INTERVAL)), None))
            }
            Err(_) => None,
        }
    }));
    Ok((STREAM_HEADERS, stream))
}

/// A standard `EventSource` reconnects after the end of a stream, and never after a status other than 200.
pub async fn convert_outage(request: Request, next: Next) -> Response {
    let is_event_source = super::forwarding::remove_scope(request.uri().path()) == "/v1/events"
        && request.headers().get(ACCEPT).is_some_and(|value| value == "text/event-stream");
    let response = next.run(request).await;
    if !is_event_source || !response.headers().contains_key(RETRY_AFTER) {
        return response;
    }
    let body = to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default();
    let event =
        Event::default().event("unavailable").retry(RECOVERY_POLL_INTERVAL).data(String::from_utf8_lossy(&body));
    Sse::new(futures_util::stream::iter([Ok::<_, ApiError>(event)])).into_response()
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// The replay has yet to check that the journal has caught up from the aircraft.
    Resuming,
    /// It has not, and is checked again at this time. Meanwhile the stream has only `aircraft` events.
    AwaitingRecovery(Instant),
    /// The stream reads the journal.
    CatchingUp,
    Live,
}

struct Subscription {
    gateway: Gateway,
    command_runtime: Handle,
    authenticator: Arc<Authenticator>,
    credential: Credential,
    prefers_changes: bool,
    next_check_time: Instant,
    updates: Receiver<Update>,
    keep_alive: Interval,
    position: StreamId,
    phase: Phase,
    queue: VecDeque<Event>,
}

impl Subscription {
    async fn wait_for_event(&mut self) -> Result<Event, ApiError> {
        loop {
            self.check_token().await?;
            if let Some(event) = self.queue.pop_front() {
                return Ok(event);
            }
            let wake_time = match self.phase {
                Phase::Live => self.next_check_time,
                Phase::AwaitingRecovery(time) if Instant::now() < time => time.min(self.next_check_time),
                _ => {
                    self.read_changes().await?;
                    continue;
                }
            };
            tokio::select! {
                _ = self.keep_alive.tick() => return Ok(Event::default().comment("")),
                () = sleep_until(wake_time) => {}
                // Another replica may have the changes that this one no longer gets.
                error = self.gateway.get_group().wait_for_outage() => return Err(error),
                update = self.updates.recv() => self.queue_update(&update.unwrap_or(Update::Reload)),
            }
        }
    }

    async fn check_token(&mut self) -> Result<(), ApiError> {
        let now = Instant::now();
        if now >= self.next_check_time {
            if self.authenticator.requires_token() {
                let oldest_time = now.checked_sub(TOKEN_CHECK_INTERVAL).unwrap_or(now);
                // Commands queue for the same refresh, and must not wait for this task's turn.
                let authenticator = self.authenticator.clone();
                let refresh =
                    self.command_runtime.spawn(async move { authenticator.wait_until_current(oldest_time).await });
                refresh.await.map_err(|error| ApiError::Unavailable(format!("can't check tokens: {error}")))??;
            }
            self.credential.authenticate_client(&self.authenticator)?;
            self.next_check_time = now + TOKEN_CHECK_INTERVAL;
        }
        Ok(())
    }

    async fn read_changes(&mut self) -> Result<(), ApiError> {
        // A follower would hold its permit for a round trip.
        let permit = if self.gateway.is_leader() { CATCH_UP_PERMITS.acquire().await.ok() } else { None };
        let recovery = self.gateway.get_recovery(None).await?;
        drop(permit);
        if self.phase != Phase::CatchingUp && recovery.pending_aircraft.is_some() {
            let phase = Phase::AwaitingRecovery(Instant::now() + RECOVERY_POLL_INTERVAL);
            if std::mem::replace(&mut self.phase, phase) == Phase::Resuming {
                self.updates = self.gateway.subscribe_updates();
                self.queue_fleet().await?;
            }
            return Ok(());
        }
        if let Phase::AwaitingRecovery(_) = self.phase {
            self.phase = Phase::Resuming;
        }
        // Subscribing first leaves no gap between the journal and the live updates; the IDs remove the overlap.
        self.updates = self.gateway.subscribe_updates();
        let updates;
        (self.position, updates) = self.gateway.list_updates(self.position).await?;
        for update in &updates {
            let Update::Command(command) = update else {
                self.queue_update(update);
                continue;
            };
            let masked = Command::clone(command).mask_state(&recovery.unconfirmed_ids);
            // A client would stop waiting at `unknown`, and the row soon changes again.
            let is_masked = recovery.pending_aircraft.is_some() && masked.state != command.state;
            // The aircraft's new gateway has the row's later states.
            let is_obsolete =
                !command.state.is_final() && self.gateway.check_row_owner(Command::clone(command)).is_err();
            if is_masked || is_obsolete {
                self.position.event_id = command.event_id;
            } else {
                self.queue_command(&masked);
            }
        }
        if updates.len() < crate::handle::MAX_PAGE_ROWS as usize {
            self.phase = Phase::Live;
            self.queue_fleet().await?;
            let id_prefix = recovery.journal_id.format_id_prefix();
            let data = json!({"id_prefix": id_prefix, "incomplete_aircraft": recovery.incomplete_aircraft});
            self.queue.push_back(create_event("ready", &data).id(self.position.to_string()));
        }
        Ok(())
    }

    async fn queue_fleet(&mut self) -> Result<(), ApiError> {
        if self.prefers_changes {
            return Ok(());
        }
        let fleet = self.gateway.wait_for_statuses(Gateway::list_aircraft).await?;
        self.queue.extend(fleet.iter().map(|aircraft| create_event("aircraft", aircraft)));
        Ok(())
    }

    fn queue_update(&mut self, update: &Update) {
        let is_waiting = matches!(self.phase, Phase::AwaitingRecovery(_));
        match update {
            Update::Command(_) | Update::Event(_) if is_waiting => {}
            Update::Command(command) => self.queue_command(command),
            Update::Event(event) if event.event_id > self.position.event_id => {
                self.position.event_id = event.event_id;
                self.queue.push_back(create_event("event", &**event).id(self.position.to_string()));
            }
            Update::Event(_) => {}
            Update::Aircraft(aircraft) => self.queue.push_back(create_event("aircraft", &**aircraft)),
            Update::Reload => self.phase = if is_waiting { Phase::Resuming } else { Phase::CatchingUp },
        }
    }

    fn queue_command(&mut self, command: &Command) {
        if command.event_id > self.position.event_id {
            self.position.event_id = command.event_id;
            if command.restores.is_some() && command.state == CommandState::Executed {
                self.queue.push_back(create_event("restored", command));
            }
            self.queue.push_back(create_event("command", command).id(self.position.to_string()));
        }
    }
}

fn create_event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).data(serde_json::to_string(data).expect("the API's types have string keys"))
}

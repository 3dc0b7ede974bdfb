//! The event stream.
//!
//! The journal is its own event log: each row holds the ID of its latest change, and all of its stages. A reader that
//! resumes, or falls behind, gets the commands and events after its last ID. Aircraft are state, not history, so such a
//! reader gets the current state of each. Nothing is stored for the stream, and no ID ever expires.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{Event, Sse};
use gerrow_record::CommandState;
use serde::Serialize;
use tokio::sync::broadcast::Receiver;
use tokio::time::{Instant, Interval, MissedTickBehavior, sleep_until};

use super::access::authenticate_headers;
use crate::Gateway;
use crate::api::{ApiError, Command, Update};
use crate::operators::Authenticator;

/// How often the stream sends a comment.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// How often the stream checks its token again, and how old the replicas' tokens may be at that check.
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_millis(750);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(250);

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
/// `event` holds a stored `AircraftEvent`. `ready` ends the catch-up.
#[utoipa::path(get, path = "/v1/events",
    params(("Last-Event-ID" = Option<u64>, Header, description = "Resume after this event; 0, or an ID that is not from this journal, replays every command and event")),
    responses((status = 200, description = "The stream", content_type = "text/event-stream", body = StreamEvent)))]
pub async fn stream_events(
    State(gateway): State<Gateway>,
    Extension(authenticator): Extension<Arc<Authenticator>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    let event_id_header = headers.get("last-event-id").filter(|value| !value.is_empty());
    let is_resuming = event_id_header.is_some();
    let last_event_id = match event_id_header {
        None => gateway.get_last_event_id().await?,
        Some(value) => {
            let event_id = value.to_str().ok().and_then(|text| text.parse().ok());
            let event_id = event_id
                .ok_or_else(|| ApiError::Invalid(format!("Last-Event-ID is {value:?}; expected an event's ID")))?;
            gateway.verify_replay(event_id).await?;
            event_id
        }
    };
    let mut keep_alive = tokio::time::interval(KEEP_ALIVE_INTERVAL);
    keep_alive.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let updates = gateway.subscribe_updates();
    let subscription = Subscription {
        gateway,
        authenticator,
        headers,
        next_check_time: Instant::now(),
        updates,
        keep_alive,
        last_event_id,
        is_behind: true,
        is_resuming,
        recovery_poll_time: None,
        queue: VecDeque::new(),
    };
    let stream = Sse::new(futures_util::stream::unfold(subscription, |mut subscription| async {
        let event = subscription.wait_for_event().await.ok()?;
        Some((Ok::<_, ApiError>(event), subscription))
    }));
    // Without this header, nginx holds events back until its buffer is full.
    Ok(([("x-accel-buffering", "no")], stream))
}

struct Subscription {
    gateway: Gateway,
    authenticator: Arc<Authenticator>,
    headers: HeaderMap,
    next_check_time: Instant,
    updates: Receiver<Update>,
    keep_alive: Interval,
    last_event_id: u64,
    is_behind: bool,
    /// Whether the replay that `Last-Event-ID` requests has not ended.
    is_resuming: bool,
    /// Set while that replay waits for the journal to catch up. The stream then has only `aircraft` events.
    recovery_poll_time: Option<Instant>,
    queue: VecDeque<Event>,
}

impl Subscription {
    async fn wait_for_event(&mut self) -> Result<Event, ApiError> {
        loop {
            self.check_token().await?;
            if let Some(event) = self.queue.pop_front() {
                return Ok(event);
            }
            if self.is_behind {
                self.read_changes().await?;
                continue;
            }
            tokio::select! {
                _ = self.keep_alive.tick() => return Ok(Event::default().comment("")),
                () = sleep_until(self.next_check_time) => {}
                () = sleep_until(self.recovery_poll_time.unwrap_or(self.next_check_time)) => {
                    self.is_behind = self.recovery_poll_time.is_some();
                }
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
                self.authenticator.wait_until_current(&self.gateway, oldest_time).await?;
            }
            authenticate_headers(&self.authenticator, &self.headers)?;
            self.next_check_time = now + TOKEN_CHECK_INTERVAL;
        }
        Ok(())
    }

    async fn read_changes(&mut self) -> Result<(), ApiError> {
        let recovery = self.gateway.get_recovery(None).await?;
        if self.is_resuming && recovery.pending_aircraft.is_some() {
            self.is_behind = false;
            if self.recovery_poll_time.replace(Instant::now() + RECOVERY_POLL_INTERVAL).is_none() {
                self.updates = self.gateway.subscribe_updates();
                self.queue_fleet().await?;
            }
            return Ok(());
        }
        self.recovery_poll_time = None;
        // Subscribing first leaves no gap between the journal and the live updates; the IDs remove the overlap.
        self.updates = self.gateway.subscribe_updates();
        // Such an ID says nothing about any row.
        if self.gateway.is_foreign_event_id(self.last_event_id).await? {
            self.last_event_id = 0;
        }
        let updates = self.gateway.list_updates(self.last_event_id).await?;
        for update in &updates {
            let Update::Command(command) = update else {
                self.queue_update(update);
                continue;
            };
            let masked = Command::clone(command).mask_state(&recovery.unconfirmed_ids);
            // A client would stop waiting at `unknown`, and the row soon changes again.
            if recovery.pending_aircraft.is_some() && masked.state != command.state {
                self.last_event_id = command.event_id;
            } else {
                self.queue_command(&masked);
            }
        }
        if updates.len() < crate::handle::MAX_PAGE_ROWS as usize {
            (self.is_behind, self.is_resuming) = (false, false);
            self.queue_fleet().await?;
            self.queue.push_back(Event::default().event("ready").data("{}").id(self.last_event_id.to_string()));
        }
        Ok(())
    }

    async fn queue_fleet(&mut self) -> Result<(), ApiError> {
        let fleet = self.gateway.wait_for_statuses(Gateway::list_aircraft).await?;
        self.queue.extend(fleet.iter().map(|aircraft| create_event("aircraft", aircraft)));
        Ok(())
    }

    fn queue_update(&mut self, update: &Update) {
        match update {
            Update::Command(_) | Update::Event(_) if self.recovery_poll_time.is_some() => {}
            Update::Command(command) => self.queue_command(command),
            Update::Event(event) if event.event_id > self.last_event_id => {
                self.last_event_id = event.event_id;
                self.queue.push_back(create_event("event", &**event).id(event.event_id.to_string()));
            }
            Update::Event(_) => {}
            Update::Aircraft(aircraft) => self.queue.push_back(create_event("aircraft", &**aircraft)),
            Update::Reload => (self.is_behind, self.recovery_poll_time) = (true, None),
        }
    }

    fn queue_command(&mut self, command: &Command) {
        if command.event_id > self.last_event_id {
            self.last_event_id = command.event_id;
            if command.restores.is_some() && command.state == CommandState::Executed {
                self.queue.push_back(create_event("restored", command));
            }
            self.queue.push_back(create_event("command", command).id(command.event_id.to_string()));
        }
    }
}

fn create_event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).data(serde_json::to_string(data).expect("the API's types have string keys"))
}

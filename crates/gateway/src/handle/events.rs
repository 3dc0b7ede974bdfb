//! Stored events, alerts and telemetry.

use std::sync::Arc;

use super::{Gateway, MAX_PAGE_ROWS, acquire_lock, validate_limit};
use crate::api::{
    AircraftEvent, Alert, ApiError, EventPage, EventQuery, Telemetry, TelemetryQuery, Update, read_unix_time_ms,
};
use crate::inbox::Operation;
use crate::journal::JournalView;
use crate::operators::{Operator, Rights};
use crate::telemetry;

impl Gateway {
    /// Returns whether `event_id` is from another journal, or from a part of this one that was lost.
    pub(crate) async fn is_foreign_event_id(&self, event_id: u64) -> Result<bool, ApiError> {
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.lookup_permits, move |view| view.is_foreign_event_id(event_id)).await
    }

    pub async fn search_events(&self, query: EventQuery) -> Result<EventPage, ApiError> {
        let limit = validate_limit(query.limit.unwrap_or(MAX_PAGE_ROWS))?;
        self.run_verified_search(&self.0.search_permits, move |view| view.search_events(&query, limit)).await
    }

    /// Returns once the acknowledgement is durable.
    pub async fn acknowledge_alert(
        &self,
        aircraft: u32,
        time_unix_us: u64,
        operator: Operator,
    ) -> Result<(), ApiError> {
        operator.require_rights(Rights::Command, "an acknowledgement")?;
        self.get_slot(aircraft)?.alert_admission.admit_request()?;
        self.0.group.call_leader(Operation::Acknowledge { aircraft, time_unix_us, operator: operator.name }).await?;
        self.0.group.wait_until_current().await
    }

    pub async fn read_telemetry(&self, aircraft: u32, query: TelemetryQuery) -> Result<Telemetry, ApiError> {
        self.get_slot(aircraft)?;
        let (times_ms, directory) = (query.resolve_times_ms(read_unix_time_ms())?, self.0.data_directory.clone());
        let read_points = move |_: &JournalView| Ok(telemetry::read_points(&directory, aircraft, times_ms));
        let points = self.read_journal(&self.0.search_permits, read_points).await?;
        let points = points.map_err(|error| ApiError::Unavailable(format!("cannot read the telemetry: {error:#}")))?;
        Ok(Telemetry { points, retention_s: telemetry::RETENTION_S })
    }

    pub(crate) fn publish_event(&self, event: AircraftEvent) {
        let _ = self.0.updates.send(Update::Event(Arc::new(event)));
    }

    pub(crate) fn publish_alert(&self, aircraft: u32, alert: Option<Alert>) {
        let Ok(slot) = self.get_slot(aircraft) else { return };
        let alert = alert.filter(|alert| alert.acknowledged_by.is_none());
        let previous = std::mem::replace(&mut *acquire_lock(&slot.unacknowledged_alert), alert.clone());
        if previous != alert {
            self.notify_subscribers(aircraft, slot);
        }
    }
}

//! Stored events, alerts and telemetry.

use std::collections::BTreeSet;
use std::sync::Arc;

use gerrow_api::{AircraftEvent, Alert, ApiError, EventPage, EventQuery, Telemetry, TelemetryQuery, Update};
use gerrow_gateway_core::operation::Operation;
use gerrow_journal::replication::TelemetryRequest;
use gerrow_journal::{JournalView, read_unix_time_ms, telemetry};
use tokio::sync::Semaphore;

use super::{Gateway, MAX_PAGE_ROWS, acquire_lock, validate_limit};
use crate::operators::{Operator, Rights};

/// A peer accepts few connections, and Raft needs some.
static PEER_READ_PERMITS: Semaphore = Semaphore::const_new(8);

impl Gateway {
    pub async fn search_events(&self, query: EventQuery) -> Result<EventPage, ApiError> {
        let limit = validate_limit(query.limit.unwrap_or(MAX_PAGE_ROWS))?;
        self.run_search(move |view| view.search_events(&query, limit)).await
    }

    /// Returns once the acknowledgement is durable.
    pub async fn acknowledge_alert(
        &self,
        aircraft: u32,
        time_unix_us: u64,
        operator: Operator,
    ) -> Result<(), ApiError> {
        operator.require_rights(Rights::Command, "an acknowledgement")?;
        self.0.group.call_leader(Operation::Acknowledge { aircraft, time_unix_us, operator: operator.name }).await?;
        self.0.group.wait_until_current().await
    }

    pub async fn read_telemetry(&self, aircraft: u32, query: TelemetryQuery) -> Result<Telemetry, ApiError> {
        if !self.has_served(aircraft) {
            self.get_slot(aircraft)?;
        }
        let (times_ms, directory) = (query.resolve_times_ms(read_unix_time_ms())?, self.0.data_directory.clone());
        let describe_error = |error| ApiError::Unavailable(format!("cannot read the telemetry: {error:#}"));
        let (group, own_times_ms) = (&self.0.group, times_ms.clone());
        let mut uncertain_seconds = group.get_telemetry_coverage().get_uncertain_seconds();
        let read_rows = move |_: &JournalView| Ok(telemetry::read_aircraft_rows(&directory, aircraft, &own_times_ms));
        let mut rows = self.read_journal(&self.0.search_permits, read_rows).await?.map_err(describe_error)?;
        let now_second = read_unix_time_ms() / 1000;
        let past_seconds = telemetry::compute_seconds(&times_ms).take_while(|&second| second < now_second);
        let mut absent_seconds = BTreeSet::from_iter(past_seconds);
        rows.iter().for_each(|row| _ = absent_seconds.remove(&row.second));
        if !absent_seconds.is_empty() && group.is_replicated() {
            group.wait_until_current().await?;
            let (_permit, mut unreachable_host) = (PEER_READ_PERMITS.acquire().await, None);
            for (peer_index, _) in group.list_peers() {
                let request = TelemetryRequest::Aircraft { aircraft, times_ms: times_ms.clone() };
                // A peer that has just failed counts as heard for another second.
                loop {
                    if group.list_peers().contains(&(peer_index, false)) {
                        break unreachable_host = Some(group.membership.replicas[peer_index].get_host());
                    }
                    match group.fetch_telemetry(peer_index, request.clone()).await {
                        Ok(reply) => {
                            reply.rows.iter().for_each(|row| _ = absent_seconds.remove(&row.second));
                            uncertain_seconds = uncertain_seconds.combine_with_peer(reply.uncertain_seconds);
                            break drop(rows.splice(..0, reply.rows));
                        }
                        Err(error) if read_unix_time_ms() / 1000 > now_second + 2 => return Err(describe_error(error)),
                        Err(_) => tokio::time::sleep(super::recovery::POLL_INTERVAL).await,
                    }
                }
            }
            let uncertain_second = absent_seconds.iter().find(|second| uncertain_seconds.0.contains(second));
            if let Some((host, second)) = unreachable_host.zip(uncertain_second) {
                return Err(ApiError::Unavailable(format!(
                    "only the unreachable replica on {host} may have the telemetry from Unix time {} ms; \
                     try again when it is back, or ask for another interval",
                    second * 1000
                )));
            }
        }
        let points = telemetry::merge_points(rows, &times_ms);
        Ok(Telemetry { points, retention_s: telemetry::RETENTION_S, unreachable_gateways: Vec::new() })
    }

    pub(crate) fn publish_event(&self, event: AircraftEvent) {
        let _ = self.0.updates.send(Update::Event(Arc::new(event)));
    }

    pub(crate) fn publish_alert(&self, aircraft: u32, alert: Option<Alert>) {
        let Ok(slot) = self.get_slot(aircraft) else { return };
        let previous = std::mem::replace(&mut *acquire_lock(&slot.alert), alert.clone());
        if previous != alert {
            self.notify_subscribers(aircraft, &slot);
        }
    }
}

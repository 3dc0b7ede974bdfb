//! The aircraft's statuses. Their ages are computed at each read, so a paused replica shows no old value as new.

use std::sync::Arc;
use std::time::Duration;

use gerrow_api::{Aircraft, AircraftDetail, Alert, AlertLevel, ApiError, TelemetryPoint, Update};
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_uplink::{AircraftMode, AircraftStatus};
use tokio::time::{Instant, sleep};

use super::{AircraftSlot, Gateway, Roster, acquire_lock};
use crate::{MILLISECOND_NS, status};

/// A status that no leader has renewed for this long says nothing about the aircraft.
const MAX_STATUS_AGE_NS: i64 = 2000 * MILLISECOND_NS;
/// A leader renews every status within this time of its election, or of the end of a pause.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(1500);
/// An estimate that falls by more than the longest ground delay shows that the aircraft's time has gone back.
const MAX_ESTIMATE_LAG_FRAMES: u64 = 100;
const RENEWAL_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl AircraftSlot {
    /// Returns the latest status and its age, or `None` if this replica does not know the current status.
    pub(super) fn find_recent_status(&self) -> Option<(Arc<TimedStatus>, i64)> {
        let timed = acquire_lock(&self.status).clone()?;
        let age_ns = (read_monotonic_ns() - timed.time_ns).max(0);
        (age_ns <= MAX_STATUS_AGE_NS).then_some((timed, age_ns))
    }

    /// Returns the result of [`Self::find_recent_status`] with its current ages.
    pub(super) fn read_status(&self) -> Option<AircraftStatus> {
        self.find_recent_status().map(|(timed, age_ns)| status::advance_status(timed.status.clone(), age_ns))
    }

    pub(super) fn summarize_aircraft(&self, number: u32, status: &AircraftStatus, roster: &Roster) -> Aircraft {
        let alert = acquire_lock(&self.alert).clone();
        let mut summary = status::summarize_aircraft(number, status, &self.envelope);
        // Until the aircraft has been heard, nothing shows that its last critical condition has ended.
        if let (AircraftMode::Connecting, Some(Alert { end_time_unix_us: None, reasons, .. })) = (status.mode, &alert) {
            summary.alert = AlertLevel::Critical;
            summary.alert_reasons.extend(reasons.iter().map(|reason| format!("before the gateway started: {reason}")));
        }
        let unacknowledged_alert = alert.filter(|alert| alert.acknowledged_by.is_none());
        let frame = summary.frame.map(|frame| advance_shown_frame(&mut acquire_lock(&self.shown_frame), frame));
        Aircraft {
            tail_number: roster.tail_numbers.get_tail_number(number).cloned(),
            unacknowledged_alert,
            frame,
            ..summary
        }
    }
}

/// Returns the frame to show for `estimate`. A delayed heartbeat lowers the estimate, which is only a lower bound.
fn advance_shown_frame(shown_frame: &mut u64, estimate: u64) -> u64 {
    if !(1..=MAX_ESTIMATE_LAG_FRAMES).contains(&shown_frame.saturating_sub(estimate)) {
        *shown_frame = estimate;
    }
    *shown_frame
}

fn describe_missing_status() -> ApiError {
    ApiError::Unavailable(
        "this replica of the gateway has no current status of the aircraft; retry, or use another".into(),
    )
}

impl Gateway {
    /// Fails unless this replica knows the status of every aircraft.
    pub fn list_aircraft(&self) -> Result<Vec<Aircraft>, ApiError> {
        let (roster, slots) = (self.get_roster(), self.get_slots());
        let slots = slots.iter().filter(|(number, _)| !roster.retired_aircraft.contains(number));
        let fleet = slots.map(|(&number, slot)| Some(slot.summarize_aircraft(number, &slot.read_status()?, &roster)));
        fleet.collect::<Option<_>>().ok_or_else(describe_missing_status)
    }

    pub fn get_aircraft_detail(&self, aircraft: u32) -> Result<AircraftDetail, ApiError> {
        let slot = self.get_slot(aircraft)?;
        let status = slot.read_status().ok_or_else(describe_missing_status)?;
        Ok(status::describe_aircraft(
            slot.summarize_aircraft(aircraft, &status, &self.get_roster()),
            &status,
            &self.0.law,
        ))
    }

    pub(crate) fn create_telemetry_point(&self, aircraft: u32, now_unix_ms: u64) -> Option<TelemetryPoint> {
        let (timed, age_ns) = self.get_slot(aircraft).ok()?.find_recent_status()?;
        let time_unix_ms = now_unix_ms.saturating_sub((age_ns / MILLISECOND_NS) as u64);
        status::create_telemetry_point(&timed.status, &self.0.law, time_unix_ms)
    }

    /// Repeats `read_statuses` while a leader can be expected to renew them.
    pub(crate) async fn wait_for_statuses<T>(
        &self,
        read_statuses: impl Fn(&Self) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        self.retry_status_read(|| std::future::ready(read_statuses(self))).await
    }

    /// As [`Self::wait_for_statuses`], for an asynchronous read.
    pub(crate) async fn retry_status_read<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        read_statuses: impl Fn() -> F,
    ) -> Result<T, ApiError> {
        let deadline = Instant::now() + RENEWAL_TIMEOUT;
        loop {
            match read_statuses().await {
                Err(ApiError::Unavailable(_)) if Instant::now() < deadline => self.0.group.wait_for_leader().await?,
                result => return result,
            };
            sleep(RENEWAL_POLL_INTERVAL).await;
        }
    }

    /// Returns whether subscribers were told of a change.
    pub(crate) fn publish_status(&self, timed: Arc<TimedStatus>) -> bool {
        let aircraft = timed.aircraft;
        let Ok(slot) = self.get_slot(aircraft) else { return false };
        let previous = acquire_lock(&slot.status).replace(timed.clone());
        let has_changed = previous.is_none_or(|previous| status::has_changed(&previous.status, &timed.status));
        if has_changed {
            self.notify_subscribers(aircraft, &slot);
        }
        has_changed
    }

    pub(super) fn notify_subscribers(&self, aircraft: u32, slot: &AircraftSlot) {
        let update = match slot.read_status() {
            _ if self.is_retired(aircraft) => return,
            Some(status) => Update::Aircraft(Arc::new(slot.summarize_aircraft(aircraft, &status, &self.get_roster()))),
            // Each subscriber reads the status when it is known again.
            None => Update::Reload,
        };
        let _ = self.0.updates.send(update);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shown_frame_goes_back_only_with_the_aircraft_s_time() {
        let mut shown_frame = 0;
        let frames = [900, 874, 901, 20].map(|estimate| advance_shown_frame(&mut shown_frame, estimate));
        assert_eq!(frames, [900, 900, 901, 20]);
    }
}

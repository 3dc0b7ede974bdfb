//! Latches an aircraft's critical condition until an operator acknowledges it (journal/decisions/console-alerts.md).

use gerrow_api::{AlertLevel, ApiError};
use gerrow_record::Process;
use gerrow_uplink::{AircraftMode, AircraftStatus};

use super::{AircraftEvent, Alert, EventKind};
use crate::status::list_alerts;

const SAFE_STATE_PREFIX: &str = "safe state: ";
/// Begins a reason that an alert has taken over from the unacknowledged one that it replaced.
const EARLIER_PREFIX: &str = "earlier, at ";
/// The stored events have any further ones.
const MAX_EARLIER_REASONS: usize = 32;

#[derive(Clone)]
pub struct AlertLatch {
    aircraft: u32,
    /// Once it is acknowledged, it drops each reason that ends, so that every later leader takes its return as a new fault.
    alert: Option<Alert>,
    is_dirty: bool,
}

impl AlertLatch {
    pub fn new(aircraft: u32, alert: Option<Alert>) -> Self {
        Self { aircraft, alert, is_dirty: false }
    }

    /// Without `has_stable_contact`, a process may be silent only because its first heartbeat is still to come.
    pub fn observe_status(&mut self, status: &AircraftStatus, has_stable_contact: bool, now_unix_us: u64) {
        let (levels, reasons): (Vec<_>, Vec<_>) = list_alerts(status).into_iter().unzip();
        let active = self.alert.as_mut().filter(|alert| alert.end_time_unix_us.is_none());
        if levels.contains(&AlertLevel::Critical) {
            let is_known = active.is_some_and(|alert| {
                alert.mode == status.mode && reasons.iter().all(|reason| contains_reason(&alert.reasons, reason))
            });
            if is_known {
                self.drop_acknowledged_reasons(|reason| has_stable_contact && !contains_reason(&reasons, reason));
            } else if has_stable_contact || self.is_new_mode(status.mode) {
                self.raise_alert(now_unix_us, status.mode, reasons);
            }
        } else if let Some(alert) = active.filter(|_| status.mode == AircraftMode::Flying) {
            (alert.end_time_unix_us, self.is_dirty) = (Some(now_unix_us), true);
        }
    }

    /// Raises the alert for a safe state that no status showed, and gives its cause to one that was too short for any
    /// process to be shown as silent.
    pub fn observe_event(&mut self, event: &AircraftEvent) {
        // A gateway that was paused or cut off sees the end late, and the alert would cover the next safe state too.
        let is_ended = |alert: &&mut Alert| {
            (event.kind, alert.mode) == (EventKind::SafeStateLeft, AircraftMode::SafeState)
                && (alert.time_unix_us..alert.end_time_unix_us.unwrap_or(u64::MAX)).contains(&event.time_unix_us)
        };
        if let Some(alert) = self.alert.as_mut().filter(is_ended) {
            (alert.end_time_unix_us, self.is_dirty) = (Some(event.time_unix_us), true);
        }
        // No status shows the end of a fault that returns before the replicas have a leader again.
        if matches!(event.kind, EventKind::Silent | EventKind::Faulty)
            && self.alert.as_ref().is_some_and(|alert| alert.time_unix_us < event.time_unix_us)
        {
            self.drop_acknowledged_reasons(|reason| reason.starts_with(event.process.get_name()));
        }
        if event.kind != EventKind::SafeStateEntered {
            return;
        }
        let is_covering = |alert: &&mut Alert| {
            alert.mode == AircraftMode::SafeState && alert.end_time_unix_us.is_none_or(|end| end >= event.time_unix_us)
        };
        let reason = format!("{SAFE_STATE_PREFIX}{}", event.cause);
        match self.alert.as_mut().filter(is_covering) {
            None => self.raise_alert(event.time_unix_us, AircraftMode::SafeState, vec![reason]),
            Some(alert) if alert.reasons.get(1).is_none_or(|second| second.starts_with(EARLIER_PREFIX)) => {
                alert.reasons.splice(..alert.reasons.len().min(1), [reason]);
                self.is_dirty = true;
            }
            Some(_) => {}
        }
    }

    /// Returns the event of the first acknowledgement.
    pub fn acknowledge_alert(
        &mut self,
        time_unix_us: u64,
        operator: &str,
        now_unix_us: u64,
    ) -> Result<Option<AircraftEvent>, ApiError> {
        let aircraft = self.aircraft;
        let Some(alert) = self.alert.as_mut().filter(|alert| alert.time_unix_us == time_unix_us) else {
            return Err(ApiError::NotFound(format!(
                "{time_unix_us} is not the time of aircraft {aircraft}'s latest alert"
            )));
        };
        Ok(alert.acknowledged_by.is_none().then(|| {
            (alert.acknowledged_by, self.is_dirty) = (Some(operator.to_owned()), true);
            let cause = format!("{operator} acknowledged: {}", alert.reasons.join("; "));
            AircraftEvent::new(now_unix_us, aircraft, EventKind::AlertAcknowledged, Process::GATEWAY, cause)
        }))
    }

    pub fn take_change(&mut self) -> Option<Alert> {
        self.alert.as_ref().filter(|_| std::mem::take(&mut self.is_dirty)).cloned()
    }

    fn drop_acknowledged_reasons(&mut self, has_ended: impl Fn(&str) -> bool) {
        if let Some(alert) = self.alert.as_mut().filter(|alert| alert.acknowledged_by.is_some()) {
            self.is_dirty |= alert.reasons.extract_if(.., |reason| has_ended(reason)).count() > 0;
        }
    }

    fn is_new_mode(&self, mode: AircraftMode) -> bool {
        mode != AircraftMode::Flying
            && self.alert.as_ref().is_none_or(|alert| alert.end_time_unix_us.is_some() || alert.mode != mode)
    }

    fn raise_alert(&mut self, time_unix_us: u64, mode: AircraftMode, mut reasons: Vec<String>) {
        let aircraft = self.aircraft;
        if let Some(replaced) = self.alert.take().filter(|alert| alert.acknowledged_by.is_none()) {
            reasons.extend(list_earlier_reasons(&replaced, &reasons));
        }
        self.alert =
            Some(Alert { aircraft, time_unix_us, end_time_unix_us: None, mode, reasons, acknowledged_by: None });
        self.is_dirty = true;
    }
}

/// An event may have given a safe state a more precise cause, so all of its reasons are equal.
fn contains_reason(known: &[String], reason: &str) -> bool {
    let is_safe_state = |reason: &str| reason.starts_with(SAFE_STATE_PREFIX);
    known.iter().any(|other| other == reason || is_safe_state(reason) && is_safe_state(other))
}

/// Returns the reasons of `replaced` that `current` lacks, oldest first, each once and with its time.
fn list_earlier_reasons(replaced: &Alert, current: &[String]) -> Vec<String> {
    let (mut earlier, own): (Vec<_>, Vec<_>) =
        replaced.reasons.iter().cloned().partition(|reason| reason.starts_with(EARLIER_PREFIX));
    let time = jiff::Timestamp::UNIX_EPOCH + std::time::Duration::from_secs(replaced.time_unix_us / 1_000_000);
    for reason in own.iter().filter(|reason| !current.contains(reason)) {
        if !earlier.iter().any(|known| known.split_once(": ").is_some_and(|(_, text)| text == reason)) {
            earlier.push(format!("{EARLIER_PREFIX}{time}: {reason}"));
        }
    }
    earlier.truncate(MAX_EARLIER_REASONS);
    earlier
}

//! Latches an aircraft's critical condition until an operator acknowledges it (journal/console-alerts.md).

use gerrow_protocol::uplink::{AircraftMode, AircraftStatus};
use gerrow_record::Process;

use super::{AircraftEvent, Alert, EventKind};
use crate::api::{AlertLevel, ApiError};
use crate::status::list_alerts;

pub struct AlertLatch {
    aircraft: u32,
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
            let is_known =
                active.is_some_and(|alert| alert.mode == status.mode && alert.reasons.len() >= reasons.len());
            if !is_known && (has_stable_contact || self.is_new_mode(status.mode)) {
                self.raise_alert(now_unix_us, status.mode, reasons);
            }
        } else if let Some(alert) = active.filter(|_| status.mode == AircraftMode::Flying) {
            (alert.end_time_unix_us, self.is_dirty) = (Some(now_unix_us), true);
        }
    }

    /// Raises the alert for a safe state that no status showed, and gives its cause to one that was too short for any
    /// process to be shown as silent.
    pub fn observe_event(&mut self, event: &AircraftEvent) {
        if event.kind != EventKind::SafeStateEntered {
            return;
        }
        let is_covering = |alert: &&mut Alert| {
            alert.mode == AircraftMode::SafeState && alert.end_time_unix_us.is_none_or(|end| end >= event.time_unix_us)
        };
        let reasons = vec![format!("safe state: {}", event.cause)];
        match self.alert.as_mut().filter(is_covering) {
            None => self.raise_alert(event.time_unix_us, AircraftMode::SafeState, reasons),
            Some(alert) if alert.reasons.len() == 1 => (alert.reasons, self.is_dirty) = (reasons, true),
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

    fn is_new_mode(&self, mode: AircraftMode) -> bool {
        mode != AircraftMode::Flying
            && self.alert.as_ref().is_none_or(|alert| alert.end_time_unix_us.is_some() || alert.mode != mode)
    }

    fn raise_alert(&mut self, time_unix_us: u64, mode: AircraftMode, reasons: Vec<String>) {
        let aircraft = self.aircraft;
        self.alert =
            Some(Alert { aircraft, time_unix_us, end_time_unix_us: None, mode, reasons, acknowledged_by: None });
        self.is_dirty = true;
    }
}

//! The telemetry that the relays send after an outage of their link.

use gerrow_api::TelemetryPoint;
use gerrow_gateway_core::status;
use gerrow_journal::read_unix_time_ms;
use gerrow_protocol::message::LaneReport;
use gerrow_uplink::{AircraftMode, AircraftStatus};

use super::{Gateway, acquire_lock};

/// Exceeds what a relay holds. The aircraft's frame time, by which a report is dated, may have jumped since an older one.
const MAX_AGE_MS: u64 = 1_800_000;
/// Bounds the memory while the telemetry's disk stalls.
const MAX_POINT_COUNT: usize = 65_536;

impl Gateway {
    /// Ignores a report from the safe state, whose record is old.
    pub(crate) fn add_missed_report(&self, aircraft: u32, report: LaneReport) {
        let Ok(slot) = self.get_slot(aircraft) else { return };
        let Some(current) = slot.read_status().filter(|_| !report.safe_state && report.applied.is_some()) else {
            return;
        };
        let past = AircraftStatus { mode: AircraftMode::Flying, surfaces: Some(report), ..current };
        let now_ms = read_unix_time_ms();
        let point = status::create_telemetry_point(&past, &self.0.law, now_ms);
        let mut points = acquire_lock(&self.0.missed_points);
        if points.len() < MAX_POINT_COUNT {
            points
                .extend(point.filter(|point| now_ms - point.time_unix_ms <= MAX_AGE_MS).map(|point| (aircraft, point)));
        }
    }

    pub(crate) fn take_missed_points(&self) -> Vec<(u32, TelemetryPoint)> {
        std::mem::take(&mut acquire_lock(&self.0.missed_points))
    }
}

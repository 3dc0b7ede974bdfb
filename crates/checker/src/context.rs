//! What every clause needs: the flight's conditions, the impairments, and the report to write to.

use gerrow_record::{Conditions, FlightKind, Frame, LinkQuality, Manifest};

use crate::impairments::Impairments;
use crate::{Promise, Report, Violation};

const MAX_LOSS: f64 = 0.01;
const MAX_FSYNC_MS: f64 = 20.0;
/// A frame takes four hops, so a slower bus does not connect the processes.
const MAX_BUS_DELAY_MS: f64 = 4.0;
/// What a command's life must allow for resends, on top of two round trips.
const MIN_TTL_MARGIN_MS: f64 = 1000.0;
/// One broken aircraft must not fill the report's list.
const MAX_LISTED_VIOLATIONS: u64 = 5;

pub struct Context {
    pub aircraft: u32,
    pub kind: FlightKind,
    pub conditions: Conditions,
    pub host_count: u32,
    pub impairments: Impairments,
    pub report: Report,
}

impl Context {
    pub fn new(aircraft: u32, manifest: &Manifest) -> Self {
        let Manifest { kind, conditions, host_count, .. } = *manifest;
        Self { aircraft, kind, conditions, host_count, impairments: <_>::default(), report: <_>::default() }
    }

    pub fn add_violation(&mut self, promise: Promise, frame: Frame, detail: String) {
        let listed_count = self.report.violations.len();
        self.report.add_violation(Violation { seed: None, frame, aircraft: self.aircraft, promise, detail });
        if self.report.verdicts[&promise].violation_count > MAX_LISTED_VIOLATIONS {
            self.report.violations.truncate(listed_count);
        }
    }

    /// Returns whether a process with no `Fault` event is known to be running and connected.
    pub fn are_faults_recorded(&self) -> bool {
        self.kind != FlightKind::Up
    }

    /// Returns whether the bus and the disks meet the conditions of the timing clauses.
    pub fn is_aircraft_timely(&self) -> bool {
        let Conditions { bus, max_fsync_ms, .. } = &self.conditions;
        self.are_faults_recorded()
            && has_low_loss(bus)
            && bus.delay_ms + bus.jitter_ms <= MAX_BUS_DELAY_MS
            && *max_fsync_ms < MAX_FSYNC_MS
    }

    /// Returns whether the ground link has low loss and can deliver a command before it expires. A client that asks
    /// for an earlier expiry asks for a refusal.
    pub fn is_ground_link_timely(&self) -> bool {
        let Conditions { ground_link, ttl_ms, .. } = &self.conditions;
        let min_ttl_ms = MIN_TTL_MARGIN_MS + 4.0 * (ground_link.delay_ms + ground_link.jitter_ms);
        has_low_loss(ground_link) && ttl_ms.is_none_or(|ttl_ms| f64::from(ttl_ms) >= min_ttl_ms)
    }

    /// Returns whether the bus is known to lose and delay nothing. A real network between hosts is not.
    pub fn is_bus_perfect(&self) -> bool {
        self.is_aircraft_timely() && self.host_count == 1 && self.conditions.bus == LinkQuality::default()
    }
}

/// A corrupted datagram is lost too.
fn has_low_loss(link: &LinkQuality) -> bool {
    link.loss + link.corrupt <= MAX_LOSS && (link.loss_burst_ms == 0.0 || link.loss == 0.0)
}

/// Returns the longest injected delay of one datagram.
pub fn get_max_delay_ns(link: &LinkQuality) -> i64 {
    ((link.delay_ms + link.jitter_ms).min(1e9) * 1e6) as i64
}

//! The time of an event.

use gerrow_record::{ClockId, RecordedEvent};

pub const MAX_ALIGNMENT_ERROR_NS: i64 = 500_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// `None` for something that happened on several hosts together.
    pub clock: Option<ClockId>,
    pub time_ns: i64,
    pub aligned_ns: i64,
}

impl Moment {
    pub fn from_event(event: &RecordedEvent) -> Self {
        Self { clock: Some(event.clock), time_ns: event.timed.time_ns, aligned_ns: event.aligned_ns }
    }

    /// Returns the time since `earlier`, if both are on one clock.
    pub fn measure_since_ns(self, earlier: Self) -> Option<i64> {
        (self.clock? == earlier.clock?).then(|| self.time_ns.saturating_sub(earlier.time_ns))
    }

    /// Returns a lower bound of the time since `earlier`, on any two clocks.
    pub fn bound_since_ns(self, earlier: Self) -> i64 {
        let aligned_ns = self.aligned_ns.saturating_sub(earlier.aligned_ns);
        self.measure_since_ns(earlier).unwrap_or(aligned_ns.saturating_sub(MAX_ALIGNMENT_ERROR_NS))
    }
}

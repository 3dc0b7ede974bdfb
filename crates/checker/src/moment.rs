//! The time of an event.

use gerrow_record::{ClockId, RecordedEvent};

pub const MAX_ALIGNMENT_ERROR_NS: i64 = 500_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// `None` for something that happened on several hosts together.
    pub clock: Option<ClockId>,
    pub time_ns: i64,
    pub aligned_ns: i64,
    pub is_alignment_ambiguous: bool,
}

impl Moment {
    pub fn from_event(event: &RecordedEvent) -> Self {
        let RecordedEvent { clock, aligned_ns, is_alignment_ambiguous, .. } = *event;
        Self { clock: Some(clock), time_ns: event.timed.time_ns, aligned_ns, is_alignment_ambiguous }
    }

    pub fn from_aligned_ns(aligned_ns: i64) -> Self {
        Self { clock: None, time_ns: aligned_ns, aligned_ns, is_alignment_ambiguous: false }
    }

    /// Returns the time since `earlier`, if both are on one clock.
    pub fn measure_since_ns(self, earlier: Self) -> Option<i64> {
        (self.clock? == earlier.clock?).then(|| self.time_ns.saturating_sub(earlier.time_ns))
    }

    /// Returns a lower bound of the time since `earlier`, on any two clocks.
    pub fn bound_since_ns(self, earlier: Self) -> i64 {
        let aligned_ns = self.aligned_ns.saturating_sub(earlier.aligned_ns);
        let is_ambiguous = self.is_alignment_ambiguous || earlier.is_alignment_ambiguous;
        let bound_ns = if is_ambiguous { i64::MIN } else { aligned_ns.saturating_sub(MAX_ALIGNMENT_ERROR_NS) };
        self.measure_since_ns(earlier).unwrap_or(bound_ns)
    }
}

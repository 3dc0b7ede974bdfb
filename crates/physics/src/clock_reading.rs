//! How a deadline crosses to another clock without becoming later.

/// Linux slews a monotonic clock by at most 500 ppm, so two of them drift apart by at most one part in this many.
const DRIFT_DIVISOR: i64 = 1000;

/// Another clock showed at least `remote_ns` when this host's showed `local_ns`. That holds for a time in a message and
/// any local time after its receipt, however long either side paused.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub remote_ns: i64,
    pub local_ns: i64,
}

impl ClockReading {
    /// Returns a time on the other clock that is not after `local_ns`.
    pub fn convert_time_ns(self, local_ns: i64) -> i64 {
        let elapsed_ns = local_ns.saturating_sub(self.local_ns);
        self.remote_ns.saturating_add(elapsed_ns.saturating_sub((elapsed_ns / DRIFT_DIVISOR).abs()))
    }
}

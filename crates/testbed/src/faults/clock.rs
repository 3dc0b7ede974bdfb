//! A local clock that steps and drifts against the host's.

use super::{ClockFault, convert_ms_to_ns};

/// Keeps the clock running forwards, so that every deadline is reached.
const MIN_DRIFT: f64 = -0.99;

/// Local time is `host + offset_ns + drift * (host - origin_ns)`.
#[derive(Debug, Default)]
pub struct SkewedClock {
    origin_ns: i64,
    offset_ns: i64,
    drift: f64,
}

impl SkewedClock {
    /// Applies the steps that are new in `faults`, and the sum of their drifts from `host_ns` on.
    pub fn replace_faults(&mut self, host_ns: i64, previous: &[ClockFault], faults: &[ClockFault]) {
        let is_new = |fault: &&ClockFault| previous.iter().all(|known| known.occurrence != fault.occurrence);
        let step_ns = convert_ms_to_ns(faults.iter().filter(is_new).map(|fault| fault.step_ms).sum());
        *self = Self {
            origin_ns: host_ns,
            offset_ns: (self.convert_to_local_ns(host_ns) - host_ns).saturating_add(step_ns),
            drift: faults.iter().map(|fault| fault.drift_ppm * 1e-6).sum::<f64>().max(MIN_DRIFT),
        };
    }

    pub fn convert_to_local_ns(&self, host_ns: i64) -> i64 {
        let drift_ns = (self.drift * (host_ns - self.origin_ns) as f64) as i64;
        host_ns.saturating_add(self.offset_ns).saturating_add(drift_ns)
    }

    /// Returns a host time after `host_ns` at which the local clock has just reached `deadline_ns`.
    pub fn convert_deadline_ns(&self, host_ns: i64, deadline_ns: i64) -> i64 {
        let mut remaining_ns = deadline_ns.saturating_sub(self.convert_to_local_ns(host_ns));
        if self.drift != 0.0 {
            // The extra 2 ns cover the truncation of both clock readings.
            remaining_ns = ((remaining_ns as f64 + 2.0) / (1.0 + self.drift)).ceil() as i64;
        }
        host_ns.saturating_add(remaining_ns.max(1))
    }
}

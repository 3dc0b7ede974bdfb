//! Retransmission timeouts that follow the measured latency, as in RFC 6298. With fixed ones, a loaded fleet resends
//! every command, which adds to the load.

use gerrow_protocol::MILLISECOND_NS;

/// A setpoint waits up to a frame for its binding, so an earlier resend would be the rule.
const MIN_BINDING_TIMEOUT_NS: i64 = 22 * MILLISECOND_NS;
/// Below a satellite link's round trip, so that a loss there costs less than another round trip.
pub const MAX_RETRY_NS: i64 = 160 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug)]
pub struct LatencyEstimate {
    min_timeout_ns: i64,
    mean_ns: i64,
    deviation_ns: i64,
}

impl LatencyEstimate {
    /// From a command's signing to its binding.
    pub const BINDING: Self = Self { min_timeout_ns: MIN_BINDING_TIMEOUT_NS, mean_ns: 0, deviation_ns: 0 };
    /// From a command's binding to its receipt, an fsync at most. That is one datagram, so the likeliest to be lost.
    pub const RECEIPT: Self = Self { min_timeout_ns: 5 * MILLISECOND_NS, ..Self::BINDING };

    pub fn add_sample(&mut self, latency_ns: i64) {
        let error_ns = latency_ns.min(MAX_RETRY_NS) - self.mean_ns;
        self.deviation_ns += (error_ns.abs() - self.deviation_ns) / 4;
        self.mean_ns += error_ns / 8;
    }

    pub fn get_timeout_ns(&self) -> i64 {
        (self.mean_ns + 4 * self.deviation_ns).clamp(self.min_timeout_ns, MAX_RETRY_NS)
    }
}

/// The retransmissions of one request, at intervals that double up to [`MAX_RETRY_NS`].
#[derive(Clone, Copy, Debug, Hash)]
pub struct Backoff {
    /// `None` when a send is due at once.
    pub next_send_ns: Option<i64>,
    pub interval_ns: i64,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { next_send_ns: None, interval_ns: MIN_BINDING_TIMEOUT_NS }
    }
}

impl Backoff {
    /// Returns whether a send is due, and then schedules the next one.
    pub fn poll_retry(&mut self, now_ns: i64) -> bool {
        (self.next_send_ns <= Some(now_ns)).then(|| self.schedule_retry(now_ns)).is_some()
    }

    /// Returns the time of the send that follows one at `now_ns`.
    pub fn schedule_retry(&mut self, now_ns: i64) -> i64 {
        let next_interval_ns = (2 * self.interval_ns).min(MAX_RETRY_NS);
        *self.next_send_ns.insert(now_ns + std::mem::replace(&mut self.interval_ns, next_interval_ns))
    }
}

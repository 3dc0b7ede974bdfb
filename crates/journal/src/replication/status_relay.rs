//! Sends the aircraft's statuses to one follower, no faster than its link carries them.
//!
//! Raft's messages share the link, and any queue on it delays them. So only a *window* of statuses is unacknowledged, and
//! that shrinks when the round trip grows. The others wait here, where a newer status replaces its aircraft's older one.
//!
//! Jitter also lengthens a round trip. It is measured on the return path, which carries no statuses.

use std::collections::{HashMap, VecDeque};

use gerrow_gateway_core::MILLISECOND_NS;

use super::encoded_status::EncodedStatus;
use super::replica::Echo;

/// Above the jitter that the two replicas' ticks cause, and far below the election timeout.
const MAX_QUEUE_DELAY_NS: i64 = 75 * MILLISECOND_NS;
/// The outbound delay may also exceed its base by this multiple of the jitter, which few samples underestimate.
const JITTER_MULTIPLIER: i64 = 4;
/// Limits that excess to the longest supported round trip and two ticks.
const MAX_JITTER_NS: i64 = 450 * MILLISECOND_NS / JITTER_MULTIPLIER;
/// The time in which the range of the return delays shrinks to about a third, once the delay is constant.
const JITTER_DECAY_NS: i64 = 8000 * MILLISECOND_NS;
const MIN_WINDOW_STATUSES: f64 = 2.0;
/// The window doubles with each round trip until its first decrease, and then grows by this fraction.
const GROWTH_AFTER_DECREASE: f64 = 0.25;
const MAX_MESSAGE_STATUSES: usize = 32;

pub struct StatusRelay {
    /// By aircraft.
    waiting_statuses: HashMap<u32, EncodedStatus>,
    /// The keys of `waiting_statuses`, with the one that has waited longest first.
    waiting_aircraft: VecDeque<u32>,
    /// When each unacknowledged status was sent.
    sent_times_ns: VecDeque<i64>,
    window_statuses: f64,
    /// An echo of an earlier time shows a delay to which the window has already been adapted.
    last_decrease_ns: Option<i64>,
    /// The round trip without a queue of statuses.
    base_round_trip_ns: i64,
    /// The lowest and highest recent `return_delay_ns`.
    return_delay_range_ns: Option<(i64, i64)>,
    /// The `sent_ns` of the latest echo in `return_delay_range_ns`.
    last_echo_ns: i64,
}

impl Default for StatusRelay {
    fn default() -> Self {
        Self {
            waiting_statuses: HashMap::new(),
            waiting_aircraft: VecDeque::new(),
            sent_times_ns: VecDeque::new(),
            window_statuses: 4.0 * MIN_WINDOW_STATUSES,
            last_decrease_ns: None,
            base_round_trip_ns: i64::MAX,
            return_delay_range_ns: None,
            last_echo_ns: 0,
        }
    }
}

impl StatusRelay {
    pub fn push_status(&mut self, status: EncodedStatus) {
        let aircraft = status.aircraft;
        if self.waiting_statuses.insert(aircraft, status).is_none() {
            self.waiting_aircraft.push_back(aircraft);
        }
    }

    pub fn drop_statuses(&mut self) {
        self.waiting_statuses.clear();
        self.waiting_aircraft.clear();
    }

    /// Returns the statuses of the next message, if the window has room. `echo` is the follower's latest.
    pub fn take_message(&mut self, echo: Echo, now_ns: i64) -> Option<Vec<EncodedStatus>> {
        let acknowledged_count = self.sent_times_ns.partition_point(|&sent_ns| sent_ns < echo.sent_ns);
        self.sent_times_ns.drain(..acknowledged_count);
        self.adapt_window(echo, acknowledged_count, now_ns);
        let free_count = (self.window_statuses as usize).saturating_sub(self.sent_times_ns.len());
        let status_count = free_count.min(self.waiting_aircraft.len()).min(MAX_MESSAGE_STATUSES);
        self.sent_times_ns.extend(std::iter::repeat_n(now_ns, status_count));
        let aircraft = self.waiting_aircraft.drain(..status_count);
        (status_count > 0).then(|| aircraft.filter_map(|aircraft| self.waiting_statuses.remove(&aircraft)).collect())
    }

    /// Extends `return_delay_range_ns` to `echo`, and returns it.
    fn update_return_delay_range_ns(&mut self, Echo { sent_ns, return_delay_ns, .. }: Echo) -> (i64, i64) {
        let elapsed_ns = (sent_ns - std::mem::replace(&mut self.last_echo_ns, sent_ns)).clamp(0, JITTER_DECAY_NS);
        let decay_bound_ns = |bound_ns: i64| {
            let distance_ns = (bound_ns - return_delay_ns).clamp(-MAX_JITTER_NS, MAX_JITTER_NS);
            return_delay_ns + distance_ns - distance_ns * elapsed_ns / JITTER_DECAY_NS
        };
        let (low_ns, high_ns) = self.return_delay_range_ns.unwrap_or((return_delay_ns, return_delay_ns));
        let range_ns = (decay_bound_ns(low_ns.min(return_delay_ns)), decay_bound_ns(high_ns.max(return_delay_ns)));
        *self.return_delay_range_ns.insert(range_ns)
    }

    fn adapt_window(&mut self, echo: Echo, acknowledged_count: usize, now_ns: i64) {
        self.base_round_trip_ns = self.base_round_trip_ns.min(echo.round_trip_ns);
        let (low_ns, high_ns) = self.update_return_delay_range_ns(echo);
        let outbound_excess_ns = echo.round_trip_ns - self.base_round_trip_ns - (echo.return_delay_ns - low_ns);
        let jitter_ns = (high_ns - low_ns).min(MAX_JITTER_NS);
        if outbound_excess_ns <= MAX_QUEUE_DELAY_NS.max(JITTER_MULTIPLIER * jitter_ns) {
            let growth = if self.last_decrease_ns.is_some() { GROWTH_AFTER_DECREASE } else { 1.0 };
            self.window_statuses += growth * acknowledged_count.min(self.waiting_aircraft.len()) as f64;
        } else if self.window_statuses >= MIN_WINDOW_STATUSES + 1.0 {
            if Some(echo.sent_ns) > self.last_decrease_ns {
                self.window_statuses = (self.window_statuses / 2.0).max(MIN_WINDOW_STATUSES);
                self.last_decrease_ns = Some(now_ns);
            }
        } else if Some(echo.sent_ns - echo.round_trip_ns) > self.last_decrease_ns {
            // The queue has had a round trip to drain, so the delay has another cause, such as a longer route.
            self.base_round_trip_ns = echo.round_trip_ns;
        }
    }
}

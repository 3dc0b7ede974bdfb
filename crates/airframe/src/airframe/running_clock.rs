//! The clock of an airframe's timeouts, which leaves out the stalls of its device process.
//!
//! Each aircraft has its own. A stall inside a tick comes before this tick for some aircraft, and after it for the others.

use gerrow_record::FRAME_NS;

/// The timers take one step in a tick, so at most one frame counts between two ticks. The rest is a stall, also if it
/// is spread over many readings.
#[derive(Clone, Default)]
pub(super) struct RunningClock {
    pub running_ns: i64,
    host_ns: i64,
    tick_running_ns: i64,
    unrecorded_stall_ns: i64,
}

impl RunningClock {
    pub fn new(host_ns: i64) -> Self {
        Self { host_ns, ..Self::default() }
    }

    /// Returns a stall to record. Short ones are summed until the next tick, which bounds the number of events.
    pub fn advance_to(&mut self, host_ns: i64, is_tick: bool) -> Option<i64> {
        let elapsed_ns = host_ns - std::mem::replace(&mut self.host_ns, host_ns);
        let counted_ns = elapsed_ns.min(self.tick_running_ns + FRAME_NS - self.running_ns);
        self.running_ns += counted_ns;
        self.unrecorded_stall_ns += elapsed_ns - counted_ns;
        if is_tick {
            self.tick_running_ns = self.running_ns;
        }
        let min_stall_ns = if is_tick { 1 } else { FRAME_NS };
        (self.unrecorded_stall_ns >= min_stall_ns).then(|| std::mem::take(&mut self.unrecorded_stall_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p5_time_between_ticks_is_at_most_a_frame_of_running_and_the_rest_a_recorded_stall() {
        for (interval_ms, reading_count) in [(10, 1), (20, 1), (500, 1), (15, 3), (1, 100)] {
            let (mut clock, interval_ns) = (RunningClock::default(), interval_ms * 1_000_000);
            let read_clock = |index| clock.advance_to(index * interval_ns, index % reading_count == 0);
            let stalled_ns: i64 = (1..=6 * reading_count).filter_map(read_clock).sum();
            let tick_ns = interval_ns * reading_count;
            assert_eq!((clock.running_ns, stalled_ns), (6 * tick_ns.min(FRAME_NS), 6 * (tick_ns - FRAME_NS).max(0)));
        }
    }
}

//! The host's clocks.

use rustix::time::{ClockId, clock_gettime};

/// An idle core needs at least about this long from a timer's expiry to the process, so the frame path sets its timers
/// this early. A process that is woken sooner polls until its deadline (journal/frame-cost.md).
pub const WAKEUP_LATENCY_NS: i64 = 30_000;

/// Returns the host's monotonic time, which every event of a flight record carries.
pub fn read_monotonic_ns() -> i64 {
    read_clock_ns(ClockId::Monotonic)
}

/// Returns Unix time minus monotonic time.
pub fn measure_wall_offset_ns() -> i64 {
    // A preemption between the readings would distort one attempt, so the shortest of three counts.
    let attempts = [(); 3].map(|()| {
        let (before_ns, wall_ns) = (read_monotonic_ns(), read_clock_ns(ClockId::Realtime));
        (read_monotonic_ns() - before_ns, wall_ns - before_ns)
    });
    attempts[0].min(attempts[1]).min(attempts[2]).1
}

fn read_clock_ns(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

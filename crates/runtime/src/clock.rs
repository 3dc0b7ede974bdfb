//! The host's clocks.

use rustix::time::{ClockId, clock_gettime};

/// An idle core needs at least about this long from a timer's expiry to the process, so the frame path sets its timers
/// this early. A process that is woken sooner polls until its deadline (journal/measurements/frame-cost.md).
pub const WAKEUP_LATENCY_NS: i64 = 30_000;

/// Returns the host's monotonic time, which every event of a flight record carries. Unlike `CLOCK_MONOTONIC` it
/// includes the time for which the host was suspended, so a deadline passes during a suspension too.
pub fn read_monotonic_ns() -> i64 {
    read_clock_ns(ClockId::Boottime)
}

pub(crate) fn read_wall_ns() -> i64 {
    read_clock_ns(ClockId::Realtime)
}

pub(crate) fn read_thread_cpu_time_ns() -> i64 {
    read_clock_ns(ClockId::ThreadCPUTime)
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

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn clock_equals_the_uptime() {
        let (before_ns, text, after_ns) =
            (read_monotonic_ns(), std::fs::read_to_string("/proc/uptime").unwrap(), read_monotonic_ns());
        let uptime_s: f64 = text.split(' ').next().unwrap().parse().unwrap();
        assert!((before_ns as f64 / 1e9 - 1.0..=after_ns as f64 / 1e9).contains(&uptime_s));
    }

    /// A time namespace looks like a host that was suspended. Where none is permitted, only the test above runs.
    #[test]
    fn clock_includes_suspended_time() {
        let run_in_namespace = |program: &std::path::Path| {
            let mut command = Command::new("unshare");
            command.args(["--user", "--map-root-user", "--time", "--boottime=3600", "--fork"]).arg(program);
            command.arg("clock_equals_the_uptime").output().is_ok_and(|output| output.status.success())
        };
        assert!(!run_in_namespace("true".as_ref()) || run_in_namespace(&std::env::current_exe().unwrap()));
    }
}

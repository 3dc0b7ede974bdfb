//! Tells a hung process from one that is paused, starved or waiting for its disk (journal/decisions/hung-processes.md).
//!
//! A process publishes when its current work began; see [`gerrow_runtime::watchdog`]. Only one that shows the same
//! work in two consecutive scans costs a read of `/proc`.

use std::fmt;
use std::time::Duration;

use gerrow_record::{Process, Role};

pub const SCAN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ONBOARD_CPU_TIME: Duration = Duration::from_millis(100);
/// The limit on blocked time, and on the CPU time of a process that serves many aircraft. Blocked time is counted in
/// scans, so that a pause of the whole host doesn't count.
const MAX_WORK_TIME: Duration = Duration::from_secs(3);
/// A channel has no disk and no driver to wait for, and a law that blocks stops all three.
const MAX_CHANNEL_BLOCKED_TIME: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hang {
    Spinning(Duration),
    Blocked(Duration),
}

impl fmt::Display for Hang {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Spinning(time) => write!(formatter, "hung: it used {time:?} of CPU time without reading its input"),
            Self::Blocked(time) => write!(formatter, "hung: it was blocked for {time:?} without reading its input"),
        }
    }
}

/// One piece of work of a process's main thread, since the scan that first saw it.
pub struct ObservedWork {
    start_ns: i64,
    first_cpu_time: Option<Duration>,
    blocked_time: Duration,
}

/// Updates `observed` with one scan of `process`, whose current work began at `start_ns`.
pub fn detect_hang(
    observed: &mut Option<ObservedWork>,
    process: Process,
    pid: u32,
    start_ns: Option<i64>,
) -> Option<Hang> {
    let Some(work) = observed.as_mut().filter(|work| Some(work.start_ns) == start_ns) else {
        *observed =
            start_ns.map(|start_ns| ObservedWork { start_ns, first_cpu_time: None, blocked_time: Duration::ZERO });
        return None;
    };
    let status =
        procfs::process::Process::new(pid as i32).and_then(|process| process.task_main_thread()?.stat()).ok()?;
    let total_cpu_time = Duration::from_millis((status.utime + status.stime) * 1000 / procfs::ticks_per_second());
    let cpu_time = total_cpu_time.saturating_sub(*work.first_cpu_time.get_or_insert(total_cpu_time));
    if status.state == 'S' {
        work.blocked_time += SCAN_INTERVAL;
    }
    let max_cpu_time = if process.is_onboard() { MAX_ONBOARD_CPU_TIME } else { MAX_WORK_TIME };
    let is_channel = matches!(process.get_role(), Role::Channel(_));
    let max_blocked_time = if is_channel { MAX_CHANNEL_BLOCKED_TIME } else { MAX_WORK_TIME };
    let blocked = (work.blocked_time >= max_blocked_time).then_some(Hang::Blocked(work.blocked_time));
    (cpu_time >= max_cpu_time).then_some(Hang::Spinning(cpu_time)).or(blocked)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

    use super::*;

    #[test]
    fn blocked_process_is_hung_and_a_stopped_or_progressing_one_is_not() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let (pid, mut observed) = (child.id(), None);
        let mut scan_process = |start_ns| detect_hang(&mut observed, Process::CARGO, pid, Some(start_ns));
        assert_eq!((0..100).find_map(&mut scan_process), None);
        assert_eq!(std::iter::repeat(1).find_map(&mut scan_process), Some(Hang::Blocked(MAX_WORK_TIME)));
        kill_process(Pid::from_child(&child), Signal::STOP).unwrap();
        waitpid(Some(Pid::from_child(&child)), WaitOptions::UNTRACED).unwrap();
        let hang = (0..100).find_map(|_| scan_process(2));
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!(hang, None);
    }
}

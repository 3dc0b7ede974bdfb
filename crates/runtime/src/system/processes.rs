//! Real-time priority and CPU accounting.

use std::io;
use std::mem::zeroed;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

/// Gives the calling thread `SCHED_FIFO`. Threads and processes that it starts get normal priority.
pub fn set_realtime_priority(priority: i32) -> io::Result<()> {
    set_scheduling_priority(Some(priority))
}

/// As [`set_realtime_priority`]; `None` is normal scheduling.
pub fn set_scheduling_priority(priority: Option<i32>) -> io::Result<()> {
    set_policy(if priority.is_some() { libc::SCHED_FIFO } else { libc::SCHED_OTHER }, priority.unwrap_or(0))
}

/// Gives the calling thread `SCHED_BATCH`: it keeps its share of the CPU, and its wake-up preempts no running thread.
pub fn disable_wakeup_preemption() -> io::Result<()> {
    set_policy(libc::SCHED_BATCH, 0)
}

fn set_policy(policy: i32, priority: i32) -> io::Result<()> {
    let parameter = libc::sched_param { sched_priority: priority };
    // SAFETY: the kernel only reads `parameter`.
    match unsafe { libc::sched_setscheduler(0, policy | libc::SCHED_RESET_ON_FORK, &parameter) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns the calling thread's real-time priority, if it has one.
pub fn get_realtime_priority() -> Option<i32> {
    read_priority(0)
}

/// Gives the main thread of `pid` the real-time priority `new`, if it has the priority `old`.
pub fn replace_realtime_priority(pid: u32, old: i32, new: i32) {
    if read_priority(pid) == Some(old) {
        // SAFETY: the kernel only reads the parameter.
        unsafe { libc::sched_setparam(pid as i32, &libc::sched_param { sched_priority: new }) };
    }
}

fn read_priority(pid: u32) -> Option<i32> {
    let mut parameter = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call writes only to `parameter`.
    unsafe { libc::sched_getparam(pid as i32, &mut parameter) };
    Some(parameter.sched_priority).filter(|&priority| priority > 0)
}

/// Returns the user plus system time of all threads of the process `pid`, unless it has been reaped.
pub fn read_cpu_time_ns(pid: u32) -> Option<u64> {
    // SAFETY: zero is a valid value of both integer types, and each call writes only to its output argument.
    unsafe {
        let (mut clock, mut time) = (0, zeroed::<libc::timespec>());
        let succeeded =
            libc::clock_getcpuclockid(pid as i32, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0;
        succeeded.then(|| time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ChildExit {
    pub pid: u32,
    pub status: ExitStatus,
    /// User plus system time over the child's life.
    pub cpu_time_ns: u64,
}

/// Reaps the child `pid` if it has exited. It never blocks.
pub fn reap_child(pid: u32) -> Option<ChildExit> {
    let mut status = 0;
    // SAFETY: zero is a valid `rusage`, and the call writes only to `status` and `usage`.
    let (reaped_pid, usage) = unsafe {
        let mut usage = zeroed::<libc::rusage>();
        (libc::wait4(pid as i32, &mut status, libc::WNOHANG, &mut usage), usage)
    };
    let times_ns = [usage.ru_utime, usage.ru_stime].map(|time| (time.tv_sec * 1_000_000 + time.tv_usec) as u64 * 1000);
    (reaped_pid > 0).then(|| ChildExit {
        pid: reaped_pid as u32,
        status: ExitStatus::from_raw(status),
        cpu_time_ns: times_ns[0] + times_ns[1],
    })
}

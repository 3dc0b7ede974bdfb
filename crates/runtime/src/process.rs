//! The calling process's scheduling and lifetime, and the accounting of its children.

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::os::fd::AsFd;

use rustix::process::{Pid, Signal, getpid, getppid, set_parent_process_death_signal};
use rustix::thread::{
    CapabilitySet, CapabilitySets, CpuSet, capabilities, configure_capability_in_ambient_set, sched_getaffinity,
    sched_setaffinity, set_capabilities, set_current_timer_slack,
};

use crate::system::prefault_executable;
pub use crate::system::{
    ChildExit, Executable, detach_descriptors, disable_wakeup_preemption, get_realtime_priority,
    ignore_sent_fault_signals, read_cpu_time_ns, reap_child, replace_realtime_priority, restrict_name_lookup,
    set_realtime_priority, spawn_with_fixed_layout, take_sent_fault_signals,
};

const MAX_REALTIME_PRIORITY: i32 = 99;

/// Returns the cores of the process's affinity mask.
pub fn list_allowed_cores() -> io::Result<Vec<usize>> {
    let mask = sched_getaffinity(Some(getpid()))?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| mask.is_set(core)).collect())
}

/// Gives the calling thread the `SCHED_FIFO` priority `priority`, if there is one and it is permitted.
pub fn set_permitted_priority(priority: Option<i32>) {
    if let Some(priority) = priority {
        let _ = set_realtime_priority(priority);
    }
}

/// Maps the code, pins the calling thread to `core` and gives it the `SCHED_FIFO` priority `priority`, each where permitted.
pub fn enter_frame_scheduling(core: Option<usize>, priority: Option<i32>) {
    // Before Linux 5.14 the pages are mapped on demand.
    let _ = prefault_executable();
    // Without real-time priority, the default slack would delay each timer by 50 µs.
    let _ = set_current_timer_slack(Some(NonZeroU64::MIN));
    // The priority comes first: at normal priority the thread would queue behind all other work of its new core.
    set_permitted_priority(priority);
    if let Some(core) = core {
        let mut mask = CpuSet::new();
        mask.set(core);
        let _ = sched_setaffinity(None, &mask);
    }
}

/// Returns the highest `SCHED_FIFO` priority that this process may take. It tries them on a temporary thread, since the
/// answer depends on capabilities, the resource limit and the control group.
pub fn find_max_realtime_priority() -> Option<i32> {
    let find_priority = || (1..=MAX_REALTIME_PRIORITY).rfind(|&priority| set_realtime_priority(priority).is_ok());
    std::thread::spawn(find_priority).join().ok()?
}

/// Sets whether the processes that the calling thread starts inherit its `CAP_SYS_NICE`. It fails without that
/// capability. One from `setcap` belongs to the file, so an [`Executable`] in memory would lose it.
pub fn set_priority_capability_inherited(is_inherited: bool) -> io::Result<()> {
    let sets = capabilities(None)?;
    set_capabilities(None, CapabilitySets { inheritable: sets.inheritable | CapabilitySet::SYS_NICE, ..sets })?;
    Ok(configure_capability_in_ambient_set(CapabilitySet::SYS_NICE, is_inherited)?)
}

/// Returns the signals that end a process by default and can be caught, without those that report an error of the
/// process itself, such as SIGSEGV and SIGPIPE.
pub fn iter_terminating_signals() -> impl Iterator<Item = i32> {
    use libc::*;
    let standard =
        [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGSTKFLT, SIGVTALRM, SIGPROF, SIGIO, SIGPWR];
    standard.into_iter().chain([SIGXCPU, SIGXFSZ]).chain(SIGRTMIN()..=SIGRTMAX())
}

/// Has the kernel send SIGKILL, which also ends a stopped process, when the thread that started this process exits.
pub fn bind_lifetime_to_parent(parent_pid: u32) -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() == Pid::from_raw(parent_pid as i32) {
        Ok(())
    } else {
        Err(io::Error::other(format!("the parent process {parent_pid} has exited")))
    }
}

/// Returns the files that the parent passed as standard input and output. Standard input then reads from
/// `/dev/null`, and standard output goes to standard error.
pub fn take_inherited_files() -> io::Result<[File; 2]> {
    let files = [io::stdin().as_fd().try_clone_to_owned()?, io::stdout().as_fd().try_clone_to_owned()?];
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    rustix::stdio::dup2_stdout(io::stderr())?;
    Ok(files.map(File::from))
}

//! Checks, before anything starts, that the machine can hold its share of the fleet.

use std::fs;

use anyhow::ensure;
use gerrow_runtime::process::find_max_realtime_priority;
use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};

use super::cgroup::CgroupLimits;
use super::log::log_warning;
use super::scheduling::MIN_FRAME_PRIORITY;

/// 40 aircraft, for a host that does not measure their cost. More can saturate the core.
pub const MAX_PROCESSES_PER_CORE: usize = 40 * 13;
/// 100 aircraft, for a host whose cores suspend those that don't fit. Beyond this, the suspended ones fill the core.
const MAX_SHEDDABLE_PROCESSES_PER_CORE: usize = 100 * 13;
/// A lower bound, with the recorder ring and the kernel's share.
const MEMORY_PER_PROCESS_KIB: u64 = 600;
/// Besides the MAVLink sockets: the journal and the HTTP connections.
const SPARE_DESCRIPTOR_COUNT: u64 = 256;

/// Raises the soft limits, which children inherit, and checks the limits, the cores and the memory.
pub fn prepare_machine(
    process_count: usize,
    core_count: usize,
    sheds_by_core: bool,
    mavlink_socket_count: u64,
) -> anyhow::Result<()> {
    let cgroup = CgroupLimits::read_own();
    let available_kib = read_field("/proc/meminfo", "MemAvailable:").unwrap_or(u64::MAX);
    let max_processes_per_core = if sheds_by_core { MAX_SHEDDABLE_PROCESSES_PER_CORE } else { MAX_PROCESSES_PER_CORE };
    check_capacity(process_count, (core_count, max_processes_per_core), available_kib, &cgroup)?;
    if let Some(millicores) = cgroup.cpu_millicores.filter(|&millicores| millicores < core_count as u64 * 1000) {
        log_warning(format_args!(
            "warning: the cgroup's CPU quota is {} of {core_count} cores, and the kernel stops every process whenever \
             that is used up; limit the cores instead (AllowedCPUs= under systemd, `docker run --cpuset-cpus`)",
            millicores as f64 / 1e3
        ));
    }
    // Controllers and actuators each start a storage thread.
    let task_count = process_count as u64 * 3 / 2 + 64;
    let user_task_limit = raise_limit(Resource::Nproc);
    let task_limits = [
        (if getuid().is_root() { u64::MAX } else { user_task_limit }, "`ulimit -Hu` (LimitNPROC= under systemd)"),
        (read_field("/proc/sys/kernel/pid_max", "").unwrap_or(u64::MAX), "`sysctl kernel.pid_max`"),
        (cgroup.task_count.unwrap_or(u64::MAX), "the cgroup's `pids.max` (TasksMax= under systemd)"),
    ];
    for (limit, name) in task_limits {
        ensure!(
            limit >= task_count,
            "the fleet needs {task_count} processes and threads, and the limit is {limit}; raise {name}"
        );
    }
    let (descriptor_count, limit) = (mavlink_socket_count + SPARE_DESCRIPTOR_COUNT, raise_limit(Resource::Nofile));
    ensure!(
        limit >= descriptor_count,
        "a process needs up to {descriptor_count} open files, and the limit is {limit}; raise `ulimit -Hn` \
         (LimitNOFILE= under systemd)"
    );
    Ok(())
}

fn check_capacity(
    process_count: usize,
    (core_count, max_processes_per_core): (usize, usize),
    available_kib: u64,
    cgroup: &CgroupLimits,
) -> anyhow::Result<()> {
    let needed_core_count = process_count.div_ceil(max_processes_per_core);
    ensure!(
        core_count >= needed_core_count,
        "{process_count} processes need at least {needed_core_count} cores, and {core_count} are available; use fewer \
         aircraft or more hosts"
    );
    let needed_millicores = (process_count * 1000).div_ceil(MAX_PROCESSES_PER_CORE) as u64;
    let quota_millicores = cgroup.cpu_millicores.unwrap_or(u64::MAX);
    ensure!(
        quota_millicores >= needed_millicores,
        "{process_count} processes need at least {} cores, and the cgroup's CPU quota is {}; raise it (CPUQuota= under \
         systemd, `docker run --cpus`), or use fewer aircraft or more hosts",
        needed_millicores as f64 / 1e3,
        quota_millicores as f64 / 1e3
    );
    let needed_kib = process_count as u64 * MEMORY_PER_PROCESS_KIB;
    for (limit_kib, description) in [
        (available_kib, "are available;"),
        (
            cgroup.memory_bytes.unwrap_or(u64::MAX) / 1024,
            "is the cgroup's limit; raise it (MemoryMax= under systemd), or",
        ),
    ] {
        ensure!(
            limit_kib >= needed_kib,
            "{process_count} processes need at least {} MiB of memory, and {} MiB {description} use fewer aircraft or \
             more hosts",
            needed_kib / 1024,
            limit_kib / 1024
        );
    }
    Ok(())
}

/// Raises the soft limit on the real-time priority. Returns the highest permitted one, or 0, and warns if that is too low.
pub fn check_permitted_priority() -> i32 {
    raise_limit(Resource::Rtprio);
    let priority = find_max_realtime_priority().unwrap_or(0);
    if priority < MIN_FRAME_PRIORITY {
        log_warning(format_args!(
            "warning: real-time priority {MIN_FRAME_PRIORITY} is not permitted, so other load can cost frames; raise \
             `ulimit -Hr` to 50 (LimitRTPRIO= under systemd), or run `setcap cap_sys_nice+ep` on the executable"
        ));
    }
    let [runtime_us, period_us] =
        ["runtime", "period"].map(|name| read_field(&format!("/proc/sys/kernel/sched_rt_{name}_us"), ""));
    if let Some(warning) = format_throttling_warning(runtime_us, period_us).filter(|_| priority > 0) {
        log_warning(warning);
    }
    priority
}

/// `runtime_us` is `None` for -1, which turns throttling off.
fn format_throttling_warning(runtime_us: Option<u64>, period_us: Option<u64>) -> Option<String> {
    let (runtime_ms, period_ms) = (runtime_us? / 1000, period_us? / 1000);
    (runtime_ms < period_ms).then(|| {
        format!(
            "warning: the kernel may stop a core's frames for {} ms once real-time work takes {runtime_ms} of \
             {period_ms} ms; turn that off with `sysctl kernel.sched_rt_runtime_us=-1`",
            period_ms - runtime_ms
        )
    })
}

/// Raises the soft limit to the hard limit, and returns the soft limit.
fn raise_limit(resource: Resource) -> u64 {
    let maximum = getrlimit(resource).maximum;
    let _ = setrlimit(resource, Rlimit { current: maximum, maximum });
    getrlimit(resource).current.unwrap_or(u64::MAX)
}

/// Returns the number after `prefix` in a file of `/proc`.
pub fn read_field(path: &str, prefix: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    text.lines().find_map(|line| line.strip_prefix(prefix)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cgroup_limits_count_although_the_machine_is_large_enough() {
        for (cpu_millicores, memory_bytes, expected) in [
            (Some(1000), Some(1 << 30), None),
            (Some(500), None, Some("at least 1 cores, and the cgroup's CPU quota is 0.5")),
            (None, Some(100 << 20), Some("100 MiB is the cgroup's limit")),
        ] {
            let cgroup = CgroupLimits { cpu_millicores, memory_bytes, task_count: None };
            let error = check_capacity(MAX_PROCESSES_PER_CORE, (32, MAX_PROCESSES_PER_CORE), u64::MAX, &cgroup)
                .err()
                .map(|error| error.to_string());
            assert_eq!(error.is_some(), expected.is_some(), "{error:?}");
            assert!(error.iter().zip(expected).all(|(error, text)| error.contains(text)), "{error:?}");
        }
    }

    #[test]
    fn only_effective_throttling_gets_a_warning() {
        assert!(format_throttling_warning(Some(950_000), Some(1_000_000)).unwrap().contains("for 50 ms"));
        assert_eq!(format_throttling_warning(Some(1_000_000), Some(1_000_000)), None);
        assert_eq!(format_throttling_warning(None, Some(1_000_000)), None);
    }
}

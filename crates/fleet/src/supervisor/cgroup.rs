//! The limits that this process's control groups put on it and its children, in version 1 or 2.

use std::fs;
use std::path::PathBuf;

use procfs::process::{MountInfo, Process};
use procfs::{ProcResult, ProcessCGroup};

/// The lowest limit of each kind, or `None` if there is none.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct CgroupLimits {
    pub cpu_millicores: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub task_count: Option<u64>,
}

impl CgroupLimits {
    /// A kernel without control groups has no limits.
    pub fn read_own() -> Self {
        let list_own_directories = || -> ProcResult<_> {
            let process = Process::myself()?;
            Ok(list_directories(&process.cgroups()?.0, &process.mountinfo()?.0))
        };
        Self::read_directories(&list_own_directories().unwrap_or_default())
    }

    fn read_directories(directories: &[PathBuf]) -> Self {
        // The values `max` and -1 mean no limit, and don't parse.
        let read_number = |directory: &PathBuf, name: &str, field_index: usize| {
            fs::read_to_string(directory.join(name)).ok()?.split_whitespace().nth(field_index)?.parse::<u64>().ok()
        };
        let read_lowest = |names: &[&str]| {
            directories
                .iter()
                .flat_map(|directory| names.iter().filter_map(|name| read_number(directory, name, 0)))
                .min()
        };
        let read_millicores = |directory| {
            let quota_us = read_number(directory, "cpu.max", 0).or(read_number(directory, "cpu.cfs_quota_us", 0))?;
            let period_us = read_number(directory, "cpu.max", 1).or(read_number(directory, "cpu.cfs_period_us", 0))?;
            quota_us.saturating_mul(1000).checked_div(period_us)
        };
        Self {
            cpu_millicores: directories.iter().filter_map(read_millicores).min(),
            memory_bytes: read_lowest(&["memory.max", "memory.high", "memory.limit_in_bytes"]),
            task_count: read_lowest(&["pids.max"]),
        }
    }
}

/// Returns the directory of each of `groups`, and those of its visible ancestors, whose limits apply too.
fn list_directories(groups: &[ProcessCGroup], mounts: &[MountInfo]) -> Vec<PathBuf> {
    let mut directories = Vec::new();
    for (group, mount) in groups.iter().flat_map(|group| mounts.iter().map(move |mount| (group, mount))) {
        let is_hierarchy = match group.controllers.first() {
            Some(controller) => mount.fs_type == "cgroup" && mount.super_options.contains_key(controller),
            None => mount.fs_type == "cgroup2",
        };
        if let (true, Ok(path)) = (is_hierarchy, PathBuf::from(&group.pathname).strip_prefix(&mount.root)) {
            directories.extend(path.ancestors().map(|ancestor| mount.mount_point.join(ancestor)));
        }
    }
    directories
}

#[cfg(test)]
mod tests {
    use procfs::{FromBufRead, ProcessCGroups};

    use super::*;

    /// `mount` is the root of the mount, and then the fields of `/proc/self/mountinfo` from the file system's type on.
    fn read_limits(group: &str, mount: [&str; 2], files: &[(&str, &str)]) -> CgroupLimits {
        let directory = tempfile::tempdir().unwrap();
        for (path, text) in files.iter().map(|(name, text)| (directory.path().join(name), text)) {
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, text)).unwrap();
        }
        let line = format!("37 36 0:33 {} {} rw - {}", mount[0], directory.path().display(), mount[1]);
        let groups = ProcessCGroups::from_buf_read(group.as_bytes()).unwrap().0;
        CgroupLimits::read_directories(&list_directories(&groups, &[MountInfo::from_line(&line).unwrap()]))
    }

    #[test]
    fn version_2_gives_the_lowest_limits_of_the_group_and_its_ancestors() {
        let files = [
            ("slice/unit/cpu.max", "max 100000\n"),
            ("slice/unit/memory.max", "max\n"),
            ("slice/unit/memory.high", "1000\n"),
            ("slice/unit/pids.max", "90\n"),
            ("slice/cpu.max", "50000 100000\n"),
            ("slice/memory.max", "2000\n"),
            ("slice/other/pids.max", "1\n"),
        ];
        let expected = CgroupLimits { cpu_millicores: Some(500), memory_bytes: Some(1000), task_count: Some(90) };
        assert_eq!(read_limits("0::/slice/unit", ["/", "cgroup2 cgroup2 rw"], &files), expected);
    }

    #[test]
    fn version_1_is_read_where_a_container_mounts_only_its_own_group() {
        let mount = ["/docker/1", "cgroup cgroup rw,cpu,cpuacct"];
        for (quota, cpu_millicores) in [("250000\n", Some(2500)), ("-1\n", None)] {
            let files = [("cpu.cfs_quota_us", quota), ("cpu.cfs_period_us", "100000\n")];
            let expected = CgroupLimits { cpu_millicores, ..CgroupLimits::default() };
            assert_eq!(read_limits("1:cpu,cpuacct:/docker/1", mount, &files), expected);
            assert_eq!(read_limits("4:memory:/docker/1", mount, &files), CgroupLimits::default());
        }
    }
}

//! The kernel must not be able to reclaim the frame path's code (journal/decisions/code-pages.md).

#[path = "support/wait.rs"]
mod wait;

use std::fs;
use std::process::{Command, Stdio};

#[test]
fn supervised_processes_map_no_file_on_disk() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_gerrow"));
    command.current_dir(&directory).args(["up", "--listen", "127.0.0.1:0"]).stdout(Stdio::null());
    let mut supervisor = command.spawn().unwrap();
    let memory_maps = wait::wait_until("13 aircraft processes and 2 relays", || {
        let threads = fs::read_dir(format!("/proc/{}/task", supervisor.id())).ok()?.flatten();
        let pids: String =
            threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
        let read_file = |pid: &str, name: &str| fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default();
        let is_started =
            |pid: &&str| read_file(pid, "comm") == "gerrow\n" && read_file(pid, "cmdline").contains("node");
        let pids =
            pids.split_whitespace().filter(is_started).filter(|pid| !read_file(pid, "cmdline").contains("gateway"));
        Some(pids.map(|pid| read_file(pid, "maps")).collect::<Vec<_>>()).filter(|maps| maps.len() == 15)
    });
    supervisor.kill().unwrap();
    supervisor.wait().unwrap();
    for memory_map in memory_maps {
        assert!(memory_map.contains("/memfd:gerrow"), "{memory_map}");
        // Like a memory file, one in /dev/shm has no disk to be reclaimed to.
        let is_in_memory = |line: &str| line.contains(" /memfd:") || line.contains(" /dev/shm/gerrow-");
        assert!(memory_map.lines().all(|line| !line.contains(" /") || is_in_memory(line)), "{memory_map}");
    }
}

#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
mod layout {
    const HUGE_PAGE_BYTES: u64 = 2 << 20;
    const PT_LOAD: u64 = 1;
    const PT_GNU_RELRO: u64 = 0x6474_e552;

    /// Returns the file offset, the address and the size of the first ELF segment of `segment_type`.
    fn find_segment(file: &[u8], segment_type: u64) -> [u64; 3] {
        let read_number = |offset: u64, byte_count: usize| {
            file[offset as usize..][..byte_count].iter().rfold(0, |number, &byte| number << 8 | u64::from(byte))
        };
        let mut headers = (0..read_number(56, 2)).map(|index| read_number(32, 8) + index * read_number(54, 2));
        let header = headers.find(|&header| read_number(header, 4) == segment_type).unwrap();
        [8, 16, 32].map(|offset| read_number(header + offset, 8))
    }

    #[test]
    fn code_and_vtables_fill_whole_huge_pages() {
        let file = std::fs::read(env!("CARGO_BIN_EXE_gerrow")).unwrap();
        assert_eq!(find_segment(&file, PT_LOAD).map(|number| number % HUGE_PAGE_BYTES), [0; 3]);
        let [offset, address, byte_count] = find_segment(&file, PT_GNU_RELRO);
        assert_eq!([offset % HUGE_PAGE_BYTES, address % HUGE_PAGE_BYTES], [0; 2]);
        assert!(byte_count > HUGE_PAGE_BYTES, "the read-only data has {byte_count} bytes");
    }
}

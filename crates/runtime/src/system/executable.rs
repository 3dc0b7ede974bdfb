//! Starting further processes of this executable so that their code is always mapped and cheap to run.
//!
//! The kernel unmaps a file's page from every process to compact or reclaim memory. With thousands of processes on one
//! page that stops them for several frames, and a reclaimed page also waits for the disk. So they run a copy of the
//! executable in huge pages of shared memory, which the kernel does neither to (journal/decisions/code-pages.md).

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command};

use memmap2::MmapOptions;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The running build, which stays the same even if its file is replaced.
pub struct Executable(File);

impl Executable {
    pub fn open_own() -> io::Result<Self> {
        Self::open_file("/proc/self/exe".as_ref())
    }

    /// Uses the file itself, with a warning, where the kernel forbids an executable copy.
    pub fn open_file(path: &std::path::Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let copy = copy_to_memory(&mut file).inspect_err(|error| {
            crate::print_warning!("warning: the code stays on disk, so a large fleet can miss frames: {error}");
        });
        Ok(Self(copy.unwrap_or(file)))
    }

    pub fn create_command(&self) -> Command {
        Command::new(format!("/proc/self/fd/{}", self.0.as_raw_fd()))
    }
}

fn copy_to_memory(source: &mut File) -> io::Result<File> {
    let mut file = File::from(memfd_create("gerrow", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    if file.metadata()?.mode() & 0o100 == 0 {
        return Err(io::Error::other("vm.memfd_noexec is set"));
    }
    let byte_count = (io::copy(source, &mut file)? as usize).next_multiple_of(HUGE_PAGE_BYTES);
    file.set_len(byte_count as u64)?;
    if let Err(error) = collapse_to_huge_pages(&file, byte_count) {
        crate::print_warning!("warning: no huge pages for the code, so a large fleet can miss frames: {error}");
    }
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::WRITE | SealFlags::SEAL)?;
    Ok(file)
}

/// Needs Linux 6.1, and works whatever `shmem_enabled` is, except `deny`.
fn collapse_to_huge_pages(file: &File, byte_count: usize) -> io::Result<()> {
    let mut reservation = MmapOptions::new().len(byte_count + HUGE_PAGE_BYTES).map_anon()?;
    let address = reservation.as_mut_ptr().map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES)).cast();
    // SAFETY: the range lies inside `reservation`, to which no reference exists and which unmaps it when dropped.
    unsafe {
        mmap(address, byte_count, ProtFlags::READ, MapFlags::SHARED | MapFlags::FIXED, file, 0)?;
        // EAGAIN means that a page was briefly busy.
        (0..8)
            .map(|_| libc::madvise(address, byte_count, libc::MADV_COLLAPSE))
            .any(|result| result == 0)
            .then_some(())
            .ok_or_else(io::Error::last_os_error)
    }
}

/// Maps every page of the running executable now.
///
/// A page fault locks the page, which all processes of the fleet share, and a preempted holder of that lock has delayed
/// them by 100 ms. Otherwise each rare path, such as the first command, would risk that in flight.
pub fn prefault_executable() -> io::Result<()> {
    for mapping in fs::read_to_string("/proc/self/maps")?.lines().filter(|mapping| mapping.contains('/')) {
        let mut fields = mapping.split(['-', ' ']).map(|field| usize::from_str_radix(field, 16));
        let (Some(Ok(start)), Some(Ok(end))) = (fields.next(), fields.next()) else { continue };
        let advice = match mapping.split(' ').nth(1) {
            Some("r-xp" | "r--p") => Advice::LinuxPopulateRead,
            Some("rw-p") => Advice::LinuxPopulateWrite,
            _ => continue,
        };
        // SAFETY: populating changes no contents.
        unsafe { madvise(std::ptr::without_provenance_mut(start), end - start, advice) }?;
    }
    Ok(())
}

/// Spawns `command` so that all such processes get the same addresses, if the kernel permits.
///
/// The branch predictors and the decoded-instruction cache are indexed by virtual address, so processes with the same
/// layout keep them warm for each other.
pub fn spawn_with_fixed_layout(command: &mut Command) -> io::Result<Child> {
    // SAFETY: the calls have no pointer arguments. They affect only what this thread executes in between.
    let previous = unsafe { libc::personality(0xffff_ffff) };
    unsafe { libc::personality((previous | libc::ADDR_NO_RANDOMIZE) as libc::c_ulong) };
    let result = command.spawn();
    unsafe { libc::personality(previous as libc::c_ulong) };
    result
}

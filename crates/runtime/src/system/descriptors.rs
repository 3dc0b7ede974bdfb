//! A thread's table of file descriptors.

use std::io;

/// Gives the calling thread its own table, with only the standard streams. The process's locks and sockets are then released
/// at its kill, even if this thread is in an uninterruptible wait for a disk. It needs Linux 5.9.
///
/// Call it first in a new thread that shares no descriptor with another.
pub fn detach_descriptors() -> io::Result<()> {
    // SAFETY: the call takes no pointer, and the other threads' descriptors stay open.
    let result = unsafe { libc::syscall(libc::SYS_close_range, 3_u32, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

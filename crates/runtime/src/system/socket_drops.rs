//! The kernel's count of the datagrams that a socket has dropped.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

/// Returns how many datagrams for `socket` the kernel has dropped, modulo 2^32.
pub fn read_drop_count(socket: &UdpSocket) -> io::Result<u32> {
    let mut fields = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut byte_count = size_of_val(&fields) as libc::socklen_t;
    // SAFETY: the kernel writes at most `byte_count` bytes to `fields`, and both outlive the call.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            fields.as_mut_ptr().cast(),
            &raw mut byte_count,
        )
    };
    if result == 0 { Ok(fields[libc::SK_MEMINFO_DROPS as usize]) } else { Err(io::Error::last_os_error()) }
}

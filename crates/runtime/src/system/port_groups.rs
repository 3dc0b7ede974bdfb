//! The sockets that share an address through `SO_REUSEPORT`.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

/// Has the group of `socket` deliver every datagram to the member that was bound first.
pub fn deliver_to_first_socket(socket: &UdpSocket) -> io::Result<()> {
    let mut return_zero = libc::sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: 0 };
    let program = libc::sock_fprog { len: 1, filter: &raw mut return_zero };
    // SAFETY: the kernel only reads `program` and its one instruction, and both outlive the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            (&raw const program).cast(),
            size_of_val(&program) as libc::socklen_t,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

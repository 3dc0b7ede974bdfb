//! A UDP socket that tells when the kernel received each datagram, so that time in a stalled gateway's buffer counts
//! toward a command's time to live.

use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use gerrow_runtime::DatagramSocket;
use nix::sys::socket::sockopt::ReceiveTimestampns;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt};
use nix::sys::time::TimeSpec;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub type Socket = AsyncFd<DatagramSocket>;

#[derive(Clone, Copy)]
pub struct Arrival {
    pub address: SocketAddr,
    pub time: SystemTime,
}

#[expect(deprecated, reason = "the replacement is unsafe, and a `DatagramSocket` owns its descriptor for life")]
pub fn bind_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = std::net::UdpSocket::bind(address)?;
    setsockopt(&socket, ReceiveTimestampns, &true)?;
    socket.set_nonblocking(true)?;
    AsyncFd::with_interest(socket.into(), Interest::READABLE)
}

/// Returns the length of the datagram too.
pub async fn receive_datagram(socket: &Socket, buffer: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let try_receive = |socket: &DatagramSocket| {
        let (mut buffers, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeSpec));
        let message =
            recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty())?;
        let address = message.address.and_then(|address| match address.as_sockaddr_in() {
            Some(&ipv4) => Some(ipv4.into()),
            None => address.as_sockaddr_in6().map(|&ipv6| ipv6.into()),
        });
        match (address, message.cmsgs()?.next()) {
            (Some(address), Some(ControlMessageOwned::ScmTimestampns(time))) => {
                Ok((message.bytes, Arrival { address, time: SystemTime::UNIX_EPOCH + Duration::from(time) }))
            }
            _ => Err(io::Error::other("the datagram has no source address or no timestamp")),
        }
    };
    socket.async_io(Interest::READABLE, try_receive).await
}

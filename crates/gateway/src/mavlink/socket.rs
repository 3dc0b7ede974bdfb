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

use crate::replication::convert_to_common_time;

pub type Socket = AsyncFd<DatagramSocket>;

#[derive(Clone, Copy)]
pub struct Arrival {
    pub address: SocketAddr,
    /// On the clock of [`read_common_time`].
    pub time: SystemTime,
}

/// Returns the time on the replicas' common clock, which the API and the journal use. Only signatures use the machine's.
pub fn read_common_time() -> SystemTime {
    convert_to_common_time(SystemTime::now())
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
            (Some(address), Some(ControlMessageOwned::ScmTimestampns(time))) => Ok((
                message.bytes,
                Arrival { address, time: convert_to_common_time(SystemTime::UNIX_EPOCH + Duration::from(time)) },
            )),
            _ => Err(io::Error::other("the datagram has no source address or no timestamp")),
        }
    };
    socket.async_io(Interest::READABLE, try_receive).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arrival_time_is_on_the_clock_of_the_api() {
        // The correction is global, so it is set in a process that runs no other test.
        if std::env::var_os("GERROW_TEST_CHILD").is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            let output =
                command.arg("arrival_time_is_on_the_clock_of_the_api").env("GERROW_TEST_CHILD", "1").output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
        }
        crate::replication::set_correction_ns(-3_600_000_000_000);
        let start_ms = crate::api::read_unix_time_ms();
        let (_, arrival) = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let socket = bind_socket(([127, 0, 0, 1], 0).into()).unwrap();
            socket.get_ref().send_to(&[0], socket.get_ref().local_addr().unwrap()).unwrap();
            receive_datagram(&socket, &mut [0]).await.unwrap()
        });
        let arrival_ms = arrival.time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
        assert!((start_ms..=crate::api::read_unix_time_ms()).contains(&arrival_ms), "{arrival_ms} after {start_ms}");
    }
}

//! A UDP socket that tells when the kernel received each datagram, and at which of the machine's addresses.
//!
//! Time in a stalled gateway's buffer then counts toward a command's time to live, and replies leave from that address.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use gerrow_journal::replication::convert_to_common_time;
use gerrow_mavlink::{Arrival, ClientAddress};
use gerrow_runtime::DatagramSocket;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::sockopt::{Ipv4PacketInfo, Ipv6RecvPacketInfo, ReceiveTimestampns};
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt};
use nix::sys::time::TimeSpec;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

const MAX_DATAGRAM_BYTES: usize = u16::MAX as usize;

pub struct Socket(AsyncFd<DatagramSocket>);

impl Socket {
    #[expect(deprecated, reason = "the replacement is unsafe, and a `DatagramSocket` owns its descriptor for life")]
    pub fn bind_address(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        setsockopt(&socket, ReceiveTimestampns, &true)?;
        match address {
            SocketAddr::V4(_) => setsockopt(&socket, Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, Ipv6RecvPacketInfo, &true)?,
        }
        socket.set_nonblocking(true)?;
        AsyncFd::with_interest(socket.into(), Interest::READABLE).map(Self)
    }

    pub async fn receive_datagram(&self) -> io::Result<(Arrival, Vec<u8>)> {
        self.0.async_io(Interest::READABLE, |_| self.try_receive_datagram()).await
    }

    fn try_receive_datagram(&self) -> io::Result<(Arrival, Vec<u8>)> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let (mut buffers, mut control) = ([IoSliceMut::new(&mut buffer)], nix::cmsg_space!(TimeSpec, in6_pktinfo));
        let message =
            recvmsg::<SockaddrStorage>(self.0.as_raw_fd(), &mut buffers, Some(&mut control), MsgFlags::empty())?;
        let remote = message.address.and_then(|address| match address.as_sockaddr_in() {
            Some(&ipv4) => Some(ipv4.into()),
            None => address.as_sockaddr_in6().map(|&ipv6| ipv6.into()),
        });
        let (mut time, mut local_ip, length) = (None, None, message.bytes);
        for control_message in message.cmsgs()? {
            match control_message {
                ControlMessageOwned::ScmTimestampns(timestamp) => time = Some(Duration::from(timestamp)),
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    local_ip = Some(Ipv4Addr::from(info.ipi_spec_dst.s_addr.to_ne_bytes()).into());
                }
                ControlMessageOwned::Ipv6PacketInfo(info) => local_ip = Some(info.ipi6_addr.s6_addr.into()),
                _ => {}
            }
        }
        let (Some(remote), Some(local_ip), Some(time)) = (remote, local_ip, time) else {
            return Err(io::Error::other("the datagram lacks an address or a timestamp"));
        };
        let common_time = convert_to_common_time(SystemTime::UNIX_EPOCH + time).duration_since(SystemTime::UNIX_EPOCH);
        let common_unix_ms = common_time.unwrap_or_default().as_millis() as u64;
        Ok((Arrival { address: ClientAddress { remote, local_ip }, time, common_unix_ms }, buffer[..length].to_vec()))
    }

    /// A failed send is datagram loss, which clients recover from by retrying.
    pub fn send_datagram(&self, ClientAddress { remote, local_ip }: ClientAddress, datagram: &[u8]) {
        let source = match local_ip {
            IpAddr::V4(ip) => {
                let ipi_spec_dst = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
                ControlMessage::Ipv4PacketInfo(&in_pktinfo { ipi_ifindex: 0, ipi_spec_dst, ipi_addr: ipi_spec_dst })
            }
            IpAddr::V6(ip) => ControlMessage::Ipv6PacketInfo(&in6_pktinfo {
                ipi6_addr: in6_addr { s6_addr: ip.octets() },
                ipi6_ifindex: 0,
            }),
        };
        let destination = SockaddrStorage::from(remote);
        let _ = self.0.get_ref().send_with(|socket| {
            Ok(sendmsg(
                socket.as_raw_fd(),
                &[IoSlice::new(datagram)],
                &[source],
                MsgFlags::empty(),
                Some(&destination),
            )?)
        });
    }
}

#[cfg(test)]
mod tests {
    use gerrow_journal::read_unix_time_ms;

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
        gerrow_journal::replication::set_correction_ns(-3_600_000_000_000);
        let start_ms = read_unix_time_ms();
        let (arrival, _) = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let socket = Socket::bind_address(([127, 0, 0, 1], 0).into()).unwrap();
            let remote = socket.0.get_ref().local_addr().unwrap();
            socket.send_datagram(ClientAddress { remote, local_ip: remote.ip() }, &[0]);
            socket.receive_datagram().await.unwrap()
        });
        assert!((start_ms..=read_unix_time_ms()).contains(&arrival.common_unix_ms), "{arrival:?} after {start_ms}");
    }
}

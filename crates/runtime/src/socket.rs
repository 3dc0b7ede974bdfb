//! A UDP socket whose send buffer no destination can use up.
//!
//! Linux holds datagrams for a neighbor that doesn't answer ARP for 3 s, and charges them to the sender's buffer. A few
//! machines without power would therefore block the datagrams to all others. A full buffer is abandoned instead: sending
//! goes on through a new socket on the same address, and the kernel still sends or drops what the old one holds. The
//! kernel's own limits on each neighbor's queue and on the interface's queue bound that memory.

use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::{Mutex, PoisonError};

use socket2::{Domain, SockRef, Socket, Type};

use crate::host_aliases::resolve_address;
use crate::print_warning;
use crate::system::{deliver_to_first_socket, read_drop_count};

/// Receives through the non-blocking or blocking [`UdpSocket`] that it dereferences to.
pub struct DatagramSocket {
    receiver: UdpSocket,
    sender: Mutex<Sender>,
}

#[derive(Default)]
struct Sender {
    /// `None` until the receiver's send buffer has been full.
    socket: Option<UdpSocket>,
    /// The sends that failed because no replacement could be opened.
    failure_count: u64,
    /// The address that `connect` was given, and the one to which the receiver is connected.
    peer: Option<(SocketAddr, Option<SocketAddr>)>,
}

impl DatagramSocket {
    /// Makes the kernel drop datagrams from any other address. For a host's alias, each send renews that.
    pub fn connect(&self, address: impl Into<SocketAddr>) -> io::Result<()> {
        let mut sender = self.sender.lock().unwrap_or_else(PoisonError::into_inner);
        sender.peer = Some((address.into(), None));
        self.connect_to_peer(&mut sender)
    }

    fn connect_to_peer(&self, sender: &mut Sender) -> io::Result<()> {
        let Some((peer, connected)) = &mut sender.peer else { return Ok(()) };
        let address = resolve_address(*peer);
        if *connected != Some(address) {
            self.receiver.connect(address)?;
            *connected = Some(address);
        }
        Ok(())
    }

    /// Returns how many datagrams the kernel has dropped before their reception, modulo 2^32.
    pub fn read_drop_count(&self) -> io::Result<u32> {
        read_drop_count(&self.receiver)
    }

    /// `address` may have a [host's alias](crate::host_aliases).
    pub fn send_to(&self, datagram: &[u8], address: impl Into<SocketAddr>) -> io::Result<usize> {
        let address = resolve_address(address.into());
        self.send_with(|socket| socket.send_to(datagram, address))
    }

    /// Like [`Self::send_to`], but several threads wait for each other only while the receiver's send buffer is full.
    pub fn send_concurrently(&self, datagram: &[u8], address: SocketAddr) -> io::Result<usize> {
        match self.receiver.send_to(datagram, resolve_address(address)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.send_to(datagram, address),
            result => result,
        }
    }

    /// Calls `send`, which must not block, and calls it again with an empty buffer if it finds a full one.
    pub fn send_with<T>(&self, mut send: impl FnMut(&UdpSocket) -> io::Result<T>) -> io::Result<T> {
        let mut sender = self.sender.lock().unwrap_or_else(PoisonError::into_inner);
        // It fails only without a route, which the send reports too.
        let _ = self.connect_to_peer(&mut sender);
        match send(sender.socket.as_ref().unwrap_or(&self.receiver)) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => return result,
        }
        // Closed first, so that its descriptor is free for the replacement.
        sender.socket = None;
        match self.open_sender() {
            Ok(socket) => send(sender.socket.insert(socket)),
            Err(error) => {
                sender.failure_count += 1;
                if sender.failure_count.is_power_of_two() {
                    let count = sender.failure_count;
                    print_warning!("{count} UDP sends found the buffer full, and no socket could replace it: {error}");
                }
                Err(error)
            }
        }
    }

    /// The receiver was bound without `SO_REUSEPORT`, as a second instance of the program would be, so that one still
    /// finds the address in use.
    #[cold]
    fn open_sender(&self) -> io::Result<UdpSocket> {
        let (receiver, address) = (SockRef::from(&self.receiver), self.receiver.local_addr()?);
        let sender = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        // Linux reports twice the size that was set.
        sender.set_send_buffer_size(receiver.send_buffer_size()? / 2)?;
        receiver.set_reuse_port(true)?;
        sender.set_reuse_port(true)?;
        if let Some(interface) = receiver.device()? {
            sender.bind_device(Some(&interface))?;
        }
        sender.bind(&address.into())?;
        deliver_to_first_socket(&self.receiver)?;
        Ok(sender.into())
    }
}

impl From<UdpSocket> for DatagramSocket {
    /// `receiver` must be bound.
    fn from(receiver: UdpSocket) -> Self {
        Self { receiver, sender: Mutex::default() }
    }
}

impl Deref for DatagramSocket {
    type Target = UdpSocket;

    fn deref(&self) -> &UdpSocket {
        &self.receiver
    }
}

impl AsFd for DatagramSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.receiver.as_fd()
    }
}

impl AsRawFd for DatagramSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.receiver.as_raw_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn bind_loopback() -> UdpSocket {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        socket
    }

    /// Loopback never fills a buffer, so the first call fails as it would on an Ethernet link.
    fn send_after_full_buffer(socket: &DatagramSocket, datagram: &[u8], address: SocketAddr) {
        let mut is_full = true;
        let result = socket.send_with(|sender| {
            if std::mem::take(&mut is_full) {
                return Err(ErrorKind::WouldBlock.into());
            }
            assert_ne!(sender.as_raw_fd(), socket.as_raw_fd());
            sender.send_to(datagram, address)
        });
        assert_eq!(result.unwrap(), datagram.len());
    }

    #[test]
    fn each_datagram_is_received_or_counted_as_dropped() {
        let (socket, peer) = (DatagramSocket::from(bind_loopback()), bind_loopback());
        SockRef::from(&*socket).set_recv_buffer_size(8192).unwrap();
        (0..100).for_each(|_| _ = peer.send_to(&[0; 1000], socket.local_addr().unwrap()).unwrap());
        socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let received_count = std::iter::from_fn(|| socket.recv(&mut [0]).ok()).count() as u32;
        assert!(received_count < 100);
        assert_eq!(socket.read_drop_count().unwrap(), 100 - received_count);
    }

    #[test]
    fn datagram_that_finds_the_buffer_full_is_sent_from_the_same_address() {
        let (socket, peer) = (DatagramSocket::from(bind_loopback()), bind_loopback());
        for value in 0..3 {
            send_after_full_buffer(&socket, &[value], peer.local_addr().unwrap());
            socket.send_to(&[value], peer.local_addr().unwrap()).unwrap();
            for _ in 0..2 {
                let mut buffer = [u8::MAX];
                assert_eq!(peer.recv_from(&mut buffer).unwrap(), (1, socket.local_addr().unwrap()));
                assert_eq!(buffer, [value]);
            }
        }
    }

    #[test]
    fn replacement_takes_no_received_datagram_and_the_address_stays_in_use() {
        let socket = DatagramSocket::from(bind_loopback());
        let address = socket.local_addr().unwrap();
        for value in 0..64 {
            let peer = bind_loopback();
            send_after_full_buffer(&socket, &[], peer.local_addr().unwrap());
            peer.send_to(&[value], address).unwrap();
            let mut buffer = [u8::MAX];
            socket.recv(&mut buffer).unwrap();
            assert_eq!(buffer, [value]);
        }
        assert_eq!(UdpSocket::bind(address).unwrap_err().kind(), ErrorKind::AddrInUse);
    }
}

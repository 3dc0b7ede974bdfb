//! Several IPv4 datagrams in one system call.

use std::marker::PhantomData;
use std::mem::{MaybeUninit, zeroed};
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;

use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;
use libc::{iovec, mmsghdr, sockaddr_in};

const BATCH_DATAGRAMS: usize = 16;

/// Longer than any valid datagram, so a truncated one is recognized by its length.
const SLOT_BYTES: usize = (MAX_DATAGRAM_BYTES + 1).next_multiple_of(64);

/// The memory that a header points to, kept together so that a datagram touches few cache lines.
#[repr(C)]
struct Slot {
    address: sockaddr_in,
    vector: iovec,
    bytes: [u8; SLOT_BYTES],
}

fn create_header(address: *mut sockaddr_in, vector: *mut iovec) -> mmsghdr {
    // SAFETY: zero is a valid `mmsghdr`.
    let mut header = unsafe { zeroed::<mmsghdr>() };
    header.msg_hdr.msg_name = address.cast();
    header.msg_hdr.msg_namelen = size_of::<sockaddr_in>() as u32;
    header.msg_hdr.msg_iov = vector;
    header.msg_hdr.msg_iovlen = 1;
    header
}

/// The datagrams received since the last [`Self::clear`]. The headers are built once and reused.
pub struct ReceiveBatch {
    headers: [mmsghdr; BATCH_DATAGRAMS],
    /// An owned allocation. A raw pointer, because the headers point into it too.
    slots: *mut [Slot; BATCH_DATAGRAMS],
    datagram_count: usize,
}

impl ReceiveBatch {
    pub fn new() -> Self {
        // SAFETY: zero is a valid `Slot`, and every pointer is derived from `slots` and stays inside it.
        unsafe {
            let slots = Box::into_raw(Box::<[Slot; BATCH_DATAGRAMS]>::new_zeroed().assume_init());
            let headers = std::array::from_fn(|index| {
                let slot = &raw mut (*slots)[index];
                (*slot).vector = iovec { iov_base: (&raw mut (*slot).bytes).cast(), iov_len: SLOT_BYTES };
                create_header(&raw mut (*slot).address, &raw mut (*slot).vector)
            });
            Self { headers, slots, datagram_count: 0 }
        }
    }

    pub fn clear_datagrams(&mut self) {
        self.datagram_count = 0;
    }

    pub fn is_full(&self) -> bool {
        self.datagram_count == BATCH_DATAGRAMS
    }

    /// Adds the datagrams that wait on the IPv4 `socket` until the batch is full, with a system call for each if
    /// `is_plain`.
    pub fn receive_from(&mut self, socket: &UdpSocket, is_plain: bool) {
        while !self.is_full() {
            let (descriptor, headers) = (socket.as_raw_fd(), &mut self.headers[self.datagram_count..]);
            // SAFETY: each header points into its own slot, to which no reference exists during `&mut self`.
            let count = unsafe {
                if is_plain {
                    let byte_count = libc::recvmsg(descriptor, &mut headers[0].msg_hdr, libc::MSG_DONTWAIT);
                    headers[0].msg_len = byte_count.max(0) as u32;
                    i32::from(byte_count >= 0)
                } else {
                    let timeout = std::ptr::null_mut();
                    libc::recvmmsg(descriptor, headers.as_mut_ptr(), headers.len() as u32, libc::MSG_DONTWAIT, timeout)
                }
            };
            self.datagram_count += count.max(0) as usize;
            if !is_plain || count == 0 {
                return;
            }
        }
    }

    /// Returns each datagram with its source address.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddrV4, &[u8])> {
        // SAFETY: the kernel writes to the slots only during `&mut self`.
        let slots = unsafe { &*self.slots };
        self.headers[..self.datagram_count].iter().zip(slots).map(|(header, Slot { address, bytes, .. })| {
            let source =
                SocketAddrV4::new(u32::from_be(address.sin_addr.s_addr).into(), u16::from_be(address.sin_port));
            (source, &bytes[..header.msg_len as usize])
        })
    }
}

impl Drop for ReceiveBatch {
    fn drop(&mut self) {
        // SAFETY: `slots` came from `Box::into_raw` and is not used again.
        drop(unsafe { Box::from_raw(self.slots) });
    }
}

/// Datagrams on their way to one IPv4 socket. Like the network, it drops a datagram that it can't send.
pub struct SendBatch<'a> {
    socket: &'a UdpSocket,
    /// The first `datagram_count` are initialized.
    parts: [MaybeUninit<(sockaddr_in, iovec)>; BATCH_DATAGRAMS],
    datagram_count: usize,
    datagrams: PhantomData<&'a [u8]>,
}

impl<'a> SendBatch<'a> {
    pub fn new(socket: &'a UdpSocket) -> Self {
        Self { socket, parts: [MaybeUninit::uninit(); BATCH_DATAGRAMS], datagram_count: 0, datagrams: PhantomData }
    }

    pub fn push_datagram(&mut self, destination: SocketAddrV4, datagram: &'a [u8]) {
        if self.datagram_count == BATCH_DATAGRAMS {
            self.flush_datagrams();
        }
        let address = sockaddr_in {
            sin_family: libc::AF_INET as u16,
            sin_port: destination.port().to_be(),
            sin_addr: libc::in_addr { s_addr: destination.ip().to_bits().to_be() },
            sin_zero: [0; 8],
        };
        let vector = iovec { iov_base: datagram.as_ptr().cast_mut().cast(), iov_len: datagram.len() };
        self.parts[self.datagram_count].write((address, vector));
        self.datagram_count += 1;
    }

    pub fn flush_datagrams(&mut self) {
        let count = std::mem::take(&mut self.datagram_count);
        let mut headers = [MaybeUninit::<mmsghdr>::uninit(); BATCH_DATAGRAMS];
        for (header, part) in headers.iter_mut().zip(&mut self.parts[..count]) {
            // SAFETY: `push_datagram` initialized the first `count` parts.
            let (address, vector) = unsafe { part.assume_init_mut() };
            header.write(create_header(address, vector));
        }
        let mut index = 0;
        while index < count {
            let (first, remaining) = (headers[index..].as_mut_ptr().cast(), (count - index) as u32);
            // SAFETY: `remaining` headers from `first` are initialized, and the kernel only reads the datagrams,
            // which live for `'a`.
            let sent_count = unsafe { libc::sendmmsg(self.socket.as_raw_fd(), first, remaining, libc::MSG_DONTWAIT) };
            // The call stops at the first datagram that fails. An unreachable peer must not silence us to the others.
            index += sent_count.max(0) as usize + 1;
        }
    }
}

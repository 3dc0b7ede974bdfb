//! Receives several IPv4 datagrams in one system call. `rustix` wraps only `sendmmsg`.

use std::io;
use std::mem::zeroed;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;

use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;
use gerrow_relay::MAX_PACKET_BYTES;
use libc::{cmsghdr, iovec, mmsghdr, sockaddr_in, timespec};

use crate::router::COOKIE_BYTES;

const BATCH_DATAGRAMS: usize = 16;

/// Longer than any valid datagram, so a truncated one is recognized by its length.
const SLOT_BYTES: usize = MAX_PACKET_BYTES;
const _: () = assert!(SLOT_BYTES > COOKIE_BYTES + MAX_DATAGRAM_BYTES && SLOT_BYTES.is_multiple_of(64));

/// The control message of `SO_TIMESTAMPNS` (socket(7)), which is the only one that a socket of this crate enables.
#[repr(C)]
struct TimestampMessage {
    header: cmsghdr,
    time: timespec,
}

// SAFETY: `CMSG_SPACE` is arithmetic.
const _: () =
    assert!(size_of::<TimestampMessage>() == unsafe { libc::CMSG_SPACE(size_of::<timespec>() as u32) } as usize);

/// Makes the kernel note the wall-clock time at which each datagram for `socket` arrives.
pub fn enable_timestamps(socket: &UdpSocket) -> io::Result<()> {
    let (is_enabled, length): (libc::c_int, _) = (1, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `is_enabled` during the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            (&raw const is_enabled).cast(),
            length,
        )
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The memory that the headers point to. The small parts are together, so that a batch touches few cache lines.
#[repr(C)]
struct Slots {
    headers: [mmsghdr; BATCH_DATAGRAMS],
    parts: [(sockaddr_in, iovec); BATCH_DATAGRAMS],
    timestamps: [TimestampMessage; BATCH_DATAGRAMS],
    bytes: [[u8; SLOT_BYTES]; BATCH_DATAGRAMS],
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

/// The datagrams received since the last [`Self::clear_datagrams`]. The headers are built once and reused.
pub struct ReceiveBatch {
    /// An owned allocation. A raw pointer, because the headers point into it too.
    slots: *mut Slots,
    datagram_count: usize,
    /// The first this many were received by [`Self::wait_on`].
    awaited_count: usize,
}

impl ReceiveBatch {
    /// Leaves slots for another socket.
    pub const MAX_AWAITED_COUNT: usize = BATCH_DATAGRAMS / 2;

    pub fn new() -> Self {
        // SAFETY: zero is a valid `Slots`, and every pointer is derived from `slots` and stays inside it.
        unsafe {
            let slots = Box::into_raw(Box::<Slots>::new_zeroed().assume_init());
            for index in 0..BATCH_DATAGRAMS {
                let part = &raw mut (*slots).parts[index];
                (*part).1 = iovec { iov_base: (&raw mut (*slots).bytes[index]).cast(), iov_len: SLOT_BYTES };
                (*slots).headers[index] = create_header(&raw mut (*part).0, &raw mut (*part).1);
            }
            Self { slots, datagram_count: 0, awaited_count: 0 }
        }
    }

    fn get_slots(&self) -> &Slots {
        // SAFETY: the kernel writes to the slots only during `&mut self`.
        unsafe { &*self.slots }
    }

    /// Adds the memory that another batch like the current one would use.
    pub fn list_heap(&self, set: &mut gerrow_protocol::WorkingSet) {
        let (slots, slot_count) = (self.get_slots(), BATCH_DATAGRAMS.min(self.datagram_count + 1));
        set.add_value(&slots.headers[..slot_count]);
        set.add_value(&slots.parts[..slot_count]);
        self.iter_datagrams().take(4).for_each(|(_, datagram)| set.add_value(datagram));
    }

    pub fn clear_datagrams(&mut self) {
        (self.datagram_count, self.awaited_count) = (0, 0);
    }

    pub fn is_full(&self) -> bool {
        self.datagram_count == BATCH_DATAGRAMS
    }

    /// Replaces the batch with up to [`Self::MAX_AWAITED_COUNT`] datagrams of the blocking IPv4 `socket`. Returns their
    /// number, which is 0 after a signal or the socket's timeout.
    pub fn wait_on(&mut self, socket: &UdpSocket) -> usize {
        self.clear_datagrams();
        self.awaited_count = self.receive_many(socket, Self::MAX_AWAITED_COUNT, libc::MSG_WAITFORONE);
        self.awaited_count
    }

    /// Adds the datagrams that wait on the IPv4 `socket` until the batch is full, with a system call for each if
    /// `is_plain`.
    pub fn receive_from(&mut self, socket: &UdpSocket, is_plain: bool) {
        let max_count = if is_plain { 1 } else { BATCH_DATAGRAMS };
        while !self.is_full() && self.receive_many(socket, max_count, libc::MSG_DONTWAIT) == max_count {}
    }

    /// Like [`Self::receive_from`], and keeps the timestamps of a socket that has [`enable_timestamps`].
    pub fn receive_with_timestamps(&mut self, socket: &UdpSocket, is_plain: bool) {
        // SAFETY: the kernel writes to the slots only during a call, and the pointers stay inside them.
        unsafe {
            for index in self.datagram_count..BATCH_DATAGRAMS {
                let header = &raw mut (*self.slots).headers[index].msg_hdr;
                (*header).msg_control = (&raw mut (*self.slots).timestamps[index]).cast();
                (*header).msg_controllen = size_of::<TimestampMessage>() as _;
            }
        }
        self.receive_from(socket, is_plain);
    }

    fn receive_many(&mut self, socket: &UdpSocket, max_count: usize, flags: i32) -> usize {
        let max_count = max_count.min(BATCH_DATAGRAMS - self.datagram_count);
        // SAFETY: `max_count` headers follow `first`. Each points into the slots, to which no reference exists during
        // `&mut self`.
        let count = unsafe {
            let first = (&raw mut (*self.slots).headers).cast::<mmsghdr>().add(self.datagram_count);
            libc::recvmmsg(socket.as_raw_fd(), first, max_count as u32, flags, std::ptr::null_mut()).max(0) as usize
        };
        self.datagram_count += count;
        count
    }

    /// Returns the wall-clock time of the arrival. The kernel sets `msg_controllen` to 0 for a datagram without one.
    fn get_timestamp_ns(&self, index: usize) -> Option<i64> {
        let Slots { headers, timestamps, .. } = self.get_slots();
        let TimestampMessage { header, time } = &timestamps[index];
        (headers[index].msg_hdr.msg_controllen > 0 && header.cmsg_type == libc::SCM_TIMESTAMPNS)
            .then(|| time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec))
    }

    fn get_datagram(&self, index: usize) -> (SocketAddrV4, &[u8]) {
        let Slots { headers, parts, bytes, .. } = self.get_slots();
        let address = &parts[index].0;
        let source = SocketAddrV4::new(u32::from_be(address.sin_addr.s_addr).into(), u16::from_be(address.sin_port));
        (source, &bytes[index][..headers[index].msg_len as usize])
    }

    /// Returns each datagram with its source address. Those of [`Self::wait_on`] come last.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddrV4, &[u8])> {
        self.iter_with_timestamps().map(|(datagram, _)| datagram)
    }

    pub fn iter_with_timestamps(&self) -> impl Iterator<Item = ((SocketAddrV4, &[u8]), Option<i64>)> {
        let indexes = (self.awaited_count..self.datagram_count).chain(0..self.awaited_count);
        indexes.map(|index| (self.get_datagram(index), self.get_timestamp_ns(index)))
    }
}

impl Default for ReceiveBatch {
    fn default() -> Self {
        Self::new()
    }
}

impl Drop for ReceiveBatch {
    fn drop(&mut self) {
        // SAFETY: `slots` came from `Box::into_raw` and is not used again.
        drop(unsafe { Box::from_raw(self.slots) });
    }
}

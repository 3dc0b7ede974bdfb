//! Constant aliases for hosts whose addresses change.
//!
//! A process knows a named host by an alias in 0.0.0.0/8, which is never a valid destination (RFC 1122, 3.2.1.3). The
//! supervisor keeps each host's current address in a table in shared memory, and every send reads it. A change of
//! address therefore needs no restart and no message.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use crate::SharedMemory;

/// The kernel sends nothing to port 0, so a host without an address is like one that is down.
const UNRESOLVED_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);

static PROCESS_TABLE: OnceLock<AddressTable> = OnceLock::new();

/// The current address of each host, by host index. A clone is the same table.
#[derive(Clone, Debug)]
pub struct AddressTable(pub SharedMemory);

impl AddressTable {
    pub fn compute_size_bytes(host_count: usize) -> usize {
        host_count * size_of::<u64>()
    }

    pub fn get_address(&self, host_index: usize) -> Option<Ipv4Addr> {
        let address = Ipv4Addr::from_bits(self.0.get(host_index)?.load(Relaxed) as u32);
        (!address.is_unspecified()).then_some(address)
    }

    pub fn set_address(&self, host_index: usize, address: Ipv4Addr) {
        // A store would invalidate the cache line in every sender.
        if self.get_address(host_index) != Some(address) {
            self.0[host_index].store(address.to_bits().into(), Relaxed);
        }
    }

    /// Makes this the table of [`resolve_address`]. Only the first call in a process has an effect.
    pub fn attach_to_process(&self) {
        PROCESS_TABLE.get_or_init(|| self.clone());
    }
}

pub fn get_alias(host_index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(host_index as u32 + 1)
}

/// Returns the host index for which `address` is the alias.
pub fn parse_alias(address: Ipv4Addr) -> Option<usize> {
    (address.to_bits() as usize).checked_sub(1).filter(|_| address.octets()[0] == 0)
}

/// Replaces an alias by its host's current address. Any other address is returned unchanged.
#[inline]
pub fn resolve_ipv4_address(address: SocketAddrV4) -> SocketAddrV4 {
    let Some(host_index) = parse_alias(*address.ip()) else { return address };
    let current = PROCESS_TABLE.get().and_then(|table| table.get_address(host_index));
    current.map_or(UNRESOLVED_ADDRESS, |ip| SocketAddrV4::new(ip, address.port()))
}

/// As [`resolve_ipv4_address`], for an address of either family.
pub fn resolve_address(address: SocketAddr) -> SocketAddr {
    match address {
        SocketAddr::V4(address) => resolve_ipv4_address(address).into(),
        SocketAddr::V6(_) => address,
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;
    use crate::DatagramSocket;

    #[test]
    fn connected_socket_follows_an_alias_to_each_new_address() {
        let table = AddressTable(SharedMemory::create_private(AddressTable::compute_size_bytes(3)).unwrap());
        table.attach_to_process();
        let bind_socket = |ip: [u8; 4], port: u16| {
            let socket = UdpSocket::bind((Ipv4Addr::from(ip), port)).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            socket
        };
        let first_peer = bind_socket([127, 62, 0, 1], 0);
        let alias = SocketAddrV4::new(get_alias(2), first_peer.local_addr().unwrap().port());
        let peers = [first_peer, bind_socket([127, 62, 0, 2], alias.port())];
        let socket = DatagramSocket::from(bind_socket([127, 0, 0, 1], 0));
        let _ = socket.connect(alias);
        assert!(socket.send_to(b"unresolved", alias).is_err());
        for index in [0, 1] {
            table.set_address(2, Ipv4Addr::new(127, 62, 0, index as u8 + 1));
            socket.send_to(b"request", alias).unwrap();
            let (byte_count, source) = peers[index].recv_from(&mut [0; 16]).unwrap();
            assert_eq!(byte_count, b"request".len());
            peers[1 - index].send_to(b"from another", source).unwrap();
            peers[index].send_to(b"reply", source).unwrap();
            assert_eq!(socket.recv(&mut [0; 16]).unwrap(), b"reply".len());
        }
    }
}

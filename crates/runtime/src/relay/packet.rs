//! A packet between two relays: a version byte, and then entries in postcard encoding up to its end.

use std::ops::Range;

use gerrow_record::Process;
use serde::{Deserialize, Serialize};

const PACKET_VERSION: u8 = 1;

/// Fits an MTU of 1500 with IPv4 and UDP headers.
const MAX_PACKET_BYTES: usize = 1472;

/// One datagram of an aircraft's bus. It carries its own MAC, so a packet needs none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry<'a> {
    pub aircraft: u32,
    pub sender: Process,
    pub receiver: Process,
    pub is_background: bool,
    #[serde(serialize_with = "serialize_bytes")]
    pub datagram: &'a [u8],
}

/// Serde would otherwise write a slice byte by byte.
fn serialize_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Returns the entries before the first malformed one, or none for another version.
pub fn iter_entries(packet: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    let mut rest = packet.strip_prefix(&[PACKET_VERSION]).unwrap_or_default();
    std::iter::from_fn(move || {
        let entry;
        (entry, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(entry)
    })
}

/// The packets that wait for one destination.
#[derive(Default)]
pub struct PacketQueue {
    bytes: Vec<u8>,
    packets: Vec<Range<usize>>,
}

impl PacketQueue {
    pub fn push_entry(&mut self, entry: &Entry) {
        let start = self.bytes.len();
        self.bytes = postcard::to_extend(entry, std::mem::take(&mut self.bytes)).expect("a vector can grow");
        match self.packets.last_mut() {
            Some(last) if self.bytes.len() - last.start <= MAX_PACKET_BYTES => last.end = self.bytes.len(),
            _ => {
                self.bytes.insert(start, PACKET_VERSION);
                self.packets.push(start..self.bytes.len());
            }
        }
    }

    pub fn iter_packets(&self) -> impl Iterator<Item = &[u8]> {
        self.packets.iter().map(|range| &self.bytes[range.clone()])
    }

    pub fn clear_packets(&mut self) {
        self.bytes.clear();
        self.packets.clear();
    }
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::wire::MAX_DATAGRAM_BYTES;

    use super::*;

    fn create_entry(byte_count: usize) -> Entry<'static> {
        let datagram = &[200; MAX_DATAGRAM_BYTES][..byte_count];
        Entry { aircraft: u32::MAX, sender: Process::FUEL, receiver: Process::SURFACES, is_background: true, datagram }
    }

    #[test]
    fn entries_share_packets_that_fit_the_mtu() {
        let (entries, mut queue) =
            ([480, 480, 480, 0, MAX_DATAGRAM_BYTES, 9].map(create_entry), PacketQueue::default());
        entries.iter().for_each(|entry| queue.push_entry(entry));
        assert_eq!(queue.iter_packets().map(<[u8]>::len).collect::<Vec<_>>(), [1471, 1472, 19]);
        assert_eq!(queue.iter_packets().flat_map(iter_entries).collect::<Vec<_>>(), entries);
    }

    #[test]
    fn truncated_entries_and_other_versions_are_dropped() {
        let mut queue = PacketQueue::default();
        [10, 20].map(create_entry).iter().for_each(|entry| queue.push_entry(entry));
        let mut packet = queue.bytes;
        assert_eq!(iter_entries(&packet[..packet.len() - 1]).collect::<Vec<_>>(), [create_entry(10)]);
        packet[0] += 1;
        assert_eq!(iter_entries(&packet).count(), 0);
    }
}

//! A packet's header and encryption.
//!
//! Each end of a connection draws a random *sender ID*, from which its ChaCha20-Poly1305 key derives, and numbers its
//! packets. No nonce therefore repeats under one key, although neither end stores anything.

use gerrow_protocol::keys::KeyRing;
use gerrow_record::Process;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use smallvec::SmallVec;

use crate::body::{append_value, take_value};

/// The most links of one relay.
pub const MAX_LINK_COUNT: usize = 4;
/// Exceeds a packet that holds one incompressible datagram of the largest size, which IP has to fragment.
pub const MAX_PACKET_BYTES: usize = 1600;
/// By how many packets a packet may be overtaken. A gateway sends thousands at once when a backlog expires.
const REPLAY_WINDOW_PACKETS: u64 = 4096;

/// One relay's use of one of the aircraft's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathId {
    pub aircraft: u32,
    pub link_index: u8,
    pub relay_index: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Its tag covers the receiver's ID, which proves that the sender is live.
    Short,
    /// It has the sender's ID, so it can open a connection. So do the following forms.
    Long,
    /// It tests a route: the relay answers its source in this form, and keeps its own route.
    Probe,
    /// It shows a replica the relay's address. Its body is the ID of the gateway that the relay knows, if any.
    Hello,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketHeader {
    pub path: PathId,
    pub form: Form,
    pub number: u64,
    /// `None` in the short form.
    pub sender_id: Option<u64>,
    byte_count: usize,
}

/// Returns the unauthenticated header. The first byte of a packet is at least 128, and that of a datagram is below.
pub fn peek_packet_header(packet: &[u8]) -> Option<PacketHeader> {
    let mut rest = packet;
    let (first_byte, aircraft, number): (u8, u32, u64) = take_value(&mut rest)?;
    let form =
        *[Form::Short, Form::Long, Form::Probe, Form::Hello].get(usize::from(first_byte.checked_sub(128)? >> 3))?;
    let path = PathId { aircraft, link_index: first_byte >> 1 & 3, relay_index: first_byte & 1 };
    let sender_id = if form == Form::Short { None } else { Some(u64::from_le_bytes(take_value(&mut rest)?)) };
    Some(PacketHeader { path, form, number, sender_id, byte_count: packet.len() - rest.len() })
}

/// The secrets of one end of the paths between a relay and its gateway.
pub struct LinkKeys {
    sending: [u8; 32],
    /// Two during a rotation.
    receiving: Vec<[u8; 32]>,
}

impl LinkKeys {
    /// A relay has its controller's key ring.
    pub fn new(keys: &KeyRing, peer: Process) -> Self {
        let sending = keys.derive_link_keys(peer, keys.get_process()).next().expect("a ring has a key for each peer");
        Self { sending, receiving: keys.derive_link_keys(peer, peer).collect() }
    }

    /// Returns whether the other end can be the same as under `previous`, which is false after a controller's move.
    pub(crate) fn shares_key_with(&self, previous: &Self) -> bool {
        self.receiving.iter().any(|key| previous.receiving.contains(key))
    }
}

fn derive_cipher(key: &[u8; 32], sender_id: u64) -> LessSafeKey {
    let key = blake3::keyed_hash(key, &sender_id.to_le_bytes());
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key.as_bytes()).expect("the key has 32 bytes"))
}

fn create_nonce(path: PathId, number: u64) -> Nonce {
    let mut nonce = [path.link_index; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// The key and the nonce cover the header's other fields.
fn create_associated_data(form: Form, receiver_id: u64) -> Aad<[u8; 9]> {
    let mut data = [form as u8; 9];
    if form == Form::Short {
        data[1..].copy_from_slice(&receiver_id.to_le_bytes());
    }
    Aad::from(data)
}

/// Numbers and encrypts the packets of one sender ID.
pub struct Sealer {
    path: PathId,
    pub(crate) sender_id: u64,
    cipher: LessSafeKey,
    /// The first packet has the number 1.
    pub(crate) last_number: u64,
}

impl Sealer {
    /// `sender_id` must be random.
    pub fn new(keys: &LinkKeys, path: PathId, sender_id: u64) -> Self {
        Self { path, sender_id, cipher: derive_cipher(&keys.sending, sender_id), last_number: 0 }
    }

    pub(crate) fn replace_keys(&mut self, keys: &LinkKeys) {
        self.cipher = derive_cipher(&keys.sending, self.sender_id);
    }

    /// Only the short form uses `receiver_id`.
    pub fn seal_packet(&mut self, form: Form, receiver_id: u64, body: &[u8]) -> Vec<u8> {
        self.last_number += 1;
        let PathId { aircraft, link_index, relay_index } = self.path;
        let mut packet = Vec::with_capacity(body.len() + 40);
        append_value(
            &mut packet,
            &(128 | (form as u8) << 3 | link_index << 1 | relay_index, aircraft, self.last_number),
        );
        if form != Form::Short {
            packet.extend(self.sender_id.to_le_bytes());
        }
        let (body_start, nonce) = (packet.len(), create_nonce(self.path, self.last_number));
        packet.extend_from_slice(body);
        let associated_data = create_associated_data(form, receiver_id);
        let tag = self.cipher.seal_in_place_separate_tag(nonce, associated_data, &mut packet[body_start..]);
        packet.extend_from_slice(tag.expect("the body is below the cipher's limit").as_ref());
        packet
    }
}

/// Decrypts the packets of one sender ID, each at most once.
pub(crate) struct Opener {
    pub sender_id: u64,
    ciphers: SmallVec<[LessSafeKey; 1]>,
    pub highest_number: u64,
    /// A ring with a bit for each of the latest [`REPLAY_WINDOW_PACKETS`] numbers.
    received_bits: [u64; REPLAY_WINDOW_PACKETS as usize / 64],
}

/// Returns the word index and the mask of the packet `number` in [`Opener::received_bits`].
fn locate_bit(number: u64) -> (usize, u64) {
    ((number % REPLAY_WINDOW_PACKETS / 64) as usize, 1 << (number % 64))
}

impl Opener {
    pub fn new(keys: &LinkKeys, sender_id: u64) -> Self {
        let mut opener = Self { sender_id, ciphers: SmallVec::new(), highest_number: 0, received_bits: [0; _] };
        // No packet has the number 0.
        opener.received_bits[0] = 1;
        opener.replace_keys(keys);
        opener
    }

    pub fn replace_keys(&mut self, keys: &LinkKeys) {
        self.ciphers = keys.receiving.iter().map(|key| derive_cipher(key, self.sender_id)).collect();
    }

    /// Returns the body of an authentic packet that is not a duplicate.
    pub fn open_packet(&mut self, header: &PacketHeader, receiver_id: u64, packet: &[u8]) -> Option<Vec<u8>> {
        let age = self.highest_number.checked_sub(header.number);
        let (word_index, mask) = locate_bit(header.number);
        if age.is_some_and(|age| age >= REPLAY_WINDOW_PACKETS || self.received_bits[word_index] & mask != 0) {
            return None;
        }
        let body = self.ciphers.iter().find_map(|cipher| {
            let (mut body, nonce) = (packet[header.byte_count..].to_vec(), create_nonce(header.path, header.number));
            let associated_data = create_associated_data(header.form, receiver_id);
            let byte_count = cipher.open_in_place(nonce, associated_data, &mut body).ok()?.len();
            body.truncate(byte_count);
            Some(body)
        })?;
        for (skipped_index, skipped_mask) in
            (self.highest_number..header.number).skip(1).take(REPLAY_WINDOW_PACKETS as usize).map(locate_bit)
        {
            self.received_bits[skipped_index] &= !skipped_mask;
        }
        self.highest_number = self.highest_number.max(header.number);
        self.received_bits[word_index] |= mask;
        Some(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_packet_of_a_reversed_burst_is_opened_once_unless_it_is_older_than_the_window() {
        let keys = LinkKeys { sending: [1; 32], receiving: vec![[1; 32]] };
        let mut sealer = Sealer::new(&keys, PathId { aircraft: 0, link_index: 0, relay_index: 0 }, 7);
        let mut opener = Opener::new(&keys, 7);
        for packet_count in [1, 300, 4096, 5000, 2, 9000, 4095] {
            let packets = Vec::from_iter((0..packet_count).map(|_| sealer.seal_packet(Form::Long, 0, b"body")));
            let mut count_opened = || {
                let open_packet = |packet: &Vec<u8>| opener.open_packet(&peek_packet_header(packet)?, 0, packet);
                packets.iter().rev().filter_map(open_packet).count()
            };
            assert_eq!([count_opened(), count_opened()], [packet_count.min(4096), 0], "packet_count {packet_count}");
        }
    }
}

//! The decrypted part of a packet, in postcard encoding. The [messages](crate::messages) follow it.

use serde::{Deserialize, Serialize};

/// Several datagrams share a packet while its body is at most this long, which fits an MTU of 1,400 bytes.
pub const MAX_SHARED_BODY_BYTES: usize = 1320;

/// What the gateway tells a relay to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelaySettings {
    /// The other relay omits its share of the periodic heartbeats.
    pub sends_all_heartbeats: bool,
    pub is_congested: bool,
}

/// The gateway has heard the relay without an outage from `run_length` packets before `last_number` up to that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HeardPackets {
    pub last_number: u64,
    pub run_length: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GatewayBody {
    pub settings: RelaySettings,
    pub heard: HeardPackets,
    /// How long a prompt datagram waits for others that can share its packet.
    pub batch_delay_ms: u8,
    /// The relay's packet whose heartbeats the gateway keeps, or 0.
    pub baseline_number: u64,
    /// Whether the gateway keeps this packet's messages, so that the relay can use them as its dictionary.
    pub is_dictionary: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RelayBody<'a> {
    /// The highest packet number that the relay has received.
    pub acknowledged_number: u64,
    /// The time since it received that packet.
    pub acknowledgement_delay_ms: u16,
    /// The packets that it has received, modulo 256.
    pub received_count: u8,
    /// This packet's number minus that of the baseline of `heartbeats`; 0 without a baseline.
    pub baseline_distance: u64,
    pub heartbeats: &'a [u8],
}

pub fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    gerrow_protocol::wire::append_encoding(bytes, value);
}

pub fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

//! Both ends of an aircraft's ground link (docs/internals/ground-link.md).
//!
//! The link carries the protocol's *datagrams* in compressed and encrypted *packets*, between a [`Relay`] on each
//! controller's host and the gateway's [`GroundLink`]. A datagram keeps its end-to-end tag. To the protocol, the link is
//! therefore a network that can lose, delay and duplicate datagrams, whatever a relay does.

#![forbid(unsafe_code)]

mod body;
mod ground;
mod heartbeats;
mod history;
mod messages;
mod packet;
mod patch;
mod relay;

pub use ground::{GroundLink, LinkStatus, Route};
pub use packet::{Form, LinkKeys, MAX_LINK_COUNT, MAX_PACKET_BYTES, PacketHeader, PathId, Sealer, peek_packet_header};
pub use relay::Relay;

/// The IPv4 and UDP headers of a packet.
pub const IP_OVERHEAD_BYTES: usize = 28;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    FromAircraft,
    ToAircraft,
}

#[cfg(test)]
mod tests;

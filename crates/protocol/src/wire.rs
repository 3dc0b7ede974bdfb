//! The datagram format: a header and one message in postcard encoding, then a MAC under the pairwise key.

use gerrow_record::{Event, Process, ProcessSet};
use serde::{Deserialize, Serialize};

use crate::config::Fingerprint;
use crate::keys::{KeyRing, Tag};
use crate::message::Message;
use crate::node::{Action, Outbox, TrafficClass};

pub const WIRE_VERSION: u8 = 7;

/// Fits an MTU of 1500 with IPv6 and UDP headers.
pub const MAX_DATAGRAM_BYTES: usize = 1452;

/// What remains of a datagram after the header and the MAC.
pub const MAX_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - size_of::<Header>() - size_of::<Tag>();

/// The part of a datagram before the message. Its first three fields keep their layout in every wire version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub version: u8,
    #[serde(with = "postcard::fixint::le")]
    pub aircraft: u32,
    pub sender: Process,
    pub fingerprint: Fingerprint,
    /// The sender's frame time when it sent the datagram.
    #[serde(with = "postcard::fixint::le")]
    pub sent_ns: i64,
}

/// Why a datagram was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the datagram is malformed")]
    Malformed,
    #[error("the datagram is for another aircraft, or its sender is no peer")]
    Misaddressed,
    #[error("the datagram's MAC is invalid")]
    InvalidMac,
    #[error("{peer} runs a different {part}")]
    Mismatch { peer: Process, part: &'static str },
}

/// A message whose sender is proven. What the message relays from others is not yet verified.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Authenticated {
    pub sender: Process,
    pub sent_ns: i64,
    pub message: Message,
}

/// Returns the unauthenticated header, by which a gateway finds the aircraft.
pub fn peek_header(datagram: &[u8]) -> Option<Header> {
    postcard::from_bytes(datagram).ok()
}

/// Postcard writes a tag or a digest byte by byte, and its `to_extend` makes a call of `extend` for each.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the postcard encoding of `value` to `bytes`.
pub fn append_encoding(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("encoding to a vector can't fail");
}

/// Encodes and decodes the datagrams of one process.
#[derive(Clone, Debug)]
pub struct Codec {
    pub keys: KeyRing,
    pub fingerprint: Fingerprint,
}

impl Codec {
    fn get_fingerprint(&self) -> Fingerprint {
        let law = self.keys.get_deployed_law().map_or(self.fingerprint.law, |hash| hash.0.to_le_bytes());
        Fingerprint { law, ..self.fingerprint }
    }

    /// Encodes `message` once, and queues it with the MAC of each receiver.
    pub fn send_message(
        &self,
        sent_ns: i64,
        receivers: impl IntoIterator<Item = Process>,
        class: TrafficClass,
        message: &Message,
        outbox: &mut Outbox,
    ) {
        self.send_in_classes(sent_ns, receivers.into_iter().map(|receiver| (receiver, class)), message, outbox);
    }

    /// Like [`Self::send_message`], with a class for each receiver.
    pub fn send_in_classes(
        &self,
        sent_ns: i64,
        receivers: impl Iterator<Item = (Process, TrafficClass)>,
        message: &Message,
        outbox: &mut Outbox,
    ) {
        let (aircraft, sender) = (self.keys.get_aircraft(), self.keys.get_process());
        let header = Header { version: WIRE_VERSION, aircraft, sender, fingerprint: self.get_fingerprint(), sent_ns };

        let body_start = outbox.bytes.len();
        postcard::serialize_with_flavor(&(header, message), Appender(&mut outbox.bytes))
            .expect("encoding to a vector can't fail");
        let body = body_start..outbox.bytes.len();
        for (index, (receiver, class)) in receivers.filter(|&(receiver, _)| receiver != sender).enumerate() {
            if index > 0 {
                outbox.bytes.extend_from_within(body.clone());
            }
            let start = outbox.bytes.len() - body.len();
            let tag = self.keys.compute_mac(receiver, &outbox.bytes[start..]);
            outbox.bytes.extend_from_slice(&tag.0);
            outbox.actions.push(Action::Send { receiver, class, datagram: start..outbox.bytes.len() });
        }
    }

    /// Authenticates and decodes a received datagram.
    pub fn open_datagram(&self, datagram: &[u8]) -> Result<Authenticated, Rejection> {
        if datagram.len() > MAX_DATAGRAM_BYTES {
            return Err(Rejection::Malformed);
        }
        let (body, tag) = datagram.split_last_chunk().ok_or(Rejection::Malformed)?;
        let (header, payload): (Header, _) = postcard::take_from_bytes(body).map_err(|_| Rejection::Malformed)?;
        let peer = header.sender;
        let is_peer = self.keys.get_topology().has_peer(peer) && peer != self.keys.get_process();
        if !is_peer || header.aircraft != self.keys.get_aircraft() {
            return Err(Rejection::Misaddressed);
        }
        // A first byte of 128 or more would make the MAC double as a relayable tag.
        if header.version >= 128 || !self.keys.verify_mac(peer, body, &Tag(*tag)) {
            return Err(Rejection::InvalidMac);
        }
        let differences = [
            (header.version != WIRE_VERSION, "wire version"),
            (header.fingerprint.law != self.get_fingerprint().law, "control law"),
            (header.fingerprint.configuration != self.fingerprint.configuration, "configuration"),
        ];
        if let Some((_, part)) = differences.into_iter().find(|&(differs, _)| differs) {
            return Err(Rejection::Mismatch { peer, part });
        }
        let message = postcard::from_bytes(payload).map_err(|_| Rejection::Malformed)?;
        Ok(Authenticated { sender: peer, sent_ns: header.sent_ns, message })
    }
}

/// Decodes a datagram without authenticating it, for tools that inspect traffic.
pub fn decode_unauthenticated(datagram: &[u8]) -> Option<(Header, Message)> {
    postcard::from_bytes(datagram).ok()
}

/// Records, once for each peer, that it runs another wire version, law or configuration.
pub fn record_mismatch(rejection: Rejection, mismatched_peers: &mut ProcessSet, outbox: &mut Outbox) {
    if let Rejection::Mismatch { peer, .. } = rejection
        && mismatched_peers.insert_process(peer)
    {
        outbox.record_event(Event::PeerRefused { peer, reason: rejection.to_string() });
    }
}

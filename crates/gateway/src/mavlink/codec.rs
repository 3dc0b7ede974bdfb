//! Framing, signing and replay protection for one port.
//!
//! A signature covers neither the UDP port nor the gateway's boot, and system IDs repeat. With one key, a
//! release for one aircraft would be valid for two, so each port has its own key. The `mavlink` crate's verifier starts
//! with no timestamps and so accepts the previous minute again after a restart; this one takes a minimum timestamp.

use std::collections::HashMap;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::{COMMAND_ACK_DATA, COMMAND_INT_DATA, COMMAND_LONG_DATA, MavCmd, MavMessage, MavResult};
use mavlink::{MAVLinkMessageRaw, MAVLinkV2MessageRaw, MavHeader, MavlinkReader, Message, MessageData};
use sha2::{Digest, Sha256};

use super::addressing::{COMPONENT_ID, get_system_id};
use super::request::CommandMessage;
use super::round_trips::{Echo, decode_echo};
use super::transactions::Caller;

/// Signature timestamps count units of 10 µs from 2015-01-01.
const SIGNATURE_EPOCH_UNIX: Duration = Duration::from_secs(1_420_070_400);
const MAX_SIGNATURE_AGE: u64 = 60 * 100_000;

/// An authentic message.
pub struct Received {
    pub system_id: u8,
    pub component_id: u8,
    pub signature_timestamp: Option<u64>,
    pub signature_link_id: Option<u8>,
    pub sequence: u8,
    /// `None` for any other message.
    pub command: Option<CommandMessage>,
    pub echo: Option<Echo>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    Malformed,
    /// The signature is missing or wrong.
    Unauthenticated,
    /// The signature is right, but the message is a replay or its sender's clock is behind.
    StaleTimestamp,
}

pub struct Signing {
    key: [u8; 32],
    /// Messages up to this timestamp may have been accepted before the gateway started.
    boot_timestamp: u64,
    sent_timestamp: u64,
    /// By link, system and component ID.
    stream_timestamps: HashMap<(u8, u32, u8), u64>,
}

fn get_current_timestamp() -> u64 {
    let elapsed = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH + SIGNATURE_EPOCH_UNIX);
    (elapsed.unwrap_or_default().as_micros() / 10) as u64
}

impl Signing {
    /// `stored_timestamp` is the highest timestamp of a command that an earlier boot accepted.
    pub fn new(gateway_key: &[u8; 32], aircraft: u32, stored_timestamp: u64) -> Self {
        // Ground stations take a passphrase and use its SHA-256 as the key.
        let key = Sha256::digest(format!("{}:{aircraft}", hex::encode(gateway_key))).into();
        let boot_timestamp = stored_timestamp.max(get_current_timestamp());
        Self { key, boot_timestamp, sent_timestamp: boot_timestamp, stream_timestamps: HashMap::new() }
    }

    fn compute_signature(&self, frame: &MAVLinkV2MessageRaw) -> [u8; 6] {
        let mut signature = [0; 6];
        frame.calculate_signature(&self.key, &mut signature);
        signature
    }

    /// Returns the signature's timestamp and link ID.
    fn verify_frame(&mut self, frame: &MAVLinkMessageRaw) -> Result<(u64, u8), Rejection> {
        let frame = match frame {
            MAVLinkMessageRaw::V2(frame) if frame.incompatibility_flags() & mavlink::consts::v2::IFLAG_SIGNED != 0 => {
                frame
            }
            _ => return Err(Rejection::Unauthenticated),
        };
        // `blake3::Hash` compares in constant time.
        if blake3::hash(&self.compute_signature(frame)) != blake3::hash(frame.signature_value()) {
            return Err(Rejection::Unauthenticated);
        }
        let timestamp = frame.signature_timestamp();
        let stream = (frame.signature_link_id(), frame.system_id(), frame.component_id());
        let previous = self.stream_timestamps.entry(stream).or_insert(self.boot_timestamp);
        if timestamp <= *previous || timestamp + MAX_SIGNATURE_AGE < get_current_timestamp() {
            return Err(Rejection::StaleTimestamp);
        }
        *previous = timestamp;
        self.sent_timestamp = self.sent_timestamp.max(timestamp);
        Ok((timestamp, frame.signature_link_id()))
    }

    fn sign_frame(&mut self, frame: &mut MAVLinkV2MessageRaw) {
        self.sent_timestamp = get_current_timestamp().max(self.sent_timestamp + 1);
        frame.signature_timestamp_bytes_mut().copy_from_slice(&self.sent_timestamp.to_le_bytes()[..6]);
        let signature = self.compute_signature(frame);
        frame.signature_value_mut().copy_from_slice(&signature);
    }
}

pub struct Codec {
    system_id: u8,
    signing: Option<Signing>,
}

impl Codec {
    pub fn new(aircraft: u32, signing: Option<Signing>) -> Self {
        Self { system_id: get_system_id(aircraft), signing }
    }

    /// Without signing, MAVLink 1 is accepted too: pymavlink uses it until it has received a MAVLink 2 frame.
    pub fn decode_datagram(&mut self, datagram: &[u8]) -> Vec<Result<Received, Rejection>> {
        split_datagram(datagram).iter().map(|frame| self.decode_frame(frame)).collect()
    }

    pub fn is_signing(&self) -> bool {
        self.signing.is_some()
    }

    /// Makes later messages carry a timestamp above `timestamp`. Returns false if the earlier ones did.
    pub fn advance_timestamp(&mut self, timestamp: u64) -> bool {
        let signing = self.signing.as_mut().filter(|signing| signing.sent_timestamp < timestamp);
        signing.map(|signing| signing.sent_timestamp = timestamp).is_some()
    }

    fn decode_frame(&mut self, frame: &MAVLinkMessageRaw) -> Result<Received, Rejection> {
        let (signature_timestamp, signature_link_id) =
            self.signing.as_mut().map(|signing| signing.verify_frame(frame)).transpose()?.unzip();
        Ok(Received {
            system_id: frame.system_id().try_into().map_err(|_| Rejection::Malformed)?,
            component_id: frame.component_id(),
            signature_timestamp,
            signature_link_id,
            sequence: frame.sequence(),
            command: decode_command(frame),
            echo: decode_echo(frame),
        })
    }

    pub fn encode_message(&mut self, sequence: u8, message: &MavMessage) -> MAVLinkV2MessageRaw {
        let header = MavHeader { system_id: self.system_id.into(), component_id: COMPONENT_ID, sequence };
        let mut frame = MAVLinkV2MessageRaw::new();
        match &mut self.signing {
            Some(signing) => {
                frame.serialize_message_for_signing(header, message);
                signing.sign_frame(&mut frame);
            }
            None => frame.serialize_message(header, message),
        }
        frame
    }

    /// The crate's `COMMAND_ACK` can't name a command of another dialect, so the number is written into the frame.
    pub fn encode_acknowledgement(&mut self, sequence: u8, caller: Caller, result: MavResult) -> MAVLinkV2MessageRaw {
        let (target_system, target_component) = (caller.system_id, caller.component_id);
        // This number has no zero byte that the serialization could leave out.
        let command = MavCmd::MAV_CMD_USER_1;
        let data = COMMAND_ACK_DATA { command, result, target_system, target_component, ..Default::default() };
        let mut frame = self.encode_message(sequence, &MavMessage::COMMAND_ACK(data));
        let payload_start = 1 + frame.header().len();
        let payload_end = payload_start + frame.payload().len();
        let bytes = frame.as_mut_slice();
        bytes[payload_start..][..2].copy_from_slice(&caller.command.to_le_bytes());
        let checksum = mavlink::calculate_crc(&bytes[1..payload_end], COMMAND_ACK_DATA::EXTRA_CRC);
        bytes[payload_end..][..2].copy_from_slice(&checksum.to_le_bytes());
        if let Some(signing) = &mut self.signing {
            signing.sign_frame(&mut frame);
        }
        frame
    }
}

/// Returns the length of the frame that starts `bytes`, and its message ID.
fn parse_header(bytes: &[u8]) -> Option<(usize, u32)> {
    match *bytes {
        [mavlink::MAV_STX, payload_length, _, _, _, id, ..] => Some((usize::from(payload_length) + 8, id.into())),
        [mavlink::MAV_STX_V2, payload_length, flags, _, _, _, _, low, middle, high, ..] => {
            let signature_length = if flags & mavlink::consts::v2::IFLAG_SIGNED == 0 { 0 } else { 13 };
            Some((usize::from(payload_length) + 12 + signature_length, u32::from_le_bytes([low, middle, high, 0])))
        }
        _ => None,
    }
}

/// The crate's reader looks for frames inside a message of another dialect, whose checksum it can't verify. A false start
/// there would hide the frames that follow, so such a message is skipped by its length.
fn split_datagram(mut bytes: &[u8]) -> Vec<MAVLinkMessageRaw> {
    let mut frames = Vec::new();
    while !bytes.is_empty() {
        let mut skipped_length = 1;
        if let Some((length, message_id)) = parse_header(bytes)
            && let Some((candidate, rest)) = bytes.split_at_checked(length)
        {
            let frame = MavlinkReader::with_capacity(length, candidate).read_any_raw_message::<MavMessage>().ok();
            let frame = frame.filter(|frame| frame.payload().len() == usize::from(candidate[1]));
            let is_foreign = MavMessage::default_message_from_id(message_id).is_none();
            if frame.is_some() || (is_foreign && (rest.is_empty() || parse_header(rest).is_some())) {
                skipped_length = length;
            }
            frames.extend(frame);
        }
        bytes = &bytes[skipped_length..];
    }
    frames
}

/// The crate's parser drops a command or a coordinate frame of another dialect, to which the protocol requires a reply.
fn decode_command(frame: &MAVLinkMessageRaw) -> Option<CommandMessage> {
    // MAVLink 2 leaves out trailing zeros.
    let payload: [u8; COMMAND_INT_DATA::ENCODED_LEN] =
        std::array::from_fn(|index| frame.payload().get(index).copied().unwrap_or(0));
    let (words, tail) = payload.as_chunks::<4>();
    let [command_low, command_high, target_system, target_component] = words[7];
    let mut parameters = std::array::from_fn(|index| f32::from_le_bytes(words[index]));
    let (confirmation, coordinate_frame) = match frame.message_id() {
        COMMAND_LONG_DATA::ID => (Some(tail[0]), 0),
        COMMAND_INT_DATA::ID => {
            for index in [4, 5] {
                // The specification's "no value" is `i32::MAX`; a client that casts a NaN produces `i32::MIN`.
                let value = i32::from_le_bytes(words[index]);
                parameters[index] = if matches!(value, i32::MIN | i32::MAX) { f32::NAN } else { value as f32 };
            }
            (None, tail[0])
        }
        _ => return None,
    };
    let command = u16::from_le_bytes([command_low, command_high]);
    Some(CommandMessage { target_system, target_component, command, confirmation, coordinate_frame, parameters })
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: [u8; 32] = [7; 32];

    fn create_codec(aircraft: u32, stored_timestamp: u64) -> Codec {
        Codec::new(aircraft, Some(Signing::new(&KEY, aircraft, stored_timestamp)))
    }

    fn encode_heartbeat(codec: &mut Codec) -> Vec<u8> {
        codec.encode_message(0, &MavMessage::HEARTBEAT(Default::default())).raw_bytes().to_vec()
    }

    fn decode_timestamp(codec: &mut Codec, datagram: &[u8]) -> Result<u64, Rejection> {
        codec.decode_datagram(datagram).remove(0).map(|received| received.signature_timestamp.unwrap())
    }

    #[test]
    fn frame_is_accepted_once_across_restarts_when_the_senders_clock_is_ahead() {
        let datagram = encode_heartbeat(&mut create_codec(0, get_current_timestamp() + MAX_SIGNATURE_AGE));
        let mut receiver = create_codec(0, 0);
        let timestamp = decode_timestamp(&mut receiver, &datagram).unwrap();
        assert_eq!(decode_timestamp(&mut receiver, &datagram), Err(Rejection::StaleTimestamp));
        assert_eq!(decode_timestamp(&mut create_codec(0, timestamp), &datagram), Err(Rejection::StaleTimestamp));
    }

    #[test]
    fn unsigned_frame_and_frame_for_another_aircraft_are_rejected() {
        let mut receiver = create_codec(0, 0);
        for datagram in [encode_heartbeat(&mut Codec::new(0, None)), encode_heartbeat(&mut create_codec(1, 0))] {
            assert_eq!(decode_timestamp(&mut receiver, &datagram), Err(Rejection::Unauthenticated));
        }
    }

    #[test]
    fn message_of_another_dialect_neither_hides_a_frame_nor_yields_its_payload() {
        let mut codec = Codec::new(0, None);
        let frame = encode_heartbeat(&mut codec);
        for payload in [&[1, mavlink::MAV_STX_V2, 200, 0][..], &frame] {
            // AHRS2 of the dialect `ardupilotmega`.
            let header = [mavlink::MAV_STX_V2, payload.len() as u8, 0, 0, 0, 1, 1, 178, 0, 0];
            assert_eq!(codec.decode_datagram(&[&header, payload, &[0, 0], &frame].concat()).len(), 1);
        }
    }

    #[test]
    fn datagram_yields_each_complete_frame() {
        let mut codec = Codec::new(0, None);
        let frame = encode_heartbeat(&mut codec);
        let datagram = frame.repeat(40);
        for length in 0..=datagram.len() {
            assert_eq!(codec.decode_datagram(&datagram[..length]).len(), length / frame.len());
        }
    }
}

//! Encoding, signing and replay protection for one port.
//!
//! A signature covers neither the UDP port nor the gateway's boot, and system IDs repeat. With one key, a
//! release for one aircraft would be valid for two, so each port has its own key. The `mavlink` crate's verifier starts
//! with no timestamps and so accepts the previous minute again after a restart; this one takes a minimum timestamp.

use std::collections::HashMap;
use std::time::Duration;

use mavlink::dialects::common::{
    COMMAND_ACK_DATA, COMMAND_INT_DATA, COMMAND_LONG_DATA, MavCmd, MavMessage, MavResult, PING_DATA,
};
use mavlink::{MAVLinkMessageRaw, MAVLinkV2MessageRaw, MavHeader, MessageData};
use sha2::{Digest, Sha256};

use super::replies::Caller;
use crate::addressing::Sender;
use crate::forwarding::CommandResult;
use crate::request::CommandMessage;

/// Signature timestamps count units of 10 µs from 2015-01-01.
const SIGNATURE_EPOCH_UNIX: Duration = Duration::from_secs(1_420_070_400);
const MAX_SIGNATURE_AGE: u64 = 60 * 100_000;

const SETTING_MESSAGE_IDS: [u32; 11] = {
    use mavlink::dialects::common::*;
    [
        PARAM_REQUEST_READ_DATA::ID,
        PARAM_REQUEST_LIST_DATA::ID,
        PARAM_SET_DATA::ID,
        MISSION_COUNT_DATA::ID,
        MISSION_CLEAR_ALL_DATA::ID,
        MISSION_ITEM_INT_DATA::ID,
        MISSION_ITEM_DATA::ID,
        MISSION_REQUEST_LIST_DATA::ID,
        MISSION_REQUEST_INT_DATA::ID,
        MISSION_REQUEST_DATA::ID,
        MISSION_ACK_DATA::ID,
    ]
};

/// An authentic message.
pub struct Received {
    pub sender: Sender,
    pub signature_timestamp: Option<u64>,
    pub sequence: u8,
    pub content: Content,
}

pub enum Content {
    Command(CommandMessage),
    Ping(PING_DATA),
    /// A message of the mission or the parameter protocol.
    Setting(Box<MavMessage>),
    Other,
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
    link_id: u8,
    current_timestamp: u64,
    /// Messages up to this timestamp may have been accepted before the gateway started.
    boot_timestamp: u64,
    sent_timestamp: u64,
    /// By link, system and component ID.
    stream_timestamps: HashMap<(u8, u32, u8), u64>,
}

fn convert_to_timestamp(unix_time: Duration) -> u64 {
    (unix_time.saturating_sub(SIGNATURE_EPOCH_UNIX).as_micros() / 10) as u64
}

impl Signing {
    /// A client keeps one timestamp for each `link_id`, so each replica needs its own. `stored_timestamp` is the highest
    /// timestamp of a command that an earlier boot accepted.
    pub fn new(gateway_key: &[u8; 32], aircraft: u32, link_id: u8, unix_time: Duration, stored_timestamp: u64) -> Self {
        // Ground stations take a passphrase and use its SHA-256 as the key.
        let key = Sha256::digest(format!("{}:{aircraft}", hex::encode(gateway_key))).into();
        let current_timestamp = convert_to_timestamp(unix_time);
        let boot_timestamp = stored_timestamp.max(current_timestamp);
        Self {
            key,
            link_id,
            current_timestamp,
            boot_timestamp,
            sent_timestamp: boot_timestamp,
            stream_timestamps: HashMap::new(),
        }
    }

    fn compute_signature(&self, frame: &MAVLinkV2MessageRaw) -> [u8; 6] {
        let mut signature = [0; 6];
        frame.calculate_signature(&self.key, &mut signature);
        signature
    }

    /// Returns the signature's timestamp.
    fn verify_frame(&mut self, frame: &MAVLinkMessageRaw) -> Result<u64, Rejection> {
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
        if timestamp <= *previous || timestamp + MAX_SIGNATURE_AGE < self.current_timestamp {
            return Err(Rejection::StaleTimestamp);
        }
        *previous = timestamp;
        self.sent_timestamp = self.sent_timestamp.max(timestamp);
        Ok(timestamp)
    }

    fn sign_frame(&mut self, frame: &mut MAVLinkV2MessageRaw) {
        self.sent_timestamp = self.current_timestamp.max(self.sent_timestamp + 1);
        *frame.signature_link_id_mut() = self.link_id;
        frame.signature_timestamp_bytes_mut().copy_from_slice(&self.sent_timestamp.to_le_bytes()[..6]);
        let signature = self.compute_signature(frame);
        frame.signature_value_mut().copy_from_slice(&signature);
    }
}

pub struct Codec {
    identity: Sender,
    signing: Option<Signing>,
}

impl Codec {
    pub fn new(identity: Sender, signing: Option<Signing>) -> Self {
        Self { identity, signing }
    }

    pub fn set_time(&mut self, unix_time: Duration) {
        if let Some(signing) = &mut self.signing {
            signing.current_timestamp = convert_to_timestamp(unix_time);
        }
    }

    /// Makes later messages carry a timestamp above `timestamp`. Returns false if the earlier ones did.
    pub fn advance_timestamp(&mut self, timestamp: u64) -> bool {
        let signing = self.signing.as_mut().filter(|signing| signing.sent_timestamp < timestamp);
        signing.map(|signing| signing.sent_timestamp = timestamp).is_some()
    }

    /// Without signing, MAVLink 1 is accepted too: pymavlink uses it until it has received a MAVLink 2 frame.
    pub fn decode_frame(&mut self, frame: &MAVLinkMessageRaw) -> Result<Received, Rejection> {
        let signature_timestamp = self.signing.as_mut().map(|signing| signing.verify_frame(frame)).transpose()?;
        let system_id = frame.system_id().try_into().map_err(|_| Rejection::Malformed)?;
        let content = match frame.message_id() {
            PING_DATA::ID => PING_DATA::deser(frame.version(), frame.payload()).map_or(Content::Other, Content::Ping),
            id if SETTING_MESSAGE_IDS.contains(&id) => {
                decode_setting_message(frame).map_or(Content::Other, |message| Content::Setting(Box::new(message)))
            }
            _ => decode_command(frame).map_or(Content::Other, Content::Command),
        };
        let sender = Sender { system_id, component_id: frame.component_id() };
        Ok(Received { sender, signature_timestamp, sequence: frame.sequence(), content })
    }

    pub fn encode_message(&mut self, sequence: u8, message: &MavMessage) -> MAVLinkV2MessageRaw {
        let Sender { system_id, component_id } = self.identity;
        let header = MavHeader { system_id: system_id.into(), component_id, sequence };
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
    pub fn encode_acknowledgement(
        &mut self,
        sequence: u8,
        caller: Caller,
        result: CommandResult,
    ) -> MAVLinkV2MessageRaw {
        let Sender { system_id: target_system, component_id: target_component } = caller.sender;
        let result_param2 = caller.ticket.map_or(0, |ticket| ticket.0 as i32);
        let result = match result {
            CommandResult::Accepted => MavResult::MAV_RESULT_ACCEPTED,
            CommandResult::TemporarilyRejected => MavResult::MAV_RESULT_TEMPORARILY_REJECTED,
            CommandResult::Denied => MavResult::MAV_RESULT_DENIED,
            CommandResult::Unsupported => MavResult::MAV_RESULT_UNSUPPORTED,
            CommandResult::Failed => MavResult::MAV_RESULT_FAILED,
            CommandResult::UnsupportedFrame => MavResult::MAV_RESULT_COMMAND_UNSUPPORTED_MAV_FRAME,
        };
        // This number has no zero byte that the serialization could leave out.
        let command = MavCmd::MAV_CMD_USER_1;
        let data =
            COMMAND_ACK_DATA { command, result, result_param2, target_system, target_component, ..Default::default() };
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

/// The protocol has a server take `MISSION_ITEM` and `MISSION_REQUEST` as the messages that have replaced them.
fn decode_setting_message(frame: &MAVLinkMessageRaw) -> Option<MavMessage> {
    use mavlink::Message;
    use mavlink::dialects::common::{MISSION_ITEM_INT_DATA, MISSION_REQUEST_INT_DATA};
    Some(match MavMessage::parse(frame.version(), frame.message_id(), frame.payload()).ok()? {
        MavMessage::MISSION_REQUEST(_) => {
            MavMessage::MISSION_REQUEST_INT(MISSION_REQUEST_INT_DATA::deser(frame.version(), frame.payload()).ok()?)
        }
        MavMessage::MISSION_ITEM(item) => {
            let [x, y] = [item.x, item.y]
                .map(|degrees| if degrees.is_nan() { i32::MAX } else { (f64::from(degrees) * 1e7).round() as i32 });
            let item = MISSION_ITEM_INT_DATA::deser(frame.version(), frame.payload()).ok()?;
            MavMessage::MISSION_ITEM_INT(MISSION_ITEM_INT_DATA { x, y, ..item })
        }
        message => message,
    })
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
        COMMAND_LONG_DATA::ID => (tail[0], 0),
        COMMAND_INT_DATA::ID => {
            for index in [4, 5] {
                // The specification's "no value" is `i32::MAX`; a client that casts a NaN produces `i32::MIN`.
                let value = i32::from_le_bytes(words[index]);
                parameters[index] = if matches!(value, i32::MIN | i32::MAX) { f32::NAN } else { value as f32 };
            }
            (0, tail[0])
        }
        _ => return None,
    };
    let command = u16::from_le_bytes([command_low, command_high]);
    Some(CommandMessage { target_system, target_component, command, confirmation, coordinate_frame, parameters })
}

//! Finds the frames in each client's datagrams. A serial bridge cuts its byte stream anywhere, also inside a frame.

use std::collections::VecDeque;
use std::net::SocketAddr;

use mavlink::dialects::common::MavMessage;
use mavlink::{MAVLinkMessageRaw, MavlinkReader, Message};

const MAX_REMAINDER_COUNT: usize = 64;

/// By source, the start of a frame with which its last datagram ended. Newest first.
#[derive(Default)]
pub struct Reassembler(VecDeque<(SocketAddr, Vec<u8>)>);

impl Reassembler {
    /// Returns the frames that end in `datagram`.
    pub fn add_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> Vec<MAVLinkMessageRaw> {
        let index = self.0.iter().position(|(address, _)| *address == source);
        let mut bytes = index.and_then(|index| self.0.remove(index)).map(|(_, bytes)| bytes).unwrap_or_default();
        bytes.extend(datagram);
        let (frames, remainder) = split_frames(&bytes);
        if !remainder.is_empty() {
            self.0.push_front((source, remainder.to_vec()));
            self.0.truncate(MAX_REMAINDER_COUNT);
        }
        frames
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

fn may_start_frame(bytes: &[u8]) -> bool {
    matches!(bytes, [] | [mavlink::MAV_STX | mavlink::MAV_STX_V2, ..])
}

/// Returns the complete frames, and the incomplete one after the last of them. An incomplete one whose end was lost delays
/// no later frame.
///
/// The crate's reader looks for frames inside a message of another dialect, whose checksum it can't verify. A false start
/// there would hide the frames that follow, so such a message is skipped by its length.
fn split_frames(mut bytes: &[u8]) -> (Vec<MAVLinkMessageRaw>, &[u8]) {
    let (mut frames, mut remainder) = (Vec::new(), None);
    while !bytes.is_empty() {
        let mut skipped_length = 1;
        if let Some((length, message_id)) = parse_header(bytes)
            && let Some((candidate, rest)) = bytes.split_at_checked(length)
        {
            let frame = MavlinkReader::with_capacity(length, candidate).read_any_raw_message::<MavMessage>().ok();
            let frame = frame.filter(|frame| frame.payload().len() == usize::from(candidate[1]));
            let is_foreign = MavMessage::default_message_from_id(message_id).is_none();
            // The payload of an incomplete frame can look like a message of another dialect.
            if frame.is_some() || (is_foreign && remainder.is_none() && may_start_frame(rest)) {
                (skipped_length, remainder) = (length, None);
            }
            frames.extend(frame);
        } else if may_start_frame(bytes) {
            remainder = remainder.or(Some(bytes));
        }
        bytes = &bytes[skipped_length..];
    }
    (frames, remainder.unwrap_or_default())
}

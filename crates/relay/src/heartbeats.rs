//! Compresses heartbeats against a *baseline*: those of an earlier packet, which the gateway has said that it keeps.
//!
//! A heartbeat in which only the time and the counter have changed takes 10 or 11 bytes, 8 of which are the start of its tag.

use std::ops::Range;
use std::sync::Arc;

use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::{KeyRing, Tag, hash_value};
use gerrow_protocol::message::{HEARTBEAT_TIME_UNIT_NS, Message};
use gerrow_protocol::wire::{Header, MAX_DATAGRAM_BYTES, WIRE_VERSION};
use gerrow_record::{Digest, Process};

use crate::body::{append_value, take_value};
use crate::messages::MAX_PACKET_DATAGRAMS;
use crate::patch::{append_patch, apply_patch};

/// Only a relay can try a forgery, and the gateway tests each guess.
const SHORT_TAG_BYTES: usize = 8;

/// The first byte of an encoded heartbeat has the sender's index below these flags.
const HAS_STATE_PATCH: u8 = 1 << 4;
const HAS_REPORT_PATCH: u8 = 1 << 5;
/// The base of the report is that of the packet's previous heartbeat. The lanes normally have equal reports.
const USES_PREVIOUS_REPORT: u8 = 1 << 6;
/// The counter has advanced from its base by as much as that of the previous heartbeat.
const REPEATS_COUNTER_STEP: u8 = 1 << 7;
const _: () = assert!(Process::PEER_COUNT <= HAS_STATE_PATCH as usize);

/// A heartbeat's datagram, split by how often its parts change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HeartbeatParts<Bytes = Arc<[u8]>> {
    pub sender: Process,
    /// In units of [`HEARTBEAT_TIME_UNIT_NS`].
    time: i64,
    counter: u64,
    /// The fingerprint, the message's variant, and the fields between the counter and the report.
    state: Bytes,
    report: Bytes,
    short_tag: [u8; SHORT_TAG_BYTES],
}

impl HeartbeatParts {
    /// Returns `None` for any other message.
    pub fn from_datagram(datagram: &[u8]) -> Option<Self> {
        let (mut message, tag) = datagram.split_last_chunk::<{ Tag::BYTES }>()?;
        let header: Header = take_value(&mut message)?;
        if header.version != WIRE_VERSION || header.sent_ns % HEARTBEAT_TIME_UNIT_NS != 0 {
            return None;
        }
        let Ok(Message::Heartbeat(heartbeat)) = postcard::from_bytes(message) else { return None };
        let (variant, counter): (u8, u64) = take_value(&mut message)?;
        let report_bytes = postcard::experimental::serialized_size(&heartbeat.report).ok()?;
        let (fields, report) = message.split_at(message.len().checked_sub(report_bytes)?);
        let mut state = Vec::with_capacity(message.len() + size_of::<Fingerprint>());
        append_value(&mut state, &(header.fingerprint, variant));
        state.extend_from_slice(fields);
        Some(Self {
            sender: header.sender,
            time: header.sent_ns / HEARTBEAT_TIME_UNIT_NS,
            counter,
            state: state.into(),
            report: report.into(),
            short_tag: *tag.first_chunk()?,
        })
    }

    /// Covers everything but the time and the counter.
    pub fn hash_contents(&self) -> Digest {
        hash_value(&(&self.state[..], &self.report[..]))
    }
}

impl<Bytes> HeartbeatParts<Bytes> {
    pub fn get_sent_ns(&self) -> i64 {
        self.time.wrapping_mul(HEARTBEAT_TIME_UNIT_NS)
    }
}

impl HeartbeatParts<&[u8]> {
    /// Replaces `datagram` with the heartbeat's, and returns whether its sender has tagged it. `keys` are the gateway's.
    pub fn restore_datagram(&self, keys: &KeyRing, datagram: &mut Vec<u8>) -> bool {
        let (mut fields, sender) = (self.state, self.sender);
        let Some((fingerprint, variant)) = take_value::<(Fingerprint, u8)>(&mut fields) else { return false };
        let (aircraft, sent_ns) = (keys.get_aircraft(), self.get_sent_ns());
        let header = Header { version: WIRE_VERSION, aircraft, sender, fingerprint, sent_ns };
        datagram.clear();
        append_value(datagram, &(header, variant, self.counter));
        datagram.extend_from_slice(fields);
        datagram.extend_from_slice(self.report);
        let is_match = |expected: &Tag| {
            let mut tag = *expected;
            tag.0[..SHORT_TAG_BYTES].copy_from_slice(&self.short_tag);
            tag.matches(expected)
        };
        let tag = Some(keys.compute_mac(sender, datagram)).filter(is_match);
        let tag = tag.or_else(|| keys.compute_alternate_mac(sender, datagram).filter(is_match));
        tag.inspect(|tag| datagram.extend_from_slice(&tag.0)).is_some()
    }
}

fn find_base<Bytes>(baseline: &[HeartbeatParts<Bytes>], sender: Process) -> Option<&HeartbeatParts<Bytes>> {
    baseline.iter().find(|base| base.sender == sender)
}

pub fn encode_heartbeats(baseline: &[HeartbeatParts], heartbeats: &[HeartbeatParts]) -> Vec<u8> {
    let (mut bytes, empty, mut previous_step) = (Vec::new(), HeartbeatParts::default(), 0);
    let mut previous = baseline.first().unwrap_or(&empty);
    for heartbeat in heartbeats {
        let (base, flags_index) = (find_base(baseline, heartbeat.sender).unwrap_or(previous), bytes.len());
        let sender_index = heartbeat.sender.get_index() as u8;
        append_value(&mut bytes, &(sender_index, heartbeat.time.wrapping_sub(previous.time), heartbeat.short_tag));
        let step = heartbeat.counter.wrapping_sub(base.counter) as i64;
        if std::mem::replace(&mut previous_step, step) == step {
            bytes[flags_index] |= REPEATS_COUNTER_STEP;
        } else {
            append_value(&mut bytes, &step);
        }
        if heartbeat.state != base.state {
            bytes[flags_index] |= HAS_STATE_PATCH;
            append_patch(&mut bytes, &base.state, &heartbeat.state);
        }
        let count_equal =
            |other: &[u8]| other.iter().zip(&*heartbeat.report).filter(|(left, right)| left == right).count();
        let mut base_report = &base.report;
        if count_equal(&previous.report) > count_equal(base_report) {
            bytes[flags_index] |= USES_PREVIOUS_REPORT;
            base_report = &previous.report;
        }
        if heartbeat.report != *base_report {
            bytes[flags_index] |= HAS_REPORT_PATCH;
            append_patch(&mut bytes, base_report, &heartbeat.report);
        }
        previous = heartbeat;
    }
    bytes
}

/// The decoded heartbeats of one packet. Their bytes are contiguous, since a baseline is no longer in the cache at its next use.
#[derive(Default)]
pub struct HeartbeatList {
    /// With ranges of `states` and `reports`.
    entries: Vec<HeartbeatParts<Range<u16>>>,
    states: Vec<u8>,
    reports: Vec<u8>,
}

const _: () = assert!(MAX_PACKET_DATAGRAMS * MAX_DATAGRAM_BYTES <= u16::MAX as usize);

fn get_bytes<'a>(buffer: &'a [u8], range: &Range<u16>) -> &'a [u8] {
    &buffer[range.start.into()..range.end.into()]
}

/// Appends a part to `buffer`, and returns its range. Its base is in `base_buffer`, or in `buffer` if that is `None`.
fn decode_part(
    buffer: &mut Vec<u8>,
    (base_buffer, base_range): (Option<&[u8]>, &Range<u16>),
    patch: Option<&mut &[u8]>,
) -> Option<Range<u16>> {
    let start = buffer.len() as u16;
    match (patch, base_buffer) {
        (None, None) => return Some(base_range.clone()),
        (None, Some(base_buffer)) => buffer.extend_from_slice(get_bytes(base_buffer, base_range)),
        (Some(patch), _) => buffer.extend(apply_patch(patch, get_bytes(base_buffer.unwrap_or(buffer), base_range))?),
    }
    Some(start..buffer.len() as u16)
}

impl HeartbeatList {
    /// Reverses [`encode_heartbeats`].
    pub fn decode_heartbeats(baseline: &Self, mut bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        // They hold the heartbeats of all processes of the reference aircraft.
        let (mut states, mut reports) = (Vec::with_capacity(1024), Vec::with_capacity(1024));
        let (mut entries, empty, mut step) =
            (Vec::with_capacity(Process::PEER_COUNT), HeartbeatParts::default(), 0_i64);
        while !bytes.is_empty() && entries.len() < MAX_PACKET_DATAGRAMS {
            let (flags, time_step, short_tag): (u8, i64, _) = take_value(&mut bytes)?;
            let sender = Process::from_index((flags % HAS_STATE_PATCH).into()).filter(|sender| sender.is_onboard())?;
            // Each is an entry, with the baseline if that has its bytes.
            let previous = match entries.last() {
                Some(last) => (last, None),
                None => (baseline.entries.first().unwrap_or(&empty), Some(baseline)),
            };
            let base = find_base(&baseline.entries, sender).map_or(previous, |base| (base, Some(baseline)));
            if flags & REPEATS_COUNTER_STEP == 0 {
                step = take_value(&mut bytes)?;
            }
            let state_base = (base.1.map(|list| &list.states[..]), &base.0.state);
            let state = decode_part(&mut states, state_base, (flags & HAS_STATE_PATCH != 0).then_some(&mut bytes))?;
            let (entry, list) = if flags & USES_PREVIOUS_REPORT == 0 { base } else { previous };
            let report_base = (list.map(|list| &list.reports[..]), &entry.report);
            let report = decode_part(&mut reports, report_base, (flags & HAS_REPORT_PATCH != 0).then_some(&mut bytes))?;
            let (time, counter) = (previous.0.time.wrapping_add(time_step), base.0.counter.wrapping_add_signed(step));
            entries.push(HeartbeatParts { sender, time, counter, state, report, short_tag });
        }
        Some(Self { entries, states, reports })
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn iter_heartbeats(&self) -> impl Iterator<Item = HeartbeatParts<&[u8]>> {
        self.entries.iter().map(|&HeartbeatParts { sender, time, counter, ref state, ref report, short_tag }| {
            let (state, report) = (get_bytes(&self.states, state), get_bytes(&self.reports, report));
            HeartbeatParts { sender, time, counter, state, report, short_tag }
        })
    }
}

//! Compresses heartbeats against a *baseline*: those of an earlier packet, which the gateway has said that it keeps.
//!
//! A heartbeat in which only the time and the counter have changed takes 10 or 11 bytes, 8 of which are the start of its tag.

use std::sync::Arc;

use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::keys::{KeyRing, Tag};
use gerrow_protocol::message::{HEARTBEAT_TIME_UNIT_NS, Message};
use gerrow_protocol::wire::{Header, WIRE_VERSION};
use gerrow_record::Process;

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
pub struct HeartbeatParts {
    pub sender: Process,
    /// In units of [`HEARTBEAT_TIME_UNIT_NS`].
    time: i64,
    counter: u64,
    /// The fingerprint, the message's variant, and the fields between the counter and the report.
    state: Arc<[u8]>,
    report: Arc<[u8]>,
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

    pub fn get_sent_ns(&self) -> i64 {
        self.time.wrapping_mul(HEARTBEAT_TIME_UNIT_NS)
    }

    /// Replaces `datagram` with the heartbeat's, and returns whether its sender has tagged it. `keys` are the gateway's.
    pub fn restore_datagram(&self, keys: &KeyRing, datagram: &mut Vec<u8>) -> bool {
        let (mut fields, sender) = (&*self.state, self.sender);
        let Some((fingerprint, variant)) = take_value::<(Fingerprint, u8)>(&mut fields) else { return false };
        let (aircraft, sent_ns) = (keys.get_aircraft(), self.get_sent_ns());
        let header = Header { version: WIRE_VERSION, aircraft, sender, fingerprint, sent_ns };
        datagram.clear();
        append_value(datagram, &(header, variant, self.counter));
        datagram.extend_from_slice(fields);
        datagram.extend_from_slice(&self.report);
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

fn find_base<'a>(baseline: &'a [HeartbeatParts], sender: Process, previous: &'a HeartbeatParts) -> &'a HeartbeatParts {
    baseline.iter().find(|base| base.sender == sender).unwrap_or(previous)
}

pub fn encode_heartbeats(baseline: &[HeartbeatParts], heartbeats: &[HeartbeatParts]) -> Vec<u8> {
    let (mut bytes, empty, mut previous_step) = (Vec::new(), HeartbeatParts::default(), 0);
    let mut previous = baseline.first().unwrap_or(&empty);
    for heartbeat in heartbeats {
        let (base, flags_index) = (find_base(baseline, heartbeat.sender, previous), bytes.len());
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

pub fn decode_heartbeats(baseline: &[HeartbeatParts], mut bytes: &[u8]) -> Option<Vec<HeartbeatParts>> {
    let (mut heartbeats, empty, mut step) = (Vec::with_capacity(bytes.len() / 10), HeartbeatParts::default(), 0_i64);
    while !bytes.is_empty() && heartbeats.len() < MAX_PACKET_DATAGRAMS {
        let (flags, time_step, short_tag): (u8, i64, _) = take_value(&mut bytes)?;
        let sender = Process::from_index((flags % HAS_STATE_PATCH).into()).filter(|sender| sender.is_onboard())?;
        let previous = heartbeats.last().or(baseline.first()).unwrap_or(&empty);
        let base = find_base(baseline, sender, previous);
        if flags & REPEATS_COUNTER_STEP == 0 {
            step = take_value(&mut bytes)?;
        }
        let mut decode_part = |flag: u8, base: &Arc<[u8]>| {
            if flags & flag == 0 { Some(Arc::clone(base)) } else { apply_patch(&mut bytes, base).map(Arc::from) }
        };
        let state = decode_part(HAS_STATE_PATCH, &base.state)?;
        let report = decode_part(
            HAS_REPORT_PATCH,
            if flags & USES_PREVIOUS_REPORT == 0 { &base.report } else { &previous.report },
        )?;
        let (time, counter) = (previous.time.wrapping_add(time_step), base.counter.wrapping_add_signed(step));
        heartbeats.push(HeartbeatParts { sender, time, counter, state, report, short_tag });
    }
    Some(heartbeats)
}

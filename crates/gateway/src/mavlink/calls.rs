//! The log of a sender's calls, which is the same at every replica and after a restart.
//!
//! A client retransmits until it gets an acknowledgement, and may send each frame on several links. All these frames
//! belong to one *call*, which must become one command and get one acknowledgement: a `COMMAND_ACK` names only the
//! `MAV_CMD`, so a client takes a surplus one for the result of its next call. The journal therefore holds each sender's
//! latest frames, and a replica adds a frame there before it acts on it, and an acknowledgement before it sends it.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::MavResult;
use serde::{Deserialize, Serialize};

use super::repeats::classify_frame;

pub const MAX_FRAME_COUNT: usize = 64;
pub const RETENTION: Duration = Duration::from_secs(60);
/// The longest delay of a frame on a link. The sequence number wraps at 256, so it identifies a frame only for a short time.
pub const DUPLICATE_WINDOW: Duration = Duration::from_secs(5);
/// Frames that arrive within this time were sent together. It is below MAVSDK's interval between transmissions.
pub const COPY_WINDOW: Duration = Duration::from_millis(400);
/// MAVSDK sends a call four times, 0.5 s apart, and marks none as a retransmission.
pub const UNMARKED_TRANSMISSION_COUNT: usize = 4;
const MAX_EVICTED_COUNT: usize = 512;

/// One received `COMMAND_LONG` or `COMMAND_INT`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// Random.
    pub id: u64,
    /// The index of the replica.
    pub receiver_id: u32,
    pub address: SocketAddr,
    /// The number of the `MAV_CMD`.
    pub command: u16,
    /// A hash of the command and its parameters.
    pub digest: u64,
    pub sequence: u8,
    /// Above 0 in a retransmission. `COMMAND_INT` has none, and MAVSDK leaves it at 0.
    pub confirmation: u8,
    pub arrival_time: SystemTime,
    /// For a re-arm, the number of the `MAV_CMD` that it arms.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rearmed_command: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature_link_id: Option<u8>,
    /// Whether the sender answers pings, and its previous call with this `MAV_CMD` can have timed out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_follow_timeout: bool,
    /// The result of [`super::link::Link::find_missing_sequences`] at its arrival.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_sequences: Option<NonZeroU32>,
}

/// A frame, with what only its receiver knows.
#[derive(Clone, Copy)]
pub struct Reception {
    pub frame: Frame,
    pub is_setpoint: bool,
    /// False for a `COMMAND_INT`.
    pub has_confirmation: bool,
    pub signature_timestamp: Option<u64>,
    /// The arrival of this frame, or of an earlier one of its call that the journal could not store.
    pub issue_time: SystemTime,
    /// When the sender started, if the receiver heard its first frames, and otherwise the Unix epoch.
    pub link_start_time: SystemTime,
    /// As in [`super::link::Link`].
    pub sequence_reset_time: SystemTime,
    pub sequence_wrap_time: SystemTime,
    pub forward_wrap_time: SystemTime,
    /// The result of [`super::link::Link::find_distant_frame_time`].
    pub distant_frame_time: SystemTime,
    /// An upper bound, or 0 for a client that does not answer pings.
    pub round_trip_time: Duration,
    /// Whether the sender can't have seen the receiver's own acknowledgement of an equal frame yet.
    pub precedes_acknowledgement: bool,
    /// The digest and the sequence number of the link's previous command that had this `MAV_CMD` or was a re-arm.
    pub previous_on_link: Option<(u64, u8)>,
    /// For a fuel cut, the sender's previous one with `confirmation` 0 at this receiver. The log omits ignored frames.
    pub previous_fuel_cut: Option<ReceivedFuelCut>,
}

#[derive(Clone, Copy)]
pub struct ReceivedFuelCut {
    pub frame: Frame,
    /// Of the sender's latest fuel re-arm at the same receiver, if one has followed `frame`.
    pub rearm_digest: Option<u64>,
}

impl Reception {
    /// Returns whether a `confirmation` of 0 marks a first transmission. A client that answers pings may be MAVSDK.
    pub fn counts_transmissions(&self) -> bool {
        self.has_confirmation && self.round_trip_time.is_zero()
    }
}

/// A receiver's request to acknowledge a frame.
#[derive(Clone, Copy)]
pub struct Claim {
    pub frame: Frame,
    /// How many of the sender's recent frames the receiver has missed.
    pub missing_count: usize,
    pub result: MavResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The first frame of a call.
    Original,
    /// It repeats a call that has had no acknowledgement.
    Pending,
    /// It repeats a call whose acknowledgement was lost, or else the first frame of an equal call was lost.
    Acknowledged,
    /// It may repeat a call that was rejected, or whose other frames were evicted, or were lost before the sender's later call.
    Untraceable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallReference {
    /// The ID of its first frame.
    pub id: u64,
    pub issue_time: SystemTime,
    pub role: Role,
    /// Whether its first frame has a `confirmation` above 0.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub starts_with_retransmission: bool,
    /// The IP address of its first frame, if that differs and both frames can be of one client with two links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_address: Option<IpAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Handle(CallReference),
    /// The acknowledgement of another frame answers it.
    Ignore,
    /// Its signature timestamp does not exceed this one.
    Replay(u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Acknowledgement {
    frame_id: u64,
    pub receiver_id: u32,
    pub time: SystemTime,
    /// How long after `time` its receiver may still send it.
    pub lease: Duration,
    #[serde(default)]
    pub is_accepted: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    pub frame: Frame,
    pub call: CallReference,
    pub acknowledgement: Option<Acknowledgement>,
    /// As in [`Reception`].
    pub round_trip_time: Duration,
    /// [`Reception::sequence_reset_time`], for a call's first frame.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub link_start_time: Option<SystemTime>,
}

/// The replicated value for one sender's setpoints, or for its other commands.
#[derive(Default, Serialize, Deserialize)]
pub struct CallLog {
    /// The highest so far.
    pub signature_timestamp: u64,
    /// In the order of their commits.
    pub entries: Vec<Entry>,
    /// The latest frame that was removed for lack of space.
    pub evicted: Option<Frame>,
    /// Of the frames that were removed in the last [`DUPLICATE_WINDOW`]: the digest's low half, and the arrival in Unix ms.
    #[serde(default)]
    evicted_contents: VecDeque<(u32, u64)>,
}

/// Replicas' clocks differ, and a clock can step back, so either time can be the later one.
pub fn is_within(first: SystemTime, second: SystemTime, duration: Duration) -> bool {
    first.max(second) < first.min(second) + duration
}

impl CallLog {
    /// Gives the same verdict when it is called again on its own result.
    pub fn add_frame(&mut self, reception: &Reception, now: SystemTime) -> Verdict {
        let frame = reception.frame;
        if let Some(entry) = self.entries.iter().find(|entry| entry.frame.id == frame.id) {
            return entry.get_verdict();
        }
        if let Some(timestamp) = reception.signature_timestamp {
            if timestamp <= self.signature_timestamp {
                return Verdict::Replay(self.signature_timestamp);
            }
            self.signature_timestamp = timestamp;
        }
        let Some(entry) = classify_frame(self, reception, now) else { return Verdict::Ignore };
        self.entries.retain(|entry| is_within(entry.frame.arrival_time, now, RETENTION));
        if self.entries.len() == MAX_FRAME_COUNT {
            let evicted = self.entries.remove(0).frame;
            let arrival = evicted.arrival_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            self.evicted_contents.push_front((evicted.digest as u32, arrival.as_millis() as u64));
            self.evicted_contents.truncate(MAX_EVICTED_COUNT);
            self.evicted = Some(evicted);
        }
        self.evicted_contents.retain(|&(_, arrival_ms)| may_have_copy(arrival_ms, &frame));
        self.entries.push(entry);
        entry.get_verdict()
    }

    pub fn has_evicted_content(&self, frame: &Frame) -> bool {
        let is_equal = |&(digest, arrival_ms)| digest == frame.digest as u32 && may_have_copy(arrival_ms, frame);
        self.evicted_contents.iter().any(is_equal)
    }

    /// Returns whether the receiver of the frame may send its acknowledgement within `lease`. That answers the call's other
    /// frames too. A second call renews the claim, unless another replica has taken the call over.
    pub fn claim_acknowledgement(&mut self, claim: &Claim, now: SystemTime, lease: Duration) -> bool {
        let frame = &claim.frame;
        let is_foreign = |entry: &Entry| entry.frame.receiver_id != frame.receiver_id;
        let Some(index) = self.entries.iter().position(|entry| entry.frame.id == frame.id) else {
            return !self.entries.iter().any(is_foreign);
        };
        let Entry { call, acknowledgement, round_trip_time, .. } = self.entries[index];
        // A receiver that has just started has no measurement of its own.
        let mut round_trip_times =
            [round_trip_time].into_iter().chain(self.entries.iter().rev().map(|entry| entry.round_trip_time));
        let round_trip_time = round_trip_times.find(|time| !time.is_zero()).unwrap_or_default();
        let is_claimable = |entry: &Entry| entry.acknowledgement.is_none_or(|other| other.frame_id == frame.id);
        if !is_claimable(&self.entries[index]) {
            return false;
        }
        let is_open = |entry: &Entry| entry.call.id == call.id && is_claimable(entry);
        let later_entries = || self.entries[index..].iter().filter(|entry| entry.frame.command == frame.command);
        // A frame that has crossed the acknowledgement is stored with it, and its receiver sends none.
        let is_handled = |entry: &&Entry| {
            entry.frame.digest == frame.digest
                && (acknowledgement.is_none() || entry.acknowledgement.is_none_or(|other| other.frame_id != frame.id))
        };
        let is_taken_over = later_entries().rfind(is_handled).is_some_and(is_foreign);
        // A client that retransmits, or whose call can have timed out, has one call at a time, so another ends this one.
        let last_arrival_time =
            later_entries().rfind(|entry| is_open(entry)).map_or(frame.arrival_time, |entry| entry.frame.arrival_time);
        let is_serial = self.entries.iter().any(|entry| is_open(entry) && entry.frame.sequence != frame.sequence);
        let is_given_up = later_entries().any(|entry| {
            entry.call.issue_time > last_arrival_time
                && (is_serial
                    || entry.frame.may_follow_timeout
                    || (is_foreign(entry) && entry.acknowledgement.is_some()))
        });
        if is_taken_over || is_given_up || self.would_miss_timeout(call, claim.missing_count, now, round_trip_time) {
            return false;
        }
        // A rejection for overload does not recur by itself, so it must bind the call's other frames. One that is already
        // logged may have been submitted, and gives the result instead.
        if claim.result == MavResult::MAV_RESULT_TEMPORARILY_REJECTED
            && call.role == Role::Original
            && frame.rearmed_command.is_none()
        {
            if self.entries.iter().any(|entry| entry.call.id == call.id && entry.call.role == Role::Pending) {
                return false;
            }
            self.entries[index].call.role = Role::Untraceable;
        }
        let acknowledgement = Acknowledgement {
            frame_id: frame.id,
            receiver_id: frame.receiver_id,
            time: now,
            lease,
            is_accepted: claim.result == MavResult::MAV_RESULT_ACCEPTED,
        };
        // Two addresses at one receiver are two clients that share their IDs.
        for entry in self
            .entries
            .iter_mut()
            .filter(|entry| is_open(entry) && (is_foreign(entry) || entry.frame.address == frame.address))
        {
            entry.acknowledgement = Some(acknowledgement);
        }
        true
    }

    /// Returns whether the sender retransmits as MAVSDK does, and would get an acknowledgement only after its timeout.
    fn would_miss_timeout(
        &self,
        call: CallReference,
        missing_count: usize,
        now: SystemTime,
        round_trip_time: Duration,
    ) -> bool {
        let frames = self.entries.iter().filter(|entry| entry.call.id == call.id && entry.frame.confirmation == 0);
        let times: Vec<_> = frames.map(|entry| entry.frame.arrival_time).collect();
        let intervals = times.windows(2).filter_map(|pair| pair[1].duration_since(pair[0]).ok());
        let Some(interval) = intervals.filter(|&interval| interval >= COPY_WINDOW).min() else { return false };
        let timeout_time = call.issue_time + interval * UNMARKED_TRANSMISSION_COUNT as u32;
        // A transmission that was due and has left no gap was never sent.
        let has_stopped_early = times.len() + missing_count < UNMARKED_TRANSMISSION_COUNT
            && times.iter().all(|&time| time + interval * 3 / 2 < now);
        // A further frame shows that the sender waits for longer.
        !round_trip_time.is_zero()
            && !has_stopped_early
            && now + round_trip_time > timeout_time
            && times.iter().all(|&time| time + interval / 2 < timeout_time)
    }
}

fn may_have_copy(arrival_unix_ms: u64, frame: &Frame) -> bool {
    is_within(SystemTime::UNIX_EPOCH + Duration::from_millis(arrival_unix_ms), frame.arrival_time, DUPLICATE_WINDOW)
}

impl Entry {
    fn get_verdict(&self) -> Verdict {
        if self.acknowledgement.is_some() { Verdict::Ignore } else { Verdict::Handle(self.call) }
    }
}

#[cfg(test)]
#[path = "calls_tests.rs"]
mod tests;

//! Tells a new command from a retransmission or a copy, in the same way at every replica and after a restart.
//!
//! A client retransmits until it gets an acknowledgement, and may send each frame on several links. All these frames
//! belong to one *call*, which must become one command and get one acknowledgement: a `COMMAND_ACK` names only the
//! `MAV_CMD`, so a client takes a surplus one for the result of its next call. The journal therefore holds each sender's
//! latest frames, and a replica adds a frame there before it acts on it, and an acknowledgement before it sends it.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use mavlink::dialects::common::MavCmd;
use serde::{Deserialize, Serialize};

pub const MAX_FRAME_COUNT: usize = 64;
pub const RETENTION: Duration = Duration::from_secs(60);
/// The sequence number wraps at 256, so it identifies a frame only for a short time.
pub const DUPLICATE_WINDOW: Duration = Duration::from_secs(5);
/// A later duplicate of an unacknowledged frame is a retransmission, since the replica that took the first may be down.
const COPY_WINDOW: Duration = Duration::from_millis(400);
/// How long a client may retransmit a call whose frames were evicted: the longest wait for an outcome, and 5 s more.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(20);
/// MAVSDK sends a call four times, 0.5 s apart, and marks none as a retransmission.
const UNMARKED_RETRANSMISSION_WINDOW: Duration = Duration::from_secs(2);
const UNMARKED_TRANSMISSION_COUNT: u32 = 4;
const ASSUMED_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);
/// How many sequence numbers a frame can be behind a re-arm that has overtaken it.
const MAX_REORDER_DISTANCE: u8 = 32;
const REARM_COMMAND: u16 = MavCmd::MAV_CMD_USER_2 as u16;

/// One received `COMMAND_LONG` or `COMMAND_INT`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// Random.
    pub id: u64,
    /// Random for each start of each replica.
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
}

/// A frame, with what only its receiver knows.
#[derive(Clone, Copy)]
pub struct Reception {
    pub frame: Frame,
    pub is_setpoint: bool,
    pub signature_timestamp: Option<u64>,
    /// The arrival of this frame, or of an earlier one of its call that the journal could not store.
    pub issue_time: SystemTime,
    /// When the sender started, if the receiver heard its first frames, and otherwise the Unix epoch.
    pub link_start_time: SystemTime,
    /// An upper bound, or 0 for a client that does not answer pings.
    pub round_trip_time: Duration,
    /// Whether the sender can't have seen the receiver's own acknowledgement of an equal frame yet.
    pub precedes_acknowledgement: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// The first frame of a call.
    Original,
    /// It repeats a call that has had no acknowledgement.
    Pending,
    /// It repeats a call whose acknowledgement was lost, or else the first frame of an equal call was lost.
    Acknowledged,
    /// It may repeat a setpoint whose frames were evicted.
    Untraceable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallReference {
    /// The ID of its first frame.
    pub id: u64,
    pub issue_time: SystemTime,
    pub role: Role,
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
struct Acknowledgement {
    frame_id: u64,
    receiver_id: u32,
    time: SystemTime,
    /// How long after `time` its receiver may still send it.
    lease: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Entry {
    frame: Frame,
    call: CallReference,
    acknowledgement: Option<Acknowledgement>,
    /// As in [`Reception`].
    round_trip_time: Duration,
}

/// The replicated value for one sender's setpoints, or for its other commands.
#[derive(Default, Serialize, Deserialize)]
pub struct CallLog {
    /// The highest so far.
    pub signature_timestamp: u64,
    /// In the order of their commits.
    entries: Vec<Entry>,
    /// The latest frame that was removed for lack of space.
    evicted: Option<Frame>,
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
        let Some(entry) = self.classify_frame(reception, now) else { return Verdict::Ignore };
        self.entries.retain(|entry| is_within(entry.frame.arrival_time, now, RETENTION));
        if self.entries.len() == MAX_FRAME_COUNT {
            self.evicted = Some(self.entries.remove(0).frame);
        }
        self.entries.push(entry);
        entry.get_verdict()
    }

    /// Returns `None` for a frame that adds nothing to the log.
    fn classify_frame(&self, reception: &Reception, now: SystemTime) -> Option<Entry> {
        let Reception { frame, issue_time, round_trip_time, .. } = *reception;
        let recent = self.entries.iter().rev();
        let recent = recent.filter(|entry| is_within(entry.frame.arrival_time, frame.arrival_time, RETENTION));
        let recent = recent.take_while(|entry| !entry.is_settled_rearm(&frame));
        let duplicate = recent.clone().find(|entry| entry.is_duplicate(reception));
        if duplicate.is_some_and(|entry| entry.is_copy(&frame)) || self.is_overtaken_by_rearm(reception) {
            return None;
        }
        // After its own re-arm, a sender's frames belong to new calls.
        let candidates =
            recent.take_while(|entry| entry.frame.command != REARM_COMMAND || frame.command == REARM_COMMAND);
        let candidates = candidates.filter(|entry| entry.frame.command == frame.command);
        let latest_call_id = candidates.clone().max_by_key(|entry| entry.call.issue_time).map(|entry| entry.call.id);
        let start_call = |role| {
            Some(Entry {
                frame,
                call: CallReference { id: frame.id, issue_time, role },
                acknowledgement: None,
                round_trip_time,
            })
        };
        // A time in the future is from a clock that is ahead, and proves no order.
        let precedes = |time: SystemTime, margin: Duration| frame.arrival_time < time + margin && time <= now;
        let Some(previous) = duplicate.or_else(|| candidates.clone().find(|entry| entry.frame.digest == frame.digest))
        else {
            return match self.evicted {
                Some(evicted)
                    if evicted.receiver_id != frame.receiver_id && precedes(evicted.arrival_time, COPY_WINDOW) =>
                {
                    None
                }
                Some(evicted)
                    if reception.is_setpoint
                        && frame.confirmation > 0
                        && is_within(evicted.arrival_time, frame.arrival_time, RETRANSMISSION_TIMEOUT) =>
                {
                    start_call(Role::Untraceable)
                }
                _ => start_call(Role::Original),
            };
        };
        let is_latest = latest_call_id == Some(previous.call.id);
        let has_waited =
            previous.frame.receiver_id != frame.receiver_id && precedes(previous.frame.arrival_time, Duration::ZERO);
        // A retransmission that took a slow link can arrive after the next call.
        let is_reordered = |later: &Entry| {
            let get_distance = |other: &Frame| other.sequence.wrapping_sub(previous.frame.sequence);
            later.call.issue_time > previous.frame.arrival_time
                && reception.link_start_time <= later.frame.arrival_time
                && (later.frame.receiver_id, later.frame.address) != (frame.receiver_id, frame.address)
                && (get_distance(&frame)..=MAX_REORDER_DISTANCE).contains(&get_distance(&later.frame))
                && get_distance(&frame) > 0
                && is_within(previous.frame.arrival_time, frame.arrival_time, DUPLICATE_WINDOW)
        };
        if has_waited || (duplicate.is_some() && !is_latest) || candidates.clone().any(is_reordered) {
            return None;
        }
        // A replica that has just started has not yet measured its link to a sender that answers pings.
        let is_unmeasured = round_trip_time.is_zero() && !previous.round_trip_time.is_zero();
        let round_trip_time =
            if is_unmeasured { previous.round_trip_time.max(ASSUMED_ROUND_TRIP_TIME) } else { round_trip_time };
        let is_measured = !round_trip_time.is_zero();
        let follows_timeout = is_measured
            && is_latest
            && !is_within(previous.frame.arrival_time, frame.arrival_time, COPY_WINDOW)
            && is_within(previous.call.issue_time, frame.arrival_time, UNMARKED_RETRANSMISSION_WINDOW);
        let is_marked = frame.confirmation > 0 || duplicate.is_some() || follows_timeout;
        let has_crossed = |Acknowledgement { receiver_id, time, lease, .. }| {
            let send_delay = if is_measured && receiver_id != frame.receiver_id { lease } else { Duration::ZERO };
            reception.precedes_acknowledgement || precedes(time, send_delay + round_trip_time)
        };
        let repeat_call = |role| {
            let role =
                if matches!(previous.call.role, Role::Original | Role::Pending) { role } else { previous.call.role };
            Some(Entry { frame, call: CallReference { role, ..previous.call }, acknowledgement: None, round_trip_time })
        };
        let ttl = Duration::from_millis(DEFAULT_TTL_MS.into());
        match previous.acknowledgement {
            // It is stored, so that a replica that knows less about the link recognizes its copy.
            Some(acknowledgement) if is_latest && has_crossed(acknowledgement) => Some(Entry { frame, ..*previous }),
            Some(_) if is_marked => repeat_call(Role::Acknowledged),
            None if is_marked || (is_latest && is_within(previous.call.issue_time, frame.arrival_time, ttl)) => {
                repeat_call(Role::Pending)
            }
            // The third of the setpoints A, B, A is a new command, and so is A after its acknowledgement.
            _ => start_call(Role::Original),
        }
    }

    /// Returns whether the frame repeats a request of its sender, and was sent before that sender's re-arm.
    fn is_overtaken_by_rearm(&self, Reception { frame, link_start_time, .. }: &Reception) -> bool {
        let Some(index) = self.entries.iter().rposition(|entry| entry.frame.digest == frame.digest) else {
            return false;
        };
        let later_entries = &self.entries[index + 1..];
        !later_entries.iter().any(|entry| entry.is_settled_rearm(frame))
            && later_entries.iter().any(|Entry { frame: rearm, .. }| {
                rearm.command == REARM_COMMAND
                    && (frame.confirmation > 0 || *link_start_time <= rearm.arrival_time)
                    && (1..=MAX_REORDER_DISTANCE).contains(&rearm.sequence.wrapping_sub(frame.sequence))
                    && is_within(frame.arrival_time, rearm.arrival_time, DUPLICATE_WINDOW)
            })
    }

    /// Returns whether the receiver of `frame` may send its acknowledgement within `lease`. That answers the call's other
    /// frames too. A second call renews the claim, unless another replica has taken the call over.
    pub fn claim_acknowledgement(&mut self, frame: &Frame, now: SystemTime, lease: Duration) -> bool {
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
        // A client that retransmits or answers pings has one call at a time, so another call ends this one.
        let last_arrival_time =
            later_entries().rfind(|entry| is_open(entry)).map_or(frame.arrival_time, |entry| entry.frame.arrival_time);
        let is_serial = !round_trip_time.is_zero()
            || self.entries.iter().any(|entry| is_open(entry) && entry.frame.sequence != frame.sequence);
        let is_given_up = later_entries().any(|entry| {
            entry.call.issue_time > last_arrival_time
                && (is_serial || (is_foreign(entry) && entry.acknowledgement.is_some()))
        });
        if is_taken_over || is_given_up || self.would_miss_timeout(call, now, round_trip_time) {
            return false;
        }
        let acknowledgement = Acknowledgement { frame_id: frame.id, receiver_id: frame.receiver_id, time: now, lease };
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
    fn would_miss_timeout(&self, call: CallReference, now: SystemTime, round_trip_time: Duration) -> bool {
        let frames = self.entries.iter().filter(|entry| entry.call.id == call.id && entry.frame.confirmation == 0);
        let times: Vec<_> = frames.map(|entry| entry.frame.arrival_time).collect();
        let intervals = times.windows(2).filter_map(|pair| pair[1].duration_since(pair[0]).ok());
        let Some(interval) = intervals.filter(|&interval| interval >= COPY_WINDOW).min() else { return false };
        let timeout_time = call.issue_time + interval * UNMARKED_TRANSMISSION_COUNT;
        // A further frame shows that the sender waits for longer.
        !round_trip_time.is_zero()
            && now + round_trip_time > timeout_time
            && times.iter().all(|&time| time + interval / 2 < timeout_time)
    }
}

impl Entry {
    fn get_verdict(&self) -> Verdict {
        if self.acknowledgement.is_some() { Verdict::Ignore } else { Verdict::Handle(self.call) }
    }

    /// Returns whether `frame` is a fuel cut that follows this re-arm on its link, later than a link reorders frames. Its
    /// sequence number then proves nothing, since it may have wrapped or restarted, and a cut must not be dropped in doubt.
    fn is_settled_rearm(&self, frame: &Frame) -> bool {
        (self.frame.command, frame.command) == (REARM_COMMAND, MavCmd::MAV_CMD_USER_1 as u16)
            && (self.frame.receiver_id, self.frame.address) == (frame.receiver_id, frame.address)
            && frame.arrival_time >= self.frame.arrival_time + COPY_WINDOW
    }

    fn is_duplicate(&self, Reception { frame, link_start_time, .. }: &Reception) -> bool {
        let get_content = |frame: &Frame| (frame.digest, frame.sequence, frame.confirmation);
        // Each run of a program numbers its frames from 0, and comes from a new address.
        let is_next_run = frame.address != self.frame.address
            && *link_start_time > self.frame.arrival_time
            && self.acknowledgement.is_some_and(|acknowledgement| acknowledgement.time < frame.arrival_time);
        get_content(frame) == get_content(&self.frame)
            && is_within(frame.arrival_time, self.frame.arrival_time, DUPLICATE_WINDOW)
            && !is_next_run
    }

    /// Returns whether the duplicate `frame` was sent together with this one, on another link.
    fn is_copy(&self, frame: &Frame) -> bool {
        (frame.receiver_id, frame.address) != (self.frame.receiver_id, self.frame.address)
            && (self.acknowledgement.is_some() || is_within(frame.arrival_time, self.frame.arrival_time, COPY_WINDOW))
    }
}

#[cfg(test)]
#[path = "calls_tests.rs"]
mod tests;

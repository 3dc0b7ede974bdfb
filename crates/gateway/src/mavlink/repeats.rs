//! Decides whether a frame starts a call, and whether a repeat gets an acknowledgement.
//!
//! A frame carries no call ID and no time: only its content, an 8-bit sequence number that restarts with its program, and
//! perhaps a `confirmation` or a signature's counter. The first frame of a program's next run can therefore equal, byte for
//! byte, a copy on a slow link. The two decisions are separate, so that no guess about a link can execute a command:
//!
//! - A frame joins the latest call with equal content, unless it *proves* that it is later ([`EqualCall::may_include`]). A
//!   repeat gets the call's result while that stands, and `TEMPORARILY_REJECTED` otherwise.
//! - A frame that the sender's other frames show to be old gets no acknowledgement, unless it more likely comes from a
//!   program's next run ([`needs_acknowledgement`]).

use std::time::{Duration, SystemTime};

use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use mavlink::dialects::common::MavCmd;

use super::calls::{
    Acknowledgement, COPY_WINDOW, CallLog, CallReference, DUPLICATE_WINDOW, Entry, Frame, RETENTION, Reception, Role,
    is_within,
};

/// How long a client may retransmit a call whose frames were evicted: the longest wait for an outcome, and 5 s more.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(20);
/// MAVSDK's last transmission follows its first by 1.5 s.
const UNMARKED_RETRANSMISSION_WINDOW: Duration = Duration::from_secs(2);
const TIME_TO_LIVE: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64);
const ASSUMED_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);
/// How many sequence numbers a frame can be behind one that has overtaken it.
const MAX_REORDER_DISTANCE: u8 = 32;

impl Frame {
    fn is_fuel_cut(&self) -> bool {
        self.command == MavCmd::MAV_CMD_USER_1 as u16
    }

    fn shares_link_with(&self, other: &Self) -> bool {
        (self.receiver_id, self.address) == (other.receiver_id, other.address)
    }

    fn get_distance_from(&self, other: &Self) -> u8 {
        self.sequence.wrapping_sub(other.sequence)
    }

    /// The log accepts only increasing timestamps, and those of one link ID come from one counter.
    fn is_signed_after(&self, logged: &Self) -> bool {
        self.signature_link_id.is_some() && self.signature_link_id == logged.signature_link_id
    }

    fn is_ahead_of(&self, logged: &Self) -> bool {
        self.is_signed_after(logged) || (1..=u8::MAX - MAX_REORDER_DISTANCE).contains(&self.get_distance_from(logged))
    }

    fn is_overtaken_by(&self, logged: &Self) -> bool {
        !self.is_ahead_of(logged)
            && self.sequence != logged.sequence
            && is_within(self.arrival_time, logged.arrival_time, DUPLICATE_WINDOW)
    }

    fn is_duplicate_of(&self, logged: &Self) -> bool {
        let get_content = |frame: &Self| (frame.digest, frame.sequence, frame.confirmation);
        get_content(self) == get_content(logged)
            && is_within(self.arrival_time, logged.arrival_time, DUPLICATE_WINDOW)
            && !self.is_signed_after(logged)
    }
}

impl Entry {
    /// Returns whether this frame starts a call that ends its sender's calls with the content of `frame`.
    fn is_successor_of(&self, frame: &Frame) -> bool {
        let is_other_call = self.frame.command == frame.command && self.frame.digest != frame.digest;
        self.frame.id == self.call.id && (is_other_call || self.frame.rearmed_command == Some(frame.command))
    }

    fn was_rejected(&self) -> bool {
        self.acknowledgement.is_some_and(|sent| !sent.is_accepted)
    }

    /// Returns whether this frame's own replica had acknowledged it at `time`.
    fn was_acknowledged_at(&self, time: SystemTime) -> bool {
        self.acknowledgement.is_some_and(|sent| sent.receiver_id == self.frame.receiver_id && sent.time <= time)
    }
}

/// The sender's latest call with the content of a frame.
struct EqualCall<'a> {
    /// Never empty.
    entries: Vec<&'a Entry>,
    /// The first frames of the sender's later calls with the same `MAV_CMD`, and of its re-arms of that command.
    successors: Vec<&'a Entry>,
    /// The latest logged frame that the frame duplicates. It can belong to an earlier call.
    duplicate: Option<&'a Entry>,
}

impl<'a> EqualCall<'a> {
    fn find_in_log(log: &'a CallLog, frame: &Frame, duplicate: Option<&'a Entry>) -> Option<Self> {
        let equal_entries = log.entries.iter().filter(|entry| {
            entry.frame.digest == frame.digest && is_within(entry.frame.arrival_time, frame.arrival_time, RETENTION)
        });
        let call = equal_entries.clone().next_back()?.call;
        let later_entries = log.entries.iter().skip_while(|entry| entry.call.id != call.id);
        let is_successor = |entry: &&Entry| entry.is_successor_of(frame) && entry.call.issue_time >= call.issue_time;
        Some(Self {
            entries: equal_entries.filter(|entry| entry.call.id == call.id).collect(),
            successors: later_entries.filter(is_successor).collect(),
            duplicate,
        })
    }

    fn get_last_entry(&self) -> &'a Entry {
        self.entries[self.entries.len() - 1]
    }

    /// Returns whether `frame` was sent after `successor`. Sequence numbers compare only within one run of a program.
    fn is_sent_after(&self, reception: &Reception, successor_entry: &Entry) -> bool {
        let (frame, successor) = (&reception.frame, &successor_entry.frame);
        let is_between = |sequence: u8| {
            (1..=frame.sequence.wrapping_sub(sequence)).contains(&successor.sequence.wrapping_sub(sequence))
        };
        let is_outside_call = |Entry { frame: own, .. }: &&Entry| {
            // A run has one link to each replica.
            let is_second_link =
                |other: &Frame| other.receiver_id == successor.receiver_id && other.address != successor.address;
            let was_link_up = successor_entry.link_start_time.is_some_and(|time| time < own.arrival_time + COPY_WINDOW);
            let is_same_run =
                successor.address == own.address || (was_link_up && !is_second_link(own) && !is_second_link(frame));
            is_same_run && frame.is_ahead_of(own) && is_between(own.sequence)
        };
        let is_duplicated_by_link = self.duplicate.is_some_and(|entry| entry.frame.shares_link_with(frame));
        let follows_on_link = match reception.previous_on_link == Some((successor.digest, successor.sequence)) {
            true => self.duplicate.is_none() || (frame.shares_link_with(successor) && !is_duplicated_by_link),
            false => frame.shares_link_with(successor) && !is_duplicated_by_link,
        };
        // A link that has repeated the call past the successor's number is one of another run.
        let is_other_run = reception
            .previous_on_link
            .is_some_and(|(digest, sequence)| digest == frame.digest && !is_between(sequence));
        frame.is_signed_after(successor)
            || (follows_on_link && frame.is_ahead_of(successor))
            || (self.duplicate.is_none() && !is_other_run && self.entries.iter().any(is_outside_call))
    }

    fn find_passed_successor(&self, reception: &Reception) -> Option<&'a Entry> {
        // A frame that joined the call after a successor may have begun another call of its sender, which this one
        // continues. Only a rejection has ended that call without an effect.
        let is_retry = reception.frame.confirmation == 0 && self.get_last_entry().was_rejected();
        let last = self.entries.iter().rfind(|entry| !(is_retry && entry.was_rejected()));
        let is_later = |entry: &&Entry| last.is_none_or(|last| entry.frame.arrival_time >= last.frame.arrival_time);
        let is_overtaken = self.successors.last().is_some_and(|entry| reception.frame.is_overtaken_by(&entry.frame));
        let mut successors = self.successors.iter().copied().filter(is_later);
        successors.rfind(|successor| !is_overtaken && self.is_sent_after(reception, successor))
    }

    /// Returns whether the frame can be a copy or a retransmission of this call.
    fn may_include(&self, reception: &Reception) -> bool {
        let (frame, last) = (&reception.frame, self.get_last_entry());
        let passed_successor = self.find_passed_successor(reception);
        if frame.confirmation > 0 {
            // A client can have several calls open, but it re-arms only after its retries.
            return passed_successor.is_none_or(|entry| entry.frame.command == frame.command);
        }
        // It can be the delayed first frame of a retransmission that came after the sender's other calls.
        let is_latest =
            |entry: &Entry| passed_successor.is_none_or(|other| other.frame.arrival_time < entry.frame.arrival_time);
        let is_retransmitted =
            |entry: &&Entry| entry.frame.confirmation > 0 && frame.is_overtaken_by(&entry.frame) && is_latest(entry);
        // If the link has delivered that first frame, this one is a next run's retry, unless a later call has ended it.
        let may_be_delayed = |entry: &Entry| {
            !reception.is_duplicate_on_link
                || self.successors.iter().any(|other| other.frame.arrival_time > entry.frame.arrival_time)
        };
        if self.entries.iter().copied().filter(is_retransmitted).any(may_be_delayed) {
            return true;
        }
        // Such a call has no command, and each of its retries is examined anew.
        let is_rejected = last.call.role == Role::Untraceable && last.acknowledgement.is_some();
        !is_rejected
            && passed_successor.is_none()
            && !self.is_declared_new(reception)
            && self.may_have_frames_in_flight(frame.arrival_time)
    }

    /// Returns whether a `confirmation` of 0 marks the frame as new. It does on a link that has carried the call's result.
    fn is_declared_new(&self, reception: &Reception) -> bool {
        let frame = &reception.frame;
        let Some(last) = self.entries.iter().rfind(|entry| entry.frame.shares_link_with(frame)) else { return false };
        // MAVSDK's answers to pings may have been lost. Rejections don't prolong its call, so that a retry succeeds.
        let is_accepted = last.acknowledgement.is_some_and(|sent| sent.is_accepted);
        let start_time = if is_accepted { last.frame.arrival_time } else { last.call.issue_time };
        let may_be_unmarked = last.frame.confirmation == 0
            && !is_within(last.frame.arrival_time, frame.arrival_time, COPY_WINDOW)
            && is_within(start_time, frame.arrival_time, UNMARKED_RETRANSMISSION_WINDOW);
        (reception.counts_transmissions() || last.frame.confirmation > 0)
            && !may_be_unmarked
            && last.was_acknowledged_at(frame.arrival_time)
            && frame.is_ahead_of(&last.frame)
            && self.duplicate.is_none()
            && !self.successors.iter().any(|successor| frame.is_overtaken_by(&successor.frame))
    }

    /// Only `ACCEPTED` renews the window, so the retry of a rejected frame succeeds after it.
    fn may_have_frames_in_flight(&self, time: SystemTime) -> bool {
        let acknowledgements = self.entries.iter().filter_map(|entry| entry.acknowledgement);
        let acceptance_time = acknowledgements.clone().filter(|sent| sent.is_accepted).map(|sent| sent.time).max();
        let successor_times = self.successors.iter().map(|entry| entry.frame.arrival_time);
        match acceptance_time.or(acknowledgements.map(|sent| sent.time).chain(successor_times).min()) {
            Some(end_time) => {
                let last = self.get_last_entry();
                is_within(end_time, time, DUPLICATE_WINDOW)
                    || (last.acknowledgement.is_none() && is_within(last.frame.arrival_time, time, DUPLICATE_WINDOW))
            }
            None => self.duplicate.is_some() || is_within(self.entries[0].call.issue_time, time, TIME_TO_LIVE),
        }
    }

    /// A fuel cut must not wait for the window. It is new at a replica that took the re-arm, or has answered a cut since.
    fn is_next_fuel_cut(&self, reception: &Reception) -> bool {
        let (frame, successor) = (&reception.frame, self.successors.last());
        let is_evidence = |entry: &&Entry| {
            let is_in_order = frame.shares_link_with(&entry.frame) && frame.is_ahead_of(&entry.frame);
            let is_answered_since = entry.was_acknowledged_at(frame.arrival_time)
                && successor.is_none_or(|successor| !entry.was_acknowledged_at(successor.frame.arrival_time));
            entry.frame.receiver_id == frame.receiver_id
                && (entry.frame.command != frame.command || is_answered_since)
                && (is_in_order || needs_acknowledgement(reception, entry))
        };
        frame.confirmation == 0 && self.entries.iter().chain(successor).any(is_evidence)
    }

    fn is_answered_despite(&self, reception: &Reception, evidence: &Entry) -> bool {
        let frame = &reception.frame;
        // The replica that took the frame may be down, so a late copy of an open call takes the call over.
        let is_takeover = evidence.call.id == self.get_last_entry().call.id
            && evidence.acknowledgement.is_none()
            && self.successors.is_empty()
            && !is_within(frame.arrival_time, evidence.frame.arrival_time, COPY_WINDOW);
        // Its rejection lets the retry through. Only the copy on a link that is older than its original is certain.
        let may_be_next_fuel_cut = frame.is_fuel_cut()
            && !self.successors.is_empty()
            && !frame.shares_link_with(&evidence.frame)
            && (self.duplicate.is_none() || reception.link_start_time > evidence.frame.arrival_time);
        is_takeover || may_be_next_fuel_cut || needs_acknowledgement(reception, evidence)
    }

    /// Returns the logged frame by which the frame looks old.
    fn find_evidence_of_age(&self, reception: &Reception) -> Option<&'a Entry> {
        let frame = &reception.frame;
        let is_recent = |entry: &&Entry| is_within(entry.frame.arrival_time, frame.arrival_time, DUPLICATE_WINDOW);
        let is_passed = self.find_passed_successor(reception).is_some();
        let mut successors = self.successors.iter().copied().filter(is_recent);
        let successor = successors.rfind(|entry| !is_passed && !frame.is_ahead_of(&entry.frame));
        self.duplicate.or(successor).or(self.entries.iter().copied().find(|entry| frame.is_overtaken_by(&entry.frame)))
    }
}

/// Returns whether a frame that looks old beside `evidence` is answered. If it is old, its sender takes the answer for the
/// result of its next call. A client has one link to each replica, so another replica has received a copy, whereas a new
/// or an equal address at the same replica is a program's next run.
fn needs_acknowledgement(Reception { frame, link_start_time, .. }: &Reception, evidence: &Entry) -> bool {
    let is_simultaneous = is_within(frame.arrival_time, evidence.frame.arrival_time, COPY_WINDOW);
    if frame.shares_link_with(&evidence.frame) {
        return !is_simultaneous;
    }
    frame.receiver_id == evidence.frame.receiver_id
        && *link_start_time > evidence.frame.arrival_time
        && (!is_simultaneous || evidence.was_acknowledged_at(frame.arrival_time))
}

/// Returns the entry to append to `log`, or `None` for a frame that adds nothing to it.
pub fn classify_frame(log: &CallLog, reception: &Reception, now: SystemTime) -> Option<Entry> {
    let frame = reception.frame;
    let duplicate = log.entries.iter().rfind(|entry| frame.is_duplicate_of(&entry.frame));
    let overtaking_entry = log.entries.iter().rfind(|Entry { frame: logged, .. }| {
        logged.digest == frame.digest && !frame.shares_link_with(logged) && frame.is_overtaken_by(logged)
    });
    let start_unless_copy = |reception| match duplicate.or(overtaking_entry.filter(|_| !frame.is_fuel_cut())) {
        Some(evidence) if !needs_acknowledgement(reception, evidence) => None,
        _ => start_call(log, reception, now),
    };
    let Some(call) = EqualCall::find_in_log(log, &frame, duplicate) else { return start_unless_copy(reception) };
    let previous = call.get_last_entry();
    // A time in the future is from a clock that is ahead, and proves no order.
    let precedes = |time: SystemTime, margin: Duration| frame.arrival_time < time + margin && time <= now;
    if previous.frame.receiver_id != frame.receiver_id && precedes(previous.frame.arrival_time, Duration::ZERO) {
        return None;
    }
    // A replica that has just started has not yet measured its link to a sender that answers pings.
    let recent_entries = log.entries.iter().filter(|entry| is_within(entry.frame.arrival_time, now, DUPLICATE_WINDOW));
    let known_round_trip_time =
        recent_entries.chain([previous]).map(|entry| entry.round_trip_time).max().unwrap_or_default();
    let is_unmeasured = reception.round_trip_time.is_zero() && !known_round_trip_time.is_zero();
    let round_trip_time =
        if is_unmeasured { known_round_trip_time.max(ASSUMED_ROUND_TRIP_TIME) } else { reception.round_trip_time };
    let reception = &Reception { round_trip_time, ..*reception };
    let has_crossed = previous.acknowledgement.is_some_and(|Acknowledgement { receiver_id, time, lease, .. }| {
        let is_leased = !round_trip_time.is_zero() && receiver_id != frame.receiver_id;
        let send_delay = if is_leased { lease } else { Duration::ZERO };
        // The acknowledgement may be on a slower link than the frame.
        let acknowledging_entry = call.entries.iter().rfind(|entry| entry.frame.receiver_id == receiver_id);
        let link_delay = acknowledging_entry.map_or(Duration::ZERO, |entry| entry.round_trip_time).max(round_trip_time);
        reception.precedes_acknowledgement || precedes(time, send_delay + link_delay)
    });
    let passed_successor = call.find_passed_successor(reception);
    let has_crossed =
        has_crossed && passed_successor.is_none_or(|entry| entry.frame.arrival_time < previous.frame.arrival_time);
    if !has_crossed && frame.is_fuel_cut() && call.is_next_fuel_cut(reception) {
        // A cut from before the re-arm must not silence this one, nor must a frame that can be its late copy.
        let is_before_rearm = call.successors.last().is_some_and(|rearm| {
            let has_equal_sequence = |cut: &&Entry| frame.sequence == cut.frame.sequence;
            let mut cuts = call.entries.iter().copied().filter(has_equal_sequence).chain(duplicate);
            cuts.any(|cut| cut.frame.arrival_time < rearm.frame.arrival_time)
        });
        return if is_before_rearm { start_call(log, reception, now) } else { start_unless_copy(reception) };
    }
    if !has_crossed && !call.may_include(reception) {
        return start_unless_copy(reception);
    }
    if call.find_evidence_of_age(reception).is_some_and(|evidence| !call.is_answered_despite(reception, evidence)) {
        return None;
    }
    if has_crossed {
        // It is stored, so that a replica that knows less about the link recognizes its copy.
        return Some(Entry { frame, ..*previous });
    }
    let role = match previous.call.role {
        Role::Original | Role::Pending if previous.acknowledgement.is_some() => Role::Acknowledged,
        Role::Original => Role::Pending,
        role => role,
    };
    let call = CallReference { role, ..previous.call };
    Some(Entry { frame, call, acknowledgement: None, round_trip_time, link_start_time: None })
}

/// A frame that repeats no logged call can still repeat one that was evicted, or whose other frames were lost.
fn start_call(log: &CallLog, reception: &Reception, now: SystemTime) -> Option<Entry> {
    let Reception { frame, issue_time, round_trip_time, is_setpoint, .. } = *reception;
    let create_entry = |role| {
        let call = CallReference { id: frame.id, issue_time, role };
        Some(Entry {
            frame,
            call,
            acknowledgement: None,
            round_trip_time,
            link_start_time: Some(reception.link_start_time),
        })
    };
    if frame.is_fuel_cut() {
        return create_entry(Role::Original);
    }
    if let Some(evicted) = log.evicted {
        let has_waited = frame.arrival_time < evicted.arrival_time + COPY_WINDOW && evicted.arrival_time <= now;
        let is_copy = !frame.shares_link_with(&evicted) && log.has_evicted_content(&frame);
        if evicted.receiver_id != frame.receiver_id && (has_waited || is_copy) {
            return None;
        }
        let is_marked = is_setpoint && frame.confirmation > 0;
        if is_copy || (is_marked && is_within(evicted.arrival_time, frame.arrival_time, RETRANSMISSION_TIMEOUT)) {
            return create_entry(Role::Untraceable);
        }
    }
    let is_decisive = |entry: &&Entry| entry.frame.command != frame.command || (is_setpoint && frame.confirmation > 0);
    let successor = log.entries.iter().filter(|entry| entry.is_successor_of(&frame)).rfind(is_decisive);
    match successor.filter(|successor| frame.is_overtaken_by(&successor.frame)) {
        Some(successor) if !needs_acknowledgement(reception, successor) => None,
        Some(_) => create_entry(Role::Untraceable),
        None => create_entry(Role::Original),
    }
}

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
//!
//! A fuel cut is the exception: its retry executes even in doubt ([`EqualCall::is_next_fuel_cut`]).
//! journal/mavlink-repeat-rules.md has the rules, and the cases that no rule can decide.

use std::time::{Duration, SystemTime};

use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use mavlink::dialects::common::MavCmd;

use super::calls::{
    Acknowledgement, COPY_WINDOW, CallLog, CallReference, DUPLICATE_WINDOW, Entry, Frame, RETENTION, Reception, Role,
    is_within,
};
use super::request::is_altitude_command;

/// How long a client may retransmit a call whose frames were evicted: the longest wait for an outcome, and 5 s more.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(20);
/// MAVSDK's last transmission follows its first by 1.5 s.
const UNMARKED_RETRANSMISSION_WINDOW: Duration = Duration::from_secs(2);
/// Rejections within this time count as one series of retries.
const RETRY_SERIES_WINDOW: Duration = Duration::from_secs(15);
const TIME_TO_LIVE: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64);
const ASSUMED_ROUND_TRIP_TIME: Duration = Duration::from_secs(1);
/// How many sequence numbers a frame can be behind one that has overtaken it.
const MAX_REORDER_DISTANCE: u8 = 32;

impl Frame {
    fn is_fuel_cut(&self) -> bool {
        self.command == MavCmd::MAV_CMD_USER_1 as u16
    }

    pub fn is_unmarked_fuel_cut(&self) -> bool {
        self.is_fuel_cut() && self.confirmation == 0
    }

    /// A run has one link to each replica.
    fn is_from_other_run(&self, other: &Self) -> bool {
        self.receiver_id == other.receiver_id && self.address != other.address
    }

    fn shares_link_with(&self, other: &Self) -> bool {
        (self.receiver_id, self.address) == (other.receiver_id, other.address)
    }

    fn is_in_window_of(&self, other: &Self) -> bool {
        is_within(self.arrival_time, other.arrival_time, DUPLICATE_WINDOW)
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
        !self.is_ahead_of(logged) && self.sequence != logged.sequence && self.is_in_window_of(logged)
    }

    fn equals_without_signature(&self, logged: &Self) -> bool {
        let get_content = |frame: &Self| (frame.digest, frame.sequence, frame.confirmation);
        get_content(self) == get_content(logged) && self.is_in_window_of(logged)
    }

    fn is_duplicate_of(&self, logged: &Self) -> bool {
        self.equals_without_signature(logged) && !self.is_signed_after(logged)
    }
}

impl Reception {
    /// Returns whether this can be a copy or a retransmission of `first` at another replica. Any other frame from another IP
    /// address is that of a client with the same IDs.
    fn may_continue_on_other_link(&self, first: &Frame) -> bool {
        let (frame, distance) = (&self.frame, self.frame.get_distance_from(first));
        let is_repeat = match frame.confirmation {
            0 if self.counts_transmissions() => distance == 0,
            0 => distance <= MAX_REORDER_DISTANCE,
            _ => is_within(first.arrival_time, frame.arrival_time, TIME_TO_LIVE),
        };
        is_repeat && frame.receiver_id != first.receiver_id
    }

    /// Returns whether this is an unsigned setpoint that would undo `logged`, and has a number that `logged` has skipped.
    fn fills_gap_before(&self, logged: &Frame) -> bool {
        let frame = &self.frame;
        let has_same_action =
            frame.command == logged.command || [frame.command, logged.command].into_iter().all(is_altitude_command);
        self.is_setpoint
            && self.signature_timestamp.is_none()
            && has_same_action
            && frame.digest != logged.digest
            && !frame.is_from_other_run(logged)
            && self.distant_frame_time <= logged.arrival_time
            && frame.is_overtaken_by(logged)
            && logged.missing_sequences.is_some_and(|mask| mask.get() >> (logged.get_distance_from(frame) - 1) & 1 == 1)
    }
}

impl Entry {
    /// Returns whether this frame starts a call that ends its sender's calls with the content of `frame`.
    fn is_successor_of(&self, frame: &Frame) -> bool {
        let is_other_call = self.frame.command == frame.command && self.frame.digest != frame.digest;
        self.frame.id == self.call.id && (is_other_call || self.frame.rearmed_command == Some(frame.command))
    }

    /// Returns whether this frame submitted no command and got a result other than `ACCEPTED`.
    fn is_rejected_repeat(&self) -> bool {
        matches!(self.call.role, Role::Acknowledged | Role::Untraceable)
            && self.acknowledgement.is_some_and(|sent| !sent.is_accepted)
    }

    /// Returns whether this frame's own replica had acknowledged it at `time`.
    fn was_acknowledged_at(&self, time: SystemTime) -> bool {
        self.acknowledgement.is_some_and(|sent| sent.receiver_id == self.frame.receiver_id && sent.time <= time)
    }
}

/// The sender's latest call with the content of a frame.
struct EqualCall<'a> {
    log: &'a CallLog,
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
            log,
        })
    }

    fn get_last_entry(&self) -> &'a Entry {
        self.entries[self.entries.len() - 1]
    }

    /// Returns the logged frames whose calls `frame` can belong to, also those before this call.
    fn iter_equal_frames(&self, frame: &Frame) -> impl Iterator<Item = &'a Frame> {
        let frames = self.log.entries.iter().map(|entry| &entry.frame);
        frames.filter(|other| other.digest == frame.digest && frame.is_in_window_of(other))
    }

    /// Returns whether `logged`, `successor` and the frame have increasing sequence numbers, and nothing shows two runs.
    fn is_in_sequence(&self, reception: &Reception, logged: &Frame, successor: &Entry) -> bool {
        let (frame, successor_reset_time, successor) = (&reception.frame, successor.link_start_time, &successor.frame);
        let oldest =
            self.iter_equal_frames(frame).find(|other| [frame.address, logged.address].contains(&other.address));
        let start_time = oldest.unwrap_or(logged).arrival_time.min(logged.arrival_time).min(successor.arrival_time);
        let has_restarted = |later: &Frame, reset_time: SystemTime| {
            // The links of one run start at slightly different times.
            reset_time > start_time + if later.shares_link_with(logged) { Duration::ZERO } else { COPY_WINDOW }
        };
        !has_restarted(frame, reception.sequence_reset_time)
            && !successor_reset_time.is_some_and(|time| has_restarted(successor, time))
            && !successor.is_from_other_run(logged)
            && !successor.is_from_other_run(frame)
            && frame.is_ahead_of(logged)
            && (1..=frame.get_distance_from(logged)).contains(&successor.get_distance_from(logged))
    }

    /// Returns whether the sender started a successor between `logged` and the frame, which therefore can't repeat `logged`.
    fn is_separated_from(&self, reception: &Reception, logged: &Frame) -> bool {
        let frame = &reception.frame;
        let is_first_transmission = reception.counts_transmissions() && frame.confirmation == 0;
        let is_distinct = |other: &Frame| other.confirmation == 0 && other.sequence != frame.sequence;
        let is_other_call = frame.is_from_other_run(logged)
            || (reception.is_setpoint && is_first_transmission && self.iter_equal_frames(frame).all(is_distinct));
        let is_separator = |entry: &&Entry| {
            let successor = &entry.frame;
            let is_after_logged = successor.arrival_time >= logged.arrival_time;
            let has_same_source = frame.address == successor.address
                || reception.previous_on_link == Some((successor.digest, successor.sequence));
            if frame.is_signed_after(successor) {
                is_after_logged
            } else if has_same_source && frame.is_ahead_of(successor) {
                (is_other_call && is_after_logged) || self.is_in_sequence(reception, logged, entry)
            } else {
                // Unless one source has sent all the others, the frame can be another run's retransmission.
                self.is_in_sequence(reception, logged, entry)
                    && (is_first_transmission
                        || self.iter_equal_frames(frame).all(|other| other.address == successor.address))
            }
        };
        !self.successors.last().is_some_and(|entry| frame.is_overtaken_by(&entry.frame))
            && self.successors.iter().any(is_separator)
    }

    /// Returns whether the frame can be a copy or a retransmission of this call.
    fn may_include(&self, reception: &Reception) -> bool {
        let frame = &reception.frame;
        let is_unseparated = |entry: &Entry| !self.is_separated_from(reception, &entry.frame);
        if frame.confirmation > 0 {
            // A client can have several calls open, but it re-arms only after its retries.
            let has_rearm = self.successors.iter().any(|entry| entry.frame.command != frame.command);
            return !has_rearm || self.entries.iter().copied().any(is_unseparated);
        }
        let is_open = !self.is_declared_new(reception) && self.may_have_frames_in_flight(frame.arrival_time);
        let may_repeat = |entry: &&Entry| match entry.is_rejected_repeat() {
            true => entry.frame.digest == frame.digest && self.may_repeat_rejected_frame(reception, entry),
            false => entry.call.id == self.entries[0].call.id && (is_open || frame.is_overtaken_by(&entry.frame)),
        };
        self.log.entries.iter().filter(may_repeat).any(is_unseparated)
    }

    /// A rejected frame may have begun a call of its own, whose other frames must not execute. Its retry must.
    fn may_repeat_rejected_frame(&self, reception: &Reception, Entry { frame: rejected, call, .. }: &Entry) -> bool {
        let frame = &reception.frame;
        if !frame.is_in_window_of(rejected) || frame.is_from_other_run(rejected) {
            return false;
        }
        // A sender that has started another call does not retry.
        let is_abandoned = self.successors.iter().any(|entry| entry.frame.arrival_time > rejected.arrival_time);
        if is_abandoned || frame.is_ahead_of(rejected) {
            return is_abandoned;
        }
        // Each next run sends these numbers again, so a window that its rejections renewed would never end.
        let has_equal_address = frame.address == rejected.address;
        let entries =
            self.log.entries.iter().filter(|entry| !has_equal_address || entry.frame.address == frame.address);
        let mut rejections = entries.clone().filter(|entry| {
            entry.call.id == call.id
                && entry.is_rejected_repeat()
                && is_within(entry.frame.arrival_time, frame.arrival_time, RETRY_SERIES_WINDOW)
        });
        let run_start_time = reception.link_start_time.max(reception.sequence_reset_time);
        // A counter that many aircraft share returns to the number of `rejected` with the retries themselves.
        let has_completed_cycle =
            reception.forward_wrap_time > rejected.arrival_time && frame.shares_link_with(rejected);
        if run_start_time <= rejected.arrival_time && !has_completed_cycle {
            return rejections
                .all(|entry| entry.frame.sequence != rejected.sequence || frame.is_in_window_of(&entry.frame));
        }
        let is_at_other_replica = rejections.clone().all(|entry| entry.frame.receiver_id != frame.receiver_id);
        if !has_equal_address && (frame.is_fuel_cut() || (rejected.confirmation == 0 && is_at_other_replica)) {
            return !frame.is_fuel_cut();
        }
        // What remains is the window in which the first rejection fell.
        let first_rejected = rejections.next().map_or(rejected, |entry| &entry.frame);
        let mut frames = entries.map(|entry| &entry.frame).filter(|other| first_rejected.is_in_window_of(other));
        let cause = frames.find(|other| other.digest == frame.digest || other.rearmed_command == Some(frame.command));
        cause.is_some_and(|cause| frame.is_in_window_of(cause))
    }

    /// Returns whether a `confirmation` of 0 marks the frame as new. It does on a link that has carried the call's result.
    fn is_declared_new(&self, reception: &Reception) -> bool {
        let frame = &reception.frame;
        let Some(last) = self.entries.iter().rfind(|entry| entry.frame.shares_link_with(frame)) else { return false };
        // MAVSDK's answers to pings may have been lost. Rejections don't prolong its call, so that a retry succeeds.
        let may_be_unmarked = self.entries.iter().filter(|entry| entry.frame.shares_link_with(frame)).any(|entry| {
            let is_accepted = entry.acknowledgement.is_some_and(|sent| sent.is_accepted);
            let start_time = if is_accepted { entry.frame.arrival_time } else { entry.call.issue_time };
            last.frame.confirmation == 0
                && !is_within(entry.frame.arrival_time, frame.arrival_time, COPY_WINDOW)
                && is_within(start_time, frame.arrival_time, UNMARKED_RETRANSMISSION_WINDOW)
        });
        (reception.counts_transmissions() || last.frame.confirmation > 0)
            && !may_be_unmarked
            && last.was_acknowledged_at(frame.arrival_time)
            && frame.is_ahead_of(&last.frame)
            && self.duplicate.is_none()
            && self.successors.iter().all(|Entry { frame: successor, .. }| {
                successor.arrival_time < self.get_last_entry().frame.arrival_time && !frame.is_overtaken_by(successor)
            })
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

    /// Returns whether the receiver's last fuel re-arm is that of an attempt before the armed one. Its link is then behind the
    /// log, and the next cut on it is that attempt's. A retry follows a cut, so this never applies to one.
    fn follows_superseded_rearm(&self, reception: &Reception) -> bool {
        let Some(digest) = reception.previous_fuel_cut.and_then(|cut| cut.rearm_digest) else { return false };
        let is_equal_rearm = |entry: &Entry| entry.frame.digest == digest;
        let mut earlier_entries = self.log.entries.iter().take_while(|entry| entry.call.id != self.entries[0].call.id);
        earlier_entries.any(is_equal_rearm)
            && !self.successors.is_empty()
            && !self.successors.iter().copied().any(is_equal_rearm)
    }

    /// A fuel cut must not wait for the window. It is new at a replica that took the re-arm, or has received a cut since.
    fn is_next_fuel_cut(&self, reception: &Reception) -> bool {
        let (frame, successor) = (&reception.frame, self.successors.last());
        let is_evidence = |entry: &&Entry| {
            let is_in_order = frame.shares_link_with(&entry.frame) && frame.is_ahead_of(&entry.frame);
            let is_answered_since = entry.was_acknowledged_at(frame.arrival_time)
                && successor.is_none_or(|successor| !entry.was_acknowledged_at(successor.frame.arrival_time));
            // A `confirmation` that does not exceed a rejected frame's is that of a retry whose first frame was lost.
            let is_later_call = entry.is_rejected_repeat()
                && entry.frame.id == self.get_last_entry().frame.id
                && self.entries.iter().all(|other| !frame.is_overtaken_by(&other.frame))
                && frame.confirmation <= entry.frame.confirmation
                && (is_in_order || frame.is_from_other_run(&entry.frame) || !frame.is_in_window_of(&entry.frame));
            entry.frame.receiver_id == frame.receiver_id
                && (frame.confirmation == 0 || is_later_call)
                && (entry.frame.command != frame.command || is_answered_since)
                && (is_in_order || needs_acknowledgement(reception, entry))
        };
        // A logged frame accounts for one copy at each replica.
        let logged_time = self.duplicate.unwrap_or(self.entries[0]).frame.arrival_time;
        let logged_time = successor.map_or(logged_time, |rearm| {
            logged_time.max(rearm.acknowledgement.map_or(rearm.frame.arrival_time, |sent| sent.time))
        });
        let is_second_copy = reception.previous_fuel_cut.map(|cut| cut.frame).is_some_and(|previous| {
            let is_link_duplicate = (previous.address, previous.sequence) == (frame.address, frame.sequence)
                && is_within(previous.arrival_time, frame.arrival_time, COPY_WINDOW);
            let is_retry = previous.sequence == frame.sequence
                || frame.is_from_other_run(&previous)
                || (successor.is_some() && self.duplicate.is_none_or(|entry| frame.is_from_other_run(&entry.frame)));
            is_retry && previous.arrival_time > logged_time && !is_link_duplicate
        });
        // The copy of a frame that came after the re-arm has that frame's result.
        let is_copy = self.duplicate.is_some_and(|entry| {
            successor.is_none_or(|rearm| rearm.frame.arrival_time < entry.frame.arrival_time)
                && !needs_acknowledgement(reception, entry)
        });
        is_second_copy || (!is_copy && self.entries.iter().chain(successor).any(is_evidence))
    }

    fn is_answered_despite(&self, reception: &Reception, evidence: &Entry) -> bool {
        let frame = &reception.frame;
        // The replica that took the frame may be down, so a late copy of an open call takes the call over.
        let is_takeover = evidence.call.id == self.get_last_entry().call.id
            && evidence.acknowledgement.is_none()
            && self.successors.is_empty()
            && !is_within(frame.arrival_time, evidence.frame.arrival_time, COPY_WINDOW);
        // Its rejection lets the retry through. A duplicate gets none, since another replica may execute it.
        let may_be_next_fuel_cut = frame.is_fuel_cut()
            && !self.successors.is_empty()
            && !frame.shares_link_with(&evidence.frame)
            && self.duplicate.is_none();
        is_takeover || may_be_next_fuel_cut || needs_acknowledgement(reception, evidence)
    }

    /// Returns the logged frame by which the frame looks old.
    fn find_evidence_of_age(&self, reception: &Reception) -> Option<&'a Entry> {
        let frame = &reception.frame;
        let is_recent = |entry: &&Entry| frame.is_in_window_of(&entry.frame);
        let is_passed = self.is_separated_from(reception, &self.get_last_entry().frame);
        let mut successors = self.successors.iter().copied().filter(is_recent);
        let successor = successors.rfind(|entry| !is_passed && !frame.is_ahead_of(&entry.frame));
        let overtaking = self.entries.iter().copied().find(|entry| frame.is_overtaken_by(&entry.frame));
        // A copy can have its own signature. On a link that is older than the original, it is no next run's frame.
        // A fuel cut needs an answer, which lets its retry through.
        let original = self.entries.iter().copied().rfind(|entry| {
            frame.equals_without_signature(&entry.frame)
                && !frame.is_fuel_cut()
                && frame.receiver_id != entry.frame.receiver_id
                && reception.link_start_time.max(reception.sequence_reset_time) < entry.frame.arrival_time
        });
        self.duplicate.or(successor).or(overtaking).or(original)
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
    let start_unless_copy = |reception| match duplicate {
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
        // Its replica had not yet measured that link, if the sender was already known to answer pings.
        let answered_pings = |entry: &Entry| entry.frame.arrival_time < time && !entry.round_trip_time.is_zero();
        let link_delay = match acknowledging_entry.map_or(Duration::ZERO, |entry| entry.round_trip_time) {
            Duration::ZERO if is_leased && log.entries.iter().any(answered_pings) => ASSUMED_ROUND_TRIP_TIME,
            measured => measured,
        };
        // A next run never receives it.
        let is_next_run = frame.is_from_other_run(&previous.frame) && reception.link_start_time > time;
        reception.precedes_acknowledgement
            || (!is_next_run && precedes(time, send_delay + link_delay.max(round_trip_time)))
    });
    let has_crossed = has_crossed && !call.is_separated_from(reception, &previous.frame);
    if !has_crossed
        && frame.is_fuel_cut()
        && call.is_next_fuel_cut(reception)
        && !call.follows_superseded_rearm(reception)
    {
        return start_call(log, reception, now);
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
    let first = &call.entries[0].frame;
    let is_second_link = first.address.ip() != frame.address.ip() && reception.may_continue_on_other_link(first);
    let call = CallReference { role, first_address: is_second_link.then_some(first.address.ip()), ..previous.call };
    Some(Entry { frame, call, acknowledgement: None, round_trip_time, link_start_time: None })
}

/// A frame that repeats no logged call can still repeat one that was evicted, or whose other frames were lost.
fn start_call(log: &CallLog, reception: &Reception, now: SystemTime) -> Option<Entry> {
    let Reception { frame, issue_time, round_trip_time, is_setpoint, .. } = *reception;
    let create_entry = |role| {
        let call = CallReference {
            id: frame.id,
            issue_time,
            role,
            starts_with_retransmission: frame.confirmation > 0,
            first_address: None,
        };
        Some(Entry {
            frame,
            call,
            acknowledgement: None,
            round_trip_time,
            link_start_time: Some(reception.sequence_reset_time),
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
    // A lower sequence number from one address is an earlier one, unless the numbers have passed 0 or advanced far since.
    let cycle_start_time =
        reception.link_start_time.max(reception.sequence_wrap_time).max(reception.distant_frame_time);
    let is_decisive = |Entry { frame: other, .. }: &&Entry| {
        let is_same_cycle = other.address == frame.address && cycle_start_time <= other.arrival_time;
        other.command != frame.command || (is_setpoint && (frame.confirmation > 0 || is_same_cycle))
    };
    // A setpoint that was itself overtaken must not hide the later one.
    let is_comparable = |entry: &&Entry| entry.call.role != Role::Untraceable || frame.is_overtaken_by(&entry.frame);
    let successors = log.entries.iter().filter(|entry| entry.is_successor_of(&frame));
    let successor = successors.filter(is_comparable).rfind(is_decisive);
    let successor = successor.filter(|successor| frame.is_overtaken_by(&successor.frame));
    // A new link has not seen the counter advance, but a logged frame with a distant number shows it too.
    let mut cycle_entries = log.entries.iter().rev().take_while(|Entry { frame: other, .. }| {
        frame.get_distance_from(other).min(other.get_distance_from(&frame)) < 2 * MAX_REORDER_DISTANCE
    });
    match successor.or_else(|| cycle_entries.find(|entry| reception.fills_gap_before(&entry.frame))) {
        Some(successor) if !needs_acknowledgement(reception, successor) => None,
        Some(_) => create_entry(Role::Untraceable),
        None => create_entry(Role::Original),
    }
}
